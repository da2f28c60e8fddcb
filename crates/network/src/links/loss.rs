//! How lossy a path is, and so how much parity it gets.

/// The chance that a group of datagrams still needs a resend.
const RESIDUE_MAX: f64 = 3e-5;
/// A path that loses less gets no parity.
const LOSS_MIN: f64 = 1e-4;
/// Parity grows no further beyond this loss.
const LOSS_MAX: f64 = 0.05;
/// Such loss is congestion, which parity would make worse, or an outage, which it cannot mend.
pub const LOSS_OF_A_FULL_PATH: f64 = 0.15;
/// A sample fades over about so many datagrams.
const MEMORY_DATAGRAMS: f64 = 3000.0;

/// Since a link began.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub sent: u64,
    /// Also those that the receiver has restored from parity.
    pub lost: u64,
}

#[derive(Default)]
pub struct Loss {
    counted: Counts,
    sent: f64,
    lost: f64,
    /// The last sample's share, if it was that of a full path.
    heavy: Option<f64>,
}

impl Loss {
    pub fn handle_sample(&mut self, counts: Counts) {
        let before = std::mem::replace(&mut self.counted, counts);
        let sent = (counts.sent - before.sent) as f64;
        let lost = sent.min(counts.lost.saturating_sub(before.lost) as f64);
        self.heavy = (lost > LOSS_OF_A_FULL_PATH * sent + 5.0).then(|| lost / sent);
        if self.heavy.is_none() {
            let kept = (-sent / MEMORY_DATAGRAMS).exp();
            (self.sent, self.lost) = (self.sent * kept + sent, self.lost * kept + lost);
        }
    }

    pub fn share(&self) -> f64 {
        self.heavy.unwrap_or(self.lost / self.sent.max(1.0))
    }

    /// The loss that parity should make up for. A new path counts as having lost one datagram in
    /// 200, so that its first losses cost no resends.
    pub fn to_mend(&self) -> Option<f64> {
        let doubt = (-(self.counted.sent as f64) / MEMORY_DATAGRAMS).exp();
        let share = (self.lost + doubt) / (self.sent + 200.0 * doubt);
        (self.heavy.is_none() && share >= LOSS_MIN).then_some(share)
    }
}

/// The fewest parity datagrams with which a group of `count` nearly always arrives.
pub fn parity_count(count: usize, loss: f64) -> usize {
    let is_enough = |&parity: &usize| residue(count, parity, loss.min(LOSS_MAX)) <= RESIDUE_MAX;
    (0..).find(is_enough).expect("the residue falls towards 0")
}

/// The chance that more datagrams of a group are lost than it has parity.
fn residue(count: usize, parity: usize, loss: f64) -> f64 {
    let total = (count + parity) as f64;
    let (mut exactly, mut more) = ((1.0 - loss).powf(total), 1.0);
    for lost in (0..=parity).map(|lost| lost as f64) {
        more -= exactly;
        exactly *= (total - lost) / (lost + 1.0) * loss / (1.0 - loss);
    }
    more
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parity_grows_with_the_loss_and_has_a_bound() {
        let counts = |loss| [1, 12, 32].map(|count| parity_count(count, loss));
        assert_eq!(counts(0.003), [1, 2, 3]);
        assert_eq!(counts(0.01), [2, 3, 4]);
        assert_eq!(counts(0.05), [3, 6, 9]);
        assert_eq!(counts(1.0), counts(0.05));
    }
}
