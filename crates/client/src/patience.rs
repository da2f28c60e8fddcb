//! How late an action may be before its witness is blamed.
//!
//! Lateness is counted in *misses*: ticks that should have held the action and did not. One miss proves nothing, since
//! a slow leader causes it in every lane at once. Beyond that a client cannot tell a late world from a censor, so it
//! does what TCP does with its timeout. Late receipts lengthen the *slack*, each blame doubles it, and it fades once
//! nothing is late. In a late world the slack soon covers the delay, and the player stays.
//!
//! No slack excuses a witness that delivers nothing, or one that stays late for long.

use crate::links::Blame;

/// In misses.
const SLACK_MIN: f32 = 1.0;
/// Whoever has just logged in does not know yet whether the world is on time.
const SLACK_FIRST: f32 = 4.0;
/// The most that a witness can earn with its receipts. A cheat can hold an action back for so long.
const SLACK_EARNED_MAX: u32 = 5;
/// Most of an action's usual life. Only a stall or repeated blame leads to this.
const SLACK_MAX: f32 = 16.0;
/// What a tick leaves of the slack, which so halves in seven ticks.
const FADING: f32 = 0.9;
/// So many ticks with a miss and no receipt are borne from nobody.
const DRY_TICKS_MAX: u32 = 6;
/// Nor are so many with a late action. The backlog of a short halt is gone sooner.
const LATE_TICKS_MAX: u32 = 32;

pub struct Patience {
    /// Describes the world, and so outlasts a move.
    slack: f32,
    own: Standing,
}

/// How the own witness has done. Nothing that another witness did counts for it.
#[derive(Default)]
struct Standing {
    /// Since the last tick: the most misses of an action that has missed again, and of one that has its receipt.
    missed: u32,
    delivered: Option<u32>,
    /// The ticks with a miss since the last receipt.
    dry_ticks: u32,
    /// The ticks in which an action with over one miss missed or applied, less those with only punctual receipts.
    late_ticks: u32,
}

impl Patience {
    pub fn new() -> Self {
        Self { slack: SLACK_FIRST, own: Standing::default() }
    }

    /// Whether nothing has been late for a while.
    pub fn is_calm(&self) -> bool {
        self.slack == SLACK_MIN
    }

    /// Takes all the misses that the action has now.
    pub fn handle_miss(&mut self, misses: u32) {
        self.own.missed = self.own.missed.max(misses);
    }

    /// `None` for an action that another witness had too. Its receipt earns the own witness no slack.
    pub fn handle_receipt(&mut self, misses: Option<u32>) {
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
        if is_rush && self.slack < 2.0 * SLACK_MIN {
            return None;
        }
        let Standing { missed, delivered, mut dry_ticks, mut late_ticks } =
            std::mem::take(&mut self.own);
        let is_late = missed as f32 > SLACK_MIN;
        // Ticks in a rush were held up, which is no sign that all is on time again.
        if !is_late && !is_rush {
            self.slack = (FADING * self.slack).max(SLACK_MIN);
        }
        if let Some(delivered) = delivered {
            let misses = delivered.max(if is_late { missed } else { 0 });
            self.slack = self.slack.max((2 * misses + 1).min(SLACK_EARNED_MAX) as f32);
        }
        dry_ticks += u32::from(missed > 0);
        late_ticks = match delivered {
            _ if is_late => late_ticks + 1,
            // Or a player who acts seldom would bear a late witness for longer than a busy one.
            Some(misses) if misses as f32 > SLACK_MIN => late_ticks + 1,
            Some(0) => late_ticks.saturating_sub(1),
            _ => late_ticks,
        };

        if missed as f32 > self.slack {
            let is_sudden = self.slack < 2.0 * SLACK_MIN;
            self.slack = (2.0 * self.slack).min(SLACK_MAX);
            Some(if is_sudden { Blame::Swallowing } else { Blame::Overloaded })
        } else if dry_ticks > DRY_TICKS_MAX {
            // The slack has only sheltered a censor, and must not shelter the next.
            self.slack = SLACK_MIN;
            Some(Blame::Swallowing)
        } else if late_ticks > LATE_TICKS_MAX {
            Some(Blame::Overloaded)
        } else {
            self.own = Standing { dry_ticks, late_ticks, ..Standing::default() };
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rush_of_ticks_uses_up_no_slack() {
        let mut patience = Patience::new();
        for _ in 0..16 {
            assert!(patience.handle_tick(true).is_none());
        }
        patience.handle_miss(2);
        assert!(patience.handle_tick(false).is_none());
    }
}
