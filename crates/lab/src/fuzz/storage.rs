//! State and history, as a peer serves them and as a disk gives them back.

use super::{
    Script,
    honest::{HONEST, TICKS},
};
use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::{FutureExt, TryStreamExt, executor::block_on};
use hollowmere_history::{Archive, Config, History};
use hollowmere_host::time::Instant;
use hollowmere_network::Peers;
use hollowmere_protocol::{Domain, Tick, TickRecord, decode, encode};
use hollowmere_state::{Disk, Opened, Snapshot, Store, Threads, World, catch_up::Shelf};
use hollowmere_testing::MemoryDisk;
use hollowmere_testing::replica::{Replica, Setup};
use hollowmere_witness::snapshot::{Download, Wanted};
use object_store::{ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};

fn open(disk: &Arc<MemoryDisk>) -> (Store, Opened) {
    Store::open(disk.clone(), &HONEST.founding, &Threads::ONE).expect("damage is no error")
}

fn contents(disk: &MemoryDisk) -> Vec<(String, Vec<u8>)> {
    let read = |(name, length): (String, u64)| {
        let mut bytes = vec![0; length as usize];
        disk.read(&name, 0, &mut bytes).unwrap();
        (name, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

/// Downloads the newest tick from three peers, of whom the first spoils requests and answers.
fn download(store: Store, local: World, script: &mut Script) -> (Arc<Store>, Snapshot) {
    let (newest, mut shelf) = (HONEST.newest(), Shelf::default());
    let snapshot = Snapshot::new(newest.world.clone(), newest.certified.clone()).unwrap();
    drop(shelf.offer(snapshot, Instant::default()));
    let (founding, store) = (HONEST.founding.clone(), Arc::new(store));
    let (local, peers) = ((store.clone(), local), Peers::new(1..=3, |_, _, _| async { None }));
    let mut download =
        Download::new(founding, local, &peers, Wanted::default(), Instant::default());
    for now in (0..3000).map(|step| Instant::from_ms(100 * step)) {
        for ask in download.poll_asks(now) {
            let mut spoil =
                |bytes: Vec<u8>| if ask.peer == 1 { script.spoil(&bytes) } else { bytes };
            let request = decode(&spoil(encode(&ask.request)));
            let answer = request.map(|request| encode(&shelf.prepare(request, now)()));
            download
                .handle_answer((ask.id, ask.peer), &spoil(answer.unwrap_or_default()), now)
                .unwrap();
        }
        if let Some(snapshot) = download.poll_finished(now, &Threads::ONE) {
            return (store, snapshot);
        }
    }
    panic!("two honest peers were not enough")
}

/// Each page reads as it was certified, or as damaged. Returns whether none is damaged.
fn check_pages(snapshot: &Snapshot) -> bool {
    let truth = &HONEST.ticks[snapshot.tick().0 as usize].world;
    assert_eq!(snapshot.world().roots(), truth.roots());
    let ids = 0..HONEST.params.id_count();
    let pages = ids.flat_map(|id| (0..truth.page_hashes(id).len() as u32).map(move |n| (id, n)));
    pages.fold(true, |is_whole, (id, number)| {
        let page = snapshot.world().page(id, number);
        assert!(page.is_err() || page == truth.page(id, number));
        is_whole && page.is_ok()
    })
}

/// Both sides of a download, from nothing or from an older tick.
pub fn snapshot(mut script: Script) {
    let (store, _) = open(&Arc::default());
    let older = HONEST.ticks.get(script.below(8)).map(|tick| tick.world.clone());
    assert!(check_pages(&download(store, older.unwrap_or_default(), &mut script).1));
}

struct File {
    name: String,
    bytes: Vec<u8>,
    /// What each checksum covers. It follows at once.
    parts: Vec<Range<usize>>,
}

/// Checkpoints with any edits, under good checksums too. A download then mends what was loaded.
pub fn checkpoint(mut script: Script) {
    const CHECKSUM: Domain = Domain::named("hollowmere/checkpoint-1");
    static FILES: LazyLock<Vec<File>> = LazyLock::new(|| {
        let disk = Arc::default();
        let (store, _) = open(&disk);
        for tick in &HONEST.ticks[1..4] {
            // A page remembers where it was stored, and the honest world's must stay in memory.
            let mut replica = Replica::new(HONEST.committee.clone(), Setup::PLAIN);
            let records = &HONEST.records[..tick.certified.tick().0 as usize];
            records.iter().for_each(|record| drop(replica.advance(&record.inputs)));
            store.checkpoint(&replica.world, &tick.certified).unwrap();
        }
        let read = |(name, bytes): (String, Vec<u8>)| {
            let (mut parts, mut start) = (Vec::new(), 0);
            for end in (0..bytes.len().saturating_sub(32)).filter(|_| name.starts_with("check")) {
                if end > start && CHECKSUM.hash(&bytes[start..end]).0 == bytes[end..end + 32] {
                    parts.push(std::mem::replace(&mut start, end + 32)..end);
                }
            }
            File { name, bytes, parts }
        };
        let files: Vec<_> = contents(&disk).into_iter().map(read).collect();
        assert!(files.iter().any(|file| file.parts.len() > 1), "the checksums were found");
        files
    });
    let (disk, is_honest) = (Arc::<MemoryDisk>::default(), script.is_over());
    for File { name, bytes, parts } in &*FILES {
        let mut bytes = bytes.clone();
        for part in parts {
            for _ in 0..script.byte() / 64 {
                script.overwrite(&mut bytes[part.clone()]);
                let checksum = CHECKSUM.hash(&bytes[part.clone()]).0;
                bytes[part.end..][..32].copy_from_slice(&checksum);
            }
        }
        match script.byte() {
            ..192 => disk.write(name, 0, &bytes).unwrap(),
            192..250 => disk.write(name, 0, &script.spoil(&bytes)).unwrap(),
            _ => {}
        }
    }

    let files = contents(&disk);
    let (store, opened) = open(&disk);
    let is_whole = matches!(&opened, Opened::Whole(snapshot) if check_pages(snapshot));
    assert!(is_whole || !is_honest);
    // A certificate of an unknown epoch may be true, so such a state is set aside, and never overwritten.
    let (store, opened) = match store.read_error() {
        None => (store, opened),
        Some(error) => {
            assert!(error.contains("the hand-over to epoch"), "{error}");
            assert!(contents(&disk) == files);
            store.set_aside().unwrap();
            open(&disk)
        }
    };
    let (store, mended) = download(store, opened.world().clone(), &mut Script(&[]));
    store.checkpoint(mended.world(), mended.certified()).unwrap();
    store.close();
    let Opened::Whole(again) = open(&disk).1 else { panic!("the mended state does not load") };
    check_pages(&again);
}

fn check_record(record: &TickRecord) {
    let truth = &HONEST.records[record.tick().0 as usize - 1];
    assert_eq!(record.certificate.header, truth.certificate.header);
    assert_eq!((&record.inputs, &record.outcomes), (&truth.inputs, &truth.outcomes));
}

/// Of the frames of history, or the entries of a log. Each follows its length and its checksum.
pub fn bodies(bytes: &[u8], checksum_bytes: usize) -> Vec<Range<usize>> {
    let body_at = |offset: usize| {
        let length = u32::from_le_bytes(*bytes[offset..].first_chunk()?) as usize;
        let start = offset + 4 + checksum_bytes;
        Some(start..start + length).filter(|body| body.end <= bytes.len())
    };
    std::iter::successors(body_at(0), |body| body_at(body.end)).collect()
}

/// Gives each frame or entry the checksum that is due to its offset and its body.
pub fn forge_checksums<const N: usize>(
    bytes: &mut [u8],
    checksum_of: impl Fn(usize, &[u8]) -> [u8; N],
) {
    for body in bodies(bytes, N) {
        let checksum = checksum_of(body.start - N - 4, &bytes[body.clone()]);
        bytes[body.start - N..body.start].copy_from_slice(&checksum);
    }
}

pub fn frame_checksum(_offset: usize, body: &[u8]) -> [u8; 16] {
    *Domain::named("hollowmere/frame").hash(body).0.first_chunk().expect("a hash is longer")
}

/// An archive's segment and its name, read plainly and by a witness; requests; and answers.
pub fn history(mut script: Script) {
    static SEGMENT: LazyLock<(String, Vec<u8>)> = LazyLock::new(|| {
        let archive = Archive::memory();
        let mut writer = archive.write(&HONEST.founding);
        HONEST.records.iter().for_each(|record| block_on(writer.push(record)).unwrap());
        block_on(writer.finish()).unwrap();
        let path = block_on(archive.store().list(None).try_next()).unwrap().unwrap().location;
        let bytes = block_on(block_on(archive.store().get(&path)).unwrap().bytes()).unwrap();
        (path.to_string(), bytes.into())
    });
    let (founding, is_honest) = (&HONEST.founding, script.is_over());
    let mut bytes = script.spoil(&SEGMENT.1);
    if let Some(frames) =
        bytes.get_mut(8 + 4 * (TICKS as usize + 1)..).filter(|_| script.byte() < 128)
    {
        forge_checksums(frames, frame_checksum);
    }
    let name = if script.byte() < 224 {
        SEGMENT.0.clone().into()
    } else {
        script.spoil(SEGMENT.0.as_ref())
    };
    let (archive, path) = (Archive::memory(), Path::from(&*String::from_utf8_lossy(&name)));
    block_on(archive.store().put(&path, bytes.into())).unwrap();

    if script.byte() >= 192 {
        let mut reader = archive.read(founding, Tick(script.number()));
        while let Ok(Some(record)) = block_on(reader.next()) {
            check_record(&record);
        }
        return;
    }
    let script = Arc::new(Mutex::new(script.0.to_vec()));
    deterministic::Runner::seeded(0).start(|context| async move {
        let config = Config::new(founding.clone(), archive);
        let history = History::open(context.child("history"), config).await.unwrap();
        // Only the newest tick is in its log, so it serves the others from the archive.
        history.append(Arc::new(HONEST.records[TICKS as usize - 1].clone())).await.unwrap();
        let serving = history.clone();
        let peers = Peers::new([1], move |_, _, request| {
            let (script, serving) = (script.clone(), serving.clone());
            async move {
                let request = Script::resume(&script, |script| script.spoil(&request));
                let answer = serving.answer(request.into()).await;
                Some(Script::resume(&script, |script| script.spoil(&answer)).into())
            }
        });
        let mut fetch: hollowmere_history::Fetch = history.fetch(&peers, Tick(1));
        context.sleep(Duration::from_millis(400)).await;
        let fetched = std::iter::from_fn(|| fetch.next().now_or_never());
        let count = fetched.inspect(|record| check_record(record)).count();
        assert!(!is_honest || count > 0);
        history.get(Tick(2)).await.inspect(|record| check_record(record));
    });
}
