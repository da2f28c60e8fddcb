//! Candidate layouts for the state on disk, given the same peak ticks.
//!
//! `cargo run --release --example layouts -- DIR STATE_MB TICKS`
//!
//! Each loads the first state, pins it, takes a checkpoint every 50 ticks, and is opened again with
//! nothing in the operating system's cache. Pages that are read back are checked against their hash.

use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use hollowmere_protocol::{Certified, Founding, page_hash};
use hollowmere_state::{testing::*, *};
use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::{self, File},
    io::{BufWriter, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What a checkpoint must write.
#[derive(Clone)]
struct Step {
    world: World,
    certified: Certified,
    records: Vec<u32>,
    pages: Vec<(u32, u32)>,
}

trait Layout {
    /// The first step is the whole state, and stays pinned.
    fn write(&mut self, step: &Step);
    /// Reads all that a restart needs into memory.
    fn reopen(self: Box<Self>) -> Box<dyn Layout>;
    fn page(&self, id: u32, number: u32) -> Vec<u8>;
}

fn key(id: u32, number: u32) -> [u8; 8] {
    (u64::from(id) << 32 | u64::from(number)).to_be_bytes()
}

/// Pages in slots with free lists by size. A page's first slot is pinned.
struct Slots {
    file: File,
    end: u64,
    pinned_end: u64,
    places: HashMap<(u32, u32), (u64, usize)>,
    free: BTreeMap<usize, Vec<u64>>,
}

impl Slots {
    fn new(dir: &Path) -> Self {
        let file = File::options().read(true).write(true).create_new(true).open(dir.join("pages"));
        Self {
            file: file.unwrap(),
            end: 0,
            pinned_end: 0,
            places: HashMap::new(),
            free: BTreeMap::new(),
        }
    }

    fn write(&mut self, step: &Step) {
        let mut freed = Vec::new();
        for &(id, number) in &step.pages {
            let page = step.world.page(id, number).unwrap().unwrap();
            let size = page.len().next_multiple_of(32);
            let offset = self.free.entry(size).or_default().pop().unwrap_or_else(|| {
                self.end += size as u64;
                self.end - size as u64
            });
            self.file.write_all_at(&page, offset).unwrap();
            freed.extend(self.places.insert((id, number), (offset, page.len())));
        }
        self.file.sync_data().unwrap();
        self.pinned_end = if self.pinned_end == 0 { self.end } else { self.pinned_end };
        for (offset, length) in freed.into_iter().filter(|slot| slot.0 >= self.pinned_end) {
            self.free.entry(length.next_multiple_of(32)).or_default().push(offset);
        }
    }

    fn entry(&self, world: &World, id: u32, number: u32) -> Vec<u8> {
        let (offset, length) = self.places[&(id, number)];
        let hash = world.page_hashes(id)[number as usize];
        [&hash.0[..], &offset.to_le_bytes(), &(length as u32).to_le_bytes()].concat()
    }

    fn page(&self, id: u32, number: u32) -> Vec<u8> {
        let (offset, length) = self.places[&(id, number)];
        let mut page = vec![0; length];
        self.file.read_exact_at(&mut page, offset).unwrap();
        page
    }
}

/// Records and page hashes in fjall. The pages are too, unless there are slots.
struct Fjall {
    dir: PathBuf,
    separated: bool,
    slots: Option<Slots>,
    pin: Option<fjall::Snapshot>,
    spaces: [Keyspace; 3],
    db: Database,
}

impl Fjall {
    fn open(dir: &Path, separated: bool, slots: Option<Slots>) -> Self {
        let builder = Database::builder(dir.join("fjall")).worker_threads(2);
        let db = builder.journal_compression(fjall::CompressionType::None).open().unwrap();
        let spaces = ["records", "hashes", "pages"].map(|name| {
            let separation = (separated && name == "pages").then(KvSeparationOptions::default);
            db.keyspace(name, || KeyspaceCreateOptions::default().with_kv_separation(separation))
                .unwrap()
        });
        Self { dir: dir.into(), separated, slots, pin: None, spaces, db }
    }
}

impl Layout for Fjall {
    fn write(&mut self, step: &Step) {
        self.slots.iter_mut().for_each(|slots| slots.write(step));
        let (world, slots) = (&step.world, self.slots.as_ref());
        let records =
            step.records.iter().map(|&id| (key(id, 0), world.record(id).unwrap().to_vec()));
        let hashes = step.pages.iter().map(|&(id, number)| {
            let hash = || world.page_hashes(id)[number as usize].0.to_vec();
            (key(id, number), slots.map_or_else(hash, |slots| slots.entry(world, id, number)))
        });
        let pages = step.pages.iter().filter(|_| slots.is_none());
        let pages =
            pages.map(|&(id, number)| (key(id, number), world.page(id, number).unwrap().unwrap()));
        let all: [Box<dyn Iterator<Item = _>>; 3] =
            [Box::new(records), Box::new(hashes), Box::new(pages)];
        let mut batch = self.db.batch().durability(Some(PersistMode::SyncData));
        for (space, entries) in self.spaces.iter().zip(all) {
            if self.pin.is_some() {
                entries.for_each(|(key, value)| batch.insert(space, key, value));
                continue;
            }
            let mut ingestion = space.start_ingestion().unwrap();
            entries.for_each(|(key, value)| ingestion.write(key, value).unwrap());
            ingestion.finish().unwrap();
        }
        batch.commit().unwrap();
        self.pin.get_or_insert_with(|| self.db.snapshot());
    }

    fn reopen(mut self: Box<Self>) -> Box<dyn Layout> {
        let (dir, separated, slots) = (self.dir.clone(), self.separated, self.slots.take());
        drop(self);
        let again = Self::open(&dir, separated, slots);
        std::thread::scope(|scope| {
            for space in &again.spaces[..2] {
                scope.spawn(|| {
                    space.iter().map(|entry| entry.value().unwrap().to_vec()).collect::<Vec<_>>()
                });
            }
        });
        Box::new(again)
    }

    fn page(&self, id: u32, number: u32) -> Vec<u8> {
        let own = || self.spaces[2].get(key(id, number)).unwrap().unwrap().to_vec();
        self.slots.as_ref().map_or_else(own, |slots| slots.page(id, number))
    }
}

/// Slots, and one plain file with every record, written anew each time.
struct Plain(PathBuf, Slots, u32);

impl Layout for Plain {
    fn write(&mut self, step: &Step) {
        self.1.write(step);
        let mut file = BufWriter::with_capacity(1 << 20, File::create(self.0.join("new")).unwrap());
        for id in 0..self.2 {
            let record = step.world.record(id).unwrap_or_default();
            file.write_all(&(record.len() as u32).to_le_bytes()).unwrap();
            file.write_all(record).unwrap();
            for (number, hash) in (0..).zip(step.world.page_hashes(id)) {
                file.write_all(&hash.0).unwrap();
                file.write_all(&self.1.places[&(id, number)].0.to_le_bytes()).unwrap();
            }
        }
        file.into_inner().unwrap().sync_data().unwrap();
        fs::rename(self.0.join("new"), self.0.join("records")).unwrap();
    }

    fn reopen(self: Box<Self>) -> Box<dyn Layout> {
        fs::read(self.0.join("records")).unwrap();
        self
    }

    fn page(&self, id: u32, number: u32) -> Vec<u8> {
        self.1.page(id, number)
    }
}

/// Slots, and files of changed records with a rotating share of whole blocks: the `Store`.
struct Rolling(PathBuf, Arc<Founding>, Store, World);

impl Rolling {
    fn open(dir: &Path, founding: &Arc<Founding>) -> Self {
        let disk = Arc::new(Folder::open(dir).unwrap());
        let (store, opened) = Store::open(disk, founding, &Threads::new(4)).unwrap();
        Self(dir.into(), founding.clone(), store, opened.world().clone())
    }
}

impl Layout for Rolling {
    fn write(&mut self, step: &Step) {
        self.2.checkpoint(&step.world, &step.certified).unwrap();
    }

    /// Unlike the others, this includes building both trees.
    fn reopen(self: Box<Self>) -> Box<dyn Layout> {
        Box::new(Self::open(&self.0, &self.1))
    }

    fn page(&self, id: u32, number: u32) -> Vec<u8> {
        self.3.page(id, number).unwrap().unwrap()
    }
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn disk_mb(dir: &Path) -> u64 {
    files(dir).iter().flat_map(fs::metadata).map(|file| file.blocks() * 512).sum::<u64>()
        / 1_000_000
}

fn empty_cache(dir: &Path) {
    for file in files(dir).iter().flat_map(File::open) {
        file.sync_all().unwrap();
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

/// Seconds of processor time and megabytes written, by all threads.
fn usage() -> (f64, f64) {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    let jiffies: f64 = stat.split(' ').skip(13).take(2).map(|n| n.parse::<f64>().unwrap()).sum();
    let io = fs::read_to_string("/proc/self/io").unwrap();
    let written = io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap();
    (jiffies / 100.0, written.parse::<f64>().unwrap() / 1e6)
}

fn measure(name: &str, dir: &Path, steps: Vec<Step>, open: impl FnOnce() -> Box<dyn Layout>) {
    fs::create_dir(dir).unwrap();
    let (mut layout, started) = (open(), Instant::now());
    let last = steps[steps.len() - 1].world.clone();
    let mut steps = steps.into_iter();
    let first = steps.next().unwrap();
    layout.write(&first);
    let (load_s, loaded_mb) = (started.elapsed().as_secs_f64(), disk_mb(dir));
    empty_cache(dir);
    let (before, mut peak_mb, mut took) = (usage(), 0, Vec::new());
    for step in steps {
        let started = Instant::now();
        layout.write(&step);
        took.push(started.elapsed());
        // Time for flushes and compactions.
        std::thread::sleep(std::time::Duration::from_millis(700));
        peak_mb = peak_mb.max(disk_mb(dir));
    }
    let (after, ticks) = (usage(), 50.0 * took.len() as f64);
    let (processor_ms, written_mb) =
        ((after.0 - before.0) * 1e3 / ticks, (after.1 - before.1) / ticks);
    took.sort();

    empty_cache(dir);
    let started = Instant::now();
    let layout = layout.reopen();
    let (reopen_s, started) = (started.elapsed().as_secs_f64(), Instant::now());
    let (all, mut random) = (&first.pages, Random(1));
    for (id, number) in (0..2000).map(|_| all[random.below(all.len() as u32) as usize]) {
        assert_eq!(page_hash(&layout.page(id, number)), last.page_hashes(id)[number as usize]);
    }
    let (reads_ms, checkpoint_s) =
        (started.elapsed().as_millis(), took[took.len() / 2].as_secs_f64());
    println!(
        "| {name} | {load_s:.0} s | {loaded_mb} | {peak_mb} | {checkpoint_s:.1} s | {processor_ms:.1} ms | {written_mb:.1} | {reopen_s:.1} s | {reads_ms} ms |"
    );
    drop(layout);
    fs::remove_dir_all(dir).unwrap();
}

fn main() {
    let args: Vec<_> = std::env::args().collect();
    let (dir, state_mb, ticks) =
        (Path::new(&args[1]), args[2].parse().unwrap(), args[3].parse::<u32>().unwrap());
    let rules = hollowmere_rules::Params::derive(1, 400_000, 3_000_000, state_mb);
    let (params, threads) = (world_params(&rules), Threads::new(4));
    let mut town = Town::new(4, &params, World::first(&params, &threads));
    let founding = town.committee.founding.clone();
    town.executor = Executor::new(founding.clone(), threads);
    town.traffic = Traffic::new(&town.world, &params, Load::uneven(40_000, 18_000), 1);

    let step = |town: &Town, old: &World, ids: BTreeSet<u32>| {
        let pages = ids.iter().flat_map(|&id| {
            let (old, new) = (old.page_hashes(id), town.world.page_hashes(id));
            (0..new.len())
                .filter(move |&at| old.get(at) != new.get(at))
                .map(move |at| (id, at as u32))
        });
        Step {
            world: town.world.clone(),
            certified: town.certified(),
            pages: pages.collect(),
            records: ids.into_iter().collect(),
        }
    };
    let all = (0..rules.id_count()).filter(|&id| town.world.record(id).is_some());
    let mut steps = vec![step(&town, &World::default(), all.collect())];
    for _ in 0..ticks / 50 {
        let changed = (0..50).flat_map(|_| town.tick().1.changed).collect();
        steps.push(step(&town, &steps[steps.len() - 1].world, changed));
    }

    println!(
        "| Layout | Load | MB loaded | MB, peak | Checkpoint p50 | Processor a tick | MB written a tick | Reopen | 2,000 cold reads |"
    );
    measure("fjall, pages inline", dir, steps.clone(), || Box::new(Fjall::open(dir, false, None)));
    measure("fjall, pages separated", dir, steps.clone(), || {
        Box::new(Fjall::open(dir, true, None))
    });
    measure("slots + fjall", dir, steps.clone(), || {
        Box::new(Fjall::open(dir, false, Some(Slots::new(dir))))
    });
    measure("slots + one plain file", dir, steps.clone(), || {
        Box::new(Plain(dir.into(), Slots::new(dir), rules.id_count()))
    });
    // Last, since it moves the pages out of memory.
    measure("slots + rolling files", dir, steps, || Box::new(Rolling::open(dir, &founding)));
}
