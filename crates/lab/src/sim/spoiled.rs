//! The known miss of spoiled terms: a cheating leader proposes, but not so that a quorum can follow.
//!
//! Terms are read from whom most witnesses' status names as the leader, so nothing here depends on
//! how views are numbered or leaders chosen.

use std::{collections::BTreeMap, ops::Range};

use hollowmere_protocol::WitnessId;

use crate::{
    schedule::FaultLog,
    tap::{Kind, Signed},
    workload::{Cheat, Harm},
};

const EXCUSED_MS: u64 = 1_000;
/// A leader may enter its term, and propose, a hop before most are seen to follow it.
const HEAD_START_MS: u64 = 200;

/// When each term ended that excuses a second.
pub struct SpoiledTerms(Vec<u64>);

impl SpoiledTerms {
    /// `leaders` says whom most witnesses followed, from when on.
    pub fn new(
        leaders: &[(u64, WitnessId)],
        signed: &[Signed],
        log: &FaultLog,
        quorum: usize,
    ) -> Self {
        let finals_ms = finals_ms(signed, quorum);
        let (mut ends_ms, mut failed_in_a_row) = (Vec::new(), 0);
        for pair in leaders.windows(2) {
            let (leader, term) = (usize::from(pair[0].1), pair[0].0..pair[1].0);
            // A term that made anything final is the first of a new row.
            if finals_ms.iter().any(|at_ms| term.contains(at_ms)) {
                failed_in_a_row = 0;
            }
            failed_in_a_row += 1;
            let first_excused = first_excused_place(log, leader, &term);
            let is_proposal = |it: &Signed| {
                (it.witness, it.kind) == (leader, Kind::Notarize)
                    && (term.start.saturating_sub(HEAD_START_MS)..term.end).contains(&it.at_ms)
            };
            if first_excused.is_some_and(|place| failed_in_a_row >= place)
                && signed.iter().any(is_proposal)
            {
                ends_ms.push(term.end);
            }
        }
        Self(ends_ms)
    }

    /// How much longer a tick may take that waited throughout `span`.
    pub fn excused_ms(&self, span: Range<u64>) -> u64 {
        EXCUSED_MS * self.0.iter().filter(|&end_ms| span.contains(end_ms)).count() as u64
    }
}

/// When a quorum had voted to finalize each view.
fn finals_ms(signed: &[Signed], quorum: usize) -> Vec<u64> {
    let mut votes = BTreeMap::<_, BTreeMap<usize, u64>>::new();
    for vote in signed.iter().filter(|it| it.kind == Kind::Finalize) {
        votes
            .entry((vote.number, vote.digest))
            .or_default()
            .entry(vote.witness)
            .or_insert(vote.at_ms);
    }
    let completed_ms = |voters: BTreeMap<usize, u64>| {
        let mut times_ms = Vec::from_iter(voters.into_values());
        times_ms.sort_unstable();
        times_ms.get(quorum - 1).copied()
    };
    votes.into_values().filter_map(completed_ms).collect()
}

/// From which place in a row of failed terms this leader's is excused. `None` unless it cheats with
/// its proposals: the dead and the mute excuse nothing.
fn first_excused_place(log: &FaultLog, leader: usize, term: &Range<u64>) -> Option<usize> {
    use Cheat::*;
    let in_force = log.faults.iter().filter(|fault| {
        fault.hits(leader)
            && fault.started_ms < term.end
            && fault.ended_ms.is_none_or(|ended_ms| term.start < ended_ms)
    });
    let places = in_force.filter_map(|fault| match fault.harm {
        Harm::Byzantine { how: Spoil | Usurp } => Some(2),
        Harm::Byzantine { how: Equivocate | Censor | RushClock | Dawdle | Mutate } => Some(4),
        _ => None,
    });
    places.min()
}

#[cfg(test)]
mod tests {
    use hollowmere_protocol::Hash;

    use super::*;
    use crate::schedule::Injected;

    /// Witnesses 0 to 4 lead for a second each, and all suffer `harm`.
    fn excused_s(harm: Harm, proposes: bool, final_at_ms: u64) -> u64 {
        let leaders: Vec<_> = (0..6).map(|id| (1_000 * u64::from(id), id)).collect();
        let vote =
            |at_ms, witness, kind| Signed { at_ms, witness, kind, number: 1, digest: Hash::EMPTY };
        let mut signed = Vec::from_iter((0..3).map(|id| vote(final_at_ms, id, Kind::Finalize)));
        if proposes {
            signed.extend((0..5).map(|id| vote(1_000 * id as u64 + 10, id, Kind::Notarize)));
        }
        let (witnesses, sides) = (Vec::from_iter(0..5), Vec::new());
        let fault = Injected { index: 0, harm, witnesses, sides, started_ms: 0, ended_ms: None };
        let log = FaultLog { faults: vec![fault], from_outside: false };
        SpoiledTerms::new(&leaders, &signed, &log, 3).excused_ms(0..6_000) / 1_000
    }

    #[test]
    fn only_a_cheat_that_proposed_late_in_a_row_of_failed_terms_excuses_a_second() {
        let cheat = |how| Harm::Byzantine { how };
        assert_eq!(excused_s(cheat(Cheat::Spoil), true, 500), 4);
        assert_eq!(excused_s(cheat(Cheat::Equivocate), true, 500), 2);
        assert_eq!(excused_s(cheat(Cheat::Equivocate), true, 2_500), 0);
        assert_eq!(excused_s(cheat(Cheat::Spoil), false, 500), 0);
        assert_eq!(excused_s(cheat(Cheat::Withhold), true, 500), 0);
        assert_eq!(excused_s(Harm::Kill, true, 500), 0);
    }
}
