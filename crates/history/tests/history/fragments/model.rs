//! Checks the shipped `verdict` in every interleaving of a small world with one chapter.
//!
//! The cheats pledge everything and hold nothing. Honest seats are as careless as the rules allow: they
//! pledge any part of what they hold, and delete whatever a verdict lets go. The first whole copy to go
//! takes all others with it. A verdict is acted on at once, since a delay only keeps more.
//!
//! After each deletion, disks may be wiped or rolled back up to the slack. A seat whose fresh pledge is
//! already false has used up its place. The chapter must stay restorable.

use super::rules::{NOW, evidence, holding};
use hollowmere_history::fragments::rules::{Held, Limits, verdict};
use hollowmere_protocol::pledge::{Code, Pledge, Recorded};
use stateright::{Checker, Model, Property};

const SLACK: u8 = 1;

/// How many fragments of each of the two codes.
type Counts = [u8; 2];

/// A mistake in gathering the evidence, which the checker must find.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    CountsStalePledges,
    CountsTheLeaver,
    UsesTheFoundersCounts,
    IgnoresPledgesOnTheirWay,
    TakesPledgesInAnyOrder,
    DeletesWhatItPledged,
    DeletesInAHalt,
}

#[derive(Clone, Copy, Default)]
struct World {
    honest: usize,
    /// Each code, and how many of its fragments a seat may hold.
    codes: [(u8, u8); 2],
    /// Pledges wait before they land, and witnesses restart meanwhile.
    has_delays: bool,
    has_days: bool,
    has_halts: bool,
    has_handovers: bool,
    /// A second cheat gets a seat, and loses it.
    has_resizes: bool,
    bug: Option<Bug>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seat {
    disk: Counts,
    pledged: Counts,
    is_stale: bool,
    /// Signed for the next sequence number, and whether by the running process.
    on_its_way: Option<(Counts, bool)>,
    /// Whether the running process signed the recorded pledge, and none since.
    is_confirmed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since honest seats are alike.
    seats: Vec<Seat>,
    cheats: u8,
    is_shared: bool,
    is_halted: bool,
    losses: u8,
    has_dropped_a_fragment: bool,
    has_deleted_in_a_halt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Make(usize),
    Pledge(Counts),
    Sign(Counts),
    Land,
    Restart,
    /// A wipe, rot, or a disk from a backup.
    Lose(Counts),
    DeleteWhole,
    DeleteFragment(usize),
    HandOver,
    DayPasses,
    Resize,
    HaltOrResume,
}

fn parts_of(all: Counts) -> impl Iterator<Item = Counts> {
    (0..=all[0]).flat_map(move |first| (0..=all[1]).map(move |second| [first, second]))
}

impl World {
    fn is_restorable(&self, state: &State) -> bool {
        let held = |code: usize| state.seats.iter().map(|seat| seat.disk[code]).sum::<u8>();
        !state.is_shared || (0..2).any(|code| held(code) >= self.codes[code].0)
    }

    fn may_delete(&self, state: &State, at: usize, copy: Held) -> bool {
        let has = |bug| self.bug == Some(bug);
        let recorded = |counts: Counts, is_stale: bool| {
            let holdings = (0..2).map(|code| holding(Code(self.codes[code].0), counts[code]));
            let value = Pledge { holdings: holdings.collect(), ..Pledge::default() };
            let age = if is_stale && !has(Bug::CountsStalePledges) { 101 } else { 0 };
            Some(Recorded { sequence: 0, tick: NOW - age, value })
        };
        let honest = state.seats.iter().map(|seat| recorded(seat.pledged, seat.is_stale));
        let lies = (0..state.cheats).map(|_| recorded([2, 2], false));
        let cheats = if has(Bug::UsesTheFoundersCounts) { 1 } else { state.cheats.into() };
        let limits = Limits { cheats, slack: SLACK.into(), has_enough_seats: true };
        let mut evidence = evidence(limits, honest.chain(lies).collect());
        let is_confirmed = state.seats[at].is_confirmed || has(Bug::IgnoresPledgesOnTheirWay);
        evidence.signed =
            evidence.pledges[at].clone().map(|own| (u64::from(!is_confirmed), own.value));
        evidence.seat = Some(at as u16);
        evidence.is_live = !state.is_halted || has(Bug::DeletesInAHalt);
        verdict(&evidence, 0, if has(Bug::DeletesWhatItPledged) { Held::Whole } else { copy })
            .is_ok()
    }
}

impl Seat {
    fn land(&mut self, pledged: Counts, is_confirmed: bool) {
        (self.pledged, self.is_stale, self.is_confirmed) = (pledged, false, is_confirmed);
    }
}

impl Model for World {
    /// With, for each seat, whether it has lost a fragment since it signed a pledge that may still count.
    type State = (State, Vec<bool>);
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Self::State> {
        let seats = vec![Seat::default(); self.honest];
        vec![(State { seats, cheats: 1, ..State::default() }, vec![false; self.honest])]
    }

    fn actions(&self, (state, _): &Self::State, actions: &mut Vec<Self::Action>) {
        for (at, seat) in state.seats.iter().enumerate() {
            let mut steps = vec![Step::DeleteWhole];
            steps.extend((0..2).flat_map(|code| [Step::Make(code), Step::DeleteFragment(code)]));
            steps.extend(parts_of(seat.disk).filter(|&rest| rest != seat.disk).map(Step::Lose));
            if !state.is_halted {
                steps.extend(parts_of(seat.disk).map(Step::Pledge));
                steps.extend(self.has_handovers.then_some(Step::HandOver));
            }
            if self.has_delays && !state.is_halted {
                steps
                    .extend(parts_of(seat.disk).map(Step::Sign).chain([Step::Land, Step::Restart]));
            }
            actions.extend(steps.into_iter().map(|step| (at, step)));
        }
        actions.extend(self.has_days.then_some((0, Step::DayPasses)));
        actions.extend(self.has_resizes.then_some((0, Step::Resize)));
        actions.extend(self.has_halts.then_some((0, Step::HaltOrResume)));
    }

    fn next_state(&self, last: &Self::State, (at, step): Self::Action) -> Option<Self::State> {
        let ((mut state, mut is_false), before) = (last.clone(), &last.0);
        let seat = &mut state.seats[at];
        match step {
            Step::Make(code) if seat.disk[code] < self.codes[code].1 => seat.disk[code] += 1,
            Step::Pledge(counts) => {
                seat.land(counts, true);
                seat.on_its_way.take_if(|_| self.bug != Some(Bug::TakesPledgesInAnyOrder));
                seat.on_its_way.iter_mut().for_each(|(_, is_last)| *is_last = false);
                is_false[at] = false;
            }
            Step::Sign(counts) => {
                (seat.on_its_way, seat.is_confirmed) = (Some((counts, true)), false)
            }
            Step::Land => {
                let (counts, is_last) = seat.on_its_way.take()?;
                seat.land(counts, is_last);
            }
            Step::Restart => {
                seat.is_confirmed = false;
                seat.on_its_way.iter_mut().for_each(|(_, is_last)| *is_last = false);
            }
            Step::Lose(rest) if state.losses < SLACK => {
                (seat.disk, is_false[at]) = (rest, true);
                state.losses += 1;
            }
            // A leaver that does not wait for `holders`. One that does is a deletion like any other.
            Step::HandOver if state.losses < SLACK => {
                let pledged =
                    if self.bug == Some(Bug::CountsTheLeaver) { seat.pledged } else { [0, 0] };
                (*seat, is_false[at]) = (Seat { pledged, ..Seat::default() }, false);
                state.losses += 1;
            }
            Step::DeleteWhole if self.may_delete(before, at, Held::Whole) => state.is_shared = true,
            Step::DeleteFragment(code) => {
                seat.disk[code] = seat.disk[code].checked_sub(1)?;
                let (place, code) = (usize::from(seat.disk[code]), Code(self.codes[code].0));
                let copy = Held::Fragment(code, code.fragments_of(at as u16)?[place]);
                self.may_delete(before, at, copy).then_some(())?;
                state.has_dropped_a_fragment = state.is_shared;
            }
            Step::DayPasses => {
                state.seats.iter_mut().for_each(|it| (it.is_stale, it.on_its_way) = (true, None));
                is_false.fill(false);
            }
            Step::Resize => state.cheats = 3 - state.cheats,
            Step::HaltOrResume => state.is_halted ^= true,
            _ => return None,
        }
        state.has_dropped_a_fragment &= matches!(step, Step::DeleteFragment(_));
        if matches!(step, Step::DeleteWhole | Step::DeleteFragment(_)) {
            state.losses = is_false.iter().filter(|&&is_false| is_false).count() as u8;
            state.has_deleted_in_a_halt |= state.is_halted;
        }
        let mut sorted = Vec::from_iter(state.seats.iter().copied().zip(is_false));
        sorted.sort_unstable();
        (state.seats, is_false) = sorted.into_iter().unzip();
        Some((state, is_false))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::<Self>::always("safe", |world, (state, _)| {
            world.is_restorable(state) && !state.has_deleted_in_a_halt
        })];
        if self.bug.is_none() {
            properties.push(Property::sometimes("deletes", |_, it: &(State, _)| {
                it.0.has_dropped_a_fragment
            }));
        }
        properties
    }
}

fn worlds() -> [(World, &'static [Bug]); 3] {
    let one_code = World { honest: 3, codes: [(2, 2), (9, 0)], ..World::default() };
    [
        (
            World { has_days: true, has_halts: true, has_handovers: true, ..one_code },
            &[
                Bug::CountsStalePledges,
                Bug::CountsTheLeaver,
                Bug::DeletesWhatItPledged,
                Bug::DeletesInAHalt,
            ],
        ),
        (
            World { has_delays: true, ..one_code },
            &[Bug::IgnoresPledgesOnTheirWay, Bug::TakesPledgesInAnyOrder],
        ),
        (
            World { codes: [(2, 1), (3, 2)], has_resizes: true, has_handovers: true, ..one_code },
            &[Bug::UsesTheFoundersCounts],
        ),
    ]
}

#[test]
fn no_interleaving_loses_the_chapter() {
    for (world, _) in worlds() {
        let checker = world.checker().spawn_bfs().join();
        checker.assert_properties();
        println!("{} states", checker.unique_state_count());
    }
}

#[test]
fn the_checker_finds_each_planted_mistake() {
    for (world, bugs) in worlds() {
        for &bug in bugs {
            let checker = World { bug: Some(bug), ..world }.checker().spawn_bfs().join();
            assert!(checker.discovery("safe").is_some(), "{bug:?}");
        }
    }
}
