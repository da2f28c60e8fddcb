//! A model check of liveness: three shipped [`Pacemaker`]s and a cheat, for one due tick.
//!
//! Around each stands as little of `simplex` as the argument needs. A message between the honest
//! takes exactly one hop. The cheat may tell a witness anything at each whole hop, and whenever
//! something else happens to that witness. It knows all that was sent before that moment.
//! A run covers one term, or the end of one term and all of the next.
//!
//! A message that changes nothing yet could as well come when it does. So of all that the cheat can
//! say at one moment, only the shortest ways to each visible effect are followed.
//! `journal/model-checks.md` lists what is left out.

mod checks;

use super::{Backing, Facts, Offer, Pacemaker, Reason, Step, Ticket, Votes};
use crate::{
    engine::{Motion, View, first_of_term, term_of},
    exploring::{Outcomes, Shared, combine, explore},
    pace::Pace,
};
use hollowmere_host::time::Instant;
use hollowmere_protocol::{EpochFounding, Hash, WitnessId};
use hollowmere_testing::TestCommittee;
use stateright::{Model, Property};
use std::{
    collections::BTreeSet,
    hash::Hasher,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

const HOP_MS: u64 = 100;
/// When the tick falls due. The model begins then.
const DUE: Instant = Instant::from_ms(3_000);
/// A term that is to fail is given up by then. To give it up any earlier would only shift the run.
const FAILS_BY: Instant = Instant::from_ms(3_200);

/// The cut that is final at the start. A bid may repeat it.
const OLD: Hash = Hash([0; 32]);
/// The cut that closes the due tick.
const NEW: Hash = Hash([1; 32]);

const TERMS_END: &str = "a term ends or makes the tick final within its deadlines";
const KEEPS_HONEST_LEADER: &str = "nobody gives up an honest leader";
const BEST_BID_WINS: &str = "a term succeeds if its best bid is honest";
const NO_COMEBACK: &str = "a replaced leader does not win the next draw";
const ENDS: &str = "the tick becomes final, or the last term ends";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Shipped,
    BacksAtOnce,
    FollowsNoVotes,
    OneComplaintIsEnough,
    PulsesPutDeadlinesOff,
}

/// What has happened before the model begins.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    /// The first in line has led long enough to have an heir.
    Tenure,
    /// The first in line has only just begun to lead.
    NoTenure,
    /// The first in line was replaced, and its heir's term has begun.
    HeirsTerm,
}

/// The witnesses are named by their places in the line of leaders.
#[derive(Clone, Copy, Debug)]
struct Setup {
    rule: Rule,
    cheat: usize,
    is_mute: bool,
    past: Past,
    /// Whether the present term fails, and the model follows the next. The honest propose nothing in
    /// it, and each gives it up when the cheat likes. Otherwise the model follows the present term.
    fails: bool,
    /// Whether that next term is hurried. Otherwise its tick is late already.
    is_hurried: bool,
    /// This witness gets no proposal, though it gets bids.
    deaf: Option<usize>,
    /// Each witness's rank by lot, lowest first.
    lots: [usize; 4],
    /// To which witnesses the cheat's bid repeats its parent's cut, and so closes no tick.
    repeats: [bool; 4],
    /// The most messages that the cheat sends, apart from pulses and provocations.
    messages_max: Option<usize>,
}

impl Setup {
    fn last_term(&self) -> u64 {
        1 + u64::from(self.past == Past::HeirsTerm) + u64::from(self.fails)
    }

    /// Whose bid ranks best after the term that fails, of those who bid.
    fn favourite(&self) -> usize {
        let mut bidders = Vec::from_iter((0..4).filter(|&it| it != self.cheat || !self.is_mute));
        bidders.sort_by_key(|&place| match (place, self.past) {
            (1, Past::Tenure) => (0, 0),
            (0, _) | (1, Past::HeirsTerm) => (2, self.lots[place]),
            _ => (1, self.lots[place]),
        });
        bidders[0]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Vote {
    Notarize(View, Motion),
    Finalize(View, Motion),
    Nullify(View),
}

impl Vote {
    fn view(self) -> View {
        let (Self::Notarize(view, _) | Self::Finalize(view, _) | Self::Nullify(view)) = self;
        view
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Proposal(View, Motion),
    Backing(View, WitnessId),
    Pulse,
    Complaint(View),
    Vote(Vote),
    Quorum(Vote),
    /// Stands for all that makes a witness give a bad leader up: an invalid cut, or pulses that end.
    Provocation,
}

#[derive(Clone)]
struct Witness {
    pacemaker: Pacemaker,
    votes: Votes,
    /// The engine's votes by voter, its own too, and its quorums.
    ballots: BTreeSet<(Vote, WitnessId)>,
    quorums: BTreeSet<Vote>,
    wake_at: Instant,
}

/// Leaves out what has no more effect, so that more states are alike.
impl std::hash::Hash for Witness {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let it = &self.pacemaker;
        (it.me, &it.ledger, it.view, &it.chosen, it.has_given_up(), self.wake_at).hash(hasher);
        (it.term.began_at, it.term.has_heir, it.term.leader).hash(hasher);
        it.is_drawing().then_some(&it.term.draw).hash(hasher);
        // The view's start counts only while the tick is not notarized.
        let parent = it.ledger.parent(it.view - 1, it.view);
        parent.is_none_or(|parent| parent.cut == OLD).then_some(it.entered_at).hash(hasher);
        for (from, offers) in it.offers.iter().enumerate() {
            for offer in offers.iter().filter(|offer| offer.view >= it.view) {
                (from, offer.view, offer.parent, offer.cut).hash(hasher);
            }
        }
        let term = first_of_term(it.view);
        for (backing, complaint) in it.backings.iter().zip(&it.complaints) {
            backing.filter(|backing| backing.view >= it.view).hash(hasher);
            complaint.filter(|&(of, _)| of >= term).hash(hasher);
        }
        // The pacemaker's votes follow from the ballots.
        for &(vote, from) in &self.ballots {
            let is_spent = match vote {
                Vote::Nullify(view) => view < term,
                _ => self.quorums.contains(&vote),
            };
            if !is_spent || from == it.me {
                (vote, from).hash(hasher);
            }
        }
        self.quorums.hash(hasher);
    }
}

impl Witness {
    fn is_final(&self) -> bool {
        self.pacemaker.ledger.newest_final().1.cut != OLD
    }

    fn own_votes(&self) -> impl Iterator<Item = Vote> {
        self.ballots.iter().filter(|it| it.1 == self.pacemaker.me).map(|it| it.0)
    }
}

#[derive(Clone, PartialEq)]
struct Outcome(Arc<Effect>);

#[derive(Clone, PartialEq)]
struct Effect {
    witness: Shared<Witness>,
    at: Instant,
    told: Vec<Message>,
    sent: Vec<Message>,
    gave_up: Option<Reason>,
    breaches: Vec<&'static str>,
}

#[derive(Clone, PartialEq, Hash)]
struct State {
    now: Instant,
    witnesses: [Shared<Witness>; 3],
    /// By arrival.
    in_flight: Vec<(Instant, WitnessId, Message)>,
    breaches: Vec<&'static str>,
    is_over: bool,
    /// How many more the cheat may send, if that is limited.
    messages_left: Option<usize>,
}

struct Liveness {
    founding: Arc<EpochFounding>,
    setup: Setup,
    cheat: WitnessId,
    /// With their lots, lowest first.
    tickets: Arc<[(Hash, Ticket)]>,
    outcomes: Outcomes<Outcome>,
    reactions: Outcomes<Effect>,
    slowest_ms: Arc<AtomicU64>,
}

impl Liveness {
    fn place(&self, witness: WitnessId) -> usize {
        self.founding.leaders.iter().position(|&id| id == witness).unwrap()
    }

    fn ticket(&self, bidder: WitnessId) -> (Hash, Ticket) {
        self.tickets[self.setup.lots[self.place(bidder)]]
    }

    /// The witness has sent a quorum that says so, and the others will follow within a hop.
    fn is_over(&self, witness: &Witness) -> bool {
        witness.is_final() || term_of(witness.pacemaker.view) > self.setup.last_term()
    }

    fn is_doomed(&self, view: View) -> bool {
        term_of(view) < self.setup.last_term()
    }

    fn deliver(&self, witness: &mut Witness, from: WitnessId, message: Message, now: Instant) {
        let pacemaker = &mut witness.pacemaker;
        match message {
            Message::Proposal(view, Motion { parent, cut, .. }) => {
                let deaf = self.setup.deaf.map(|place| self.founding.leaders[place]);
                if view == first_of_term(view) || deaf != Some(pacemaker.me) {
                    let ticket = (view == first_of_term(view)).then(|| self.ticket(from).1);
                    let offer = Offer { view, parent, cut, ticket, boundary: DUE, arrived_at: now };
                    pacemaker.handle_offer(from, offer);
                }
            }
            Message::Backing(view, bidder) => {
                let lot = self.ticket(bidder).0;
                pacemaker.handle_backing(from, Backing { view, bidder, lot });
            }
            Message::Pulse => pacemaker.handle_pulse(from, now),
            Message::Complaint(term) => {
                pacemaker.handle_complaint(from, term, now);
                if self.setup.rule == Rule::OneComplaintIsEnough {
                    pacemaker.handle_complaint(pacemaker.me, term, now);
                }
            }
            Message::Vote(vote) => {
                witness.ballots.insert((vote, from));
                match vote {
                    // A hurried draw needs the longer wait of those who have voted.
                    Vote::Notarize(view, _) if from == pacemaker.me && self.setup.is_hurried => {
                        pacemaker.handle_voted(view)
                    }
                    _ if from == pacemaker.me => {}
                    Vote::Notarize(..) if self.setup.rule == Rule::FollowsNoVotes => {}
                    Vote::Notarize(view, it) => _ = witness.votes.handle_notarize(from, view, it),
                    Vote::Nullify(view) => witness.votes.handle_nullify(from, view),
                    Vote::Finalize(..) => {}
                }
            }
            Message::Quorum(vote) => {
                witness.ballots.extend(
                    self.founding
                        .witness_ids()
                        .filter(|&id| id != pacemaker.me)
                        .map(|id| (vote, id)),
                );
            }
            Message::Provocation => pacemaker.handle_invalid(pacemaker.view),
        }
    }

    /// The engine: returns what it says next, if anything.
    fn poll_engine(&self, witness: &mut Witness, now: Instant) -> Option<Message> {
        let ballots = Vec::from_iter(witness.ballots.iter().map(|it| it.0));
        let mut alike = ballots.chunk_by(|one, other| one == other);
        let is_new = |alike: &&[Vote]| alike.len() >= 3 && !witness.quorums.contains(&alike[0]);
        if let Some(&[vote, ..]) = alike.find(is_new) {
            witness.quorums.insert(vote);
            match vote {
                Vote::Notarize(view, motion) => {
                    witness.pacemaker.handle_notarized(view, motion, now)
                }
                Vote::Finalize(view, motion) => witness.pacemaker.handle_final(view, motion, now),
                Vote::Nullify(view) => {
                    // The run ends here, and drawing a deputy would check tickets.
                    if !self.is_doomed(view) {
                        witness.pacemaker.offers.fill(Default::default());
                    }
                    witness.pacemaker.handle_nullified(view, now);
                }
            }
            return Some(Message::Quorum(vote));
        }

        let own = Vec::from_iter(witness.own_votes());
        for &quorum in &witness.quorums {
            let Vote::Notarize(view, motion) = quorum else { continue };
            let bars = |at| own.contains(&Vote::Nullify(at));
            if !own.contains(&Vote::Finalize(view, motion))
                && !first_of_term(view).through(view).any(bars)
            {
                return Some(Message::Vote(Vote::Finalize(view, motion)));
            }
        }
        let (view, pacemaker) = (witness.pacemaker.view, &witness.pacemaker);
        let motion = *pacemaker.chosen.get(&view)?;
        let vote = Vote::Notarize(view, motion);
        let may_vote =
            !own.contains(&vote) && pacemaker.ledger.parent(motion.parent, view).is_some();
        may_vote.then_some(Message::Vote(vote))
    }

    /// What `orderer/leading.rs` would propose.
    fn proposal(&self, pacemaker: &Pacemaker) -> Option<Message> {
        let turn = pacemaker.turn().filter(|turn| !self.is_doomed(turn.view))?;
        let motion = Motion { parent: turn.parent, cut: NEW, leader: pacemaker.me };
        (turn.is_bid() || turn.parent_cut == OLD).then_some(Message::Proposal(turn.view, motion))
    }

    fn poll_pacemaker(&self, witness: &mut Witness, now: Instant) -> Vec<Step> {
        let pacemaker = &mut witness.pacemaker;
        // Nothing is lost, so nothing need be repeated. Checking a ticket would take a millisecond.
        pacemaker.acted_at = Instant::MAX;
        for id in self.founding.witness_ids() {
            pacemaker.term.draw.checked.insert(id, Some(self.ticket(id).0));
        }
        if self.setup.rule == Rule::BacksAtOnce && pacemaker.is_drawing() {
            pacemaker.entered_at = DUE.min(Instant::from_ms(now.as_ms() - 2 * HOP_MS));
        }
        // A term that follows a failed one gets the tightest deadlines, as if the tick were long due.
        let is_overdue = self.setup.fails && !self.is_doomed(pacemaker.view);
        let overdue_at = Instant::from_ms(if self.setup.is_hurried { 2_000 } else { 0 });
        let due_at = if is_overdue { overdue_at } else { DUE };
        let due_at = match pacemaker.term.leader {
            Some((_, spoke_at)) if self.setup.rule == Rule::PulsesPutDeadlinesOff => spoke_at,
            _ => due_at,
        };
        let due_after = |cut| if cut == OLD { due_at } else { Instant::MAX };
        let facts = Facts { pace: Pace::default(), votes: &witness.votes, due_after: &due_after };
        let (steps, wake_at) = pacemaker.poll(&facts, now);
        witness.wake_at = wake_at;
        steps
    }

    /// Runs the engine and the pacemaker until neither has more to say.
    fn run(&self, mut witness: Witness, told: Vec<Message>, now: Instant) -> Effect {
        let (me, mut sent, mut gave_up) = (witness.pacemaker.me, Vec::new(), None);
        let mut breaches = Vec::new();
        for &message in &told {
            self.deliver(&mut witness, self.cheat, message, now);
        }
        while !self.is_over(&witness) {
            let next = self.poll_engine(&mut witness, now);
            let mut messages = Vec::from_iter(next.or(self.proposal(&witness.pacemaker)));
            if messages.is_empty() {
                let steps = self.poll_pacemaker(&mut witness, now);
                if steps.is_empty() {
                    break;
                }
                for step in steps {
                    messages.extend(match step {
                        Step::GiveUp(view, reason) => {
                            gave_up = Some(reason);
                            let leader = witness.pacemaker.term.leader;
                            if leader.is_some_and(|(id, _)| id != self.cheat)
                                && !self.is_doomed(view)
                            {
                                breaches.push(KEEPS_HONEST_LEADER);
                            }
                            Some(Message::Vote(Vote::Nullify(view)))
                        }
                        Step::Back(it) => Some(Message::Backing(it.view, it.bidder)),
                        Step::Pulse => Some(Message::Pulse),
                        Step::Complain(term) => Some(Message::Complaint(term)),
                        Step::Choose(..) | Step::RepeatBid => None,
                    });
                }
            }
            for message in messages {
                if matches!(message, Message::Vote(_) | Message::Proposal(..)) {
                    self.deliver(&mut witness, me, message, now);
                }
                sent.push(message);
            }
        }
        breaches.extend(self.breaches(&witness, &sent, now));
        sent.sort();
        Effect { witness: Shared::new(witness), at: now, told, sent, gave_up, breaches }
    }

    fn breaches(&self, witness: &Witness, sent: &[Message], now: Instant) -> Vec<&'static str> {
        let mut breaches = Vec::new();
        let began_at = witness.pacemaker.term.began_at.max(DUE);
        // The last deadline, a hop by which witnesses differ in beginning a term, and one for the votes.
        let pace = Pace::default();
        if now > began_at + pace.finalization() + 2 * pace.resend() + pace.hops(2) {
            breaches.push(TERMS_END);
        }
        let replaced =
            &self.founding.leaders[..1 + usize::from(self.setup.past == Past::HeirsTerm)];
        for message in sent {
            match *message {
                Message::Quorum(Vote::Nullify(view))
                    if self.setup.fails
                        && !self.is_doomed(view)
                        && self.setup.favourite() != self.setup.cheat =>
                {
                    breaches.push(BEST_BID_WINS)
                }
                Message::Quorum(Vote::Notarize(view, motion))
                    if view == first_of_term(view)
                        && !self.is_doomed(view)
                        && replaced.contains(&motion.leader) =>
                {
                    breaches.push(NO_COMEBACK)
                }
                _ => {}
            }
        }
        breaches
    }

    /// All that the cheat could tell a witness to any effect. `cast` are the honest witnesses' votes.
    fn repertoire(&self, witness: &Witness, cast: &[Vote], now: Instant) -> Vec<Message> {
        let (pacemaker, view) = (&witness.pacemaker, witness.pacemaker.view);
        let motion = |parent, cut| Motion { parent, cut, leader: self.cheat };
        let leads = pacemaker.term.leader.is_some_and(|(id, _)| id == self.cheat);
        let may_provoke = self.is_doomed(view) || leads && !self.setup.is_mute;
        let mut messages = Vec::new();
        if may_provoke && now.as_ms().is_multiple_of(HOP_MS) {
            messages.push(Message::Provocation);
        }
        if self.setup.is_mute {
            return messages;
        }
        // The cheat's own vote completes a quorum. A finalization would only end the run.
        for alike in cast.chunk_by(|one, other| one == other) {
            let vote = alike[0];
            if alike.len() >= 2 && !matches!(vote, Vote::Finalize(..)) {
                messages.push(Message::Quorum(vote));
            }
            if matches!(vote, Vote::Notarize(at, _) if at == view) && !may_provoke {
                messages.push(Message::Vote(vote));
            }
        }
        // A provocation does all that these can, and all that a second cut in one view can.
        if !may_provoke {
            messages.push(Message::Vote(Vote::Nullify(view)));
            messages.push(Message::Complaint(first_of_term(view)));
        }
        let allowed = |parent| Some((parent, pacemaker.ledger.parent(parent, view)?.cut));
        if pacemaker.is_drawing() && !self.is_doomed(view) {
            messages.extend(self.founding.witness_ids().map(|id| Message::Backing(view, id)));
            let newest = pacemaker.ledger.newest_parent(view).map(|(parent, _)| parent);
            let parents =
                BTreeSet::from_iter(newest.into_iter().chain([pacemaker.ledger.newest_final().0]));
            for (parent, cut) in parents.into_iter().filter_map(allowed) {
                let is_repeated = self.setup.repeats[self.place(pacemaker.me)];
                messages.push(Message::Proposal(
                    view,
                    motion(parent, if is_repeated { cut } else { NEW }),
                ));
            }
        } else if leads && allowed(view - 1) == Some((view - 1, OLD)) {
            messages.push(Message::Proposal(view, motion(view - 1, NEW)));
        }
        // An engine counts one vote of each kind from a peer in a view.
        let kind = |vote: Vote| (std::mem::discriminant(&vote), vote.view());
        let own = Vec::from_iter(
            witness.ballots.iter().filter(|it| it.1 == self.cheat).map(|it| kind(it.0)),
        );
        messages.retain(|message| match *message {
            Message::Vote(vote) => !own.contains(&kind(vote)),
            Message::Quorum(vote) => !witness.quorums.contains(&vote),
            _ => true,
        });
        messages
    }

    /// What the witness does if left alone, and after each one or two messages that change that.
    fn reactions(&self, witness: &Shared<Witness>, cast: &[Vote], now: Instant) -> Arc<[Effect]> {
        let messages = self.repertoire(witness, cast, now);
        self.reactions.of(&(witness, &messages, now), || self.try_all(witness, &messages, now))
    }

    fn try_all(&self, witness: &Witness, messages: &[Message], now: Instant) -> Vec<Effect> {
        let mut bursts = vec![Vec::new()];
        bursts.extend(messages.iter().map(|&message| vec![message]));
        for (at, &first) in messages.iter().enumerate() {
            bursts.extend(messages[at + 1..].iter().map(|&second| vec![first, second]));
        }
        let mut kept = Vec::<Effect>::new();
        for burst in bursts {
            let effect = self.run(witness.clone(), burst, now);
            let is_shorter_way = |other: &Effect| {
                (&other.sent, &other.witness.pacemaker.chosen)
                    == (&effect.sent, &effect.witness.pacemaker.chosen)
                    && other.told.iter().all(|message| effect.told.contains(message))
            };
            if !kept.iter().any(is_shorter_way) {
                kept.push(effect);
            }
        }
        kept
    }

    fn outcomes(
        &self,
        before: &Shared<Witness>,
        arrivals: &[(Instant, WitnessId, Message)],
        cast: &[Vote],
        now: Instant,
    ) -> Vec<Outcome> {
        if arrivals.is_empty() && now < before.wake_at && !now.as_ms().is_multiple_of(HOP_MS) {
            let (told, sent, breaches) = Default::default();
            let idle =
                Effect { witness: before.clone(), at: now, told, sent, gave_up: None, breaches };
            return vec![Outcome(Arc::new(idle))];
        }
        let mut witness = Witness::clone(before);
        for &(_, from, message) in arrivals {
            self.deliver(&mut witness, from, message, now);
        }
        if !self.setup.is_mute {
            self.deliver(&mut witness, self.cheat, Message::Pulse, now);
        }
        if now >= FAILS_BY && self.is_doomed(witness.pacemaker.view) {
            self.deliver(&mut witness, self.cheat, Message::Provocation, now);
        }
        // The cheat may go on at once, for as long as the witness reacts.
        let (mut effects, mut at) = (self.reactions(&Shared::new(witness), cast, now).to_vec(), 0);
        while let Some(first) = effects.get(at).cloned() {
            at += 1;
            if first.sent.is_empty() || self.is_over(&first.witness) {
                continue;
            }
            for mut then in self.reactions(&first.witness, cast, now).iter().skip(1).cloned() {
                then.told.splice(..0, first.told.iter().copied());
                then.sent.extend(&first.sent);
                then.sent.sort();
                then.breaches.extend(&first.breaches);
                then.gave_up = then.gave_up.or(first.gave_up);
                if effects.iter().all(|it| (&it.witness, &it.sent) != (&then.witness, &then.sent)) {
                    effects.push(then);
                }
            }
        }
        effects.into_iter().map(|effect| Outcome(Arc::new(effect))).collect()
    }
}

impl Model for Liveness {
    type State = State;
    type Action = [Outcome; 3];

    fn init_states(&self) -> Vec<State> {
        let (now, leader) = (DUE, self.founding.leaders[0]);
        let view = if self.setup.past == Past::NoTenure { 2 } else { 4 };
        let mut honest = self.founding.witness_ids().filter(|&id| id != self.cheat);
        let witnesses = std::array::from_fn(|_| {
            let mut pacemaker = Pacemaker::new(
                self.founding.committees.newest().clone(),
                honest.next().unwrap(),
                Instant::default(),
            );
            pacemaker.handle_final(
                View(view),
                Motion { parent: View(view - 1), cut: OLD, leader },
                now,
            );
            if self.setup.past == Past::HeirsTerm {
                pacemaker.handle_nullified(View(view + 1), now);
            }
            let (votes, (ballots, quorums)) =
                (Votes::new(self.founding.committees.newest()), Default::default());
            Shared::new(Witness { pacemaker, votes, ballots, quorums, wake_at: now })
        });
        vec![State {
            now,
            witnesses,
            in_flight: Vec::new(),
            breaches: Vec::new(),
            is_over: false,
            messages_left: self.setup.messages_max,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<[Outcome; 3]>) {
        if state.is_over || state.breaches.contains(&TERMS_END) {
            return;
        }
        let arrivals = &state.in_flight[..state.in_flight.partition_point(|it| it.0 <= state.now)];
        let mut cast = Vec::from_iter(state.witnesses.iter().flat_map(|it| it.own_votes()));
        cast.sort_unstable();
        let outcomes = state.witnesses.each_ref().map(|witness| {
            let others = arrivals.iter().copied().filter(|it| it.1 != witness.pacemaker.me);
            let arrivals = Vec::from_iter(others);
            let work_out = || self.outcomes(witness, &arrivals, &cast, state.now);
            self.outcomes.of(&(witness, &arrivals, &cast, state.now), work_out)
        });
        combine(outcomes, actions);
    }

    fn next_state(&self, state: &State, outcomes: [Outcome; 3]) -> Option<State> {
        let told = outcomes.iter().flat_map(|Outcome(effect)| &effect.told);
        let count = told.filter(|&&message| message != Message::Provocation).count();
        let messages_left = match state.messages_left {
            Some(left) => Some(left.checked_sub(count)?),
            None => None,
        };
        let mut in_flight = state.in_flight.clone();
        in_flight.retain(|it| it.0 > state.now);
        let (mut breaches, arrives_at) = (Vec::new(), state.now + Pace::default().hops(1));
        let mut now = Instant::from_ms(arrives_at.as_ms() / HOP_MS * HOP_MS);
        for Outcome(effect) in &outcomes {
            let from = effect.witness.pacemaker.me;
            in_flight.extend(effect.sent.iter().map(|&message| (arrives_at, from, message)));
            breaches.extend(&effect.breaches);
            now = now.min(effect.witness.wake_at);
        }
        let now = in_flight.first().map_or(now, |it| it.0.min(now));
        let witnesses = outcomes.map(|Outcome(effect)| effect.witness.clone());
        if !witnesses.iter().any(|witness| self.is_over(witness)) {
            return Some(State {
                now,
                witnesses,
                in_flight,
                breaches,
                is_over: false,
                messages_left,
            });
        }
        let terms =
            state.witnesses.iter().map(|it| (it.pacemaker.view, it.pacemaker.term.began_at));
        let began_at = terms.filter(|&(view, _)| !self.is_doomed(view)).map(|(_, at)| at).min();
        let took = state.now - began_at.unwrap_or(state.now).max(DUE);
        self.slowest_ms.fetch_max(took.as_millis() as u64, Ordering::Relaxed);
        // Runs that are over differ only in what they broke.
        Some(State { breaches, is_over: true, ..self.init_states().remove(0) })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TERMS_END, |_, it: &State| !it.breaches.contains(&TERMS_END)),
            Property::always(KEEPS_HONEST_LEADER, |_, it: &State| {
                !it.breaches.contains(&KEEPS_HONEST_LEADER)
            }),
            Property::always(BEST_BID_WINS, |_, it: &State| !it.breaches.contains(&BEST_BID_WINS)),
            Property::always(NO_COMEBACK, |_, it: &State| !it.breaches.contains(&NO_COMEBACK)),
            Property::sometimes(ENDS, |_, it: &State| it.is_over),
        ]
    }
}
