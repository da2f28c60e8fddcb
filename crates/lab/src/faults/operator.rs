//! The operator of one witness, who ends the halts that reboots and lost disks cause.

use std::{sync::Arc, time::Duration};

use commonware_macros::select;
use commonware_runtime::Clock;
use hollowmere_host::time::WallClock;
use hollowmere_protocol::{Epoch, Hash};
use hollowmere_witness::{
    Handle, PhaseLabel, Standing, Status,
    reopening::{Command, Step, Veto},
};

use super::{Faults, reopener::Reopener};
use crate::{
    tap::{Kind, Signed},
    workload::Manner,
};

const LOOK: Duration = Duration::from_millis(200);
/// Beside enough sure peers a vouch should be needless. One that is this late cannot hide a failure of seconding.
const SECONDING_MS: u64 = 9_000;
/// A fault in force may keep a sure peer from backing anybody.
const SECONDING_BESIDE_FAULTS_MS: u64 = 3_000;
/// A witness also says that it forgot while its disk fails, but then starts again sooner than this.
const LOST_MS: u64 = 3_000;

#[derive(Clone, Copy, Default)]
pub struct Operator {
    pub manner: Manner,
    /// When an earlier process of its witness last became sure, or 0.
    pub last_sure_ms: u64,
}

impl Operator {
    /// Vouches only if its disk was not replaced since its witness was last sure.
    pub async fn run(
        mut self,
        clock: impl Clock + WallClock,
        handle: Handle,
        faults: Faults,
        record: Arc<dyn Fn(Signed) + Send + Sync>,
    ) {
        let (mut statuses, mut reopener) = (handle.watch_status(), Reopener::new(self.manner));
        let [mut sure, mut lost, mut vouch] = [OncePerStart::default(); 3];
        loop {
            select! {
                changed = statuses.changed() => if changed.is_err() { return },
                () = clock.sleep(LOOK) => {},
            }
            let (status, view) = (handle.status(), handle.reopening());
            let (at_ms, conditions) = (clock.wall().0, faults.conditions());
            faults.set_generation(view.generation);
            let note = |kind, number, digest| {
                let (witness, machine) = (faults.witness().into(), faults.machine());
                let (epoch, generation) = (Epoch(0), None);
                tracing::info!(number, "the operator notes: {kind:?}");
                record(Signed { at_ms, witness, machine, epoch, generation, kind, number, digest });
            };
            let is_sure = |standing| standing == Some(Standing::Sure);
            if let Some(start) = sure.poll(&status, is_sure(status.standing), 0, at_ms) {
                self.last_sure_ms = at_ms;
                note(Kind::Sure, start, Hash::EMPTY);
            }
            let has_forgotten = status.phase == PhaseLabel::Forgot;
            if let Some(start) = lost.poll(&status, has_forgotten, LOST_MS, at_ms) {
                note(Kind::Lost, start, Hash::EMPTY);
            }

            // A folder that holds the witness up is given up, even if its disk is only unmounted.
            // Without harm to a disk none may be missing, and the halt must show.
            let is_held_up = match view.step {
                Step::Running => status.is_unread,
                _ => !matches!(view.step, Step::Listing | Step::Vetoed(Veto::Unread(_))),
            };
            let is_lost = !view.missing.is_empty() && conditions.knowledge.may_have_lost_a_folder;
            if is_held_up && (is_lost || !view.untagged.is_empty()) {
                tracing::info!("the operator gives up its missing folders");
                let _ = handle.reopen(Command::GiveUpFolders);
            }

            let is_true = conditions.knowledge.disk_replaced_ms < Some(self.last_sure_ms);
            let is_wanted = is_true && self.manner >= Manner::Vouching && awaits_a_vouch(&status);
            let sure_count = status.peers.iter().filter(|peer| is_sure(peer.standing)).count();
            let can_second =
                sure_count > handle.founding().committees.at(status.saved.next()).faults_max();
            let patience_ms = match (can_second, conditions.knowledge.is_any_fault_in_force) {
                (false, _) => 0,
                (true, false) => SECONDING_MS,
                (true, true) => SECONDING_BESIDE_FAULTS_MS,
            };
            if let Some(start) = vouch.poll(&status, is_wanted, patience_ms, at_ms) {
                note(Kind::Vouch, start, Hash::EMPTY);
                handle.vouch(start);
            }
            if let Some((kind, tick, hash)) =
                reopener.poll(&handle, &status, &view, &conditions, at_ms)
            {
                note(kind, tick.0, hash);
            }
        }
    }
}

fn awaits_a_vouch(status: &Status) -> bool {
    status.standing == Some(Standing::Unsure)
        && matches!(status.phase, PhaseLabel::Unsure | PhaseLabel::SplitVote)
}

/// Measures for how long something has been so, in one piece.
#[derive(Clone, Copy, Default)]
pub struct Patience(Option<u64>);

impl Patience {
    pub fn is_over(&mut self, is_so: bool, patience_ms: u64, at_ms: u64) -> bool {
        self.0 = is_so.then(|| self.0.unwrap_or(at_ms));
        self.0.is_some_and(|since_ms| at_ms >= since_ms.saturating_add(patience_ms))
    }
}

#[derive(Clone, Copy, Default)]
struct OncePerStart {
    done_for: Option<u64>,
    patience: Patience,
}

impl OncePerStart {
    /// The start to act on now.
    fn poll(&mut self, status: &Status, is_so: bool, patience_ms: u64, at_ms: u64) -> Option<u64> {
        let is_due = self.patience.is_over(is_so, patience_ms, at_ms);
        self.done_for = Some(status.start.filter(|&start| is_due && Some(start) != self.done_for)?);
        self.done_for
    }
}
