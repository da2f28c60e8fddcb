//! Packed batches, and the dictionaries that they need.

use super::{Script, honest::HONEST};
use hollowmere_host::time::{Instant, UnixMs};
use hollowmere_ordering::lanes::{Batch, BatchBody, Demand, Head, Packer, Received, Unpacker};

/// Some are lost and some spoilt. Otherwise the very bytes that were signed come back.
pub fn batches(mut script: Script) {
    let (founding, is_honest) = (HONEST.founding.in_first_epoch(), script.is_over());
    let namespace = Batch::namespace(HONEST.founding.committees.founders());
    let (mut packer, mut unpacker) = (Packer::new(&founding, 7), Unpacker::new(&founding));
    for (second, record) in (0..).zip(&HONEST.records) {
        let body = BatchBody {
            lane: 0,
            parent: Head::default(),
            start: 7,
            sealed_at: UnixMs(0),
            closing: false,
            demand: Demand { work: 1, cap: 1 },
            actions: record.inputs.to_vec(),
        };
        let whole = Batch::seal(&namespace, HONEST.committee.keys[0].ed25519(), body).bytes;
        let (packed, now) = (packer.pack(whole.clone()), Instant::from_ms(1_000 * second));
        match script.byte() {
            224.. => continue,
            208.. => unpacker.forget(),
            _ => {}
        }
        let mut received = unpacker.handle(script.spoil(&packed).into(), now);
        if let (Received::LacksKeys(_), Some(keys)) = (&received, packer.keys_for(1, now)) {
            received = unpacker.handle(script.spoil(&keys).into(), now);
        }
        assert!(!is_honest || received == Received::Batches(vec![whole]));
        if let Received::Batches(batches) = received {
            batches.into_iter().for_each(|bytes| drop(Batch::parse(bytes, &founding)));
        }
    }
}
