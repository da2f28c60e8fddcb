//! Which call of the rules each thread of this process is in, so that one that never ends can be named.
//!
//! A thread only stores to its own slot, with no lock, fence or clock. A reader may see half of one
//! call and half of the next, but not twice with the same number.

use crate::fault::Occasion;
use hollowmere_game::Call;
use parking_lot::Mutex;
use std::sync::{
    Arc, Weak,
    atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed},
};

/// Of a longer verb, only so many bytes are shown.
const VERB_BYTES: usize = 16;

static SLOTS: Mutex<Vec<Weak<Slot>>> = Mutex::new(Vec::new());

thread_local! {
    static SLOT: Arc<Slot> = {
        let (slot, mut slots) = (Arc::default(), SLOTS.lock());
        slots.retain(|slot| slot.strong_count() > 0);
        slots.push(Arc::downgrade(&slot));
        slot
    };
}

#[derive(Default)]
#[repr(align(64))]
struct Slot {
    number: AtomicU64,
    tick: AtomicU64,
    sequence: AtomicU64,
    id: AtomicU32,
    /// 0 between calls.
    kind: AtomicU8,
    verb_length: AtomicU8,
    verb: [AtomicU8; VERB_BYTES],
}

/// Two are equal only if they are one and the same call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunningCall {
    number: u64,
    pub tick: u64,
    /// As in a [`crate::Fault`].
    pub call: String,
}

impl RunningCall {
    pub fn all() -> Vec<Self> {
        SLOTS.lock().iter().filter_map(|slot| slot.upgrade()?.read()).collect()
    }

    pub(super) fn own() -> Option<Self> {
        SLOT.with(|slot| slot.read())
    }
}

/// The call is shown until this is dropped.
pub(super) struct Running(());

impl Running {
    #[inline]
    pub fn begin(tick: u64, occasion: &Occasion) -> Self {
        SLOT.with(|slot| slot.write(tick, occasion));
        Self(())
    }
}

impl Drop for Running {
    #[inline]
    fn drop(&mut self) {
        SLOT.with(|slot| slot.kind.store(0, Relaxed));
    }
}

impl Slot {
    #[inline]
    fn write(&self, tick: u64, occasion: &Occasion) {
        let (kind, id) = match *occasion {
            Occasion::First(id) => (1, id),
            Occasion::Action(Call { citizen, sequence, verb }) => {
                self.sequence.store(sequence, Relaxed);
                self.verb_length.store(verb.len().min(VERB_BYTES) as u8, Relaxed);
                self.verb.iter().zip(verb).for_each(|(place, &byte)| place.store(byte, Relaxed));
                (2, citizen)
            }
            Occasion::Settlement(id) => (3, id),
            Occasion::Timer(id) => (4, id),
            Occasion::Migration(id) => (5, id),
        };
        self.number.store(self.number.load(Relaxed) + 1, Relaxed);
        self.tick.store(tick, Relaxed);
        self.id.store(id, Relaxed);
        self.kind.store(kind, Relaxed);
    }

    fn read(&self) -> Option<RunningCall> {
        let (id, verb) = (self.id.load(Relaxed), self.verb.each_ref().map(|it| it.load(Relaxed)));
        let (sequence, verb) =
            (self.sequence.load(Relaxed), &verb[..self.verb_length.load(Relaxed).into()]);
        let occasion = match self.kind.load(Relaxed) {
            1 => Occasion::First(id),
            2 => Occasion::Action(Call { citizen: id, sequence, verb }),
            3 => Occasion::Settlement(id),
            4 => Occasion::Timer(id),
            5 => Occasion::Migration(id),
            _ => return None,
        };
        let (number, tick) = (self.number.load(Relaxed), self.tick.load(Relaxed));
        Some(RunningCall { number, tick, call: occasion.to_string() })
    }
}
