//! Encoded replies, and updates that wait for their certificate.

use crate::occupancy::{Held, Visitor};
use borsh::BorshSerialize;
use bytes::Bytes;
use hollowmere_protocol::{
    Certified, EntityProof, Header, ReceiptsProof,
    api::{Reply, SceneUpdate, SurroundingsUpdate},
    encode,
};
use std::io::{self, IoSlice, Write};

/// A smaller scene is quicker to copy than to share.
const SHARED_BYTES_MIN: usize = 512;
/// The first byte of an encoded [`Reply::Update`].
const UPDATE_TAG: u8 = 1;

/// An encoded reply, whose longer scenes stay in the buffers that all players share.
pub(crate) struct Frame {
    /// What was put before the rest when the frame was opened.
    head: Vec<u8>,
    own: Vec<u8>,
    shared: Vec<Bytes>,
    /// Where in `own` each shared part belongs.
    gaps: Vec<usize>,
}

/// The fields of an update that follow its certificate, in their order.
#[derive(BorshSerialize)]
pub(crate) struct Body {
    pub receipts: Option<ReceiptsProof>,
    pub record: Option<EntityProof>,
    pub surroundings: Option<SurroundingsUpdate>,
}

/// An update of a tick that is not certified yet. A socket takes only a [`Frame`], and the only way
/// from here to one is [`Self::open`].
pub(crate) struct Sealed {
    header: Header,
    frame: Frame,
}

impl Sealed {
    /// `body` must be made from the state and the receipts that `header` commits to.
    pub fn new(header: Header, body: &Body) -> Self {
        Self { header, frame: Frame::encode(body, body.surroundings.as_ref()) }
    }

    pub fn is_opened_by(&self, certified: &Certified) -> bool {
        self.header == certified.header
    }

    pub fn open(self, certified: &Certified) -> Frame {
        assert!(self.is_opened_by(certified), "nothing uncertified leaves");
        Frame { head: encode(&(UPDATE_TAG, certified.certificate())), ..self.frame }
    }
}

impl Frame {
    pub fn new(reply: &Reply) -> Self {
        match reply {
            Reply::Update(update) => Self::encode(reply, update.surroundings.as_ref()),
            _ => Self::encode(reply, None),
        }
    }

    fn encode(value: &impl BorshSerialize, surroundings: Option<&SurroundingsUpdate>) -> Self {
        let mut shared = Vec::new();
        for scene in surroundings.iter().flat_map(|around| &around.scenes) {
            let (SceneUpdate::Delta(scene) | SceneUpdate::Whole(scene)) = scene;
            if scene.0.len() >= SHARED_BYTES_MIN {
                shared.push(scene.0.clone());
            }
        }
        let length = borsh::object_length(value).expect("a reply can be encoded");
        let own = Vec::with_capacity(length - shared.iter().map(Bytes::len).sum::<usize>());
        let mut frame = Self { head: Vec::new(), own, shared, gaps: Vec::new() };
        borsh::to_writer(&mut frame, value).expect("writing to memory cannot fail");
        frame.shared.truncate(frame.gaps.len());
        frame
    }

    pub fn len(&self) -> usize {
        self.head.len() + self.own.len() + self.shared.iter().map(Bytes::len).sum::<usize>()
    }

    /// Counts this frame's memory against the visitor.
    pub fn hold(&self, visitor: &Visitor) -> Held {
        visitor.hold((self.head.capacity() + self.own.capacity()) as u64, &self.shared)
    }

    /// `header` is the WebSocket's.
    pub fn slices<'a>(&'a self, header: &'a [u8]) -> Vec<IoSlice<'a>> {
        let mut slices = Vec::with_capacity(2 * self.gaps.len() + 3);
        slices.extend([IoSlice::new(header), IoSlice::new(&self.head)]);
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
