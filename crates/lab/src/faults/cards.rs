//! Each witness's network card, which its peers' and its players' traffic share.
//!
//! Each way it is one queue, which knows no priorities and drops nothing. All that is kept of a queue
//! is when it will be empty, in memory that the processes of a trial share.

use std::{
    fs::File,
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use hollowmere_protocol::FoundingRecord;
use memmap2::{MmapMut, MmapRaw};

const QUEUES: usize = 2 * FoundingRecord::WITNESSES_MAX;
const BYTES: usize = QUEUES * size_of::<AtomicU64>();
/// Of IP and TCP, or about as much of IP, UDP and QUIC.
const HEADER_BYTES: usize = 52;
const PAYLOAD_BYTES: usize = 1448;

/// As the witness sees it.
#[derive(Clone, Copy)]
pub enum Way {
    Out,
    In,
}

#[derive(Clone, Debug)]
pub struct Cards {
    memory: Arc<MmapRaw>,
    /// Processes have only the wall clock in common, so that is then read in place of the caller's.
    is_shared: bool,
}

impl PartialEq for Cards {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.memory, &other.memory)
    }
}

impl Cards {
    pub fn in_memory() -> io::Result<Self> {
        Ok(Self { memory: Arc::new(MmapMut::map_anon(BYTES)?.into()), is_shared: false })
    }

    /// The same cards for every process that opens this file.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(BYTES as u64)?;
        Ok(Self { memory: Arc::new(MmapRaw::map_raw(&file)?), is_shared: true })
    }

    pub fn queue(&self, witness: usize, way: Way, mbit_s: f64) -> Queue {
        Queue { cards: self.clone(), index: 2 * witness + way as usize, mbit_s }
    }

    /// In nanoseconds of Unix time.
    #[expect(unsafe_code, reason = "processes share memory in no other way")]
    fn empty_at(&self) -> &[AtomicU64] {
        // SAFETY: the mapping has this length, begins at a page, and is touched only through atomics.
        unsafe { std::slice::from_raw_parts(self.memory.as_ptr().cast(), QUEUES) }
    }
}

pub struct Queue {
    cards: Cards,
    index: usize,
    mbit_s: f64,
}

impl Queue {
    /// When the last of these bytes has passed, in packets with their headers.
    pub fn pass(&self, now: SystemTime, bytes: usize) -> SystemTime {
        let bytes = bytes + bytes.div_ceil(PAYLOAD_BYTES) * HEADER_BYTES;
        let common = if self.cards.is_shared { SystemTime::now() } else { now };
        let now_ns =
            common.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as u64;
        let after = |ns: u64| ns.max(now_ns) + (bytes as f64 * 8e3 / self.mbit_s) as u64;
        let before = self.cards.empty_at()[self.index].update(Relaxed, Relaxed, after);
        now + Duration::from_nanos(after(before) - now_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn who_opens_the_same_file_waits_behind_the_others_at_the_same_card_only() {
        let home = tempfile::tempdir().unwrap();
        let [bots, witness] = [(); 2].map(|()| Cards::open(&home.path().join("cards")).unwrap());
        // Ten and a half hours' worth. The witness has another clock.
        bots.queue(3, Way::Out, 12.0).pass(SystemTime::now(), 37_800_000 * PAYLOAD_BYTES);
        let now = SystemTime::UNIX_EPOCH;
        let wait = |seat, way| witness.queue(seat, way, 12.0).pass(now, 0).duration_since(now).ok();
        assert_eq!(wait(3, Way::Out).unwrap().as_secs() / 3_600, 10);
        assert_eq!([wait(3, Way::In), wait(2, Way::Out)], [Some(Duration::ZERO); 2]);
    }
}
