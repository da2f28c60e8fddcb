//! The operator of a witness that has lost its log.

use std::sync::Arc;

use hollowmere_host::time::WallClock;
use hollowmere_protocol::{Epoch, Hash};
use hollowmere_witness::{Handle, PhaseLabel};

use super::Faults;
use crate::tap::{Kind, Signed};

/// The guide says to let the others end the halt first, and they need about this long for it.
const PATIENCE_MS: u64 = 3_000;

/// Consents once the witness has asked for a while and the schedule has allowed it for as long, or
/// else `blindly` at each start.
pub async fn run(
    clock: impl WallClock,
    handle: Handle,
    faults: Faults,
    blindly: bool,
    record: Arc<dyn Fn(Signed) + Send + Sync>,
) {
    let (mut status, mut consented, mut since_ms) = (handle.watch_status(), None, None);
    while status.changed().await.is_ok() {
        let (start, asks) = {
            let status = status.borrow();
            (status.start, status.phase == PhaseLabel::Forgot)
        };
        let at_ms = clock.wall().0;
        since_ms =
            (asks && !faults.conditions().withholds_consent).then(|| since_ms.unwrap_or(at_ms));
        if let Some(number) = start
            && start != consented
            && (blindly || since_ms.is_some_and(|since_ms| at_ms >= since_ms + PATIENCE_MS))
        {
            consented = start;
            let (witness, machine, epoch) = (faults.witness().into(), faults.machine(), Epoch(0));
            record(Signed {
                at_ms,
                witness,
                machine,
                epoch,
                kind: Kind::Consent,
                number,
                digest: Hash::EMPTY,
            });
            tracing::info!("the operator consents");
            handle.consent(number);
        }
    }
}
