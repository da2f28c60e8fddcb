//! In a world that has changed its size, each excuse goes by the committee of its tick or its vote.

use hollowmere_protocol::{Epoch, Hash};
use hollowmere_testing::TestCommittee;

use super::*;
use crate::{
    schedule::{FaultLog, Health, Injected},
    tap::{Contradiction, Kind, Signed},
    workload::{Cheat, Harm},
};

/// Seven machines, of which four or all are founders. From tick 300 on, all or four have seats.
fn with_evidence<T>(
    founders: usize,
    harms: &[(Harm, &[usize])],
    judge: impl FnOnce(Evidence) -> T,
) -> T {
    let mut committee = TestCommittee::of(founders);
    let step = if founders == 4 {
        committee.add_seats(3, Tick(300));
        "add = 3"
    } else {
        committee.remove_seats(&[4, 5, 6], Tick(300));
        "remove = [4, 5, 6]"
    };
    let workload = format!(
        "name = 'resized'\nseed = 1
        world = {{ witnesses = 7, citizens = 10, entities = 100, state_mb = 0 }}
        sizes = {{ founders = {founders}, steps = [{{ {step} }}] }}
        phase = [{{ for_s = 300, online = 1, actions_per_s = 1 }}]"
    );
    let mut faults = FaultLog::default();
    faults.faults.extend(harms.iter().map(|(harm, witnesses)| {
        let (harm, witnesses, sides) = (harm.clone(), witnesses.to_vec(), Vec::new());
        Injected { index: 0, harm, witnesses, sides, started_ms: 200_000, ended_ms: None }
    }));
    let (place, machines, network, commit) = Default::default();
    judge(Evidence {
        plan: &Plan::new(workload.parse().unwrap(), committee.founding, 0),
        run: &Run { place, machines, network, commit, start_ms: 0 },
        faults: &faults,
        usage: &[],
        signed: &[],
        inside: &Inside::default(),
        verdict: Verdict::default(),
        replayed: false,
    })
}

#[test]
fn an_early_tick_is_excused_only_by_the_clocks_of_a_quorum_of_its_own_committee() {
    let is_excused = |founders, hurried: &[usize]| {
        with_evidence(founders, &[(Harm::ClockSkew { offset_ms: 900 }, hurried)], |mut it| {
            it.verdict.held_ms.insert(Tick(400), 400 * 600 - 100);
            let (mut findings, mut excuses) = Default::default();
            let health = Health::new(&it.plan.workload, it.faults);
            it.judge_early_certificates(&health, &mut findings, &mut excuses);
            findings.kept(Promise::TwoSeconds)
        })
    };
    assert!(!is_excused(4, &[0, 1, 2, 3]) && is_excused(4, &[2, 3, 4, 5, 6]));
    assert!(!is_excused(7, &[2, 3, 4, 5, 6]) && is_excused(7, &[0, 1, 2]));
}

#[test]
fn a_damaged_log_beside_a_cheat_is_excused_only_if_that_votes_committee_bears_both() {
    let is_excused = |founders, epoch| {
        let harms = [
            (Harm::CorruptDisk { bytes: 1 }, &[3][..]),
            (Harm::PowerLoss, &[3]),
            (Harm::Byzantine { how: Cheat::Censor }, &[0]),
        ];
        let vote = |at_ms, byte| {
            let (epoch, kind, digest) = (Epoch(epoch), Kind::Notarize, Hash([byte; 32]));
            Signed {
                at_ms,
                witness: 3,
                machine: 3,
                epoch,
                generation: None,
                kind,
                number: 9,
                digest,
            }
        };
        let forgotten = vec![Contradiction(vote(199_000, 1), vote(201_000, 2))];
        with_evidence(founders, &harms, |it| it.sort_out(forgotten).1.is_empty())
    };
    assert!(is_excused(7, 0) && !is_excused(7, 1));
    assert!(!is_excused(4, 0) && is_excused(4, 1));
}
