//! Brings what the next few updates are made of into the processor's cache.
//!
//! An update is copied from about fifty places that this thread has not read before. One after another, each wait for
//! memory is paid in full. A short loop that only reads them waits for many at once. Nothing here changes anything.

use super::Stream;
use crate::{Session, broadcast::Snapshot};
use std::{hint::black_box, sync::Arc};

/// Enough to overlap the waits, and few enough to stay in the cache while the kernel writes.
pub(super) const STREAMS_MAX: usize = 16;

/// For streams that are about to be sent the newest tick.
pub(super) fn warm(streams: &[Arc<Stream>], ticks: &Snapshot) {
    let newest = ticks.recent.newest_tick().and_then(|tick| ticks.recent.get(tick));
    let Some((proofs, changes)) = newest.and_then(|it| Some((it, it.changes()?))) else { return };
    streams.iter().for_each(|stream| _ = black_box(stream.state.is_locked()));
    let states = Vec::from_iter(streams.iter().filter_map(|stream| stream.state.try_lock()));
    states.iter().for_each(|state| state.outbox.warm());
    let mut areas = Vec::with_capacity(9 * states.len());
    let held = |session: &Session| areas.extend_from_slice(session.warm(changes.header().tick));
    states.iter().map(|state| &state.session).for_each(held);
    drop(states);

    let broadcast = ticks.broadcast(changes);
    areas.retain(|area| broadcast.scenes.has(area.leaf()));
    let places = Vec::from_iter(areas.iter().filter_map(|&area| broadcast.delta_place(area)));
    let deltas = Vec::from_iter(places.into_iter().map(|place| changes.delta(place)));
    deltas.iter().for_each(|delta| _ = black_box((delta.first().copied(), delta.last().copied())));
    let mut parents = Vec::from_iter(areas.iter().map(|area| area.leaf()));
    // Higher nodes are few, and on the way to these.
    for level in 0..3 {
        parents.iter_mut().for_each(|node| *node /= 4);
        parents.dedup();
        parents.iter().for_each(|&parent| _ = black_box(proofs.scene_family(level, parent)));
    }
}
