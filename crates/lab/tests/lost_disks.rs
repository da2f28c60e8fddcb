//! One cheat and one wiped disk of four, under an adversary who times the links.

use hollowmere_lab::{
    check::Promise,
    sim::{self, End, Judged, Played, Script, Setup},
    tap::{self, Kind},
};

/// The first leader, a second honest witness, the cheat, and the one whose disk is wiped.
const LEADER: End = End { witness: 3, is_twin: false };
const STALE: End = End { witness: 0, is_twin: false };
const CHEAT: End = End { witness: 2, is_twin: false };
const TWIN: End = End { witness: 2, is_twin: true };
const WIPED: End = End { witness: 1, is_twin: false };

/// The boundary of tick 15. The disk is wiped 1 s later, and its witness starts 1 s after that.
const BOUNDARY_MS: u64 = 9_000;
/// The cheat gives up, and all links are up again.
const HEALED_MS: u64 = 28_500;

fn play(cheats_from_s: f64, script: Script) -> (Played, Judged) {
    let for_s = 24.0 - cheats_from_s;
    let workload = format!(
        "name = 'fork'
        seed = 1
        world = {{ witnesses = 4, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 100 }}
        phase = [{{ for_s = 40, online = 16, actions_per_s = 30, mix = {{ move = 1 }} }}]
        fault = [
          {{ at_s = {cheats_from_s}, for_s = {for_s}, do = 'byzantine', how = 'equivocate', who = {{ ids = [2] }} }},
          {{ at_s = 5.5, for_s = 1, do = 'wipe', who = {{ ids = [1] }} }},
        ]"
    );
    let setup = Setup { has_twins: true, sharing_nothing: 1, ..Setup::default() };
    let played = sim::play_against(&workload.parse().unwrap(), setup, Some(script)).unwrap();
    let judged = sim::judge(&played).unwrap();
    (played, judged)
}

/// The wiped witness finalizes and signs tick 15, heard only by the cheat. After the wipe everybody
/// answers its roll call, and then it is left with the cheat's twin and one who never saw that tick.
fn hides_a_final_vote(from: End, to: End, at_ms: u64) -> bool {
    let ms = at_ms.saturating_sub(BOUNDARY_MS);
    match (from, to) {
        (STALE, TWIN) | (TWIN, STALE) => true,
        (STALE | TWIN, WIPED) | (WIPED, STALE | TWIN) => ms >= 1_500,
        (WIPED, CHEAT) | (CHEAT, WIPED) => ms < 1_500,
        // The leader hears their votes to notarize and their previews, and nothing after that.
        (WIPED, LEADER) => ms < 85 || (1_500..3_900).contains(&ms),
        (LEADER, WIPED) => ms < 200 || (1_500..3_900).contains(&ms),
        (CHEAT, LEADER) => !(85..12_000).contains(&ms),
        (LEADER, CHEAT) => !(200..12_000).contains(&ms),
        _ => false,
    }
}

/// The wiped witness comes back among two who have heard of no tick since the founding.
fn hides_the_whole_past(from: End, to: End, at_ms: u64) -> bool {
    let is_wiped = at_ms >= BOUNDARY_MS + 1_500;
    let is_behind = |end| end == STALE || end == TWIN || end == WIPED && is_wiped;
    is_behind(from) == is_behind(to)
}

#[track_caller]
fn assert_halts_and_resumes((played, Judged { report, .. }): (Played, Judged)) {
    let mut broken = report.findings.0.keys();
    assert!(broken.all(|promise| *promise == Promise::TwoSeconds), "{report}");
    assert_eq!(tap::contradictions(&played.signed, &played.faults), []);
    let own = played.signed.iter().filter(|it| it.witness == WIPED.witness);
    let own = own.filter(|it| it.kind != Kind::Preview);
    let ages_ms = Vec::from_iter(own.map(|it| it.at_ms - played.plan.founding.founded_at_ms));
    assert!(ages_ms.iter().any(|&ms| ms < BOUNDARY_MS), "it had no vote to forget");
    assert!(!ages_ms.iter().any(|ms| (BOUNDARY_MS + 1_000..HEALED_MS).contains(ms)));
    assert!(ages_ms.iter().any(|&ms| ms > HEALED_MS) && !report.stalled_after_blackout, "{report}");
}

#[test]
fn a_wiped_witness_does_not_vote_against_what_only_a_cheat_heard() {
    let script = |consents_blindly| Script {
        span_ms: BOUNDARY_MS - 5..HEALED_MS,
        is_up: hides_a_final_vote,
        consents_blindly,
    };
    assert_halts_and_resumes(play(4.5, script(false)));

    // This is what a consent risks, and it shows that the script still springs its trap.
    let (_, Judged { report, .. }) = play(4.5, script(true));
    assert!(!report.promises.one_hash && !report.promises.saved, "{report}");
}

#[test]
fn a_wiped_witness_does_not_found_the_world_again() {
    let (span_ms, is_up) = (0..HEALED_MS, hides_the_whole_past);
    assert_halts_and_resumes(play(0.0, Script { span_ms, is_up, consents_blindly: false }));
}
