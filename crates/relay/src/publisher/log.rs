//! The [`News`] of the last ticks, written once for all relays.
//!
//! The log reaches further back than the witness's worlds do, and keeps none alive. So a relay that took long to load the
//! scenes, or that fell behind in the rush after a halt, catches up without loading them again.

use crate::{news::News, wire::Next, work::on};
use bytes::Bytes;
use hollowmere_protocol::{Certificate, Certified, Header, Tick};
use hollowmere_state::{Executed, Threads};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::OnceCell;

const TICKS_MAX: usize = 1_024;
/// About 40 s of a world with a million players.
const BYTES_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct Log(Mutex<BTreeMap<Tick, Entry>>);

struct Entry {
    header: Header,
    news: Arc<OnceCell<Bytes>>,
    certificate: Option<Certificate>,
}

impl Log {
    pub async fn news(&self, executed: &Arc<Executed>, threads: &Threads) -> Bytes {
        let (slot, executed) = (self.slot(executed.header), executed.clone());
        slot.get_or_init(|| on(threads, move || News::write(&executed))).await.clone()
    }

    /// A tick that is executed anew takes the place of the one that was undone.
    fn slot(&self, header: Header) -> Arc<OnceCell<Bytes>> {
        let new = || Entry { header, news: Arc::default(), certificate: None };
        let mut entries = self.0.lock();
        let entry = entries.entry(header.tick).or_insert_with(new);
        if entry.header != header {
            if entry.certificate.is_some() {
                return Arc::default();
            }
            *entry = new();
        }
        entry.news.clone()
    }

    pub fn certify(&self, certified: &Certified) {
        let mut entries = self.0.lock();
        let entry = entries.get_mut(&certified.tick()).filter(|it| it.header == certified.header);
        let Some(entry) = entry.filter(|it| it.certificate.is_none()) else { return };
        entry.certificate = Some(certified.certificate().clone());
        let length = |entry: &Entry| entry.news.get().map_or(0, Bytes::len);
        let mut bytes: usize = entries.values().map(length).sum();
        while (bytes > BYTES_MAX || entries.len() > TICKS_MAX)
            && let Some((_, oldest)) = entries.pop_first()
        {
            bytes = bytes.saturating_sub(length(&oldest));
        }
    }

    pub fn certificate(&self, tick: Tick) -> Option<Certificate> {
        self.0.lock().get(&tick)?.certificate.clone()
    }

    /// Only a certified tick.
    pub fn get(&self, tick: Tick) -> Option<Next> {
        let entries = self.0.lock();
        let entry = entries.get(&tick).filter(|entry| entry.certificate.is_some())?;
        Some(Next { header: entry.header, news: entry.news.get()?.clone(), extract: None })
    }
}
