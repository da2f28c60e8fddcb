//! A model check of a hand-over: one seat cheats, and another changes hands, is added or is removed.
//!
//! The shipped [`Admission`] and [`Evidence`] decide in each epoch who votes freely. The rest is the
//! rules of `docs/internals/hand-overs.md`, restated. Within an epoch the engine is taken on trust, so a
//! tick has one cut there and a key that votes for it twice has forgotten. The cheat signs everything
//! and shows any quorum to anybody at any time, so a quorum less one of honest signatures is enough to do
//! harm. It may also fall silent for good, so a whole quorum of honest ones is needed to go on.

use crate::{
    Backers,
    admission::{Admission, Seen},
    engine::View,
    standing::{Evidence, LogIs},
};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Tick, safe_quorum};
use hollowmere_testing::TestCommittee;
use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

/// The tick whose state holds the hand-over, and the new committee's first.
const ACCEPTED: u8 = 1;
const FIRST: u8 = 3;
const NONCE: u64 = 7;

const OLD: usize = 0;
const NEW: usize = 1;
/// Nodes 0 and 1 stay. Node 0 may lose its disk, or get it back as it was at the start.
const LEAVER: usize = 2;
const NEWCOMER: usize = 3;
/// The honest nodes of each committee. The cheat is in both.
type Members = [&'static [usize]; 2];
const REPLACES: Members = [&[0, 1, LEAVER], &[0, 1, NEWCOMER]];
const GROWS: Members = [&[0, 1, 2], &[0, 1, 2, NEWCOMER]];
const SHRINKS: Members = [&[0, 1, LEAVER, 3], &[0, 1, 3]];

const ONE_COMMITTEE: &str = "the old committee makes no tick of the new one final";
const NO_SECOND_VOTE: &str = "no key votes twice for a tick";
const GOES_ON: &str = "after a loss of power the honest alone can go on, if they have their disks";
const REJOINS: &str = "a witness that lost its disk votes for the first tick";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Shipped,
    OneTickTooMany,
    NoticeTooShort,
    /// An empty log of the new epoch is lost, like any other.
    NewLogsAreLost,
    NewLogsAreWhole,
    /// The operator vouches for a restored disk.
    FalseWord,
    /// The new committee need not wait for the old one's last tick to be final.
    VotesEarly,
    /// The first tick is attested without the certificate of the one before.
    AttestsEarly,
    /// The leaver goes once it has the certificate of its own last tick.
    LeavesEarly,
    /// The new committee has the old one's quorum.
    KeepsTheQuorum,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// On its disk: by epoch whether the log is whole, if there is one, and the newest vote in it.
    is_whole: [Option<bool>; 2],
    logged: [u8; 2],
    saved: u8,
    /// In its process, by epoch: the floor with which it was admitted.
    floor: [Option<u8>; 2],
    has_rejoined_the_old_epoch: bool,
    /// What its operator knows, by epoch: the disk was replaced since the key was last sure.
    is_replaced: [bool; 2],
    /// What its key has sent: by epoch a bit for each tick's vote, and one for each attestation.
    voted: [u8; 2],
    attested: u8,
    is_gone: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    members: Members,
    quorums: [usize; 2],
    nodes: [Node; 4],
    /// Once node 0 has lost its disk: each epoch's newest final tick by then.
    lost_at: Option<[u8; 2]>,
    has_voted_twice: bool,
    has_rejoined: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin(usize),
    Admit(usize, usize, u8),
    Vote(usize, usize, u8),
    Attest(usize, u8),
    Save(usize),
    Leave,
    LoseDisk {
        is_restored: bool,
    },
    /// A reboot of node 0. That of all nodes at once is tried in every state by [`GOES_ON`].
    Restart,
}

fn epoch_of(tick: u8) -> usize {
    usize::from(tick >= FIRST)
}

/// How many honest signatures a quorum takes, and whether those of a node that is gone still count.
#[derive(Clone, Copy, PartialEq)]
enum Cheat {
    Helps,
    IsSilent,
}

impl Node {
    fn restart(&mut self) {
        self.floor = [None; 2];
        self.has_rejoined_the_old_epoch = false;
    }
}

impl State {
    fn has_quorum(&self, epoch: usize, cheat: Cheat, has: impl Fn(&Node) -> bool) -> bool {
        let signers =
            self.members[epoch].iter().map(|&id| &self.nodes[id]).filter(|node| has(node));
        match cheat {
            Cheat::Helps => signers.count() + 1 >= self.quorums[epoch],
            Cheat::IsSilent => signers.filter(|node| !node.is_gone).count() >= self.quorums[epoch],
        }
    }

    /// A tick that an honest witness has attested is final, and it can show that.
    fn is_final(&self, epoch: usize, tick: u8, cheat: Cheat) -> bool {
        let is_shown =
            |node: &Node| !node.is_gone && (node.saved >= tick || node.attested >> tick & 1 == 1);
        self.has_quorum(epoch, cheat, |node| node.voted[epoch] >> tick & 1 == 1)
            || epoch == epoch_of(tick) && self.nodes.iter().any(is_shown)
    }

    fn newest_final(&self, epoch: usize) -> u8 {
        (1..=FIRST).rfind(|&tick| self.is_final(epoch, tick, Cheat::Helps)).unwrap_or(0)
    }

    fn is_certified(&self, tick: u8, cheat: Cheat) -> bool {
        self.has_quorum(epoch_of(tick), cheat, |node| node.attested >> tick & 1 == 1)
            || self.nodes.iter().any(|node| !node.is_gone && node.saved >= tick)
    }
}

struct Handover {
    rule: Rule,
    members: Members,
}

impl Handover {
    /// The floor with which the shipped rule admits this node, if it does.
    fn admit(&self, state: &State, id: usize, epoch: usize, cheat: Cheat) -> Option<u8> {
        let (node, start) = (&state.nodes[id], Instant::default());
        let mut admission = Admission::new(NONCE, start);
        let mut evidence = Evidence {
            has_rejoined: node.has_rejoined_the_old_epoch,
            log: if node.is_whole[epoch]? { LogIs::Whole } else { LogIs::Missing },
            is_vouched: !node.is_replaced[epoch]
                || self.rule == Rule::FalseWord
                // No word may help a wiped disk.
                || node.is_whole[OLD] == Some(false),
            ..Evidence::default()
        };
        // A cut can hold the nonce only if it was not final when the disk was lost.
        let newest = state.newest_final(epoch);
        let has_nonce =
            !evidence.standing().is_counted() && state.lost_at.is_some_and(|at| newest > at[epoch]);
        if has_nonce {
            admission.handle_cut(View(1), Tick(newest.into()), Some(NONCE), start);
        }
        let is_due =
            epoch == OLD || self.rule == Rule::VotesEarly || state.is_final(OLD, FIRST - 1, cheat);
        let certified = Tick(node.saved.into());
        let seen =
            Seen { final_view: View(2), certified, is_caught_up: true, is_due, has_begun: true };
        for now in [60_000, 61_000].map(Instant::from_ms) {
            admission.poll(seen, evidence.standing(), now);
        }
        evidence.has_rejoined |= admission.has_rejoined();
        let is_admitted = admission.is_voting() && evidence.standing().is_counted();
        is_admitted.then_some(if has_nonce { newest } else { 0 })
    }

    fn may_vote(
        &self,
        state: &State,
        node: &Node,
        (epoch, tick): (usize, u8),
        cheat: Cheat,
    ) -> bool {
        let ahead_max = FIRST - ACCEPTED + u8::from(self.rule == Rule::NoticeTooShort);
        let last = FIRST - 1 + u8::from(self.rule == Rule::OneTickTooMany);
        let is_next = match epoch {
            OLD => {
                (tick == 1 || state.is_final(OLD, tick - 1, cheat))
                    && (tick <= last || node.saved < ACCEPTED)
            }
            _ => tick == FIRST,
        };
        is_next
            && tick <= node.saved + ahead_max
            && node.floor[epoch].is_some_and(|floor| tick > floor.max(node.logged[epoch]))
    }

    /// What honest witnesses may do by the rules. None of it undoes anything.
    fn steps(&self, state: &State, cheat: Cheat) -> Vec<Action> {
        let mut steps = Vec::new();
        for (id, node) in state.nodes.iter().enumerate().filter(|(_, node)| !node.is_gone) {
            if node.saved < FIRST && state.is_certified(node.saved + 1, cheat) {
                steps.push(Action::Save(id));
            }
            if state.members[NEW].contains(&id)
                && node.saved >= ACCEPTED
                && node.is_whole[NEW].is_none()
            {
                steps.push(Action::Begin(id));
            }
            for epoch in [OLD, NEW].into_iter().filter(|&epoch| state.members[epoch].contains(&id))
            {
                if node.floor[epoch].is_none() {
                    let floor = self.admit(state, id, epoch, cheat);
                    steps.extend(floor.map(|floor| Action::Admit(id, epoch, floor)));
                    continue;
                }
                for tick in 1..=FIRST {
                    if self.may_vote(state, node, (epoch, tick), cheat) {
                        steps.push(Action::Vote(id, epoch, tick));
                    }
                    let is_due =
                        epoch == OLD || node.saved == FIRST - 1 || self.rule == Rule::AttestsEarly;
                    let is_open = epoch == epoch_of(tick)
                        && tick > node.saved
                        && node.attested >> tick & 1 == 0;
                    if is_due && is_open && state.is_final(epoch, tick, cheat) {
                        steps.push(Action::Attest(id, tick));
                    }
                }
            }
        }
        steps
    }

    fn goes_on(&self, state: &State) -> bool {
        let mut state = state.clone();
        state.nodes.iter_mut().for_each(Node::restart);
        while let Some(&step) = self.steps(&state, Cheat::IsSilent).first() {
            state = self.next_state(&state, step).expect("every step has a result");
        }
        state.members[NEW].iter().all(|&id| state.nodes[id].saved == FIRST)
    }
}

impl Model for Handover {
    type State = State;
    type Action = Action;

    /// The acceptance is certified, but nobody has saved it. The newcomer's first log stands in for
    /// one of the old epoch.
    fn init_states(&self) -> Vec<State> {
        let node = Node {
            is_whole: [Some(true), None],
            logged: [ACCEPTED, 0],
            floor: [Some(0), None],
            voted: [1 << ACCEPTED, 0],
            attested: 1 << ACCEPTED,
            ..Node::default()
        };
        let mut quorums = self.members.map(|honest| safe_quorum(honest.len() + 1));
        if self.rule == Rule::KeepsTheQuorum {
            quorums[NEW] = quorums[OLD];
        }
        vec![State { members: self.members, quorums, nodes: [node; 4], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.steps(state, Cheat::Helps));
        match state.lost_at {
            None => {
                actions.extend([false, true].map(|is_restored| Action::LoseDisk { is_restored }))
            }
            Some(_) => actions.push(Action::Restart),
        }
        let may_leave = match self.rule {
            Rule::LeavesEarly => state.nodes[LEAVER].saved == FIRST - 1,
            _ => state.is_certified(FIRST, Cheat::Helps),
        };
        // After a lost disk only safety is checked, and there a leaver that stays can do more harm.
        actions.extend(
            (may_leave && !self.members[NEW].contains(&LEAVER) && state.lost_at.is_none())
                .then_some(Action::Leave),
        );
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let nodes = &mut next.nodes;
        match action {
            Action::Begin(id) => {
                nodes[id].is_whole[NEW] = match self.rule {
                    Rule::NewLogsAreLost => Some(false),
                    Rule::NewLogsAreWhole => Some(true),
                    _ => nodes[id].is_whole[OLD],
                };
            }
            Action::Admit(id, epoch, floor) => {
                let node = &mut nodes[id];
                node.is_whole[epoch] = Some(true);
                node.has_rejoined_the_old_epoch |= epoch == OLD && floor > 0;
                node.is_replaced[epoch..].fill(false);
                node.floor[epoch] = Some(floor);
                node.logged[epoch] = node.logged[epoch].max(floor);
            }
            Action::Vote(id, epoch, tick) => {
                next.has_voted_twice |= nodes[id].voted[epoch] >> tick & 1 == 1;
                next.has_rejoined |= id == 0 && epoch == NEW && state.lost_at.is_some();
                nodes[id].voted[epoch] |= 1 << tick;
                nodes[id].logged[epoch] = tick;
            }
            Action::Attest(id, tick) => nodes[id].attested |= 1 << tick,
            Action::Save(id) => nodes[id].saved += 1,
            Action::Leave => nodes[LEAVER].is_gone = true,
            Action::LoseDisk { is_restored } => {
                let Node { voted, attested, .. } = nodes[0];
                let (is_whole, is_replaced) = ([Some(is_restored), None], [true; 2]);
                let logged = [if is_restored { ACCEPTED } else { 0 }, 0];
                nodes[0] =
                    Node { is_whole, is_replaced, logged, voted, attested, ..Node::default() };
                next.lost_at = Some([OLD, NEW].map(|epoch| state.newest_final(epoch)));
            }
            Action::Restart => nodes[0].restart(),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_COMMITTEE, |_, state: &State| {
                !state.is_final(OLD, FIRST, Cheat::Helps)
            }),
            Property::always(NO_SECOND_VOTE, |_, state: &State| !state.has_voted_twice),
            Property::always(GOES_ON, |model: &Self, state: &State| {
                state.lost_at.is_some() || model.goes_on(state)
            }),
            Property::sometimes(REJOINS, |_, state: &State| state.has_rejoined),
        ]
    }
}

/// The promises that the checker found broken.
fn broken_by(rule: Rule) -> BTreeSet<&'static str> {
    broken_among(REPLACES, rule)
}

fn broken_among(members: Members, rule: Rule) -> BTreeSet<&'static str> {
    let model = Handover { rule, members };
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let mut found = BTreeSet::new();
    for (name, path) in checker.discoveries() {
        println!("{name}: {:?}", path.into_actions());
        found.insert(name);
    }
    assert!(found.remove(REJOINS) || rule != Rule::Shipped);
    found
}

#[test]
fn a_hand_over_neither_forks_nor_halts() {
    assert_eq!(broken_by(Rule::Shipped), [].into());
}

#[test]
fn the_model_forks_if_the_old_committee_can_reach_the_first_tick() {
    for rule in [Rule::OneTickTooMany, Rule::NoticeTooShort] {
        assert!(broken_by(rule).contains(ONE_COMMITTEE));
    }
}

#[test]
fn the_model_votes_twice_if_a_new_log_is_trusted_too_soon() {
    for rule in [Rule::NewLogsAreWhole, Rule::FalseWord, Rule::VotesEarly] {
        assert!(broken_by(rule).contains(NO_SECOND_VOTE));
    }
}

#[test]
fn the_model_halts_if_new_logs_are_lost_or_the_leaver_can_go_too_soon() {
    for rule in [Rule::NewLogsAreLost, Rule::AttestsEarly, Rule::LeavesEarly] {
        assert!(broken_by(rule).contains(GOES_ON));
    }
}

#[test]
fn a_change_of_size_neither_forks_nor_halts() {
    for members in [GROWS, SHRINKS] {
        assert_eq!(broken_among(members, Rule::Shipped), [].into());
    }
}

#[test]
fn the_model_halts_if_a_smaller_committee_keeps_the_quorum() {
    assert!(broken_among(SHRINKS, Rule::KeepsTheQuorum).contains(GOES_ON));
}

/// The model's newcomer is vouched for. A real one that has rebooted is unsure, and needs sure backers.
#[test]
fn a_bare_quorum_can_back_the_largest_growth_and_no_larger_one() {
    for size in 4..=21 {
        let world = TestCommittee::of(size);
        let old = world.founding.committees.founders();
        let is_backed_among = |size: usize| {
            let mut backers = Backers::new(size, size - safe_quorum(size) + 1);
            old.witness_ids().take(old.quorum()).for_each(|sure| backers.handle_answer(sure, [()]));
            backers.is_backed(&())
        };
        let largest = size + old.growth_max();
        assert_eq!([largest, largest + 1].map(is_backed_among), [true, false], "{size} seats");
    }
}
