//! All that [`crate::Delivery`] knows of the world: certified ticks, and proofs about them.
//!
//! A witness or a follower has the whole state behind this. A relay holds the scenes, but only the records, siblings and
//! receipts of the entities that its streams follow. So streams say what they follow, and ask what a tick knows.

mod state;

pub use state::{StateFeed, news_of};

use crate::{Delivered, LaneLoad, NewestFullness, Sender};
use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use hollowmere_protocol::{
    Area, Certified, CrowdMeter, EntityId, EntityProof, Founding, Hash, Header, Receipt,
    ReceiptsProof, Scene, Tick,
    api::SurroundingsUpdate,
    merkle::{Path, Proof},
};
use std::{sync::Arc, time::Duration};

pub trait Feed: Send + Sync {
    fn founding(&self) -> &Arc<Founding>;

    /// Do not hold them while waiting, since they take much memory.
    fn ticks(&self) -> Arc<dyn Ticks>;

    /// The tick after those, if it is known before its certificate. It only helps to order the next round.
    fn upcoming(&self) -> Option<Arc<dyn Changes>>;

    /// Yields whenever either of the two has changed, and never ends.
    fn news(&self) -> BoxStream<'static, ()>;

    /// As [`crate::Source::has_lease`].
    fn has_lease(&self) -> bool;

    /// As [`crate::Source::confirm`].
    fn confirm(&self) -> BoxFuture<'static, bool>;

    /// For how long a relay has heard nothing from its witness. Its gateway passes that silence on, so that players
    /// doubt it as soon as they would doubt the witness itself.
    fn silence(&self) -> Duration {
        Duration::ZERO
    }

    /// For how long a relay may have lacked a tick that its witness has. Its gateway lets in no more than keeps this short.
    fn lag(&self) -> Duration {
        Duration::ZERO
    }

    fn lane_load(&self) -> LaneLoad;

    fn fullness(&self) -> NewestFullness;

    /// Called as soon as a tick's round has ended.
    fn delivered(&self, delivered: Delivered);

    /// Asks that coming ticks [know](Proofs::knows) these entities, for as long as the result is kept.
    fn follow(&self, _: &[EntityId], _: Interest) -> Following {
        None
    }

    /// Ends once the tick knows these entities, or cannot be made to.
    fn fetch<'a>(&'a self, _: Tick, _: &'a [EntityId], _: &'a Sender) -> BoxFuture<'a, ()> {
        Box::pin(async {})
    }

    /// Of an entity that the tick knows. `None` if they cannot be had, and so for the next.
    fn page_hashes<'a>(
        &'a self,
        tick: Tick,
        id: EntityId,
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Vec<Hash>>>;

    /// An entity's page, by its number and its hash.
    fn page<'a>(
        &'a self,
        tick: Tick,
        page: (EntityId, u32, Hash),
        sender: &'a Sender,
    ) -> BoxFuture<'a, Option<Bytes>>;
}

/// Why an entity is followed. If not all fit into a relay's feed, citizens go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interest {
    Citizen,
    Name,
}

pub type Following = Option<Box<dyn Send + Sync>>;

/// The last few certified ticks, which are consecutive.
pub trait Ticks: Send + Sync {
    fn get(&self, tick: Tick) -> Option<&dyn Proofs>;

    fn newest_tick(&self) -> Option<Tick>;

    /// The same, but `None` while the node is too far behind to serve streams.
    fn current_tick(&self) -> Option<Tick>;
}

/// One certified tick.
pub trait Proofs: Send + Sync {
    fn certified(&self) -> &Certified;

    /// Whether this tick and its [`Changes`] may be asked about the entity.
    fn knows(&self, _: EntityId) -> bool {
        true
    }

    /// `None` for a state that was loaded, not executed. Its receipts are in history, if anywhere.
    fn changes(&self) -> Option<&dyn Changes>;

    /// The hash of an entity's pages, and its record.
    fn row(&self, id: EntityId) -> (Hash, Bytes);

    fn area_of(&self, id: EntityId) -> Option<Area>;

    fn prove_entity(&self, id: EntityId) -> EntityProof;

    /// The nodes around the way from an entity's leaf to the root, from the level `from` up.
    fn entity_path(&self, id: EntityId, from: u8) -> Path;

    fn scene(&self, area: Area) -> &Scene;

    fn prove_scenes(&self, areas: &[Area]) -> Proof;

    /// The four nodes of the scenes' tree at `level` under the node `parent`.
    fn scene_family(&self, level: u8, parent: u32) -> [Hash; 4];

    /// Deltas for the scenes that the viewer holds, if this tick has [`Self::changes`], and whole scenes for the rest.
    fn surroundings(&self, view: View, meter: &mut CrowdMeter) -> SurroundingsUpdate;

    /// The bytes of those whole scenes. Copies nothing.
    fn new_scenes_length(&self, view: View, meter: &CrowdMeter) -> usize;
}

/// What one tick did.
pub trait Changes: Send + Sync {
    fn header(&self) -> &Header;

    /// The entities that it changed, rising.
    fn entities(&self) -> &[EntityId];

    /// The leaves of the areas that it changed, rising.
    fn leaves(&self) -> &[u32];

    /// By its area's place in [`Self::leaves`].
    fn delta(&self, place: usize) -> &[u8];

    fn receipts(&self, citizen: EntityId) -> (&[Receipt], Proof);
}

#[derive(Clone, Copy)]
pub struct View {
    pub viewer: EntityId,
    pub centre: Area,
    pub areas_per_side: u32,
    /// The centre of the surroundings that the viewer holds, as of the tick before.
    pub held: Option<Area>,
}

impl dyn Changes + '_ {
    pub(crate) fn has_entity(&self, id: EntityId) -> bool {
        self.entities().binary_search(&id).is_ok()
    }

    pub(crate) fn delta_of(&self, area: Area) -> &[u8] {
        self.leaves().binary_search(&area.leaf()).map_or(&[], |place| self.delta(place))
    }

    pub(crate) fn prove_receipts(&self, citizen: EntityId) -> ReceiptsProof {
        let (receipts, proof) = self.receipts(citizen);
        ReceiptsProof { receipts: receipts.to_vec(), proof }
    }
}
