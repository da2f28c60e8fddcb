//! Who gets a place at a gateway, and who is asked to move, on a pretend clock.

mod stage;

use hollowmere_gateway::{Bounds, LaneLoad, Limits, Pace, Place, Places, Sender};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{
    FoundingRecord, Hash, Tick,
    api::{Follow, Goodbye, Hello, Reply, Resume, Wait},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use stage::Stage;
use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    net::{IpAddr, Ipv4Addr},
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::sync::Notify;

const TICK_MS: u64 = 600;
const CARRIER: u32 = 1_000_000;

fn bounds(witnesses: usize, limits: Limits) -> Bounds {
    static RECORD: LazyLock<FoundingRecord> =
        LazyLock::new(|| FoundingRecord::clone(&Stage::new(4, 4, 0).founding));
    let record = FoundingRecord { tick_work: 320_000, ..RECORD.clone() };
    limits.bounds_among(&record, witnesses, witnesses - (witnesses - 1) / 3)
}

struct House {
    places: Arc<Places>,
    connections: Cell<u64>,
}

struct Guest {
    place: Place,
    leave: Arc<Notify>,
    is_asked_to_move: bool,
}

impl House {
    fn new(bounds: Bounds) -> Self {
        Self { places: Places::new(bounds, Duration::from_millis(TICK_MS)), connections: 0.into() }
    }

    /// One of four witnesses.
    fn of(players: u32) -> Self {
        Self::new(bounds(4, Limits { players: Some(players), ..Limits::default() }))
    }

    fn say(&self, network: u32, hello: Hello, now_ms: u64) -> Result<Guest, Box<Reply>> {
        let origin = IpAddr::from(Ipv4Addr::from_bits(network << 8)).into();
        let sender = Sender::new(origin, self.connections.replace(self.connections.get() + 1));
        let (leave, now) = (Arc::new(Notify::new()), Instant::from_ms(now_ms));
        let (place, advice) = self.places.enter(&sender, &hello, leave.clone(), now)?;
        Ok(Guest { place, leave, is_asked_to_move: advice == Some(Reply::Crowded) })
    }

    fn ask(&self, network: u32, hello: Hello, now_ms: u64) -> Result<Guest, Wait> {
        self.say(network, hello, now_ms).map_err(|last| match *last {
            Reply::Wait(wait) => wait,
            other => panic!("{other:?}"),
        })
    }

    /// A citizen who has a network to itself.
    fn log_in(&self, citizen: u32, now_ms: u64) -> Result<Guest, Wait> {
        self.ask(citizen, login(citizen), now_ms)
    }

    fn tick_through(&self, span_ms: Range<u64>) {
        for now_ms in span_ms.step_by(TICK_MS as usize) {
            self.places.handle_tick(Instant::from_ms(now_ms));
        }
    }

    fn fill(&self, count: u32) -> Vec<Guest> {
        (0..count).map(|citizen| self.log_in(citizen, 0).unwrap()).collect()
    }
}

fn login(citizen: u32) -> Hello {
    let follow = Follow::Citizen(citizen);
    Hello { version: 2, world: Hash::EMPTY, follow, resume: None, skip_from: Tick::MAX }
}

fn resume(citizen: u32) -> Hello {
    Hello { resume: Some(Resume { after: Tick(1), centre: None }), ..login(citizen) }
}

fn count_displaced(guests: &[Guest]) -> usize {
    use futures::FutureExt;
    guests.iter().filter(|guest| guest.leave.notified().now_or_never().is_some()).count()
}

#[test]
fn a_relay_of_four_cores_has_places_for_12_000_newcomers_or_18_000_spectators_among_any_seats() {
    for witnesses in [4, 6, 63, 64] {
        let Bounds { players, streams, spectators, files, memory_bytes, .. } =
            bounds(witnesses, Limits { cores: 4, ..Limits::for_relay() });
        assert!(players >= 12_000 && spectators >= 18_000, "{players}, {spectators}");
        assert!(streams.max(spectators) < files && memory_bytes < 1 << 30);
    }
}

#[test]
fn a_rush_waits_in_order_and_displaces_nobody_even_behind_a_shared_address() {
    let house = House::of(1_000);
    let mut inside = house.fill(940);
    inside.extend((0..60).map(|phone| house.ask(CARRIER, login(phone), 0).unwrap()));
    for ahead in 0..5_000 {
        let wait = house.log_in(2_000 + ahead, 0).err().unwrap();
        assert_eq!((wait.ahead, wait.estimate_s), (ahead, None));
    }
    assert_eq!(count_displaced(&inside), 0);
    inside.truncate(998);
    assert_eq!(house.log_in(9_000, 1).err().unwrap().ahead, 5_000, "free places are spoken for");
    assert_eq!(house.log_in(2_002, 1).err().unwrap().ahead, 2);
    inside.extend([2_001, 2_000].map(|citizen| house.log_in(citizen, 1).unwrap()));
    assert_eq!(house.log_in(2_002, 1).err().unwrap().ahead, 0);
}

#[test]
fn a_turn_lasts_for_as_long_as_its_waiter_comes_back() {
    let house = House::of(10);
    let mut inside = house.fill(10);
    let lapse_ms = u64::from(house.log_in(10, 0).err().unwrap().return_ms + Wait::GRACE_MS);
    inside.pop();
    assert_eq!(house.log_in(11, 1_000).err().unwrap().ahead, 1);
    house.tick_through(1_000..lapse_ms - 1);
    assert_eq!(house.log_in(11, lapse_ms - 1).err().unwrap().ahead, 1);
    house.tick_through(lapse_ms..lapse_ms + 3_000);
    assert_eq!(house.log_in(12, lapse_ms + 3_000).err().unwrap().ahead, 1);
    assert!(house.log_in(11, lapse_ms + 3_000).is_ok());
}

#[test]
fn a_pause_or_a_cut_of_the_gateway_costs_no_waiter_its_turn() {
    let house = House::of(10);
    let _inside = house.fill(10);
    let ahead_of = |citizen, now_ms| house.log_in(citizen, now_ms).err().unwrap().ahead;
    assert_eq!([10, 11, 12].map(|citizen| ahead_of(citizen, 0)), [0, 1, 2]);
    // The operator still reaches a gateway that is cut off.
    assert_eq!(house.places.attendance(Instant::from_ms(50_000)).in_line, 3);
    assert_eq!([13, 12, 11].map(|citizen| ahead_of(citizen, 60_000)), [3, 2, 1]);
    house.tick_through(60_000..65_000);
    assert_eq!(ahead_of(11, 65_000), 1);
    house.tick_through(65_000..68_000);
    assert_eq!(ahead_of(11, 68_000), 0, "the first waiter has not come back");
}

#[test]
fn a_released_client_hears_that_the_gateway_is_busy_and_keeps_its_turn_too() {
    let house = House::of(10);
    let (mut inside, old) = (house.fill(10), Hello { version: 1, ..login(10) });
    assert_eq!(*house.say(10, old, 0).err().unwrap(), Reply::Goodbye(Goodbye::Busy));
    inside.pop();
    assert!(house.log_in(11, 0).is_err());
    inside.push(house.say(10, old, 2_000).unwrap());
    assert!(!house.say(12, Hello { version: 1, ..resume(12) }, 2_000).unwrap().is_asked_to_move);
}

/// Ten players leave in each second, and twenty come.
#[test]
fn estimates_are_within_a_quarter_of_the_wait_and_a_few_seconds() {
    let house = House::of(3_000);
    let mut inside = VecDeque::from(house.fill(3_000));
    let (mut due, mut promised, mut judged) = (BTreeMap::new(), BTreeMap::new(), 0);
    for step in 0..4_000 {
        let now_ms = u64::from(step) * 50;
        if step % 2 == 1 {
            inside.pop_front();
        }
        due.insert((now_ms, 10_000 + step), ());
        while let Some(entry) = due.first_entry().filter(|entry| entry.key().0 <= now_ms) {
            let ((_, citizen), ()) = entry.remove_entry();
            match house.log_in(citizen, now_ms) {
                Ok(guest) => {
                    inside.push_back(guest);
                    let Some((told_ms, estimate_s)) = promised.remove(&citizen) else { continue };
                    let waited_s: u64 = (now_ms - told_ms) / 1000;
                    let error_s = waited_s.abs_diff(estimate_s);
                    assert!(error_s <= 3 + waited_s / 4, "{estimate_s} s became {waited_s} s");
                    judged += 1;
                }
                Err(wait) => {
                    due.insert((now_ms + u64::from(wait.return_ms), citizen), ());
                    if let Some(estimate_s) = wait.estimate_s {
                        promised.entry(citizen).or_insert((now_ms, u64::from(estimate_s)));
                    }
                }
            }
        }
    }
    assert!(judged > 1_500 && inside.len() > 2_970, "{judged} got in, {} play", inside.len());
}

#[test]
fn the_players_of_a_dead_witness_pass_the_line() {
    let house = House::of(900);
    let mut inside = house.fill(900);
    assert!((1_000..2_000).all(|citizen| house.log_in(citizen, 0).is_err()));
    let observer = Hello { follow: Follow::Ticks, ..resume(0) };
    inside.push(house.ask(CARRIER, observer, 0).unwrap());
    inside.extend((3_001..3_300).map(|citizen| house.ask(citizen, resume(citizen), 0).unwrap()));
    assert_eq!(house.ask(4_000, resume(4_000), 0).err().unwrap().ahead, 0);
    assert_eq!(count_displaced(&inside), 0);
}

#[test]
fn moves_in_a_full_world_leave_the_reserve_to_the_players_of_a_dead_witness() {
    let house = House::of(900);
    let mut inside = VecDeque::from(house.fill(900));
    let mut waiters = (10_000..).peekable();
    for mover in 1_000..1_400 {
        inside.extend(house.ask(mover, resume(mover), 0));
        inside.pop_front();
        if let Ok(guest) = house.log_in(*waiters.peek().unwrap(), 0) {
            inside.push_back(guest);
            waiters.next();
        }
    }
    let orphans = Vec::from_iter((2_000..2_300).flat_map(|id| house.ask(id, resume(id), 0)));
    assert_eq!(orphans.len(), 300);
}

/// `journal/bugs/resume-passes-the-line.md`
#[test]
#[should_panic(expected = "a newcomer has passed the line")]
fn a_newcomer_gains_nothing_by_claiming_to_resume() {
    let house = House::of(900);
    let _inside = house.fill(900);
    assert!((1_000..2_000).all(|citizen| house.log_in(citizen, 0).is_err()));
    assert!(house.ask(2_000, resume(2_000), 0).is_err(), "a newcomer has passed the line");
}

#[test]
fn networks_that_hold_every_place_and_fill_the_line_keep_nobody_out() {
    for networks in [1, 72] {
        let house = House::of(15_000);
        let flood = |ids: Range<u32>| {
            let ask = |id| house.ask(CARRIER + 1 + id % networks, resume(id), 0).ok();
            Vec::from_iter(ids.filter_map(ask))
        };
        let idle = flood(0..90_000);
        assert_eq!(house.places.attendance(Instant::default()).in_line, 1 << 16);
        let mut honest = house.fill(1_000);
        honest.extend((0..100).map(|phone| house.ask(CARRIER, login(phone), 0).unwrap()));
        let _again = flood(0..20_000);
        assert_eq!((count_displaced(&honest), count_displaced(&idle)), (0, 1_100));
    }
}

#[test]
fn one_network_gets_only_every_eighth_turn_in_the_line() {
    let house = House::of(10);
    let _inside = house.fill(10);
    assert!((0..70_000).all(|id| house.ask(CARRIER, login(id), 0).is_err()));
    let aheads = Vec::from_iter((10..810).map(|id| house.log_in(id, 0).err().unwrap().ahead));
    assert_eq!((aheads[0], aheads[799]), (1, 900));
    assert_eq!(house.log_in(809, 0).err().unwrap().ahead, 900, "a full line drops the flood");
}

/// A gateway whose rounds bear [`Self::BORNE`] players at first, although its limits allow four times as many.
struct Strained {
    house: House,
    is_link_short: bool,
    borne: u32,
    /// Each with its citizen, and the ticks that it lacks.
    inside: Vec<(u32, Guest, u64)>,
    /// Citizens, and when each says hello next.
    outside: Vec<(u32, u64)>,
    rng: StdRng,
}

impl Strained {
    const BORNE: u32 = 2_000;

    fn new(is_link_short: bool) -> Self {
        let (house, rng) = (House::of(4 * Self::BORNE), StdRng::seed_from_u64(1));
        Self {
            house,
            is_link_short,
            borne: Self::BORNE,
            inside: Vec::new(),
            outside: Vec::new(),
            rng,
        }
    }

    /// The hellos that are due, and then a round, which the next tick cuts short. Returns how many it reached.
    fn tick(&mut self, now_ms: u64) -> u32 {
        for (citizen, at_ms) in std::mem::take(&mut self.outside) {
            match (at_ms <= now_ms).then(|| self.house.log_in(citizen, now_ms)) {
                Some(Ok(guest)) => self.inside.push((citizen, guest, 0)),
                Some(Err(wait)) => self.outside.push((citizen, now_ms + u64::from(wait.return_ms))),
                None => self.outside.push((citizen, at_ms)),
            }
        }
        let (tick, mut took) = (Duration::from_millis(TICK_MS), Duration::ZERO);
        let each = (tick / self.borne).mul_f64(self.rng.random_range(0.98..1.02));
        let mut pace = Pace { has_waited: self.is_link_short, ..Pace::default() };
        let mut order = Vec::from_iter(0..self.inside.len());
        order[..self.house.places.proven_streams().min(self.inside.len())].shuffle(&mut self.rng);
        for at in order {
            let lacked = &mut self.inside[at].2;
            if took >= tick {
                *lacked += 1;
                continue;
            }
            took += each + each * *lacked as u32 / if self.is_link_short { 1 } else { 3 };
            pace.streams += 1;
            pace.extra_updates += std::mem::take(lacked);
        }
        self.house.places.handle_round(pace, took);
        let is_sent_away =
            |it: &mut (_, Guest, _)| count_displaced(std::slice::from_ref(&it.1)) > 0;
        self.outside.extend(self.inside.extract_if(.., is_sent_away).map(|it| (it.0, now_ms)));
        pace.streams as u32
    }
}

#[test]
fn at_twice_what_it_bears_a_gateway_serves_nine_tenths_of_that_on_time_and_tells_the_rest() {
    const BORNE: u32 = Strained::BORNE;
    // With a tenth, rounds were too short to show what the gateway bears, and the whole rush gets in.
    for (is_link_short, regulars) in
        [false, true].map(|it| [(it, BORNE / 10), (it, BORNE / 2)]).concat()
    {
        let mut gateway = Strained::new(is_link_short);
        gateway.outside.extend((0..regulars).map(|citizen| (citizen, 0)));
        gateway.outside.extend((regulars..2 * BORNE).map(|citizen| (citizen, 10 * TICK_MS)));
        for tick in 0..60 {
            let on_time = gateway.tick(tick * TICK_MS);
            let behind = gateway.inside.iter().map(|it| it.2).max().unwrap();
            let story =
                format!("{is_link_short} {regulars}, tick {tick}: {on_time}, {behind} behind");
            assert!(gateway.outside.iter().all(|it| it.0 >= regulars), "{story}");
            assert!(tick < 10 || on_time >= BORNE * 9 / 10, "{story}");
            assert!((10..12).contains(&tick) || behind == 0, "{story}");
        }
        gateway.inside.retain(|it| it.0 < regulars);
        gateway.outside.clear();
        assert_eq!(gateway.tick(60 * TICK_MS), regulars);
        assert!(gateway.house.ask(9_000, resume(9_000), 60 * TICK_MS).is_ok());
    }
}

#[test]
fn heavy_streams_leave_fewer_places_for_newcomers_and_cost_no_player_inside_its_own() {
    let house = House::of(4_000);
    let guests = house.fill(1_000);
    // Each takes three usual updates, and together they fill the link.
    let (extra_updates, extra_weight) = (2_000, 2_000);
    let pace = Pace { streams: 1_000, extra_updates, extra_weight, has_waited: true, trailing: 0 };
    (0..3).for_each(|_| _ = house.places.handle_round(pace, Duration::from_millis(TICK_MS)));
    assert_eq!(house.places.attendance(Instant::default()).places, 920);
    assert!(house.log_in(1_000, 0).is_err() && house.ask(1_001, resume(1_001), 0).is_ok());
    assert_eq!(count_displaced(&guests), 0);
}

#[test]
fn a_link_that_is_a_little_short_costs_nobody_a_place_before_a_lower_cap_could_help() {
    let house = House::of(4_000);
    let _guests = house.fill(1_000);
    let pace = Pace { streams: 800, has_waited: true, ..Pace::default() };
    let sent_away =
        [(); 10].map(|()| house.places.handle_round(pace, Duration::from_millis(TICK_MS)));
    assert_eq!(sent_away, [0, 0, 0, 0, 0, 0, 0, 0, 0, 240]);
}

/// Known issue: see `journal/bugs/starved-gateways.md`.
#[test]
#[should_panic(expected = "a player who was kept is behind")]
fn a_starved_gateway_serves_those_whom_it_keeps_on_time() {
    let mut gateway = Strained::new(false);
    gateway.outside.extend((0..1_000).map(|citizen| (citizen, 0)));
    for tick in 0..35 {
        gateway.borne = if tick < 10 { Strained::BORNE } else { Strained::BORNE / 20 };
        gateway.tick(tick * TICK_MS);
    }
    let behind = gateway.inside.iter().map(|it| it.2).max().unwrap();
    assert!(behind <= 2, "a player who was kept is behind, by {behind} ticks");
}

#[test]
fn a_stall_of_two_rounds_or_a_slow_round_of_few_players_costs_nobody_a_place() {
    for (players, slow_rounds) in [(3_000, 2), (200, 50)] {
        let house = House::of(4_000);
        let guests = house.fill(players);
        for _ in 0..slow_rounds {
            let pace = Pace { streams: 10, ..Pace::default() };
            house.places.handle_round(pace, Duration::from_secs(5));
        }
        assert_eq!(count_displaced(&guests), 0);
        assert!(house.log_in(players, 0).is_ok());
    }
}

/// 100,000 players log in at 64 witnesses, of which the first `cheats` never ask anybody to move and claim to
/// carry nothing. Whoever is asked tries three witnesses, three ticks later.
/// Returns each witness's players after a minute, and the number of moves.
fn spread(skew: f64, cheats: usize) -> (Vec<usize>, usize) {
    let limits = Limits { link_mbit_s: 2_500, cores: 8, ..Limits::default() };
    let houses = Vec::from_iter((0..64).map(|_| House::new(bounds(64, limits))));
    let weight = |rank: usize| (rank as f64 + 1.0).powf(-skew);
    let count = |rank| (100_000.0 * weight(rank) / (0..64).map(weight).sum::<f64>()) as u32;
    let staying = |guest| (guest, None::<u64>);
    let guests = |rank: usize| houses[rank].fill(count(rank)).into_iter().map(staying).collect();
    let mut inside: Vec<Vec<_>> = (0..64).map(guests).collect();
    let (mut rng, mut moves) = (StdRng::seed_from_u64(1), 0);
    for now_ms in (1..=100).map(|tick| tick * TICK_MS) {
        let noisy = |guests: &Vec<_>| (guests.len() as f64 * rng.random_range(0.6..0.72)) as u32;
        let mut demands = Vec::from_iter(inside.iter().map(noisy));
        demands[..cheats].fill(0);
        let median = *demands.clone().select_nth_unstable(32).1;
        for from in 0..64 {
            for (guest, moves_at) in &mut inside[from] {
                let load = || LaneLoad { own: demands[from], median };
                if guest.place.poll(load, Instant::from_ms(now_ms)).is_some() {
                    *moves_at = Some(now_ms + 3 * TICK_MS);
                }
            }
            for index in (0..inside[from].len()).rev() {
                let tries = if inside[from][index].1 == Some(now_ms) { 3 } else { 0 };
                for _ in 0..tries {
                    let (to, id) = ((from + rng.random_range(1..64)) % 64, 100_000 + moves as u32);
                    let guest = houses[to].ask(id, resume(id), now_ms).unwrap();
                    if !guest.is_asked_to_move {
                        inside[from].swap_remove(index);
                        inside[to].push(staying(guest));
                        moves += 1;
                        break;
                    }
                }
            }
        }
    }
    (inside.iter().map(Vec::len).collect(), moves)
}

#[test]
fn a_witness_with_over_four_times_its_share_ends_with_under_one_and_a_half() {
    let (players, moves) = spread(0.5, 0);
    let most = *players.iter().max().unwrap();
    println!("the busiest has {most} players, after {moves} moves");
    assert!(most < 100_000 / 64 * 3 / 2 && moves < 20_000, "{moves} moves: {players:?}");
}

#[test]
fn a_third_who_claim_to_be_idle_gain_no_player() {
    assert_eq!(spread(0.0, 21).1, 0);
}

#[test]
fn the_bounds_have_room_for_the_targets_and_stay_within_the_link() {
    // Witnesses, their link, players and actions a second.
    for (witnesses, link_mbit_s, online, actions) in
        [(64, 500, 100_000, 75_000), (64, 1_000, 250_000, 200_000), (4, 10_000, 60_000, 75_000)]
    {
        let it = bounds(witnesses, Limits { link_mbit_s, cores: 8, ..Limits::default() });
        let (all, link) = (witnesses as u64, u64::from(link_mbit_s) * 125_000);
        let quorum = all - (all - 1) / 3;
        assert!(it.players * all >= online && it.streams < 18_000, "{it:?}");
        assert!(it.streams * quorum >= online || it.streams > 17_000, "{it:?}");
        assert!(it.signature_checks_per_s * quorum >= 2 * actions, "{it:?}");
        let follower = it.follower_bytes_per_s.min(it.follower_bytes_per_address_per_s);
        assert!(follower >= actions * 146 * 5 / 4, "{it:?}");
        // Delivery keeps the sum of both rates within the link, as the scheduler's tests show.
        assert!(it.player_bytes_per_s <= link, "{it:?}");
        let updates_per_s = it.streams * 3_750 * 1_000 / TICK_MS;
        assert!(updates_per_s + it.follower_bytes_per_s < link, "{it:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_gateway_takes_up_the_limits_of_a_new_number_of_seats() {
    let limits = Limits::default();
    let (backstage, serving) = stage::port::Backstage::serve_paused(Stage::new(4, 4, 0), limits);
    let before = serving.gateway.load().attendance.places;
    backstage.stage.lock().committee.add_seats(1, Tick(600));
    let wanted = limits.bounds(&backstage.founding).players;
    assert_ne!(before, wanted);
    backstage.advance();
    tokio::time::sleep(Duration::from_millis(2 * TICK_MS)).await;
    assert_eq!(serving.gateway.load().attendance.places, wanted);
}
