//! Packs: their frozen bytes, their size, and the ways into and out of them.

use super::archive::{edit, read_all, segments};
use super::cold::Bucket;
use super::*;
use futures::executor::block_on;
use hollowmere_history::pack::{self, Packer};
use hollowmere_history::{CertifiedInputs, Coded, Pack, lacks};
use hollowmere_protocol::keys::BlsSignature;
use hollowmere_protocol::{Certificate, Seed, decode, encode};
use object_store::ObjectStoreExt;
use std::ops::Range;

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/packs");

fn pack_of(records: &[TickRecord]) -> Bytes {
    let mut packer = Packer::default();
    records.iter().for_each(|record| packer.push(record));
    packer.finish().concat().into()
}

fn unpacked(pack: &Bytes, records: &[TickRecord]) -> Option<Vec<TickRecord>> {
    pack::unpack(pack, &Vec::from_iter(records.iter().map(|it| it.certificate.clone())))
}

/// Unsorted, with extreme numbers, and with citizens who have several keys. No certificate is valid.
fn odd_records(seed: u64, action_counts: &[usize]) -> Vec<TickRecord> {
    fn number(random: &mut impl RngExt) -> u64 {
        [0, u64::MAX, 1 << 63, random.random(), random.random_range(0..200)]
            [random.random_range(0..8).min(4)]
    }
    fn string(random: &mut impl RngExt) -> Bytes {
        let length = [0, 1, 2, 3, 3, 3, 64, 65, 66, 300][random.random_range(0..10)];
        (0..length).map(|_| [0, 1, random.random()][random.random_range(0..3)]).collect()
    }
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut certificate = Certificate::of_founding(&TestCommittee::of(4).founding);
    let record = |&count: &usize| {
        let actions = Vec::from_iter((0..count).map(|_| {
            let body = ActionBody {
                world: [1, 2, 3, random.random_range(0..9) / 8],
                citizen: number(random) as u32,
                key: PublicKey([random.random_range(0..5) / 2; 32]),
                sequence: number(random),
                expiry: Tick(number(random)),
                verb: string(random),
            };
            Action { body, signature: Signature(random.random()) }
        }));
        let seed =
            (count > 0).then(|| Seed { leader: 3, signature: BlsSignature(random.random()) });
        let outcomes =
            (0..count).map(|_| random.random_bool(0.8).then(|| string(random))).collect();
        certificate.header.tick += 1;
        let inputs = decode(&encode(&(actions, seed))).unwrap();
        TickRecord { certificate: certificate.clone(), inputs, outcomes }
    };
    action_counts.iter().map(record).collect()
}

#[test]
fn any_inputs_and_outcomes_come_back_as_they_were() {
    for seed in 0..20 {
        let records = odd_records(seed, &[0, 1, 300, 2, 0, 1_000, 300]);
        assert!(unpacked(&pack_of(&records), &records) == Some(records), "seed {seed}");
    }
}

#[test]
fn the_frozen_records_give_the_frozen_bytes() {
    let read = |name| Bytes::from(std::fs::read(format!("{VECTORS}/{name}.bin")).unwrap());
    let records: Vec<TickRecord> = decode(&read("records")).unwrap();
    assert!(pack_of(&records) == read("canonical"));
    assert!(unpacked(&read("canonical"), &records).as_ref() == Some(&records));
    let archive = Archive::memory();
    block_on(archive.write_packed(&TestCommittee::of(4).founding, &records)).unwrap();
    let segment = block_on(archive.get_file(block_on(segments(&archive))[0].as_ref()));
    assert!(segment.unwrap() == Some(read("segment")));
}

#[test]
fn a_pack_ends_at_32_mib_if_its_keys_are_few_and_else_at_256() {
    let mut record = odd_records(0, &[1]).remove(0);
    let mut action = record.inputs[0].clone();
    // With its outcome and the tick's own nine bytes, it takes 512 KiB.
    (action.body.verb, record.outcomes) = (vec![1; (512 << 10) - 124 - 1 - 9].into(), vec![None]);
    for (key_count, tick_count) in [(1, 64), (7, 70), (1_000, 512)] {
        let mut packer = Packer::default();
        let fills = |tick: &u32| {
            action.body.citizen = tick % key_count;
            packer
                .push(&TickRecord { inputs: Inputs::new(vec![action.clone()]), ..record.clone() });
            packer.is_full()
        };
        assert_eq!((1..).find(fills), Some(tick_count));
    }
}

impl Chain {
    /// Packs every log file, however small.
    async fn open_packing(&self, context: &Context, name: &str, archive: &Archive) -> History {
        let config = Config { pack_file_bytes: 0, ..self.config(name, archive) };
        History::open(context.child("history"), config).await.unwrap()
    }

    /// A tick that ends the first chapter for whoever holds it.
    pub(super) fn of_next_chapter(&self) -> Arc<TickRecord> {
        let header = Header { tick: Tick(10_000), ..self.at(1).certificate.header };
        let certificate = self.committee.certificate(header, 0..3);
        Arc::new(TickRecord { certificate, ..(*self.at(1)).clone() })
    }

    pub(super) async fn write_plain(&self, archive: &Archive, ticks: RangeInclusive<u64>) {
        let mut writer = archive.write(&self.committee.founding);
        for tick in ticks {
            writer.push(&self.at(tick)).await.unwrap();
        }
        writer.finish().await.unwrap();
    }

    /// A node that is past the first chapter, and has no peers.
    async fn open_converting(&self, context: &Context, archive: &Archive) -> History {
        let history = self.open(context, "a", archive).await;
        history.append(self.of_next_chapter()).await.unwrap();
        history.mend_from(&peers_of(&[]));
        history
    }
}

/// The first and last tick in each file's name, and its ending.
pub(super) async fn names(archive: &Archive) -> Vec<String> {
    let short = |path: &object_store::path::Path| {
        let parts = Vec::from_iter(path.filename().unwrap().split(['-', '.']));
        let [first, last] = [0, 1].map(|at| parts[at].trim_start_matches('0'));
        format!("{first}-{last}.{}", path.extension().unwrap())
    };
    segments(archive).await.iter().map(short).collect()
}

#[test]
fn busy_log_files_are_written_once_as_packs_and_read_like_any_segment() {
    let chain = Chain::new(60, |tick| if tick % 20 == 5 { 5_000 } else { 100 });
    simulate(|context| async move {
        let bucket = Bucket::default();
        let archive = Archive::new(bucket.clone());
        let history = chain.open_packing(&context, "a", &archive).await;
        let holder = peers_of(std::slice::from_ref(&history));
        history.mend_from(&peers_of(&[]));
        chain.append(&history, 1..=60).await;
        seconds(&context, 70).await;
        let names = names(&archive).await;
        assert!(names.len() == 2 && names.iter().all(|it| it.ends_with(".pack")), "{names:?}");
        assert_eq!(bucket.moments.lock().len(), 2, "nothing else was written");
        assert!(history.status().log_bytes < 50_000, "{:?}", history.status());

        assert_eq!(chain.absent(&history, 1..=60).await, NONE);
        let (read_through, founding) =
            (read_all(&chain, &archive).await.0, &chain.committee.founding);
        assert!(read_through >= Tick(59));
        let newest = archive.newest_after(Tick(3), founding).await;
        assert!(newest.error.is_none() && newest.record.unwrap().tick() == read_through);
        assert_eq!(hollowmere_history::whole_through(&holder, 0).await, Some(Tick(60)));
        let other = chain.open(&context, "b", &Archive::memory()).await;
        let mut records: hollowmere_history::Fetch = other.fetch(&holder, Tick(1));
        let mut inputs = other.fetch::<CertifiedInputs>(&holder, Tick(1));
        for tick in 1..=60 {
            assert_eq!(records.next().await, chain.at(tick));
            assert_eq!(*inputs.next().await.inputs, chain.at(tick).inputs);
        }
    });
}

#[test]
fn a_reader_of_old_ticks_has_each_unpacked_by_few_of_many_peers() {
    let chain = Chain::new(200, |tick| if (41..=50).contains(&tick) { 30_000 } else { 0 });
    simulate(|context| async move {
        let (archive, mut holders) = (Archive::memory(), Vec::new());
        for name in ["a", "b", "c", "d", "e", "f"] {
            let history = chain.open_packing(&context, name, &archive).await;
            history.mend_from(&peers_of(&[]));
            chain.append(&history, 1..=200).await;
            seconds(&context, 70).await;
            holders.push(history);
        }
        let (unpacked, clock) =
            (Arc::new(parking_lot::Mutex::new(0)), Arc::new(context.child("hop")));
        let counted = unpacked.clone();
        let peers = Peers::new(0..6, move |peer, _, request| {
            let (holder, unpacked) = (holders[usize::from(peer)].clone(), counted.clone());
            let clock = clock.clone();
            async move {
                clock.sleep(Duration::from_millis(200)).await;
                let (answer, read_bytes) = holder.answer_and_count(request).await;
                *unpacked.lock() += usize::from(read_bytes > 1 << 20);
                Some(answer)
            }
        });
        let now = hollowmere_host::time::instant(&context);
        (0..6).for_each(|peer| peers.table().handle_tip(peer, Tick(200), now));
        let reader = chain.open(&context, "reader", &Archive::memory()).await;
        let mut records: hollowmere_history::Fetch = reader.fetch(&peers, Tick(41));
        for tick in 41..=50 {
            assert!(records.next().await == chain.at(tick));
        }
        // Each of the ten once for its outline, and mostly once for its pieces.
        let count = *unpacked.lock();
        assert!((20..30).contains(&count), "{count}");
    });
}

#[test]
fn no_file_leaves_the_log_while_its_pack_cannot_be_written() {
    let chain = Chain::new(100, |_| 10);
    let folder = tempfile::tempdir().unwrap();
    let (archive, obstacle) =
        (Archive::folder(folder.path()).unwrap(), folder.path().join("00000000"));
    std::fs::write(&obstacle, "").unwrap();
    simulate(|context| async move {
        let history = chain.open_packing(&context, "a", &archive).await;
        chain.append(&history, 1..=100).await;
        seconds(&context, 200).await;
        let status = history.status();
        assert!(status.archive_error.is_some() && status.unarchived_bytes == status.log_bytes);
        assert_eq!(chain.absent(&history, 1..=100).await, NONE);
        std::fs::remove_file(&obstacle).unwrap();
        seconds(&context, 70).await;
        assert!(history.status().log_bytes < 50_000, "{:?}", history.status());
        assert_eq!(chain.absent(&history, 1..=100).await, NONE);
    });
}

#[test]
fn the_scrub_finds_damage_anywhere_in_a_pack_and_it_is_mended_and_packed_again() {
    let chain = Chain::new(10, |_| 5);
    let records = Vec::from_iter(chain.records.iter().map(|it| (**it).clone()));
    simulate(|context| async move {
        let (archive, peer) =
            (Archive::memory(), chain.open(&context, "b", &Archive::memory()).await);
        chain.append(&peer, 1..=10).await;
        archive.write_packed(&chain.committee.founding, &records).await.unwrap();
        let path = segments(&archive).await.remove(0);
        let sound = archive.get_file(path.as_ref()).await.unwrap().unwrap();
        let history = chain.open(&context, "a", &archive).await;
        history.append(chain.of_next_chapter()).await.unwrap();
        history.mend_from(&peers_of(&[peer]));
        // The magic, three offsets, the count of keys, a key, a tick, and the end.
        for at in [0, 8, 20, 48, 52, 70, sound.len() / 2, sound.len() - 1, sound.len()] {
            let spoil = |bytes: &mut Vec<u8>| match bytes.get_mut(at) {
                Some(byte) => *byte ^= 1,
                None => bytes.push(0),
            };
            edit(&archive, &path, spoil).await;
            seconds(&context, 200).await;
            assert_eq!(names(&archive).await, ["1-10.pack"], "byte {at}");
            assert!(archive.get_file(path.as_ref()).await.unwrap().unwrap() == sound, "byte {at}");
        }
    });
}

/// Converts what the bucket holds, and gives what it held after each write and each removal.
fn convert(chain: &Arc<Chain>, bucket: Bucket) -> Vec<Bucket> {
    let (chain, archive) = (chain.clone(), Archive::new(bucket.clone()));
    simulate(|context| async move {
        let history = chain.open_converting(&context, &archive).await;
        assert_eq!(chain.absent(&history, 1..=16).await, [11], "a kill has lost ticks");
        seconds(&context, 40).await;
        assert_eq!(names(&archive).await, ["1-10.pack", "12-16.pack"]);
        assert_eq!(chain.absent(&history, 1..=16).await, [11]);
        assert_eq!(history.status().damaged_segments, 0);
    });
    std::mem::take(&mut bucket.moments.lock())
}

#[test]
fn a_kill_at_any_step_of_a_conversion_and_of_the_next_loses_nothing() {
    let (chain, bucket) = (Chain::new(16, |tick| tick as u32 % 4), Bucket::default());
    for ticks in [1..=4, 3..=7, 4..=5, 8..=10, 12..=16] {
        block_on(chain.write_plain(&Archive::new(bucket.clone()), ticks));
    }
    bucket.moments.lock().clear();
    let moments = convert(&chain, bucket);
    assert_eq!(moments.len(), 2 + 5);
    for again in moments.into_iter().flat_map(|killed| convert(&chain, killed)) {
        convert(&chain, again);
    }
}

#[test]
fn a_segment_stays_unless_it_is_certified_and_of_the_same_branch_as_its_pack() {
    let (ours, theirs) = (Chain::new(20, |_| 3), Chain::new(20, |_| 4));
    for is_fork in [false, true] {
        let (ours, theirs) = (ours.clone(), theirs.clone());
        simulate(|context| async move {
            let archive = Archive::memory();
            ours.write_plain(&archive, 1..=10).await;
            let mut other = (*theirs.at(5)).clone();
            if !is_fork {
                other.certificate = ours.at(5).certificate.clone();
            }
            archive.write_packed(&ours.committee.founding, &[other]).await.unwrap();
            let _history = ours.open_converting(&context, &archive).await;
            seconds(&context, 40).await;
            let first = if is_fork { "1-10.ticks" } else { "1-10.pack" };
            assert_eq!(names(&archive).await, [first, "5-5.pack"]);
        });
    }
}

#[test]
fn readers_who_listed_a_chapter_before_it_was_packed_miss_nothing() {
    let chain = Chain::new(20, |_| 3);
    simulate(|context| async move {
        let bucket = Bucket::default();
        let archive = Archive::new(bucket.clone());
        chain.write_plain(&archive, 1..=1).await;
        chain.write_plain(&archive, 2..=20).await;
        let mut reader = archive.read(&chain.committee.founding, Tick(1));
        reader.next().await.unwrap();
        let history = chain.open_converting(&context, &archive).await;
        seconds(&context, 27).await;
        let stall = bucket.ranged_reads.lock().await;
        let converted = async {
            seconds(&context, 6).await;
            assert_eq!(names(&archive).await, ["1-20.pack"]);
            drop(stall);
        };
        assert_eq!(futures::join!(history.get(Tick(7)), converted).0, Some(chain.at(7)));
        assert_eq!(history.status().damaged_segments, 0);
        assert_eq!(reader.next().await.unwrap().as_ref(), Some(&*chain.at(2)));
    });
}

/// One pack, which can be out of reach.
struct Kept(Pack, parking_lot::Mutex<Option<Bytes>>);

#[async_trait::async_trait]
impl Coded for Kept {
    async fn pack_of(&self, _: Tick) -> Option<RangeInclusive<Tick>> {
        Some(self.0.first..=self.0.last)
    }

    async fn read(&self, _: Tick, bytes: Range<u64>) -> Option<Bytes> {
        Some(self.1.lock().as_ref()?.slice(bytes.start as usize..bytes.end as usize))
    }

    async fn certificate(&self, tick: Tick) -> Option<Certificate> {
        self.0.certificates.get((tick - self.0.first) as usize).cloned()
    }
}

#[test]
fn coded_ticks_are_served_and_are_never_holes_or_lacking() {
    let chain = Chain::new(30, |tick| if tick == 5 { 5_000 } else { 3 });
    simulate(|context| async move {
        let archive = Archive::memory();
        for ticks in [1..=8, 9..=15, 16..=29] {
            chain.write_plain(&archive, ticks).await;
        }
        let history = chain.open(&context, "a", &archive).await;
        let (holder, other) = (
            peers_of(std::slice::from_ref(&history)),
            chain.open(&context, "b", &Archive::memory()).await,
        );
        chain.append(&history, 30..=30).await;
        history.mend_from(&peers_of(&[]));
        assert!(history.pack(Tick(25), Tick(31)).await.is_none());
        let pack = history.pack(Tick(1), Tick(20)).await.unwrap();
        let bytes = pack_of(&Vec::from_iter((1..=20).map(|tick| (*chain.at(tick)).clone())));
        assert!(pack.parts.concat() == bytes);
        let kept = Arc::new(Kept(pack, None.into()));
        history.read_coded_from(kept.clone());

        history.drop_whole(Tick(1)..Tick(11)).await.unwrap();
        assert_eq!(names(&archive).await, ["9-15.ticks", "16-29.ticks"]);
        history.drop_whole(Tick(11)..Tick(21)).await.unwrap();
        assert_eq!(names(&archive).await, ["16-29.ticks"]);
        seconds(&context, 100).await;
        assert!(history.status().is_whole(), "{:?}", history.status());
        assert_eq!(history.get(Tick(5)).await, None);
        assert_eq!(lacks(&holder, 0, Tick(5)).await, Some(false));

        *kept.1.lock() = Some(bytes);
        assert_eq!(chain.absent(&history, 1..=30).await, NONE);
        let mut records: hollowmere_history::Fetch = other.fetch(&holder, Tick(1));
        for tick in 1..=30 {
            assert_eq!(records.next().await, chain.at(tick));
        }
    });
}

#[test]
fn the_scrub_begins_no_pass_before_its_period_is_over() {
    let chain = Chain::new(10, |_| 3);
    simulate(|context| async move {
        let archive = Archive::memory();
        chain.write_plain(&archive, 1..=10).await;
        let config =
            Config { scrub_period: Duration::from_secs(1_000), ..chain.config("a", &archive) };
        let history = History::open(context.child("history"), config).await.unwrap();
        history.mend_from(&peers_of(&[]));
        seconds(&context, 100).await;
        let path = segments(&archive).await.remove(0);
        edit(&archive, &path, |bytes| bytes[0] = 0).await;
        for (wait_s, first_byte) in [(900, 0), (200, b'H')] {
            seconds(&context, wait_s).await;
            assert_eq!(archive.store().get_range(&path, 0..1).await.unwrap()[0], first_byte);
        }
    });
}
