//! How much native stack a module needs, so that every call meets our limit on depth first.
//!
//! Nothing in a module bounds the frames that a compiler makes of it: a value can take a new slot
//! wherever two paths meet, which costs no instruction. So each compiled frame is measured. A function
//! that is called with no weight left makes its frame, runs none of its own code, and calls the
//! engine, which notes how deep the stack then is.

use crate::{costs, imports::Host, rewrite, validate::Valid};
use wasmtime::{InstancePre, Store, Trap, TypedFunc};

/// Is tried first. Hollowmere's module needs a sixth, and any thread has this much.
pub const USUAL_BYTES: usize = 1 << 20;
/// For the engine's own frames below and above the module's, the ledger's among them.
const ENGINE_BYTES: usize = 256 << 10;
/// For the two small functions that [`rewrite`] adds below and above the module's, and Wasmtime's way into it.
const ADDED_BYTES: usize = 4 << 10;

/// With the frames of the engine, for a module that needs so many bytes itself.
pub fn of_thread(module_bytes: usize) -> usize {
    module_bytes + ENGINE_BYTES
}

/// A thread with too little stack maps one for this call.
#[inline]
pub fn run_with<T>(module_bytes: usize, call: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(of_thread(module_bytes), of_thread(module_bytes), call)
}

/// An address in the caller's frame.
#[inline(always)]
pub fn position() -> usize {
    std::ptr::from_ref(std::hint::black_box(&std::hint::black_box(0u8))).addr()
}

/// For a module that was compiled with a stack of `given_bytes`. A larger answer may be too small
/// itself, so the module must then be measured again.
pub fn needed_bytes(
    valid: &Valid,
    module: &InstancePre<Host>,
    given_bytes: usize,
) -> wasmtime::Result<usize> {
    let mut store = Store::new(module.module().engine(), Host::default());
    let sound = module.instantiate(&mut store)?.get_typed_func(&mut store, rewrite::SOUND)?;
    let depths = (0..=valid.functions.len() as u32).map(|at| depth(&mut store, &sound, at));
    let depths = run_with(given_bytes, || depths.collect::<Option<Vec<_>>>());
    let Some([depths @ .., of_none]) = depths.as_deref() else { return Ok(2 * given_bytes) };
    let recursions = valid.functions.iter().zip(depths).map(|(function, depth)| {
        let frame_bytes = depth.checked_sub(*of_none).expect("the stack grows downwards") as u64;
        (frame_bytes * u64::from(costs::STACK_WEIGHT)).div_ceil(function.weight().into())
    });
    // The frame that is one too heavy is made before it is weighed.
    let last_frame_bytes = depths.iter().max().unwrap_or(of_none);
    Ok(usize::try_from(recursions.max().unwrap_or(0))? + last_frame_bytes + ADDED_BYTES)
}

/// From here to the engine, through the frame of this function. `None` if that alone is too large.
#[inline(never)]
fn depth(store: &mut Store<Host>, sound: &TypedFunc<u32, ()>, function: u32) -> Option<usize> {
    let start = position();
    let stop = sound.call(&mut *store, function).expect_err("every sounding is stopped");
    (!stop.is::<Trap>()).then(|| start - store.data().stopped_at)
}
