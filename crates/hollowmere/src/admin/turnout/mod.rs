//! Who pulls their weight, as this witness has seen for itself since it started.
//!
//! A certificate names only the quickest signers, and whoever assembles it can leave anybody out. So a
//! seat has **signed** a tick if it is in the certificate, or if its own attestation of the certified
//! hash came within one tick's length after this witness had saved the tick. Otherwise it has **missed** it.
//! No peer's word on another counts.
//!
//! Checking every signature would take 20 ms a tick, so one in [`CHECK_ONE_IN`] is checked, by lot.
//! After a false one, only certificates count for that seat for [`DOUBT_TICKS`].

mod tap;

pub use tap::{Tap, Tapped};

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Instant,
};

use hollowmere_protocol::{
    Attestation, Certified, Epoch, Founding, Tick, WitnessId, keys::PublicKey,
};
use hollowmere_witness::FailedTerm;
use serde::{Deserialize, Serialize};

const CHECK_ONE_IN: u32 = 128;
/// An hour. So a seat that only forges is credited with about 2% of the ticks.
const DOUBT_TICKS: u64 = 6_000;
/// Attestations are kept for so many ticks on either side of the newest.
const WINDOW_TICKS: u64 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub ticks_signed: u64,
    pub ticks_missed: u64,
    pub terms_failed: u64,
    pub false_signatures: u64,
}

#[derive(Default)]
struct Seat {
    counts: Counts,
    doubted_until: Tick,
}

pub struct Turnout {
    founding: Arc<Founding>,
    own: PublicKey,
    seats: BTreeMap<PublicKey, Seat>,
    /// The first from each seat, and when it came.
    attestations: BTreeMap<(Tick, WitnessId), (Attestation, Instant)>,
    /// Saved ticks, and until when their attestations are in time.
    open: VecDeque<(Certified, Instant)>,
    last_failed_term: Option<FailedTerm>,
}

impl Turnout {
    pub fn new(founding: Arc<Founding>, own: PublicKey) -> Self {
        let (seats, attestations, open, last_failed_term) = Default::default();
        Self { founding, own, seats, attestations, open, last_failed_term }
    }

    pub fn of(&self, key: &PublicKey) -> Counts {
        self.seats.get(key).map(|seat| seat.counts).unwrap_or_default()
    }

    /// Only for a tick that this witness saved on time. Its own delay is nobody else's miss.
    pub fn handle_saved(&mut self, certified: Certified, now: Instant) {
        self.open.push_back((certified, now + self.founding.tick_length()));
    }

    /// A term counts once, however often it is named.
    pub fn handle_failed_term(&mut self, term: FailedTerm) {
        let committee = self.founding.committees.of(term.epoch);
        if self.last_failed_term.replace(term) != Some(term)
            && let Some(card) = committee.and_then(|it| it.cards().get(usize::from(term.leader)))
        {
            self.seats.entry(card.ed25519).or_default().counts.terms_failed += 1;
        }
    }

    /// Judges the ticks whose time is up.
    pub fn poll(&mut self, tap: &Tap, newest: Tick, now: Instant) {
        let window = newest.saturating_sub(WINDOW_TICKS)..newest + WINDOW_TICKS;
        tap.take(|sender, epoch, attestation, at| {
            if window.contains(&attestation.tick) {
                self.handle_attestation(sender, epoch, attestation, at);
            }
        });
        while let Some((certified, due)) = self.open.pop_front_if(|(_, due)| *due <= now) {
            // This witness was away itself, and the tap may have lost what came in time.
            if now < due + 2 * self.founding.tick_length() && window.contains(&certified.tick()) {
                self.judge(&certified, due);
            }
        }
        self.attestations = self.attestations.split_off(&(window.start, 0));
    }

    fn handle_attestation(
        &mut self,
        from: tap::Sender,
        epoch: Epoch,
        it: Attestation,
        at: Instant,
    ) {
        let committee = self.founding.committees.at(it.tick);
        // In another epoch the number may be another key's seat.
        if let Some(seat) = from.or_else(|| committee.witness_with(&self.own))
            && committee.epoch() == epoch
        {
            self.attestations.entry((it.tick, seat)).or_insert((it, at));
        }
    }

    fn judge(&mut self, certified: &Certified, due: Instant) {
        let (tick, state_hash) = (certified.tick(), certified.header.state_hash());
        for (id, card) in (0..).zip(self.founding.committees.at(tick).cards()) {
            let seat = self.seats.entry(card.ed25519).or_default();
            let sent = self.attestations.get(&(tick, id));
            let has_signed = match sent.filter(|(it, at)| it.state_hash == state_hash && *at <= due)
            {
                _ if certified.signers.contains(id) => true,
                Some((attestation, _)) if tick >= seat.doubted_until => {
                    let is_false = rand::random_ratio(1, CHECK_ONE_IN)
                        && !attestation.is_from(id, &self.founding);
                    if is_false {
                        seat.counts.false_signatures += 1;
                        seat.doubted_until = tick + DOUBT_TICKS;
                    }
                    !is_false
                }
                _ => false,
            };
            seat.counts.ticks_signed += u64::from(has_signed);
            seat.counts.ticks_missed += u64::from(!has_signed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::{Hash, Header};
    use hollowmere_testing::TestCommittee;
    use std::time::Duration;

    /// The same tick is judged `count` times. Seats 0 to 2 are in its certificate, and `send` speaks for seat 3.
    fn counts(count: u64, send: impl Fn(Attestation) -> (Epoch, Attestation, u64)) -> Counts {
        let committee = TestCommittee::of(4);
        let (founding, now) = (&committee.founding, Instant::now());
        let key = |seat: usize| committee.keys[seat].ed25519().public();
        let header = Header { tick: Tick(1), ..founding.first_header() };
        let certified = committee.certificate(header, 0..3).verify(founding).unwrap();
        let mut turnout = Turnout::new(founding.clone(), key(0));
        let (epoch, sent, late_ms) =
            send(Attestation::sign(founding, &committee.keys[3], Tick(1), header.state_hash()));
        turnout.handle_attestation(Some(3), epoch, sent, now + Duration::from_millis(late_ms));
        (0..count).for_each(|_| turnout.judge(&certified, now + founding.tick_length()));
        assert_eq!(turnout.of(&key(1)), Counts { ticks_signed: count, ..Counts::default() });
        turnout.of(&key(3))
    }

    #[test]
    fn a_seat_that_a_certificate_leaves_out_counts_if_it_sent_the_right_hash_in_time() {
        let signed = Counts { ticks_signed: 1_000, ..Counts::default() };
        assert_eq!(counts(1_000, |it| (Epoch(0), it, 600)), signed);
        let missed = Counts { ticks_missed: 1, ..Counts::default() };
        assert_eq!(counts(1, |it| (Epoch(0), it, 601)), missed);
        assert_eq!(counts(1, |it| (Epoch(1), it, 0)), missed);
        assert_eq!(
            counts(1, |it| (Epoch(0), Attestation { state_hash: Hash::EMPTY, ..it }, 0)),
            missed
        );
    }

    #[test]
    fn a_forger_is_caught_and_then_gets_no_credit() {
        let TestCommittee { founding, keys } = TestCommittee::of(4);
        let signature = Attestation::sign(&founding, &keys[3], Tick(9), Hash::EMPTY).signature;
        let counts = counts(6_000, |it| (Epoch(0), Attestation { signature, ..it }, 0));
        assert!(counts.false_signatures == 1 && counts.ticks_signed < 3_000, "{counts:?}");
    }
}
