//! The two things that the operator's port changes. Whoever may scrape metrics can reach the port, so
//! each order is signed with the witness's key, together with a nonce of the witness's that bars a replay.

use axum::http::StatusCode;
use hollowmere_protocol::{
    Founding, Hash, encode,
    keys::{Namespace, Signature, WitnessKey},
};
use hollowmere_witness::reopening::Command;
use serde::{Deserialize, Serialize};

use super::Admin;

const VOUCH: &str = "hollowmere/vouch";
const REOPEN: &str = "hollowmere/reopen-order";

type Refusal = (StatusCode, String);

#[derive(Serialize, Deserialize)]
pub struct Vouch {
    start: u64,
    signature: Signature,
}

/// One step of a reopening.
#[derive(Serialize, Deserialize)]
pub struct Reopen {
    challenge: Hash,
    command: Command,
    signature: Signature,
}

impl Vouch {
    pub fn sign(founding: &Founding, key: &WitnessKey, start: u64) -> Self {
        let namespace = Namespace::new(VOUCH, &founding.id());
        Self { start, signature: key.ed25519().sign(&namespace, &encode(&start)) }
    }
}

impl Reopen {
    pub fn sign(founding: &Founding, key: &WitnessKey, challenge: Hash, command: Command) -> Self {
        let namespace = Namespace::new(REOPEN, &founding.id());
        let signature = key.ed25519().sign(&namespace, &encode(&(challenge, &command)));
        Self { challenge, command, signature }
    }
}

impl Admin {
    pub(super) fn vouch(&self, Vouch { start, signature }: Vouch) -> Result<(), Refusal> {
        self.check_signature(VOUCH, &encode(&start), &signature)?;
        if self.handle.status().start != Some(start) {
            return Err((StatusCode::CONFLICT, "that is for another start".into()));
        }
        tracing::warn!("the operator vouches that the log is not from a backup");
        self.handle.vouch(start);
        Ok(())
    }

    pub(super) fn reopen(&self, order: Reopen) -> Result<(), Refusal> {
        let Reopen { challenge, command, signature } = order;
        self.check_signature(REOPEN, &encode(&(challenge, &command)), &signature)?;
        // The lock also keeps two copies of one order from both finding their challenge unused.
        let mut reserve = self.reserve.lock();
        if self.handle.reopening().challenge != challenge {
            return Err((StatusCode::CONFLICT, "another command came first; try again".into()));
        }
        tracing::warn!(?command, "the operator takes a step of a reopening");
        if matches!(command, Command::Stop { .. }) {
            reserve.release();
        }
        self.handle.reopen(command).map_err(|refusal| (StatusCode::CONFLICT, refusal.to_string()))
    }

    fn check_signature(
        &self,
        kind: &str,
        signed: &[u8],
        signature: &Signature,
    ) -> Result<(), Refusal> {
        let namespace = Namespace::new(kind, &self.handle.founding().id());
        // Around a hand-over the seat has two keys, and the newest card need not be this witness's.
        if !self.handle.key().is_some_and(|key| key.verify(&namespace, signed, signature)) {
            return Err((
                StatusCode::FORBIDDEN,
                "that is not signed with this witness's key".into(),
            ));
        }
        Ok(())
    }
}
