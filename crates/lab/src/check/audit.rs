//! The first step: one troupe's records, or the observers', against the certified history.
//!
//! Give an [`Audit`] all its records, then the history from tick 1 on. It trusts neither the client
//! library nor a witness: a bot's record says only what the bot was *told*.

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    ops::Range,
};

use hollowmere_protocol::{Certificate, EntityId, Hash, Header, Tick, WitnessId};
use hollowmere_rules::Outcome;

use super::{
    Excuse, PhaseTally, Promise, Verdict, extracts,
    fates::FATE_MS,
    join::PROMISED_MS,
    players::AFTERMATH_MS,
    spectators::Spectators,
    succession,
    verdict::{SecondTally, Skippers},
};
use crate::bots::{
    Plan,
    record::{Kind, Record, SPECTATORS, Sent, Tag, View, What},
};

/// About how many views a whole run hands to the replay.
const VIEWS_KEPT: u64 = 200_000;
/// A thread of bots that reads nothing for this long has stalled. Its clients see what a halt looks like.
const STALL_MS: u64 = 2_000;

pub struct Audit<'a> {
    plan: &'a Plan,
    view_stride: u64,
    verdict: Verdict,
    troupe: Option<(u32, u32)>,
    ended: bool,
    /// Of the last record.
    last_ms: u64,
    /// Everyone who ever logged on here.
    sessions: HashMap<EntityId, Session>,
    spectators: Spectators,
    actions: Vec<Tracked>,
    action_at: HashMap<Tag, usize>,
    /// The tick in which the history uses each citizen's sequence numbers. A bot has one key.
    numbers_used: HashMap<(EntityId, u64), Tick>,
    /// Each state hash that was shown for each tick, and to whom first.
    shown: BTreeMap<(Tick, Tag), EntityId>,
    /// Each header for which an observer held a valid certificate.
    observed: BTreeMap<(Tick, Hash), WitnessId>,
    /// The next second at whose end each bot's newest tick is to be noted.
    next_second: u32,
    /// When the thread last said how far it lagged, and the times in which it stalled.
    looked_ms: Option<u64>,
    stalls: Vec<Range<u64>>,
    /// Who was shown which tick right after which, and when.
    skips: Vec<(EntityId, Tick, Tick, u64)>,
    /// When each bot began to read, and when it stopped: for a stall on purpose, or as it logged off.
    readings: HashMap<EntityId, Vec<Range<u64>>>,
}

#[derive(Default)]
struct Session {
    /// Until its first tick arrives.
    logging_on_since_ms: Option<u64>,
    seen: Option<Tick>,
    /// When it stopped reading its present connection. What it reads later may be as old as that.
    stalled_at_ms: Option<u64>,
    /// When it first read again after it last stalled, or `u64::MAX` if it has not yet.
    woke_ms: Option<u64>,
    witness: Option<WitnessId>,
    reconnections: u64,
    moves: u64,
    traffic: Traffic,
}

/// What one bot received in one phase, inside or outside the crowd.
#[derive(Default)]
struct Traffic {
    phase: Option<u32>,
    in_crowd: bool,
    ticks: u64,
    bytes: u64,
}

struct Tracked {
    id: Tag,
    citizen: EntityId,
    witness: WitnessId,
    kind: Kind,
    phase: u32,
    in_crowd: bool,
    sequence: u64,
    expiry: Tick,
    scheduled_ms: u64,
    sent_ms: u64,
    seen_when_sent: Option<Tick>,
    /// What the client said became of it, and when.
    told: Option<(Fate, u64)>,
    /// What the history says.
    applied: Option<Applied>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Applied(Applied),
    Rejected(Tick),
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Applied {
    tick: Tick,
    outcome: Tag,
    changed_state: bool,
}

impl Session {
    /// Whether it may still be behind at this time because it stopped reading.
    fn had_stalled(&self, at_ms: u64) -> bool {
        self.woke_ms.is_some_and(|woke_ms| at_ms < woke_ms.saturating_add(AFTERMATH_MS))
    }
}

impl Applied {
    fn new(tick: Tick, outcome: &[u8]) -> Self {
        let changed_state = Outcome::decode(outcome).is_some_and(|outcome| outcome.changed_state());
        Self { tick, outcome: Tag::of(&Hash(blake3::hash(outcome).into())), changed_state }
    }
}

impl<'a> Audit<'a> {
    pub fn new(plan: &'a Plan) -> Self {
        let ticks = plan.workload.length_ms() / plan.tick_ms();
        let hashes = vec![plan.founding.first_header().state_hash()];
        Self {
            plan,
            view_stride: 1 + ticks * u64::from(plan.workload.most_connected()) / VIEWS_KEPT,
            verdict: Verdict { hashes, ..Verdict::default() },
            troupe: None,
            ended: false,
            last_ms: 0,
            sessions: HashMap::new(),
            spectators: Spectators::default(),
            actions: Vec::new(),
            action_at: HashMap::new(),
            numbers_used: HashMap::new(),
            shown: BTreeMap::new(),
            observed: BTreeMap::new(),
            next_second: 0,
            looked_ms: None,
            stalls: Vec::new(),
            skips: Vec::new(),
            readings: HashMap::new(),
        }
    }

    /// The newest tick that the records mention. The history must reach this far.
    pub fn newest_seen(&self) -> Tick {
        let shown = self.shown.keys().next_back().map(|&(tick, _)| tick);
        shown.max(self.observed.keys().next_back().map(|&(tick, _)| tick)).unwrap_or(Tick(0))
    }

    /// Only their receipts are looked at.
    pub fn citizens(&self) -> impl Iterator<Item = EntityId> {
        self.sessions.keys().copied()
    }

    pub fn handle_record(&mut self, Record { at_ms, citizen, witness, what }: Record) {
        while self.next_second < self.second_at(at_ms) {
            self.end_second();
        }
        self.last_ms = at_ms;
        self.note_reading(citizen, &what, at_ms);
        self.tally_gateway(citizen, witness, &what, at_ms);
        match what {
            what if SPECTATORS.contains(&citizen) => self.spectator(citizen, witness, at_ms, what),
            What::Began { troupe, troupes } => self.troupe = Some((troupe, troupes)),
            What::Ended => {
                self.ended = true;
                self.verdict.watched_until_ms = self.troupe.is_none().then_some(at_ms);
            }
            What::LoggedOn { shares_checks } => {
                let session = Session { logging_on_since_ms: Some(at_ms), ..Session::default() };
                self.sessions.insert(citizen, session);
                self.verdict.sharing_nothing += u32::from(!shares_checks);
            }
            What::LoggedOff => {
                let session = std::mem::take(self.sessions.entry(citizen).or_default());
                self.count_traffic(session.traffic);
                self.verdict.reconnections.add(Some(session.reconnections));
                self.verdict.moves.add(Some(session.moves));
                if let Some(since_ms) = session.logging_on_since_ms {
                    self.count_login(since_ms, None);
                }
            }
            What::Saw { tick, state, view, bytes, in_crowd } => {
                self.saw(citizen, at_ms, tick, state, view);
                self.received(citizen, tick, bytes, in_crowd);
            }
            What::Sent(sent) => self.sent(citizen, witness, at_ms, &sent),
            What::Applied { action, tick, outcome } => {
                self.told(citizen, action, Fate::Applied(Applied::new(tick, &outcome)), at_ms);
            }
            What::Rejected { action, tick } => {
                self.told(citizen, action, Fate::Rejected(tick), at_ms);
            }
            What::Refused { reason } => {
                let second = self.happenings(at_ms);
                second.refusals += 1;
                if reason.starts_with("Busy") {
                    *second.busy.entry(witness).or_default() += 1;
                }
                *self.verdict.refusals.entry(reason).or_default() += 1;
            }
            What::Caught { lie } => {
                let stalled_at_ms =
                    self.sessions.get_mut(&citizen).and_then(|it| it.stalled_at_ms.take());
                self.lied(witness, stalled_at_ms.unwrap_or(at_ms), at_ms, lie);
            }
            What::Held(certificate) => self.held(witness, at_ms, *certificate),
            What::HeldHandover(handover) if self.verdict.handovers.contains(&handover) => {}
            What::HeldHandover(handover) => {
                match succession::learn(
                    &self.plan.founding,
                    *handover.clone(),
                    &mut self.verdict.findings,
                ) {
                    Ok(()) => self.verdict.handovers.push(*handover),
                    Err(error) => self.lied(witness, at_ms, at_ms, error.to_string()),
                }
            }
            What::Left { trouble } => {
                self.sessions.entry(citizen).and_modify(|it| it.stalled_at_ms = None);
                *self.verdict.troubles.entry(trouble).or_default() += 1;
            }
            What::Lagged { ms } => {
                if let Some(phase) = self.plan.phase_at(at_ms) {
                    self.tally(phase).unread_ms.add(Some(ms.into()));
                }
                let looked_ms = self.looked_ms.replace(at_ms).unwrap_or(at_ms);
                let since_ms = looked_ms.min(at_ms.saturating_sub(ms.into()));
                if since_ms + STALL_MS <= at_ms {
                    self.stalls.push(since_ms..at_ms);
                }
            }
            What::Stalled => {
                if let Some(session) = self.sessions.get_mut(&citizen) {
                    session.stalled_at_ms.get_or_insert(at_ms);
                    session.woke_ms = Some(u64::MAX);
                }
            }
            What::Dialled => {
                self.happenings(at_ms).connections += 1;
                if let Some(phase) = self.plan.phase_at(at_ms) {
                    self.tally(phase).connections += 1;
                }
                let session = self.sessions.entry(citizen).or_default();
                session.reconnections += u64::from(session.seen.is_some());
            }
            What::Used { .. } => {}
            What::Chose => {
                let session = self.sessions.entry(citizen).or_default();
                if session.witness.replace(witness).is_some_and(|before| before != witness) {
                    session.moves += 1;
                    self.happenings(at_ms).moves += 1;
                }
            }
        }
    }

    fn tally_gateway(&mut self, citizen: EntityId, gateway: WitnessId, what: &What, at_ms: u64) {
        let (plan, is_spectator) = (self.plan, SPECTATORS.contains(&citizen));
        let Some(phase) = plan.phase_at(at_ms) else { return };
        let tally = self.tally(phase);
        let (counts, name) = match what {
            &What::Saw { tick, .. } => {
                let own = tally.by_gateway.entry(gateway).or_default();
                let ages =
                    if is_spectator { &mut own.spectator_tick_ms } else { &mut own.player_tick_ms };
                let age_ms = at_ms.saturating_sub(plan.founding.boundary_ms(tick));
                return ages.add_coarsely(Some(age_ms));
            }
            What::Refused { reason } => {
                (&mut tally.by_gateway.entry(gateway).or_default().refusals, reason)
            }
            What::Left { trouble } => {
                (&mut tally.by_gateway.entry(gateway).or_default().failovers, trouble)
            }
            What::Used { purpose } => (&mut tally.connections_for, purpose),
            _ => return,
        };
        let who = if is_spectator { "spectator: " } else { "" };
        *counts.entry(format!("{who}{name}")).or_default() += 1;
    }

    fn note_reading(&mut self, citizen: EntityId, what: &What, at_ms: u64) {
        let reads = match what {
            What::Saw { .. } => true,
            What::Stalled | What::LoggedOff => false,
            _ => return,
        };
        let readings = self.readings.entry(citizen).or_default();
        match readings.last_mut().filter(|last| last.end == u64::MAX) {
            Some(last) if !reads => last.end = at_ms,
            None if reads => readings.push(at_ms..u64::MAX),
            _ => {}
        }
    }

    /// The second step knows when the tick was certified, and whether a quorum ran. A hostile action counts if its
    /// bot was told of it or it applied, for as long as the bot that had its name read on.
    fn note_late_fate(&mut self, action: &Tracked) {
        let (tick, told_ms) = match (action.told, action.applied) {
            (Some((Fate::Applied(Applied { tick, .. }) | Fate::Rejected(tick), at_ms)), _) => {
                (tick, at_ms)
            }
            (None, Some(applied)) if action.kind != Kind::Honest => (applied.tick, u64::MAX),
            (None, _) => return,
        };
        let mut readings = self.readings.get(&action.citizen).into_iter().flatten();
        let Some(reading) = readings.find(|it| it.contains(&action.sent_ms)) else { return };
        let until_ms = told_ms.min(reading.end).min(self.last_ms);
        let stalls = self.stalls.iter().filter(|stall| stall.start < until_ms);
        let since_ms = action.sent_ms.max(self.plan.founding.boundary_ms(tick));
        let from_ms = stalls.map(|stall| stall.end).fold(since_ms, u64::max);
        if from_ms + FATE_MS < until_ms {
            let key = (tick, from_ms.div_ceil(1000), until_ms / 1000);
            let one = Skippers { count: 1, example: action.citizen };
            self.verdict.late_fates.entry(key).or_default().merge(one);
        }
    }

    /// What it is shown must be as true as a player's. Its lateness is counted apart, and its skips are part of that.
    fn spectator(&mut self, id: EntityId, witness: WitnessId, at_ms: u64, what: What) {
        let (plan, phases) = (self.plan, &mut self.verdict.phases);
        match what {
            What::LoggedOn { .. } => self.spectators.handle_logged_on(plan, id, at_ms),
            What::LoggedOff => self.spectators.handle_logged_off(plan, phases, id, at_ms),
            What::Saw { tick, state, view, bytes, .. } => {
                let before = self.spectators.handle_saw((plan, phases), id, (tick, bytes), at_ms);
                if let Some(before) = before.filter(|&before| tick <= before) {
                    let case = format!("spectator {id} was shown tick {tick} after tick {before}");
                    self.verdict.findings.add(Promise::CertifiedOnly, case);
                }
                self.note_shown(id, tick, state, view);
            }
            What::Caught { lie } => self.lied(witness, at_ms, at_ms, lie),
            What::Left { trouble } => {
                *self.verdict.troubles.entry(format!("spectator: {trouble}")).or_default() += 1;
            }
            _ => {}
        }
    }

    fn second_at(&self, at_ms: u64) -> u32 {
        (at_ms.saturating_sub(self.plan.start_ms) / 1000) as u32
    }

    fn happenings(&mut self, at_ms: u64) -> &mut SecondTally {
        self.verdict.happenings.entry(self.second_at(at_ms)).or_default()
    }

    fn end_second(&mut self) {
        let tally = self.verdict.happenings.entry(self.next_second).or_default();
        self.next_second += 1;
        let now_ms = self.plan.start_ms + u64::from(self.next_second) * 1000;
        for session in self.sessions.values().filter(|session| !session.had_stalled(now_ms)) {
            if let Some(seen) = session.seen {
                tally.newest_ticks.add(Some(seen.0));
            }
        }
    }

    fn saw(&mut self, citizen: EntityId, at_ms: u64, tick: Tick, state: Tag, view: Option<View>) {
        let session = self.sessions.entry(citizen).or_default();
        let logging_on_since_ms = session.logging_on_since_ms.take();
        session.woke_ms = session.woke_ms.map(|woke_ms| woke_ms.min(at_ms));
        match session.seen.replace(tick) {
            Some(before) if tick <= before => {
                let case = format!("citizen {citizen} was shown tick {tick} after tick {before}");
                self.verdict.findings.add(Promise::CertifiedOnly, case);
            }
            Some(before) if tick > before + 1 => {
                if session.had_stalled(self.plan.founding.boundary_ms(before + 1)) {
                    self.verdict.excuses.grant(Excuse::SkipAfterItsOwnStall);
                } else {
                    self.skips.push((citizen, before, tick, at_ms));
                }
            }
            _ => {}
        }
        if let Some(since_ms) = logging_on_since_ms {
            self.count_login(since_ms, Some(at_ms));
        }
        let age_ms = at_ms.saturating_sub(self.plan.founding.boundary_ms(tick));
        self.verdict.watchers.entry(tick).or_default().add_coarsely(Some(age_ms));
        self.note_shown(citizen, tick, state, view);
    }

    fn note_shown(&mut self, citizen: EntityId, tick: Tick, state: Tag, view: Option<View>) {
        self.shown.entry((tick, state)).or_insert(citizen);
        let sampled = |view: &View| {
            tick.0.wrapping_add(view.centre.leaf().into()).is_multiple_of(self.view_stride)
        };
        match view {
            Some(view) if sampled(&view) => _ = self.verdict.views.insert((tick, view)),
            Some(_) => self.verdict.excuses.grant(Excuse::ViewNotReplayed),
            None => {}
        }
    }

    fn received(&mut self, citizen: EntityId, tick: Tick, bytes: u32, in_crowd: bool) {
        let phase = self.plan.phase_at(self.plan.founding.boundary_ms(tick));
        let traffic = &mut self.sessions.entry(citizen).or_default().traffic;
        let fresh = Traffic { phase, in_crowd, ticks: 0, bytes: 0 };
        let past = ((traffic.phase, traffic.in_crowd) != (phase, in_crowd))
            .then(|| std::mem::replace(traffic, fresh));
        traffic.ticks += 1;
        traffic.bytes += u64::from(bytes);
        past.into_iter().for_each(|past| self.count_traffic(past));
    }

    fn count_traffic(&mut self, Traffic { phase, in_crowd, ticks, bytes }: Traffic) {
        let Some(phase) = phase else { return };
        let kbit_s = Some(bytes * 8 / (ticks * self.plan.tick_ms()));
        let tally = self.tally(phase);
        tally.kbit_s.add(kbit_s);
        if in_crowd {
            tally.crowd_kbit_s.add(kbit_s);
        }
    }

    /// Logins before the first phase count for it.
    fn count_login(&mut self, since_ms: u64, done_ms: Option<u64>) {
        if let Some(phase) = self.plan.phase_at(since_ms.max(self.plan.start_ms)) {
            self.tally(phase).login_ms.add(done_ms.map(|ms| ms.saturating_sub(since_ms)));
        }
    }

    fn tally(&mut self, phase: u32) -> &mut PhaseTally {
        self.verdict.phases.entry(phase).or_default()
    }

    fn sent(&mut self, citizen: EntityId, witness: WitnessId, at_ms: u64, sent: &Sent) {
        let &Sent { kind, phase, behind_ms, in_crowd, action: id, sequence, expiry, .. } = sent;
        // Load counts distinct actions, and a copy adds nothing to what must be tracked.
        let place = self.action_at.entry(id);
        if kind != Kind::Honest || matches!(place, Entry::Vacant(_)) {
            let tally = self.verdict.phases.entry(phase).or_default();
            *tally.sent.entry(kind).or_default() += 1;
            tally.behind_ms.add(Some(behind_ms.into()));
        }
        let Entry::Vacant(place) = place else { return };
        place.insert(self.actions.len());
        self.actions.push(Tracked {
            id,
            citizen,
            witness,
            kind,
            phase,
            in_crowd,
            sequence,
            expiry,
            scheduled_ms: at_ms.saturating_sub(behind_ms.into()),
            sent_ms: at_ms,
            seen_when_sent: self.sessions.get(&citizen).and_then(|session| session.seen),
            told: None,
            applied: None,
        });
    }

    fn told(&mut self, citizen: EntityId, id: Tag, fate: Fate, at_ms: u64) {
        let case = match self.action_at.get(&id).map(|&at| &mut self.actions[at].told) {
            Some(told @ None) => return *told = Some((fate, at_ms)),
            Some(Some((first, _))) => format!("{first:?} and then {fate:?}"),
            None => format!("{fate:?}, and never sent it"),
        };
        let case = format!("of action {id:?}, citizen {citizen} was told {case}");
        self.verdict.findings.add(Promise::ExactlyOnce, case);
    }

    fn lied(&mut self, witness: WitnessId, sent_after_ms: u64, at_ms: u64, lie: String) {
        self.verdict.lies.entry((witness, sent_after_ms / 1000, at_ms / 1000)).or_insert(lie);
    }

    fn held(&mut self, witness: WitnessId, at_ms: u64, certificate: Certificate) {
        let tick = certificate.header.tick;
        let key = (tick, certificate.header.state_hash());
        let due_ms = self.plan.founding.boundary_ms(tick).saturating_add(PROMISED_MS);
        if self.observed.contains_key(&key) {
            if at_ms <= due_ms {
                self.verdict.shown_in_time.entry(tick).or_default().insert(witness);
            }
            return;
        }
        match certificate.clone().verify(&self.plan.founding) {
            Ok(_) => {
                self.observed.insert(key, witness);
                self.verdict.held_ms.entry(tick).or_insert(at_ms);
                let in_time = self.verdict.shown_in_time.entry(tick).or_default();
                in_time.extend((at_ms <= due_ms).then_some(witness));
            }
            Err(error) => match succession::by_another_committee(&certificate, &self.plan.founding)
            {
                Some(case) => self.verdict.findings.add(Promise::OneHash, case),
                None => self.lied(witness, at_ms, at_ms, error.to_string()),
            },
        }
    }

    /// The next tick of the history. The caller has checked its certificate and its receipts.
    pub fn handle_tick(&mut self, header: &Header, receipts: &[extracts::Entry]) {
        let Verdict { hashes, findings, .. } = &mut self.verdict;
        let tick = header.tick;
        if tick != Tick(hashes.len() as u64) {
            let case = format!("the history has tick {tick} after tick {}", hashes.len() - 1);
            return findings.add(Promise::Saved, case);
        }
        if Some(&header.previous) != hashes.last() {
            let case = format!("tick {tick} follows another tick {} than the history's", tick - 1);
            findings.add(Promise::OneHash, case);
        }
        let epoch = self.plan.founding.committees.at(tick).epoch();
        if header.epoch != epoch {
            let case = format!("tick {tick} is of epoch {epoch}, and names epoch {}", header.epoch);
            findings.add(Promise::OneHash, case);
        }
        hashes.push(header.state_hash());
        for &extracts::Entry { citizen, action: id, sequence, ref outcome } in receipts {
            if !self.sessions.contains_key(&citizen) {
                continue;
            }
            let mut breach = |case: String| {
                let action = format!("action {id:?}, number {sequence} of citizen {citizen}");
                findings.add(Promise::ExactlyOnce, format!("tick {tick} applies {action}, {case}"));
            };
            if let Some(earlier) = self.numbers_used.insert((citizen, sequence), tick) {
                breach(format!("but tick {earlier} used that number"));
            }
            let Some(action) = self.action_at.get(&id).map(|&at| &mut self.actions[at]) else {
                breach("which it never sent".to_owned());
                continue;
            };
            if matches!(action.kind, Kind::Forged | Kind::Malformed) || tick > action.expiry {
                breach(format!("of kind {:?} and with expiry {}", action.kind, action.expiry));
            }
            action.applied.get_or_insert(Applied::new(tick, outcome));
        }
    }

    pub fn finish(mut self) -> Verdict {
        self.judge_ticks();
        self.judge_skips();
        for action in std::mem::take(&mut self.actions) {
            if let Some(case) = self.wrong_fate(&action) {
                let Tracked { id, citizen, .. } = action;
                let case = format!("action {id:?} of citizen {citizen} {case}");
                let end = Tick(self.verdict.hashes.len() as u64);
                let is_cut_short = action
                    .told
                    .is_none_or(|(fate, _)| matches!(fate, Fate::Rejected(tick) if tick >= end));
                self.verdict.findings.add_case(Promise::ExactlyOnce, case, is_cut_short);
            } else if action.told.is_none() {
                self.verdict.excuses.grant(Excuse::HostileActionWithoutFate);
            }
            self.note_late_fate(&action);
            if action.kind == Kind::Honest {
                self.count_wait(&action);
            }
        }
        // Records that were cut short cover nothing, so the second step will miss them.
        self.verdict.troupes.extend(self.troupe.filter(|_| self.ended));
        self.verdict
    }

    /// A thread reports a stall only after it. Halts and overloads are known in the second step.
    fn judge_skips(&mut self) {
        for &(citizen, before, tick, at_ms) in &self.skips {
            let due_ms = self.plan.founding.boundary_ms(before + 1);
            let explains =
                |stall: &Range<u64>| stall.start < at_ms && due_ms < stall.end + AFTERMATH_MS;
            if self.stalls.iter().any(explains) {
                self.verdict.excuses.grant(Excuse::SkipAfterItsOwnStall);
            } else {
                let skippers = self.verdict.skips.entry((before, tick)).or_default();
                skippers.count += 1;
                skippers.example = citizen;
            }
        }
    }

    fn judge_ticks(&mut self) {
        let Verdict { hashes, findings, .. } = &mut self.verdict;
        let kept = |tick: Tick| hashes.get(tick.0 as usize);
        for (&(tick, state), citizen) in &self.shown {
            let case = format!("citizen {citizen} was shown tick {tick} as {state:?}");
            match kept(tick) {
                Some(hash) if Tag::of(hash) == state => {}
                Some(hash) => findings.add(Promise::CertifiedOnly, format!("{case}, not {hash:?}")),
                None => findings.add_case(
                    Promise::Saved,
                    format!("{case}, and the history lacks it"),
                    true,
                ),
            }
        }
        let mut before = None;
        for (&(tick, state), witness) in &self.observed {
            let case = format!("witness {witness} had a certificate of tick {tick} as {state:?}");
            if before.replace(tick) == Some(tick) {
                findings.add(Promise::OneHash, format!("{case}, and there is another"));
            }
            match kept(tick) {
                Some(hash) if *hash == state => {}
                Some(hash) => {
                    let case = format!("{case}, and the history has {hash:?}");
                    findings.add(Promise::OneHash, case.clone());
                    findings.add(Promise::Saved, case);
                }
                None => findings.add_case(
                    Promise::Saved,
                    format!("{case}, and the history lacks it"),
                    true,
                ),
            }
        }
    }

    fn wrong_fate(&self, action: &Tracked) -> Option<String> {
        let needs_fate = matches!(action.kind, Kind::Honest | Kind::Equivocate);
        match (action.told.map(|(fate, _)| fate), action.applied) {
            (None, applied) => needs_fate.then(|| format!("got no fate; the history: {applied:?}")),
            (Some(Fate::Applied(told)), applied) if Some(told) == applied => None,
            // A history that ends too early has been charged to `saved`.
            (Some(Fate::Applied(told)), None)
                if told.tick.0 as usize >= self.verdict.hashes.len() =>
            {
                None
            }
            (Some(Fate::Rejected(tick)), None) => {
                let used = self.numbers_used.get(&(action.citizen, action.sequence));
                let is_final = tick >= action.expiry || used.is_some_and(|&used| used <= tick);
                (!is_final).then(|| format!("was rejected at tick {tick}, but could still apply"))
            }
            (Some(told), applied) => Some(format!("was told {told:?}; the history: {applied:?}")),
        }
    }

    fn count_wait(&mut self, action: &Tracked) {
        let receipt = match action.told {
            Some((Fate::Applied(applied), at_ms)) if action.applied == Some(applied) => {
                Some((applied, at_ms))
            }
            _ => None,
        };
        let wait_ms = receipt.map(|(_, at_ms)| at_ms.saturating_sub(action.scheduled_ms));
        let due_and_verified_ms =
            receipt.map(|(it, at_ms)| (self.plan.founding.boundary_ms(it.tick), at_ms));
        let second = self.second_at(action.scheduled_ms);
        self.verdict.seconds.entry(second).or_default().add_coarsely(wait_ms);
        let follower = self.plan.workload.follower.map(|_| self.plan.follower_index());
        let line = self.plan.workload.network.kind_of_line(action.citizen);
        let tally = self.tally(action.phase);
        tally.wait_ms.add(wait_ms);
        if let Some(line) = line {
            tally.by_line.entry(line as u32).or_default().add(wait_ms);
        }
        match follower {
            Some(index) if index == usize::from(action.witness) => {
                tally.follower_wait_ms.add(wait_ms)
            }
            Some(_) => tally.direct_wait_ms.add(wait_ms),
            None => {}
        }
        let legs = tally.by_witness.entry(action.witness).or_default();
        legs.wait_ms.add_coarsely(wait_ms);
        if let Some((due_ms, at_ms)) = due_and_verified_ms {
            legs.inclusion_ms.add_coarsely(Some(due_ms.saturating_sub(action.scheduled_ms)));
            legs.delivery_ms.add_coarsely(Some(at_ms.saturating_sub(due_ms)));
        }
        if action.in_crowd {
            tally.crowd_wait_ms.add(wait_ms);
        }
        let Some((applied, at_ms)) = receipt else { return };
        tally.certified += 1;
        tally.changed_state += u64::from(applied.changed_state);
        if let Some(seen) = action.seen_when_sent {
            tally.reply_ticks.add(Some(applied.tick.since(seen)));
        }
        self.happenings(at_ms).receipts += 1;
        if let Some(phase) = self.plan.phase_at(at_ms) {
            self.tally(phase).receipts += 1;
        }
    }
}
