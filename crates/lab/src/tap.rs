//! A record of every vote, preview and attestation that a witness sends, for the checker's audit.
//!
//! It lies outside the witness's folders, so it remembers what a wiped witness has forgotten. Each
//! entry is written before the message leaves. A file is a run of borsh-encoded [`Signed`].

use std::{collections::BTreeMap, fmt, fs, path::Path};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use hollowmere_protocol::Hash;

use crate::{run, schedule::FaultLog, workload::Harm};

/// In each witness's folder of a run.
pub const FILE: &str = "signed.bin";
/// How long after a cheat was called off its process may still have been at it.
const CHEATING_LINGERS_MS: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Notarize,
    Nullify,
    Finalize,
    Preview,
    Attestation,
}

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    pub at_ms: u64,
    pub witness: usize,
    pub kind: Kind,
    /// A vote's view, or else the tick.
    pub number: u64,
    /// A vote's cut (empty for a nullification), or else the state hash.
    pub digest: Hash,
}

/// Two things that no honest key signs both of.
#[derive(Debug, PartialEq)]
pub struct Contradiction(pub Signed, pub Signed);

/// All that the witnesses of a run signed, in the order of time.
pub fn read(run: &Path) -> Result<Vec<Signed>> {
    let mut signed = Vec::new();
    for path in run::witness_files(run, FILE) {
        let bytes = fs::read(path)?;
        let mut rest = &bytes[..];
        signed.extend(std::iter::from_fn(|| Signed::deserialize(&mut rest).ok()));
    }
    signed.sort_by_key(|signed| signed.at_ms);
    Ok(signed)
}

/// A preview may be replaced, so it contradicts nothing. What a key signs while it cheats is left out.
pub fn contradictions(signed: &[Signed], log: &FaultLog) -> Vec<Contradiction> {
    let cheats = |signed: &Signed| {
        log.faults.iter().any(|fault| {
            matches!(fault.harm, Harm::Byzantine { .. })
                && fault.hits(signed.witness)
                && fault.started_ms <= signed.at_ms
                && fault.ended_ms.is_none_or(|ended| signed.at_ms < ended + CHEATING_LINGERS_MS)
        })
    };
    let mut firsts = BTreeMap::new();
    let honest = signed.iter().filter(|signed| signed.kind != Kind::Preview && !cheats(signed));
    honest
        .filter_map(|&second| {
            // To finalize a view and to nullify it exclude each other, so they share a slot.
            let slot = if second.kind == Kind::Nullify { Kind::Finalize } else { second.kind };
            let first = *firsts.entry((second.witness, slot, second.number)).or_insert(second);
            ((first.kind, first.digest) != (second.kind, second.digest))
                .then_some(Contradiction(first, second))
        })
        .collect()
}

impl fmt::Display for Contradiction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(first, second) = self;
        let Signed { witness, number, kind, digest, .. } = first;
        let gap_ms = second.at_ms - first.at_ms;
        write!(
            f,
            "witness {witness} sent {kind:?} {digest:?} for {number}, and {gap_ms} ms later "
        )?;
        write!(f, "{:?} {:?}", second.kind, second.digest)
    }
}

#[cfg(test)]
mod tests {
    use super::{Kind::*, *};
    use crate::{schedule::Injected, workload::Cheat};

    fn count(log: &FaultLog, said: [(Kind, u8); 2]) -> usize {
        let signed = |(kind, byte)| Signed {
            at_ms: 5,
            witness: 1,
            kind,
            number: 7,
            digest: Hash([byte; 32]),
        };
        contradictions(&said.map(signed), log).len()
    }

    #[test]
    fn an_honest_key_may_repeat_itself_and_change_its_preview_but_nothing_else() {
        let mut log = FaultLog::default();
        assert_eq!(count(&log, [(Attestation, 1), (Attestation, 1)]), 0);
        assert_eq!(count(&log, [(Preview, 1), (Preview, 2)]), 0);
        assert_eq!(count(&log, [(Notarize, 1), (Nullify, 0)]), 0);
        assert_eq!(count(&log, [(Attestation, 1), (Attestation, 2)]), 1);
        assert_eq!(count(&log, [(Notarize, 1), (Notarize, 2)]), 1);
        assert_eq!(count(&log, [(Nullify, 0), (Finalize, 1)]), 1);

        let harm = Harm::Byzantine { how: Cheat::Equivocate };
        let (witnesses, sides) = (vec![1], Vec::new());
        log.faults.push(Injected {
            index: 0,
            harm,
            witnesses,
            sides,
            started_ms: 0,
            ended_ms: None,
        });
        assert_eq!(count(&log, [(Notarize, 1), (Notarize, 2)]), 0);
    }
}
