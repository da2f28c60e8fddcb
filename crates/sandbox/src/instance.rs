//! One call of a compiled module, in an instance that is as good as new.

use crate::{
    cards::{self, Image},
    imports::{self, Host},
    rewrite, stack,
    validate::{PAGE_BYTES, PAGES_MAX, Valid},
};
use hollowmere_guest::abi::{Answer, Head, INLINE_BYTES_MAX};
use rustix::process::{Resource, getrlimit};
use std::{cell::Cell, sync::LazyLock};
use thread_local::ThreadLocal;
use wasmtime::{
    Config, Engine, Global, Inlining, InstancePre, Memory, Store, Trap, TypedFunc, error::Context,
};
use zerocopy::IntoBytes;

/// How a call fails on every machine. Any other error is this machine's own.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Stop {
    #[error("it ran out of fuel")]
    OutOfFuel,
    #[error("its stack was too deep")]
    TooDeep,
    #[error("{0}")]
    Trap(Trap),
    /// It called `fail` with this text.
    #[error("{0:?}")]
    Failed(String),
    #[error("it gave the engine a bad address")]
    BadAddress,
    #[error("it has no ledger in this call")]
    NoLedger,
    /// The ledger knows why.
    #[error("its ledger failed")]
    LedgerFailed,
}

impl Stop {
    /// Only what WebAssembly's specification calls a trap is the module's fault. The native stack is not.
    #[cold]
    fn of(error: wasmtime::Error) -> Self {
        use Trap::*;
        match (error.downcast_ref::<Self>(), error.downcast_ref::<Trap>()) {
            (Some(stop), _) => stop.clone(),
            (_, Some(&trap @ (MemoryOutOfBounds | TableOutOfBounds | IndirectCallToNull)))
            | (_, Some(&trap @ (BadSignature | BadConversionToInteger)))
            | (_, Some(&trap @ (IntegerOverflow | IntegerDivisionByZero))) => Self::Trap(trap),
            _ => machine_failed(error),
        }
    }
}

/// Whatever a call returns becomes history.
#[cold]
fn machine_failed(error: wasmtime::Error) -> ! {
    panic!("this machine failed to run the rules: {error:#}")
}

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub entry: u32,
    /// Its lengths are filled in.
    pub head: Head,
    pub params: &'a str,
    pub input: &'a [u8],
}

pub struct Compiled {
    module: InstancePre<Host>,
    image: Image,
    inbox: u32,
    stack_bytes: usize,
    kept: ThreadLocal<Kept>,
}

/// Empty during a call, so that one which panics leaves no instance behind. Each call so writes it
/// twice, and two threads must not share its cache line.
#[derive(Default)]
#[repr(align(128))]
struct Kept(Cell<Option<Box<Instance>>>);

struct Instance {
    store: Store<Host>,
    enter: TypedFunc<(u32, i64), (u32, u64)>,
    memory: Memory,
    marks: Memory,
    fuel: Global,
}

/// Read once, since code is [copied](crate::shared::copy_to) between engines.
static IS_ADDRESS_SPACE_LIMITED: LazyLock<bool> =
    LazyLock::new(|| getrlimit(Resource::As).current.is_some());

fn engine(stack_bytes: usize) -> wasmtime::Result<Engine> {
    let mut config = Config::new();
    config.cranelift_nan_canonicalization(true).max_wasm_stack(stack_bytes);
    // Each function keeps a frame of its own, which is measured.
    config.compiler_inlining(Inlining::No);
    config.wasm_backtrace_max_frames(None).memory_may_move(false).table_lazy_init(false);
    // A shared first memory is a file, which a limit on files would refuse. Instances are few and kept anyway.
    config.memory_init_cow(false);
    // The fastest code checks no address, and needs 8 GiB of address space for each instance. Under a limit
    // an instance gets about 1 MiB, and moves once if it grows. Both kinds trap alike.
    if *IS_ADDRESS_SPACE_LIMITED {
        config.memory_reservation(cards::PAGES * PAGE_BYTES).memory_guard_size(PAGE_BYTES);
        config.memory_may_move(true).memory_reservation_for_growth(PAGES_MAX * PAGE_BYTES);
    }
    // No call is asynchronous, but Wasmtime compares the two sizes anyway.
    Engine::new(config.async_stack_size(stack::of_thread(stack_bytes)))
}

impl Compiled {
    pub fn new(valid: &Valid) -> wasmtime::Result<Self> {
        let (wasm, mut stack_bytes) = (rewrite::rewrite(valid)?, stack::USUAL_BYTES);
        let mut code = crate::shared::compile(&engine(stack_bytes)?, &wasm)?;
        let module = loop {
            let module = imports::linker(code.engine())?.instantiate_pre(&code)?;
            match stack::needed_bytes(valid, &module, stack_bytes)? {
                needed if needed > stack_bytes => stack_bytes = needed,
                _ => break module,
            }
            code = crate::shared::copy_to(&engine(stack_bytes)?, &code)?;
        };
        let Instance { store, memory, .. } = *Instance::new(&module)?;
        let image = Image::new(memory.data(&store).to_vec());
        Ok(Self { module, image, inbox: valid.inbox, stack_bytes, kept: ThreadLocal::new() })
    }

    /// Leaves in `fuel` what the call has not used, or 0 if it fails. `read` gets the answer and its bytes.
    #[inline]
    pub fn call<T>(
        &self,
        request: Request,
        fuel: &mut u64,
        read: impl FnOnce(Answer, &[u8]) -> T,
    ) -> Result<T, Stop> {
        let Kept(kept) = self.kept.get_or_default();
        let new = || Instance::new(&self.module).unwrap_or_else(|error| machine_failed(error));
        let mut instance = kept.take().unwrap_or_else(new);
        instance.fill_inbox(self.inbox, request);
        let answered = instance.run(request.entry, std::mem::take(fuel), self.stack_bytes);
        let result = answered.map(|(answer, bytes, left)| {
            *fuel = left;
            read(answer, bytes)
        });
        kept.set(instance.restore(&self.image).then_some(instance));
        result
    }
}

impl Instance {
    #[cold]
    fn new(module: &InstancePre<Host>) -> wasmtime::Result<Box<Self>> {
        let mut store = Store::new(module.module().engine(), Host::default());
        store.limiter(|host| host);
        let instance = module.instantiate(&mut store)?;
        let memory = instance.get_memory(&mut store, rewrite::MEMORY).context("no memory")?;
        let marks = instance.get_memory(&mut store, rewrite::MARKS).context("no marks")?;
        let enter = instance.get_typed_func(&mut store, rewrite::ENTER)?;
        let fuel = instance.get_global(&mut store, rewrite::FUEL).context("no fuel")?;
        store.data_mut().memory = Some(memory);
        Ok(Box::new(Self { store, enter, memory, marks, fuel }))
    }

    #[inline]
    fn fill_inbox(&mut self, inbox: u32, Request { entry, mut head, params, input }: Request) {
        let length = |bytes: usize| bytes.try_into().expect("a tick's actions are under 4 GiB");
        (head.params_length, head.input_length) = (length(params.len()), length(input.len()));
        let (memory, host) = self.memory.data_and_store_mut(&mut self.store);
        host.entry = entry;
        let mut parts = [head.as_bytes(), params.as_bytes(), input];
        if params.len() + input.len() > INLINE_BYTES_MAX {
            host.pending = parts[1..].concat();
            parts[1..].fill(&[]);
        }
        let room = host.room(memory, inbox, parts.iter().map(|part| part.len()).sum());
        let mut room = room.expect("the inbox was validated");
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            room.split_off_mut(..part.len()).expect("it has room for all").copy_from_slice(part);
        }
    }

    /// Also returns the fuel that is left.
    fn run(
        &mut self,
        entry: u32,
        fuel: u64,
        stack_bytes: usize,
    ) -> Result<(Answer, &[u8], u64), Stop> {
        let fuel = fuel.try_into().unwrap_or(i64::MAX);
        let enter = || self.enter.call(&mut self.store, (entry, fuel));
        let (at, left) = stack::run_with(stack_bytes, enter).map_err(|it| self.stop(it))?;
        let memory = self.memory.data(&self.store);
        let answer: Answer = imports::read(memory, at).ok_or(Stop::BadAddress)?;
        Ok((answer, imports::bytes(memory, answer.bytes).ok_or(Stop::BadAddress)?, left))
    }

    /// A trap does not count if the fuel had run out before it.
    #[cold]
    fn stop(&mut self, error: wasmtime::Error) -> Stop {
        match Stop::of(error) {
            Stop::Trap(_) if self.fuel.get(&mut self.store).unwrap_i64() < 0 => Stop::OutOfFuel,
            stop => stop,
        }
    }

    /// Makes all but the globals new, which `enter` sets. Returns false if the memory has grown.
    fn restore(&mut self, image: &Image) -> bool {
        let (marks, host) = self.marks.data_and_store_mut(&mut self.store);
        host.written.take_from(marks);
        let (memory, host) = self.memory.data_and_store_mut(&mut self.store);
        image.restore_marked(memory, &std::mem::take(&mut host.written));
        host.pending.clear();
        memory.len() == image.bytes().len()
    }
}
