use super::*;
use crate::SavedTick;
use commonware_runtime::{Runner, Spawner, Supervisor, deterministic, tokio as runtime};
use hollowmere_host::time::Monotonic;
use hollowmere_protocol::Tick;
use hollowmere_state::Disk;
use hollowmere_state::Threads;
use hollowmere_testing::{MemoryDisk, Town};
use std::{io, sync::OnceLock};

/// Every sync waits until the disk is `woken`.
struct Hung {
    disk: Arc<MemoryDisk>,
    woken: OnceLock<()>,
}

impl Disk for Hung {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(name, offset, buffer)
    }
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write(name, offset, bytes)
    }
    fn sync(&self, name: &str) -> io::Result<()> {
        self.woken.wait();
        self.disk.sync(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }
}

struct Story {
    town: Town,
    disk: Arc<Hung>,
    work: mpsc::UnboundedSender<Retired>,
}

impl Story {
    /// The housekeeper's first tick is due for a checkpoint.
    fn new() -> (Self, Housekeeper) {
        let (params, disk) = (Town::params(20, 0), Arc::new(MemoryDisk::default()));
        hollowmere_testing::found(&params, Some(disk.clone()), &Threads::ONE).unwrap();
        let mut town = Town::new(4, &params, hollowmere_testing::first_world(&params));
        let disk = Arc::new(Hung { disk, woken: OnceLock::new() });
        let (store, opened) =
            Store::open(disk.clone(), &town.committee.founding, &Threads::ONE).unwrap();
        town.world = opened.world().clone();
        let (sender, work) = mpsc::unbounded_channel();
        let housekeeper = Housekeeper {
            store: Arc::new(store),
            replay: Replay::new(1, 4_000, 0),
            recent: watch::Sender::new(Arc::default()).subscribe(),
            work,
            done: watch::Sender::new(Housekeeping::default()),
        };
        (Self { town, disk, work: sender }, housekeeper)
    }

    fn retire_a_tick(&mut self) -> Tick {
        self.town.tick();
        let (world, certified) = (self.town.world.clone(), self.town.certified());
        let saved = SavedTick { certified, world, executed: None, stages: <_>::default() };
        let retired = Retired { saved: Arc::new(saved), expired: Vec::new(), recent_count: 1 };
        assert!(self.work.send(retired).is_ok());
        self.town.header.tick
    }
}

#[test]
fn a_housekeeper_that_lags_leaves_the_state_that_was_saved_for_a_fixed_build() {
    let (mut story, housekeeper) = Story::new();
    story.retire_a_tick();
    let Story { mut town, disk, work } = story;
    disk.woken.set(()).unwrap();
    town.tick();
    housekeeper.store.checkpoint(&town.world, &town.certified()).unwrap();
    drop(work);
    let run = |context| housekeeper.run(context);
    deterministic::Runner::default().start(run).unwrap();
    assert_eq!(Store::header_on(&*disk, &town.committee.founding).unwrap(), Some(town.header));
}

#[test]
fn a_checkpoint_is_reported_for_as_long_as_it_hangs() {
    let log = tempfile::tempdir_in("/dev/shm").unwrap();
    let settings = runtime::Config::new().with_storage_directory(log.path());
    runtime::Runner::new(settings).start(|context| async move {
        let (mut story, housekeeper) = Story::new();
        let (mut done, disk) = (housekeeper.done.subscribe(), story.disk.clone());
        context.child("housekeeper").spawn(|context| housekeeper.run(Monotonic::new(context)));
        let mut comes_to_report = async |is_running: bool| {
            for _ in 0..200 {
                let tick = story.retire_a_tick();
                done.wait_for(|done| done.tick == tick).await.unwrap();
                if (done.borrow().checkpoint_s > 0) == is_running {
                    return true;
                }
            }
            false
        };
        let was_reported = comes_to_report(true).await;
        disk.woken.set(()).unwrap();
        assert!(was_reported && comes_to_report(false).await);
    });
}

#[test]
fn slow_ticks_bring_checkpoints_forward_but_not_while_catching_up() {
    let checkpoints = |execute_ms, is_current, random| {
        let mut replay = Replay::new(50, 4_000, random);
        Vec::from_iter((1..=60).filter(|_| {
            replay.handle_tick(execute_ms);
            replay.poll_checkpoint(is_current)
        }))
    };
    assert_eq!(checkpoints(65, true, 9), [10, 60]);
    assert_eq!(checkpoints(280, true, 9), [3, 18, 33, 48]);
    assert_eq!(checkpoints(280, true, 49), [15, 30, 45, 60]);
    assert_eq!(checkpoints(280, false, 9), [10, 60]);
}
