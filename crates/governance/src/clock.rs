//! Counts the witnesses' beats, by which the [`Clock`] of recovery runs.
//!
//! A beat's sequence number is a tick that its witness had on time. The clock follows the newest tick that more
//! seats than can cheat have reached, so one honest witness has reached it too. A step over a long gap is a
//! halt, and counts for nothing. Cheats cannot cross the gap in small steps, since a beat must be young.

use crate::{Records, RecordsMut, records::TAG, upgrades::Upgrades};
use hollowmere_protocol::{
    Action, Founding, Tick, Upgrade,
    recovery::{CLOCK_ID, Clock, Moment, Timing},
};

/// The verb of a beat.
pub const BEAT: &[u8] = &[TAG];

pub fn read(records: &impl Records) -> Clock {
    Clock::of_record(records.read(CLOCK_ID).as_deref().unwrap_or_default())
}

/// Of `tick`, which follows `records`. `None` in a world that has no guardians yet.
pub fn moment(records: &impl Records, tick: Tick, founding: &Founding) -> Option<Moment> {
    let upgrades = Upgrades::of(records);
    let moment = || read(records).moment(tick, Timing::of(founding)).under(upgrades.newest);
    upgrades.has(Upgrade::GUARDIANS).then(moment)
}

/// For a delay that has begun in this tick.
pub fn run_until(records: &mut impl RecordsMut, due: u64) {
    let clock = read(records);
    records.write(CLOCK_ID, Clock { wanted: clock.wanted.max(due), ..clock }.record());
}

/// Gives the beats among these actions their outcomes.
pub(crate) fn count(
    records: &mut impl RecordsMut,
    (actions, outcomes): (&[Action], &mut [Option<Vec<u8>>]),
    tick: Tick,
    founding: &Founding,
) {
    let mut beats = actions.iter().zip(outcomes).filter(|it| it.0.citizen == CLOCK_ID).peekable();
    let clock = beats.peek().map(|_| read(records));
    let Some(mut clock) = clock.filter(Clock::is_running) else { return };
    let (committee, timing) = (founding.committees.at(tick), Timing::of(founding));
    // Seats get other holders and numbers, and no beat of an earlier epoch is taken.
    if clock.epoch != committee.epoch() || clock.beats.is_empty() {
        clock.epoch = committee.epoch();
        clock.beats = vec![Tick(0); committee.size()];
    }
    let young = tick.saturating_sub(timing.beat_life_ticks()).max(committee.first_tick())..tick;
    for (action, outcome) in beats {
        if action.verb == BEAT
            && action.life().contains(&tick)
            && young.contains(&Tick(action.sequence))
            && let Some(seat) = committee.witness_with(&action.key)
            && let last = &mut clock.beats[usize::from(seat)]
            && last.0 < action.sequence
        {
            (*last, *outcome) = (Tick(action.sequence), Some(vec![TAG]));
        }
    }
    let mut newest = clock.beats.clone();
    newest.sort_unstable_by(|a, b| b.cmp(a));
    let step = newest[committee.faults_max()].since(clock.vouched);
    clock.vouched += step;
    clock.open += if step <= timing.gap_ticks_max() { step } else { 0 };
    records.write(CLOCK_ID, clock.record());
}
