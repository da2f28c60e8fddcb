//! Whatever removes a copy of some ticks looks at the other copy first, and trusts no earlier look.

use super::archive::{edit, read_all, segments};
use super::packs::names;
use super::*;
use commonware_runtime::{Blob, ReadOptions, Spawner, Storage, WriteOptions};
use object_store::ObjectStoreExt;

/// The ticks 1 to 40 are archived, and still in the log.
async fn keeping(context: &Context, chain: &Chain, config: Config) -> History {
    let config = Config { keep_bytes: 100_000, ..config };
    let history = History::open(context.child("history"), config).await.unwrap();
    chain.append(&history, 1..=40).await;
    seconds(context, 70).await;
    history
}

async fn is_logged(context: &Context, number: u64) -> bool {
    context.scan("a").await.unwrap().contains(&number.to_be_bytes().to_vec())
}

#[test]
fn a_log_file_goes_only_while_the_archive_gives_its_ticks() {
    let chain = &Chain::new(150, |_| 10);
    type Injury = fn(&mut Vec<u8>);
    let injuries: [Option<Injury>; 3] =
        [None, Some(|bytes| bytes[3_000] ^= 1), Some(|bytes| bytes.truncate(3_000))];
    for injury in injuries {
        for pack_file_bytes in [0, u64::MAX] {
            simulate(|context| async move {
                let archive = Archive::memory();
                let config = Config { pack_file_bytes, ..chain.config("a", &archive) };
                let history = keeping(&context, chain, config).await;
                let first = segments(&archive).await.remove(0);
                match injury {
                    Some(injury) => edit(&archive, &first, injury).await,
                    None => archive.store().delete(&first).await.unwrap(),
                }
                assert!(is_logged(&context, 0).await);
                chain.append(&history, 41..=150).await;
                seconds(&context, 300).await;
                assert!(!is_logged(&context, 0).await, "the file stays for good");
                assert_eq!(chain.absent(&history, 1..=150).await, NONE);
            });
        }
    }
}

#[test]
fn a_segment_that_vanishes_is_written_again_from_the_log() {
    let chain = Chain::new(40, |_| 10);
    simulate(|context| async move {
        let archive = Archive::memory();
        let history = keeping(&context, &chain, chain.config("a", &archive)).await;
        history.mend_from(&peers_of(&[]));
        seconds(&context, 5).await;
        let before = segments(&archive).await;
        archive.store().delete(&before[0]).await.unwrap();
        seconds(&context, 70).await;
        assert_eq!(segments(&archive).await, before);
    });
}

#[test]
fn a_log_file_whose_segment_was_packed_meanwhile_is_not_archived_again() {
    let chain = Chain::new(150, |_| 10);
    simulate(|context| async move {
        let archive = Archive::memory();
        let history = keeping(&context, &chain, chain.config("a", &archive)).await;
        let packed = read_all(&chain, &archive).await.0;
        let records = Vec::from_iter((1..=packed.0).map(|tick| (*chain.at(tick)).clone()));
        for plain in segments(&archive).await {
            archive.store().delete(&plain).await.unwrap();
        }
        archive.write_packed(&chain.committee.founding, &records).await.unwrap();
        chain.append(&history, 41..=150).await;
        seconds(&context, 30).await;
        assert!(!is_logged(&context, 0).await);
        let names = names(&archive).await;
        assert_eq!(names.iter().filter(|it| it.starts_with("1-")).count(), 1, "{names:?}");
    });
}

#[test]
fn a_segment_goes_only_while_the_pack_with_its_ticks_is_there() {
    let chain = Chain::new(60, |_| 1);
    simulate(|context| async move {
        let archive = Archive::memory();
        // The gap ends a pack, so the last segment's turn comes after its ticks were packed.
        for ticks in [1..=5, 8..=60, 9..=12] {
            chain.write_plain(&archive, ticks).await;
        }
        let config = Config { mend_bytes_per_s: 1_000, ..chain.config("a", &archive) };
        let history = History::open(context.child("history"), config).await.unwrap();
        history.append(chain.of_next_chapter()).await.unwrap();
        history.mend_from(&peers_of(&[]));
        while names(&archive).await != ["1-5.pack", "8-60.pack", "9-12.ticks"] {
            seconds(&context, 1).await;
        }
        archive.store().delete(&segments(&archive).await[1]).await.unwrap();
        seconds(&context, 600).await;
        assert_eq!(chain.absent(&history, 9..=12).await, NONE);
    });
}

#[test]
fn a_damaged_segment_goes_only_while_those_that_replace_it_are_there() {
    let chain = Chain::new(150, |_| 10);
    simulate(|context| async move {
        let (archive, peer) =
            (Archive::memory(), chain.open(&context, "peer", &Archive::memory()).await);
        chain.append(&peer, 30..=150).await;
        chain.write_plain(&archive, 1..=149).await;
        let damaged = segments(&archive).await.remove(0);
        edit(&archive, &damaged, |bytes| bytes.truncate(bytes.len() / 2)).await;
        let config = Config { mend_bytes_per_s: 5_000, ..chain.config("a", &archive) };
        let history = History::open(context.child("history"), config).await.unwrap();
        chain.append(&history, 150..=150).await;
        history.mend_from(&peers_of(&[peer]));
        assert_eq!(chain.absent(&history, 149..=149).await, [149]);
        seconds(&context, 30).await;
        let written = segments(&archive).await;
        assert!(written[1..].contains(&damaged), "the mending is not under way: {written:?}");
        archive.store().delete(&written[0]).await.unwrap();
        seconds(&context, 600).await;
        assert_eq!(chain.absent(&history, 1..=150).await, NONE);
        assert!(!segments(&archive).await.contains(&damaged));
    });
}

/// The first file of a log that holds these ticks.
async fn file_of(context: &Context, chain: &Arc<Chain>, ticks: RangeInclusive<u64>) -> Vec<u8> {
    let (chain, archive) = (chain.clone(), Archive::memory());
    let write = |context| async move {
        chain.append(&chain.open(&context, "returned", &archive).await, ticks).await;
    };
    context.child("other").spawn(write).await.unwrap();
    seconds(context, 1).await;
    let (file, length) = context.open("returned", &0u64.to_be_bytes()).await.unwrap();
    let bytes = file.read_at(0, length as usize, ReadOptions::default()).await.unwrap();
    bytes.coalesce().as_ref().to_vec()
}

/// As when a disk is mounted over the folder: the name leads to another file than any open handle.
async fn put_file(context: &Context, number: u64, bytes: Vec<u8>) {
    let _ = context.remove("a", Some(&number.to_be_bytes())).await;
    let (file, _) = context.open("a", &number.to_be_bytes()).await.unwrap();
    file.write_at(0, bytes, WriteOptions::SYNC).await.unwrap();
}

#[test]
fn the_log_neither_writes_over_nor_removes_the_files_of_a_disk_that_has_returned() {
    let chain = &Chain::new(200, |_| 10);
    // One is due to be pruned, and the other to be filled.
    for number in [0, 7] {
        simulate(|context| async move {
            let returned = file_of(&context, chain, 1..=5).await;
            let (archive, running) = (Archive::memory(), chain.clone());
            let config = Config { keep_bytes: 60_000, ..chain.config("a", &archive) };
            let run = move |context: Context| async move {
                let history = History::open(context.child("history"), config).await.unwrap();
                running.append(&history, 11..=40).await;
                seconds(&context, 5).await;
                put_file(&context, number, returned).await;
                for tick in 41..=200 {
                    if history.append(running.at(tick)).await.is_err() {
                        break;
                    }
                }
                seconds(&context, 30).await;
            };
            context.child("run").spawn(run).await.unwrap();
            seconds(&context, 1).await;
            let history = chain.open(&context, "a", &archive).await;
            assert_eq!(chain.absent(&history, 1..=5).await, NONE, "of file {number}");
        });
    }
}

/// Packs every file, and keeps it in the log for a while. The ticks 11 to 40 are archived.
async fn keeping_packed(context: &Context, chain: &Chain, archive: &Archive) -> History {
    let config = Config { pack_file_bytes: 0, keep_bytes: 60_000, ..chain.config("a", archive) };
    let history = History::open(context.child("history"), config).await.unwrap();
    chain.append(&history, 11..=40).await;
    seconds(context, 70).await;
    assert!(is_logged(context, 0).await);
    history
}

#[test]
fn a_packed_log_file_goes_only_while_its_tables_and_each_entry_are_as_they_were_written() {
    let chain = &Chain::new(150, |_| 10);
    for eighths in 1..=8 {
        simulate(|context| async move {
            let archive = Archive::memory();
            let history = keeping_packed(&context, chain, &archive).await;
            let flip = |bytes: &mut Vec<u8>| {
                let at = bytes.len() * eighths / 8 - 1;
                bytes[at] ^= 1;
            };
            edit(&archive, &segments(&archive).await[0], flip).await;
            chain.append(&history, 41..=150).await;
            seconds(&context, 300).await;
            assert!(!is_logged(&context, 0).await, "the file stays for good");
            assert_eq!(chain.absent(&history, 11..=150).await, NONE, "{eighths} eighths in");
        });
    }
}

#[test]
fn a_packed_log_file_does_not_go_unread_once_its_name_leads_to_other_ticks() {
    let chain = &Chain::new(150, |_| 10);
    for is_longer in [false, true] {
        simulate(|context| async move {
            let mut returned = file_of(&context, chain, 1..=5).await;
            let frame_bytes = returned.len() / 5;
            let history = keeping_packed(&context, chain, &Archive::memory()).await;
            let own = 20_000usize.div_ceil(frame_bytes) as u64;
            if is_longer {
                context.remove("returned", None).await.unwrap();
                returned.splice(..0, file_of(&context, chain, 11..=10 + own).await);
            } else {
                returned.resize(own as usize * frame_bytes, 0);
            }
            put_file(&context, 0, returned).await;
            chain.append(&history, 41..=150).await;
            seconds(&context, 300).await;
            assert_eq!(chain.absent(&history, 1..=5).await, NONE, "longer: {is_longer}");
        });
    }
}
