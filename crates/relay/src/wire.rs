//! What a relay asks of its witness, and the answers. An incompatible change needs a new [`Topic`] or [`Request`].

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_gateway::Summary;
use hollowmere_network::links::followers::FEED_BYTES_MAX;
use hollowmere_protocol::{
    Certificate, ENTITY_DEPTH, EntityId, Epoch, Handover, Hash, Header, ReceiptsProof, Tick,
    api::Reason, decode, encode,
};

/// The most entities that one request names.
pub const IDS_MAX: usize = 1 << 16;
/// A relay that starts fetches the scenes in so many parts.
pub const SCENE_PARTS: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Topic {
    /// For the [`crate::Publisher`].
    Feed,
    /// A list of [`RelayedAction`](hollowmere_gateway::RelayedAction), which is answered with [`Verdicts`].
    Actions,
    /// An origin and a [`Lookup`](hollowmere_gateway::Lookup), which is answered with its result.
    Lookup,
}

/// Each action's refusal.
pub type Verdicts = Vec<Option<Reason>>;

impl Topic {
    pub fn name(self) -> &'static str {
        match self {
            Self::Feed => "relayfeed",
            Self::Actions => "relayactions",
            Self::Lookup => "relaylookup",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::Feed, Self::Actions, Self::Lookup].into_iter().find(|topic| topic.name() == name)
    }
}

/// Each names its answer. `epoch` is the newest that the relay knows, and `None` says that the witness lacks the tick.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub enum Request {
    /// [`Pulse`].
    Pulse { epoch: Epoch },
    /// `Option<Tick>`: no later tick was certified when the request came. `None` if the witness cannot show that.
    Confirm,
    /// `Awaited<Proved>`.
    Certificate { tick: Tick, epoch: Epoch },
    /// `Awaited<Next>`, of the tick that follows the state `previous`. The relay holds `base` of that state.
    Next { tick: Tick, previous: Hash, ids: Ids, base: Ids },
    /// `Option<Bytes>`: whole scenes, as [`News`](crate::news::News).
    Scenes { tick: Tick, part: u32 },
    /// `Option<Bytes>`: an [`Extract`](crate::extract::Extract) of a certified tick.
    Extract { tick: Tick, ids: Ids, has_receipts: bool },
    /// `Option<Recalled>`, from history.
    Receipts { tick: Tick, ids: Ids },
    /// `Option<Vec<Hash>>`.
    PageHashes { tick: Tick, id: EntityId },
    /// `Option<Bytes>`.
    Page { tick: Tick, id: EntityId, number: u32 },
    /// `Option<Option<(Ids, Recalled)>>`: as [`Self::Receipts`] for `ids`, and for those of `searched` who have receipts.
    /// `Some(None)` if that is nobody. A witness of 0.2.0 refuses it.
    Search { tick: Tick, ids: Ids, searched: Ids },
    /// `Option<Fullness>`: the newest. A witness of 0.2.0 gives no answer.
    Fullness,
}

pub type Recalled = (Certificate, Vec<ReceiptsProof>);

/// The witness's word on itself.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub struct Pulse {
    /// `None` while it knows that it is behind.
    pub newest: Option<Tick>,
    pub has_lease: bool,
    /// What its own lane and the median one demand, or that it [trails](hollowmere_gateway::LaneLoad::TRAILING).
    pub lane_load: (u32, u32),
    pub summary: Summary,
    pub handovers: Vec<Handover>,
}

/// For a request that the witness holds until its tick comes.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub enum Awaited<T> {
    Here(T),
    /// Ask again.
    NotYet,
    /// The relay is too far behind, and must start anew.
    Gone,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Proved {
    pub certificate: Certificate,
    pub handovers: Vec<Handover>,
    /// The oldest tick that the witness has in memory.
    pub oldest: Tick,
}

/// A tick that is executed, and may still be undone.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Next {
    pub header: Header,
    pub news: Bytes,
    /// `None` if the tick has left the witness's memory.
    pub extract: Option<Bytes>,
}

/// Numbers that rise strictly and fit into the tree of entities. They travel as their gaps, which compress well.
#[derive(Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Ids(Vec<u32>);

impl Ids {
    pub fn new(ids: &[EntityId]) -> Self {
        let gap = |next: &mut u32, &id: &u32| Some(id - std::mem::replace(next, id + 1));
        Self(ids.iter().scan(0, gap).collect())
    }

    pub fn read(self) -> Option<Vec<EntityId>> {
        let mut next = 0u32;
        let ids = self.0.into_iter().map(|gap| {
            let id = next.checked_add(gap).filter(|&id| is_in_tree(id))?;
            next = id + 1;
            Some(id)
        });
        ids.collect()
    }
}

pub fn rising(ids: impl Iterator<Item = EntityId>) -> Vec<EntityId> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids.dedup();
    ids
}

pub fn is_in_tree(id: EntityId) -> bool {
    id >> (2 * ENTITY_DEPTH) == 0
}

pub fn compress(value: &impl BorshSerialize) -> Bytes {
    zstd::bulk::compress(&encode(value), 1).expect("compressing to memory cannot fail").into()
}

pub fn decompress<T: BorshDeserializeBounded>(bytes: &[u8]) -> Option<T> {
    let length = zstd::zstd_safe::get_frame_content_size(bytes).ok()??;
    let length = usize::try_from(length).ok().filter(|&length| length <= FEED_BYTES_MAX)?;
    decode(&zstd::bulk::decompress(bytes, length).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_come_back_as_they_went_and_none_lies_beyond_the_tree() {
        let ids = [0, 1, 700, (1 << 24) - 1];
        assert_eq!(Ids::new(&ids).read(), Some(ids.to_vec()));
        for gaps in [vec![1 << 24], vec![(1 << 24) - 1, 0], vec![5, u32::MAX]] {
            assert_eq!(Ids(gaps).read(), None);
        }
    }
}
