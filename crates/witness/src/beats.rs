//! Sends this seat's beats, by which the delays of recovery run: see [`clock`].

use crate::Handle;
use hollowmere_governance::clock;
use hollowmere_protocol::{
    CheckedAction, Tick,
    keys::SecretKey,
    recovery::{CLOCK_ID, Timing},
};

/// A tick that comes later than this after its boundary may be one of the quick ticks after a halt.
const LATE_TICKS_MAX: u64 = 8;

impl Handle {
    /// Beats if a delay is running, a beat is due, and a player could act through this witness now.
    pub(crate) fn beat(&self, key: &SecretKey, again_at: &mut Tick) {
        let recent = self.recent();
        let Some(newest) = recent.newest_if_current() else { return };
        let (founding, tick) = (&self.founding, newest.certified.tick());
        if *again_at <= tick
            && clock::read(&newest.world).is_running()
            && founding.tick_at_ms((self.clock)().wall.0) <= tick + LATE_TICKS_MAX
            && self.takes_actions()
            && founding.committees.at(tick).witness_with(&key.public()).is_some()
        {
            let timing = Timing::of(founding);
            *again_at = tick + timing.beat_ticks();
            let (expiry, verb) = (tick + timing.beat_life_ticks(), clock::BEAT.into());
            self.door
                .submit_own(CheckedAction::sign(founding, key, CLOCK_ID, tick.0, expiry, verb));
        }
    }
}
