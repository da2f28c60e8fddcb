//! The operator of a witness that has lost its log.

use std::sync::Arc;

use hollowmere_network::time::WallClock;
use hollowmere_protocol::Hash;
use hollowmere_witness::{Handle, Phase};

use super::Faults;
use crate::tap::{Kind, Signed};

/// Consents when the witness asks for it and the schedule allows it, or else `blindly` at each start.
pub async fn run(
    clock: impl WallClock,
    handle: Handle,
    faults: Faults,
    blindly: bool,
    record: Arc<dyn Fn(Signed) + Send + Sync>,
) {
    let (mut status, mut consented) = (handle.watch_status(), None);
    while status.changed().await.is_ok() {
        let (start, asks) = {
            let status = status.borrow();
            (status.start, status.phase == Phase::Forgot)
        };
        if let Some(number) = start
            && start != consented
            && (blindly || asks && !faults.conditions().withholds_consent)
        {
            consented = start;
            let (at_ms, witness) = (clock.wall().0, faults.witness().into());
            record(Signed { at_ms, witness, kind: Kind::Consent, number, digest: Hash::EMPTY });
            tracing::info!("the operator consents");
            handle.consent(number);
        }
    }
}
