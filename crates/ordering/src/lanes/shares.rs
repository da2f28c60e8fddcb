//! How the work of a tick is shared among the lanes.
//!
//! Every batch carries its owner's [`Demand`], and a cut holds the newest of each lane. The shares
//! of the next cut follow from those alone, so all voters agree on them, and a door knows its share
//! before it admits. Whatever a third of the lanes demand:
//!
//! - the cap lies between two that honest owners named;
//! - the shares add up to at most the cap;
//! - each lane gets what it demands, or at least an even part of the cap;
//! - each share holds the largest batch, so no lane can be stuck behind one.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Action, EpochFounding, WitnessId};

/// Both figures are units of work in a tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Demand {
    /// For the owner's lane.
    pub work: u32,
    /// For all lanes together.
    pub cap: u32,
}

impl Demand {
    /// What is left of it after a cut that names no batch of its lane, whose owner may be dead.
    pub fn faded(self) -> Self {
        Self { work: self.work - self.work.div_ceil(8), ..self }
    }
}

/// Doors hold a tick down to this part of the founding cap at most.
const HELD_BACK_PART_MIN: u32 = 64;
/// Whatever the cap, a door has room for so much.
pub const DOOR_WORK_MIN: usize = 2 * Action::WORK_MAX;

/// The most that a quorum can bear, since a certificate waits for the slowest of a quorum.
pub fn borne(founding: &EpochFounding, demands: &[Demand]) -> u32 {
    let mut caps: Vec<_> = demands.iter().map(|demand| demand.cap).collect();
    *caps.select_nth_unstable(founding.faults_max()).1
}

/// What voters accept: the work that is borne, within the founding record's range.
pub fn cap(founding: &EpochFounding, demands: &[Demand]) -> usize {
    let allowed = founding.tick_work_range();
    borne(founding, demands).clamp(*allowed.start(), *allowed.end()) as usize
}

/// The cap that leaves `work` for the lanes whose owners are not absent.
///
/// Voters keep room for one batch in every lane. Doors that are [`held_back`] keep none for the absent.
pub fn cap_for(founding: &EpochFounding, work: u32, absent_count: usize) -> u32 {
    let cap = work.saturating_add((absent_count * founding.batch_work_max()) as u32);
    if cap < *founding.tick_work_range().start() { work } else { cap }
}

/// What each lane is sure to get of this cap, if it demands so much.
pub fn even_share(founding: &EpochFounding, cap: u32) -> usize {
    cap as usize / founding.size()
}

/// By lane. Demands are met from the smallest up, and what nobody demands is spread evenly.
pub fn shares(founding: &EpochFounding, demands: &[Demand]) -> Vec<usize> {
    split(cap(founding, demands), demands, founding.batch_work_max())
}

/// What an honest door admits in a tick, if a quorum bears less than the least cap: its share as
/// if the cap had fallen so far. All doors read the same cut, so a slow third holds none of them back.
///
/// A third of liars beside one slow witness can make a quorum bear nothing. So a door goes no lower
/// than half of `own_cap`, which is what its own machine bears.
pub fn held_back(
    founding: &EpochFounding,
    demands: &[Demand],
    lane: WitnessId,
    own_cap: u32,
) -> Option<usize> {
    let borne =
        borne(founding, demands).max(own_cap / 2).max(founding.tick_work / HELD_BACK_PART_MIN);
    (borne < *founding.tick_work_range().start()).then(|| {
        split(borne as usize, demands, DOOR_WORK_MIN)[usize::from(lane)].max(DOOR_WORK_MIN)
    })
}

fn split(cap: usize, demands: &[Demand], least: usize) -> Vec<usize> {
    let mut shares: Vec<_> = demands.iter().map(|it| least.max(it.work as usize)).collect();
    let level = fair_level(shares.clone(), cap);
    for share in &mut shares {
        *share = level.min(*share);
    }
    let spare = (cap - shares.iter().sum::<usize>()) / shares.len();
    shares.into_iter().map(|share| share + spare).collect()
}

/// The most that any one of these amounts may be, for all of them to stay within the budget.
pub fn fair_level(mut amounts: Vec<usize>, mut budget: usize) -> usize {
    amounts.sort_unstable();
    for (at, &amount) in amounts.iter().enumerate() {
        let level = budget / (amounts.len() - at);
        if amount > level {
            return level;
        }
        budget -= amount;
    }
    usize::MAX
}

/// What is left of a cap while so much work is ordered and not yet done.
///
/// One full tick in progress is usual, and changes nothing. More means that the witnesses are slower
/// than the cap assumes, and the brake then lowers the cap of all lanes alike. A brake that each door
/// applied to itself would only hand the honest lanes' work to the cheats.
pub fn braked(cap: u32, waiting_work: usize) -> u32 {
    (cap as usize * 5 / 2).saturating_sub(waiting_work).min(cap as usize) as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;
    use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

    #[test]
    fn no_third_raises_or_lowers_the_cap_or_starves_a_lane() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for count in [4, 5, 6, 13, 64] {
            let founding = TestCommittee::of(count).founding.in_first_epoch();
            let (usual, allowed) = (founding.tick_work, founding.tick_work_range());
            for _ in 0..2_000 {
                let (low, faults_max) = (rng.random_range(allowed.clone()), founding.faults_max());
                let high = rng.random_range(low..=*allowed.end());
                let extremes = [0, usual, u32::MAX];
                let lie = [0, 1].map(|_| extremes[rng.random_range(0..3)]);
                let mut demands = vec![Demand { work: lie[0], cap: lie[1] }; faults_max];
                demands.resize_with(count, || Demand {
                    work: rng.random_range(0..usual) >> rng.random_range(0..8),
                    cap: rng.random_range(low..=high),
                });

                let (cap, shares) = (cap(&founding, &demands), shares(&founding, &demands));
                assert!((low..=high).contains(&(cap as u32)));
                assert!((cap - count..=cap).contains(&shares.iter().sum()));
                for (share, demand) in shares.into_iter().zip(demands) {
                    assert!(share >= (demand.work as usize).min(cap / count));
                    assert!(share >= founding.batch_work_max());
                }
            }
        }
    }

    #[test]
    fn doors_share_out_less_than_the_least_cap_only_if_more_than_a_third_ask_for_that() {
        let founding = TestCommittee::of(4).founding.in_first_epoch();
        let (usual, least) = (founding.tick_work, *founding.tick_work_range().start());
        let admitted = |caps: [u32; 4]| {
            let works = [usual, usual, 20, 0].into_iter().zip(caps);
            let demands = Vec::from_iter(works.map(|(work, cap)| Demand { work, cap }));
            [0, 2].map(|lane| held_back(&founding, &demands, lane, caps[2]))
        };
        assert_eq!(admitted([0, usual, usual, usual]), [None; 2]);
        assert_eq!(admitted([least; 4]), [None; 2]);
        assert_eq!(admitted([0, 0, usual / 2, usual]), [None; 2], "a liar and a slow machine");
        let half = least as usize / 2;
        assert_eq!(admitted([0, least / 2, least, usual]), [Some((half - 36) / 2), Some(20)]);
        assert!(admitted([0; 4])[0] >= Some(usual as usize / 64 / 4));
    }

    #[test]
    fn the_demand_of_a_dead_lane_fades_to_nothing() {
        let demands = std::iter::successors(Some(Demand { work: u32::MAX, cap: 7 }), |demand| {
            Some(demand.faded())
        });
        assert_eq!(demands.take(200).last(), Some(Demand { work: 0, cap: 7 }));
    }
}
