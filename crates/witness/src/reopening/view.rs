//! What an operator can tell a witness about reopening, and what the operator sees.

use super::{Accepted, Source, Veto};
use borsh::BorshSerialize;
use hollowmere_protocol::{Certificate, CertificateError, HandoverError, Hash, Tick, WitnessId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Stops the witness, or begins a new round with a new nonce. A witness that waives its attestations
    /// of uncertified ticks, and whatever it cannot read, accepts a base without them, and is not counted.
    Stop {
        waive: bool,
    },
    /// Leaves these seats out of the draft.
    Without(Vec<WitnessId>),
    /// No base may leave out this certificate.
    Show(Box<Certificate>),
    /// Lets the witness sign this draft: its own, or one that a peer's operator has approved.
    Approve {
        hash: Hash,
        accepted: Accepted,
    },
    Cancel,
    /// An encoded hand-over, without which a later certificate cannot be verified.
    ShowHandover(Vec<u8>),
    /// The [missing](View::missing) folders are lost for good, and no [untagged](View::untagged) one hides another.
    /// While [unread](View::unread) sources veto the draft, it means only that those are lost for good.
    GiveUpFolders,
    /// A stop with a waiver that also gives up the certified ticks up to this one, which the witness [lacks](View::lacked).
    Waive(Tick),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("only a witness that has a seat takes part in a reopening")]
    NoSeat,
    #[error(
        "this witness knows no tick from which its seat has begun, so it takes no part in a reopening: \
         if the seat has begun, try again once another witness has stopped"
    )]
    SeatNotBegun,
    #[error("this witness has not read its log folder yet")]
    Opening,
    #[error("this witness has not stopped")]
    NotStopped,
    #[error("no folder of this witness is left to give up")]
    NothingMissing,
    #[error("this witness knows no draft with that hash")]
    UnknownDraft,
    #[error("that draft has risks that were not accepted")]
    Risks(Accepted),
    #[error("this witness has signed another draft, and must stop again for a new round")]
    SignedAnother,
    #[error(
        "this witness has signed a draft, or may have before its restart, so its stop is final"
    )]
    MayHaveSigned,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Handover(#[from] HandoverError),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    /// Changes with each command, so that a signed command cannot be used twice.
    pub challenge: Hash,
    pub step: Step,
    /// The newest tick that is known to be certified.
    pub certified: Tick,
    /// The newest tick whose certificate the witness has on a disk.
    #[serde(default)]
    pub kept: Tick,
    /// What the witness has not been able to read, and its operator has not given up.
    #[serde(default)]
    pub unread: Vec<Source>,
    /// The folders that the witness last used, and in whose places it has found others.
    #[serde(default)]
    pub missing: Vec<Source>,
    /// The folders of which it cannot know that.
    #[serde(default)]
    pub untagged: Vec<Source>,
    /// A tick that the witness saw certified, by the note beside its key, and of which no certificate is at hand.
    #[serde(default)]
    pub lacked: Option<Tick>,
    /// A tick for which the witness has attested another result than it has now. It signs no draft unless it waives that.
    #[serde(default)]
    pub contradicted: Option<Tick>,
    /// Whether the present stop is a waiver, which a plain one would take back.
    #[serde(default)]
    pub waives: bool,
    /// Whether a cancel would be refused.
    #[serde(default)]
    pub is_stop_final: bool,
    /// The witnesses that are heard to have stopped, this one included.
    pub stopped: Vec<String>,
    /// Those of them that say that a cancel would be refused.
    #[serde(default)]
    pub stopped_for_good: Vec<String>,
    /// The approved one, or else this witness's own.
    pub draft: Option<Draft>,
    /// The hash of the reopening that this witness runs in.
    pub generation: Option<Hash>,
    /// Until that generation has certified a tick: its members that are not heard to have entered.
    pub not_entered: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    #[default]
    Running,
    /// Fewer than a quorum have stopped.
    Gathering,
    /// The witness is listing its archive, as it does again after an approval with holes.
    Listing,
    Approve,
    Vetoed(Veto),
    AwaitingSignatures(Vec<String>),
    /// These members can no longer sign the approved draft.
    Spoiled(Vec<String>),
    /// All have signed. These have yet to attest the ticks up to the base.
    Entering(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    pub hash: Hash,
    pub base: Tick,
    pub base_hash: Hash,
    /// The members that say that they have the base's state.
    pub base_holders: Vec<String>,
    pub members: Vec<String>,
    pub seats: Vec<WitnessId>,
    pub counted: usize,
    pub cheats_to_fork: usize,
    pub holes: Vec<Tick>,
    pub needs: Accepted,
}
