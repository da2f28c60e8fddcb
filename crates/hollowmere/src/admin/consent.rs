//! The two things that the operator's port changes. Whoever may scrape metrics can reach the port, so
//! each is signed with the witness's key. Each names one start, so it cannot be used again.

use axum::http::StatusCode;
use hollowmere_protocol::{
    Founding, encode,
    keys::{Namespace, Signature, WitnessKey},
};
use serde::{Deserialize, Serialize};

use super::Admin;

const VOUCH: &str = "hollowmere/vouch";

type Refusal = (StatusCode, &'static str);

#[derive(Serialize, Deserialize)]
pub struct Vouch {
    start: u64,
    signature: Signature,
}

impl Vouch {
    pub fn sign(founding: &Founding, key: &WitnessKey, start: u64) -> Self {
        let namespace = Namespace::new(VOUCH, &founding.id());
        Self { start, signature: key.ed25519().sign(&namespace, &encode(&start)) }
    }
}

impl Admin {
    pub(super) fn vouch(&self, Vouch { start, signature }: Vouch) -> Result<(), Refusal> {
        self.check_word(VOUCH, start, &encode(&start), &signature)?;
        tracing::warn!("the operator vouches that the log is not from a backup");
        self.handle.vouch(start);
        Ok(())
    }

    fn check_word(
        &self,
        kind: &'static str,
        start: u64,
        signed: &[u8],
        signature: &Signature,
    ) -> Result<(), Refusal> {
        let namespace = Namespace::new(kind, &self.handle.founding().id());
        // Around a hand-over the seat has two keys, and the newest card need not be this witness's.
        if !self.handle.key().is_some_and(|key| key.verify(&namespace, signed, signature)) {
            return Err((StatusCode::FORBIDDEN, "that is not signed with this witness's key"));
        }
        if self.handle.status().start != Some(start) {
            return Err((StatusCode::CONFLICT, "that is for another start"));
        }
        Ok(())
    }
}
