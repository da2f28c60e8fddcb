//! The certificates of the last ten minutes or so. History rebuilds all of a tick's receipts to give one,
//! so without these an observer who fell behind would wait among all the players who did.

use crate::Gateway;
use futures::StreamExt;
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

/// Never returns. A tick that it misses is still in history.
pub(crate) async fn collect(gateway: Arc<Gateway>) {
    let mut news = gateway.feed().news();
    while news.next().await.is_some() {
        let (recent, mut kept) = (gateway.feed().ticks(), gateway.certificates.0.lock());
        let ticks = Tick(0).through(recent.newest_tick().unwrap_or_default()).rev();
        for certified in ticks.map_while(|tick| recent.get(tick)).map(|it| it.certified()) {
            kept.entry(certified.tick()).or_insert_with(|| certified.clone());
        }
        while kept.len() > KEPT_MAX {
            kept.pop_first();
        }
    }
}
