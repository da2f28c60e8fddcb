//! A failed read is no absence, and nothing that could not be read is destroyed.

use super::archive::{copy_into, holder, questions_until_whole, segments};
use super::*;
use commonware_utils::probability;
use futures::{
    FutureExt, StreamExt,
    executor::block_on,
    future::{join, join_all},
};
use hollowmere_history::{lacks, whole_through};
use hollowmere_protocol::encode;
use object_store::{ObjectStore, limit::LimitStore, local::LocalFileSystem};
use std::fs;
use std::os::unix::fs::{FileTypeExt, symlink};
use std::os::unix::net::UnixListener;
use std::path::Path;

/// A socket is listed like a file, and even root cannot open it. Returns what ends the fault.
fn make_unreadable(file: &Path) -> impl FnOnce() + use<> {
    let (file, bytes) = (file.to_owned(), fs::read(file).unwrap());
    let socket = file.with_file_name("s");
    UnixListener::bind(&socket).unwrap();
    fs::rename(socket, &file).unwrap();
    move || {
        fs::remove_file(&file).unwrap();
        fs::write(file, bytes).unwrap();
    }
}

fn is_unreadable(file: &Path) -> bool {
    file.metadata().unwrap().file_type().is_socket()
}

/// History takes this for a bucket.
pub(super) fn bucket_in(folder: &Path) -> Archive {
    Archive::new(LocalFileSystem::new_with_prefix(folder).unwrap())
}

#[test]
fn an_archive_that_cannot_be_read_is_not_one_that_ends_with_the_log() {
    let (chain, folder) = (Chain::new(60, |_| 1), tempfile::tempdir().unwrap());
    let file = block_on(copy_into(&chain, folder.path()));
    let archive = Archive::folder(folder.path()).unwrap();
    let newest = || {
        let newest = block_on(archive.newest_after(Tick(9), &chain.committee.founding));
        newest.error.map_or(Ok(newest.record.map(|it| it.tick())), Err)
    };
    let mend = make_unreadable(&file);
    assert!(newest().is_err());
    mend();
    assert_eq!(newest().unwrap(), Some(Tick(60)));
    fs::write(file, "cut").unwrap();
    assert!(newest().unwrap_err().to_string().contains("tick 60 is damaged"));
}

#[test]
fn an_unreadable_segment_is_fetched_anew_and_set_aside_in_a_folder_but_left_alone_in_a_bucket() {
    let chain = Chain::new(100, |_| 1);
    for is_folder in [true, false] {
        let (chain, folder) = (&chain, tempfile::tempdir().unwrap());
        simulate(|context| async move {
            let file = copy_into(chain, folder.path()).await;
            let archive = Archive::folder(folder.path()).unwrap();
            let archive = if is_folder { archive } else { bucket_in(folder.path()) };
            let history = chain.open(&context, "a", &archive).await;
            let peer = chain.open(&context, "peer", &Archive::memory()).await;
            chain.append(&history, 61..=100).await;
            chain.append(&peer, 1..=100).await;
            history.mend_from(&peers_of(&[peer]));
            // The stand-in for a bucket lists no socket, so the fault comes between two listings.
            seconds(&context, 5).await;
            assert!(history.get(Tick(1)).await.is_some());
            let _ = make_unreadable(&file);
            assert_eq!(history.get(Tick(1)).await, None);
            seconds(&context, 30).await;
            assert_eq!(history.get(Tick(1)).await.is_some(), is_folder);
            let mut files = fs::read_dir(file.parent().unwrap()).unwrap();
            assert!(files.any(|it| is_unreadable(&it.unwrap().path())), "it was destroyed");
            let itself = peers_of(&[history]);
            assert_eq!(lacks(&itself, 0, Tick(1)).await, Some(false));
        });
    }
}

#[test]
fn no_peer_is_told_that_an_unreadable_segment_is_lacking() {
    let (chain, folder) = (Chain::new(100, |_| 1), tempfile::tempdir().unwrap());
    simulate(|context| async move {
        let mend = make_unreadable(&copy_into(&chain, folder.path()).await);
        let history = chain.open(&context, "a", &Archive::folder(folder.path()).unwrap()).await;
        chain.append(&history, 61..=100).await;
        history.mend_from(&peers_of(&[]));
        seconds(&context, 100).await;
        assert_eq!(lacks(&peers_of(std::slice::from_ref(&history)), 0, Tick(7)).await, Some(false));
        mend();
        seconds(&context, 30).await;
        assert!(history.status().is_whole());
    });
}

#[test]
fn one_failed_read_of_the_log_hides_no_tick() {
    let chain = Chain::new(3, |_| 1);
    simulate(|context| async move {
        let history = chain.open(&context, "a", &Archive::memory()).await;
        chain.append(&history, 1..=3).await;
        history.mend_from(&peers_of(&[]));
        seconds(&context, 1).await;
        context.storage_fault_config().write().read_rate = Some(probability!(1.0));
        assert_eq!(history.get(Tick(2)).await, None);
        assert_eq!(lacks(&peers_of(std::slice::from_ref(&history)), 0, Tick(2)).await, Some(false));
        context.storage_fault_config().write().read_rate = None;
        assert_eq!(chain.absent(&history, 1..=3).await, NONE);
    });
}

#[test]
fn foreign_entries_do_not_stop_the_filling_and_only_old_drafts_are_swept() {
    let (chain, folder) = (Chain::new(100, |_| 1), tempfile::tempdir().unwrap());
    simulate(|context| async move {
        let file = copy_into(&chain, folder.path()).await;
        for parent in [folder.path(), file.parent().unwrap()] {
            // Root can read any folder, but nobody can walk this one.
            fs::create_dir(parent.join("lost+found")).unwrap();
            symlink("..", parent.join("lost+found/up")).unwrap();
            fs::write(parent.join("Icon\r"), "").unwrap();
        }
        let draft = |number| std::path::PathBuf::from(format!("{}#{number}", file.display()));
        let others = [(draft(1), 2), (draft(2), 0), (file.with_file_name("notes#1"), 2)];
        for (path, age_hours) in &others {
            let file = fs::File::create(path).unwrap();
            let now = file.metadata().unwrap().modified().unwrap();
            file.set_modified(now - Duration::from_secs(3_600 * age_hours)).unwrap();
        }
        let history = chain.open(&context, "a", &Archive::folder(folder.path()).unwrap()).await;
        let peer = chain.open(&context, "peer", &Archive::memory()).await;
        chain.append(&history, 91..=100).await;
        chain.append(&peer, 1..=100).await;
        history.mend_from(&peers_of(&[peer]));
        seconds(&context, 10).await;
        let status = history.status();
        assert!(status.is_whole() && status.archive_error.is_none(), "{status:?}");
        assert_eq!(others.map(|(path, _)| path.exists()), [false, true, true]);
    });
}

#[test]
fn a_listing_that_fails_is_reported_without_a_break_while_segments_are_written() {
    let (chain, folder) = (Chain::new(100, |_| 10), tempfile::tempdir().unwrap());
    simulate(|context| async move {
        symlink("00000007", folder.path().join("00000007")).unwrap();
        let archive = Archive::folder(folder.path()).unwrap();
        let history = chain.open(&context, "a", &archive).await;
        history.mend_from(&peers_of(&[]));
        for tick in 1..=100 {
            context.sleep(Duration::from_millis(130)).await;
            chain.append(&history, tick..=tick).await;
            assert!(history.status().archive_error.is_some(), "at tick {tick}");
        }
        fs::remove_file(folder.path().join("00000007")).unwrap();
        assert!(!segments(&archive).await.is_empty());
        seconds(&context, 2).await;
        assert_eq!(history.status().archive_error, None);
    });
}

#[test]
fn an_archive_that_failed_a_refill_is_not_said_to_fail_once_it_is_whole() {
    let (chain, folder) = (Chain::new(100, |_| 1), tempfile::tempdir().unwrap());
    simulate(|context| async move {
        let history = chain.open(&context, "a", &Archive::folder(folder.path()).unwrap()).await;
        let peer = chain.open(&context, "peer", &Archive::memory()).await;
        let obstacle = folder.path().join("00000000");
        fs::write(&obstacle, "").unwrap();
        chain.append(&history, 100..=100).await;
        chain.append(&peer, 1..=100).await;
        history.mend_from(&peers_of(&[peer]));
        seconds(&context, 10).await;
        assert!(history.status().archive_error.is_some());
        fs::remove_file(obstacle).unwrap();
        seconds(&context, 10).await;
        let status = history.status();
        assert!(status.is_whole() && status.archive_error.is_none(), "{status:?}");
    });
}

#[test]
fn after_a_hand_over_a_segment_counts_only_once_it_was_read_again() {
    let mut chain = Arc::into_inner(Chain::new(100, |_| 1)).unwrap();
    let folder = tempfile::tempdir().unwrap();
    simulate(|context| async move {
        let file = copy_into(&chain, folder.path()).await;
        let scrub_pause = Duration::from_secs(3_000);
        let config = Config { scrub_pause, ..chain.config("a", &bucket_in(folder.path())) };
        let (holder, _task) = holder(&context, &chain, config).await;
        assert!(questions_until_whole(&context, &holder).await.is_some());
        chain.committee.hand_over(0, Tick(300));
        assert!(questions_until_whole(&context, &holder).await.is_some());
        // This store's tag misses the change, as any misses rot.
        archive::overwrite_and_keep_size_and_time(&file);
        assert_eq!(whole_through(&holder, 0).await, Some(Tick(100)));
        chain.committee.hand_over(1, Tick(600));
        assert_eq!(questions_until_whole(&context, &holder).await, None);
    });
}

#[test]
fn strangers_cannot_have_a_large_bucket_listed_again_and_again() {
    let (chain, folder) = (Chain::new(100, |_| 1), tempfile::tempdir().unwrap());
    simulate(|context| async move {
        let file = copy_into(&chain, folder.path()).await;
        let archive = bucket_in(folder.path());
        let mut writer = archive.write(&chain.committee.founding);
        for chapter in 1..60 {
            let mut record = TickRecord::clone(&chain.at(1));
            let header = Header { tick: Tick(chapter * 10_000), ..record.certificate.header };
            record.certificate = chain.committee.certificate(header, 0..3);
            writer.push(&record).await.unwrap();
        }
        writer.finish().await.unwrap();
        let config =
            Config { scrub_pause: Duration::from_secs(3_000), ..chain.config("a", &archive) };
        let (holder, _task) = holder(&context, &chain, config).await;
        while whole_through(&holder, 0).await != Some(Tick(100)) {}
        // Only a new listing shows this, and 60 pages are worth 60 s.
        fs::remove_file(file).unwrap();
        for (pause, whole) in [(30, 100), (30, 0)] {
            seconds(&context, pause).await;
            assert_eq!(whole_through(&holder, 0).await, Some(Tick(whole)));
        }
    });
}

#[test]
fn a_hole_is_not_filled_from_the_other_branch_of_a_fork() {
    let ours = Chain::new(30, |_| 1);
    let theirs = Chain::new(30, |tick| 1 + u32::from(tick == 9));
    // The node has gone over to their branch, and either one's ticks would make a mixture.
    for (given, seam) in [(&theirs, 10), (&ours, 20)] {
        let (ours, theirs) = (&ours, &theirs);
        simulate(|context| async move {
            let history = ours.open(&context, "a", &Archive::memory()).await;
            ours.append(&history, 1..=10).await;
            theirs.append(&history, 21..=30).await;
            let peer = given.open(&context, "peer", &Archive::memory()).await;
            history.mend_from(&peers_of(std::slice::from_ref(&peer)));
            seconds(&context, 60).await;
            given.append(&peer, 1..=30).await;
            seconds(&context, 60).await;
            assert!(!history.status().is_whole());
            let evidence = history.fork().now_or_never().expect("the fork went unnoticed");
            assert_eq!(evidence.map(|it| it.tick()), [Tick(seam), Tick(seam + 1)]);
        });
    }
}

#[test]
fn a_segment_of_another_branch_is_not_overwritten() {
    let folder = tempfile::tempdir().unwrap();
    let file = block_on(copy_into(&Chain::new(60, |_| 1), folder.path()));
    let first = fs::read(&file).unwrap();
    block_on(copy_into(&Chain::new(60, |_| 2), folder.path()));
    let mut files = fs::read_dir(file.parent().unwrap()).unwrap();
    assert!(files.any(|it| fs::read(it.unwrap().path()).unwrap() == first));
}

/// A disk with sectors over 4 KiB refuses such calls while they bypass the cache.
#[test]
fn a_segment_is_written_and_read_although_calls_past_the_cache_are_refused() {
    const FOLDER: &str = "REFUSING_ARCHIVE";
    if let Ok(folder) = std::env::var(FOLDER) {
        let archive = Archive::folder(folder.as_ref()).unwrap();
        block_on(archive.put_file("a/b", vec![7; 5_000].into())).unwrap();
        return;
    }
    let strace = || std::process::Command::new("strace");
    if !strace().args(["-o/dev/null", "true"]).status().is_ok_and(|it| it.success()) {
        return println!("skipped: this needs strace");
    }
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().canonicalize().unwrap();
    let mut traced = strace();
    traced.args(["-f", "-etrace=read,write,pwrite64"]);
    traced.arg("-einject=read,write,pwrite64:error=EINVAL:when=1");
    traced.arg("-P").arg(root.join("a/b")).arg("-P").arg(root.join("a/b#1"));
    traced.arg(std::env::current_exe().unwrap()).arg("calls_past_the_cache_are_refused");
    let ended = traced.env(FOLDER, &root).output().unwrap();
    let calls = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.success() && calls.matches("INJECTED").count() == 2, "{calls}");
    assert_eq!(fs::read(root.join("a/b")).unwrap(), [7; 5_000]);
}

/// The first two syncs fail: that of the copy, and that of its replacement.
#[test]
fn a_copy_whose_sync_failed_counts_only_once_it_was_written_anew_and_read_from_the_disk() {
    const FOLDER: &str = "TRACED_ARCHIVE";
    let chain = Chain::new(100, |_| 1);
    if let Ok(folder) = std::env::var(FOLDER) {
        let config = chain.config("a", &Archive::folder(folder.as_ref()).unwrap());
        return simulate(|context| async move {
            let config = Config { segment_bytes: 1 << 20, ..config };
            let (holder, _task) = holder(&context, &chain, config).await;
            assert!(questions_until_whole(&context, &holder).await.is_some());
        });
    }
    let strace = || std::process::Command::new("strace");
    if !strace().args(["-o/dev/null", "true"]).status().is_ok_and(|it| it.success()) {
        return println!("skipped: this needs strace");
    }
    let folder = tempfile::tempdir().unwrap();
    block_on(copy_into(&chain, folder.path()));
    let mut traced = strace();
    traced.args(["-f", "-etrace=fsync,/^rename,/fadvise", "-einject=fsync:error=EIO:when=1..2"]);
    traced.arg(std::env::current_exe().unwrap()).arg("a_copy_whose_sync_failed");
    let ended = traced.env(FOLDER, folder.path()).output().unwrap();
    let calls = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.success(), "{calls}");
    let mut lines = calls.lines();
    for step in ["INJECTED", "INJECTED", "rename", "DONTNEED"] {
        assert!(lines.any(|line| line.contains(step)), "{step} in {calls}");
    }
}

#[test]
fn readers_who_wait_for_a_bucket_that_hangs_hold_up_no_answer_from_the_log() {
    let (chain, folder) = (Chain::new(61, |_| 1), tempfile::tempdir().unwrap());
    simulate(|context| async move {
        copy_into(&chain, folder.path()).await;
        let bucket = LocalFileSystem::new_with_prefix(folder.path()).unwrap();
        let bucket = Arc::new(LimitStore::new(bucket, 1));
        let history = chain.open(&context, "a", &Archive::new(bucket.clone())).await;
        chain.append(&history, 61..=61).await;
        assert!(history.get(Tick(1)).await.is_some());
        // A listing that is never read to its end keeps the bucket's only connection.
        let mut listing = bucket.list(None);
        listing.next().await;

        let ask = |tick: u64| history.answer(encode(&(Tick(tick), 1u16, 0u16, false)).into());
        let newest = async {
            seconds(&context, 1).await;
            let began_at = context.current();
            assert!(ask(61).await.ends_with(&encode(&*chain.at(61))));
            context.current().duration_since(began_at).unwrap()
        };
        let took = join(join_all((2..20).map(ask)), newest).await.1;
        assert!(took < Duration::from_secs(1), "it took {took:?} of simulated time");
    });
}
