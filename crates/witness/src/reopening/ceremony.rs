//! One witness's part in a reopening: stop, approve, sign, attest up to the base, enter.
//!
//! Disk first: a stop or a signature is shown to peers only once the [`Record`] of it is synced, and
//! ordering has confirmed the stop.

mod describe;

use super::{
    Command, Facts, Record, Refusal, Source, Step, Veto,
    notice::{self, Notice, Stop},
    statement::{Accepted, Member, Reopening, Statement},
};
use crate::{
    attester::{Assembled, Assembly},
    judge::Verdict,
};
use hollowmere_host::time::Instant;
use hollowmere_ordering::Standing;
use hollowmere_protocol::{
    Attestation, Certified, Committee, Domain, Founding, HandoverError, Hash, Header, Tick,
    WitnessId, decode, decode_first, encode,
    keys::{PublicKey, Signature, WitnessKey},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// A peer that has been silent for so long is in no new draft.
const NOTICE_LIFE: Duration = Duration::from_secs(10);
/// Rounds start from the tick that is due, so that they rise even if every disk has forgotten the last.
/// This bound on how far they run ahead keeps a cheat from using up the numbers.
const ROUNDS_AHEAD_MAX: u64 = 1_000_000;

/// Lasts as long as the process.
pub struct Ceremony {
    founding: Arc<Founding>,
    key: WitnessKey,
    /// Random. Nonces follow from it.
    secret: Hash,
    command_count: u64,
    record: Record,
    /// `None` until the disk has been read.
    synced: Option<Record>,
    facts: Facts,
    certified: Certified,
    /// Every one, since even an old one may be of another branch.
    shown_by_operator: Vec<Certified>,
    /// The newest.
    shown_by_peers: Option<Certified>,
    newest: Option<Reopening>,
    /// By key, since a removal gives seats other numbers.
    notices: BTreeMap<PublicKey, (Instant, Notice)>,
    /// Those whose last notice said that a cancel would be refused. Only advice rests on it.
    final_stops: BTreeSet<PublicKey>,
    without: Vec<WitnessId>,
    /// Counts the commands that can release a signature. No signature comes before a later look at the archive.
    look_count: u64,
    /// What was missing or untagged when the operator gave it up.
    given_up_folders: BTreeSet<Source>,
    /// What was unread when the operator gave it up. A waiver covers no other source.
    given_up_unread: BTreeSet<Source>,
    /// Rises with each stop and each signature, so that only a later nonce lets ordering rejoin.
    stop_number: u64,
    round: Option<Round>,
    changed: Option<Change>,
}

#[derive(Default)]
struct Round {
    nonce: Hash,
    /// Set when ordering first confirms the stop.
    number: u64,
    /// The newest certified tick that the operator gives up, or 0 if only uncertified ones.
    waiver: Option<Tick>,
    may_cancel: bool,
    /// The last stop that ordering has confirmed in this round.
    confirmed: Option<u64>,
    approved: Option<Statement>,
    signature: Option<Signature>,
    /// Of the approved statement, and checked.
    signatures: BTreeMap<WitnessId, Signature>,
    /// Made once every member has signed.
    attestations: Option<Vec<Attestation>>,
    /// The members that have sent a false attestation.
    forgers: BTreeSet<PublicKey>,
}

/// The witness must move to this reopening's generation.
#[derive(Clone)]
pub struct Change {
    pub reopening: Reopening,
    /// A member begins a whole log, and is sure. Anybody else is lost until it rejoins.
    pub is_member: bool,
}

fn key_of(committee: &Committee, seat: WitnessId) -> PublicKey {
    committee.cards()[usize::from(seat)].ed25519
}

impl Round {
    fn complete(&self) -> Option<Reopening> {
        let statement = self.approved.clone().filter(|_| self.signature.is_some())?;
        let signatures = statement.members.iter().map(|it| self.signatures.get(&it.seat).copied());
        Some(Reopening { signatures: signatures.collect::<Option<_>>()?, statement })
    }
}

impl Ceremony {
    /// Asks a peer for its [answer](Self::answer).
    pub const REQUEST: &[u8] = &[1];

    pub fn new(founding: Arc<Founding>, key: WitnessKey, secret: Hash) -> Self {
        Self {
            certified: Certified::of_founding(&founding),
            founding,
            key,
            secret,
            command_count: 0,
            record: Record::default(),
            synced: None,
            facts: Facts::default(),
            shown_by_operator: Vec::new(),
            shown_by_peers: None,
            newest: None,
            notices: BTreeMap::new(),
            final_stops: BTreeSet::new(),
            without: Vec::new(),
            look_count: 0,
            given_up_folders: BTreeSet::new(),
            given_up_unread: BTreeSet::new(),
            stop_number: 0,
            round: None,
            changed: None,
        }
    }

    pub fn has_read_disk(&self) -> bool {
        self.synced.is_some()
    }

    /// `is_old` if a later record than this one was written.
    pub fn handle_read(&mut self, record: Record, is_old: bool) {
        self.newest = record.reopenings.last().cloned();
        self.record = Record { is_old: record.is_old || is_old, ..record };
        // That verdict alone is not written, or the mark would tell against the true disk if it returned.
        self.synced = Some(self.record.clone());
        if self.record.is_stopped {
            self.stop(None);
        }
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    /// The caller syncs this, and then calls [`Self::handle_synced`].
    pub fn unsynced(&self) -> Option<Record> {
        (self.synced.as_ref() != Some(&self.record)).then(|| self.record.clone())
    }

    pub fn handle_synced(&mut self, record: Record) {
        self.synced = Some(record);
    }

    /// The stop that ordering must obey.
    pub fn stop_number(&self) -> Option<u64> {
        self.round.as_ref().map(|_| self.stop_number)
    }

    pub fn given_up_folders(&self) -> BTreeSet<Source> {
        self.given_up_folders.clone()
    }

    /// Rises whenever the caller must look at the archive again.
    pub fn look_count(&self) -> u64 {
        self.look_count
    }

    /// The ticks that may be passed without their records, oldest first.
    pub fn holes(&self) -> &[Tick] {
        let approved = self.round.as_ref().and_then(|round| round.approved.as_ref());
        approved.or(self.record.running()).map_or(&[], |statement| &statement.holes)
    }

    /// While the witness is stopped: the newest certificate that anybody has shown.
    pub fn certified(&self) -> Option<Certified> {
        self.round.as_ref().map(|_| self.certified.clone())
    }

    /// Whether a reopening is under way, so that every peer's notice is wanted.
    pub fn is_under_way(&self, stands_still: bool) -> bool {
        self.round.is_some()
            || stands_still && self.notices.values().any(|(_, notice)| notice.stop.is_some())
            || self.unproven().is_some()
    }

    /// The running generation, until it has certified a tick of its own.
    fn unproven(&self) -> Option<&Statement> {
        self.record.running().filter(|statement| self.facts.certified <= statement.base)
    }

    /// The committee of the first uncertified tick.
    fn committee(&self) -> &Arc<Committee> {
        self.founding.committees.at(self.certified.tick().next())
    }

    fn seat(&self) -> Option<WitnessId> {
        self.founding.committees.seat_of(&self.key.ed25519().public())
    }

    /// Such a newcomer can be no member. Nor would its stop end when the world moves on, since that
    /// takes a nonce in its lane. So it would be missing from the quorum when its seat begins.
    fn awaits_its_seat(&self) -> bool {
        let (committees, key) = (&self.founding.committees, self.key.ed25519().public());
        let first = committees.iter().find(|it| it.witness_with(&key).is_some());
        let is_newest = |it: &&Arc<Committee>| it.epoch() == committees.newest().epoch();
        first.filter(is_newest).is_some_and(|it| self.facts.certified.next() < it.first_tick())
    }

    /// A removal can give the own seat another number in a later epoch.
    fn seat_in(&self, statement: &Statement) -> Option<WitnessId> {
        self.founding.committees.of(statement.epoch)?.witness_with(&self.key.ed25519().public())
    }

    fn draw(&self, purpose: &str) -> Hash {
        let seed = (self.secret, purpose, self.command_count);
        Domain::named("hollowmere/reopening/nonce").hash_encoded(&seed)
    }

    pub fn handle_command(&mut self, command: Command) -> Result<(), Refusal> {
        self.command_count += 1;
        self.synced.as_ref().ok_or(Refusal::Opening)?;
        self.seat().ok_or(Refusal::NoSeat)?;
        match command {
            Command::Stop { .. } | Command::Waive(_) if self.awaits_its_seat() => {
                return Err(Refusal::SeatNotBegun);
            }
            Command::Stop { waive } => self.stop(waive.then_some(Tick(0))),
            Command::Waive(tick) => self.stop(Some(tick)),
            Command::Without(seats) => self.without = seats,
            Command::Show(certificate) => self.show(certificate.verify(&self.founding)?),
            Command::ShowHandover(bytes) => {
                self.founding.learn(decode(&bytes).map_err(|_| HandoverError::Invalid)?)?;
            }
            Command::GiveUpFolders => self.give_up_folders()?,
            Command::Approve { hash, accepted } => self.approve(hash, accepted)?,
            Command::Cancel if self.round.as_ref().ok_or(Refusal::NotStopped)?.may_cancel => {
                self.end_stop();
            }
            Command::Cancel => return Err(Refusal::MayHaveSigned),
        }
        Ok(())
    }

    /// Gives up what `status` names: the unread sources, or else the missing and untagged folders.
    fn give_up_folders(&mut self) -> Result<(), Refusal> {
        let Verdict { unread, missing, untagged, .. } = &self.facts.verdict;
        let names_unread = matches!(self.view().step, Step::Vetoed(Veto::Unread(_)));
        if names_unread && !unread.is_subset(&self.given_up_unread) {
            self.given_up_unread.extend(unread);
        } else if !missing.is_empty() || !untagged.is_empty() {
            self.given_up_folders.extend(missing.iter().chain(untagged));
        } else {
            return Err(Refusal::NothingMissing);
        }
        self.look_count += 1;
        Ok(())
    }

    fn stop(&mut self, waiver: Option<Tick>) {
        let may_cancel = self.round.as_ref().map_or(!self.record.is_stopped, |it| it.may_cancel);
        let nonce = self.draw("stop");
        self.round = Some(Round { nonce, waiver, may_cancel, ..Round::default() });
        self.stop_number += 1;
        self.look_count += 1;
        self.record.is_stopped = true;
    }

    fn end_stop(&mut self) {
        self.round = None;
        self.without.clear();
        self.record.is_stopped = false;
    }

    fn approve(&mut self, hash: Hash, accepted: Accepted) -> Result<(), Refusal> {
        let round = self.round.as_ref().ok_or(Refusal::NotStopped)?;
        if round.approved.as_ref().is_some_and(|approved| approved.hash() == hash) {
            return Ok(());
        }
        if round.signature.is_some() {
            return Err(Refusal::SignedAnother);
        }
        let of_peers = self.peer_stops().filter_map(|(_, stop)| stop.approved.clone());
        let statement = self.draft().into_iter().chain(of_peers).find(|it| it.hash() == hash);
        let statement = statement.ok_or(Refusal::UnknownDraft)?;
        let committee = statement.committee(&self.founding).ok_or(Refusal::UnknownDraft)?;
        let risks = statement.risks(committee);
        if !accepted.covers(risks) {
            return Err(Refusal::Risks(risks));
        }
        let round = self.round.as_mut().expect("it was checked above");
        (round.approved, round.signatures) = (Some(statement), BTreeMap::new());
        self.look_count += 1;
        Ok(())
    }

    /// The caller compares each with its disks, and keeps it there unless they have a later one.
    pub fn shown(&self) -> Vec<Certified> {
        self.shown_by_operator.iter().chain(&self.shown_by_peers).cloned().collect()
    }

    fn show(&mut self, certified: Certified) {
        self.learn(certified.clone());
        if self.shown_by_operator.iter().all(|it| it.header != certified.header) {
            self.shown_by_operator.push(certified);
        }
    }

    fn learn(&mut self, certified: Certified) {
        self.facts.certified = self.facts.certified.max(certified.tick());
        if certified.tick() > self.certified.tick() {
            self.certified = certified;
        }
    }

    /// A peer's answer costs at most one certificate's check, and one reopening's.
    pub fn handle_notice(&mut self, from: PublicKey, bytes: &[u8], now: Instant) {
        let mut rest = if bytes.len() <= Notice::BYTES_MAX { bytes } else { &[] };
        let Ok(mut notice) = decode_first::<Notice>(&mut rest) else { return };
        match rest {
            [] | [0] => self.final_stops.remove(&from),
            [1] => self.final_stops.insert(from),
            _ => return,
        };
        if (self.round.is_some() || notice.stop.is_some() && self.awaits_its_seat())
            && notice.certificate.header.tick > self.certified.tick()
            && let Ok(certified) = notice.certificate.clone().verify(&self.founding)
        {
            self.learn(certified.clone());
            self.shown_by_peers = Some(certified);
        }
        if let Some(reopening) = notice.reopening.take() {
            self.handle_reopening(reopening);
        }
        if let Some(Round { approved: Some(statement), signatures, .. }) = &mut self.round
            && let Some(signature) = notice.stop.as_ref().and_then(|stop| stop.signature)
            && let Some(committee) = statement.committee(&self.founding)
            && let Some(seat) = committee.witness_with(&from)
            && !signatures.contains_key(&seat)
            && statement.is_signed_by(committee, seat, &signature)
        {
            signatures.insert(seat, signature);
        }
        self.notices.insert(from, (now, notice));
    }

    fn handle_reopening(&mut self, reopening: Reopening) {
        let statement = &reopening.statement;
        let is_newer = self.newest.as_ref().is_none_or(|it| statement.rank() > it.statement.rank());
        let awaits = |round: &&mut Round| {
            round.approved.as_ref() == Some(statement) && round.attestations.is_none()
        };
        let round = self.round.as_mut().filter(awaits);
        if !is_newer && round.is_none() || !reopening.is_valid(&self.founding) {
            return;
        }
        if let Some(round) = round {
            let seats = statement.members.iter().map(|member| member.seat);
            round.signatures = seats.zip(reopening.signatures.iter().copied()).collect();
        }
        if is_newer {
            self.newest = Some(reopening);
        }
    }

    /// Does all that the notices and these facts allow.
    pub fn poll(&mut self, facts: Facts, now: Instant) {
        self.facts = Facts { certified: facts.certified.max(self.facts.certified), ..facts };
        for certified in [self.facts.state.clone(), self.facts.newest.clone()].into_iter().flatten()
        {
            self.learn(certified);
        }
        self.facts.drop_branch_against(&self.certified.header);
        self.notices.retain(|_, (heard_at, _)| now - *heard_at < NOTICE_LIFE);
        self.record.is_old &= !self.facts.has_rejoined;
        if self.facts.has_rejoined {
            (self.given_up_folders, self.given_up_unread) = Default::default();
        }
        let number = self.facts.due.0.max(self.last_round() + 1);
        let is_vetoed = self.round.as_ref().is_some_and(|round| {
            round.approved.as_ref().is_some_and(|it| self.binding_facts(round).owed() > it.base)
        });
        let Some(round) = &mut self.round else { return };
        if self.facts.stopped == Some(self.stop_number) {
            // Ordering may have rejoined between the signature and the stop that follows it.
            if round.signature.is_some() && round.confirmed != self.facts.stopped && is_vetoed {
                return self.stop(None);
            }
            if round.confirmed.replace(self.stop_number).is_none() {
                round.number = number;
            }
            self.poll_sign();
            self.poll_attest();
        } else if self.facts.has_rejoined && round.confirmed == Some(self.stop_number) {
            tracing::info!("the world has moved without a reopening, so this witness goes on");
            self.end_stop();
        }
    }

    fn poll_sign(&mut self) {
        let Some(round @ Round { approved: Some(statement), signature: None, .. }) = &self.round
        else {
            return;
        };
        let has_looked = self.facts.look_count.is_none_or(|count| count >= self.look_count);
        if has_looked && self.check(round, statement).is_ok() {
            tracing::warn!(hash = %statement.hash(), base = statement.base.0, "signing a reopening");
            self.record.round = statement.round;
            self.record.base = Some((statement.base, statement.base_hash));
            self.stop_number += 1;
            let signature = statement.sign(&self.key);
            let round = self.round.as_mut().expect("it was matched above");
            (round.signature, round.may_cancel) = (Some(signature), false);
        }
    }

    fn poll_attest(&mut self) {
        let seat = self.round.as_ref().and_then(|round| self.seat_in(round.approved.as_ref()?));
        let (Some(signature), Some(seat)) = (self.signature(), seat) else { return };
        let Some(round) = self.round.as_mut().filter(|it| it.attestations.is_none()) else {
            return;
        };
        round.signatures.insert(seat, signature);
        let Some(reopening) = round.complete() else { return };
        let Statement { base, base_hash, .. } = reopening.statement;
        let headers = self.facts.executed.iter().filter(|header| header.tick <= base);
        // Each hash covers the one before it, so all of these lead to the signed base.
        if headers.clone().any(|header| header.state_hash() == base_hash) {
            let attest = |it: &Header| {
                Attestation::sign(&self.founding, &self.key, it.tick, it.state_hash())
            };
            round.attestations = Some(headers.map(attest).collect());
        }
        if self.newest.as_ref().is_none_or(|it| reopening.statement.rank() > it.statement.rank()) {
            self.newest = Some(reopening);
        }
    }

    /// This witness's signature, once it may leave.
    fn signature(&self) -> Option<Signature> {
        let round = self.round.as_ref().filter(|it| it.confirmed == Some(self.stop_number))?;
        round.signature.filter(|_| self.synced.as_ref() == Some(&self.record))
    }

    /// The facts, with what the record adds and without what the operator has waived.
    fn binding_facts(&self, round: &Round) -> Facts {
        let mut facts = self.facts.clone();
        facts.attested.extend(self.record.base);
        if let Some(waived) = round.waiver {
            let Verdict { noted, marked, unread, .. } = &mut facts.verdict;
            (facts.attested, *marked) = (Vec::new(), Tick(0));
            *noted = if *noted > waived { *noted } else { Tick(0) };
            unread.retain(|source| !self.given_up_unread.contains(source));
        }
        facts
    }

    fn check(&self, round: &Round, statement: &Statement) -> Result<(), Veto> {
        let (seat, own) = self.own_stop().ok_or(Veto::Outdated)?;
        let is_true = |it: &Member| it.nonce == own.nonce && it.is_counted <= own.is_counted;
        if statement.epoch != own.epoch
            || !statement.member(seat).is_some_and(is_true)
            || !(self.last_round() + 1..=self.round_max()).contains(&statement.round)
        {
            return Err(Veto::Outdated);
        }
        self.binding_facts(round).check_base(statement.base, statement.base_hash)
    }

    fn last_round(&self) -> u64 {
        self.record.round.max(self.record.running().map_or(0, |statement| statement.round))
    }

    fn round_max(&self) -> u64 {
        self.facts.due.0.saturating_add(ROUNDS_AHEAD_MAX).max(self.last_round() + 1)
    }

    fn own_stop(&self) -> Option<(WitnessId, Stop)> {
        let round = self.round.as_ref().filter(|round| round.confirmed.is_some())?;
        self.synced.as_ref().filter(|synced| synced.is_stopped)?;
        let seat = self.committee().witness_with(&self.key.ed25519().public())?;
        let facts = self.binding_facts(round);
        let reached = facts.executed.iter().rfind(|header| header.tick <= facts.owed());
        // Ticks that lead from this state to the base are certified again, so they are no holes.
        let mut held = facts.held.clone();
        if reached.is_some_and(|header| header.tick >= self.certified.tick()) {
            held.extend(facts.executed.iter().map(|header| header.tick));
        }
        let stop = Stop {
            epoch: self.committee().epoch(),
            nonce: round.nonce,
            is_counted: facts.standing.is_counted()
                && round.waiver.is_none()
                && !self.record.bars(|statement| self.seat_in(statement), facts.certified),
            round: round.number,
            reaches: reached.map(|header| (header.tick, header.state_hash())),
            state: facts.state.as_ref().map_or(Tick(0), Certified::tick),
            held,
            approved: round.approved.clone(),
            signature: self.signature(),
            attestations: round.attestations.clone().unwrap_or_default(),
        };
        Some((seat, stop))
    }

    fn peer_stops(&self) -> impl Iterator<Item = (PublicKey, &Stop)> {
        self.notices.iter().filter_map(|(&key, (_, notice))| Some((key, notice.stop.as_ref()?)))
    }

    fn stops<'a>(&'a self, own: &'a Option<(WitnessId, Stop)>) -> BTreeMap<WitnessId, &'a Stop> {
        let (committee, round_max) = (self.committee(), self.round_max());
        let seated = |(key, stop)| Some((committee.witness_with(&key)?, stop));
        let own = own.iter().map(|(seat, stop)| (*seat, stop));
        let all = self.peer_stops().filter_map(seated).chain(own);
        all.filter(|(_, stop)| stop.epoch == committee.epoch() && stop.round <= round_max).collect()
    }

    fn draft(&self) -> Option<Statement> {
        let own = Some(self.own_stop()?);
        let mut stops = self.stops(&own);
        stops.retain(|seat, _| !self.without.contains(seat));
        notice::draft(self.committee(), &self.certified.header, &stops)
    }

    pub fn notice(&self) -> Vec<u8> {
        let entered = self.record.running().filter(|_| self.facts.standing > Standing::Lost);
        encode(&Notice {
            certificate: self.certified.certificate().clone(),
            reopening: self.newest.clone(),
            entered: entered.map(Statement::hash),
            stop: self.own_stop().map(|(_, stop)| stop),
        })
    }

    /// The notice, and a byte that says whether the stop is final. An empty request asks for the notice alone.
    pub fn answer(&self, request: &[u8]) -> Vec<u8> {
        let addition = (!request.is_empty()).then_some(u8::from(self.is_stop_final()));
        self.notice().into_iter().chain(addition).collect()
    }

    fn is_stop_final(&self) -> bool {
        self.round.as_ref().is_some_and(|round| !round.may_cancel)
    }

    /// The ticks up to the base that a quorum of members has attested.
    pub fn assemblies(&self) -> Vec<Assembly> {
        let own = self.own_stop().filter(|(_, stop)| !stop.attestations.is_empty());
        let (Some((_, own)), Some(round)) = (&own, &self.round) else { return Vec::new() };
        let assembly = |header: &Header| {
            let (hash, committee) = (header.state_hash(), self.founding.committees.at(header.tick));
            let own_key = self.key.ed25519().public();
            committee.witness_with(&own_key)?;
            let share = |(key, stop): (PublicKey, &Stop)| {
                let is_it = |it: &&Attestation| (it.tick, it.state_hash) == (header.tick, hash);
                let seat =
                    committee.witness_with(&key).filter(|_| !round.forgers.contains(&key))?;
                Some((seat, *stop.attestations.iter().find(is_it)?))
            };
            let stops = self.peer_stops().chain([(own_key, own)]);
            let shares = Vec::from_iter(stops.filter_map(share));
            (shares.len() >= committee.quorum()).then(|| Assembly::of(*header, shares))
        };
        self.facts.executed.iter().filter_map(assembly).collect()
    }

    pub fn handle_assembled(&mut self, assembled: &Assembled) {
        if let Some(round) = &mut self.round {
            let committee = self.founding.committees.at(assembled.tick);
            round.forgers.extend(assembled.false_signers().map(|seat| key_of(committee, seat)));
        }
    }

    /// A member moves once it has saved the base. Anybody else waits for a later certificate, since the
    /// batches in its log may be needed until honest witnesses have saved the base.
    pub fn change(&self) -> Option<Change> {
        if let Some(reopening) = self.signature().and(self.round.as_ref()).and_then(Round::complete)
        {
            let Statement { base, base_hash, .. } = reopening.statement;
            let is_there = |saved: Header| saved.tick > base || saved.state_hash() == base_hash;
            if self.facts.saved.is_some_and(is_there) {
                return Some(Change { reopening, is_member: true });
            }
        }
        let newest = self.newest.as_ref()?;
        (Some(newest.statement.rank()) > self.record.running().map(Statement::rank)
            && !self.record.reopenings.contains(newest)
            && self.facts.certified > newest.statement.base)
            .then(|| Change { reopening: newest.clone(), is_member: false })
    }

    /// The old generation's ordering has ended, and a member's new log is on the disk.
    pub fn handle_changed(&mut self, change: Change) {
        // A reopening of an earlier epoch replaces neither the log nor the ordering that was stopped.
        let reached = self.record.base.map_or(Tick(0), |it| it.0).max(self.facts.certified);
        let in_office = self.founding.committees.at(reached.next()).epoch();
        if change.is_member || change.reopening.statement.epoch >= in_office {
            self.end_stop();
            self.record.is_old = false;
        }
        self.record.reopenings.push(change.reopening.clone());
        self.changed = Some(change);
    }

    /// The key made that change before, on another disk. This record stays old, and the mark as it is.
    pub fn handle_repeated_change(&mut self) {
        (self.record.is_old, self.changed) = (true, None);
    }

    /// The last change, until the mark and the log of attestations have forgotten the old generation.
    pub fn changed(&self) -> Option<&Change> {
        self.changed.as_ref()
    }

    pub fn handle_forgotten(&mut self) {
        self.changed = None;
    }
}
