//! A model check of rejoining: four witnesses, of which one cheats and another loses its log.
//!
//! The rules are the shipped [`Admission`] and [`Evidence`], with as little of `simplex` as the argument
//! needs. A vote, once sent, reaches anybody at any time or never. The cheat signs everything, so two
//! honest votes make a quorum, and it leads every view, so each voter may be offered either cut.
//! Each view closes one tick.

mod seconding;

use super::{Admission, Seen};
use crate::{
    engine::View,
    standing::{Evidence, LogIs},
};
use hollowmere_host::time::Instant;
use hollowmere_protocol::Tick;
use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

/// Enough for the nonce's cut, the view that an earlier process can run ahead, and a vote beyond both.
const VIEWS: u64 = 3;
const NONCE: u64 = 7;

/// The voters are two honest witnesses, and the third before and after it loses its log.
const EARLIER_LIFE: usize = 2;
const LATER_LIFE: usize = 3;

const NO_FORK: &str = "no view has two outcomes";
const NO_SECOND_VOTE: &str = "the later process votes in no view in which the earlier one did";
const NO_SECOND_ATTESTATION: &str =
    "the later process attests no tick that the earlier one may have";
const REJOINS: &str = "the later process votes";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Shipped,
    /// The operator vouches for a restored log.
    FalseWord,
    /// An unsure witness votes freely as soon as a halt starts its engine.
    HaltIsEnough,
    /// The engine starts right after the nonce's view.
    ForgetsTheViewAhead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Cut {
    Plain,
    /// Nobody can propose it before the later process has drawn the nonce.
    WithNonce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Vote {
    Notarize(Cut),
    Finalize(Cut),
    Nullify,
}

/// One voter's two votes in one view: to notarize, and then to finalize or to nullify.
type Ballot = [Option<Vote>; 2];

/// What the later process has seen when it is admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Admitted {
    floor: u64,
    certified: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// By voter and view. u64 0 stays empty.
    ballots: [[Ballot; VIEWS as usize + 1]; 4],
    /// Once the log is lost: the newest tick that was final by then, and so may have been attested.
    lost_at: Option<u64>,
    floor: Option<u64>,
    may_attest_again: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Vote(usize, u64, Vote),
    LoseTheLog,
    Admit(Admitted),
}

impl State {
    fn has(&self, voter: usize, view: u64, vote: Vote) -> bool {
        self.ballots[voter][view as usize].contains(&Some(vote))
    }

    fn has_voted(&self, voter: usize, view: u64) -> bool {
        self.ballots[voter][view as usize] != [None; 2]
    }

    fn has_quorum(&self, view: u64, vote: Vote) -> bool {
        let has = |voter| self.has(voter, view, vote);
        let keys = [has(0), has(1), has(EARLIER_LIFE) || has(LATER_LIFE)];
        keys.into_iter().filter(|&has| has).count() >= 2
    }

    fn is_final(&self, view: u64) -> bool {
        [Cut::Plain, Cut::WithNonce].iter().any(|&cut| self.has_quorum(view, Vote::Finalize(cut)))
    }

    fn may_enter(&self, view: u64) -> bool {
        let ends = [Vote::Notarize(Cut::Plain), Vote::Notarize(Cut::WithNonce), Vote::Nullify];
        view == 1 || ends.iter().any(|&vote| self.has_quorum(view - 1, vote))
    }

    /// The engine's rules, for a voter that knows only its own process's votes.
    fn may_vote(&self, voter: usize, view: u64, vote: Vote) -> bool {
        let own = &self.ballots[voter];
        let [notarized, ended] = own[view as usize].map(|vote| vote.is_some());
        match vote {
            Vote::Notarize(cut) => {
                let runs_ahead = own[view as usize - 1][0].is_some() && self.may_enter(view - 1);
                let exists = cut == Cut::Plain || self.lost_at.is_some();
                !notarized && exists && (self.may_enter(view) || runs_ahead)
            }
            Vote::Finalize(cut) => !ended && self.has_quorum(view, Vote::Notarize(cut)),
            Vote::Nullify => !ended && self.may_enter(view),
        }
    }
}

struct Rejoining {
    rule: Rule,
}

impl Rejoining {
    /// Shows a fresh [`Admission`] each part of what has happened, with or without a long wait.
    fn admissions(&self, state: &State) -> BTreeSet<Admitted> {
        let finals = (0..=VIEWS).filter(|&view| view == 0 || state.is_final(view));
        let seen = finals
            .flat_map(|floor| (0..=floor).map(move |certified| Admitted { floor, certified }));
        let logs = [LogIs::Missing, LogIs::Old, LogIs::Whole];
        seen.filter(|&seen| logs.into_iter().any(|log| self.admits(state, seen, log))).collect()
    }

    /// Whether the later process may vote freely. [`seconding`] checks what it may do before that.
    fn admits(&self, state: &State, seen: Admitted, log: LogIs) -> bool {
        let (Admitted { floor, certified }, start) = (seen, Instant::from_ms(0));
        let mut evidence =
            Evidence { log, is_vouched: self.rule == Rule::FalseWord, ..Evidence::default() };
        let mut admission = Admission::new(NONCE, start);
        for view in (1..=floor).filter(|&view| state.is_final(view)) {
            let has_nonce = state.has_quorum(view, Vote::Finalize(Cut::WithNonce));
            admission.handle_cut(View(view), Tick(view), has_nonce.then_some(NONCE), start);
        }
        let final_view = floor + u64::from(self.rule == Rule::ForgetsTheViewAhead);
        let seen = Seen {
            final_view: View(final_view),
            certified: Tick(certified),
            is_caught_up: true,
            is_due: true,
            has_begun: true,
        };
        [0, 1_000, 60_000].map(Instant::from_ms).into_iter().any(|now| {
            admission.poll(seen, evidence.standing(), now);
            evidence.has_rejoined = admission.has_rejoined();
            admission.is_voting()
                && (evidence.standing().is_counted() || self.rule == Rule::HaltIsEnough)
        })
    }
}

impl Model for Rejoining {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let third = match (state.lost_at, state.floor) {
            (None, _) => {
                actions.push(Action::LoseTheLog);
                Some((EARLIER_LIFE, 1..=VIEWS))
            }
            (Some(_), None) => {
                actions.extend(self.admissions(state).into_iter().map(Action::Admit));
                None
            }
            (Some(_), Some(floor)) => Some((LATER_LIFE, floor + 1..=VIEWS)),
        };
        // The others' votes in the last view could only lead to a view beyond the model.
        for (voter, views) in [(0, 1..=VIEWS - 1), (1, 1..=VIEWS - 1)].into_iter().chain(third) {
            for view in views {
                let for_cuts = [Cut::Plain, Cut::WithNonce]
                    .into_iter()
                    .flat_map(|cut| [Vote::Notarize(cut), Vote::Finalize(cut)]);
                let votes = for_cuts.chain([Vote::Nullify]);
                let allowed = votes.filter(|&vote| state.may_vote(voter, view, vote));
                actions.extend(allowed.map(|vote| Action::Vote(voter, view, vote)));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Vote(voter, view, vote) => {
                let slot = usize::from(!matches!(vote, Vote::Notarize(_)));
                next.ballots[voter][view as usize][slot] = Some(vote);
            }
            Action::LoseTheLog => {
                next.lost_at = Some((1..=VIEWS).rfind(|&view| state.is_final(view)).unwrap_or(0));
            }
            Action::Admit(Admitted { floor, certified }) => {
                next.floor = Some(floor);
                next.may_attest_again = Some(certified) < state.lost_at;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| {
                let outcomes =
                    [Vote::Finalize(Cut::Plain), Vote::Finalize(Cut::WithNonce), Vote::Nullify];
                let count =
                    |view| outcomes.iter().filter(|&&it| state.has_quorum(view, it)).count();
                (1..=VIEWS).all(|view| count(view) <= 1)
            }),
            Property::always(NO_SECOND_VOTE, |_, state: &State| {
                let both =
                    |view| state.has_voted(EARLIER_LIFE, view) && state.has_voted(LATER_LIFE, view);
                !(1..=VIEWS).any(both)
            }),
            Property::always(NO_SECOND_ATTESTATION, |_, state: &State| !state.may_attest_again),
            Property::sometimes(REJOINS, |_, state: &State| {
                (1..=VIEWS).any(|view| state.has_voted(LATER_LIFE, view))
            }),
        ]
    }
}

/// The properties for which the checker found an example: a breach, but for [`REJOINS`].
fn found_with(rule: Rule) -> BTreeSet<&'static str> {
    let model = Rejoining { rule };
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let found = checker.discoveries().into_iter().map(|(name, path)| {
        println!("{name}: {:?}", path.into_actions());
        name
    });
    found.collect()
}

#[test]
fn a_lost_log_rejoins_and_never_votes_or_attests_twice() {
    assert_eq!(found_with(Rule::Shipped), [REJOINS].into());
}

#[test]
fn the_model_forks_if_a_restored_log_is_vouched_for_beside_a_cheat() {
    assert!(found_with(Rule::FalseWord).contains(NO_FORK));
}

#[test]
fn the_model_forks_if_a_halt_lets_an_unsure_witness_vote_freely() {
    assert!(found_with(Rule::HaltIsEnough).contains(NO_FORK));
}

#[test]
fn the_model_votes_twice_if_the_engine_starts_right_after_the_nonce() {
    assert!(found_with(Rule::ForgetsTheViewAhead).contains(NO_SECOND_VOTE));
}
