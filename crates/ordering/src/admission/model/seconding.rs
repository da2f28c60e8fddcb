//! A model check of seconding: four keys each sign one of two things that exclude each other, while any
//! of them are killed, rebooted or restored. That stands for a view's votes and for a tick's attestations.
//! A key that knows its log to be lost signs nothing, which any key may do here.
//!
//! The rules are the shipped [`Evidence::standing`] and [`Backers`]. A signature that has left may
//! become part of a quorum at any later time.

use crate::{
    Backers, Standing,
    standing::{Evidence, LogIs, MarkSays},
};
use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

const KEYS: usize = 4;
const QUORUM: usize = 3;
/// Enough to restore a quorum.
const RESTARTS_MAX: u8 = 3;
const CHOICES: [usize; 2] = [0, 1];

const NO_FORK: &str = "only one choice gets a quorum";
const SECONDS: &str = "two restored keys complete a quorum";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Shipped,
    OneBackerTooFew,
    /// Whoever has the signature in its log backs it.
    TheUnsureBack,
    /// A held vote may complete a quorum with votes that peers have relayed.
    VotesAreRelayed,
    /// Any mark that agrees with the log makes the next start sure.
    ARestartPromotes,
    FalseWords,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Key {
    standing: Standing,
    logged: Option<usize>,
    /// By choice, over all its lives.
    has_sent: [bool; 2],
    was_restored: bool,
    /// While it holds a signature, in this start: who has backed that, and whose own like it has arrived.
    backed_by: [bool; KEYS],
    heard_from: [bool; KEYS],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    keys: [Key; KEYS],
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Sign(usize),
    GetBacking {
        from: usize,
    },
    Hear {
        from: usize,
    },
    Vouch,
    Kill,
    Reboot,
    /// With a reboot. Without one the mark shows the log to be old.
    Restore,
}

struct Seconding {
    rule: Rule,
    /// Key 0 then signs and backs everything.
    has_cheat: bool,
    restored_max: usize,
}

impl Seconding {
    fn cheats(&self, id: usize) -> bool {
        self.has_cheat && id == 0
    }

    /// What the key's present process lets leave.
    fn released(&self, key: &Key) -> Option<usize> {
        let is_backed = |choice: &usize| {
            let needed = KEYS - QUORUM + usize::from(self.rule != Rule::OneBackerTooFew);
            let mut backers = Backers::new(KEYS, needed);
            for (peer, _) in (0..).zip(key.backed_by).filter(|&(_, has_backed)| has_backed) {
                backers.handle_answer(peer, [*choice]);
            }
            backers.is_backed(choice)
        };
        key.logged.filter(|choice| key.standing.is_counted() || is_backed(choice))
    }

    fn restart(&self, key: Key, how: Action) -> Key {
        let mark = match key.standing {
            _ if how != Action::Kill => MarkSays::Nothing,
            Standing::Sure => MarkSays::Sure,
            _ if self.rule == Rule::ARestartPromotes => MarkSays::Sure,
            Standing::Vouched => MarkSays::Vouched,
            _ => MarkSays::Nothing,
        };
        Key {
            standing: Evidence { log: LogIs::Whole, mark, ..Evidence::default() }.standing(),
            logged: key.logged.filter(|_| matches!(how, Action::Kill | Action::Reboot)),
            has_sent: key.has_sent,
            was_restored: key.was_restored || how == Action::Restore,
            ..Key::default()
        }
    }

    fn choices_of(&self, state: &State, id: usize) -> Vec<Action> {
        let (key, mut actions) = (&state.keys[id], Vec::new());
        if state.restarts < RESTARTS_MAX {
            let restored = state.keys.iter().filter(|it| it.was_restored).count();
            actions.extend([Action::Kill, Action::Reboot]);
            actions.extend(
                (key.was_restored || restored < self.restored_max).then_some(Action::Restore),
            );
        }
        if key.standing == Standing::Unsure && (!key.was_restored || self.rule == Rule::FalseWords)
        {
            actions.push(Action::Vouch);
        }
        let Some(choice) = key.logged else {
            actions.extend(CHOICES.map(Action::Sign));
            return actions;
        };
        if self.released(key).is_some() {
            return actions;
        }
        for (from, peer) in state.keys.iter().enumerate().filter(|&(from, _)| from != id) {
            let may_back = peer.standing == Standing::Sure || self.rule == Rule::TheUnsureBack;
            let backs = may_back && peer.logged == Some(choice);
            let sends = self.released(peer) == Some(choice)
                || self.rule == Rule::VotesAreRelayed && peer.has_sent[choice];
            actions.extend((backs || self.cheats(from)).then_some(Action::GetBacking { from }));
            actions.extend((sends || self.cheats(from)).then_some(Action::Hear { from }));
        }
        actions
    }
}

impl State {
    fn has_quorum(&self, choice: usize) -> bool {
        self.keys.iter().filter(|key| key.has_sent[choice]).count() >= QUORUM
    }
}

impl Model for Seconding {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let key =
            |id| Key { standing: Standing::Sure, has_sent: [self.cheats(id); 2], ..Key::default() };
        vec![State { keys: std::array::from_fn(key), restarts: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for id in (0..KEYS).filter(|&id| !self.cheats(id)) {
            actions.extend(self.choices_of(state, id).into_iter().map(|action| (id, action)));
        }
    }

    fn next_state(&self, state: &State, (id, action): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let key = &mut next.keys[id];
        match action {
            Action::Sign(choice) => key.logged = Some(choice),
            Action::GetBacking { from } => key.backed_by[from] = true,
            Action::Hear { from } => key.heard_from[from] = true,
            Action::Vouch => {
                let word = Evidence { log: LogIs::Whole, is_vouched: true, ..Evidence::default() };
                key.standing = word.standing();
            }
            Action::Kill | Action::Reboot | Action::Restore => {
                *key = self.restart(*key, action);
                next.restarts += 1;
            }
        }
        let heard_count = key.heard_from.into_iter().filter(|&has_heard| has_heard).count();
        let in_its_own_quorum = key.logged.filter(|_| heard_count + 1 >= QUORUM);
        if let Some(choice) = self.released(key).or(in_its_own_quorum) {
            key.has_sent[choice] = true;
            key.heard_from = [false; KEYS];
        }
        // Who backed it no longer matters, and fewer states are quicker to check.
        if self.released(key).is_some() {
            key.backed_by = [true; KEYS];
        }
        (next.keys != state.keys).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| {
                !CHOICES.into_iter().all(|choice| state.has_quorum(choice))
            }),
            Property::sometimes(SECONDS, |model: &Self, state: &State| {
                let seconds = |key: &&Key| key.was_restored && model.released(key) == Some(0);
                state.keys.iter().filter(seconds).count() == 2 && state.has_quorum(0)
            }),
        ]
    }
}

fn found_with(rule: Rule, has_cheat: bool, restored_max: usize) -> BTreeSet<&'static str> {
    let model = Seconding { rule, has_cheat, restored_max };
    let is_found = stateright::HasDiscoveries::AnyFailures;
    let checker = model.checker().finish_when(is_found).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let found = checker.discoveries().into_iter().map(|(name, path)| {
        println!("{name}: {:?}", path.into_actions());
        name
    });
    found.collect()
}

#[test]
fn any_number_of_restores_make_no_fork_if_nobody_cheats() {
    assert_eq!(found_with(Rule::Shipped, false, KEYS), [SECONDS].into());
}

#[test]
fn beside_a_cheat_reboots_make_no_fork_but_a_restore_is_one_fault_too_many() {
    assert!(!found_with(Rule::Shipped, true, 0).contains(NO_FORK));
    assert!(found_with(Rule::Shipped, true, 1).contains(NO_FORK));
}

#[test]
fn the_model_forks_without_a_cheat_if_any_rule_of_seconding_is_weakened() {
    use Rule::*;
    for rule in [OneBackerTooFew, TheUnsureBack, VotesAreRelayed, ARestartPromotes, FalseWords] {
        assert!(found_with(rule, false, KEYS).contains(NO_FORK));
    }
}
