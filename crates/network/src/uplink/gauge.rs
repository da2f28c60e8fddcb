//! Measures the link's rate from how long marked bytes waited in its queue.
//!
//! A wait, together with what was sent before it, gives the rate itself ([`Ledger::fastest_run`]). So the gauge need
//! not feel its way down: it *cuts* the pace to just below that figure, and pauses the players until the queue is empty.
//! While marks meet no queue the pace grows, slowly near a known rate, and never beyond twice what the link has carried.
//!
//! A queue that has *overflowed* tells no rate, since nobody knows what it dropped. The pace then falls to an eighth,
//! stays there until the queue is empty, and then grows quickly.
//!
//! Not every wait is our doing, and yielding to the others would starve the players for nothing:
//!
//! - Lost packets alone are no sign.
//! - A busy host stalls its machines many times a second. So a cut takes several late marks, and none since that came
//!   sooner than their rate would allow.
//! - A short wait slows the growth only if it is longer than usual.
//! - A wait counts only behind players' bytes that passed about as fast as any have lately.
//! - A queue that the pause has hardly shortened is another program's. It counts as part of the path.
//! - Another program's TCP takes whatever we give up, so that the link seems ever slower. The pace therefore stays
//!   near the best rate that the link has carried, unless the queue overflows or grows deep.

use super::{
    Reading,
    ledger::{Ledger, Mark, Run},
};
use hollowmere_host::time::Instant;
use std::{collections::VecDeque, time::Duration};

/// A shorter wait may be the scheduler's, or the peers' batches meeting at a receiver.
const QUEUE_MAX: Duration = Duration::from_millis(25);
/// A shorter one may be an error of measurement.
const QUEUE_MIN: Duration = Duration::from_millis(10);
/// More than TCP keeps in a provider's usual queue.
const QUEUE_DEEP: Duration = Duration::from_millis(200);
/// Of the best rate that the link has carried.
const YIELD_SHARE_MIN: f64 = 0.75;
/// By this factor at most, a cut that did not help is undone.
const UNDO_MAX: f64 = 1.3;
/// A stall delays the marks of one moment, and a queue all of them.
const WARNINGS_PER_CUT: usize = 3;
/// The weight of a mark in the usual wait.
const USUAL_GAIN: f64 = 1.0 / 16.0;
/// Of the measured rate.
const PACE_SHARE: f64 = 0.95;
/// Two ticks, since players' bytes come once in each.
const MEMORY: Duration = Duration::from_millis(1_300);
/// Of the best recent rate. A slower run had left the link long before its mark was held up.
const CAUSE_SHARE_MIN: f64 = 0.8;
/// Fewer players' bytes than these, or than a fifth of a run, are not worth pacing.
const PLAYER_BYTES_MIN: u64 = 16 << 10;
/// The pace grows again only once a mark has followed so much time at the last one.
const TRIAL_TIME: Duration = Duration::from_millis(100);
/// The first step up from a measured rate, and from half of a pace that overflowed the queue, as shares of the pace.
const STEP_MEASURED: f64 = 0.003;
const STEP_GUESSED: f64 = 0.05;
const STEP_MAX: f64 = 0.5;
/// From one step to the next.
const STEP_FACTOR: f64 = 1.2;
/// Briefer losses may be an outage, a batch that a short queue cannot hold, or the echo of an earlier overflow.
const OVERFLOW_TIME: Duration = Duration::from_millis(900);
/// After the last lossy mark has arrived.
const LOSS_MEMORY: Duration = Duration::from_millis(300);
/// Of the pace at which the queue overflowed. The players' kernel sends again what was dropped, at no pace of ours.
const OVERFLOW_SHARE: f64 = 1.0 / 8.0;
/// 1 Mbit/s.
const FLOOR_PER_S: f64 = 125e3;
/// The first pace is this share of the declared rate, and at least 10 Mbit/s.
const FIRST_SHARE: f64 = 0.01;
const FIRST_PER_S_MIN: f64 = 1.25e6;
/// Longer than the time between two readings, while players fill the pace.
const CLIMB_MEMORY: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// If no mark is heard of for so long while players fill the link, it has overflowed. If none has ever been heard of,
/// the other witnesses are away or do not answer marks, and the pace is the declared one.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// The same, after there were readings.
const DEAF_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Gauge {
    ceiling_per_s: f64,
    expects_readings: bool,
    /// `None` until the first.
    per_s: Option<f64>,
    /// The best rate of a long run that met no queue, since the queue last overflowed or was deep.
    best_per_s: f64,
    step: f64,
    /// Up to here, the pace grows by the largest steps.
    safe_per_s: f64,
    grown_at: Instant,
    /// Until then the last calm reading shows that the pace has not met the link's rate.
    climbs_until: Instant,
    /// The first mark that was sent after the last reading.
    unread_since: Option<Mark>,
    cut_at: Instant,
    pause: Duration,
    /// The end of that pause. Earlier marks tell of an earlier pace.
    drained_at: Instant,
    /// The last cut, until a later mark has been heard of.
    unchecked: Option<Cut>,
    /// The part of the queue that outlasted a pause.
    foreign: Duration,
    /// What recent marks that met no queue have shown the link to carry.
    proven: VecDeque<(Instant, f64)>,
    /// When the last mark was sent that met a queue.
    queued_at: Instant,
    lossy_at: Option<Instant>,
    /// The queue has overflowed, and no mark has found it empty since.
    is_draining: bool,
    /// The late marks that call for a cut, until there are enough.
    warnings: Vec<Warning>,
    last_queue: Duration,
    /// The mean of the last short waits. Among many busy peers, hardly a mark has none.
    usual: Duration,
}

struct Warning {
    mark: Mark,
    queue: Duration,
    /// The pace that it calls for.
    per_s: f64,
}

impl Warning {
    /// Whether a later mark would have waited clearly longer, if the link were so slow.
    fn is_refuted_by(&self, mark: Mark, queue: Duration) -> bool {
        let bytes = mark.bytes_since(self.mark) as f64;
        let left_at =
            self.mark.at + self.queue + Duration::from_secs_f64(bytes * PACE_SHARE / self.per_s);
        mark.at + queue + QUEUE_MAX.min(self.queue / 2) < left_at
    }
}

/// The pace and the step before, and the longest queue until the pause ended.
struct Cut {
    per_s: f64,
    step: f64,
    queue: Duration,
}

impl Gauge {
    pub fn new(ceiling_per_s: u64) -> Self {
        Self { ceiling_per_s: ceiling_per_s as f64, step: STEP_MAX, ..Self::default() }
    }

    pub fn set_ceiling(&mut self, per_s: u64) {
        self.ceiling_per_s = per_s as f64;
    }

    pub fn bytes_per_s(&self) -> u64 {
        self.pace_per_s() as u64
    }

    pub fn is_below_ceiling(&self) -> bool {
        self.pace_per_s() < self.ceiling_per_s
    }

    /// Whether the pace grows by the largest steps whenever players fill it, and so says nothing of the link.
    pub fn is_climbing(&self, now: Instant) -> bool {
        self.is_below_ceiling() && (self.per_s.is_none() || now < self.climbs_until)
    }

    pub fn paused_until(&self) -> Instant {
        self.drained_at
    }

    /// The end of the pause after a cut, until a mark from then has been heard of.
    pub fn checks_at(&self) -> Option<Instant> {
        self.unchecked.as_ref().map(|_| self.drained_at)
    }

    pub fn expect_readings(&mut self) {
        self.expects_readings = true;
    }

    /// Votes and batches go on in a pause, and so make it longer.
    pub fn handle_peer_bytes(&mut self, bytes: u64, now: Instant) {
        if now < self.drained_at {
            let time = Duration::from_secs_f64(bytes as f64 / self.pace_per_s());
            self.pause = (self.pause + time).min(PAUSE_MAX);
            self.drained_at = self.cut_at + self.pause;
        }
    }

    pub fn handle_mark(&mut self, ledger: &Ledger, mark: Mark) {
        let first = *self.unread_since.get_or_insert(mark);
        let silence = mark.at - first.at;
        let is_busy = ledger.player_bytes_since(first) as f64
            >= self.pace_per_s() * silence.as_secs_f64() / 4.0;
        if silence >= if self.per_s.is_some() { DEAF_AFTER } else { SILENCE_MAX } {
            *self = Self::new(self.ceiling_per_s as u64);
        } else if is_busy
            && self.per_s.is_some()
            && mark.at >= first.at.max(self.drained_at) + SILENCE_MAX
        {
            self.drain(mark.at);
        }
    }

    pub fn handle_reading(&mut self, ledger: &Ledger, reading: Reading, now: Instant) {
        let Reading { mark, queue, is_lossy } = reading;
        if self.per_s.is_none() && !self.expects_readings {
            // The pace has been the declared one, which nobody has measured.
            let run = ledger.fastest_run(Instant::default(), mark, queue + QUEUE_MIN);
            self.per_s = Some(self.first_per_s().max(2.0 * run.per_s));
        }
        self.per_s = self.per_s.or(Some(self.first_per_s()));
        self.unread_since = None;
        if mark.at < self.drained_at {
            self.unchecked.iter_mut().for_each(|cut| cut.queue = cut.queue.max(queue));
            return;
        }
        while self.proven.pop_front_if(|(at, _)| mark.at > *at + MEMORY).is_some() {}
        if is_lossy {
            self.lossy_at = Some(mark.at + queue);
        }
        // A mark that was sent again, or that waited behind one, tells nothing of the queue.
        let is_lossy = self.lossy_at.is_some_and(|at| mark.at <= at + LOSS_MEMORY);
        if let Some(cut) = self.unchecked.take()
            && queue >= QUEUE_MAX.max(cut.queue * 2 / 3)
            && !is_lossy
            && self.pause < PAUSE_MAX
        {
            // Only so far, since a large cut may have left the players' own resends behind.
            self.per_s = Some(cut.per_s.min(self.pace_per_s() * UNDO_MAX));
            (self.step, self.foreign) = (cut.step, queue);
        }
        self.foreign = self.foreign.min(queue);
        let own = queue - self.foreign;
        self.warnings.retain(|it| mark.at <= it.mark.at + MEMORY && !it.is_refuted_by(mark, own));
        if !is_lossy {
            let wait = own.min(QUEUE_MAX);
            self.usual = self.usual.mul_f64(1.0 - USUAL_GAIN) + wait.mul_f64(USUAL_GAIN);
        }
        if own < QUEUE_MAX {
            self.handle_calm(ledger, mark, own, now);
        } else if is_lossy || self.is_draining {
            self.handle_overflow(ledger, mark, own, now);
        } else {
            self.handle_queue(ledger, mark, own, now);
        }
        // A short queue overflows before there are enough, and no stall does that.
        let is_overflowing = is_lossy && own >= QUEUE_MAX;
        if self.warnings.len() >= if is_overflowing { 1 } else { WARNINGS_PER_CUT } {
            self.heed_warnings(ledger, queue, now);
        }
        self.last_queue = own;
    }

    fn handle_calm(&mut self, ledger: &Ledger, mark: Mark, queue: Duration, now: Instant) {
        // A run that began before the last queue may have been dropped in part.
        let run = ledger.fastest_run(self.queued_at.max(self.drained_at), mark, queue + QUEUE_MIN);
        self.proven.push_back((mark.at, run.per_s));
        if run.bytes.all as f64 >= run.per_s * TRIAL_TIME.as_secs_f64() {
            self.best_per_s = self.best_per_s.max(run.per_s);
        }
        if queue >= self.usual + QUEUE_MIN {
            // Near a measured rate, a short queue is the first sign of having reached it.
            if self.step < STEP_GUESSED && self.last_queue >= self.usual + QUEUE_MIN {
                self.step = (self.step / STEP_FACTOR).max(STEP_MEASURED);
            }
            return;
        }
        self.is_draining = false;
        if self.step >= STEP_MAX {
            self.climbs_until = now + CLIMB_MEMORY;
        }
        let (pace_per_s, most_per_s) = (self.pace_per_s(), 2.0 * self.proven_per_s());
        if pace_per_s < most_per_s
            && mark.at >= self.grown_at + TRIAL_TIME
            && self.warnings.is_empty()
        {
            let safe_per_s = self.safe_per_s.min(pace_per_s * (1.0 + STEP_MAX));
            // Batches are not paced, and may prove far more than the pace.
            let safe_per_s = safe_per_s.max(self.proven_per_s() / 2.0);
            let stepped_per_s = pace_per_s * (1.0 + self.step);
            self.per_s = Some(stepped_per_s.max(safe_per_s).min(most_per_s));
            if stepped_per_s >= safe_per_s {
                self.step = (self.step * STEP_FACTOR).min(STEP_MAX);
            }
            self.grown_at = now;
        }
    }

    fn handle_overflow(&mut self, ledger: &Ledger, mark: Mark, queue: Duration, now: Instant) {
        let calm_at = self.proven.back().map_or(self.drained_at, |&(at, _)| at);
        let run = ledger.fastest_run(self.drained_at, mark, queue);
        // If little was sent, it was an outage.
        let is_ours = run.is_of_players() && run.per_s >= OVERFLOW_SHARE * self.pace_per_s();
        self.queued_at = mark.at;
        if is_ours && mark.at + queue >= calm_at + OVERFLOW_TIME {
            self.drain(now);
        }
    }

    fn drain(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_draining, true) {
            self.safe_per_s = self.pace_per_s() / 2.0;
        }
        self.cut(self.pace_per_s() * OVERFLOW_SHARE, Duration::ZERO, now);
        (self.step, self.best_per_s, self.unchecked) = (STEP_GUESSED, 0.0, None);
    }

    fn handle_queue(&mut self, ledger: &Ledger, mark: Mark, queue: Duration, now: Instant) {
        self.queued_at = mark.at;
        if queue >= QUEUE_DEEP && self.warnings.len() + 1 >= WARNINGS_PER_CUT {
            self.best_per_s = 0.0;
        }
        let called_for = self.pace_called_for(ledger.fastest_run(self.drained_at, mark, queue));
        if called_for.is_none() && queue >= QUEUE_DEEP {
            // A link that has just become slower fits nothing that was proven.
            self.handle_overflow(ledger, mark, queue, now);
        }
        self.warnings.extend(called_for.map(|per_s| Warning { mark, queue, per_s }));
    }

    fn heed_warnings(&mut self, ledger: &Ledger, queue: Duration, now: Instant) {
        let per_s =
            self.warnings.iter().map(|it| it.per_s).sum::<f64>() / self.warnings.len() as f64;
        self.unchecked = Some(Cut { per_s: self.pace_per_s(), step: self.step, queue });
        self.cut(per_s, ledger.queue(per_s / PACE_SHARE, now), now);
        (self.step, self.safe_per_s) = (STEP_MEASURED, 0.0);
    }

    fn first_per_s(&self) -> f64 {
        FIRST_PER_S_MIN.max(FIRST_SHARE * self.ceiling_per_s)
    }

    fn pace_per_s(&self) -> f64 {
        let per_s = self.per_s.or(self.expects_readings.then_some(self.first_per_s()));
        per_s.map_or(self.ceiling_per_s, |per_s| per_s.min(self.ceiling_per_s))
    }

    fn proven_per_s(&self) -> f64 {
        self.proven.iter().map(|&(_, per_s)| per_s).fold(0.0, f64::max)
    }

    /// If a mark has waited behind this run because the pace is too high, the right pace.
    fn pace_called_for(&self, run: Run) -> Option<f64> {
        let is_cause = run.is_of_players() && run.per_s >= CAUSE_SHARE_MIN * self.proven_per_s();
        let per_s = PACE_SHARE * run.per_s.max(self.proven_per_s());
        let per_s = per_s.max(YIELD_SHARE_MIN * self.best_per_s);
        (is_cause && per_s < self.pace_per_s()).then_some(per_s)
    }

    fn cut(&mut self, per_s: f64, pause: Duration, now: Instant) {
        (self.per_s, self.warnings) = (Some(per_s.max(FLOOR_PER_S)), Vec::new());
        (self.cut_at, self.climbs_until, self.pause) = (now, now, pause.min(PAUSE_MAX));
        self.drained_at = now + self.pause;
        self.proven.clear();
    }
}

impl Run {
    fn is_of_players(self) -> bool {
        self.bytes.players >= PLAYER_BYTES_MIN.max(self.bytes.all / 5)
    }
}
