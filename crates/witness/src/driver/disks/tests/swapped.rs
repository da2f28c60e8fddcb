//! Starts of one witness, between which some of its folders are exchanged for others.

use super::*;
use hollowmere_rules::Hollowmere;
use hollowmere_state::{Disk, Store};
use hollowmere_testing::{Town, first_world};
use std::{io, time::UNIX_EPOCH};

#[derive(Clone)]
pub(super) struct Folders {
    pub state: Arc<dyn Disk>,
    pub archive: Archive,
    pub key: Arc<Mutex<KeyFolder>>,
}

#[derive(Default)]
pub(super) struct KeyFolder {
    pub tag: Option<u64>,
    pub is_read_only: bool,
    pub is_damaged: bool,
}

impl KeyNote for Mutex<KeyFolder> {
    fn read(&self) -> io::Result<Option<u64>> {
        let folder = self.lock();
        if folder.is_damaged { Err(io::Error::other("damaged")) } else { Ok(folder.tag) }
    }

    fn write(&self, tag: u64) -> io::Result<()> {
        if self.lock().is_read_only {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        *self.lock() = KeyFolder { tag: Some(tag), ..KeyFolder::default() };
        Ok(())
    }
}

impl Folders {
    pub fn empty() -> Self {
        Self {
            state: Arc::new(MemoryDisk::default()),
            archive: Archive::memory(),
            key: Arc::default(),
        }
    }

    /// Empty ones, for the same key.
    pub fn others(&self) -> Self {
        Self { key: self.key.clone(), ..Self::empty() }
    }

    /// Each start has a log of its own, without ticks. The log folder's notes stay.
    pub async fn start(&self, context: &deterministic::Context, town: &Town) -> Disks {
        let now = context.current().duration_since(UNIX_EPOCH).unwrap();
        self.start_on_log(context, town, &format!("log-{}", now.as_secs())).await
    }

    /// A start after which the world moves on, so that the folders get their tag.
    pub async fn take_part(&self, context: &deterministic::Context, town: &Town) -> Disks {
        let disks = self.start(context, town).await;
        disks.settle(context).await.unwrap();
        write_notes(context, &disks).await;
        disks
    }

    pub async fn start_on_log(
        &self,
        context: &deterministic::Context,
        town: &Town,
        log: &str,
    ) -> Disks {
        let (Self { state, archive, key }, founding) =
            (self.clone(), town.committee.founding.clone());
        let role = Role::Follower { peers: Peers::new(0..0, |_, _, _| async { None }) };
        let mut config = Config::new(founding, &Hollowmere, role, state, archive, Threads::ONE);
        config.history.partition = log.into();
        config.last_tag = Some(key);
        let (disks, _) =
            Disks::open(context, config.clone(), config.history, (Tick(0), true)).await.unwrap();
        // History wins the race to the archive.
        context.sleep(Duration::from_secs(1)).await;
        disks.read_all(context).await.unwrap();
        write_notes(context, &disks).await;
        disks
    }

    pub async fn archive_next_tick(&self, town: &mut Town) {
        let record = next_record(town);
        let mut writer = self.archive.write(&town.committee.founding);
        writer.push(&record).await.unwrap();
        writer.finish().await.unwrap();
    }
}

pub(super) async fn write_notes(context: &deterministic::Context, disks: &Disks) {
    disks.write_stamps(&mut context.child("notes")).await.unwrap();
}

pub(super) async fn lose_log_folder(context: &deterministic::Context) {
    notes::TAG.set(context, None).await.unwrap();
}

pub(super) fn missing(disks: &Disks) -> Vec<Source> {
    Vec::from_iter(disks.verdict().missing)
}

pub(super) fn town() -> Town {
    let params = Town::params(120, 0);
    Town::new(4, &params, first_world(&params))
}

pub(super) fn next_record(town: &mut Town) -> TickRecord {
    let (inputs, executed) = town.tick();
    TickRecord::new(town.certified().certificate().clone(), inputs, &executed.receipts)
}

/// Whether the witness knows of this tick, or knows that a read has failed.
fn heeds(disks: &Disks, tick: Tick) -> bool {
    disks.newest_tick() >= tick || !disks.verdict().unread.is_empty()
}

#[test]
fn an_archive_that_is_not_mounted_is_unknown() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        own.archive_next_tick(&mut town).await;
        let unmounted = Folders { archive: Archive::memory(), ..own.clone() };
        let is_heeded = missing(&unmounted.start(&context, &town).await) == [Source::Archive];
        assert_eq!(own.start(&context, &town).await.newest_tick(), Tick(1));
        assert!(is_heeded, "the empty mount point counts as the archive");
    });
}

#[test]
fn a_folder_stays_missing_through_restarts_until_it_is_back() {
    deterministic::Runner::default().start(async |context| {
        let (town, own) = (town(), Folders::empty());
        let empty = own.others();
        own.take_part(&context, &town).await;
        let no_state = Folders { state: empty.state.clone(), ..own.clone() };
        let no_archive = Folders { archive: empty.archive.clone(), ..own.clone() };
        for (folders, expected) in [
            (&no_state, &[Source::State][..]),
            (&no_archive, &[Source::Archive]),
            (&empty, &[Source::State, Source::Archive]),
            (&own, &[]),
        ]
        .repeat(2)
        {
            let disks = folders.start(&context, &town).await;
            assert_eq!(missing(&disks), expected);
            assert_eq!(disks.elsewhere().borrow().is_unread, expected.contains(&Source::Archive));
        }
        lose_log_folder(&context).await;
        assert_eq!(missing(&no_archive.start(&context, &town).await), [Source::Archive]);
    });
}

#[test]
fn folders_are_replaced_once_the_world_moves_on_or_the_operator_gives_them_up() {
    for is_given_up in [false, true] {
        deterministic::Runner::default().start(async |context| {
            let (town, old) = (town(), Folders::empty());
            let new = old.others();
            old.take_part(&context, &town).await;
            let disks = new.start(&context, &town).await;
            if is_given_up {
                disks.give_up([Source::State, Source::Archive].into())
            } else {
                disks.settle(&context).await.unwrap()
            }
            assert!(missing(&disks).is_empty() && !disks.elsewhere().borrow().is_unread);
            write_notes(&context, &disks).await;
            assert_eq!(missing(&new.start(&context, &town).await), []);
            // Nothing was signed on the new ones, so a disk that was given up may still return.
            let expected = if is_given_up { &[][..] } else { &[Source::State, Source::Archive] };
            assert_eq!(missing(&old.start(&context, &town).await), expected);
        });
    }
}

#[test]
fn folders_that_were_given_up_pass_no_more_once_the_world_has_moved_on_with_the_new_ones() {
    for restarts in [false, true] {
        deterministic::Runner::default().start(async |context| {
            let (town, old) = (town(), Folders::empty());
            let new = old.others();
            old.take_part(&context, &town).await;
            let mut disks = new.start(&context, &town).await;
            disks.give_up([Source::State, Source::Archive].into());
            write_notes(&context, &disks).await;
            if restarts {
                disks = new.start(&context, &town).await;
            }
            disks.settle(&context).await.unwrap();
            write_notes(&context, &disks).await;
            let tag = new.key.lock().tag;
            new.take_part(&context, &town).await;
            assert_eq!(new.key.lock().tag, tag, "a backup of the new ones would be missing");
            assert_eq!(
                missing(&old.start(&context, &town).await),
                [Source::State, Source::Archive]
            );
        });
    }
}

#[test]
fn an_archive_that_is_away_for_one_start_is_not_missing_once_it_is_back() {
    deterministic::Runner::default().start(async |context| {
        let (town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        let stand_in = Folders { archive: Archive::memory(), ..own.clone() };
        let disks = stand_in.start(&context, &town).await;
        write_notes(&context, &disks).await;
        assert_eq!(missing(&disks), [Source::Archive]);
        assert_eq!(missing(&own.start(&context, &town).await), []);
    });
}

/// A lost witness follows one tick into its true archive, and then starts on all its true folders.
fn is_true_log_old_after_a_start_on(wrong: fn(Folders) -> Folders) -> bool {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        let lost = wrong(own.clone()).start(&context, &town).await;
        lost.handle_following(&context, Some(true)).await;
        write_notes(&context, &lost).await;
        own.archive_next_tick(&mut town).await;
        let back = own.start(&context, &town).await;
        assert_eq!(back.newest_tick(), Tick(1));
        back.elsewhere().borrow().beyond_history > Tick(0)
    })
}

#[test]
fn a_start_without_the_log_does_not_make_it_old() {
    assert!(!is_true_log_old_after_a_start_on(|own| own));
}

#[test]
fn a_start_without_the_log_and_the_state_does_not_make_the_log_old() {
    let wrong = |own: Folders| Folders { archive: own.archive.clone(), ..own.others() };
    assert!(!is_true_log_old_after_a_start_on(wrong), "the true log counts as old");
}

/// The files whose names begin so cannot be read.
struct Unreadable(Arc<dyn Disk>, &'static str);

impl Disk for Unreadable {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if name.starts_with(self.1) {
            return Err(io::Error::other("a bad sector"));
        }
        self.0.read(name, offset, buffer)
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

/// A state folder that was empty before these ticks, and got a checkpoint of each.
fn state_of_next_ticks(town: &mut Town, tick_count: usize) -> Arc<dyn Disk> {
    let (disk, founding) = (Arc::new(MemoryDisk::default()), town.committee.founding.clone());
    let (store, _) = Store::open(disk.clone(), &founding, &Threads::ONE).unwrap();
    let world = store.first_world(&Hollowmere, &founding, &Threads::ONE).unwrap();
    for _ in 0..tick_count {
        town.header.tick = town.header.tick.next();
        store.checkpoint(&world, &town.certified()).unwrap();
    }
    disk
}

/// The state folder is wiped after a backup with two checkpoints, gets new ones, and becomes unreadable.
fn does_backup_end_the_doubt(new_checkpoint_count: usize) -> bool {
    deterministic::Runner::default().start(async |context| {
        let (mut town, mut own) = (town(), Folders::empty());
        let backup = state_of_next_ticks(&mut town, 2);
        let later = state_of_next_ticks(&mut town, new_checkpoint_count);
        own.state = Arc::new(Unreadable(later, "checkpoint-"));
        assert!(heeds(&own.start(&context, &town).await, town.header.tick));
        own.state = backup;
        !heeds(&own.start(&context, &town).await, town.header.tick)
    })
}

#[test]
fn a_state_stays_unknown_behind_a_backup_whose_checkpoint_numbers_are_as_high() {
    assert!(!does_backup_end_the_doubt(3));
    assert!(!does_backup_end_the_doubt(2), "the backup passes for the state that was never read");
}

#[test]
fn an_earlier_certificate_does_not_replace_a_shown_one_that_cannot_be_read() {
    deterministic::Runner::default().start(async |context| {
        let (town, own) = (town(), Folders::empty());
        let at = |tick| town.committee.certify(Header { tick: Tick(tick), ..town.header });
        own.start(&context, &town).await.keep_shown(&context, at(9)).await.unwrap();
        commonware_runtime::Storage::remove(&context, "shown", None).await.unwrap();
        let failing =
            Folders { state: Arc::new(Unreadable(own.state.clone(), "shown")), ..own.clone() };
        failing.start(&context, &town).await.keep_shown(&context, at(5)).await.unwrap();
        assert!(heeds(&failing.start(&context, &town).await, Tick(9)));
        assert_eq!(own.start(&context, &town).await.newest_tick(), Tick(9));
    });
}

pub(super) fn untagged(disks: &Disks) -> Vec<Source> {
    Vec::from_iter(disks.verdict().untagged)
}

#[test]
fn a_witness_that_has_lost_its_log_takes_no_mount_point_for_its_folder() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        let empty = own.others();
        own.take_part(&context, &town).await;
        lose_log_folder(&context).await;
        let no_state = Folders { state: empty.state.clone(), ..own.clone() };
        for _restart in 0..2 {
            let disks = empty.start(&context, &town).await;
            assert_eq!(untagged(&disks), [Source::State, Source::Archive]);
            assert!(!disks.elsewhere().borrow().is_unread, "no vouch waits for a new archive");
            assert_eq!(untagged(&no_state.start(&context, &town).await), [Source::State]);
            empty.archive_next_tick(&mut town).await;
        }
        let back = own.start(&context, &town).await;
        assert_eq!((untagged(&back), missing(&back)), (vec![], vec![]));

        lose_log_folder(&context).await;
        let disks = empty.start(&context, &town).await;
        disks.give_up([Source::State, Source::Archive].into());
        write_notes(&context, &disks).await;
        assert_eq!(untagged(&empty.start(&context, &town).await), []);
    });
}

#[test]
fn an_archive_that_is_mounted_under_a_wiped_witness_is_read_within_seconds() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        own.archive_next_tick(&mut town).await;
        lose_log_folder(&context).await;
        let mut wiped = own.others().start(&context, &town).await;
        wiped.config.history.archive = own.archive;
        let _ = context
            .timeout(Duration::from_secs(2), wiped.clone().tend_archive(context.child("tend")))
            .await;
        assert_eq!((wiped.newest_tick(), untagged(&wiped)), (Tick(1), vec![Source::State]));
    });
}

async fn look_again(context: &deterministic::Context, disks: &Disks) {
    let look = disks.clone().look_again(context.child("look"));
    context.timeout(Duration::from_millis(500), look).await.unwrap();
}

#[test]
fn the_look_before_a_signature_finds_ticks_that_were_copied_in() {
    deterministic::Runner::default().start(async |context| {
        let (mut town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        let disks = own.start(&context, &town).await;
        own.archive_next_tick(&mut town).await;
        look_again(&context, &disks).await;
        assert_eq!(disks.newest_tick(), Tick(1));
    });
}

#[test]
fn giving_up_the_state_does_not_cover_an_archive_that_is_unmounted_later() {
    deterministic::Runner::default().start(async |context| {
        let (town, own) = (town(), Folders::empty());
        own.take_part(&context, &town).await;
        lose_log_folder(&context).await;
        let mut disks =
            Folders { archive: own.archive.clone(), ..own.others() }.start(&context, &town).await;
        disks.give_up(untagged(&disks).into_iter().collect());
        write_notes(&context, &disks).await;
        disks.config.history.archive = Archive::memory();
        look_again(&context, &disks).await;
        assert_eq!(missing(&disks), [Source::Archive]);
    });
}

#[test]
fn no_look_counts_while_a_disk_is_mounted_over_the_folders_in_use() {
    deterministic::Runner::default().start(async |context| {
        let mut disks = Folders::empty().take_part(&context, &town()).await;
        disks.config.check_place = Some(Arc::new(|| Err(io::Error::other("replaced"))));
        let look = disks.clone().look_again(context.child("look"));
        assert!(context.timeout(Duration::from_secs(60), look).await.is_err());
    });
}
