//! Spectators of one area who hold the same tick lack the same bytes. The first of them makes the update, and the others
//! take its frame and what it has become.

use super::{Next, Session};
use crate::{broadcast::Snapshot, frame::Frame};
use hollowmere_protocol::{CrowdMeter, api::Follow, packed::Packing};

/// All that a spectator's next update depends on, beside its tick. Only in a crowd that changes faster than it may be
/// sent do the meters of one area differ, by when each spectator came.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct Vantage {
    leaf: u32,
    version: u16,
    is_lean: bool,
    meter: CrowdMeter,
    has_base: bool,
}

pub(crate) struct SharedUpdate {
    frame: Frame,
    meter: CrowdMeter,
    packing: Packing,
}

impl Session {
    /// Stands in for [`Self::poll`] and [`Self::pack`], if this is a spectator who holds the tick before the next.
    pub(super) fn push_shared(&mut self, frame: &mut Frame, ticks: &Snapshot) -> Option<()> {
        let area = self.centre.filter(|&centre| self.follow == Some(Follow::Area(centre)))?;
        let (tick, (_, changes)) = (self.next, self.due(&*ticks.recent)?);
        let vantage = Vantage {
            leaf: area.leaf(),
            version: self.version,
            is_lean: self.is_lean,
            meter: self.meter.as_of(tick),
            has_base: self.packing.base.is_some(),
        };
        let shared = ticks.broadcast(changes).shared_update(vantage);
        let shared = shared.get_or_init(|| {
            let Next::Send(reply) = self.poll(&*ticks.recent) else {
                unreachable!("the tick is due and in memory")
            };
            let frame = Frame::new(&self.pack(reply)).for_many();
            SharedUpdate { frame, meter: self.meter, packing: self.packing.clone() }
        });
        frame.push_frame(&shared.frame);
        self.packing.clone_from(&shared.packing);
        (self.next, self.meter, self.may_begin_later) = (tick + 1, shared.meter, false);
        Some(())
    }
}
