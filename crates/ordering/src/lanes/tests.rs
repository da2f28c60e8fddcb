//! Doors, demands and shares in a closed loop, at the size of a full world.

use super::{Batch, OwnLane, Seal, shares};
use crate::{cuts::Cut, testing::Scene};
use hollowmere_protocol::{Action, FoundingRecord, Tick};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use std::{collections::VecDeque, sync::Arc};

/// The usual peak, in a tick.
const PEAK_ACTIONS: usize = 18_000;
/// More than any share.
const ENDLESS: usize = usize::MAX;

struct Doors {
    scene: Scene,
    lanes: Vec<OwnLane>,
    cut: Cut,
    /// By price.
    actions: Vec<Action>,
    rng: Xoshiro256PlusPlus,
    /// The leader names no batch until so many ticks after the one that it was meant for.
    delay_ticks: u64,
    /// Nor does it name so many of a lane's newest batches, as when voters have not claimed them yet.
    unclaimed_count: usize,
    /// The cap that the living ask for. The last so many owners are dead.
    cap: u32,
    dead_count: usize,
    /// By lane, each with that tick.
    unnamed: Vec<VecDeque<(Arc<Batch>, Tick)>>,
}

impl Doors {
    fn new(count: usize) -> Self {
        Self::with_cap(count, FoundingRecord::tick_work_for(FoundingRecord::CORES_USUAL))
    }

    fn with_cap(count: usize, cap: u32) -> Self {
        let scene = Scene::with_share(count, cap / count as u32);
        let priced = |price: u8| {
            let mut action = scene.actions(1).remove(0);
            action.body.verb = vec![price.saturating_sub(1) << 5].into();
            action
        };
        Self {
            actions: (0..=8).map(priced).collect(),
            lanes: scene.founding.witness_ids().map(|id| scene.own_lane(id)).collect(),
            cut: Cut::first(scene.founding.committees.founders()),
            rng: Xoshiro256PlusPlus::seed_from_u64(1),
            delay_ticks: 0,
            unclaimed_count: 0,
            cap: scene.founding.tick_work,
            dead_count: 0,
            unnamed: vec![VecDeque::new(); count],
            scene,
        }
    }

    /// Spreads actions at random over the first `count` lanes, by Zipf's law.
    fn spread(&mut self, action_count: usize, count: usize, skew: f64) -> Vec<usize> {
        let mut sum = 0.0;
        let sums = (1..=count).map(|rank| {
            sum += (rank as f64).powf(-skew);
            sum
        });
        let (sums, mut offers) = (Vec::from_iter(sums), vec![0; self.lanes.len()]);
        for _ in 0..action_count {
            let lot = self.rng.random_range(0.0..sums[count - 1]);
            offers[sums.partition_point(|&sum| sum < lot)] += 1;
        }
        offers
    }

    /// Offers each lane so many actions of the usual mix. Returns how many each did not take.
    fn tick(&mut self, offers: &[usize]) -> Vec<usize> {
        let (tick, cap) = (self.cut.closed + 1, self.cap);
        let (founding, demands) = (&self.scene.founding, &self.cut.demands);
        let (mut named, mut refused) = (Vec::new(), Vec::new());
        let lanes = self.lanes.iter_mut().zip(offers).zip(&mut self.unnamed).zip(0..);
        for (((lane, &offered), unnamed), id) in lanes.take(offers.len() - self.dead_count) {
            let is_prompt =
                self.delay_ticks == 0 && self.unclaimed_count == 0 && unnamed.is_empty();
            let (mut room, mut admitted) = (lane.room(tick), Vec::new());
            let work_max = shares::held_back(founding, demands, id, cap);
            room.work = room.work.min(work_max.unwrap_or(usize::MAX));
            while admitted.len() < offered {
                let price = match self.rng.random_range(0..100) {
                    _ if offered == ENDLESS => 8,
                    0..84 => 1,
                    84..89 => 2,
                    _ => 5,
                };
                let Some(left) = room.after(&self.actions[price]) else { break };
                room = left;
                admitted.push(self.actions[price].clone());
            }
            if room.sure_work() < Action::WORK_MAX {
                lane.handle_full_door(cap, work_max);
            }
            refused.push(if offered == ENDLESS { 0 } else { offered - admitted.len() });
            let seal = Seal { tick, closing: true, cap: Some(cap), ..Seal::default() };
            unnamed.extend(lane.seal(admitted, seal).into_iter().map(|batch| (batch, tick)));
            let mut work = 0;
            let fitting = unnamed.iter().take_while(|(batch, meant)| {
                work += batch.work;
                *meant + self.delay_ticks <= tick && work <= lane.share()
            });
            let count = fitting.count().min(unnamed.len().saturating_sub(self.unclaimed_count));
            named.push(Vec::from_iter(unnamed.drain(..count).map(|(batch, _)| batch)));
            assert!(!is_prompt || unnamed.is_empty(), "a door keeps within its share");
        }
        let work = named.iter().flatten().map(|batch| batch.work).sum::<usize>();
        assert!(work <= shares::cap(founding, demands));
        named.resize(offers.len(), Vec::new());
        self.cut = self.cut.next(tick, &named);
        for (lane, share) in self.lanes.iter_mut().zip(self.cut.shares(&self.scene.founding)) {
            lane.handle_final(&self.cut, share);
        }
        refused
    }

    /// How many actions did not fit into each of 30 ticks. The last lanes' owners may `stuff`.
    fn play(&mut self, actions: usize, (count, skew): (usize, f64), stuff: bool) -> Vec<usize> {
        let tick = |_| {
            let mut offers = self.spread(actions, count, skew);
            offers[count..].fill(if stuff { ENDLESS } else { 0 });
            self.tick(&offers).into_iter().sum()
        };
        (0..30).map(tick).collect()
    }
}

#[test]
fn the_usual_peak_fits_uneven_lanes_and_so_does_the_rush_after_21_deaths() {
    let mut doors = Doors::new(64);
    assert_eq!(doors.play(PEAK_ACTIONS, (64, 0.5), false)[1..], [0; 29]);
    assert_eq!(doors.play(PEAK_ACTIONS, (43, 0.5), false), [0; 30]);
}

#[test]
fn beside_21_lanes_that_take_all_they_can_get_hardly_any_of_the_peak_waits_for_the_next_tick() {
    let refused = Doors::new(64).play(PEAK_ACTIONS, (43, 0.5), true);
    assert!(refused[5..].iter().sum::<usize>() < 25 * PEAK_ACTIONS / 1_000, "{refused:?}");
}

/// Voters complain of no batch that is younger than about three ticks.
#[test]
fn a_leader_that_names_every_batch_as_late_as_it_may_has_none_of_the_peak_refused() {
    let refused = Doors { delay_ticks: 3, ..Doors::new(64) }.play(PEAK_ACTIONS, (64, 0.5), false);
    assert_eq!(refused[15..], [0; 15], "{refused:?}");
}

/// The load is 82% of the cap, and two batches are about a third of a lane's tick.
#[test]
fn a_leader_that_always_leaves_the_newest_batches_for_the_next_cut_has_nothing_refused() {
    let mut doors = Doors { unclaimed_count: 2, ..Doors::with_cap(64, 208_000) };
    let refused = doors.play(114_000, (64, 0.1), false);
    assert!(refused[10..].iter().sum::<usize>() < 20 * 114_000 / 1_000, "{refused:?}");
}

#[test]
fn what_one_cut_left_out_does_not_stand_in_a_flooded_lane() {
    let mut doors = Doors::new(4);
    doors.play(0, (1, 0.0), true);
    doors.unclaimed_count = 3;
    doors.play(0, (1, 0.0), true);
    assert!(!doors.unnamed[3].is_empty());
    doors.unclaimed_count = 0;
    doors.play(0, (1, 0.0), true);
    assert!(doors.unnamed[3].is_empty());
}

#[test]
fn three_times_the_peak_fits_thirteen_uneven_lanes() {
    let refused = Doors::new(13).play(3 * PEAK_ACTIONS, (13, 0.3), false);
    assert!(refused[10..].iter().sum::<usize>() < 20 * 3 * PEAK_ACTIONS / 1_000, "{refused:?}");
}

#[test]
fn three_times_the_peak_fits_the_shares_and_links_of_64_uneven_lanes() {
    let refused = Doors::new(64).play(3 * PEAK_ACTIONS, (64, 0.5), false);
    assert!(refused[10..].iter().sum::<usize>() < 20 * 3 * PEAK_ACTIONS / 1_000, "{refused:?}");
}

/// The mix costs 1.49 units an action, so this load is 85% of the cap.
#[test]
fn under_a_tight_cap_no_lane_keeps_room_in_reserve_that_a_busier_one_needs() {
    let refused = Doors::with_cap(64, 31_500).play(PEAK_ACTIONS, (64, 0.5), false);
    assert!(refused[10..].iter().sum::<usize>() < 20 * PEAK_ACTIONS / 100, "{refused:?}");
}

/// A quarter of the peak is 6,700 units, and voters always accept 26,000.
#[test]
fn doors_that_are_held_back_keep_no_such_room_either() {
    let mut doors = Doors { cap: 9_000, ..Doors::new(64) };
    doors.play(PEAK_ACTIONS, (64, 0.5), false);
    let refused = doors.play(PEAK_ACTIONS / 4, (64, 0.5), false);
    assert!(refused[15..].iter().sum::<usize>() < 15 * PEAK_ACTIONS / 4 / 100, "{refused:?}");
}

/// The peak is 26,800 units.
#[test]
fn the_living_get_all_the_work_that_they_bear_and_no_more() {
    let founding = Doors::new(64).scene.founding;
    for work in [5_000, 17_000, 18_000, 26_000, 31_500] {
        let cap = shares::cap_for(&founding, work, 21);
        let mut doors = Doors { cap, dead_count: 21, ..Doors::new(64) };
        let refused = doors.play(2 * PEAK_ACTIONS, (43, 0.0), false);
        let admitted = 1.49 * (2 * PEAK_ACTIONS - refused[29]) as f64;
        assert!((0.9..1.03).contains(&(admitted / f64::from(work))), "{admitted} of {work}");
    }
}

/// By the cap, Mbit/s, actions a second, living lanes and their skew.
#[test]
fn a_world_that_is_founded_for_its_load_refuses_next_to_nothing_of_it() {
    for (cap, mbit_s, per_s, lanes) in [
        (160_000, 500, 75_000, (64, 0.5)),
        (320_000, 1_000, 200_000, (64, 0.4)),
        (320_000, 1_000, 300_000, (43, 0.1)),
    ] {
        let mut doors = Doors::with_cap(64, cap);
        let packed_bytes = doors.scene.founding.capacity().on_link(mbit_s).lane_bytes();
        doors.lanes.iter_mut().for_each(|lane| lane.bytes_max = packed_bytes * 125 / 79);
        let refused = doors.play(per_s * 6 / 10, lanes, false);
        assert!(refused[10..].iter().sum::<usize>() < 12 * per_s / 1_000, "{per_s}: {refused:?}");
    }
}

#[test]
fn an_idle_lane_has_an_even_share_one_tick_after_players_come_whatever_the_others_take() {
    let (mut doors, mut offers) = (Doors::new(64), vec![ENDLESS; 64]);
    offers[0] = 0;
    for _ in 0..10 {
        doors.tick(&offers);
    }
    assert_eq!(doors.lanes[0].share(), doors.scene.founding.batch_work_max());
    offers[0] = 900;
    assert_ne!(doors.tick(&offers)[0], 0);
    assert!(doors.lanes[0].share() >= doors.scene.founding.tick_work as usize / 64);
}

#[test]
fn what_a_cut_left_out_comes_off_the_door_s_room_and_a_halt_shuts_it_after_three_shares() {
    let scene = Scene::new();
    let (mut lane, first) = (scene.own_lane(0), Cut::first(scene.founding.committees.founders()));
    let mut fill = |tick| {
        let room = lane.room(tick).work;
        lane.seal(scene.actions(room), Seal { tick, ..Seal::default() });
        room
    };
    assert_eq!([1, 1, 2, 3, 4].map(Tick).map(&mut fill), [512, 0, 512, 512, 0]);

    let room_after = |named_count| {
        let mut lane = scene.own_lane(0);
        let batches = lane.seal(scene.actions(612), Seal { tick: Tick(1), ..Seal::default() });
        let named = [batches[..named_count].to_vec(), Vec::new(), Vec::new(), Vec::new()];
        lane.handle_final(&first.next(Tick(1), &named), 512);
        lane.room(Tick(2)).work
    };
    assert_eq!([4, 3].map(room_after), [412, 512], "unless it had room for more");
}

#[test]
fn a_flooded_door_admits_no_more_than_half_of_its_link_can_carry_to_all_peers() {
    let Doors { scene, mut lanes, cut, .. } = Doors::new(64);
    let (lane, mut longest) = (&mut lanes[0], scene.actions(1).remove(0));
    longest.body.verb = vec![0; Action::BYTES_PER_WORK - Action::HEAD_BYTES].into();
    lane.handle_final(&cut, 60_000);
    let mut seal = |_| {
        let actions = vec![longest.clone(); lane.room(Tick(1)).sure_work()];
        lane.seal(actions, Seal { tick: Tick(1), ..Seal::default() })
    };
    let byte_count: usize = (0..3).flat_map(&mut seal).map(|batch| batch.bytes.len()).sum();
    assert!((37_000_000..38_000_000).contains(&(63 * byte_count)), "{byte_count}");
}
