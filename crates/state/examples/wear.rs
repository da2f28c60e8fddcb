//! The bytes that a disk is given for each action, over hours of play in a fortieth of the peak's
//! world. A disk writes whole blocks, so each block of 4 KiB counts once for each sync.
//!
//! `cargo run --release --example wear FOLDER SESSION_TICKS [PATCH_KB]`. After each session other
//! citizens are online. The folder must be new, and takes 600 MB.

use hollowmere_protocol::WorldParams;
use hollowmere_state::*;
use hollowmere_testing::{Load, TestCommittee, Town, Traffic};
use parking_lot::Mutex;
use std::{collections::BTreeSet, io, sync::Arc, time::Instant};

const SCALE: u32 = 40;
const ACTIONS: u32 = 18_000 / SCALE;
const BLOCK_BYTES: u64 = 4 << 10;
const HALF_HOUR_TICKS: u32 = 3_000;

struct Counted {
    folder: Folder,
    /// For checkpoints and for pages: the blocks written since the last sync, and the bytes before.
    written: Mutex<[(BTreeSet<u64>, u64); 2]>,
}

impl Disk for Counted {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.folder.list()
    }
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.folder.read(name, offset, buffer)
    }
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let blocks = offset / BLOCK_BYTES..(offset + bytes.len() as u64).div_ceil(BLOCK_BYTES);
        self.written.lock()[usize::from(name == "pages")].0.extend(blocks);
        self.folder.write(name, offset, bytes)
    }
    fn sync(&self, name: &str) -> io::Result<()> {
        let (blocks, bytes) = &mut self.written.lock()[usize::from(name == "pages")];
        *bytes += std::mem::take(blocks).len() as u64 * BLOCK_BYTES;
        Ok(())
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.folder.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.folder.remove(name)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |place| std::env::args().nth(place).ok_or("FOLDER SESSION_TICKS [PATCH_KB]");
    let disk = Arc::new(Counted { folder: Folder::open(argument(1)?)?, written: <_>::default() });
    let session_ticks: u32 = argument(2)?.parse()?;
    let params = WorldParams::derive(1, 400_000 / SCALE, 3_000_000 / SCALE, 20_000 / SCALE);
    let roots = hollowmere_testing::found(&params, Some(disk.clone()), &Threads::ONE)?;
    let founding = TestCommittee::new(4, 0, params, roots).founding;
    let mut budget = Budget::of(&founding);
    budget.patch_bytes /= SCALE as usize;
    if let Ok(kilobytes) = argument(3) {
        budget.patch_bytes = kilobytes.parse::<usize>()? * 1_000;
    }
    let open = || Store::open_within(budget, disk.clone(), &founding, &Threads::ONE);
    let (store, opened) = open()?;
    let mut town = Town::new(4, &params, { opened }.world().clone());

    println!("minutes, bytes an action in checkpoints and in pages, disk to state, restart ms");
    for half_hour in 0..4 {
        *disk.written.lock() = <_>::default();
        let (mut _pinned, mut disk_bytes) = (None, 0);
        for tick in half_hour * HALF_HOUR_TICKS..(half_hour + 1) * HALF_HOUR_TICKS {
            if tick % session_ticks == 0 {
                let load = Load::uneven(40_000 / SCALE, ACTIONS as usize);
                let load = Load { churn_per_tick: 0, ..load };
                town.traffic = Traffic::new(&town.world, &params, load, tick.into());
            }
            if tick % 600 == 0 {
                _pinned = Some(town.world.clone());
            }
            town.tick();
            if tick % 50 == 49 {
                store.checkpoint_at(Pace::Gentle, &town.world, &town.certified())?;
                disk_bytes = disk.list()?.iter().map(|file| file.1).sum::<u64>().max(disk_bytes);
            }
        }
        let started = Instant::now();
        let Opened::Whole(again) = open()?.1 else { Err("the checkpoint is lost")? };
        let restart_ms = started.elapsed().as_millis();
        assert!(again.world().scrub(0, usize::MAX).0.is_empty());
        let written = disk.written.lock();
        let [records, pages] =
            written.each_ref().map(|it| it.1 / u64::from(HALF_HOUR_TICKS * ACTIONS));
        let to_state = disk_bytes as f64 / 1e6 / f64::from(params.state_mb);
        println!("{:3} {records:4} {pages:4} {to_state:.3} {restart_ms:4}", 30 * (half_hour + 1));
    }
    Ok(())
}
