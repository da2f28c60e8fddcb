//! The numbered changes to what a tick computes or voters accept. A world takes them in order, each once
//! every seat has pledged to it. `docs/reference/upgrades.md` has the rule, and the steps to add one.

use crate::{Hash, Tick, encoding::hex_array};
use std::fmt;

hex_array!(
    /// Tells two programs apart: the start of the hash of the program's file.
    Build,
    8
);

impl Build {
    pub fn of(program: Hash) -> Self {
        Self(*program.0.first_chunk().expect("a hash is longer"))
    }
}

/// What each upgrade brings, from the first.
const NAMES: &[&str] = &[
    "the corrected counting of votes",
    "rules as modules",
    "recovery by guardians",
    "whole migrations",
];

/// A build or a world that has an upgrade has all earlier ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Upgrade(pub u8);

impl Upgrade {
    pub const NONE: Self = Self(0);
    pub const CORRECTED_COUNTING: Self = Self(1);
    pub const MODULES: Self = Self(2);
    pub const GUARDIANS: Self = Self(3);
    /// A migration that was cut off leaves no place behind. Also, a module must accept the world's parameters
    /// to begin, and an owner's verbs of recovery may overdraw the allowance.
    pub const WHOLE_MIGRATIONS: Self = Self(4);
    /// The last that this build has.
    pub const NEWEST: Self = Self(NAMES.len() as u8);

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// The top three bytes of the nonce with which a seat pledges to it.
    pub(crate) fn mark(self) -> u64 {
        0xc0_2e_c6 + u64::from(self.0)
    }

    /// The sequence number of a consent or an acceptance with this expiry, from a build whose newest
    /// upgrade is this one. The number tells which builds may take a seat.
    pub fn consent_sequence(self, expiry: Tick) -> u64 {
        self.0.checked_sub(1).map_or(0, |later| (1 << 52) + (u64::from(later) << 40)) + expiry.0
    }
}

impl fmt::Display for Upgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match usize::from(self.0).checked_sub(1).and_then(|at| NAMES.get(at)) {
            Some(name) => write!(f, "upgrade {} ({name})", self.0),
            None => write!(f, "upgrade {}", self.0),
        }
    }
}
