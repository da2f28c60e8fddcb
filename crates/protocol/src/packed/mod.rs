//! An [`Update`] without what the update before it on the same connection has said.
//!
//! Packing is only compression. It trusts nothing and proves nothing: what comes out of [`Packing::unpack`] is
//! verified like any other update. `docs/reference/protocol.md` specifies the bytes.

mod changes;
mod entries;

use crate::{
    Certificate, DecodeError, EntityProof, Hash, Header,
    api::{Reply, SurroundingsUpdate, Update},
    decode_first,
    merkle::Proof,
};
use borsh::BorshSerialize;
use bytes::Bytes;
pub use changes::Changes;
pub use entries::SceneWriter;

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
    pub scenes_proof: Proof,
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
        let update = match (reply, &mut self.base) {
            (Reply::Update(update), base) => {
                *base = Base::of(&update);
                update
            }
            (Reply::Packed(bytes), Some(base)) => base.unpack(&bytes)?,
            (Reply::Packed(_), None) => return Err(malformed("a packed update has no base")),
            (other, _) => return Ok(other),
        };
        Ok(Reply::Update(update))
    }
}

/// A packed update's first part. Then come [`Base::write_own`], the record's proof, the centre, the scenes' proof
/// and a [`SceneWriter`]'s scenes.
pub fn write_certificate(out: &mut Vec<u8>, certificate: &Certificate) {
    let Certificate { header, signers, signature } = certificate;
    let Header { inputs, receipts, entities, scenes, .. } = header;
    write(out, &(inputs, receipts, entities, scenes, signers, signature));
}

impl Base {
    fn of(update: &Update) -> Option<Self> {
        let scenes_proof = update.surroundings.as_ref()?.proof.clone();
        Some(Self {
            header: update.certificate.header,
            record: update.record.clone()?,
            scenes_proof,
        })
    }

    /// Whether the next tick's update can be packed, if it has this header and record and is not thinned.
    pub fn leads_to(&self, header: &Header, record: &[u8]) -> bool {
        header.epoch == self.header.epoch && u16::try_from(32 + record.len()).is_ok()
    }

    /// The player's own news: its `receipts`, encoded as a [`crate::ReceiptsProof`], and its pages' hash and record if
    /// those may have changed. Every receipt changes the record, so `receipts` may be `None` if the record is the base's.
    pub fn write_own(
        &self,
        out: &mut Vec<u8>,
        receipts: Option<impl BorshSerialize>,
        row: Option<(&Hash, &[u8])>,
    ) {
        write(out, &receipts);
        let EntityProof { pages: old_pages, record: old, .. } = &self.record;
        let Some((pages, record)) = row.filter(|&row| row != (old_pages, old)) else {
            return write(out, &0u16);
        };
        let length = pages.0.len() + record.len();
        write(out, &u16::try_from(length).expect("a longer record is not packed"));
        let mask = begin_mask(out, length);
        write_changed_bytes(out, mask, &old_pages.0, &pages.0);
        write_changed_bytes(out, mask + pages.0.len() / 8, old, record);
    }

    fn pack(&self, update: &Update) -> Option<Bytes> {
        let (record, around) = update.record.as_ref().zip(update.surroundings.as_ref())?;
        let header = update.certificate.header;
        let Header { inputs, receipts, entities, scenes, .. } = header;
        let length: usize = around.scenes.iter().map(|scene| scene.bytes().len()).sum();
        if header != self.next_header([inputs, receipts, entities, scenes])
            || !self.leads_to(&header, &record.record)
            || around.thinning != 0
            || length > OWN_SCENES_BYTES_MAX
        {
            return None;
        }
        let has_changed = record.record != self.record.record;
        let receipts = update.receipts.as_ref().filter(|it| has_changed || !it.receipts.is_empty());
        let mut out = Vec::with_capacity(3_000 + length);
        write_certificate(&mut out, &update.certificate);
        self.write_own(&mut out, receipts, Some((&record.pages, &record.record)));
        write_proof(&mut out, &self.record.proof, &record.proof);
        write(&mut out, &around.centre);
        write_proof(&mut out, &self.scenes_proof, &around.proof);
        let mut scenes = SceneWriter::new(&mut out);
        around.scenes.iter().for_each(|scene| scenes.push(scene));
        Some(out.into())
    }

    /// Becomes the base of the next update, in the memory that the processor has just read.
    fn unpack(&mut self, mut bytes: &[u8]) -> Result<Update, DecodeError> {
        let bytes = &mut bytes;
        let (hashes, signers, signature, receipts, row_length) = decode_first(bytes)?;
        let certificate = Certificate { header: self.next_header(hashes), signers, signature };
        let (pages, record) = match row_length {
            0u16 => (self.record.pages, self.record.record.clone()),
            length => {
                let (mut pages, mut record) = (self.record.pages, Vec::new());
                let record_length = usize::from(length).checked_sub(pages.0.len());
                let record_length = record_length.ok_or_else(|| malformed("a row is too short"))?;
                record.reserve_exact(record_length);
                record.extend(self.record.record.iter().take(record_length));
                record.resize(record_length, 0);
                let mask = take(bytes, usize::from(length).div_ceil(8))?;
                read_changed_bytes(bytes, mask, &mut pages.0)?;
                read_changed_bytes(bytes, &mask[pages.0.len() / 8..], &mut record)?;
                (pages, record.into())
            }
        };
        let record = EntityProof { record, pages, proof: read_proof(bytes, &self.record.proof)? };
        let (centre, proof) = (decode_first(bytes)?, read_proof(bytes, &self.scenes_proof)?);
        let scenes = entries::unpack(bytes)?;
        if row_length > 0 {
            (self.record.pages, self.record.record) = (pages, record.record.clone());
        }
        self.header = certificate.header;
        for (old, new) in
            [(&mut self.record.proof, &record.proof), (&mut self.scenes_proof, &proof)]
        {
            old.present.clone_from(&new.present);
            old.hashes.clone_from(&new.hashes);
        }
        let around = SurroundingsUpdate { centre, thinning: 0, scenes, unseen: Vec::new(), proof };
        Ok(Update { certificate, receipts, record: Some(record), surroundings: Some(around) })
    }

    fn next_header(&self, [inputs, receipts, entities, scenes]: [Hash; 4]) -> Header {
        let (tick, previous) = (self.header.tick.saturating_add(1), self.header.state_hash());
        Header { tick, previous, inputs, receipts, entities, scenes, ..self.header }
    }
}

/// One for each bit of `present`, so the empty ones too, and then empty ones without end.
fn siblings(proof: &Proof) -> impl Iterator<Item = &Hash> {
    let mut hashes = proof.hashes.iter();
    (0..).map(move |at| {
        let is_listed = at / 8 < proof.present.len() && is_set(&proof.present, at);
        if is_listed { hashes.next() } else { None }.unwrap_or(&Hash::EMPTY)
    })
}

fn write_proof(out: &mut Vec<u8>, old: &Proof, new: &Proof) {
    let count = 8 * new.present.len();
    let mask = begin_proof(out, count);
    for (at, (old, new)) in (0..count).zip(siblings(old).zip(siblings(new))) {
        if old != new {
            write_change(out, mask, at, &new.0);
        }
    }
}

fn read_proof(bytes: &mut &[u8], old: &Proof) -> Result<Proof, DecodeError> {
    let length = usize::from(take(bytes, 1)?[0]);
    let mask = take(bytes, length)?;
    let (mut present, mut hashes) = (vec![0; length], Vec::with_capacity(8 * length));
    for (at, old) in (0..8 * length).zip(siblings(old)) {
        let mut sibling = *old;
        if is_set(mask, at) {
            sibling.0.copy_from_slice(take(bytes, old.0.len())?);
        }
        if sibling != Hash::EMPTY {
            present[at / 8] |= 1 << (at % 8);
            hashes.push(sibling);
        }
    }
    Ok(Proof { present, hashes })
}

fn begin_proof(out: &mut Vec<u8>, sibling_count: usize) -> usize {
    out.push(sibling_count.div_ceil(8).try_into().expect("nine leaves have under 200 siblings"));
    begin_mask(out, sibling_count)
}

/// Changes are a bit for each of `count` items, and then the items that differ. Returns where those bits begin.
fn begin_mask(out: &mut Vec<u8>, count: usize) -> usize {
    let mask = out.len();
    out.resize(mask + count.div_ceil(8), 0);
    mask
}

#[inline]
fn write_change(out: &mut Vec<u8>, mask: usize, at: usize, item: &[u8]) {
    out[mask + at / 8] |= 1 << (at % 8);
    out.extend_from_slice(item);
}

/// `old` goes on with zeros.
fn write_changed_bytes(out: &mut Vec<u8>, mask: usize, old: &[u8], new: &[u8]) {
    for (first, word) in (0..).step_by(8).zip(new.chunks(8)) {
        let old = old.get(first..).unwrap_or_default();
        if word.first_chunk::<8>().is_none_or(|word| Some(word) != old.first_chunk()) {
            for (at, &byte) in word.iter().enumerate() {
                if byte != old.get(at).copied().unwrap_or(0) {
                    write_change(out, mask, first + at, &[byte]);
                }
            }
        }
    }
}

fn read_changed_bytes(bytes: &mut &[u8], mask: &[u8], row: &mut [u8]) -> Result<(), DecodeError> {
    for (word, &bits) in row.chunks_mut(8).zip(mask).filter(|&(_, &bits)| bits != 0) {
        for (_, byte) in word.iter_mut().enumerate().filter(|&(at, _)| is_set(&[bits], at)) {
            *byte = take(bytes, 1)?[0];
        }
    }
    Ok(())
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
