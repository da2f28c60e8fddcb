//! What a call of the rules runs against.

use crate::{Damaged, Fault, Timer, overlay::Rest};
use hollowmere_protocol::{Area, EntityId, account::Key};

/// Whole records and pages. A read returns what was last set.
pub trait Storage {
    /// `None` if the id is vacant.
    fn record(&self, id: EntityId) -> Option<&[u8]>;

    /// An empty record makes the id vacant.
    fn set_record(&mut self, id: EntityId, record: Vec<u8>);

    fn page_count(&mut self, id: EntityId) -> u32;

    /// `None` if the entity has no page of this number.
    fn page(&mut self, id: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged>;

    /// Replaces one of an entity's pages, or adds the next one.
    fn set_page(&mut self, id: EntityId, number: u32, page: Vec<u8>);

    /// `None` for a storage that is no part of a tick.
    fn parent(&self) -> Option<&dyn Parent> {
        None
    }

    /// Keeps this for the end of the tick, if the storage is part of one.
    fn note(&mut self, _note: Note) {}

    /// A storage that runs many actions keeps some, which saves each several allocations.
    fn spares(&mut self) -> Option<&mut Spares> {
        None
    }
}

/// Memory that an earlier action has finished with, and that is still in the processor's cache.
#[derive(Default)]
pub struct Spares {
    buffers: Vec<Vec<u8>>,
    pub(crate) rest: Option<Box<Rest>>,
    pub(crate) keys: Vec<Key>,
}

impl Spares {
    /// An empty one.
    #[inline]
    pub fn buffer(spares: Option<&mut Self>) -> Vec<u8> {
        spares.and_then(|it| it.buffers.pop()).unwrap_or_default()
    }

    /// Few are kept, since each is as long as the most that it has held.
    #[inline]
    pub fn keep(&mut self, mut buffer: Vec<u8>) {
        if self.buffers.len() < 16 {
            buffer.clear();
            self.buffers.push(buffer);
        }
    }
}

/// The state as it was when the tick began. No answer depends on the order of turns, so turns that
/// ask can still run side by side.
pub trait Parent {
    /// Rising. If there are over `count_max`, any so many of them.
    fn seen_in(&self, area: Area, count_max: usize) -> Vec<EntityId>;

    /// The lowest id from this one on that has a record or a page.
    fn occupied_from(&self, id: EntityId) -> Option<EntityId>;

    fn record(&self, id: EntityId) -> Option<Vec<u8>>;
}

/// What a call leaves beside its writes. The order of notes reaches no result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Note {
    Timer(Timer),
    Fault(Box<Fault>),
    /// A delay of recovery has begun, which ends when the clock shows this.
    Delay(u64),
}

impl Note {
    pub fn timer(&self) -> Option<Timer> {
        let Self::Timer(timer) = self else { return None };
        Some(*timer)
    }

    pub fn delay(&self) -> Option<u64> {
        let Self::Delay(due) = self else { return None };
        Some(*due)
    }

    pub fn fault(&self) -> Option<&Fault> {
        let Self::Fault(fault) = self else { return None };
        Some(fault)
    }
}
