//! The certificates of the last ten minutes or so. History rebuilds all of a tick's receipts to give one,
//! so without these an observer who fell behind would wait among all the players who did.

use crate::Gateway;
use hollowmere_protocol::{Certified, Tick};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const KEPT_MAX: usize = 1_024;

#[derive(Default)]
pub(crate) struct Certificates(Mutex<BTreeMap<Tick, Certified>>);

impl Certificates {
    pub fn get(&self, tick: Tick) -> Option<Certified> {
        self.0.lock().get(&tick).cloned()
    }
}

/// Runs for as long as the source does. A tick that it misses is still in history.
pub(crate) async fn collect(gateway: Arc<Gateway>) {
    let mut recents = gateway.source.watch();
    while recents.changed().await.is_ok() {
        let recent = recents.borrow_and_update().clone();
        let mut kept = gateway.certificates.0.lock();
        for saved in &recent.ticks {
            kept.entry(saved.certified.tick()).or_insert_with(|| saved.certified.clone());
        }
        while kept.len() > KEPT_MAX {
            kept.pop_first();
        }
    }
}
