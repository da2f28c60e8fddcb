//! All that a module can call. A bad address ends its call, as any trap does.

use crate::{cards::Marked, instance::Stop, rewrite};
use hollowmere_game::{Entity, PAGE_BYTES_MAX};
use hollowmere_guest::abi::{NONE, RawEntity, Span, area_of, entry};
use hollowmere_state::CallLedger;
use wasmparser::{
    FuncType,
    ValType::{I32, I64},
};
use wasmtime::{Engine, Linker, Memory, ResourceLimiter, Result};
use zerocopy::{FromBytes, IntoBytes};

/// This name fixes the costs and the limits. Others need another name, and both must then be kept.
pub const MODULE: &str = "hollowmere1";
/// What `fail` keeps of its text, which may quote a player.
const FAILURE_BYTES_MAX: usize = 300;

type Caller<'a> = wasmtime::Caller<'a, Host>;

scoped_tls_hkt::scoped_thread_local! {
    /// A store cannot hold a borrow. No call leaves its thread, so the thread holds the call's ledger.
    static mut LEDGER: for<'a> &'a mut (dyn CallLedger + 'a)
}

/// What the imports keep for one instance.
#[derive(Default)]
pub struct Host {
    pub memory: Option<Memory>,
    /// That of the running call.
    pub entry: u32,
    /// What `take` copies.
    pub pending: Vec<u8>,
    /// Where the engine has written in the module's memory.
    pub written: Marked,
    /// How far the native stack reached when a call was last stopped.
    pub stopped_at: usize,
}

impl ResourceLimiter for Host {
    /// Beyond its maximum a module gets -1, on every machine.
    fn memory_growing(&mut self, _: usize, wanted: usize, maximum: Option<usize>) -> Result<bool> {
        Ok(maximum.is_none_or(|it| wanted <= it))
    }

    /// By default, a machine that is short of memory would give -1 too.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> Result<()> {
        Err(error)
    }

    fn table_growing(&mut self, _: usize, _: usize, _: Option<usize>) -> Result<bool> {
        Ok(true)
    }
}

impl Host {
    /// The only way in which the engine writes to a module's memory.
    #[inline]
    pub fn room<'a>(
        &mut self,
        memory: &'a mut [u8],
        at: u32,
        length: usize,
    ) -> Result<&'a mut [u8], Stop> {
        let range = at as usize..(at as usize).saturating_add(length);
        let room = memory.get_mut(range.clone()).ok_or(Stop::BadAddress)?;
        self.written.add(range);
        Ok(room)
    }
}

/// Gives the imports this ledger while `call` runs.
#[inline]
pub fn lend<T>(ledger: &mut dyn CallLedger, call: impl FnOnce() -> T) -> T {
    LEDGER.set(ledger, call)
}

/// Ends the call as soon as the ledger has failed.
#[inline]
fn with_ledger<T>(act: impl FnOnce(&mut dyn CallLedger) -> Result<T, Stop>) -> Result<T> {
    if !LEDGER.is_set() {
        return Err(Stop::NoLedger.into());
    }
    Ok(LEDGER.with(|ledger| {
        let value = act(ledger)?;
        if ledger.has_failed() { Err(Stop::LedgerFailed) } else { Ok(value) }
    })?)
}

#[inline]
pub fn bytes(memory: &[u8], Span { at, length }: Span) -> Option<&[u8]> {
    memory.get(at as usize..)?.get(..length as usize)
}

#[inline]
pub fn read<T: FromBytes>(memory: &[u8], at: u32) -> Option<T> {
    Some(T::read_from_prefix(memory.get(at as usize..)?).ok()?.0)
}

#[inline]
fn open<'a>(caller: &'a mut Caller) -> (&'a mut [u8], &'a mut Host) {
    caller.data().memory.expect("it was set with the instance").data_and_store_mut(caller)
}

#[inline]
fn entity_at(memory: &[u8], at: u32) -> Result<Entity<'_>, Stop> {
    let raw = read::<RawEntity>(memory, at);
    raw.and_then(|raw| raw.open(|span| bytes(memory, span))).ok_or(Stop::BadAddress)
}

pub fn signature(name: &str) -> Option<FuncType> {
    Some(match name {
        "entity" => FuncType::new([I32; 2], [I32]),
        "set_entity" | "fail" => FuncType::new([I32; 2], []),
        "page" => FuncType::new([I32; 3], [I32]),
        "set_page" => FuncType::new([I32; 4], []),
        "create" | "in_area" | "signer" => FuncType::new([I32], [I32]),
        "wake" => FuncType::new([I32, I64], []),
        "take" => FuncType::new([I32], []),
        _ => return None,
    })
}

pub fn linker(engine: &Engine) -> Result<Linker<Host>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap(MODULE, "entity", entity)?;
    linker.func_wrap(MODULE, "set_entity", set_entity)?;
    linker.func_wrap(MODULE, "page", page)?;
    linker.func_wrap(MODULE, "set_page", set_page)?;
    linker.func_wrap(MODULE, "create", create)?;
    linker.func_wrap(MODULE, "wake", wake)?;
    linker.func_wrap(MODULE, "in_area", in_area)?;
    linker.func_wrap(MODULE, "signer", signer)?;
    linker.func_wrap(MODULE, "take", take)?;
    linker.func_wrap(MODULE, "fail", fail)?;
    linker.func_wrap(rewrite::STOP.0, rewrite::STOP.1, stop)?;
    Ok(linker)
}

fn entity(mut caller: Caller, id: u32, to: u32) -> Result<u32> {
    let (memory, host) = open(&mut caller);
    with_ledger(|ledger| {
        let Some(entity) = ledger.entity(id) else { return Ok(0) };
        let sight_bytes: usize = entity.sights.iter().map(|sight| sight.bytes.len()).sum();
        let mut used = size_of::<RawEntity>();
        let room = host.room(memory, to, used + entity.body.len() + sight_bytes)?;
        let raw = RawEntity::of(&entity, |part| {
            let span = Span { at: to + used as u32, length: part.len() as u32 };
            if !part.is_empty() {
                room[used..][..part.len()].copy_from_slice(part);
                used += part.len();
            }
            span
        });
        room[..size_of::<RawEntity>()].copy_from_slice(raw.as_bytes());
        Ok(used as u32)
    })
}

fn set_entity(mut caller: Caller, id: u32, at: u32) -> Result<()> {
    let entity = entity_at(open(&mut caller).0, at)?;
    with_ledger(|ledger| {
        ledger.set_entity(id, &entity);
        Ok(())
    })
}

fn page(mut caller: Caller, id: u32, number: u32, to: u32) -> Result<u32> {
    // Any stranger can make a gateway ask this, and a page may be on disk.
    if caller.data().entry == entry::MAY_JOIN {
        return Err(Stop::NoLedger.into());
    }
    let Some(page) = with_ledger(|ledger| Ok(ledger.page(id, number)))? else { return Ok(NONE) };
    let ((memory, host), length) = (open(&mut caller), page.len());
    host.room(memory, to, length)?.copy_from_slice(&page);
    LEDGER.with(|ledger| ledger.spares().map(|spares| spares.keep(page)));
    Ok(length as u32)
}

fn set_page(mut caller: Caller, id: u32, number: u32, at: u32, length: u32) -> Result<()> {
    let page = bytes(open(&mut caller).0, Span { at, length }).ok_or(Stop::BadAddress)?;
    with_ledger(|ledger| {
        // One byte too many breaks the limit as well as a million.
        ledger.set_page(id, number, page[..page.len().min(PAGE_BYTES_MAX + 1)].to_vec());
        Ok(())
    })
}

fn create(mut caller: Caller, at: u32) -> Result<u32> {
    let entity = entity_at(open(&mut caller).0, at)?;
    with_ledger(|ledger| Ok(ledger.create(&entity).unwrap_or(NONE)))
}

fn wake(id: u32, tick: u64) -> Result<()> {
    with_ledger(|ledger| {
        ledger.wake(id, tick);
        Ok(())
    })
}

fn in_area(mut caller: Caller, area: u32) -> Result<u32> {
    let ids = with_ledger(|ledger| Ok(ledger.in_area(area_of(area))))?;
    ids.as_bytes().clone_into(&mut caller.data_mut().pending);
    Ok(ids.len() as u32)
}

fn signer(mut caller: Caller, to: u32) -> Result<u32> {
    let Some(signer) = with_ledger(|ledger| Ok(ledger.signer()))? else { return Ok(0) };
    let (memory, host) = open(&mut caller);
    host.room(memory, to, signer.key.len())?.copy_from_slice(&signer.key);
    Ok(1 + u32::from(signer.is_owner))
}

fn take(mut caller: Caller, to: u32) -> Result<()> {
    let (memory, host) = open(&mut caller);
    let pending = std::mem::take(&mut host.pending);
    host.room(memory, to, pending.len())?.copy_from_slice(&pending);
    Ok(())
}

fn fail(mut caller: Caller, at: u32, length: u32) -> Result<()> {
    let text = bytes(open(&mut caller).0, Span { at, length }).ok_or(Stop::BadAddress)?;
    let text = String::from_utf8_lossy(&text[..text.len().min(FAILURE_BYTES_MAX)]);
    Err(Stop::Failed(text.into()).into())
}

/// Is given the two counters. If neither has run out, the module has met `unreachable`.
fn stop(mut caller: Caller, fuel: i64, room: i32) -> Result<()> {
    caller.data_mut().stopped_at = crate::stack::position();
    Err(match (fuel, room) {
        (..0, _) => Stop::OutOfFuel,
        (_, ..0) => Stop::TooDeep,
        _ => Stop::Trap(wasmtime::Trap::UnreachableCodeReached),
    }
    .into())
}
