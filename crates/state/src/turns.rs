//! Running the game's actions: citizen after citizen, in an order drawn by lot.

use crate::{
    Damaged, Threads,
    cache::{BATCH, touch, touch_bytes},
    draft::Draft,
    request,
};
use hollowmere_protocol::{Action, Domain, EntityId, Hash, Tick};
use hollowmere_rules as rules;
use std::ops::Range;

/// One for each action; `None` where it gets no receipt.
pub(crate) type Outcomes = Vec<Option<Vec<u8>>>;

/// The order of citizens, which no leader and no timing can choose.
pub(crate) struct Lots {
    pub world: Hash,
    pub tick: Tick,
}

impl Lots {
    fn of(&self, citizen: EntityId) -> u64 {
        const TURN: Domain = Domain::named("hollowmere/turn");
        let hash = TURN.hash_encoded(&(self.world, self.tick, citizen));
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"))
    }
}

/// Each citizen's stretch of the actions.
fn stretches(actions: &[Action]) -> Vec<Range<usize>> {
    let mut end = 0;
    let stretches = actions.chunk_by(|a, b| a.citizen == b.citizen).map(|own| {
        end += own.len();
        end - own.len()..end
    });
    stretches.collect()
}

pub(crate) fn play(
    mut rules: rules::Tick,
    params: &rules::Params,
    lots: &Lots,
    actions: &[Action],
    draft: &mut Draft,
    threads: &Threads,
) -> Result<Outcomes, Damaged> {
    let mut turns =
        threads.map(stretches(actions), |turn| (lots.of(actions[turn.start].citizen), turn));
    threads.sort(&mut turns, |(lot, turn)| (*lot, turn.start));
    let mut outcomes = vec![None; actions.len()];
    for turns in turns.chunks(BATCH) {
        let places = || turns.iter().flat_map(|(_, turn)| turn.clone());
        touch(places().map(|at| actions[at].verb.len() ^ actions[at].citizen as usize));
        touch_bytes(places().map(|at| &actions[at].verb[..]));
        let ids = places().flat_map(|at| {
            [Some(actions[at].citizen), rules::reads(params, &request(&actions[at])).record]
        });
        draft.expect(&ids.flatten().filter(|&id| id < params.id_count()).collect::<Vec<_>>());
        for at in places() {
            outcomes[at] = rules.apply(draft, request(&actions[at]))?;
        }
    }
    Ok(outcomes)
}
