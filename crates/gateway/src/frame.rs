//! Encoded replies, and updates that wait for their certificate.

use crate::occupancy::{Held, Visitor};
use bytes::Bytes;
use hollowmere_protocol::{Certified, Header, api::Reply, packed};
use std::io::{self, IoSlice, Write};

/// A smaller scene is quicker to copy than to share.
const SHARED_BYTES_MIN: usize = 2 << 10;
/// Enough for the tag and the certificate.
const HEAD_BYTES: usize = 320;
/// The first byte of an encoded [`Reply::Update`].
const UPDATE_TAG: u8 = 1;
/// That of a [`Reply::Packed`], which the length of the rest follows.
const PACKED_TAG: u8 = 7;

/// An encoded reply, whose longer scenes stay in the buffers that all players share.
pub(crate) struct Frame {
    own: Vec<u8>,
    shared: Vec<Bytes>,
    /// Where in `own` each shared part belongs.
    gaps: Vec<usize>,
}

/// An update of a tick that is not certified yet. A socket takes only a [`Frame`], and the only way
/// from here to one is [`Self::open`].
pub(crate) struct Sealed {
    header: Header,
    is_packed: bool,
    proofs: Vec<u8>,
    surroundings: Bytes,
}

impl Sealed {
    /// All must be of the tick that `header` commits to. `surroundings` is the update's last field, encoded.
    pub fn plain(header: Header, proofs: Vec<u8>, surroundings: Bytes) -> Self {
        Self { header, is_packed: false, proofs, surroundings }
    }

    /// The same with the second and the third part of a packed update.
    pub fn packed(header: Header, proofs: Vec<u8>, surroundings: Bytes) -> Self {
        Self { header, is_packed: true, proofs, surroundings }
    }

    pub fn is_opened_by(&self, certified: &Certified) -> bool {
        self.header == certified.header
    }

    pub fn open(self, certified: &Certified) -> Frame {
        assert!(self.is_opened_by(certified), "nothing uncertified leaves");
        let mut own = Vec::with_capacity(HEAD_BYTES + self.proofs.len());
        if self.is_packed {
            own.extend([PACKED_TAG, 0, 0, 0, 0]);
            packed::write_certificate(&mut own, certified);
            let length = own[5..].len() + self.proofs.len() + self.surroundings.len();
            own[1..5].copy_from_slice(&(length as u32).to_le_bytes());
        } else {
            let head = (UPDATE_TAG, certified.certificate());
            borsh::to_writer(&mut own, &head).expect("writing to memory cannot fail");
        }
        own.extend_from_slice(&self.proofs);
        Frame { gaps: vec![own.len()], own, shared: vec![self.surroundings] }
    }
}

impl Frame {
    pub fn new(reply: &Reply) -> Self {
        let mut shared = Vec::new();
        if let Reply::Update(update) = reply {
            for scene in update.surroundings.iter().flat_map(|around| &around.scenes) {
                let scene = scene.entries();
                if scene.0.len() >= SHARED_BYTES_MIN {
                    shared.push(scene.0.clone());
                }
            }
        }
        let length = borsh::object_length(reply).expect("a reply can be encoded");
        let own = Vec::with_capacity(length - shared.iter().map(Bytes::len).sum::<usize>());
        let mut frame = Self { own, shared, gaps: Vec::new() };
        borsh::to_writer(&mut frame, reply).expect("writing to memory cannot fail");
        frame.shared.truncate(frame.gaps.len());
        frame
    }

    pub fn len(&self) -> usize {
        self.own.len() + self.shared.iter().map(Bytes::len).sum::<usize>()
    }

    /// Counts this frame's memory against the visitor.
    pub fn hold(&self, visitor: &Visitor) -> Held {
        visitor.hold(self.own.capacity() as u64, &self.shared)
    }

    /// `header` is the WebSocket's.
    pub fn slices<'a>(&'a self, header: &'a [u8]) -> Vec<IoSlice<'a>> {
        let mut slices = Vec::with_capacity(2 * self.gaps.len() + 2);
        slices.push(IoSlice::new(header));
        let mut from = 0;
        for (&gap, part) in self.gaps.iter().zip(&self.shared) {
            slices.extend([IoSlice::new(&self.own[from..gap]), IoSlice::new(part)]);
            from = gap;
        }
        slices.push(IoSlice::new(&self.own[from..]));
        slices
    }
}

/// The encoder passes a shared part on as it lies in memory, which is how we know it.
impl Write for Frame {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.shared.get(self.gaps.len()) {
            Some(part) if std::ptr::eq(&part[..], bytes) => self.gaps.push(self.own.len()),
            _ => self.own.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
