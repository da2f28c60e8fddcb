//! Which of the waiting messages are read between two polls. Meanwhile no step of a tick is taken.

use bytes::Bytes;
use hollowmere_network::{Channel, Inbox};
use hollowmere_protocol::WitnessId;

/// So many messages of each channel are read, so that a flood starves nothing.
const MESSAGES_MAX: usize = 64;
/// But a tick's worth of batches, or a busy witness would ask its peers for those in its own inbox.
const BATCHES_MAX: usize = 4 * MESSAGES_MAX;
/// A report takes time by its length. So after this many bytes, long messages wait for the next poll.
const BYTES_MAX: usize = MESSAGES_MAX * SHORT_BYTES_MAX;
/// Room for a proposal, or for a usual report among 64.
const SHORT_BYTES_MAX: usize = 16 << 10;

pub fn messages(inbox: &Inbox) -> impl Iterator<Item = (WitnessId, Bytes)> {
    let mut byte_count = 0;
    let next = move || {
        let length_max = if byte_count < BYTES_MAX { usize::MAX } else { SHORT_BYTES_MAX };
        let (from, message) = inbox.try_recv_up_to(Channel::Cuts, length_max)?;
        byte_count += message.len();
        Some((from, message))
    };
    std::iter::from_fn(next).take(MESSAGES_MAX)
}

pub fn batches(inbox: &Inbox) -> impl Iterator<Item = (WitnessId, Bytes)> {
    std::iter::from_fn(|| inbox.try_recv(Channel::Batches)).take(BATCHES_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_network::Deliver;

    fn send(inbox: &Inbox, peers: std::ops::Range<WitnessId>, byte_count: usize) {
        peers.for_each(|peer| inbox.deliver(peer, Channel::Cuts, vec![0; byte_count].into()));
    }

    #[test]
    fn long_reports_that_cheats_send_together_hold_up_neither_a_step_nor_a_proposal() {
        let inbox = Inbox::new(64);
        send(&inbox, 0..21, 250_000);
        send(&inbox, 21..64, 4_000);
        let read = Vec::from_iter(messages(&inbox));
        let byte_count: usize = read.iter().map(|(_, message)| message.len()).sum();
        assert!(byte_count < 1_500_000, "{byte_count} bytes are read between two steps");
        assert_eq!(read.iter().filter(|(from, _)| *from >= 21).count(), 43);
    }

    #[test]
    fn a_long_message_keeps_its_place_in_a_flood_and_its_senders_later_ones_stay_behind_it() {
        let inbox = Inbox::new(64);
        send(&inbox, 0..21, 250_000);
        send(&inbox, 21..22, 100_000);
        send(&inbox, 21..22, 10);
        let mut lengths = Vec::new();
        for _ in 0..5 {
            send(&inbox, 0..21, 250_000);
            (0..4).for_each(|_| send(&inbox, 22..64, 16_000));
            lengths.extend(messages(&inbox).filter(|it| it.0 == 21).map(|it| it.1.len()));
        }
        assert_eq!(lengths, [100_000, 10]);
    }
}
