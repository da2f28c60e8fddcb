//! How a node shows that its newest tick is the world's newest.
//!
//! A witness keeps asking its peers for the newest tick that they have signed. Any two quorums share
//! an honest witness, so if a quorum names nothing beyond tick N, no later tick was certified when the
//! question left. A node that has N then holds a [`Lease`], which counts from that moment. So an
//! answer that was delayed, or that waited in a socket during a pause, earns nothing.
//!
//! A lease says only that the node was current a moment ago. So an answer about the present waits for
//! a lease whose question left after the request came. A follower earns its own with a [`Proof`].

use crate::{
    message::{Message, Probing},
    proof::{Proof, Proven, SignedAnswer},
};
use hollowmere_host::{
    Budget,
    time::{Instant, Now, UnixMs},
};
use hollowmere_protocol::{Committee, Hash, Tick, WitnessId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// Each probe can renew the lease, which outlasts two that are lost.
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// Reports carry probes too, and in a healthy world those keep this much of a lease left. Separate
/// probes are sent for [`WARINESS`] after less was left.
const LEFT_USUAL: Duration = Duration::from_secs(1);
const WARINESS: Duration = Duration::from_secs(5);
/// Between two reports that carry a probe. A backlog of empty ticks brings far more reports.
const REPORTED_PROBE_GAP: Duration = Duration::from_millis(100);
/// Of one peer's questions, so many are kept, and so many may be answered at once.
const QUESTIONS_MAX: usize = 4;

/// While this holds, no tick after `tick` has been certified for longer than [`Self::LENGTH`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lease {
    pub tick: Tick,
    until: Instant,
    /// The monotonic clock may stand still while a machine is suspended. So the wall clock can end a
    /// lease too, though it can never lengthen one.
    until_wall: UnixMs,
}

impl Lease {
    pub const LENGTH: Duration = Duration::from_secs(2);

    pub(crate) fn new(tick: Tick, asked_at: Now) -> Self {
        let until_wall = UnixMs(asked_at.wall.0.saturating_add(Self::LENGTH.as_millis() as u64));
        Self { tick, until: asked_at.instant + Self::LENGTH, until_wall }
    }

    /// Whether no tick after `self.tick` had been certified by this time. A clock that stood still
    /// cannot make that seem so.
    pub fn covers(&self, time: Instant) -> bool {
        self.until > time + Self::LENGTH
    }

    /// Zero once it has ended.
    pub fn left(&self, now: Now) -> Duration {
        self.until.min(now.instant_at(self.until_wall)) - now.instant
    }
}

/// The leases that single peers would grant, by their own word.
#[derive(Default)]
pub struct Grants(BTreeMap<WitnessId, Vec<Lease>>);

impl Grants {
    /// Grants stay few, since each question of ours earns one from each peer at most.
    pub fn add(&mut self, from: WitnessId, grant: Lease, now: Instant) {
        let grants = self.0.entry(from).or_default();
        let is_outdone = |it: &Lease| it.until <= grant.until && it.tick >= grant.tick;
        grants.retain(|it| it.until > now && it.until != grant.until && !is_outdone(it));
        grants.push(grant);
    }

    /// The longest lease that `count` peers grant to a node that has `tick`.
    pub fn lease(&self, tick: Tick, count: usize) -> Option<Lease> {
        let longest = self.0.values().filter_map(|grants| {
            grants.iter().filter(|it| it.tick <= tick).max_by_key(|it| it.until)
        });
        let mut longest = Vec::from_iter(longest);
        let place = longest.len().checked_sub(count)?;
        Some(Lease { tick, ..**longest.select_nth_unstable_by_key(place, |it| it.until).1 })
    }
}

/// What a follower's sources have proved, for ticks that it does not have yet.
#[derive(Default)]
pub struct Proofs(Vec<Proven>);

impl Proofs {
    pub fn add(&mut self, proven: Proven, now: Instant) {
        self.0.retain(|it| it.lease.until + Proof::WAIT_MAX > now);
        self.0.push(proven);
    }

    /// Takes those that hold for a node that has `newest`.
    pub fn poll(&mut self, newest: Tick) -> impl Iterator<Item = Proven> {
        let reached = self.0.extract_if(.., move |it| it.lease.tick <= newest);
        reached.filter(Proven::is_by_those_in_office)
    }
}

pub fn longest(leases: impl IntoIterator<Item = Option<Lease>>) -> Option<Lease> {
    leases.into_iter().flatten().max_by_key(|it| it.until)
}

/// A witness's questions to the peers of one epoch, and theirs to it.
pub struct Probes {
    /// Random, so that no answer to an earlier process fits.
    next_nonce: u64,
    next_at: Instant,
    /// For the next probe.
    root: Option<Hash>,
    asked_at: BTreeMap<u64, Now>,
    /// By nonce, the probes that are to yield a proof.
    challenges: BTreeMap<u64, Challenge>,
    /// Each peer's newest questions, and how many answers it may have.
    unanswered: BTreeMap<WitnessId, VecDeque<Question>>,
    budgets: BTreeMap<WitnessId, Budget>,
    budget: Budget,
    grants: Grants,
    /// The unanswered probe in each peer's reports.
    reported: BTreeMap<WitnessId, u64>,
    next_reported_at: Instant,
    lease_until: Instant,
    wary_until: Instant,
    is_round_wanted: bool,
    /// Probes that no request waits for are at least so far apart.
    pub link_delay: Duration,
}

/// A nonce, and the root to sign if followers wait for the answer.
pub type Question = (u64, Option<Hash>);

struct Challenge {
    root: Hash,
    /// `None` for a false one: a peer gets one check.
    answers: BTreeMap<WitnessId, Option<SignedAnswer>>,
}

impl Probes {
    /// `gap` is what honest peers leave between their rounds.
    pub fn new(first_nonce: u64, gap: Duration) -> Self {
        Self {
            next_nonce: first_nonce,
            next_at: Instant::default(),
            root: None,
            asked_at: BTreeMap::new(),
            challenges: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            budgets: BTreeMap::new(),
            budget: Budget::new(3, 2 * gap, QUESTIONS_MAX as u64),
            grants: Grants::default(),
            reported: BTreeMap::new(),
            next_reported_at: Instant::default(),
            lease_until: Instant::default(),
            wary_until: Instant::default(),
            is_round_wanted: false,
            link_delay: Duration::ZERO,
        }
    }

    /// Makes a probe due at once.
    pub fn handle_round(&mut self, root: Option<Hash>) {
        (self.is_round_wanted, self.root) = (true, root);
    }

    /// A probe to send to all, if one is due.
    pub fn poll_probe(&mut self, now: Now) -> Option<Question> {
        if self.lease_until < now.instant + LEFT_USUAL {
            self.wary_until = now.instant + WARINESS;
        }
        let is_due = (self.next_at..self.wary_until).contains(&now.instant);
        if !std::mem::take(&mut self.is_round_wanted) && !is_due {
            return None;
        }
        self.next_at = now.instant + PROBE_INTERVAL.max(self.link_delay);
        let nonce = self.ask(now);
        if let Some(root) = self.root {
            self.challenges.insert(nonce, Challenge { root, answers: BTreeMap::new() });
        }
        Some((nonce, self.root.take()))
    }

    /// Returns the nonce of a question that leaves now.
    fn ask(&mut self, now: Now) -> u64 {
        self.next_nonce = self.next_nonce.wrapping_add(1);
        self.asked_at.retain(|_, at| now.instant < at.instant + Lease::LENGTH);
        self.challenges.retain(|nonce, _| self.asked_at.contains_key(nonce));
        self.asked_at.insert(self.next_nonce, now);
        self.next_nonce
    }

    /// For a report that leaves now. `signed` is `None` unless this witness may answer probes.
    pub fn for_report(&mut self, me: WitnessId, signed: Option<Tick>, now: Now) -> Probing {
        let nonce = (now.instant >= self.next_reported_at).then(|| {
            self.next_reported_at = now.instant + REPORTED_PROBE_GAP;
            self.ask(now)
        });
        let Some(signed) = signed else { return Probing { nonce, ..Probing::default() } };
        nonce.inspect(|&nonce| self.handle_answer(me, nonce, signed, now.instant));
        Probing {
            nonce,
            answered: std::mem::take(&mut self.reported).into_iter().collect(),
            signed,
        }
    }

    pub fn handle_report(
        &mut self,
        from: WitnessId,
        probing: &Probing,
        me: WitnessId,
        now: Instant,
    ) {
        self.reported.extend(probing.nonce.map(|nonce| (from, nonce)));
        if let Some(&(_, nonce)) = probing.answered.iter().find(|(asker, _)| *asker == me) {
            self.handle_answer(from, nonce, probing.signed, now);
        }
    }

    /// The longest lease that a quorum grants to a witness that has `tick`.
    pub fn poll_lease(&mut self, tick: Tick, of: &Committee) -> Option<Lease> {
        let lease = self.grants.lease(tick, of.quorum());
        self.lease_until = self.lease_until.max(lease.unwrap_or_default().until);
        lease
    }

    /// Takes a probe or an answer, also this witness's own answer.
    pub fn handle(&mut self, from: WitnessId, message: Message, of: &Committee, now: Instant) {
        match message {
            Message::Probe { nonce } => self.handle_probe(from, (nonce, None)),
            Message::Challenge { nonce, root } => self.handle_probe(from, (nonce, Some(root))),
            Message::ProbeAnswer { nonce, signed } => self.handle_answer(from, nonce, signed, now),
            Message::ChallengeAnswer { nonce, answer } => {
                self.handle_answer(from, nonce, answer.signed, now);
                if let Some(Challenge { root, answers }) = self.challenges.get_mut(&nonce) {
                    let check = || Some(answer).filter(|it| it.is_from(from, of, *root));
                    answers.entry(from).or_insert_with(check);
                }
            }
            _ => unreachable!("this is no probe and no answer"),
        }
    }

    fn handle_answer(&mut self, from: WitnessId, nonce: u64, signed: Tick, now: Instant) {
        if let Some(&asked_at) = self.asked_at.get(&nonce) {
            self.grants.add(from, Lease::new(signed, asked_at), now);
        }
    }

    fn handle_probe(&mut self, from: WitnessId, question: Question) {
        let questions = self.unanswered.entry(from).or_default();
        if questions.len() == QUESTIONS_MAX {
            questions.pop_front();
        }
        questions.push_back(question);
    }

    /// The probes to answer now.
    pub fn poll_unanswered(&mut self, now: Instant) -> Vec<(WitnessId, Question)> {
        let mut due = Vec::new();
        self.unanswered.retain(|&peer, questions| {
            let budget = self.budgets.entry(peer).or_insert(self.budget);
            while let Some(question) = questions.pop_front_if(|_| budget.try_spend(1, now)) {
                due.push((peer, question));
            }
            !questions.is_empty()
        });
        due
    }

    /// The roots for which a quorum has named nothing beyond `tick`. So no liar's answer can spoil a proof.
    pub fn poll_proofs(&mut self, tick: Tick, of: &Committee) -> Vec<(Hash, Proof)> {
        let mut proofs = Vec::new();
        self.challenges.retain(|_, Challenge { root, answers }| {
            let genuine =
                answers.iter().filter_map(|(&witness, answer)| Some((witness, (*answer)?)));
            let reached = genuine.filter(|(_, answer)| answer.signed <= tick).take(of.quorum());
            let is_open = reached.clone().count() < of.quorum();
            if !is_open {
                let answers = reached.collect();
                proofs.push((*root, Proof { path: Vec::new(), epoch: of.epoch(), answers }));
            }
            is_open
        });
        proofs
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proof::tests::{QUORUM, proof};
    use hollowmere_testing::TestCommittee;

    fn at(ms: u64) -> Now {
        Now::on_one_clock(ms)
    }

    #[test]
    fn the_wall_clock_can_end_a_lease_but_not_lengthen_it() {
        let lease = Lease::new(Tick(5), at(100_000));
        let left_ms = |ms, wall| lease.left(Now { wall: UnixMs(wall), ..at(ms) }).as_millis();
        assert_eq!(left_ms(100_500, 100_500), 1_500);
        assert_eq!(left_ms(102_000, 40_000), 0);
        assert_eq!(left_ms(100_500, 160_000), 0);
    }

    /// Four witnesses report 110 and 310 ms after each boundary, until `reports_end_ms`. Returns when
    /// the first sent separate probes, which nobody answers.
    fn separate_probes_ms(reports_end_ms: u64, signed: Option<Tick>) -> Vec<u64> {
        let founding = TestCommittee::of(4).founding;
        let mut all = [0, 1, 2, 3].map(|id| Probes::new(id << 32, PROBE_INTERVAL));
        let (mut on_the_way, mut sent_ms) = (Vec::<(u64, WitnessId, Probing)>::new(), Vec::new());
        for ms in (0..20_000).step_by(10) {
            for (me, probes) in (0..).zip(&mut all) {
                for (_, from, probing) in on_the_way.iter().filter(|it| it.0 == ms && it.1 != me) {
                    probes.handle_report(*from, probing, me, at(ms).instant);
                }
                if ms < reports_end_ms && [110, 310].contains(&(ms % 600)) {
                    on_the_way.push((ms + 100, me, probes.for_report(me, signed, at(ms))));
                }
            }
            all[0].poll_lease(Tick(0), founding.committees.founders());
            sent_ms.extend(all[0].poll_probe(at(ms)).map(|_| ms));
        }
        sent_ms
    }

    #[test]
    fn reports_alone_keep_a_lease_and_probes_are_back_while_half_of_it_is_left() {
        let first_after = |sent_ms: Vec<u64>| sent_ms.into_iter().find(|&ms| ms >= 6_000);
        assert_eq!(first_after(separate_probes_ms(20_000, Some(Tick(0)))), None);
        assert_eq!(first_after(separate_probes_ms(12_000, Some(Tick(0)))), Some(12_520));
        for signed in [None, Some(Tick(1))] {
            assert_eq!(first_after(separate_probes_ms(20_000, signed)), Some(6_000));
        }
    }

    #[test]
    fn a_proof_holds_once_the_follower_has_its_tick_and_only_within_its_committees_ticks() {
        let (mut of, challenge) = (TestCommittee::of(4), Hash([1; 32]));
        let made = [5, 200].map(|tick| proof(&of, QUORUM, challenge, tick));
        let mut proofs = Proofs::default();
        for proof in made {
            proofs.add(proof.check(&of.founding, challenge, at(0)).unwrap(), at(0).instant);
        }
        of.hand_over(3, Tick(201));
        let mut ticks =
            |newest| Vec::from_iter(proofs.poll(Tick(newest)).map(|it| it.lease.tick.0));
        assert_eq!([ticks(4), ticks(5), ticks(300)], [vec![], vec![5], vec![]]);
    }
}
