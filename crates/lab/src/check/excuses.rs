//! All that the checker lets pass although it looks like a breach, or does not look at. Each is
//! counted in the report, and `docs/internals/lab.md` gives its reason.

use std::collections::BTreeMap;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    SlowWithoutHealthyQuorum,
    SlowWhileALostLogWaits,
    TickNotTimed,
    EarlyWithinClockError,
    EarlyByAQuorumsClocks,
    CertifiedAsQuorumWasLost,
    CertifiedAcrossALeakySplit,
    ForgottenVote,
    LostLogAfterCheating,
    SignedJustAfterCheating,
    LieSeenAfterCheating,
    RecoveryPostponed,
    RecoveryNotJudged,
    RecoveryWhileALostLogWaits,
    HostileActionWithoutFate,
    SkipAfterAHalt,
    SkipAfterAnOverload,
    SkipAfterItsOwnStall,
    ViewNotReplayed,
    NotSyncedOnACorruptedDisk,
    TickOnOneDiskOnly,
    LateOnSlowLinks,
    LateForSpoiledTerms,
    AttestedBeyondAReopening,
    HaltedWithoutASafeReopening,
    ForkedOnTheOperatorsWord,
}

/// How often each was granted. One that never was is left out.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
pub struct Excuses(pub BTreeMap<Excuse, u64>);

impl Excuse {
    /// As in `report.json`.
    pub fn name(self) -> String {
        serde_json::json!(self).as_str().expect("a variant without fields is a string").to_owned()
    }
}

impl Excuses {
    pub fn grant(&mut self, excuse: Excuse) {
        self.add(excuse, 1);
    }

    pub fn add(&mut self, excuse: Excuse, count: usize) {
        if count > 0 {
            *self.0.entry(excuse).or_default() += count as u64;
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (&excuse, count) in &other.0 {
            *self.0.entry(excuse).or_default() += count;
        }
    }

    pub fn count(&self, excuse: Excuse) -> u64 {
        self.0.get(&excuse).copied().unwrap_or(0)
    }
}
