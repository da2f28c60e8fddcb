//! Whom bots write to, and the worst that a spammer can do with the verbs of version 5.

use hollowmere_client::Seen;
use hollowmere_protocol::EntityId;
use hollowmere_rules::{PART_NAME, Sight, Verb, social::SEALED_BYTES_MAX, split_name};
use rand::{RngExt, rngs::Xoshiro256PlusPlus as Chance};

/// The citizens in sight who have a handle, with that handle.
pub fn members(seen: &Seen) -> impl Iterator<Item = (EntityId, String)> {
    let sights = seen.surroundings.iter().flat_map(|around| around.sights());
    sights.filter(|(key, _)| key.part() == PART_NAME).filter_map(|(key, sight)| {
        let Sight::Name { text, .. } = Sight::decode(sight)? else { return None };
        Some((key.entity(), split_name(&text).1?.to_owned()))
    })
}

/// Mimics the victim's handle, takes one of its own, floods the victim's mailbox, or fills its mute list.
pub fn abuse((victim, handle): &(EntityId, String), chance: &mut Chance) -> Verb {
    match chance.random_range(0..8) {
        0 => Verb::ClaimHandle { handle: handle.replace('o', "0") + "_" },
        1 => Verb::ClaimHandle { handle: format!("spam{}", chance.random::<u32>()) },
        2 => Verb::Mute { citizens: (0..62).map(|_| chance.random()).collect(), is_on: true },
        _ => {
            let length = chance.random_range(0..=SEALED_BYTES_MAX);
            Verb::Letter { to: *victim, sealed: (0..length).map(|_| chance.random()).collect() }
        }
    }
}
