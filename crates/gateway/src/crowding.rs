//! How many players are a gateway's share.
//!
//! Every witness knows from the final cuts what each lane demands. A gateway's share is as many players
//! as would bring its lane to [`SLACK`] times the median lane. So half of the witnesses always have room,
//! and neither the dead nor a third that lies can make the honest ones send their players away.
//!
//! A witness that [trails](LaneLoad::TRAILING) has no share, however few its players are.

use hollowmere_witness::LaneLoad;

/// Demands include headroom, so the lane's actions may be about 1.45 times the median's.
const SLACK: f64 = 1.4;
/// The weight of the newest tick in each average.
const NEWEST: f64 = 0.25;
/// A backlog after a halt is gone sooner.
const PATIENCE_TICKS: u32 = 6;
/// Moving takes a player about three ticks, so asking this part of the excess in each hardly overshoots.
const ASKED_DIVISOR: u64 = 8;

#[derive(Default)]
pub struct Crowding {
    /// So few players are no burden, however few the others have. They stay with the witness that is near.
    pub floor: u64,
    players: f64,
    own: f64,
    median: f64,
    share: u64,
    /// Rises with each tick over the share, and falls with each within it.
    strain: u32,
}

impl Crowding {
    pub fn new(floor: u64) -> Self {
        Self { floor, ..Self::default() }
    }

    /// Call it once a tick. Returns how many players to ask to move.
    pub fn review(&mut self, players: u64, load: LaneLoad) -> u64 {
        self.share = if load == LaneLoad::TRAILING { 0 } else { self.share_by(players, load) };
        self.strain = match players >= self.share {
            true => (self.strain + 1).min(2 * PATIENCE_TICKS),
            false => self.strain.saturating_sub(1),
        };
        self.excess(players).div_ceil(ASKED_DIVISOR)
    }

    fn share_by(&mut self, players: u64, load: LaneLoad) -> u64 {
        self.players += NEWEST * (players as f64 - self.players);
        self.own += NEWEST * (f64::from(load.own) - self.own);
        self.median += NEWEST * (f64::from(load.median) - self.median);
        match load.own {
            0 => u64::MAX,
            _ => self.floor.max((self.players * SLACK * self.median / self.own) as u64),
        }
    }

    pub fn excess(&self, players: u64) -> u64 {
        if self.strain >= PATIENCE_TICKS { players.saturating_sub(self.share) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A relay of 0.2.0 takes whatever its witness's pulse says for demands, as `share_by` does.
    #[test]
    fn a_relay_that_knows_nothing_of_trailing_has_its_share_back_as_soon_as_that_ends() {
        let usual = LaneLoad { own: 300, median: 300 };
        for ticks in [1, 5, 100] {
            let mut crowding = Crowding::new(50);
            for load in [vec![usual; 20], vec![LaneLoad::TRAILING; ticks]].concat() {
                crowding.share_by(160, load);
            }
            let share = crowding.share_by(160, usual);
            assert!(share > 160, "{share} after {ticks} ticks");
        }
    }
}
