//! Packs and exported states, as anybody's archive may hold them.

use super::{Script, honest::HONEST};
use bytes::Bytes;
use futures::executor::block_on;
use hollowmere_history::{
    Archive,
    pack::{self, Packer},
};
use hollowmere_protocol::{Tick, TickRecord, decode, encode};
use hollowmere_state::{Opened, Store, Threads, import};
use hollowmere_testing::MemoryDisk;
use std::sync::{Arc, LazyLock};

fn pack_of<'a>(records: impl IntoIterator<Item = &'a TickRecord>) -> Bytes {
    let mut packer = Packer::default();
    records.into_iter().for_each(|record| packer.push(record));
    packer.finish().concat().into()
}

pub fn packs(mut script: Script) {
    static SEGMENT: LazyLock<(String, Bytes)> = LazyLock::new(|| {
        let archive = Archive::memory();
        block_on(archive.write_packed(&HONEST.founding, &HONEST.records)).unwrap();
        let name = block_on(archive.list_files("00000000")).unwrap().pop_first().unwrap().0;
        let name = format!("00000000/{name}");
        (name.clone(), block_on(archive.get_file(&name)).unwrap().unwrap())
    });
    let is_honest = script.is_over();
    match script.byte() % 3 {
        0 => {
            let archive = Archive::memory();
            block_on(archive.put_file(&SEGMENT.0, script.spoil(&SEGMENT.1).into())).unwrap();
            let mut reader = archive.read(&HONEST.founding, Tick(1));
            let read = Vec::from_iter(std::iter::from_fn(|| block_on(reader.next()).ok()?));
            assert!(
                read.iter()
                    .zip(&HONEST.records)
                    .all(|(a, b)| (&a.inputs, &a.outcomes) == (&b.inputs, &b.outcomes))
            );
            assert!(!is_honest || read == HONEST.records);
        }
        1 => {
            let certificates =
                Vec::from_iter(HONEST.records.iter().map(|it| it.certificate.clone()));
            pack::unpack(&script.spoil(&pack_of(&HONEST.records)).into(), &certificates);
        }
        _ => {
            let honest = encode(script.pick(&HONEST.records));
            let record = decode::<TickRecord>(&script.spoil(&honest)).ok();
            if let Some(record) = record.filter(|it| it.inputs.len() == it.outcomes.len()) {
                let records = vec![HONEST.records[0].clone(), record];
                let certificates = Vec::from_iter(records.iter().map(|it| it.certificate.clone()));
                assert_eq!(pack::unpack(&pack_of(&records), &certificates), Some(records));
            }
        }
    }
}

pub fn states(mut script: Script) {
    let (newest, is_honest) = (HONEST.newest(), script.is_over());
    let (mut parts, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let part;
        (part, next) = newest.world.export_part(from).unwrap();
        parts.push(Ok(script.spoil(&part)));
    }
    let disk = Arc::new(MemoryDisk::default());
    let is_imported = import(parts, &newest.certified, disk.clone(), &Threads::ONE).is_ok();
    assert!(is_imported || !is_honest);
    match Store::open(disk, &HONEST.founding, &Threads::ONE).unwrap().1 {
        Opened::Whole(it) => assert!(is_imported && it.world().roots() == newest.world.roots()),
        Opened::Scrap(_) => assert!(!is_imported),
    }
}
