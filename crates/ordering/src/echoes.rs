//! Keeps a slow link from filling up with answers that it carries already.
//!
//! A peer that lacks a batch asks again and again. If each request were answered while the last
//! answer is still queued, a link that had once fallen behind would never catch up. So a *marker*
//! follows the answers on their own stream, and the peer echoes it. While an echo is overdue, the
//! peer gets only further markers, which also mend the loss of one.

use crate::witness_set::WitnessSet;
use hollowmere_host::time::Instant;
use hollowmere_protocol::WitnessId;
use std::{collections::BTreeMap, time::Duration};

/// By peer, for those whose answers may still be on their way.
#[derive(Default)]
pub struct Echoes(BTreeMap<WitnessId, Unconfirmed>);

struct Unconfirmed {
    oldest_at: Instant,
    newest_at: Instant,
    marker_due_at: Instant,
}

impl Echoes {
    pub fn handle_answered(&mut self, peer: WitnessId, now: Instant) {
        let oldest_at = self.0.get(&peer).map_or(now, |it| it.oldest_at);
        self.0.insert(peer, Unconfirmed { oldest_at, newest_at: now, marker_due_at: now });
    }

    /// All that was sent to the peer by `sent_at` has arrived or is lost. A liar gets no more than its budget.
    pub fn handle_echo(&mut self, peer: WitnessId, sent_at: Instant) {
        let Some(unconfirmed) = self.0.get_mut(&peer) else { return };
        unconfirmed.oldest_at = unconfirmed.oldest_at.max(sent_at);
        if sent_at >= unconfirmed.newest_at {
            self.0.remove(&peer);
        }
    }

    pub fn is_overdue(&self, peer: WitnessId, resend: Duration, now: Instant) -> bool {
        self.0.get(&peer).is_some_and(|it| now > it.oldest_at + 2 * resend)
    }

    /// The peers to send a marker with the present time.
    pub fn poll(&mut self, resend: Duration, now: Instant) -> WitnessSet {
        let due = self.0.iter_mut().filter(|(_, it)| now >= it.marker_due_at);
        due.map(|(&peer, unconfirmed)| {
            unconfirmed.marker_due_at = now + resend;
            peer
        })
        .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_served_again_once_any_later_marker_has_got_through() {
        let (mut echoes, resend, at) =
            (Echoes::default(), Duration::from_millis(280), Instant::from_ms);
        echoes.handle_answered(1, at(100));
        assert_eq!([100, 200, 380].map(|ms| echoes.poll(resend, at(ms)).count()), [1, 0, 1]);
        echoes.handle_echo(1, at(50));
        assert_eq!([600, 700].map(|ms| echoes.is_overdue(1, resend, at(ms))), [false, true]);
        echoes.handle_echo(1, at(380));
        assert!(
            !echoes.is_overdue(1, resend, at(700)) && echoes.poll(resend, at(700)).count() == 0
        );
    }
}
