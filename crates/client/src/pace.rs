//! How fast to send once a door has said "busy" or "over the allowance".
//!
//! In an overload every player is refused at once. If each sent all that waits again in every tick, or ran
//! to the next witness with it, the refusals alone would be many times the load. So a refused client
//! halves its rate, down to one action in several ticks, and doubles it while its actions get through.

use hollowmere_protocol::Tick;

const RATE_MIN: f32 = 0.25;
/// A citizen's allowance.
const RATE_BACKLOG_MAX: f32 = 4.0;
/// At this rate no door is busy, and nothing is counted.
const RATE_CALM: f32 = 16.0;
/// How many ticks with a refusal to bear at each witness in turn. Few at first, since it may be the only one, or a cheat.
/// At the lowest rate the last is still less than an action's life.
const PATIENCE_TICKS: [u32; 6] = [2, 2, 2, 2, 8, 16];

pub struct Pace {
    /// Actions a round, always a power of two. Below 1, the chance of one.
    rate: f32,
    /// Rounds go by the clock. Ticks can come in a rush, faster than a refusal.
    round: Tick,
    room: u32,
    has_sent: bool,
    is_refused: bool,
    /// Rounds with a refusal, at this witness.
    refusals: u32,
    moves: usize,
}

impl Pace {
    pub const CALM: Self = Self {
        rate: RATE_CALM,
        round: 0,
        room: 0,
        has_sent: false,
        is_refused: false,
        refusals: 0,
        moves: 0,
    };

    /// Whether one more action may be sent now.
    pub fn take(&mut self) -> bool {
        let Some(room) = self.room.checked_sub(1) else { return self.is_calm() };
        (self.room, self.has_sent) = (room, true);
        true
    }

    pub fn handle_refusal(&mut self) {
        (self.rate, self.room, self.is_refused) = (self.rate.min(RATE_CALM / 2.0), 0, true);
    }

    /// A tick has come. `luck` draws a number from 0 up to the one that it is given.
    pub fn handle_round(&mut self, round: Tick, is_holding: bool, luck: impl FnOnce(u64) -> u64) {
        if self.is_calm() || round == self.round {
            return;
        }
        if self.is_refused {
            self.rate = (self.rate / 2.0).clamp(RATE_MIN, 1.0);
            self.refusals += 1;
        } else if !is_holding {
            self.rate *= 2.0;
        } else if self.has_sent {
            self.rate = (self.rate * 2.0).min(RATE_BACKLOG_MAX);
        }
        let is_lucky = self.rate >= 1.0 || luck(self.rate.recip() as u64 - 1) == 0;
        self.room = if is_lucky { self.rate.ceil() as u32 } else { 0 };
        (self.round, self.has_sent, self.is_refused) = (round, false, false);
        if self.is_calm() {
            *self = Self::CALM;
        }
    }

    /// Whether this witness has refused so often that another is worth a try.
    pub fn loses_patience(&mut self) -> bool {
        let is_lost = self.refusals >= PATIENCE_TICKS[self.moves];
        if is_lost {
            self.refusals = 0;
        }
        is_lost
    }

    /// A new witness is tried with one action at once.
    pub fn handle_move(&mut self) {
        if self.is_calm() {
            return;
        }
        (self.rate, self.room, self.is_refused) = (self.rate.max(1.0), 1, false);
        (self.refusals, self.moves) = (0, (self.moves + 1).min(PATIENCE_TICKS.len() - 1));
    }

    fn is_calm(&self) -> bool {
        self.rate >= RATE_CALM
    }
}
