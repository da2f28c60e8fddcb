//! Whom the links lead to: the keys of the two newest committees, and whose seat each has when.

use super::contact::Contact;
use crate::Address;
use hollowmere_protocol::{Epoch, Founding, WitnessId, keys::PublicKey};
use std::collections::BTreeMap;

pub struct Peer {
    pub name: String,
    /// Its seat in each known epoch in which it has one.
    pub seats: BTreeMap<Epoch, WitnessId>,
    /// Without one it is not dialled, but it may still call.
    pub address: Option<Address>,
    pub contact: Contact,
}

pub struct Roster {
    pub newest: Epoch,
    pub peers: BTreeMap<PublicKey, Peer>,
}

impl Roster {
    /// A `listed` address, by a card's name, comes before the one in its hand-over.
    pub fn new(founding: &Founding, listed: &BTreeMap<String, Address>) -> Self {
        let committees = Vec::from_iter(founding.committees.iter());
        let newest = committees.last().expect("there are the founders").epoch();
        let mut peers = BTreeMap::new();
        for card in committees.iter().rev().take(2).flat_map(|committee| committee.cards()) {
            peers.entry(card.ed25519).or_insert_with(|| {
                let seats = committees
                    .iter()
                    .filter_map(|it| Some((it.epoch(), it.witness_with(&card.ed25519)?)));
                let voted = || founding.committees.changes().find(|change| change.card == *card);
                let address =
                    listed.get(&card.name).cloned().or_else(|| voted()?.address.parse().ok());
                Peer {
                    name: card.name.clone(),
                    seats: seats.collect(),
                    address,
                    contact: Contact::default(),
                }
            });
        }
        Self { newest, peers }
    }

    /// The sender's seat, if it has one in that epoch.
    pub fn seat_of(&self, key: &PublicKey, epoch: Epoch) -> Option<WitnessId> {
        self.peers.get(key)?.seats.get(&epoch).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Tick;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_key_speaks_for_its_seat_only_in_its_own_epochs_and_a_retired_one_loses_its_link() {
        let mut world = TestCommittee::of(4);
        let leaver = world.hand_over(3, Tick(300));
        let [leaver, newcomer] = [&leaver, &world.keys[3]].map(|it| it.ed25519().public());
        let roster = Roster::new(&world.founding, &BTreeMap::new());
        let seats = |key| [0, 1, 2].map(|epoch| roster.seat_of(key, Epoch(epoch)));
        assert_eq!(seats(&leaver), [Some(3), None, None]);
        assert_eq!(seats(&newcomer), [None, Some(3), None]);
        assert!(roster.peers[&newcomer].address.is_some(), "the hand-over says where it lives");

        world.hand_over(0, Tick(600));
        let roster = Roster::new(&world.founding, &BTreeMap::new());
        assert!(!roster.peers.contains_key(&leaver));
        assert_eq!((roster.peers.len(), roster.seat_of(&newcomer, Epoch(2))), (5, Some(3)));
    }

    #[test]
    fn a_key_that_moves_into_a_gap_speaks_for_the_seat_of_each_epoch() {
        let mut world = TestCommittee::of(6);
        let [leaver, mover] = [1, 5].map(|seat| world.keys[seat].ed25519().public());
        world.remove_seats(&[1, 4], Tick(300));
        let roster = Roster::new(&world.founding, &BTreeMap::new());
        let seats = |key| [0, 1].map(|epoch| roster.seat_of(key, Epoch(epoch)));
        assert_eq!([seats(&leaver), seats(&mover)], [[Some(1), None], [Some(5), Some(1)]]);
    }
}
