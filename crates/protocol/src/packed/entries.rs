//! Scenes' entries, each as the bytes in which it differs from the last entry of the same length.
//!
//! Sights of one length are mostly of one kind, and neighbours in one tick share their tag, their tick and the high bytes of
//! their place. So a mask of the columns that vary serves for many entries, and nothing here knows the game.

use super::{malformed, take, write};
use crate::{
    DecodeError, SceneDelta,
    api::{REPLY_BYTES_MAX, SceneUpdate},
    decode_first,
};
use bytes::Bytes;

/// The key and the sight's length.
const ENTRY_HEAD: usize = 5;
/// Shorter sights are packed, so that a mask fits in 32 bits.
const LENGTHS: u8 = 28;

// The first byte of an item. One below `LENGTHS` is a sight's length, and keeps that length's mask.
const NEW_MASK: u8 = 32;
const PLAIN_ENTRY: u8 = 64;
const END_OF_DELTA: u8 = 65;
const END_OF_WHOLE: u8 = 66;
const LEAN_DELTA: u8 = 67;
const LEAN_WHOLE: u8 = 68;

/// The last entry of one length, and which of its bytes the next one replaces.
struct Model {
    entry: [u8; 32],
    mask: u32,
}

fn models() -> [Model; LENGTHS as usize] {
    std::array::from_fn(|length| {
        let mut entry = [0; 32];
        entry[ENTRY_HEAD - 1] = length as u8;
        Model { entry, mask: whole_mask(ENTRY_HEAD + length) }
    })
}

/// Every byte of an entry but the sight's length.
fn whole_mask(width: usize) -> u32 {
    u32::MAX >> (32 - width) & !(1 << (ENTRY_HEAD - 1))
}

fn columns(mut mask: u32) -> impl Iterator<Item = usize> {
    (0..mask.count_ones()).map(move |_| {
        let column = mask.trailing_zeros() as usize % 32;
        mask &= mask - 1;
        column
    })
}

/// Writes a packed update's last part, scene after scene.
pub struct SceneWriter<'a> {
    out: &'a mut Vec<u8>,
    models: [Model; LENGTHS as usize],
}

impl<'a> SceneWriter<'a> {
    pub fn new(out: &'a mut Vec<u8>) -> Self {
        Self { out, models: models() }
    }

    pub fn push(&mut self, scene: &SceneUpdate) {
        match scene {
            SceneUpdate::Delta(delta) => self.push_delta(&delta.0),
            SceneUpdate::Whole(whole) => self.push_entries(&whole.0, END_OF_WHOLE),
            SceneUpdate::LeanDelta(lean) => write(self.out, &(LEAN_DELTA, lean)),
            SceneUpdate::LeanWhole(lean) => write(self.out, &(LEAN_WHOLE, lean)),
        }
    }

    pub fn push_delta(&mut self, entries: &[u8]) {
        self.push_entries(entries, END_OF_DELTA);
    }

    fn push_entries(&mut self, mut rest: &[u8], end: u8) {
        while let Some(&length) = rest.get(ENTRY_HEAD - 1)
            && let Some(entry) = rest.split_off(..ENTRY_HEAD + usize::from(length))
        {
            match self.models.get_mut(usize::from(length)) {
                Some(model) => model.pack(self.out, length, entry),
                None => {
                    self.out.push(PLAIN_ENTRY);
                    self.out.extend_from_slice(entry);
                }
            }
        }
        self.out.push(end);
    }
}

impl Model {
    fn pack(&mut self, out: &mut Vec<u8>, length: u8, entry: &[u8]) {
        let last = self.entry;
        self.entry[..entry.len()].copy_from_slice(entry);
        let differing =
            (0..32).fold(0, |mask, at| mask | u32::from(last[at] != self.entry[at]) << at);
        // A column that is equal by chance stays in the mask, unless such columns cost more than a new mask.
        let mask_length = entry.len().div_ceil(8);
        let is_close = (self.mask & !differing).count_ones() as usize <= mask_length;
        let mask = if is_close { self.mask | differing } else { differing };
        if std::mem::replace(&mut self.mask, mask) == mask {
            out.push(length);
        } else {
            out.push(NEW_MASK | length);
            out.extend_from_slice(&mask.to_le_bytes()[..mask_length]);
        }
        out.extend(columns(mask).map(|at| self.entry[at]));
    }
}

/// Takes all of `bytes`.
pub(super) fn unpack(bytes: &mut &[u8]) -> Result<Vec<SceneUpdate>, DecodeError> {
    let (mut models, mut entries) = (models(), Vec::with_capacity(2 * bytes.len()));
    let mut ends = Vec::with_capacity(9);
    while !bytes.is_empty() {
        if ends.len() == 9 {
            return Err(malformed("a packed update has over nine scenes"));
        }
        let end = if let [end @ (LEAN_DELTA | LEAN_WHOLE), rest @ ..] = *bytes {
            *bytes = rest;
            let length: u32 = decode_first(bytes)?;
            entries.extend_from_slice(take(bytes, length as usize)?);
            *end
        } else {
            unpack_scene(bytes, &mut models, &mut entries)?
        };
        ends.push((end, entries.len()));
    }
    let (entries, mut from) = (Bytes::from(entries), 0);
    let scenes = ends.into_iter().map(|(end, to)| {
        let scene = entries.slice(std::mem::replace(&mut from, to)..to);
        match end {
            END_OF_DELTA => SceneUpdate::Delta(SceneDelta(scene)),
            END_OF_WHOLE => SceneUpdate::Whole(SceneDelta(scene)),
            LEAN_DELTA => SceneUpdate::LeanDelta(scene),
            _ => SceneUpdate::LeanWhole(scene),
        }
    });
    Ok(scenes.collect())
}

/// Returns the byte that ended the scene.
fn unpack_scene(
    bytes: &mut &[u8],
    models: &mut [Model],
    entries: &mut Vec<u8>,
) -> Result<u8, DecodeError> {
    while entries.len() <= REPLY_BYTES_MAX {
        match take(bytes, 1)?[0] {
            end @ (END_OF_DELTA | END_OF_WHOLE) => return Ok(end),
            PLAIN_ENTRY => {
                let head = take(bytes, ENTRY_HEAD)?;
                entries.extend_from_slice(head);
                entries.extend_from_slice(take(bytes, head[ENTRY_HEAD - 1].into())?);
            }
            item => {
                let length = usize::from(item & !NEW_MASK);
                let model = models.get_mut(length).ok_or_else(|| malformed("an unknown item"))?;
                let width = ENTRY_HEAD + length;
                if item & NEW_MASK != 0 {
                    let mask = take(bytes, width.div_ceil(8))?.iter().rev();
                    let mask = mask.fold(0, |mask, &byte| mask << 8 | u32::from(byte));
                    model.mask = mask & whole_mask(width);
                }
                let changed = take(bytes, model.mask.count_ones() as usize)?;
                for (at, &byte) in columns(model.mask).zip(changed) {
                    model.entry[at] = byte;
                }
                entries.extend_from_slice(&model.entry[..width]);
            }
        }
    }
    Err(malformed("a packed update's scenes are too long"))
}
