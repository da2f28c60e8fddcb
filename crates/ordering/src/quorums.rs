//! Repeats the engine's newest certificates while no view becomes final.
//!
//! The engine sends each once, and gives whoever missed it half a second to fetch it. On slower
//! links that never succeeds, and voters who are stuck in different views can end no term.

use crate::{
    effects::{Effect, Effects},
    engine::View,
};
use bytes::Bytes;
use hollowmere_host::time::Instant;
use hollowmere_network::{Channel, To};
use std::{collections::BTreeMap, time::Duration};

/// Something is wrong once no view has become final for this long, and for two ticks.
const QUIET: Duration = Duration::from_millis(1_500);
/// More than a peer needs to follow from the final view to the present one, in all but a long halt.
const QUORUMS_MAX: usize = 6;

#[derive(Default)]
pub struct Quorums {
    /// Notarizations and nullifications after the final view, by view and by whether they notarize.
    newest: BTreeMap<(View, bool), Bytes>,
    final_view: View,
    final_at: Instant,
}

impl Quorums {
    pub fn handle_quorum(&mut self, view: View, notarizes: bool, encoded: Bytes) {
        if view > self.final_view {
            self.newest.insert((view, notarizes), encoded);
        }
        if self.newest.len() > QUORUMS_MAX {
            self.newest.pop_first();
        }
    }

    pub fn handle_final(&mut self, view: View, now: Instant) {
        self.newest.retain(|&(later, _), _| later > view);
        self.final_view = view;
        self.final_at = now;
    }

    pub fn repeat_if_quiet(
        &self,
        finalization: Option<&Bytes>,
        tick_length: Duration,
        effects: &mut Effects,
        now: Instant,
    ) {
        if now - self.final_at >= QUIET.max(tick_length * 2) {
            for quorum in finalization.into_iter().chain(self.newest.values()) {
                effects.push(Effect::Send(To::All, Channel::Quorums, quorum.clone()));
            }
        }
    }
}
