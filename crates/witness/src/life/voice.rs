//! A witness's talk with its peers about results: previews, attestations, and how far each has come.

use crate::{
    PeerStatus,
    attester::{Attester, WINDOW_TICKS},
    message::{Message, Preview},
};
use hollowmere_network::{
    Channel, Offence, Outbox, PeerTable, To,
    time::{Instant, Now},
};
use hollowmere_protocol::{
    Attestation, Certificate, Conflict, Founding, Header, Tick, WitnessId, decode, encode,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Anything may be lost, so all that is unsettled is said again this often.
const ROUND: Duration = Duration::from_millis(700);

#[derive(Clone, Default)]
struct Peer {
    has_reported: bool,
    /// By its own word.
    saved: Tick,
    whole: bool,
    recalled: bool,
    status: PeerStatus,
}

/// What a message leaves for the caller to check or to record.
#[derive(Default)]
pub struct News {
    pub certificate: Option<Certificate>,
    pub conflict: Option<Conflict>,
    pub recalled: Vec<Attestation>,
}

/// Whether enough peers have reported for it to know how far the world is. Neither is ever taken back.
#[derive(Clone, Copy, Default)]
pub struct Informed {
    /// After a crash everywhere, the last tick that was shown may have to be voted for again.
    pub to_vote: bool,
    /// Players must not be shown an older tick than anybody was before.
    pub to_serve: bool,
}

pub struct Voice {
    pub attester: Attester,
    table: PeerTable,
    founding: Arc<Founding>,
    outbox: Arc<dyn Outbox>,
    start: u64,
    informed: Informed,
    peers: Vec<Peer>,
    /// Signed, and on their way to the disk.
    pub syncing: BTreeSet<Tick>,
    previews: Vec<Preview>,
    attestations: Vec<Attestation>,
    reported_at: Instant,
    repeated_at: Instant,
    recalled_at: Instant,
}

impl Voice {
    pub fn new(
        attester: Attester,
        founding: Arc<Founding>,
        outbox: Arc<dyn Outbox>,
        table: PeerTable,
        start: u64,
    ) -> Self {
        let peers = vec![Peer::default(); founding.witnesses.len()];
        let (syncing, previews, attestations, reported_at, repeated_at, recalled_at) =
            Default::default();
        Self {
            attester,
            table,
            founding,
            outbox,
            start,
            informed: Informed::default(),
            peers,
            syncing,
            previews,
            attestations,
            reported_at,
            repeated_at,
            recalled_at,
        }
    }

    pub fn handle_message(&mut self, from: WitnessId, bytes: &[u8], now: Now) -> News {
        let mut news = News::default();
        let peer = &mut self.peers[usize::from(from)];
        match decode(bytes) {
            Ok(Message::Report { saved, whole, previews, attestations }) => {
                peer.whole = whole;
                peer.has_reported = true;
                peer.saved = saved.header.tick;
                self.table.handle_report(from, saved.header.tick, now.instant);
                let is_muted =
                    self.table.is_penalized(from, Offence::FalseCertificate, now.instant);
                let is_convicted =
                    self.table.is_penalized(from, Offence::Equivocation, now.instant);
                news.certificate = (!is_muted).then_some(*saved);
                for preview in previews.into_iter().take(WINDOW_TICKS as usize) {
                    peer.status.previewed = preview.tick;
                    self.attester.handle_preview(from, preview);
                }
                for attestation in attestations.into_iter().take(WINDOW_TICKS as usize) {
                    peer.status.attested = attestation.tick;
                    let conflict = self.attester.handle_attestation(from, attestation);
                    news.conflict = news.conflict.or(conflict.filter(|_| !is_convicted));
                }
            }
            Ok(Message::Recall { start }) => {
                self.send(
                    To::One(from),
                    &Message::Recalled { start, attestations: self.attester.shares_of(from) },
                );
            }
            Ok(Message::Recalled { start, attestations })
                if start == self.start && !peer.recalled =>
            {
                peer.recalled = true;
                news.recalled = self.attester.handle_recalled(&attestations);
            }
            Ok(Message::Recalled { .. }) | Err(_) => {}
        }
        news
    }

    /// The pipeline starts afresh from this tick.
    pub fn handle_new_base(&mut self, tick: Tick) {
        self.attester.handle_undone(Tick(0));
        self.attester.handle_saved(tick);
        self.syncing.clear();
    }

    pub fn preview(&mut self, header: Header) {
        self.previews.push(self.attester.handle_executed(header));
    }

    /// Only for one that is on the disk.
    pub fn attest(&mut self, attestation: Attestation) {
        self.syncing.remove(&attestation.tick);
        self.attester.handle_synced(attestation);
        self.attestations.push(attestation);
    }

    /// One whose disk is empty or old reports tick 0. That counts only at the founding, or if all have reported.
    /// If its own log is lost it cannot be one of the quorum for serving: the rest may be stale or lie.
    pub fn poll_informed(&mut self, known: Tick, remembers: bool) -> Informed {
        let enough = |counts: fn(&Peer) -> bool, counts_itself: bool| {
            let reporting = self.peers.iter().filter(|peer| counts(peer));
            let remembering =
                reporting.clone().filter(|peer| peer.saved > Tick(0) || known == Tick(0)).count();
            let everybody = reporting.count() + 1 == self.peers.len();
            remembering + usize::from(counts_itself) >= self.founding.quorum()
                || everybody && remembering > self.founding.faults_max()
        };
        let Informed { to_vote, to_serve } = self.informed;
        self.informed = Informed {
            to_vote: to_vote || enough(|peer| peer.has_reported, true),
            to_serve: to_serve || enough(|peer| peer.whole, remembers),
        };
        self.informed
    }

    /// Whether enough peers have said what this key signed before this start.
    pub fn has_recalled(&self) -> bool {
        self.is_quorum(|peer| peer.recalled)
    }

    fn is_quorum(&self, counts: impl Fn(&Peer) -> bool) -> bool {
        self.peers.iter().filter(|peer| counts(peer)).count() + 1 >= self.founding.quorum()
    }

    /// `stuck` is whether the oldest unsettled tick has waited for longer than it should.
    pub fn poll_send(&mut self, saved: &Certificate, whole: bool, stuck: bool, now: Instant) {
        if stuck && now - self.repeated_at >= ROUND / 2 {
            self.repeated_at = now;
            (self.previews, self.attestations) = self.attester.unsettled();
        }
        if !self.previews.is_empty()
            || !self.attestations.is_empty()
            || now - self.reported_at >= ROUND
        {
            self.reported_at = now;
            let (previews, attestations) =
                (std::mem::take(&mut self.previews), std::mem::take(&mut self.attestations));
            self.send(
                To::All,
                &Message::Report { saved: Box::new(saved.clone()), whole, previews, attestations },
            );
        }
        if !self.has_recalled() && now - self.recalled_at >= ROUND / 2 {
            self.recalled_at = now;
            self.send(To::All, &Message::Recall { start: self.start });
        }
    }

    pub fn peer_statuses(&self, now: Instant) -> Vec<PeerStatus> {
        (0..)
            .zip(&self.peers)
            .map(|(id, peer)| PeerStatus { connected: self.table.is_live(id, now), ..peer.status })
            .collect()
    }

    fn send(&self, to: To, message: &Message) {
        self.outbox.send(to, Channel::Attestations, encode(message).into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::testing::Committee;

    struct Nobody;

    impl Outbox for Nobody {
        fn send(&self, _: To, _: Channel, _: bytes::Bytes) {}
    }

    #[test]
    fn a_lost_log_does_not_serve_on_the_word_of_one_cheat_and_one_stale_witness() {
        let serves = |remembers, peer_count| {
            let Committee { founding, keys } = Committee::of(4);
            let attester = Attester::new(founding.clone(), 0, keys[0].clone(), Tick(0));
            let mut voice = Voice::new(attester, founding, Arc::new(Nobody), <_>::default(), 1);
            for peer in &mut voice.peers[1..=peer_count] {
                peer.whole = true;
                peer.saved = Tick(5);
            }
            voice.poll_informed(Tick(5), remembers).to_serve
        };
        assert_eq!([serves(true, 2), serves(false, 2), serves(false, 3)], [true, false, true]);
    }
}
