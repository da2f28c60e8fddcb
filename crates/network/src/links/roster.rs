//! Whom the links lead to: the keys of the two newest committees, and whose seat each has when.

use super::contact::Contact;
use crate::Address;
use hollowmere_protocol::{Epoch, Founding, WitnessId, keys::PublicKey};
use std::{collections::BTreeMap, ops::RangeInclusive};

pub struct Peer {
    pub name: String,
    pub seat: WitnessId,
    /// The known epochs in which it has that seat.
    pub epochs: RangeInclusive<Epoch>,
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
        let newest = founding.committees.newest().epoch();
        let changes = Vec::from_iter(founding.committees.changes().take(newest.0 as usize));
        let founders = founding.witness_ids().zip(&founding.witnesses);
        let founders = founders.map(|(seat, card)| (Epoch(0), seat, card, None));
        let newcomers = changes.iter().map(|it| (it.epoch, it.seat, &it.card, Some(&it.address)));
        let mut peers = BTreeMap::new();
        for (first, seat, card, voted) in founders.chain(newcomers) {
            let heir = changes.iter().find(|change| change.seat == seat && change.epoch > first);
            let last = heir.map_or(newest, |change| change.epoch - 1);
            if last.next() < newest {
                continue;
            }
            let address = listed.get(&card.name).cloned().or_else(|| voted?.parse().ok());
            let (name, epochs, contact) = (card.name.clone(), first..=last, Contact::default());
            peers.insert(card.ed25519, Peer { name, seat, epochs, address, contact });
        }
        Self { newest, peers }
    }

    /// The sender's seat, if it has one in that epoch.
    pub fn seat_of(&self, key: &PublicKey, epoch: Epoch) -> Option<WitnessId> {
        self.peers.get(key).filter(|peer| peer.epochs.contains(&epoch)).map(|peer| peer.seat)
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
        assert_eq!((roster.peers.len(), roster.peers[&newcomer].seat), (5, 3));
    }
}
