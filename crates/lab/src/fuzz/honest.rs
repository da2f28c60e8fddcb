//! A few certified ticks of a tiny world, made once.

use hollowmere_gateway::{Recent, SavedTick};
use hollowmere_protocol::{Certified, Founding, TickRecord, WorldParams};
use hollowmere_rules::Params;
use hollowmere_testing::{
    Mob, TestCommittee,
    replica::{self, Replica, Setup},
};
use std::sync::{Arc, LazyLock};

pub const TICKS: u64 = 4;

pub struct Honest {
    pub params: Params,
    pub committee: Arc<TestCommittee>,
    pub founding: Arc<Founding>,
    /// From tick 0.
    pub ticks: Vec<Arc<SavedTick>>,
    /// From tick 1.
    pub records: Vec<TickRecord>,
}

pub static HONEST: LazyLock<Honest> = LazyLock::new(|| {
    // Things lie in a second block of ids, and on a map with an edge and a middle.
    let params =
        WorldParams { citizen_slots: 1100, areas_per_side: 3, ..WorldParams::derive(1, 8, 80, 0) };
    let committee = replica::committee(&params, 1);
    let founding = committee.founding.clone();
    let (mut replica, mut mob) =
        (Replica::new(committee.clone(), Setup::PLAIN), Mob::new(&params, 1, 20));
    let saved = |certified, world, executed| {
        Arc::new(SavedTick { certified, world, executed, stages: Default::default() })
    };
    let mut ticks = vec![saved(Certified::of_founding(&founding), replica.world.clone(), None)];
    let mut records = Vec::new();
    for tick in 1..=TICKS {
        let inputs = replica::inputs(mob.deeds(tick, 30, |id| replica.world.record(id)));
        let executed = replica.advance(&inputs);
        let certified = committee.certify(executed.header);
        records.push(TickRecord::new(certified.certificate().clone(), inputs, &executed.receipts));
        ticks.push(saved(certified, executed.world.clone(), Some(Arc::new(executed))));
    }
    Honest { params: Params(params), committee, founding, ticks, records }
});

impl Honest {
    pub fn newest(&self) -> &SavedTick {
        &self.ticks[TICKS as usize]
    }

    /// What a witness shows once it has saved this tick.
    pub fn recent(&self, tick: usize) -> Recent {
        Recent { ticks: self.ticks[..=tick].iter().cloned().collect(), current: true }
    }
}
