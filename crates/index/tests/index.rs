//! The index on a real disk, fed made-up ticks.

use hollowmere_index::{Entries, Index, Place, Source, TICKS_MAX};
use hollowmere_protocol::{ActionId, Domain, EntityId, Tick};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// Citizen `c` acts twice in each tick that is a multiple of `c`.
#[derive(Default)]
struct Town {
    citizens: u32,
    newest: AtomicU64,
    hole: AtomicU64,
    reads: AtomicU64,
}

fn id(tick: u64, citizen: EntityId, nth: u8) -> ActionId {
    Domain::ACTION.hash_encoded(&(tick, citizen, nth))
}

impl Town {
    fn new(citizens: u32, newest: u64) -> Self {
        Self { citizens, newest: newest.into(), ..Self::default() }
    }

    /// Keeps an index for as long as `story` runs.
    async fn with_index(&self, folder: &Path, keep_ticks: u64, story: impl AsyncFnOnce(&Index)) {
        let index = Index::new(folder.join("index"), keep_ticks);
        tokio::select! {
            never = index.keep(self) => match never {},
            // Not a promise about time: it only ends a test that would otherwise hang.
            told = tokio::time::timeout(Duration::from_secs(120), story(&index)) => told.unwrap(),
        }
    }
}

impl Source for Town {
    fn newest(&self) -> Tick {
        Tick(self.newest.load(Relaxed))
    }

    async fn receipts(&self, Tick(tick): Tick) -> Option<Entries> {
        self.reads.fetch_add(1, Relaxed);
        let acting = (1..=self.citizens).filter(|&citizen| tick.is_multiple_of(citizen.into()));
        let entries =
            acting.flat_map(|citizen| [0, 1].map(|nth| (citizen, id(tick, citizen, nth))));
        (tick != self.hole.load(Relaxed)).then(|| entries.collect())
    }
}

async fn covers(index: &Index, first: u64, newest: u64) {
    while index.covered() != (Tick(first)..Tick(newest + 1)) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

async fn finds(index: &Index, tick: u64, citizen: EntityId) -> bool {
    let place = Place { tick: Tick(tick), citizen };
    index.places(id(tick, citizen, 1), Tick(tick)).await.map(|it| it.items) == Some(vec![place])
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[tokio::test]
async fn it_finds_actions_and_pages_a_citizens_ticks_across_generations() {
    let (town, folder) = (Town::new(5, 60), tempfile::tempdir().unwrap());
    town.with_index(folder.path(), 80, async |index| {
        covers(index, 1, 60).await;
        assert!(finds(index, 1, 1).await && finds(index, 60, 5).await);
        assert_eq!(index.places(id(7, 2, 0), Tick(60)).await.map(|it| it.items), Some(vec![]));
        let (mut all, mut through) = (Vec::new(), Tick(60));
        while let page @ [.., last] = &index.ticks(3, through).await.unwrap().items[..] {
            assert!(page.len() <= TICKS_MAX);
            all.extend(page.iter().map(|tick| tick.0));
            through = *last - 1;
        }
        assert_eq!(all, Vec::from_iter((1..=20).rev().map(|nth| 3 * nth)));

        let (ticks, ()) =
            tokio::join!(index.ticks(3, Tick(63)), async { town.newest.store(63, Relaxed) });
        assert_ne!(
            ticks.map(|ticks| ticks.items[0]),
            Some(Tick(60)),
            "it waits, or else says nothing"
        );
    })
    .await;
}

#[tokio::test]
async fn it_forgets_what_is_beyond_the_retention() {
    let (town, folder) = (Town::new(1, 16), tempfile::tempdir().unwrap());
    town.with_index(folder.path(), 16, async |index| {
        for newest in (16..=48).step_by(8) {
            town.newest.store(newest, Relaxed);
            covers(index, newest - 15, newest).await;
        }
        assert!(finds(index, 33, 1).await);
        assert_eq!(index.places(id(31, 1, 1), Tick(48)).await.map(|it| it.items), Some(vec![]));
        // Nine generations, and the database's own keyspace.
        assert!(fs::read_dir(folder.path().join("index/keyspaces")).unwrap().count() <= 10);
    })
    .await;
}

#[tokio::test]
async fn a_hole_in_history_holds_up_no_new_tick_and_is_filled_later() {
    let (town, folder) = (Town::new(1, 30), tempfile::tempdir().unwrap());
    town.hole.store(10, Relaxed);
    town.with_index(folder.path(), 1_000, async |index| {
        covers(index, 11, 30).await;
        town.newest.store(35, Relaxed);
        covers(index, 11, 35).await;
        town.hole.store(0, Relaxed);
        covers(index, 1, 35).await;
        assert!(finds(index, 10, 1).await);
    })
    .await;
}

#[tokio::test]
async fn while_it_lacks_ticks_it_skips_none_and_denies_no_action() {
    let (town, folder) = (Town::new(3, 10), tempfile::tempdir().unwrap());
    town.with_index(folder.path(), 1_000, async |index| covers(index, 1, 10).await).await;
    town.newest.store(20, Relaxed);
    town.hole.store(15, Relaxed);
    town.with_index(folder.path(), 1_000, async |index| {
        let ticks = async |through| Some(index.ticks(3, Tick(through)).await?.items);
        covers(index, 16, 20).await;
        assert_eq!(ticks(20).await, Some(vec![Tick(18)]));
        assert_eq!(ticks(17).await, None);
        assert!(index.places(id(15, 3, 0), Tick(20)).await.is_none());
        assert!(finds(index, 9, 3).await);

        town.hole.store(0, Relaxed);
        covers(index, 1, 20).await;
        assert_eq!(ticks(17).await, Some([15, 12, 9, 6, 3].map(Tick).into()));
        assert_eq!(ticks(2).await, Some(vec![]));
    })
    .await;
}

#[tokio::test]
async fn a_restart_reads_only_the_ticks_that_it_missed() {
    let (town, folder) = (Town::new(3, 40), tempfile::tempdir().unwrap());
    town.with_index(folder.path(), 1_000, async |index| covers(index, 1, 40).await).await;
    town.newest.store(70, Relaxed);
    town.with_index(folder.path(), 1_000, async |index| {
        covers(index, 1, 70).await;
        assert!(finds(index, 3, 3).await && finds(index, 42, 3).await);
    })
    .await;
    assert_eq!(town.reads.load(Relaxed), 70);

    // Unless the process ended while it opened the database.
    fs::write(folder.path().join("index/opening"), []).unwrap();
    town.with_index(folder.path(), 1_000, async |index| covers(index, 1, 70).await).await;
    assert_eq!(town.reads.load(Relaxed), 140);
}

#[tokio::test]
async fn whichever_file_is_lost_cut_short_or_damaged_every_action_is_found_again() {
    let mishaps: [fn(&Path); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| {
            let file = fs::File::options().write(true).open(file).unwrap();
            file.set_len(file.metadata().unwrap().len().min(1_000) / 2).unwrap();
        },
        |file| {
            use std::os::unix::fs::FileExt;
            let file = fs::File::options().write(true).open(file).unwrap();
            file.write_all_at(&[0xa5; 8], file.metadata().unwrap().len().min(400) / 2).unwrap();
        },
    ];
    let mut stories = tokio::task::JoinSet::new();
    for mishap in mishaps {
        for nth in 0.. {
            let (town, folder) = (Town::new(2, 6), tempfile::tempdir().unwrap());
            town.with_index(folder.path(), 1_000, async |index| covers(index, 1, 6).await).await;
            flush(folder.path());
            town.newest.store(12, Relaxed);
            town.with_index(folder.path(), 1_000, async |index| covers(index, 1, 12).await).await;
            let mut files = files(folder.path());
            files.sort();
            let Some(file) = files.get(nth) else { break };
            mishap(file);
            stories.spawn(async move {
                town.with_index(folder.path(), 1_000, async |index| {
                    for tick in 1..=12 {
                        while !finds(index, tick, 1).await {
                            tokio::time::sleep(Duration::from_millis(20)).await;
                        }
                    }
                })
                .await
            });
        }
    }
    assert!(stories.join_all().await.len() >= 18);
}

/// Moves what the journal holds into a table, as happens to a larger index by itself.
fn flush(folder: &Path) {
    // An index that was dropped holds the lock until its threads have finished their last job.
    let database = loop {
        match fjall::Database::builder(folder.join("index")).open() {
            Err(fjall::Error::Locked) => std::thread::sleep(Duration::from_millis(20)),
            opened => break opened.unwrap(),
        }
    };
    for name in database.list_keyspace_names() {
        database.keyspace(&name, Default::default).unwrap().rotate_memtable_and_wait().unwrap();
    }
}

#[tokio::test]
async fn a_folder_that_is_deleted_while_it_runs_is_made_again() {
    let (town, folder) = (Town::new(1, 5), tempfile::tempdir().unwrap());
    town.with_index(folder.path(), 1_000, async |index| {
        covers(index, 1, 5).await;
        fs::remove_dir_all(folder.path().join("index")).unwrap();
        town.newest.store(6, Relaxed);
        covers(index, 1, 6).await;
        assert!(finds(index, 1, 1).await && folder.path().join("index").exists());
    })
    .await;
}

#[tokio::test]
async fn a_lookup_claims_no_tick_that_was_indexed_after_it_had_searched() {
    let (town, folder) = (Town::new(1, 9), tempfile::tempdir().unwrap());
    town.hole.store(5, Relaxed);
    town.with_index(folder.path(), 80, async |index| {
        covers(index, 6, 9).await;
        let rebuild = async {
            // Lookups take turns, so the other one has searched when this one ends.
            index.ticks(1, Tick(9)).await.unwrap();
            town.hole.store(0, Relaxed);
            covers(index, 1, 9).await;
        };
        let mut lookup = std::pin::pin!(index.ticks(1, Tick(9)));
        let early = tokio::select! {
            biased;
            found = &mut lookup => Some(found),
            () = std::future::ready(()) => None,
        };
        rebuild.await;
        let found = if let Some(found) = early { found } else { lookup.await }.unwrap();
        assert_eq!(found.searched, Tick(6)..Tick(10));
        assert!(!found.items.contains(&Tick(5)));
    })
    .await;
}
