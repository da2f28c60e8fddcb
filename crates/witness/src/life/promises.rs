//! The small log of the hashes that this witness has signed. Each is synced here before it is sent.

use super::Error;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_runtime::Handle;
use hollowmere_network::Runtime;
use hollowmere_ordering::log::{Log, Opened, Segment};
use hollowmere_protocol::{Attestation, Tick, decode, encode};
use std::collections::BTreeMap;

/// Earlier builds wrote a second kind, which is passed over.
#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Promise {
    Signed(Attestation),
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
    ) -> Result<(Self, Vec<Attestation>, Handle<commonware_runtime::Error>), Error> {
        let Opened { log, entries, writer } =
            Log::open(context, "promises", 256 << 10, 0).await.map_err(Error::Log)?;
        let mut promises = Self { log, newest: BTreeMap::new() };
        let held = entries.into_iter().filter_map(|(segment, entry)| {
            let Promise::Signed(attestation) = decode(&entry).ok()?;
            promises.note(segment, attestation.tick);
            Some(attestation)
        });
        let held = held.collect();
        Ok((promises, held, writer))
    }

    pub fn record(&mut self, signed: Vec<Attestation>, then: impl FnOnce() + Send + 'static) {
        for attestation in signed {
            let segment = self.log.append(&[&encode(&Promise::Signed(attestation))]);
            self.note(segment, attestation.tick);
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

    fn note(&mut self, segment: Segment, tick: Tick) {
        let newest = self.newest.entry(segment).or_default();
        *newest = tick.max(*newest);
    }
}
