//! Which epochs a witness takes part in. Around a hand-over there are two, side by side.

use hollowmere_protocol::{Committee, Founding, Tick, keys::PublicKey};
use std::sync::Arc;

/// Those who stay go on reporting in an epoch for so long after it, so that the leaver hears that
/// it may go. Nothing else depends on this.
const FAREWELL_TICKS: u64 = 32;

/// What a key is to the world, as far as is known.
pub enum Tenure {
    /// It is on no card yet.
    Awaited,
    /// The committees that it is in and that are not over, oldest first.
    Seated(Vec<Arc<Committee>>),
    /// A later committee has certified a tick. Each signer of that had saved this key's last tick,
    /// so nothing more is needed from it.
    Retired,
}

impl Tenure {
    /// `certified` is the newest tick that is known to be certified.
    pub fn of(key: &PublicKey, founding: &Founding, certified: Tick) -> Self {
        // A hand-over proves that a tick of the epoch before it is certified.
        let newest = founding.committees.newest().epoch();
        let recent = founding.committees.iter().filter(|it| it.epoch().next() >= newest);
        let is_open = |committee: &&Arc<Committee>| {
            let stays = committee.next().is_some_and(|next| next.witness_with(key).is_some());
            let farewell = if stays { FAREWELL_TICKS } else { 0 };
            committee.witness_with(key).is_some()
                && certified <= committee.last_tick().saturating_add(farewell)
        };
        let open = Vec::from_iter(recent.filter(is_open).cloned());
        if !open.is_empty() {
            Self::Seated(open)
        } else if founding.committees.cards().any(|card| card.ed25519 == *key) {
            Self::Retired
        } else {
            Self::Awaited
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_leaver_stays_until_the_next_committee_has_certified_and_at_most_two_epochs_are_open() {
        let mut world = TestCommittee::of(4);
        let (founding, ignorant) = (world.founding.clone(), world.founding.fresh());
        let leaver = world.hand_over(3, Tick(300));
        let [leaver, stayer, newcomer] =
            [&leaver, &world.keys[0], &world.keys[3]].map(|it| it.ed25519().public());
        let open = |key, certified| match Tenure::of(key, &founding, Tick(certified)) {
            Tenure::Seated(open) => Vec::from_iter(open.iter().map(|it| it.epoch().0)),
            Tenure::Retired => Vec::new(),
            Tenure::Awaited => panic!("it is on a card"),
        };
        assert!(matches!(Tenure::of(&newcomer, &ignorant, Tick(100)), Tenure::Awaited));
        assert_eq!([open(&leaver, 299), open(&leaver, 300)], [vec![0], vec![]]);
        assert_eq!([open(&stayer, 300), open(&stayer, 400)], [vec![0, 1], vec![1]]);
        assert_eq!(open(&newcomer, 100), [1]);

        world.hand_over(2, Tick(600));
        assert_eq!([open(&stayer, 0), open(&leaver, 0)], [vec![1, 2], vec![]]);
    }
}
