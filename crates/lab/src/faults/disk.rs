//! A state disk that can be slow, full or lose power, and the places where bits flip.

use std::{io, sync::Arc, time::Duration};

use hollowmere_state::Disk;
use rand::{Rng, RngExt};

use super::{Faults, unsynced::FileName};

pub struct FaultyDisk {
    inner: Arc<dyn Disk>,
    faults: Faults,
    wait: fn(Duration),
}

impl FaultyDisk {
    /// `wait` blocks for a slow sync: `std::thread::sleep`, or nothing where time is simulated.
    pub fn new(inner: Arc<dyn Disk>, faults: Faults, wait: fn(Duration)) -> io::Result<Self> {
        for (name, length) in inner.list()? {
            faults.unsynced(|files| files.opened(&FileName::State(name), length));
        }
        Ok(Self { inner, faults, wait })
    }
}

impl Disk for FaultyDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.inner.list()
    }

    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read(name, offset, buffer)
    }

    fn read_each(
        &self,
        name: &str,
        parts: &[(u64, usize)],
        take: &mut dyn FnMut(usize, &[u8]),
    ) -> bool {
        self.inner.read_each(name, parts, take)
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.faults.room_to_write()?;
        let file = || FileName::State(name.into());
        if let Some(length) = self.faults.unsynced(|files| files.length(&file())) {
            let end = offset + bytes.len() as u64;
            let mut old = vec![0; end.min(length).saturating_sub(offset) as usize];
            if !old.is_empty() && self.inner.read(name, offset, &mut old).is_err() {
                // Another thread's write beyond this one has not landed yet, so this is a hole.
                old.fill(0);
            }
            self.faults.unsynced(|files| files.changing(&file(), offset..end, old, None));
        }
        self.inner.write(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let covered = self.faults.unsynced(|files| files.mark()).unwrap_or(0);
        self.inner.sync(name)?;
        if let Some(delay) = self.faults.sync_delay() {
            (self.wait)(delay);
        }
        self.faults.unsynced(|files| files.synced(&FileName::State(name.into()), covered));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        // Both in one step, or a loss of power between them would put old bytes into the wrong file.
        let renamed = self.faults.unsynced(|files| {
            self.inner.rename(from, to)?;
            files.renamed(&FileName::State(from.into()), Some(FileName::State(to.into())));
            Ok(())
        });
        renamed.unwrap_or_else(|| self.inner.rename(from, to))
    }

    fn rest(&self) {
        self.inner.rest();
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)?;
        self.faults.unsynced(|files| files.renamed(&FileName::State(name.into()), None));
        Ok(())
    }
}

/// One bit to flip, in one of the files that were offered.
#[derive(Debug, PartialEq)]
pub struct Flip<'a, F> {
    pub file: &'a F,
    pub offset: u64,
    pub mask: u8,
}

/// Chooses `count` bits among stores of files with their lengths. The stores take turns, or the
/// state would shield the far smaller log. Within a store every byte is as likely as any other.
pub fn flips<'a, F>(
    stores: &'a [Vec<(F, u64)>],
    count: u64,
    rng: &mut impl Rng,
) -> Vec<Flip<'a, F>> {
    let size = |store: &[(F, u64)]| store.iter().map(|(_, length)| length).sum::<u64>();
    let turns = stores.iter().filter(|store| size(store) > 0).cycle().take(count as usize);
    turns
        .filter_map(|store| {
            let mut offset = rng.random_range(0..size(store));
            let mask = 1 << rng.random_range(0..8);
            store.iter().find_map(|(file, length)| {
                let flip = (offset < *length).then_some(Flip { file, offset, mask });
                offset = offset.saturating_sub(*length);
                flip
            })
        })
        .collect()
}
