//! Whatever a disk does, opening it gives a certified world or says that it cannot.

use hollowmere_protocol::{Certified, Epoch, Founding, Header, Tick};
use hollowmere_rules::Hollowmere;
use hollowmere_state::*;
use hollowmere_testing::{MemoryDisk, Random, Town, first_world};
use parking_lot::Mutex;
use std::{io, sync::Arc};

/// Shows the disk to `before` ahead of each change, which may fail the change.
struct Watched<F> {
    disk: Arc<MemoryDisk>,
    before: Mutex<F>,
}

impl<F: FnMut(&MemoryDisk) -> io::Result<()> + Send + 'static> Watched<F> {
    fn changing(&self) -> io::Result<&MemoryDisk> {
        self.before.lock()(&self.disk).map(|()| &*self.disk)
    }
}

impl<F: FnMut(&MemoryDisk) -> io::Result<()> + Send + 'static> Disk for Watched<F> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(name, offset, buffer)
    }
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.changing()?.write(name, offset, bytes)
    }
    fn sync(&self, name: &str) -> io::Result<()> {
        self.changing()?.sync(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.changing()?.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.changing()?.remove(name)
    }
}

fn founded(disk: Arc<dyn Disk>, citizens: u32, state_mb: u32) -> Town {
    let params = Town::params(citizens, state_mb);
    let roots = hollowmere_testing::found(&params, Some(disk), &Threads::ONE).unwrap();
    let town = Town::new(4, &params, first_world(&params));
    assert_eq!(roots, town.world.roots());
    town
}

/// Makes the town play on the disk's own pages.
fn move_in(town: &mut Town, disk: Arc<dyn Disk>) -> Store {
    let (store, opened) = Store::open(disk, &town.committee.founding, &Threads::ONE).unwrap();
    assert_eq!(opened.world().roots(), town.world.roots());
    town.world = opened.world().clone();
    store
}

fn move_in_with(patch_bytes: usize, town: &mut Town, disk: Arc<dyn Disk>) -> Store {
    let founding = &town.committee.founding;
    let budget = Budget { patch_bytes, ..Budget::of(founding) };
    let (store, opened) = Store::open_within(budget, disk, founding, &Threads::ONE).unwrap();
    town.world = opened.world().clone();
    store
}

/// Or the executor would answer for the disk, from the pages that it keeps.
fn cool(town: &mut Town) {
    town.executor = Executor::new(town.committee.founding.clone(), &Hollowmere, Threads::ONE);
}

fn page_file(disk: &MemoryDisk) -> Vec<u8> {
    let length = disk.list().unwrap().iter().find(|file| file.0 == "pages").unwrap().1;
    let mut bytes = vec![0; length as usize];
    disk.read("pages", 0, &mut bytes).map(|()| bytes).unwrap()
}

fn is_sound(world: &World) -> bool {
    world.scrub(0, usize::MAX).0.is_empty()
}

/// The checkpoint on a disk that must have a whole one, with every page in order.
fn checkpoint_on(disk: impl Disk, founding: &Founding) -> Certified {
    let Opened::Whole(snapshot) = Store::open(Arc::new(disk), founding, &Threads::ONE).unwrap().1
    else {
        panic!("the checkpoint was lost");
    };
    assert!(is_sound(snapshot.world()));
    snapshot.certified().clone()
}

#[test]
fn a_real_folder_gives_back_its_last_checkpoint() {
    let path = tempfile::tempdir().unwrap();
    let folder = || Folder::open(path.path()).unwrap();
    let mut town = founded(Arc::new(folder()), 400, 2);
    let store = move_in(&mut town, Arc::new(folder()));
    for _ in 0..3 {
        town.tick();
        store.checkpoint(&town.world, &town.certified()).unwrap();
    }
    assert_eq!(checkpoint_on(folder(), &town.committee.founding), town.certified());
    let again = hollowmere_testing::found(
        &town.committee.founding.world,
        Some(Arc::new(folder())),
        &Threads::ONE,
    );
    assert_eq!(again.unwrap_err().kind(), io::ErrorKind::AlreadyExists);
}

#[test]
fn power_may_fail_between_any_two_writes() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 1);
    let (founding, ticks) = (town.committee.founding.clone(), Arc::new(Mutex::new(Vec::new())));
    let (seen, mut random) = (ticks.clone(), Random(1));
    let before = Mutex::new(move |disk: &MemoryDisk| {
        for percent in [0, 50, 100] {
            let left = disk.after_power_loss(|| random.below(100) < percent);
            seen.lock().push(checkpoint_on(left, &founding).tick());
        }
        Ok(())
    });
    let store = move_in(&mut town, Arc::new(Watched { disk: disk.clone(), before }));
    for last in (0..32).step_by(4) {
        (0..4).for_each(|_| drop(town.tick()));
        store.checkpoint(&town.world, &town.certified()).unwrap();
        assert!(ticks.lock().drain(..).all(|tick| tick == Tick(last) || tick == Tick(last + 4)));
        let left = disk.after_power_loss(|| false);
        assert_eq!(checkpoint_on(left, &town.committee.founding).tick(), Tick(last + 4));
    }
}

#[test]
fn power_may_fail_while_patches_are_retired_and_pages_spill_into_freed_slots() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 1);
    let (founding, mut random) = (town.committee.founding.clone(), Random(1));
    let before = Mutex::new(move |disk: &MemoryDisk| {
        for percent in [50, 100] {
            checkpoint_on(disk.after_power_loss(|| random.below(100) < percent), &founding);
        }
        Ok(())
    });
    // So little that, within a few ticks, pages are patched, written whole, and retired as idle.
    let store = move_in_with(4_000, &mut town, Arc::new(Watched { disk: disk.clone(), before }));
    let first = page_file(&disk);
    for tick in 1..=90 {
        store.spill(&town.tick().1.new_pages).unwrap();
        // Often, so that patches become idle, and then rarely, so that they reach their budget.
        if tick % if tick < 45 { 2 } else { 15 } == 0 {
            store.checkpoint(&town.world, &town.certified()).unwrap();
        }
    }
    assert!(!page_file(&disk).starts_with(&first), "slots were used again");
    let left = disk.after_power_loss(|| false);
    assert_eq!(checkpoint_on(left, &town.committee.founding), town.certified());
}

#[test]
fn small_changes_write_no_page_and_patched_pages_are_mended_for_good() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 2);
    let mut peer = founded(Arc::new(MemoryDisk::default()), 120, 2);
    let (store, first) = (move_in(&mut town, disk.clone()), page_file(&disk));
    let first_world = town.world.clone();
    (0..8).for_each(|_| drop((town.tick(), peer.tick())));
    store.checkpoint(&town.world, &town.certified()).unwrap();
    let changed = (0..120).filter(|&id| town.world.page_hashes(id) != first_world.page_hashes(id));
    assert!(changed.count() > 10 && page_file(&disk).len() < first.len() + 8_192);
    drop((first_world, town.executor));

    disk.write("pages", 0, &vec![0; first.len()]).unwrap();
    let damaged = town.world.scrub(0, usize::MAX).0;
    let copy = |name: &PageName| peer.world.page(name.entity, name.number).unwrap().unwrap();
    let copies = Vec::from_iter(damaged.iter().map(copy));
    let copies = Vec::from_iter(damaged.iter().copied().zip(copies.iter().map(Vec::as_slice)));
    assert_eq!(store.mend(&town.world, &copies).unwrap(), damaged);
    store.checkpoint(&town.world, &peer.certified()).unwrap();
    let left = disk.after_power_loss(|| false);
    assert_eq!(checkpoint_on(left, &town.committee.founding), peer.certified());
}

#[test]
fn a_store_that_began_empty_patches_pages_and_keeps_its_checkpoint_through_a_small_download() {
    let (params, disk) = (Town::params(120, 2), Arc::new(MemoryDisk::default()));
    let mut town = Town::new(4, &params, first_world(&params));
    let founding = town.committee.founding.clone();
    let store = Arc::new(Store::open(disk.clone(), &founding, &Threads::ONE).unwrap().0);
    town.world = store.first_world(&Hollowmere, &founding, &Threads::ONE).unwrap();
    store.checkpoint(&town.world, &town.certified()).unwrap();
    let copy = catch_up::LocalCopy::new(store.clone(), town.world.clone());
    assert!(copy.unsaved(4_096).is_none(), "an unfinished state would replace a certified one");
    assert_eq!(store.page_file_bytes().next_multiple_of(4_096), page_file(&disk).len() as u64);

    let mut restarted = Town::new(4, &params, first_world(&params));
    let _store = move_in(&mut restarted, Arc::new(disk.after_power_loss(|| false)));
    for _ in 0..8 {
        assert_eq!(town.tick().1.new_pages.count(), restarted.tick().1.new_pages.count());
    }
}

#[test]
fn a_failed_write_or_sync_costs_one_checkpoint_and_no_more() {
    for failing in 0.. {
        let disk = Arc::new(MemoryDisk::default());
        let mut town = founded(disk.clone(), 40, 1);
        let mut count = 0..;
        let before = Mutex::new(move |_: &MemoryDisk| match count.next() == Some(failing) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        });
        let store = move_in(&mut town, Arc::new(Watched { disk: disk.clone(), before }));
        let mut saved = (1..=3).map_while(|_| {
            (0..3).for_each(|_| drop(town.tick()));
            store.checkpoint(&town.world, &town.certified()).ok().map(|()| town.header.tick)
        });
        let saved = saved.by_ref().last().unwrap_or(Tick(0));
        if saved == Tick(9) {
            return assert!(failing > 12);
        }
        assert!(is_sound(&town.world));
        assert!(
            store.checkpoint(&town.world, &town.certified()).is_err(),
            "it trusts no later sync"
        );
        let tick = checkpoint_on(disk.after_power_loss(|| false), &town.committee.founding).tick();
        assert!(tick == saved || tick == saved + 3);
    }
}

#[test]
fn a_flipped_bit_anywhere_is_noticed_or_harmless() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 400, 1);
    let store = move_in(&mut town, disk.clone());
    for _ in 0..6 {
        town.tick();
        store.checkpoint(&town.world, &town.certified()).unwrap();
    }
    let (files, mut random) = (disk.list().unwrap(), Random(2));
    let (mut scrap_count, mut damaged_count) = (0, 0);
    for (name, length) in files.iter().cycle().take(40 * files.len()) {
        let rotten = Arc::new(disk.after_power_loss(|| true));
        // Often near the end, where a checkpoint has its index.
        let back = random.below(*length as u32) >> (4 * random.below(4));
        let (offset, mut byte) = (length - 1 - u64::from(back), [0]);
        rotten.read(name, offset, &mut byte).unwrap();
        rotten.write(name, offset, &[byte[0] ^ 1 << random.below(8)]).unwrap();

        match Store::open(rotten, &town.committee.founding, &Threads::ONE).unwrap().1 {
            Opened::Scrap(_) => scrap_count += 1,
            Opened::Whole(snapshot) => {
                assert_eq!(snapshot.certified().header, town.header);
                for (id, number) in (0..400).flat_map(|id| [(id, 0), (id, 1)]) {
                    let page = snapshot.world().page(id, number);
                    assert!(page.is_err() || page == town.world.page(id, number));
                }
                damaged_count += usize::from(!is_sound(snapshot.world()));
            }
        }
    }
    assert!(scrap_count > 0 && damaged_count > 0);
}

#[test]
fn a_pinned_world_stays_readable_and_its_space_is_used_again() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 400, 4);
    let store = move_in(&mut town, disk.clone());
    let mut play = |checkpoint_count, is_pinned: bool| {
        let pinned = is_pinned.then(|| town.world.clone());
        for _ in 0..checkpoint_count {
            (0..8).for_each(|_| drop(town.tick()));
            store.checkpoint(&town.world, &town.certified()).unwrap();
        }
        cool(&mut town);
        assert!(
            pinned.iter().chain([&town.world]).all(is_sound) && disk.list().unwrap().len() < 70
        );
        disk.list().unwrap().iter().map(|file| file.1).sum::<u64>()
    };
    // In a young world, few pages have outgrown their patches, so a pin would keep few slots.
    let (bytes_without, bytes_with_pin) = (play(100, false), play(100, true));
    assert!(bytes_with_pin > bytes_without + 2_000_000, "the pin kept slots");
    // A shorter pin fits into those. Only the checkpoint files' share still varies.
    assert!(play(40, true) < bytes_with_pin + 300_000);
    assert!(play(300, false) < bytes_with_pin + 300_000);
}

#[test]
fn a_pinned_world_outlasts_the_patches_on_its_slots_and_the_folder_stops_growing() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 400, 4);
    let store = move_in(&mut town, disk.clone());
    let first_bytes = page_file(&disk).len();
    for _ in 0..40 {
        let pinned = town.world.clone();
        for _ in 0..10 {
            (0..4).for_each(|_| drop(town.tick()));
            store.checkpoint(&town.world, &town.certified()).unwrap();
        }
        cool(&mut town);
        assert!(is_sound(&pinned) && disk.list().unwrap().len() < 70);
    }
    let pages = page_file(&disk);
    assert!(pages.len() > first_bytes && pages.len() < first_bytes * 5 / 4, "{}", pages.len());
    checkpoint_on(disk.after_power_loss(|| false), &town.committee.founding);
}

#[test]
fn spilled_pages_leave_memory_and_harm_no_checkpoint() {
    // Patches leave only a few pages to spill.
    for patch_bytes in [0, usize::MAX] {
        spill_beside_checkpoints(patch_bytes);
    }
}

fn spill_beside_checkpoints(patch_bytes: usize) {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 1);
    let store = move_in_with(patch_bytes, &mut town, disk.clone());
    let (mut old_worlds, mut random) = (Vec::new(), Random(1));
    for tick in 1..=22 {
        let executed = town.tick().1;
        let saved = tick / 4 * 4;
        // Either may come first, and both may run at once.
        std::thread::scope(|scope| {
            scope.spawn(|| store.spill(&executed.new_pages).unwrap());
            if tick == saved {
                store.checkpoint(&town.world, &town.certified()).unwrap();
            }
        });
        let left = disk.after_power_loss(|| random.below(2) == 0);
        assert_eq!(checkpoint_on(left, &town.committee.founding).tick(), Tick(saved));
        old_worlds.push(executed.world);
    }
    cool(&mut town);
    assert!(old_worlds.iter().all(is_sound));
    disk.write("pages", 0, &vec![0; store.page_file_bytes() as usize]).unwrap();
    for world in old_worlds {
        for id in town.committee.founding.world.first_ids().into_iter().flatten() {
            let mut numbers = 0..world.page_hashes(id).len() as u32;
            assert!(numbers.all(|number| world.page(id, number).is_err()), "entity {id}");
        }
    }
}

/// No checkpoint can be read.
struct BadSectors<D>(D);

impl<D: Disk> Disk for BadSectors<D> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }
    fn read(&self, _: &str, _: u64, _: &mut [u8]) -> io::Result<()> {
        Err(io::Error::other("a bad sector"))
    }
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(name, offset, bytes)
    }
    fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

#[test]
fn an_unreadable_state_is_an_error_takes_no_write_and_is_set_aside_whole_through_any_crash() {
    let first = Arc::new(MemoryDisk::default());
    let mut town = founded(first.clone(), 120, 1);
    let (founding, store) = (town.committee.founding.clone(), move_in(&mut town, first.clone()));
    town.tick();
    store.checkpoint(&town.world, &town.certified()).unwrap();
    for crash_at in 0_u32.. {
        let (disk, mut changes) = (Arc::new(first.after_power_loss(|| true)), 0..crash_at);
        let before = Mutex::new(move |_: &MemoryDisk| {
            changes.next().map(drop).ok_or(io::Error::other("a crash"))
        });
        let failing = Arc::new(BadSectors(Watched { disk: disk.clone(), before }));
        assert!(Store::header_on(&*failing, &founding).is_err());
        let (store, _) = Store::open(failing, &founding, &Threads::ONE).unwrap();
        let refused = store.checkpoint(&town.world, &town.certified()).unwrap_err();
        assert!(refused.to_string().contains("a bad sector"));
        let is_done = store.set_aside().is_ok();

        let disk = Arc::new(disk.after_power_loss(|| false));
        let (_, opened) = Store::open(disk.clone(), &founding, &Threads::ONE).unwrap();
        if is_done || matches!(opened, Opened::Scrap(_)) {
            for (name, _) in disk.list().unwrap() {
                disk.rename(&name, name.strip_prefix("unreadable-1.").expect(&name)).unwrap();
            }
        }
        assert_eq!(checkpoint_on(disk.after_power_loss(|| false), &founding), town.certified());
        if is_done {
            break;
        }
    }
}

#[test]
fn a_state_whose_hand_over_is_not_known_is_kept_like_an_unreadable_one() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 1);
    let forgetful = Founding::from_json(town.committee.founding.to_json().as_bytes()).unwrap();
    let store = move_in(&mut town, disk.clone());
    town.committee.hand_over(0, Tick(300));
    let (tick, epoch) = (Tick(300), Epoch(1));
    let certified = town.committee.certify(Header { tick, epoch, ..town.certified().header });
    store.checkpoint(&town.world, &certified).unwrap();
    assert_eq!(Store::header_on(&*disk, &town.committee.founding).unwrap(), Some(certified.header));
    assert!(Store::header_on(&*disk, &forgetful).is_err());
    assert!(Store::open(disk, &forgetful, &Threads::ONE).unwrap().0.read_error().is_some());
}

#[test]
fn a_state_that_is_set_aside_stays_unknown_until_it_is_read_or_settled() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 1);
    let (founding, store) = (town.committee.founding.clone(), move_in(&mut town, disk.clone()));
    town.tick();
    store.checkpoint(&town.world, &town.certified()).unwrap();
    let before = Mutex::new(|_: &MemoryDisk| Ok(()));
    let failing = Arc::new(BadSectors(Watched { disk: disk.clone(), before }));
    Store::open(failing.clone(), &founding, &Threads::ONE).unwrap().0.set_aside().unwrap();
    assert!(Certificates::on(&*failing, &founding).unknown.is_some());

    let read = Certificates::before_writing(&*disk, &founding, Some(u64::MAX)).unwrap();
    assert_eq!((read.unknown, read.set_aside), (None, vec![town.certified()]));
    Certificates::settle(&*disk).unwrap();
    assert_eq!(Certificates::on(&*failing, &founding).unknown, None);
}

#[test]
fn a_damaged_index_gives_its_certificate_and_stays_unknown_once_it_is_gone() {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 1);
    let (founding, store) = (town.committee.founding.clone(), move_in(&mut town, disk.clone()));
    town.tick();
    store.checkpoint(&town.world, &town.certified()).unwrap();
    let checkpoints = disk.list().unwrap().into_iter().filter(|it| it.0.starts_with("checkpoint-"));
    let (name, length) = checkpoints.max().unwrap();
    disk.write(&name, length - 12, &[0; 8]).unwrap();
    let found = Certificates::before_writing(&*disk, &founding, None).unwrap();
    assert_eq!(found.in_place, Some(town.certified()));
    disk.remove(&name).unwrap();
    assert!(Certificates::on(&*disk, &founding).unknown.is_some());
}

/// The block of `pages` with this number can be neither read nor written in part, as under the kernel's
/// cache. As on ext4, a file that ends within it cannot grow.
struct BadBlock(Arc<MemoryDisk>, u64);

impl BadBlock {
    fn check(&self, name: &str, start: u64, end: u64) -> io::Result<()> {
        let is_hit = start < (self.1 + 1) * 4_096 && end > self.1 * 4_096;
        if name == "pages" && is_hit { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }
}

impl Disk for BadBlock {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.check(name, offset, offset + buffer.len() as u64)?;
        self.0.read(name, offset, buffer)
    }
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let length = self.list()?.iter().find(|file| file.0 == name).map_or(0, |file| file.1);
        self.check(name, offset.min(length), offset + bytes.len() as u64)?;
        self.0.write(name, offset, bytes)
    }
    fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
}

#[test]
fn pages_in_a_bad_sector_are_mended_elsewhere_and_its_free_slots_fail_no_checkpoint() {
    mend_beside_a_bad_block(|_| 1);
}

#[test]
fn so_are_pages_in_the_last_sector_of_the_file() {
    mend_beside_a_bad_block(|length| (length - 1) / 4_096);
}

#[test]
fn a_page_file_that_an_earlier_release_ended_within_a_block_opens_and_is_padded() {
    let (new, old) = (Arc::new(MemoryDisk::default()), Arc::new(MemoryDisk::default()));
    let mut town = founded(new.clone(), 120, 2);
    let end = move_in(&mut town, new.clone()).page_file_bytes();
    assert_ne!(end % 4_096, 0);
    for (name, length) in new.list().unwrap() {
        let mut bytes = vec![0; if name == "pages" { end } else { length } as usize];
        new.read(&name, 0, &mut bytes).and_then(|()| old.write(&name, 0, &bytes)).unwrap();
        old.sync(&name).unwrap();
    }
    let store = move_in(&mut town, old.clone());
    town.tick();
    store.checkpoint(&town.world, &town.certified()).unwrap();
    assert_eq!(page_file(&old).len() % 4_096, 0);
    let left = old.after_power_loss(|| false);
    assert_eq!(checkpoint_on(left, &town.committee.founding), town.certified());
}

/// `block` is given the length of the page file.
fn mend_beside_a_bad_block(block: fn(u64) -> u64) {
    let disk = Arc::new(MemoryDisk::default());
    let mut town = founded(disk.clone(), 120, 2);
    let (peer, founding) = (town.world.clone(), town.committee.founding.clone());
    let budget = Budget { patch_bytes: 0, ..Budget::of(&founding) };
    let block = block(page_file(&disk).len() as u64);
    let failing = Arc::new(BadBlock(disk.clone(), block));
    let (store, opened) = Store::open_within(budget, failing, &founding, &Threads::ONE).unwrap();
    town.world = opened.world().clone();
    drop(opened);
    let damaged = town.world.scrub(0, usize::MAX).0;
    let copy = |name: &PageName| peer.page(name.entity, name.number).unwrap().unwrap();
    let copies = Vec::from_iter(damaged.iter().map(copy));
    let copies = Vec::from_iter(damaged.iter().copied().zip(copies.iter().map(Vec::as_slice)));
    assert!(!damaged.is_empty() && store.mend(&town.world, &copies).unwrap() == damaged);
    for _ in 0..8 {
        town.tick();
        store.checkpoint(&town.world, &town.certified()).unwrap();
    }
    let left = BadBlock(Arc::new(disk.after_power_loss(|| false)), block);
    assert_eq!(checkpoint_on(left, &founding), town.certified());
}
