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
use hollowmere_protocol::{Action, EpochFounding};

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

/// The most that a quorum can bear, since a certificate waits for the slowest of a quorum.
pub fn cap(founding: &EpochFounding, demands: &[Demand]) -> usize {
    let mut caps: Vec<_> = demands.iter().map(|demand| demand.cap).collect();
    let (_, borne, _) = caps.select_nth_unstable(founding.faults_max());
    let allowed = founding.tick_work_range();
    (*borne).clamp(*allowed.start(), *allowed.end()) as usize
}

/// What each lane is sure to get of this cap, if it demands so much.
pub fn even_share(founding: &EpochFounding, cap: u32) -> usize {
    cap as usize / founding.size()
}

/// By lane. Demands are met from the smallest up, and what nobody demands is spread evenly.
pub fn shares(founding: &EpochFounding, demands: &[Demand]) -> Vec<usize> {
    let least = founding.batch_work_max();
    let mut shares: Vec<_> = demands.iter().map(|it| least.max(it.work as usize)).collect();
    let cap = cap(founding, demands);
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

/// The cap that a witness asks for while so much work is ordered and not yet certified.
///
/// One full tick in progress is usual, and changes nothing. More means that the witnesses are slower
/// than the cap assumes, and the brake then lowers the cap of all lanes alike. A brake that each door
/// applied to itself would only hand the honest lanes' work to the cheats.
pub fn braked(cap: u32, uncertified_work: usize) -> u32 {
    (cap as usize * 5 / 2).saturating_sub(uncertified_work).min(cap as usize) as u32
}

/// What a door admits in a tick of an overload, if that is less than the least cap allows.
///
/// It aims at three fifths of what is `borne`. That figure times only execution, while checks need
/// the same cores, and late ticks catch up only in the time that is left over. All doors hold back
/// alike, as if the cap went down to a quarter of its least.
///
/// Stronger machines first wait for the cap to fall, since above the least cap cheats could take
/// what honest doors give up. Weak ones would be seconds behind by then.
pub fn below_least_cap(
    founding: &EpochFounding,
    demands: &[Demand],
    borne: u32,
    uncertified_work: usize,
) -> Option<usize> {
    let (aim, least) = (borne / 5 * 3, *founding.tick_work_range().start());
    let wanted = braked(aim, uncertified_work);
    (aim < least || wanted < least && cap(founding, demands) == least as usize)
        .then(|| even_share(founding, wanted.max(least / 4)).max(2 * Action::WORK_MAX))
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
    fn only_a_weak_machines_door_holds_back_before_the_cap_has_fallen() {
        let founding = TestCommittee::of(4).founding.in_first_epoch();
        let (usual, least) = (founding.tick_work, *founding.tick_work_range().start());
        let admitted = |cap, borne, uncertified: u32| {
            below_least_cap(&founding, &[Demand { work: 0, cap }; 4], borne, uncertified as usize)
        };
        assert_eq!(admitted(usual, least, 0), Some(least as usize / 5 * 3 / 4));
        assert_eq!(admitted(usual, usual, 3 * usual), None);
        assert_eq!(admitted(least, usual, 3 * usual), Some(least as usize / 16));
        assert_eq!(admitted(least, usual, 0), None);
    }

    #[test]
    fn the_demand_of_a_dead_lane_fades_to_nothing() {
        let demands = std::iter::successors(Some(Demand { work: u32::MAX, cap: 7 }), |demand| {
            Some(demand.faded())
        });
        assert_eq!(demands.take(200).last(), Some(Demand { work: 0, cap: 7 }));
    }
}
