//! What a witness knows by itself, and which bases that forbids it to sign.

use crate::judge::Verdict;
use hollowmere_ordering::Standing;
use hollowmere_protocol::{Certified, Hash, Header, Tick};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default)]
pub struct Facts {
    /// The lowest in any open epoch.
    pub standing: Standing,
    /// The stop that ordering obeys in every open epoch.
    pub stopped: Option<u64>,
    /// Whether ordering has seen the world move, and obeys no stop.
    pub has_rejoined: bool,
    /// By the wall clock.
    pub due: Tick,
    /// The newest tick that is known to be certified.
    pub certified: Tick,
    /// The newest certificate that is [known](crate::known) from the disks.
    pub newest: Option<Certified>,
    /// What else they and the key's notes show.
    pub verdict: Verdict,
    /// Whether all that is unread is the archive's first listing, which has had no time to end.
    pub is_listing: bool,
    /// The ceremony's [count](super::Ceremony::look_count) when the last finished look at the archive began.
    pub look_count: Option<u64>,
    /// The newest tick whose certificate outlasts a restart.
    pub kept: Tick,
    /// The newest state that the witness can serve, which may have outlived its history.
    pub state: Option<Certified>,
    /// The newest saved tick, while the witness executes.
    pub saved: Option<Header>,
    /// The results for the uncertified ticks whose inputs are final, oldest first.
    pub executed: Vec<Header>,
    /// By the log of attestations.
    pub attested: Vec<(Tick, Hash)>,
    /// The recent ticks whose records history holds.
    pub held: Vec<Tick>,
}

/// Where a witness keeps certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    State,
    Archive,
    Shown,
    Log,
}

impl std::fmt::Display for Source {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::State => "state",
            Self::Archive => "archive",
            Self::Shown => "note of a shown certificate",
            Self::Log => "history log",
        })
    }
}

/// Why a witness does not sign a statement, or not yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Veto {
    #[error("the draft does not describe this witness as it is now")]
    Outdated,
    #[error("the draft leaves out tick {0}, which is certified")]
    Certified(Tick),
    #[error("the draft leaves out tick {0}, which this witness has attested")]
    Attested(Tick),
    #[error("this witness does not have the state of tick {0} yet")]
    LacksBase(Tick),
    #[error("this witness has not been able to read its {0}, which may have a later tick")]
    Unread(Source),
    #[error("this witness does not find the {0} that it last used, which may have a later tick")]
    Missing(Source),
    #[error("this witness cannot tell whether its {0} is the one that it last used")]
    Untagged(Source),
    #[error("the draft leaves out tick {0}, which this witness saw certified")]
    Noted(Tick),
}

impl Facts {
    pub fn recent_ticks(&self) -> impl Iterator<Item = Tick> + use<> {
        super::notice::recent_ticks(self.certified)
    }

    /// Final inputs can be of another branch than a certificate, if over a third have forgotten it.
    /// Their results are then no base, and are never attested.
    pub(super) fn drop_branch_against(&mut self, certified: &Header) {
        if self.executed.iter().any(|it| it.tick == certified.tick && it != certified) {
            self.executed.clear();
        }
    }

    /// The newest tick that a base must include.
    pub(super) fn owed(&self) -> Tick {
        self.attested
            .iter()
            .map(|it| it.0)
            .fold(self.verdict.signed().max(self.certified), Tick::max)
    }

    pub(super) fn check_base(&self, base: Tick, hash: Hash) -> Result<(), Veto> {
        if self.certified > base {
            return Err(Veto::Certified(self.certified));
        }
        self.verdict.veto(base, self.standing.is_counted()).map_or(Ok(()), Err)?;
        if self.owed() > base {
            return Err(Veto::Attested(self.owed()));
        }
        if self
            .newest
            .as_ref()
            .is_some_and(|it| it.tick() == base && it.header.state_hash() != hash)
        {
            return Err(Veto::Certified(base));
        }
        let mut own = self.saved.iter().chain(&self.executed);
        if !own.any(|header| (header.tick, header.state_hash()) == (base, hash)) {
            return Err(Veto::LacksBase(base));
        }
        // A certificate outweighs an attestation, so only uncertified ticks are compared.
        self.attested_against(&self.executed).map_or(Ok(()), |tick| Err(Veto::Attested(tick)))
    }

    /// An attested tick that shows the newest attestations to be of another branch, so that no base will do.
    pub(super) fn contradicted(&self, certified: Header) -> Option<Tick> {
        let outweighed = self.attested_against(&[certified]).filter(|&tick| self.owed() > tick);
        outweighed.or_else(|| self.attested_against(&self.executed))
    }

    fn attested_against(&self, headers: &[Header]) -> Option<Tick> {
        let is_contradicted = |&&(tick, hash): &&(Tick, Hash)| {
            headers.iter().any(|header| header.tick == tick && header.state_hash() != hash)
        };
        self.attested.iter().find(is_contradicted).map(|it| it.0)
    }
}
