//! The small log of the hashes that this witness has signed. Each is synced here before it is sent.
//!
//! Every entry repeats all attestations that history does not hold yet, which is usually one or two.
//! So damage to any entry but the last loses nothing.

use super::Error;
use commonware_runtime::Handle;
use hollowmere_host::{
    Runtime,
    wal::{Log, Opened},
};
use hollowmere_protocol::{Attestation, Tick, decode, encode};
use std::collections::BTreeMap;

const NAME: &str = "promises";

pub struct AttestationLog {
    log: Log,
    open: BTreeMap<Tick, Attestation>,
}

impl AttestationLog {
    /// Also returns a task that ends only when the disk fails.
    pub async fn open(
        context: impl Runtime,
    ) -> Result<(Self, Handle<commonware_runtime::Error>), Error> {
        let Opened { log, entries, writer } =
            Log::open(context, NAME, 256 << 10, 0).await.map_err(Error::Log)?;
        log.await_unreadable(log.last_unreadable().filter(|_| log.has_unreadable_end()));
        let last = entries.iter().rev().find_map(|(_, entry)| decode(entry).ok());
        let held: Vec<Attestation> = last.unwrap_or_default();
        let open = held.iter().map(|&signed| (signed.tick, signed)).collect();
        Ok((Self { log, open }, writer))
    }

    /// For a member of a reopening, all of whose attestations are certified or waived. The log must not be open.
    pub async fn delete(context: &impl Runtime) -> Result<(), Error> {
        Log::delete(context, NAME).await.map_err(Error::Log)
    }

    /// The attestations of the ticks that history may lack.
    pub fn attestations(&self) -> impl Iterator<Item = &Attestation> {
        self.open.values()
    }

    pub fn is_known_to_be_lost(&self) -> bool {
        self.log.has_unreadable_end()
    }

    /// Calls `then` once these attestations are synced.
    pub fn append(&mut self, signed: &[Attestation], then: impl FnOnce() + Send + 'static) {
        for &new in signed {
            let logged = self.open.entry(new.tick).or_insert(new);
            assert_eq!(logged.state_hash, new.state_hash, "a witness signs one hash for a tick");
        }
        // Only a witness that was admitted appends.
        self.log.await_unreadable(None);
        let segment = self.log.append(&[&encode(&Vec::from_iter(self.open.values()))]);
        // The segment before holds the entry to fall back on, should this one be damaged.
        self.log.keep_from(segment.saturating_sub(1));
        self.log.after_sync(then);
    }

    /// History holds the ticks up to this one, so they need no other record.
    pub fn forget_through(&mut self, tick: Tick) {
        self.open.retain(|&open, _| open > tick);
    }
}
