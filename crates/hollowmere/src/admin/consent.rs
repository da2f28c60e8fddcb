//! The one thing that the operator's port changes. Whoever may scrape metrics can reach the port, so
//! a consent is signed with the witness's key. It names one start, so it cannot be used again.

use axum::http::StatusCode;
use hollowmere_protocol::{
    Founding,
    keys::{Namespace, Signature, WitnessKey},
};
use serde::{Deserialize, Serialize};

use super::Admin;

#[derive(Serialize, Deserialize)]
pub struct Consent {
    start: u64,
    signature: Signature,
}

impl Consent {
    pub fn sign(founding: &Founding, key: &WitnessKey, start: u64) -> Self {
        Self { start, signature: key.ed25519().sign(&namespace(founding), &start.to_le_bytes()) }
    }
}

fn namespace(founding: &Founding) -> Namespace {
    Namespace::new("hollowmere/consent", &founding.id())
}

impl Admin {
    pub(super) fn consent(
        &self,
        Consent { start, signature }: Consent,
    ) -> (StatusCode, &'static str) {
        let (founding, status) = (self.handle.founding(), self.handle.status());
        // Around a hand-over the seat has two keys, and the newest card need not be this witness's.
        let key = self.handle.key();
        let is_signed = key
            .is_some_and(|key| key.verify(&namespace(founding), &start.to_le_bytes(), &signature));
        if !is_signed {
            return (StatusCode::FORBIDDEN, "the consent is not signed with this witness's key");
        }
        if status.start != Some(start) {
            return (StatusCode::CONFLICT, "the consent is for another start");
        }
        tracing::warn!("the operator consents to votes without the lost log, for this start");
        self.handle.consent(start);
        (StatusCode::OK, "")
    }
}
