//! Lies in packed batches and in the dictionaries that they need, so that peers rebuild other bytes
//! than were signed, or none. Each peer gets the truth and each lie in turn.

use bytes::Bytes;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::lanes::Unpacker;

use super::Cheater;
use crate::workload::Cheat;

/// In a packed message, the lowest byte of the number of entries that its dictionary has had.
const ENTRY_COUNT_AT: usize = 33;

impl Cheater {
    pub(super) fn mispack_swallows(&self, to: To, channel: Channel, honest: &Bytes) -> bool {
        let is_packed = channel == Channel::Batches && Unpacker::is_needed_for(honest);
        if !is_packed || honest.len() <= ENTRY_COUNT_AT || !self.does(Cheat::Mispack) {
            return false;
        }
        let turn =
            self.did(if to == To::All { "mispacked a batch" } else { "was asked for its keys" });
        let is_meant = |&peer: &u16| peer != self.me() && [To::All, To::One(peer)].contains(&to);
        for peer in self.founding.witness_ids().filter(is_meant) {
            let mut lie = honest.to_vec();
            match (turn / 3 + u64::from(peer)) % 6 {
                0 => lie[ENTRY_COUNT_AT] = lie[ENTRY_COUNT_AT].wrapping_add(1),
                1 => lie[ENTRY_COUNT_AT] = lie[ENTRY_COUNT_AT].wrapping_sub(1),
                // A batch ends with a player's signature, and a dictionary with a player's key.
                2 => lie[honest.len() - 1] ^= 1,
                3 => lie.truncate(honest.len() - 1),
                _ => {}
            }
            self.outbox.send(To::One(peer), channel, lie.into());
        }
        true
    }
}
