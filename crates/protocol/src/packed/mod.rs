//! An [`Update`] without what the update before it on the same connection has said.
//!
//! Packing is only compression. It trusts nothing and proves nothing: what comes out of [`Packing::unpack`] is
//! verified like any other update. `docs/protocol.md` specifies the bytes.

mod entries;

use crate::{
    Certificate, DecodeError, EntityProof, Hash, Header, ReceiptsProof,
    api::{Reply, SurroundingsUpdate, Update},
    decode_first,
    merkle::Proof,
};
use borsh::BorshSerialize;
use bytes::Bytes;
use std::sync::Arc;

/// Longer scenes are not packed for one player. They stay in the buffers that a crowd shares.
const OWN_SCENES_BYTES_MAX: usize = 64 << 10;

/// One end of a connection. Pass every reply through it, in order.
#[derive(Clone, Default)]
pub struct Packing {
    pub base: Option<Base>,
}

/// What both ends keep of the connection's last update, if that had a record and surroundings.
#[derive(Clone)]
pub struct Base {
    pub header: Header,
    pub record: EntityProof,
    pub scenes_proof: Arc<Proof>,
}

impl Packing {
    /// Any reply that cannot be packed stays as it is.
    pub fn pack(&mut self, reply: Reply) -> Reply {
        let Reply::Update(update) = &reply else { return reply };
        let base = std::mem::replace(&mut self.base, Base::of(update));
        base.and_then(|base| base.pack(update)).map_or(reply, Reply::Packed)
    }

    /// Never returns a [`Reply::Packed`].
    pub fn unpack(&mut self, reply: Reply) -> Result<Reply, DecodeError> {
        let update = match (reply, &self.base) {
            (Reply::Update(update), _) => update,
            (Reply::Packed(bytes), Some(base)) => base.unpack(&bytes)?,
            (Reply::Packed(_), None) => return Err(malformed("a packed update has no base")),
            (other, _) => return Ok(other),
        };
        self.base = Base::of(&update);
        Ok(Reply::Update(update))
    }
}

/// The first of a packed update's three parts, which is the same for all players.
pub fn write_certificate(out: &mut Vec<u8>, certificate: &Certificate) {
    let Certificate { header, signers, signature } = certificate;
    let Header { inputs, receipts, entities, scenes, .. } = header;
    write(out, &(inputs, receipts, entities, scenes, signers, signature));
}

/// The third part, which is the same for all who stay in one area. `base` is [`Base::scenes_proof`].
pub fn write_surroundings(out: &mut Vec<u8>, base: &Proof, around: &SurroundingsUpdate) {
    write(out, &around.centre);
    write_proof(out, base, &around.proof);
    entries::pack(out, &around.scenes);
}

impl Base {
    fn of(update: &Update) -> Option<Self> {
        let scenes_proof = update.surroundings.as_ref()?.proof.clone().into();
        Some(Self {
            header: update.certificate.header,
            record: update.record.clone()?,
            scenes_proof,
        })
    }

    /// Whether the next tick's update can be packed, if it has this header and record and is not thinned.
    pub fn leads_to(&self, header: &Header, record: &EntityProof) -> bool {
        header.epoch == self.header.epoch && u16::try_from(32 + record.record.len()).is_ok()
    }

    /// The second part, which is the player's own. Every receipt changes the record, so `receipts`
    /// may be `None` if the record is the base's.
    pub fn write_own(
        &self,
        out: &mut Vec<u8>,
        receipts: Option<&ReceiptsProof>,
        record: &EntityProof,
    ) {
        write(out, &receipts);
        if (record.pages, &record.record) == (self.record.pages, &self.record.record) {
            write(out, &0u16);
        } else {
            let row = row_of(record);
            write(out, &u16::try_from(row.len()).expect("a longer record is not packed"));
            let bytes = |row: Vec<u8>| row.into_iter().map(|byte| [byte]);
            write_changes(out, row.len(), bytes(row_of(&self.record)), bytes(row));
        }
        write_proof(out, &self.record.proof, &record.proof);
    }

    /// Becomes the base of the update after this one. It keeps its memory, which the processor has just read.
    pub fn advance(&mut self, next: Self) {
        let (old, new) = (&mut self.record, next.record);
        old.proof.present.clone_from(&new.proof.present);
        old.proof.hashes.clone_from(&new.proof.hashes);
        if old.record != new.record {
            old.record = new.record;
        }
        (old.pages, self.header, self.scenes_proof) = (new.pages, next.header, next.scenes_proof);
    }

    fn pack(&self, update: &Update) -> Option<Bytes> {
        let (record, around) = update.record.as_ref().zip(update.surroundings.as_ref())?;
        let header = update.certificate.header;
        let Header { inputs, receipts, entities, scenes, .. } = header;
        let length: usize = around.scenes.iter().map(|scene| scene.entries().0.len()).sum();
        if header != self.next_header([inputs, receipts, entities, scenes])
            || !self.leads_to(&header, record)
            || around.thinning != 0
            || length > OWN_SCENES_BYTES_MAX
        {
            return None;
        }
        let is_news =
            |it: &&ReceiptsProof| !it.receipts.is_empty() || record.record != self.record.record;
        let mut out = Vec::with_capacity(3_000 + length);
        write_certificate(&mut out, &update.certificate);
        self.write_own(&mut out, update.receipts.as_ref().filter(is_news), record);
        write_surroundings(&mut out, &self.scenes_proof, around);
        Some(out.into())
    }

    fn unpack(&self, mut bytes: &[u8]) -> Result<Update, DecodeError> {
        let bytes = &mut bytes;
        let (hashes, signers, signature, receipts, row_length) = decode_first(bytes)?;
        let certificate = Certificate { header: self.next_header(hashes), signers, signature };
        let (pages, record) = match row_length {
            0u16 => (self.record.pages, self.record.record.clone()),
            length => {
                let old = row_of(&self.record).into_iter().map(|byte| [byte]);
                let row = read_changes(bytes, length.into(), old)?;
                let mut row = row.as_flattened();
                (decode_first(&mut row)?, Bytes::copy_from_slice(row))
            }
        };
        let record = EntityProof { record, pages, proof: read_proof(bytes, &self.record.proof)? };
        let (centre, proof) = (decode_first(bytes)?, read_proof(bytes, &self.scenes_proof)?);
        let scenes = entries::unpack(bytes)?;
        let around = SurroundingsUpdate { centre, thinning: 0, scenes, unseen: Vec::new(), proof };
        Ok(Update { certificate, receipts, record: Some(record), surroundings: Some(around) })
    }

    fn next_header(&self, [inputs, receipts, entities, scenes]: [Hash; 4]) -> Header {
        let (tick, previous) = (self.header.tick.saturating_add(1), self.header.state_hash());
        Header { tick, previous, inputs, receipts, entities, scenes, ..self.header }
    }
}

fn row_of(record: &EntityProof) -> Vec<u8> {
    [&record.pages.0[..], &record.record].concat()
}

/// One for each bit of `present`, so the empty ones too.
fn siblings(proof: &Proof) -> impl Iterator<Item = [u8; 32]> {
    let mut hashes = proof.hashes.iter();
    (0..8 * proof.present.len()).map(move |at| {
        let listed = if is_set(&proof.present, at) { hashes.next() } else { None };
        listed.unwrap_or(&Hash::EMPTY).0
    })
}

fn write_proof(out: &mut Vec<u8>, old: &Proof, new: &Proof) {
    out.push(new.present.len().try_into().expect("nine leaves have under 200 siblings"));
    write_changes(out, 8 * new.present.len(), siblings(old), siblings(new));
}

fn read_proof(bytes: &mut &[u8], old: &Proof) -> Result<Proof, DecodeError> {
    let mut present = vec![0; take(bytes, 1)?[0].into()];
    let mut siblings = read_changes(bytes, 8 * present.len(), siblings(old))?;
    for (at, sibling) in siblings.iter().enumerate() {
        present[at / 8] |= u8::from(*sibling != Hash::EMPTY.0) << (at % 8);
    }
    siblings.retain(|sibling| *sibling != Hash::EMPTY.0);
    Ok(Proof { present, hashes: siblings.into_iter().map(Hash).collect() })
}

/// A bit for each of the `count` new items, and then those that differ. `old` goes on with zeros.
fn write_changes<const N: usize>(
    out: &mut Vec<u8>,
    count: usize,
    mut old: impl Iterator<Item = [u8; N]>,
    new: impl Iterator<Item = [u8; N]>,
) {
    let mask = out.len();
    out.resize(mask + count.div_ceil(8), 0);
    for (at, item) in new.enumerate() {
        if item != old.next().unwrap_or([0; N]) {
            out[mask + at / 8] |= 1 << (at % 8);
            out.extend_from_slice(&item);
        }
    }
}

fn read_changes<const N: usize>(
    bytes: &mut &[u8],
    count: usize,
    old: impl Iterator<Item = [u8; N]>,
) -> Result<Vec<[u8; N]>, DecodeError> {
    let (mask, mut items) = (take(bytes, count.div_ceil(8))?, Vec::from_iter(old.take(count)));
    items.resize(count, [0; N]);
    for (_, item) in items.iter_mut().enumerate().filter(|&(at, _)| is_set(mask, at)) {
        item.copy_from_slice(take(bytes, N)?);
    }
    Ok(items)
}

fn is_set(bits: &[u8], at: usize) -> bool {
    bits[at / 8] >> (at % 8) & 1 == 1
}

fn write(out: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(out).expect("writing to memory cannot fail");
}

fn take<'a>(bytes: &mut &'a [u8], length: usize) -> Result<&'a [u8], DecodeError> {
    bytes.split_off(..length).ok_or_else(|| malformed("a packed update ends too soon"))
}

#[cold]
fn malformed(reason: &str) -> DecodeError {
    DecodeError(reason.into())
}
