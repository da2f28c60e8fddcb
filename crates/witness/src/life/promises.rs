//! The small log of what this witness has promised: the hashes that it signed, and the
//! certificates that it showed. Each is synced here before anybody else sees it.

use super::Error;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::Handle;
use hollowmere_network::Runtime;
use hollowmere_ordering::log::{Log, Opened, Segment};
use hollowmere_protocol::{Attestation, Certificate, Tick, decode, encode};
use std::collections::BTreeMap;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Promise {
    Signed(Attestation),
    Shown(Box<Certificate>),
}

impl Promise {
    pub fn tick(&self) -> Tick {
        match self {
            Self::Signed(attestation) => attestation.tick,
            Self::Shown(certificate) => certificate.header.tick,
        }
    }
}

pub struct Promises {
    log: Log,
    /// The newest tick that each segment speaks of.
    newest: BTreeMap<Segment, Tick>,
}

impl Promises {
    /// Also returns what it held, and a task that ends only when the disk fails.
    pub async fn open(
        context: impl Runtime,
    ) -> Result<(Self, Vec<Promise>, Handle<commonware_runtime::Error>), Error> {
        let Opened { log, entries, writer } =
            Log::open(context, "promises", 256 << 10).await.map_err(Error::Log)?;
        let mut promises = Self { log, newest: BTreeMap::new() };
        let held = entries.into_iter().filter_map(|(segment, entry)| {
            decode(&entry).ok().inspect(|promise| promises.note(segment, promise))
        });
        let held = held.collect();
        Ok((promises, held, writer))
    }

    pub fn record(
        &mut self,
        promises: impl IntoIterator<Item = Promise>,
        then: impl FnOnce() + Send + 'static,
    ) {
        for promise in promises {
            let segment = self.log.append(&[&encode(&promise)]);
            self.note(segment, &promise);
        }
        self.log.after_sync(then);
    }

    /// History holds the ticks up to this one, so they need no other record.
    pub fn forget_through(&mut self, tick: Tick) {
        while self.newest.len() > 1
            && self.newest.first_key_value().is_some_and(|(_, &newest)| newest <= tick)
        {
            self.newest.pop_first();
        }
        self.log.keep_from(self.newest.first_key_value().map_or(0, |(&segment, _)| segment));
    }

    fn note(&mut self, segment: Segment, promise: &Promise) {
        let newest = self.newest.entry(segment).or_default();
        *newest = promise.tick().max(*newest);
    }
}
