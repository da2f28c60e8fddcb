//! Each call of the rules, as a call of the module.

use crate::{
    Module, imports,
    instance::{Request, Stop},
};
use hollowmere_game::{Applied, Call, Context, OUTCOME_BYTES_MAX, Subject, Waiting};
use hollowmere_guest::abi::{Answer, Head, RawCall, RawHint, entry, flag, subject};
use hollowmere_state::{
    CallLedger, Described, Discipline, Ending, Entry, Hint, OutOfFuel, Rules, Spares, fuel,
};
use std::borrow::Cow;
use zerocopy::FromBytes;

const CHECK_FUEL: u64 = 1024 * fuel::PER_UNIT;
const PARSE_FUEL: u64 = 256 * fuel::PER_UNIT;
/// A module can answer with text that cost it no fuel, and which the engine must then read.
const DESCRIPTION_BYTES_PER_UNIT: usize = 4 << 10;
const COMPLAINT_BYTES_MAX: usize = 1024;
/// For each action. A call for hints has one unit more.
const HINT_FUEL: u64 = fuel::PER_UNIT / 16;
/// A call for hints takes actions until it has so many bytes, which fit a memory that has not grown.
const HINT_INPUT_BYTES: usize = 7 << 10;

impl<'a> Request<'a> {
    #[inline]
    fn new(entry: u32, context: &Context<'a>, (id, number): (u32, u64), input: &'a [u8]) -> Self {
        Self { entry, head: Head::new(context, id, number), params: context.params, input }
    }
}

impl Module {
    /// See [`hollowmere_game::Game::parse_verb`]. No tick asks this.
    pub fn parse_verb(&self, context: &Context, json: &str) -> Result<Vec<u8>, String> {
        let request = Request::new(entry::PARSE_VERB, context, (0, 0), json.as_bytes());
        let parsed = self.compiled.call(request, &mut { PARSE_FUEL }, unless_complaint);
        parsed.map_err(|stop| format!("the game failed to read it: {stop}"))?
    }
}

fn unless_complaint(answer: Answer, bytes: &[u8]) -> Result<Vec<u8>, String> {
    let bytes = cut(bytes, COMPLAINT_BYTES_MAX);
    if answer.word == 0 { Ok(bytes.into()) } else { Err(String::from_utf8_lossy(bytes).into()) }
}

impl Rules for Module {
    fn call(
        &self,
        context: &Context,
        entry: &mut Entry,
        ledger: &mut dyn CallLedger,
        fuel: &mut u64,
    ) -> Ending {
        let (number, about, input): (_, _, Cow<[u8]>) = match *entry {
            Entry::Apply(call) => (entry::APPLY, (call.citizen, call.sequence), call.verb.into()),
            Entry::MayJoin(call, name) => {
                (entry::MAY_JOIN, (call.citizen, 0), name.as_bytes().into())
            }
            Entry::Join(call, name) => (entry::JOIN, (call.citizen, 0), name.as_bytes().into()),
            Entry::First(id) => (entry::FIRST, (id, 0), Cow::default()),
            Entry::Wake(id) => (entry::WAKE, (id, 0), Cow::default()),
            Entry::Migrate { version, id } => {
                (entry::MIGRATE, (id, version.into()), Cow::default())
            }
            Entry::Settle(id, ref waiting) => {
                let mut list = Vec::with_capacity(64 * waiting.len());
                waiting.iter().for_each(|it| RawCall::push(&mut list, &it.call, &it.outcome));
                (entry::SETTLE, (id, 0), list.into())
            }
        };
        let request = Request::new(number, context, about, &input);
        let spare = Spares::buffer(ledger.spares());
        let read = |answer, bytes: &[u8]| ending(entry, answer, bytes, spare);
        match imports::lend(ledger, || self.compiled.call(request, fuel, read)) {
            Ok(ending) => ending,
            Err(Stop::OutOfFuel) => Ending::OutOfFuel,
            Err(stop) => Ending::Trapped(format!(": {stop}")),
        }
    }

    /// A call that fails leaves all its actions without hints.
    fn hint(&self, context: &Context, mut calls: &[Call], mut hints: &mut [Hint]) {
        let mut list = Vec::with_capacity(32 * calls.len().min(256));
        while !calls.is_empty() {
            list.clear();
            let mut count = 0;
            while list.len() < HINT_INPUT_BYTES
                && let Some(call) = calls.split_off_first()
            {
                RawCall::push(&mut list, call, &[]);
                count += 1;
            }
            let hints = hints.split_off_mut(..count).expect("each call has a hint");
            let request = Request::new(entry::HINTS, context, (0, 0), &list);
            let fuel = &mut (fuel::PER_UNIT + count as u64 * HINT_FUEL);
            let _ = self.compiled.call(request, fuel, |_, bytes| {
                let raws = bytes.chunks(size_of::<RawHint>()).flat_map(RawHint::read_from_bytes);
                hints.iter_mut().zip(raws).for_each(|(old, raw)| *old = hint(raw));
            });
        }
    }

    fn describe(&self, context: &Context, subject: Subject, units: u32) -> Described {
        let (kind, input) = match subject {
            Subject::Verb(bytes) => (subject::VERB, bytes),
            Subject::Outcome(bytes) => (subject::OUTCOME, bytes),
            Subject::Entity(entity) => (subject::ENTITY, &entity.begin_record(0)[..]),
            Subject::Sight(bytes) => (subject::SIGHT, bytes),
            Subject::Page(bytes) => (subject::PAGE, bytes),
        };
        let request = Request::new(entry::DESCRIBE, context, (kind, 0), input);
        let read = |_, json: &[u8]| {
            let fits = json.len() <= units as usize * DESCRIPTION_BYTES_PER_UNIT;
            fits.then(|| serde_json::from_slice(json).ok()).ok_or(OutOfFuel)
        };
        match self.compiled.call(request, &mut (u64::from(units) * fuel::PER_UNIT), read) {
            Ok(described) => described,
            Err(Stop::OutOfFuel) => Err(OutOfFuel),
            Err(_) => Ok(None),
        }
    }

    fn check(&self, context: &Context) -> Result<(), String> {
        let request = Request::new(entry::CHECK, context, (0, 0), &[]);
        let read = |answer, why: &[u8]| unless_complaint(answer, why).map(drop);
        let checked = self.compiled.call(request, &mut { CHECK_FUEL }, read);
        checked.map_err(|stop| format!("the game's check of the parameters failed: {stop}"))?
    }

    fn discipline(&self, _: u32) -> Discipline {
        Discipline::Metered
    }

    fn migrates(&self, version: u32) -> bool {
        self.about.migrations.binary_search(&version).is_ok()
    }
}

#[inline]
fn ending(entry: &mut Entry, answer: Answer, bytes: &[u8], spare: Vec<u8>) -> Ending {
    let Answer { word, flags, .. } = answer;
    let mut applied = Applied { outcome: spare, ..Applied::default() };
    match entry {
        Entry::Apply(_) => {
            applied.outcome.extend_from_slice(outcome(bytes));
            applied.has_earned = flags & flag::HAS_EARNED != 0;
            applied.settle = (flags & flag::SETTLES != 0).then_some(word);
        }
        Entry::MayJoin(..) | Entry::Join(..) if flags & flag::REFUSES_JOIN != 0 => {
            return Ending::Refused;
        }
        Entry::Join(..) => applied.outcome.extend_from_slice(outcome(bytes)),
        Entry::Settle(_, waiting) => {
            if read_outcomes(waiting, bytes).is_none() {
                return Ending::Trapped(": it answered with too few outcomes".into());
            }
        }
        Entry::MayJoin(..) | Entry::First(_) | Entry::Wake(_) | Entry::Migrate { .. } => {}
    }
    Ending::Done(applied)
}

fn read_outcomes(waiting: &mut [Waiting], mut list: &[u8]) -> Option<()> {
    waiting.iter_mut().try_for_each(|waiting| {
        let length = u32::from_le_bytes(*list.split_off(..4)?.first_chunk()?);
        outcome(list.split_off(..length as usize)?).clone_into(&mut waiting.outcome);
        Some(())
    })
}

/// One byte too many breaks the limit as well as a million.
fn outcome(bytes: &[u8]) -> &[u8] {
    cut(bytes, OUTCOME_BYTES_MAX + 1)
}

fn cut(bytes: &[u8], length_max: usize) -> &[u8] {
    &bytes[..bytes.len().min(length_max)]
}

fn hint(raw: RawHint) -> Hint {
    let (reads, may_settle) = raw.open();
    Hint { reads, may_settle }
}
