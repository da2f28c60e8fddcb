//! The operator of a witness that has lost its log, or cannot tell it from a backup.

use std::sync::Arc;

use hollowmere_host::time::WallClock;
use hollowmere_protocol::{Epoch, Hash, Tick, WitnessId};
use hollowmere_witness::{Handle, PhaseLabel};

use super::Faults;
use crate::tap::{Kind, Signed};

/// The guide says to let the others end the halt first, and they need about this long for it.
const PATIENCE_MS: u64 = 3_000;
/// Long enough for the answers of all who are up to arrive, which may make a vouch needless.
const VOUCH_PATIENCE_MS: u64 = 1_000;

#[derive(Clone, Default)]
pub struct Manner {
    /// Consents at each start, and does without the witnesses that never come back.
    pub consents_blindly: bool,
    /// One more that those consents do without. An operator who is not blind consents to do without
    /// it once the witness is `unsure`, and names no tick.
    pub without: Option<usize>,
    /// Whether links may be down that the schedule knows nothing of.
    pub has_unscheduled_cuts: bool,
    /// The newest tick that a quorum has attested, where the lab can see that.
    pub newest_tick: Option<Arc<dyn Fn() -> Tick + Send + Sync>>,
}

/// Consents once the witness has asked for a while and the schedule has allowed it for as long. Unless
/// it is blind and nobody is gone for good, the consent names the newest tick.
///
/// Vouches only for a disk that no fault has touched, and only while a witness says that it waits for
/// sure peers and somebody is really absent, or has a lost or copied log. So a halt with every log there gets no help.
pub async fn run(
    clock: impl WallClock,
    handle: Handle,
    faults: Faults,
    manner: Manner,
    record: Arc<dyn Fn(Signed) + Send + Sync>,
) {
    let (mut status, mut consent, mut vouch) =
        (handle.watch_status(), Word::default(), Word::default());
    while status.changed().await.is_ok() {
        let (start, asks_consent, asks_vouch, is_a_log_lost) = {
            let status = status.borrow();
            let is_copied = status.witness.is_some_and(|me| status.copied.contains(&me));
            let has_forgotten = status.phase == PhaseLabel::Forgot
                || is_copied
                || status.phase == PhaseLabel::Unsure && manner.without.is_some();
            // A consent that does without somebody waits for sure peers too.
            let is_awaited = !status.unsure.is_empty()
                || manner.without.is_some() && !status.forgetful.is_empty();
            (
                status.start,
                has_forgotten,
                !status.is_sure && is_awaited,
                !status.forgetful.is_empty() || !status.copied.is_empty(),
            )
        };
        let (at_ms, conditions) = (clock.wall().0, faults.conditions());
        let (witness, machine, epoch) = (faults.witness().into(), faults.machine(), Epoch(0));
        let note = |kind, number| {
            record(Signed { at_ms, witness, machine, epoch, kind, number, digest: Hash::EMPTY });
        };

        let (is_wanted, patience_ms) = match manner.consents_blindly {
            true => (true, 0),
            false => (asks_consent && !conditions.withholds_consent, PATIENCE_MS),
        };
        if let Some(start) = consent.poll(start, is_wanted, patience_ms, at_ms) {
            note(Kind::Consent, start);
            tracing::info!("the operator consents");
            let gone =
                conditions.gone.iter().filter(|_| manner.consents_blindly).chain(&manner.without);
            let gone = Vec::from_iter(gone.map(|&seat| seat as WitnessId));
            let names_it =
                !manner.consents_blindly && manner.without.is_none() || !conditions.gone.is_empty();
            let newest_tick = manner.newest_tick.as_ref().filter(|_| names_it);
            handle.consent(start, &gone, newest_tick.map(|look_up| look_up()));
        }

        let committees = &handle.founding().committees;
        let is_epoch_ending = committees.at(status.borrow().saved).next().is_some();
        let is_somebody_absent = conditions.is_somebody_absent
            || conditions.is_somebody_replaced && is_epoch_ending
            || conditions.may_a_log_be_lost && is_a_log_lost
            || manner.has_unscheduled_cuts;
        let is_wanted = asks_vouch && is_somebody_absent && !conditions.is_disk_touched;
        if let Some(start) = vouch.poll(start, is_wanted, VOUCH_PATIENCE_MS, at_ms) {
            note(Kind::Vouch, start);
            tracing::info!("the operator vouches");
            handle.vouch(start);
        }
    }
}

/// Is given once for each start.
#[derive(Default)]
struct Word {
    given_for: Option<u64>,
    wanted_since_ms: Option<u64>,
}

impl Word {
    /// The start to give it for now, once it has been wanted for `patience_ms` in one piece.
    fn poll(
        &mut self,
        start: Option<u64>,
        is_wanted: bool,
        patience_ms: u64,
        at_ms: u64,
    ) -> Option<u64> {
        self.wanted_since_ms = is_wanted.then(|| self.wanted_since_ms.unwrap_or(at_ms));
        let is_due = at_ms >= self.wanted_since_ms? + patience_ms && start != self.given_for;
        self.given_for = Some(start.filter(|_| is_due)?);
        self.given_for
    }
}
