//! The known miss of spoiled terms: a cheating leader proposes, but not so that a quorum can follow.
//!
//! Terms are read from the votes that were sent. A term whose first view fails has no leader in
//! anybody's status, but each vote for a proposal names who made it.

use hollowmere_ordering::engine::View;
use hollowmere_protocol::Epoch;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use hollowmere_ordering::engine::{split, term_of};

use crate::{
    schedule::FaultLog,
    tap::{Kind, Signed},
    workload::{Cheat, Harm},
};

const EXCUSED_MS: u64 = 1_000;

/// When each term ended that excuses a second.
pub struct SpoiledTerms(Vec<u64>);

impl SpoiledTerms {
    pub fn new(signed: &[Signed], log: &FaultLog, quorum: impl Fn(Epoch) -> usize) -> Self {
        let epochs: BTreeSet<_> = signed.iter().map(|it| (it.epoch, it.generation)).collect();
        let ends_ms = epochs.into_iter().flat_map(|epoch| {
            let votes = Vec::from_iter(
                signed.iter().copied().filter(|it| (it.epoch, it.generation) == epoch),
            );
            Self::in_one_epoch(&votes, log, quorum(epoch.0))
        });
        Self(ends_ms.collect())
    }

    fn in_one_epoch(signed: &[Signed], log: &FaultLog, quorum: usize) -> Vec<u64> {
        let (mut final_cuts, mut fruitful) = (BTreeSet::new(), BTreeSet::new());
        let mut final_views = BTreeSet::new();
        for (vote, _) in quorums(signed, Kind::Finalize, quorum) {
            final_views.insert(vote.number);
            // To make an old cut final again closes no tick.
            if final_cuts.insert(split(vote.digest.0.into()).0) {
                fruitful.insert(term_of(View(vote.number)));
            }
        }
        let mut leaders = BTreeMap::new();
        for (vote, _) in quorums(signed, Kind::Notarize, quorum) {
            leaders.insert(term_of(View(vote.number)), proposer(vote));
        }
        let mut ends_ms = BTreeMap::new();
        for (vote, at_ms) in quorums(signed, Kind::Nullify, quorum) {
            ends_ms.entry(term_of(View(vote.number))).or_insert(at_ms);
        }

        let (mut excused, mut failed_in_a_row) = (Vec::new(), 0);
        for (term, end_ms) in ends_ms {
            failed_in_a_row = if fruitful.contains(&term) { 1 } else { failed_in_a_row + 1 };
            // A bid that lost to another spoiled nothing, and nor did a proposal that became final.
            let in_vain = signed.iter().filter(|it| {
                it.kind == Kind::Notarize
                    && term_of(View(it.number)) == term
                    && !cheats(log, it)
                    && !final_views.contains(&it.number)
                    && leaders.get(&term).is_none_or(|&leader| leader == proposer(it))
            });
            let mut places = in_vain
                .filter_map(|vote| first_excused_place(log, proposer(vote), vote.at_ms..end_ms));
            if places.any(|place| failed_in_a_row >= place) {
                excused.push(end_ms);
            }
        }
        excused
    }

    /// How much longer a tick may take that waited throughout `span`.
    pub fn excused_ms(&self, span: Range<u64>) -> u64 {
        EXCUSED_MS * self.0.iter().filter(|&end_ms| span.contains(end_ms)).count() as u64
    }
}

/// Each vote of this kind that a quorum cast, by view, and when the quorum was complete.
fn quorums(signed: &[Signed], kind: Kind, quorum: usize) -> Vec<(&Signed, u64)> {
    let mut votes = BTreeMap::<_, BTreeMap<usize, &Signed>>::new();
    for vote in signed.iter().filter(|it| it.kind == kind) {
        votes.entry((vote.number, vote.digest)).or_default().entry(vote.witness).or_insert(vote);
    }
    let completing = votes.into_values().filter_map(|voters| {
        let mut votes = Vec::from_iter(voters.into_values());
        votes.sort_by_key(|vote| vote.at_ms);
        votes.get(quorum - 1).map(|&vote| (vote, vote.at_ms))
    });
    completing.collect()
}

fn proposer(vote: &Signed) -> usize {
    split(vote.digest.0.into()).1.into()
}

fn cheats(log: &FaultLog, vote: &Signed) -> bool {
    cheats_of(log, vote.witness, vote.at_ms..vote.at_ms + 1).next().is_some()
}

fn cheats_of(log: &FaultLog, witness: usize, span: Range<u64>) -> impl Iterator<Item = Cheat> {
    let in_force = log.faults.iter().filter(move |fault| {
        fault.hits(witness)
            && fault.started_ms < span.end
            && fault.ended_ms.is_none_or(|ended_ms| span.start < ended_ms)
    });
    in_force.filter_map(|fault| match fault.harm {
        Harm::Byzantine { how } => Some(how),
        _ => None,
    })
}

/// From which place in a row of failed terms this leader's is excused. `None` unless it cheats with
/// its proposals: the dead and the mute excuse nothing, and a quorum can follow a censor.
fn first_excused_place(log: &FaultLog, leader: usize, span: Range<u64>) -> Option<usize> {
    use Cheat::*;
    let is_dead = log.faults.iter().any(|fault| {
        (fault.harm.kills() || fault.harm == Harm::Pause)
            && fault.hits(leader)
            && fault.in_force_at(span.end)
    });
    if is_dead {
        return None;
    }
    let places = cheats_of(log, leader, span).filter_map(|how| match how {
        Spoil | Usurp => Some(2),
        Equivocate | RushClock | Dawdle | Mutate => Some(4),
        _ => None,
    });
    places.min()
}

#[cfg(test)]
mod tests {
    use hollowmere_ordering::engine::{Motion, next_term};
    use hollowmere_protocol::{Epoch, Hash};

    use super::*;
    use crate::schedule::Injected;

    /// Witnesses 0 to 4 suffer `harm`, and lead for a second each. Witness `follower` votes for their
    /// proposals, and in each term a quorum makes the cut of that name final, if any.
    fn excused_s(harm: Harm, follower: usize, final_cuts: [Option<u8>; 5]) -> u64 {
        let (signed, log) = story(harm, follower, final_cuts);
        seconds(&signed, &log)
    }

    fn seconds(signed: &[Signed], log: &FaultLog) -> u64 {
        SpoiledTerms::new(signed, log, |_| 3).excused_ms(0..6_000) / 1_000
    }

    fn story(harm: Harm, follower: usize, final_cuts: [Option<u8>; 5]) -> (Vec<Signed>, FaultLog) {
        let (mut signed, mut number) = (Vec::new(), 1);
        for (leader, final_cut) in (0..5).zip(final_cuts) {
            let motion =
                Motion { parent: View(0), cut: Hash([final_cut.unwrap_or(9); 32]), leader };
            let digest = Hash(motion.in_view(Epoch(0), View(number)).payload.0);
            let at_ms = 1_000 * u64::from(leader);
            let vote = |witness, kind, ms| Signed {
                generation: None,
                at_ms: at_ms + ms,
                witness,
                machine: witness,
                epoch: Epoch(0),
                kind,
                number,
                digest,
            };
            signed.push(vote(follower, Kind::Notarize, 10));
            signed.extend(
                (5..8).map(|id| vote(id, Kind::Finalize, 20)).filter(|_| final_cut.is_some()),
            );
            signed.extend((5..8).map(|id| vote(id, Kind::Nullify, 999)));
            number = next_term(View(number)).0;
        }
        let (witnesses, sides) = (Vec::from_iter(0..5), Vec::new());
        let fault = Injected { index: 0, harm, witnesses, sides, started_ms: 0, ended_ms: None };
        (signed, FaultLog { faults: vec![fault], ..FaultLog::default() })
    }

    #[test]
    fn a_cheat_that_is_dead_or_lost_the_draw_excuses_nothing() {
        let (signed, log) = story(Harm::Byzantine { how: Cheat::Spoil }, 5, [None; 5]);
        assert_eq!(seconds(&signed, &log), 4);

        let mut with_death = log.clone();
        let (harm, started_ms) = (Harm::Kill, 4_500);
        with_death.faults.push(Injected { harm, started_ms, ..log.faults[0].clone() });
        assert_eq!(seconds(&signed, &with_death), 3);

        let last = *signed.last().unwrap();
        let honest = Motion { parent: View(0), cut: Hash::EMPTY, leader: 6 }
            .in_view(Epoch(0), View(last.number));
        let (kind, digest) = (Kind::Notarize, Hash(honest.payload.0));
        let won = (6..9).map(|witness| Signed {
            at_ms: 4_010,
            witness,
            machine: witness,
            kind,
            digest,
            ..last
        });
        assert_eq!(seconds(&Vec::from_iter(signed.into_iter().chain(won)), &log), 3);
    }

    #[test]
    fn only_a_cheat_that_proposed_late_in_a_row_of_failed_terms_excuses_a_second() {
        let cheat = |how| Harm::Byzantine { how };
        let first = [Some(1), None, None, None, None];
        assert_eq!(excused_s(cheat(Cheat::Spoil), 5, first), 4);
        assert_eq!(excused_s(cheat(Cheat::Equivocate), 5, first), 2);
        let old_cuts = [Some(1), Some(1), Some(1), None, None];
        assert_eq!(excused_s(cheat(Cheat::Equivocate), 5, old_cuts), 2);
        assert_eq!(excused_s(cheat(Cheat::Equivocate), 5, [Some(1); 5]), 0, "a quorum followed");
        assert_eq!(excused_s(cheat(Cheat::Censor), 5, first), 0);
        assert_eq!(excused_s(cheat(Cheat::Equivocate), 5, [None, None, Some(1), None, None]), 0);
        assert_eq!(excused_s(cheat(Cheat::Spoil), 0, first), 0, "only an accomplice followed");
        assert_eq!(excused_s(cheat(Cheat::Withhold), 5, first), 0);
        assert_eq!(excused_s(Harm::Kill, 5, first), 0);
    }
}
