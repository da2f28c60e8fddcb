//! A seat's vote on the rules: an amendment, and from [`Upgrade::MODULES`] on the code of its version.
//!
//! Only equal proposals add up. So two modules, or two builds, that both call themselves "version 2" cannot
//! share a quorum.

use crate::{
    Ballot, Choice, Records,
    amendment::Amendment,
    ballot::is_cast,
    chunks::{MODULE_BYTES_MAX, ModuleName},
    records::{TAG, tagged},
    upgrades::Upgrades,
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Action, Build, Founding, Tick, Upgrade, decode, encode};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Proposal {
    #[serde(flatten)]
    pub amendment: Amendment,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Source>,
}

/// The code of a version of the rules.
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
pub enum Source {
    /// Native rules, as this build has them. No tick depends on it, since later builds must replay them too.
    Build(Build),
    Module(ModuleName),
}

impl Source {
    pub fn module(self) -> Option<ModuleName> {
        if let Self::Module(module) = self { Some(module) } else { None }
    }
}

impl Proposal {
    pub const NONE: Self = Self { amendment: Amendment::NONE, source: None };

    pub fn module(&self) -> Option<ModuleName> {
        self.source?.module()
    }

    pub fn verb(&self) -> Vec<u8> {
        [self.amendment.verb(), self.source.iter().flat_map(encode).collect()].concat()
    }

    pub fn of_verb(verb: &[u8]) -> Option<Self> {
        Self::decode(verb.strip_prefix(&[TAG])?)
    }

    /// The ballot in a voter's record.
    pub fn of_record(record: Option<&[u8]>) -> Option<Self> {
        Self::decode(record?.strip_prefix(&[TAG])?.get(size_of::<u64>()..)?)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let with_source = |(amendment, source)| Self { amendment, source: Some(source) };
        decode::<Amendment>(bytes).map(Self::from).or_else(|_| decode(bytes).map(with_source)).ok()
    }

    /// Whether a world with these upgrades takes it as a vote.
    pub fn is_heard(&self, upgrades: Upgrades) -> bool {
        let needs_source = self.amendment.version > 0 && upgrades.has(Upgrade::MODULES);
        let fits = |module: ModuleName| (1..=MODULE_BYTES_MAX).contains(&(module.length as usize));
        self.source.is_some() == needs_source && self.module().is_none_or(fits)
    }

    /// The voter's new record, if `action` casts a ballot in `tick`.
    pub(crate) fn record_after(
        action: &Action,
        records: &impl Records,
        tick: Tick,
        founding: &Founding,
    ) -> Option<Vec<u8>> {
        is_cast(action, Amendment::FIRST_ID, records, tick, founding).then_some(())?;
        Self::of_verb(&action.verb).filter(|it| it.is_heard(Upgrades::of(records)))?;
        let head = tagged(&Ballot { sequence: action.sequence, choice: () });
        Some([&head, &action.verb[1..]].concat())
    }
}

impl From<Amendment> for Proposal {
    fn from(amendment: Amendment) -> Self {
        Self { amendment, source: None }
    }
}

impl fmt::Display for Source {
    /// A precision shortens a module's hash.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Build(build) => write!(f, "build {build}"),
            Self::Module(module) => f.write_str("module ").and_then(|()| module.hash.fmt(f)),
        }
    }
}

impl fmt::Display for Proposal {
    /// What it changes. A precision shortens a module's hash.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.amendment.fmt(f)?;
        let Some(source) = self.source else { return Ok(()) };
        f.write_str(" (")?;
        source.fmt(f)?;
        f.write_str(")")
    }
}
