//! One call of a game. Answers are leaked, since the engine forgets all memory once it has read them.

#![allow(unsafe_code)]

use crate::{
    abi::{Answer, Head, INLINE_BYTES_MAX, RawCall, RawHint, entry, flag, subject},
    ledger::{Chunk, Imports, on_panic, span, take},
};
use hollowmere_game::{Applied, Call, Context, Entity, Game, Subject, Waiting};
use std::{
    mem::{ManuallyDrop, MaybeUninit},
    slice,
};
use zerocopy::IntoBytes;

/// In one piece, so that a call writes to few places.
#[repr(C)]
struct Inbox {
    head: Head,
    inline: [u8; INLINE_BYTES_MAX],
    reads: MaybeUninit<Chunk>,
}

#[unsafe(export_name = "inbox")]
static mut INBOX: MaybeUninit<Inbox> = MaybeUninit::uninit();

/// Returns the address of the answer.
///
/// # Safety
///
/// The engine must have filled the inbox, and an instance may call this only once.
#[inline(always)]
pub unsafe fn run(game: &impl Game, entry: u32) -> u32 {
    std::panic::set_hook(Box::new(on_panic));
    let inbox = (&raw mut INBOX).cast::<Inbox>();
    // SAFETY: nothing else refers to the inbox. The engine supplies as many bytes as the head says,
    // and the parameters are text.
    let (head, reads, params, input) = unsafe {
        let head = &(*inbox).head;
        let length = (head.params_length + head.input_length) as usize;
        let mut at = (&raw mut (*inbox).inline).cast::<u8>();
        if length > INLINE_BYTES_MAX {
            at = ManuallyDrop::new(Vec::with_capacity(length)).as_mut_ptr();
            take(at);
        }
        let (params, input) = slice::from_raw_parts(at, length).split_at(head.params_length as _);
        (head, &mut (*inbox).reads, str::from_utf8_unchecked(params), input)
    };
    let world = head.world();
    let context = &head.context(&world, params);
    let ledger = &mut *ManuallyDrop::new(Imports::new(reads));
    let answer = match entry {
        entry::APPLY => {
            let call = Call { citizen: head.id, sequence: head.number, verb: input };
            applied(game.apply(context, &call, ledger))
        }
        entry::HINTS => hints(game, context, input),
        _ => rarely(game, entry, (head, context), input, ledger),
    };
    // SAFETY: the head is no longer used, and is larger than an answer.
    unsafe { inbox.cast::<Answer>().write(answer) };
    inbox.addr() as u32
}

fn answer(bytes: &'static [u8]) -> Answer {
    Answer { bytes: span(bytes), ..Answer::default() }
}

fn applied(Applied { outcome, has_earned, settle }: Applied) -> Answer {
    let flags = if has_earned { flag::HAS_EARNED } else { 0 } | settle.map_or(0, |_| flag::SETTLES);
    Answer { word: settle.unwrap_or(0), flags, ..answer(outcome.leak()) }
}

#[inline(never)]
fn hints(game: &impl Game, context: &Context, input: &[u8]) -> Answer {
    let mut hints = Vec::with_capacity(input.len() / size_of::<RawCall>());
    for (call, _) in RawCall::all(input) {
        hints.push(RawHint::new(game.reads(context, &call), game.may_settle(context, &call)));
    }
    answer(hints.leak().as_bytes())
}

#[inline(never)]
fn rarely(
    game: &impl Game,
    entry: u32,
    (&Head { id, number, .. }, context): (&Head, &Context),
    input: &[u8],
    ledger: &mut Imports,
) -> Answer {
    let text = || str::from_utf8(input).expect("the input is text");
    match entry {
        entry::ABOUT => return about(game),
        entry::CHECK => {
            let Err(why) = game.check(context) else { return Answer::default() };
            return Answer { word: 1, ..answer(why.as_bytes()) };
        }
        entry::MAY_JOIN | entry::JOIN if !game.may_join(context, id, text(), ledger) => {
            return Answer { flags: flag::REFUSES_JOIN, ..Answer::default() };
        }
        entry::MAY_JOIN => {}
        entry::JOIN => return answer(game.join(context, id, text(), ledger).leak()),
        entry::SETTLE => return settle(game, context, id, input, ledger),
        entry::DESCRIBE => return describe(game, context, id, input).unwrap_or_default(),
        entry::PARSE_VERB => {
            return match game.parse_verb(context, text()) {
                Ok(verb) => answer(verb.leak()),
                Err(why) => Answer { word: 1, ..answer(why.into_bytes().leak()) },
            };
        }
        entry::FIRST => game.first(context, id, ledger),
        entry::WAKE => game.wake(context, id, ledger),
        entry::MIGRATE => game.migrate(context, number as u32, id, ledger),
        _ => panic!("there is no entry {entry}"),
    }
    Answer::default()
}

fn about(game: &impl Game) -> Answer {
    let (name, newest) = (game.name(), game.version_newest());
    let mut bytes = vec![name.len().try_into().expect("the game's name is too long")];
    bytes.extend(name.bytes());
    bytes.extend((1..=newest).filter(|&it| game.migrates(it)).flat_map(u32::to_le_bytes));
    Answer { word: newest, ..answer(bytes.leak()) }
}

#[inline(never)]
fn settle(
    game: &impl Game,
    context: &Context,
    id: u32,
    input: &[u8],
    ledger: &mut Imports,
) -> Answer {
    let mut waiting = Vec::with_capacity(RawCall::all(input).count());
    for (place, (call, outcome)) in (0..).zip(RawCall::all(input)) {
        waiting.push(Waiting { place, call, outcome: outcome.into() });
    }
    let waiting = waiting.leak();
    game.settle(context, id, waiting, ledger);
    waiting.sort_by_key(|it| it.place);
    let mut outcomes = Vec::with_capacity(waiting.iter().map(|it| 4 + it.outcome.len()).sum());
    for Waiting { outcome, .. } in waiting {
        outcomes.extend_from_slice(&(outcome.len() as u32).to_le_bytes());
        outcomes.extend_from_slice(outcome);
    }
    answer(outcomes.leak())
}

#[inline(never)]
fn describe(game: &impl Game, context: &Context, kind: u32, input: &[u8]) -> Option<Answer> {
    let subject = match kind {
        subject::VERB => Subject::Verb(input),
        subject::OUTCOME => Subject::Outcome(input),
        subject::ENTITY => Subject::Entity(&Entity::of_record(input)?),
        subject::SIGHT => Subject::Sight(input),
        subject::PAGE => Subject::Page(input),
        _ => return None,
    };
    Some(answer(serde_json::to_vec(&game.describe(context, subject)?).ok()?.leak()))
}
