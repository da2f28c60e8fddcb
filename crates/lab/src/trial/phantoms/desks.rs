//! Each phantom answers the real witness's requests for history and state, at the pace that one witness
//! grants. What it gives is the model's.

use std::sync::Arc;

use anyhow::Result;
use hollowmere_host::{Runtime, Tasks};
use hollowmere_network::{Asker, Inbox, Outbox, Topic};
use hollowmere_protocol::{Founding, WitnessId};
use hollowmere_state::{Store, Threads};
use hollowmere_testing::MemoryDisk;
use hollowmere_witness::{Handle, Recent, SavedTick, snapshot::Snapshots};

/// One serves 60 MB/s. So many together fill any link that a witness has.
const SHELVES: usize = 4;

pub struct Desks {
    model: Handle,
    shelves: Vec<Snapshots>,
}

impl Desks {
    pub fn new(context: &impl Runtime, founding: &Arc<Founding>, model: Handle) -> Result<Self> {
        // Only a download would write to it.
        let store = Store::open(Arc::new(MemoryDisk::default()), founding, &Threads::ONE)?.0;
        let store = Arc::new(store);
        let shelf = |_| {
            Snapshots::new(context.child("shelf"), founding.clone(), store.clone(), Threads::ONE)
        };
        Ok(Self { model, shelves: (0..SHELVES).map(shelf).collect() })
    }

    pub fn open(
        &self,
        context: &impl Runtime,
        seat: WitnessId,
        inbox: Inbox,
        link: Arc<dyn Outbox>,
    ) {
        let (model, shelf) =
            (self.model.clone(), self.shelves[usize::from(seat) % SHELVES].clone());
        context.child("desk").spawn(|context| async move {
            let answer = async |topic, request| match topic {
                Topic::Snapshot => shelf.answer(request).await,
                _ => model.answer(topic, request).await,
            };
            let quorum = model.founding().committees.founders().quorum();
            Asker::new(link, 0).serve(&Tasks::new(context), quorum, &inbox, answer).await;
        });
    }

    /// `saved` is one of the model's `recent` ticks.
    pub fn offer(&self, saved: &SavedTick, recent: &Recent) {
        for shelf in &self.shelves {
            shelf.keep_recent(recent.ticks.len());
            shelf.offer(saved.world.clone(), saved.certified.clone());
        }
    }
}
