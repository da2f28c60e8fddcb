//! The two things that the operator's port changes. Whoever may scrape metrics can reach the port, so
//! each is signed with the witness's key. Each names one start, so it cannot be used again.

use axum::http::StatusCode;
use hollowmere_protocol::{
    Founding, Tick, WitnessId, encode,
    keys::{Namespace, Signature, WitnessKey},
};
use serde::{Deserialize, Serialize};

use super::Admin;

const CONSENT: &str = "hollowmere/consent";
const VOUCH: &str = "hollowmere/vouch";

type Refusal = (StatusCode, &'static str);

#[derive(Serialize, Deserialize)]
pub struct Consent {
    start: u64,
    /// The seats whose answers it does not wait for.
    without: Vec<WitnessId>,
    /// The newest tick that was ever certified, by the operator's word.
    newest_tick: Option<Tick>,
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
pub struct Vouch {
    start: u64,
    signature: Signature,
}

impl Consent {
    pub fn sign(founding: &Founding, key: &WitnessKey, start: u64) -> Self {
        Self::sign_on_terms(founding, key, start, Vec::new(), None)
    }

    pub fn sign_on_terms(
        founding: &Founding,
        key: &WitnessKey,
        start: u64,
        without: Vec<WitnessId>,
        newest_tick: Option<Tick>,
    ) -> Self {
        let namespace = Namespace::new(CONSENT, &founding.id());
        let signature = key.ed25519().sign(&namespace, &encode(&(start, &without, newest_tick)));
        Self { start, without, newest_tick, signature }
    }
}

impl Vouch {
    pub fn sign(founding: &Founding, key: &WitnessKey, start: u64) -> Self {
        let namespace = Namespace::new(VOUCH, &founding.id());
        Self { start, signature: key.ed25519().sign(&namespace, &encode(&start)) }
    }
}

impl Admin {
    pub(super) fn consent(&self, consent: Consent) -> Result<(), Refusal> {
        let Consent { start, without, newest_tick, signature } = consent;
        self.check_word(CONSENT, start, &encode(&(start, &without, newest_tick)), &signature)?;
        tracing::warn!(
            ?without,
            ?newest_tick,
            "the operator consents to votes without the lost log, for this start"
        );
        self.handle.consent(start, &without, newest_tick);
        Ok(())
    }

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
