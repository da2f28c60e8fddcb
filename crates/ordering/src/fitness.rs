//! When a machine is too slow to lead, or to keep its players waiting for it.
//!
//! A leader names only the batches that it has checked. So if its checks fall behind, every player's
//! actions are late while every tick is on time, and voters see nothing wrong until the rule against
//! censorship applies, seconds later. But the leader knows at once. It resigns only if most
//! witnesses are much quicker, so that no load makes leaders resign one after another, and no third
//! can talk one into it.

use hollowmere_protocol::WitnessId;
use std::collections::BTreeMap;

/// A leader may take this much longer than most to check a tick's last batches. A change of leader
/// costs the players about as much, once.
const LAG_MS_MAX: u16 = 200;
/// A verdict is remembered for so many rounds, since a slow machine has quick rounds too.
const OUTPACED_ROUNDS: u32 = 16;

#[derive(Default)]
pub struct Fitness {
    /// How long this witness's checks took in the last two rounds that had any, the newer first.
    checks_ms: [u16; 2],
    /// What peers have said of theirs since the last verdict.
    peers_ms: BTreeMap<WitnessId, u16>,
    outpaced_rounds_left: u32,
}

impl Fitness {
    /// What this witness tells its peers.
    pub fn check_ms(&self) -> u16 {
        self.checks_ms[0]
    }

    /// Whether it is worth asking the peers.
    pub fn is_slow(&self) -> bool {
        self.check_ms() > LAG_MS_MAX
    }

    pub fn handle_peer(&mut self, peer: WitnessId, check_ms: u16) {
        self.peers_ms.insert(peer, check_ms);
    }

    /// One slow round may be a stall, and does not count. Peers are asked after the first, so the
    /// verdict can follow the second at once.
    pub fn poll_unfit(&mut self, witness_count: usize) -> bool {
        let own_ms = self.checks_ms[0].min(self.checks_ms[1]);
        let peers_ms = std::mem::take(&mut self.peers_ms).into_values();
        let quicker_count = peers_ms.filter(|ms| own_ms > ms.saturating_add(LAG_MS_MAX)).count();
        let is_unfit = quicker_count > witness_count / 2;
        self.outpaced_rounds_left =
            if is_unfit { OUTPACED_ROUNDS } else { self.outpaced_rounds_left.saturating_sub(1) };
        is_unfit
    }

    /// Whether a recent round has found it unfit.
    pub fn is_outpaced(&self) -> bool {
        self.outpaced_rounds_left > 0
    }

    pub fn handle_round(&mut self, check_ms: Option<i64>) {
        if let Some(check_ms) = check_ms {
            self.checks_ms = [check_ms.try_into().unwrap_or(u16::MAX), self.checks_ms[0]];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_to_the_first_slow_round_count_after_the_second_and_only_then() {
        let mut fitness = Fitness::default();
        let verdicts = [true, false, false].map(|is_answered| {
            fitness.handle_round(Some(400));
            let is_unfit = fitness.poll_unfit(4);
            (1..4).filter(|_| is_answered).for_each(|peer| fitness.handle_peer(peer, 50));
            is_unfit
        });
        assert_eq!(verdicts, [false, true, false]);
        assert!(fitness.is_outpaced());
        (0..OUTPACED_ROUNDS).for_each(|_| _ = fitness.poll_unfit(4));
        assert!(!fitness.is_outpaced());
    }

    #[test]
    fn only_two_slow_rounds_and_a_quicker_majority_make_a_leader_unfit() {
        let is_unfit = |rounds_ms: [i64; 2], peers_ms: [u16; 6]| {
            let mut fitness = Fitness::default();
            for check_ms in rounds_ms {
                fitness.handle_round(Some(check_ms));
            }
            let twice = (0..).zip(peers_ms).chain((0..).zip(peers_ms));
            for (peer, check_ms) in twice {
                fitness.handle_peer(peer, check_ms);
            }
            fitness.poll_unfit(7)
        };
        assert!(is_unfit([400, 400], [50, 50, 50, 50, u16::MAX, u16::MAX]), "two lie");
        assert!(!is_unfit([400, 400], [0, 0, 50, 300, 300, 300]), "most are as slow");
        assert!(!is_unfit([50, 900], [50; 6]), "one stall");
    }
}
