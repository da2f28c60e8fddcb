//! Brings what the next few updates are made of into the processor's cache.
//!
//! An update is copied from about fifty places that this thread has not read before. One after another, each wait for
//! memory is paid in full. A short loop that only reads them waits for many at once.

use super::{Stream, stream::State};
use crate::broadcast::Snapshot;
use parking_lot::MutexGuard;
use std::{hint::black_box, sync::Arc};

/// The first stream's state, and those after it that are free. Only the first is waited for, since two rounds may hold
/// the same streams in different orders.
pub(super) fn lock_together(streams: &[Arc<Stream>]) -> Vec<MutexGuard<'_, State>> {
    streams.iter().for_each(|stream| _ = black_box(stream.state.is_locked()));
    let mut states = Vec::with_capacity(streams.len());
    states.push(streams[0].state.lock());
    states.extend(streams[1..].iter().map_while(|stream| stream.state.try_lock()));
    states
}

/// For streams that are about to be sent the newest tick.
pub(super) fn warm(states: &[MutexGuard<State>], ticks: &Snapshot) {
    states.iter().for_each(|state| state.outbox.warm());
    let newest = ticks.recent.newest_tick().and_then(|tick| ticks.recent.get(tick));
    let Some((proofs, changes)) = newest.and_then(|it| Some((it, it.changes()?))) else { return };
    let (mut areas, tick) = (Vec::with_capacity(9 * states.len()), changes.header().tick);
    states.iter().for_each(|state| areas.extend_from_slice(state.session.warm(tick)));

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
