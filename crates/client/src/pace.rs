//! How fast to send once a door has said "busy" or "over the allowance".
//!
//! In an overload every player is refused at once. If each sent all that waits again in every tick, or ran
//! to the next witness with it, the refusals alone would be many times the load. So a refused client
//! halves its rate, down to one action in several ticks, and doubles it while its actions get through.

use hollowmere_protocol::Tick;

/// One action in four ticks, on average.
const LEVEL_MIN: i8 = -2;
/// A backlog goes at four a tick, which is a citizen's allowance.
const LEVEL_BACKLOG_MAX: i8 = 2;
const LEVEL_CALM: i8 = 4;
/// How many ticks with a refusal to bear at each witness in turn. Few at first, since it may be the only one, or a cheat.
/// At the lowest rate the last is still less than an action's life.
const PATIENCE_TICKS: [u32; 6] = [2, 2, 2, 2, 8, 16];

/// `None` while no door is busy.
#[derive(Default)]
pub struct Pace(Option<Strain>);

struct Strain {
    /// A round allows two to the power of this many actions. Below 0, that is the chance of one.
    level: i8,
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
    /// Whether one more action may be sent now.
    pub fn take(&mut self) -> bool {
        let Some(strain) = &mut self.0 else { return true };
        let Some(room) = strain.room.checked_sub(1) else { return false };
        (strain.room, strain.has_sent) = (room, true);
        true
    }

    pub fn handle_refusal(&mut self) {
        let strain = self.0.get_or_insert(Strain {
            level: LEVEL_CALM,
            round: 0,
            room: 0,
            has_sent: true,
            is_refused: false,
            refusals: 0,
            moves: 0,
        });
        (strain.room, strain.is_refused) = (0, true);
    }

    /// A tick has come. `luck` draws a number from 0 up to the one that it is given.
    pub fn handle_round(&mut self, round: Tick, is_holding: bool, luck: impl FnOnce(u64) -> u64) {
        let Some(strain) = self.0.as_mut().filter(|strain| strain.round != round) else { return };
        if strain.is_refused {
            strain.level = (strain.level - 1).clamp(LEVEL_MIN, 0);
            strain.refusals += 1;
        } else if !is_holding {
            strain.level += 1;
        } else if strain.has_sent {
            strain.level = (strain.level + 1).min(LEVEL_BACKLOG_MAX);
        }
        let two_to_the_level = 1 << strain.level.unsigned_abs();
        strain.room = match strain.level {
            LEVEL_CALM.. => return self.0 = None,
            0.. => two_to_the_level,
            _ => (luck(u64::from(two_to_the_level) - 1) == 0).into(),
        };
        (strain.round, strain.has_sent, strain.is_refused) = (round, false, false);
    }

    /// Whether this witness has refused so often that another is worth a try.
    pub fn loses_patience(&mut self) -> bool {
        let Some(strain) = &mut self.0 else { return false };
        let is_lost = strain.refusals >= PATIENCE_TICKS[strain.moves];
        if is_lost {
            strain.refusals = 0;
        }
        is_lost
    }

    /// A new witness is tried with one action at once.
    pub fn handle_move(&mut self) {
        let Some(strain) = &mut self.0 else { return };
        (strain.level, strain.room, strain.is_refused) = (strain.level.max(0), 1, false);
        (strain.refusals, strain.moves) = (0, (strain.moves + 1).min(PATIENCE_TICKS.len() - 1));
    }
}
