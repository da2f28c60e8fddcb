//! Does what the scheduler says: makes updates, and writes them.

use super::{
    Delivery, Holder,
    round::Visited,
    scheduler::{Class, Job, Turn},
    stream::{State, Stop, Stream},
    warming::{self, warm},
};
use crate::{Frame, Pace, Ticks, broadcast::Snapshot, limits::UPDATE_BYTES};
use hollowmere_host::time::Instant;
use hollowmere_protocol::api::YOUNG_TICKS;
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// A frame is cut if it is longer than so many of the link's pieces.
const PIECES_AT_ONCE: u64 = 3;

/// What one step may write, and has written.
struct Pen<'a> {
    ticks: Snapshot<'a>,
    frame: Frame,
    limit: usize,
    written: u64,
    now: Instant,
}

impl Delivery {
    /// Does the next job, and returns how many streams that served. Else says how long there will be none.
    pub(super) fn step(&self) -> Result<usize, Option<Duration>> {
        let now = self.clock.now();
        let job = self.scheduler.lock().next(now);
        let mut pen = Pen {
            ticks: Snapshot::new(self.feed.ticks(), &self.broadcasts),
            frame: Frame::default(),
            limit: (PIECES_AT_ONCE * self.uplink.piece_bytes()) as usize,
            written: 0,
            now,
        };
        match job {
            Job::Wait(wait) => return Err(wait),
            Job::Visit(began, streams) => return Ok(self.visit_some(began, streams, &mut pen)),
            Job::Flush(stream) => self.flush(&stream, &mut stream.state.lock(), &mut pen),
            Job::Turn(turn, Holder::Stream(stream)) => self.take_turn(turn, &stream, &mut pen),
            Job::Turn(turn, Holder::Answer { bytes, address, call }) => {
                let mut scheduler = self.scheduler.lock();
                match address {
                    Some(address) => scheduler.spend_at(address, bytes, now),
                    None => self.uplink.spend(bytes, now),
                }
                scheduler.note_turn(turn, bytes, now);
                let _ = call.send(());
            }
        }
        self.spend(pen.written, now);
        Ok(1)
    }

    /// Visits streams until a piece of the link is written, and gives the others back to their round.
    fn visit_some(&self, began: Instant, streams: Vec<Arc<Stream>>, pen: &mut Pen) -> usize {
        let (mut visited, mut updates) = (Visited::default(), 0);
        let (count, mut streams) = (streams.len(), streams.into_iter());
        let (piece_bytes, mut warm_count) = (pen.limit as u64 / PIECES_AT_ONCE, 0);
        while pen.written < piece_bytes && streams.len() > 0 {
            if warm_count == 0 {
                let likely = (piece_bytes - pen.written).div_ceil(UPDATE_BYTES) as usize;
                warm_count = likely.min(warming::STREAMS_MAX).min(streams.len());
                warm(&streams.as_slice()[..warm_count], &pen.ticks);
            }
            let stream = streams.next().expect("one is left");
            updates += self.visit(&stream, &mut visited, pen);
            warm_count -= 1;
        }
        self.counters.updates.fetch_add(updates, Relaxed);
        self.spend(pen.written, pen.now);
        let (count, mut scheduler) = (count - streams.len(), self.scheduler.lock());
        if let Some(round) = scheduler.round.as_mut().filter(|round| round.began == began) {
            round.handle_visited(visited, streams);
        }
        let over = scheduler.round.take_if(|round| round.is_over());
        drop(scheduler);
        over.into_iter().for_each(|round| self.end_round(round));
        count
    }

    /// Returns how many updates the stream was given.
    fn visit(&self, stream: &Arc<Stream>, visited: &mut Visited, pen: &mut Pen) -> u64 {
        let (state, recent) = (&mut *stream.state.lock(), &*pen.ticks.recent);
        if state.outbox.ended().is_some() || !state.outbox.is_empty() {
            return 0;
        }
        state.session.keep_up(recent);
        state.push_postponed(&mut pen.frame);
        let (before, half_tick) = (pen.frame.len(), self.feed.founding().tick_length() / 2);
        let skip_wait = half_tick * 2 * YOUNG_TICKS as u32;
        let has_waited = state.ticket.is_some_and(|(_, since)| since + half_tick <= pen.now);
        let trails = has_waited && !stream.is_running();
        state.is_starved |= trails;
        if trails && state.ticket.is_some_and(|(_, since)| since + skip_wait <= pen.now) {
            state.session.give_up_skip(recent);
        }
        let trailing = if trails { self.trail(state, &mut pen.frame, recent) } else { 0 };
        let is_over_its_rate = state.credit_bytes == 0
            && state.session.lacks_ticks(recent)
            && !state.is_confirming
            && !self.scheduler.lock().addresses.is_free(stream.path[1], pen.now);
        let (light, stop) = if is_over_its_rate {
            stream.stop_running();
            (0, Stop::Ticket)
        } else {
            stream.fill(state, &mut pen.frame, &pen.ticks, false)
        };
        visited.note(stream, light, (pen.frame.len() - before) as u64);
        let count = trailing + light;
        if count == 0 {
            let heartbeat = state.session.heartbeat(recent);
            state.push(&mut pen.frame, heartbeat);
        }
        self.send(stream, state, stop, pen);
        count
    }

    fn trail(&self, state: &mut State, frame: &mut Frame, recent: &dyn Ticks) -> u64 {
        let mut count = 0;
        while let Some(update) = state.session.poll_trailing(recent) {
            frame.push_reply(&update);
            count += 1;
        }
        self.counters.trailing_updates.fetch_add(count, Relaxed);
        count
    }

    fn take_turn(&self, turn: Turn, stream: &Arc<Stream>, pen: &mut Pen) {
        let state = &mut *stream.state.lock();
        state.ticket = None;
        if state.outbox.ended().is_some() {
            return;
        }
        let bytes = if state.outbox.is_empty() {
            if matches!(turn.class, Class::Returning | Class::New) {
                stream.begin_turn(state, &*pen.ticks.recent);
                self.end_login(stream, state);
            }
            state.push_postponed(&mut pen.frame);
            let (mut count, stop) = stream.fill(state, &mut pen.frame, &pen.ticks, true);
            // By the next round, the oldest tick in memory would be history too.
            if turn.class == Class::Fates && state.outbox.ended().is_none() {
                count += self.trail(state, &mut pen.frame, &*pen.ticks.recent);
            }
            self.counters.updates.fetch_add(count, Relaxed);
            self.send(stream, state, stop, pen)
        } else {
            self.flush(stream, state, pen);
            pen.written
        };
        self.scheduler.lock().note_turn(turn, bytes, pen.now);
    }

    /// Begins to write the pen's frame, and returns its length.
    fn send(&self, stream: &Arc<Stream>, state: &mut State, stop: Stop, pen: &mut Pen) -> u64 {
        let length = pen.frame.len() as u64;
        if length > 0 {
            self.charge_address(stream, state, length, pen.now);
            pen.written += state.outbox.send(&mut pen.frame, pen.limit) as u64;
        }
        // A full link loses packets on every line, and more packets would not help it.
        if std::mem::take(&mut state.session.has_told_a_fate) && !self.is_link_full.load(Relaxed) {
            pen.written += state.outbox.send_filler(state.session.is_lean) as u64;
        }
        self.go_on(stream, state, stop, &*pen.ticks.recent);
        length
    }

    fn flush(&self, stream: &Arc<Stream>, state: &mut State, pen: &mut Pen) {
        if state.outbox.is_stuffed() {
            stream.wake.notify_one();
        }
        pen.written += state.outbox.flush(pen.limit) as u64;
        let recent = &*pen.ticks.recent;
        let stop = if state.session.lacks_ticks(recent) { Stop::Ticket } else { Stop::Done };
        self.go_on(stream, state, stop, recent);
    }

    /// Sees to it that somebody takes the stream's next step after a write.
    fn go_on(&self, stream: &Arc<Stream>, state: &mut State, stop: Stop, recent: &dyn Ticks) {
        if state.outbox.is_blocked() || state.outbox.ended().is_some() {
            stream.wake.notify_one();
        } else if !state.outbox.is_empty() {
            self.scheduler.lock().begun.push_back(stream.clone());
        } else {
            self.follow_up(stream, state, stop, recent);
        }
    }
}

impl Visited {
    /// The stream was given so many light updates, and so many bytes in all.
    fn note(&mut self, stream: &Stream, updates: u64, bytes: u64) {
        let usual_updates = ((bytes + UPDATE_BYTES / 2) / UPDATE_BYTES).max(updates);
        if let Some(weight) = usual_updates.checked_div(updates) {
            stream.weight.store(weight, Relaxed);
        }
        let is_running = updates > 0 || stream.is_running();
        self.bytes += bytes;
        self.dear_bytes += bytes.saturating_sub(updates.max(1) * Pace::WEIGHT_MAX * UPDATE_BYTES);
        self.pace.add(Pace {
            streams: is_running.into(),
            extra_updates: if updates > 0 { usual_updates - 1 } else { 0 },
            trailing: (!is_running).into(),
            extra_weight: stream.weight.load(Relaxed).min(Pace::WEIGHT_MAX) - 1,
            has_waited: false,
        });
    }
}
