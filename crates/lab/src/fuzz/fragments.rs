//! Manifests, fragments and requests of shared history.

use super::Script;
use bytes::Bytes;
use commonware_runtime::{Runner, Supervisor, deterministic};
use hollowmere_history::{
    Archive, Coded, Config, History,
    fragments::{
        self,
        code::{Layout, Manifest},
    },
};
use hollowmere_host::Tasks;
use hollowmere_protocol::{Domain, Hash, Tick, encode, pledge::Code};
use hollowmere_testing::TestCommittee;
use std::sync::LazyLock;

const NUMBERS: [u16; 5] = [1, 7, 16, 30, 31];

static COMMITTEE: LazyLock<TestCommittee> = LazyLock::new(|| TestCommittee::of(4));
static PACK: LazyLock<Bytes> = LazyLock::new(|| (0..=255).cycle().take(700).collect());
static CODED: LazyLock<(Layout, Vec<Vec<u8>>)> = LazyLock::new(|| {
    Layout::encode(Code(4), Tick(1)..=Tick(9), std::slice::from_ref(&*PACK), &NUMBERS).unwrap()
});

pub fn fragments(mut script: Script) {
    let (founding, (layout, files)) = (&COMMITTEE.founding, &*CODED);
    let (world, is_honest) = (founding.id(), script.is_over());
    let (previous, state_hash) = (Hash::EMPTY, Hash::EMPTY);
    let honest =
        Manifest { world, code: layout.code, previous, state_hash, packs: vec![layout.pack] };
    let manifest = script.spoil(&encode(&honest));
    let checksum = Domain::named("hollowmere/shared-file").hash(&manifest);
    let sealed = [b"HMSHARE1", &checksum.0[..], &manifest].concat();
    let mut stored = vec![(format!("4.{world:.8}.manifest"), sealed)];
    for (number, file) in NUMBERS.into_iter().zip(files) {
        let spoilt = script.spoil(file);
        assert_eq!(layout.proves(number, layout.stripes(), &spoilt), spoilt == *file);
        stored.push((format!("4-{number}-000000000001.{world:.8}.fragment"), spoilt));
    }
    let requests = [
        encode(&(b"HMSHARE1", 0u8, 4u8, 1u64)),
        encode(&(b"HMSHARE1", 1u8, 1u64, 9u16)),
        encode(&(b"HMSHARE1", 2u8, 4u8, 1u64, 0u32, 1u32, 2u16)),
        encode(&(b"HMSHARE1", 3u8, 4u8, 1u64, 0u32, 1u32, 2u16)),
    ];
    let requests = requests.map(|request| script.spoil(&request));
    deterministic::Runner::default().start(|context| async move {
        let archive = Archive::memory();
        for (name, bytes) in stored {
            archive
                .put_file(&format!("fragments/000000000001/{name}"), bytes.into())
                .await
                .unwrap();
        }
        let config = Config::new(founding.clone(), archive.clone());
        let history = History::open(context.child("history"), config).await.unwrap();
        for (kind, request) in requests.into_iter().enumerate() {
            let answer = history.answer(request.into()).await;
            assert!(
                !is_honest || answer.is_empty() == (kind == 1),
                "only certificates are lacking"
            );
        }
        let readers = fragments::in_archives(&Tasks::new(context), founding, &[archive]).await;
        let read = readers[0].0.read(Tick(1), 0..PACK.len() as u64).await;
        assert!(read.is_some() || !is_honest);
        assert!(manifest != encode(&honest) || read.is_none_or(|read| read == *PACK));
    });
}
