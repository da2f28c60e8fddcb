//! What a voter votes for, and what it holds against a leader.
//!
//! A voter refuses only a cut that every honest voter refuses. A cut that is valid but unfair gets
//! its vote and a complaint, so no disagreement about who holds what can stop the world.

use super::{
    ClosedCut, Cut, Room, TICKS_AHEAD_MAX, assured_bytes, fits, heavy_bytes, heavy_bytes_max,
};
use crate::{
    lanes::{Batch, Lane, Path},
    message::Wanted,
    pace::Pace,
};
use hollowmere_host::time::{Instant, Now};
use hollowmere_protocol::{Committee, EpochFounding, Tick, WitnessId};
use std::{collections::VecDeque, sync::Arc};

pub enum Verdict {
    Vote(Arc<ClosedCut>),
    /// Judge again once these arrived, or time has passed.
    Wait(Vec<Wanted>),
    Refuse(&'static str),
}

/// Gathers the batches of a cut. Refuses only what no honest witness could vote for.
pub fn close(
    founding: &EpochFounding,
    parent: &Cut,
    cut: &Cut,
    lanes: &[Lane],
    now: Instant,
) -> Verdict {
    if cut.closed <= parent.closed || !cut.has_lanes(lanes.len()) {
        return Verdict::Refuse("it closes no tick, or has the wrong number of lanes");
    }
    let (mut batches, mut wanted) = (Vec::new(), Vec::new());
    for (id, lane) in founding.witness_ids().zip(lanes) {
        let base = parent.heads[usize::from(id)];
        match lane.path(base, cut.heads[usize::from(id)]) {
            Path::Whole(path) => batches.push(path),
            Path::Lacks(head) => {
                wanted.push(Wanted::Batches { lane: id, head, above: base.height });
                batches.push(Vec::new());
            }
            Path::Broken => {
                return Verdict::Refuse("a head does not extend its lane by good batches");
            }
        }
    }
    let (shares, tick_count) = (parent.shares(founding), cut.closed - parent.closed);
    let is_within = |(lane, &share): (&Vec<Arc<Batch>>, _)| {
        Room::new(founding, share, tick_count).holds(lane.iter().map(Arc::as_ref))
    };
    if !batches.iter().zip(&shares).all(is_within) {
        return Verdict::Refuse("a lane is over its share");
    }
    if !wanted.is_empty() {
        return Verdict::Wait(wanted);
    }
    if cut.demands != parent.next(cut.closed, &batches).demands {
        return Verdict::Refuse("it misstates a lane's demand");
    }
    Verdict::Vote(Arc::new(ClosedCut {
        digest: cut.digest(),
        ticks: parent.closed + 1..=cut.closed,
        closed_at: now,
        lanes: batches,
        shares,
        seeds: cut.seeds,
    }))
}

/// A vote means "I hold these batches, checked and synced, and their ticks are due".
///
/// No vote goes beyond the committee's last tick. The hand-over is certified more than
/// [`TICKS_AHEAD_MAX`] before that, so a voter that does not know of it finds such a cut too early.
///
/// Each cut may carry work, so a leader who closed overdue ticks one by one could pile it up as fast
/// as views pass. So if the cut stops short of the `overdue` tick, its work waits until all earlier
/// work is certified. An honest leader puts no such work into a cut.
pub fn judge(
    founding: &EpochFounding,
    committee: &Committee,
    (parent, cut): (&Cut, &Cut),
    lanes: &[Lane],
    (saved, overdue): (Tick, Tick),
    now: Now,
) -> Verdict {
    if cut.parent != parent.digest() {
        return Verdict::Refuse("it names another parent");
    }
    if cut.closed > committee.last_tick() {
        return Verdict::Refuse("it closes a tick of the next committee");
    }
    let is_early = cut.closed > founding.tick_at_ms(now.wall.0).min(saved + TICKS_AHEAD_MAX);
    let is_hasty = cut.closed < overdue && saved < parent.closed;
    let is_heavy = |cut: &ClosedCut| {
        heavy_bytes(founding, &cut.lanes).iter().sum::<usize>()
            > heavy_bytes_max(founding, &cut.shares)
    };
    match close(founding, parent, cut, lanes, now.instant) {
        Verdict::Vote(closed)
            if closed.lanes.iter().flatten().any(|it| it.trespasses(founding)) =>
        {
            Verdict::Refuse("a lane carries a join for another's slot")
        }
        // Not in `close`, since a cut from before this rule may be final.
        Verdict::Vote(closed) if is_heavy(&closed) => {
            Verdict::Refuse("its heaviest lanes hold more than starved voters could fetch")
        }
        Verdict::Vote(closed) if is_early || is_hasty && closed.work() > 0 => {
            Verdict::Wait(Vec::new())
        }
        verdict => verdict,
    }
}

/// A lane of which the cut leaves out a batch that every honest leader would have named, if the
/// cut was proposed at this time.
pub fn omitted_lane(
    founding: &EpochFounding,
    (cut, closed): (&Cut, &ClosedCut),
    lanes: &[Lane],
    pace: Pace,
    proposed_at: Instant,
) -> Option<WitnessId> {
    let tick_count = closed.ticks.end().next() - *closed.ticks.start();
    founding.witness_ids().find(|&id| {
        let (lane, named) = (&lanes[usize::from(id)], &closed.lanes[usize::from(id)]);
        lane.children(cut.heads[usize::from(id)]).any(|next| {
            let claimed_at = lane.claims.holders(&next.head).first_hand_quorum_at;
            let claimed = claimed_at.zip(assured_bytes(founding, named, next));
            claimed.is_some_and(|(at, bytes)| at + pace.inclusion(bytes) <= proposed_at)
                && fits(
                    founding,
                    named,
                    next,
                    Room::new(founding, closed.shares[usize::from(id)], tick_count),
                )
        })
    })
}

/// When each tick falls due: at its boundary, unless that is too far ahead of certification.
#[derive(Default)]
pub struct Due {
    /// The newest tick that certification allowed, each time that this rose.
    allowed: VecDeque<(Tick, Instant)>,
}

impl Due {
    pub fn record(&mut self, saved: Tick, final_tick: Tick, now: Instant) {
        let allowed = saved + TICKS_AHEAD_MAX / 2;
        if self.allowed.back().is_none_or(|&(last, _)| last < allowed) {
            self.allowed.push_back((allowed, now));
        }
        // The second test bounds it while ordering lags behind what history has brought.
        let spent = final_tick.max(saved.saturating_sub(TICKS_AHEAD_MAX));
        while self.allowed.pop_front_if(|&mut (tick, _)| tick <= spent).is_some() {}
    }

    pub fn since(&self, founding: &EpochFounding, tick: Tick, now: Now) -> Instant {
        match self.allowed.iter().find(|&&(allowed, _)| allowed >= tick) {
            Some(&(_, at)) => founding.due_at(tick, now).max(at),
            None => Instant::MAX,
        }
    }
}
