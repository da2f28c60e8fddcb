//! How late an action may be before its witness is blamed.
//!
//! Lateness is counted in *misses*: ticks that should have held the action and did not. One miss proves nothing, since
//! a slow leader causes it in every lane at once. Beyond that a client cannot tell a late world from a censor, so it
//! does what TCP does with its timeout. Late receipts lengthen the *slack*, each blame doubles it, and it fades once
//! nothing is late. No slack excuses a witness that delivers nothing, or one that stays late for long.

/// The slack is counted in hundredths of a miss, and is at least one miss.
const MISS: i64 = 100;
/// Whoever has just logged in does not know yet whether the world is on time.
const SLACK_FIRST: i64 = 4 * MISS;
/// The most that a witness can earn with its receipts. A cheat can hold an action back for so long.
const SLACK_EARNED_MAX: i64 = 5 * MISS;
/// Most of an action's usual life. Only a stall or repeated blame leads to this.
const SLACK_MAX: i64 = 16 * MISS;
/// So many ticks with a miss and no receipt are borne from nobody.
const DRY_TICKS_MAX: i64 = 6;
/// Nor are so many with a late action. The backlog of a short halt is gone sooner.
const LATE_TICKS_MAX: i64 = 32;

/// What the own witness does to actions, from the least to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Blame {
    /// Some get through, as at an honest witness in an overload.
    Slow,
    /// None gets through.
    Blocking,
    /// They vanish, and nothing suggests an overload.
    Swallowing,
}

pub struct Patience {
    /// Describes the world, and so outlasts a move.
    slack: i64,
    own: Standing,
}

/// How the own witness has done. Nothing that another witness did counts for it.
#[derive(Default)]
struct Standing {
    /// Since the last tick: the most misses of an action that has missed again, and of one that has its receipt.
    missed: i64,
    delivered: Option<i64>,
    /// The ticks with a miss since the last receipt.
    dry_ticks: i64,
    /// The ticks in which an action with over one miss missed or applied, less those with only punctual receipts.
    late_ticks: i64,
}

impl Patience {
    pub fn new() -> Self {
        Self { slack: SLACK_FIRST, own: Standing::default() }
    }

    /// Takes all the misses that the action has now.
    pub fn handle_miss(&mut self, misses: i64) {
        self.own.missed = self.own.missed.max(misses);
    }

    /// `None` for an action that another witness had too. Its receipt earns the own witness no slack.
    pub fn handle_receipt(&mut self, misses: Option<i64>) {
        self.own.delivered = self.own.delivered.max(misses);
        self.own.dry_ticks = 0;
    }

    /// Every door now has the stall's backlog to clear.
    pub fn handle_stall(&mut self) {
        self.slack = SLACK_MAX;
    }

    pub fn handle_move(&mut self) {
        self.own = Standing::default();
    }

    pub fn handle_tick(&mut self, is_rush: bool) -> Option<Blame> {
        // A tick that comes on the heels of another has given no action a second chance, so the next one decides.
        if is_rush && self.slack < 2 * MISS {
            return None;
        }
        let Standing { missed, delivered, mut dry_ticks, mut late_ticks } =
            std::mem::take(&mut self.own);
        let is_late = missed > 1;
        // Ticks in a rush were held up, which is no sign that all is on time again.
        if !is_late && !is_rush {
            self.slack = (self.slack * 9 / 10).max(MISS);
        }
        if let Some(delivered) = delivered {
            let misses = delivered.max(if is_late { missed } else { 0 });
            self.slack = self.slack.max(((2 * misses + 1) * MISS).min(SLACK_EARNED_MAX));
        }
        dry_ticks += i64::from(missed > 0);
        if is_late || delivered > Some(1) {
            late_ticks += 1;
        } else if delivered == Some(0) {
            late_ticks = (late_ticks - 1).max(0);
        }

        if missed * MISS > self.slack {
            let is_sudden = self.slack < 2 * MISS;
            self.slack = (2 * self.slack).min(SLACK_MAX);
            Some(if is_sudden { Blame::Swallowing } else { Blame::Slow })
        } else if dry_ticks > DRY_TICKS_MAX {
            // The slack has only sheltered a censor, and must not shelter the next.
            self.slack = MISS;
            Some(Blame::Swallowing)
        } else if late_ticks > LATE_TICKS_MAX {
            Some(Blame::Slow)
        } else {
            self.own = Standing { dry_ticks, late_ticks, ..Standing::default() };
            None
        }
    }
}
