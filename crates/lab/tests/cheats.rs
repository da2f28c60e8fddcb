//! Each cheat really acts, and the world keeps every promise all the same. Two of seven cheat, the
//! leader among them, which is all that seven can bear.

use std::{io::Write, ops::Range, sync::Arc};

use hollowmere_lab::{
    schedule::FaultLog,
    sim::{self, Judged, Played, Setup},
    tap::{self, Kind},
};
use hollowmere_protocol::{Action, Tick};
use hollowmere_rules::{SPEECH_BYTES_MAX, Verb};
use parking_lot::Mutex;

#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<u8>>>);

impl Write for Log {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

struct Story {
    played: Played,
    judged: Judged,
    log: String,
}

impl Story {
    /// Insists that it passes as a seed would have to, and that no tick is late for any reason.
    #[track_caller]
    fn play(faults: &str, has_twins: bool) -> Self {
        let story = Self::unjudged(faults, has_twins);
        let judged = &story.judged;
        assert!(judged.failures.is_empty(), "{:?}\n{}", judged.failures, judged.report);
        assert_eq!((judged.report.ticks_late, judged.report.phases[0].never_certified), (0, 0));
        story
    }

    fn unjudged(faults: &str, has_twins: bool) -> Self {
        Self::in_world("", faults, has_twins)
    }

    fn in_world(keys: &str, faults: &str, has_twins: bool) -> Self {
        let workload = format!(
            "name = 'cheats'
            seed = 1
            world = {{ witnesses = 7, citizens = 400, entities = 4000, state_mb = 2{keys} }}
            network = {{ round_trip_ms = 200 }}
            phase = [{{ for_s = 36, measured = true, online = 40, actions_per_s = 40 }}]
            fault = [{faults}]"
        );
        let log = Log::default();
        let writer = log.clone();
        let subscriber =
            tracing_subscriber::fmt().with_ansi(false).with_writer(move || writer.clone());
        let setup = Setup { sharing_nothing: 1, has_twins, ..Setup::default() };
        let play = || sim::play(&workload.parse().unwrap(), setup).unwrap();
        let played = tracing::subscriber::with_default(subscriber.finish(), play);
        let judged = sim::judge(&played).unwrap();
        let log = String::from_utf8_lossy(&log.0.lock()).into_owned();
        Self { played, judged, log }
    }

    #[track_caller]
    fn of(how: &str) -> Self {
        Self::play(&cheat(how), false)
    }

    #[track_caller]
    fn shows(&self, phrases: &[&str]) {
        for phrase in phrases {
            assert!(self.log.contains(phrase), "no `{phrase}` in\n{}", self.log);
        }
    }

    fn double_signatures(&self, kind: Kind) -> usize {
        let all = tap::contradictions(&self.played.signed, &FaultLog::default());
        all.iter().filter(|case| case.1.kind == kind).count()
    }

    fn has_replaced_the_leader(&self) -> bool {
        self.new_leaders().count() > 0
    }

    /// Those who took the lead during the story, and not before it or after its closing blackout.
    fn new_leaders(&self) -> impl Iterator<Item = usize> {
        let Played { leaders, plan, .. } = &self.played;
        leaders
            .iter()
            .filter(|(at_ms, _)| (plan.start_ms + 1..plan.end_ms()).contains(at_ms))
            .map(|it| it.1.into())
    }

    /// How many terms were led by witnesses that never cheat.
    fn honest_leader_count(&self) -> usize {
        let cheats = &self.played.faults.faults[0];
        self.new_leaders().filter(|&leader| !cheats.hits(leader)).count()
    }

    fn slowest_tick_ms(&self, span_s: Range<f64>) -> u64 {
        let ticks = self.judged.report.series.ticks.iter().filter(|it| span_s.contains(&it.at_s));
        ticks.map(|it| it.tick_ms.unwrap_or(u64::MAX)).max().unwrap()
    }
}

const LEADER: &str = "leader = true, count";

/// The leader and others cheat for all but the end of the story.
fn lasting(how: &str, count: usize) -> String {
    let who = format!("{{ {LEADER} = {count} }}");
    format!("{{ at_s = 1, do = 'byzantine', how = '{how}', who = {who}, for_s = 28 }}")
}

fn cheat(how: &str) -> String {
    let who = "{ leader = true, count = 2 }";
    format!("{{ at_s = 3, do = 'byzantine', how = '{how}', who = {who}, for_s = 12 }}")
}

#[test]
fn two_stories_for_two_halves_make_no_fork() {
    let story = Story::of("equivocate");
    story.shows(&["forked its lane", "proposed two cuts", "voted twice"]);
    assert!(story.double_signatures(Kind::Notarize) > 0);
}

#[test]
fn a_leader_that_chooses_its_seed_gets_no_vote_and_is_replaced() {
    let story = Story::of("grind");
    story.shows(&["chose its seed", "its seeds are not its leader's"]);
    assert!(story.has_replaced_the_leader());
}

#[test]
fn a_silent_leader_is_replaced_and_withheld_batches_delay_no_tick() {
    let story = Story::of("withhold");
    story.shows(&["proposed nothing", "withheld a batch", "ignored a fetch"]);
    assert!(story.has_replaced_the_leader());
}

#[test]
fn lies_in_packed_batches_and_their_dictionaries_delay_no_tick() {
    Story::of("mispack").shows(&["mispacked a batch", "was asked for its keys"]);
}

#[test]
fn a_censoring_leader_is_replaced_and_dropped_actions_get_through() {
    let story = Story::of("censor");
    story.shows(&["left out a batch", "dropped an action", "a quorum has long held"]);
    assert!(story.has_replaced_the_leader());
    assert!(story.judged.report.phases[0].wait_ms.p99.is_some_and(|ms| ms <= 6_000));
    assert!(story.slowest_tick_ms(3.0..15.0) < 600, "the censor is replaced between two ticks");
}

#[test]
fn false_hashes_and_bad_shares_certify_nothing_and_leave_evidence() {
    let story = Story::of("wrong_hash");
    story.shows(&["signed a false hash", "evidence-"]);
    assert!(story.double_signatures(Kind::Attestation) > 0);
}

#[test]
fn votes_before_the_boundary_certify_no_tick_early() {
    let Story { played, .. } = Story::of("rush_clock");
    let is_early = |it: &&tap::Signed| {
        it.kind == Kind::Preview
            && it.at_ms + 100 < played.plan.founding.boundary_ms(Tick(it.number))
    };
    let cheats = &played.faults.faults[0].witnesses;
    let early: Vec<_> = played.signed.iter().filter(is_early).collect();
    assert!(!early.is_empty() && early.iter().all(|it| cheats.contains(&it.witness)));
}

#[test]
fn a_lying_witness_fools_no_client() {
    let story = Story::of("lie_to_clients");
    story.shows(&["forged receipts", "changed an entity", "left out an entity", "a stale tick"]);
    assert!(story.judged.report.lies_caught > 0);
}

#[test]
fn a_download_gets_past_false_short_and_slow_pieces() {
    // So small a download asks only three of its six peers, by lot. One of these four is among them.
    let is_spoilt = [0, 2, 4, 6].map(|id| {
        let cheat =
            format!("{{ at_s = 1, do = 'byzantine', how = 'bad_snapshot', who.ids = [{id}] }}");
        let wipe = "{ at_s = 4, do = 'wipe', who = { ids = [1] }, for_s = 2 }";
        let story = Story::play(&format!("{cheat}, {wipe}"), false);
        story.shows(&["downloaded a snapshot"]);
        story.log.contains("spoilt an answer")
    });
    assert!(is_spoilt.contains(&true));
}

#[test]
fn a_flood_makes_no_tick_late() {
    let story = Story::of("flood");
    story.shows(&["flooded", "filled its lane"]);
    // A lane's quota at 7101467.
    let quota = story.played.plan.founding.world.citizen_slots as usize / 7;
    assert!(story.played.history.iter().any(|record| record.inputs.len() >= quota));
    // Before the cap replaced quotas, this story brought eleven of them.
    let inputs = story.played.history.iter().flat_map(|record| record.inputs.iter());
    let useless_count = inputs.filter(|action| action.expiry == Tick(0)).count();
    assert!(useless_count >= 11 * quota, "only {useless_count}");
}

#[test]
fn all_cheats_at_once_break_nothing() {
    let hows = "equivocate withhold censor wrong_hash rush_clock lie_to_clients bad_snapshot flood";
    let cheats =
        hows.split(' ').map(|how| cheat(how).replace("leader = true, count = 2", "ids = [2, 5]"));
    Story::play(&Vec::from_iter(cheats).join(", "), false);
}

#[test]
fn twins_on_both_sides_of_a_split_make_no_fork() {
    let who = "{ ids = [0, 1] }";
    let twins =
        format!("{{ at_s = 3, do = 'byzantine', how = 'equivocate', who = {who}, for_s = 14 }}");
    let split =
        format!("{{ at_s = 3, do = 'partition', sides = [3, 2], bridge = {who}, for_s = 14 }}");
    let story = Story::play(&format!("{split}, {twins}"), true);
    let mut signing = story.log.lines().filter(|line| line.contains("twin=true"));
    assert!(signing.next().is_some(), "{}", story.log);
    assert!(story.double_signatures(Kind::Nullify) + story.double_signatures(Kind::Finalize) > 0);
}

#[test]
fn claims_that_differ_from_peer_to_peer_frame_no_honest_leader() {
    let story = Story::play(&lasting("frame", 2), false);
    story.shows(&["gave its backlog to a quorum without the leader"]);
    assert_eq!(story.honest_leader_count(), 1);
}

#[test]
fn forked_lanes_frame_no_honest_leader() {
    let story = Story::play(&lasting("frame_fork", 2), false);
    story.shows(&["forked its lane, with decoys"]);
    assert_eq!(story.honest_leader_count(), 1);
}

#[test]
fn no_owner_makes_an_honest_leader_fail() {
    let story = Story::play(&lasting("hoard", 2), false);
    story.shows(&["filled the gaps", "to a bare quorum", "asked for it back"]);
    assert_eq!(story.honest_leader_count(), 1);
}

#[test]
fn a_leader_that_is_as_slow_as_it_may_be_makes_no_tick_late() {
    let story = Story::play(&cheat("dawdle").replace("count = 2", "count = 1"), false);
    story.shows(&["held back a cut", "sat on a batch"]);
    assert!(!story.has_replaced_the_leader(), "the cheat is slower than it may be");
    assert!(story.slowest_tick_ms(4.0..15.0) > story.slowest_tick_ms(20.0..36.0) + 300);
}

#[test]
fn a_leader_that_starves_a_few_voters_of_a_full_lane_makes_no_tick_late() {
    let story = Story::in_world(", machine_cores = 4", &lasting("dawdle", 1), false);
    story.shows(&["starved a few"]);
    assert!(story.judged.failures.is_empty(), "{:?}", story.judged.failures);
}

#[test]
fn one_spoiler_is_replaced_and_makes_no_tick_late() {
    let story = Story::play(&lasting("spoil", 1), false);
    story.shows(&["gave its proposal to half", "bid an empty cut"]);
    assert!(story.has_replaced_the_leader());
}

/// Two spoiled terms in a row excuse 1 s.
#[test]
fn spoilers_in_a_row_cost_no_more_than_is_excused() {
    let story = Story::unjudged(&lasting("spoil", 2).replace(LEADER, "next_leaders"), false);
    assert!(story.judged.failures.is_empty(), "{:?}", story.judged.failures);
}

#[test]
fn usurpers_cost_only_time_and_only_while_they_last() {
    let story = Story::unjudged(&cheat("usurp"), false);
    story.shows(&["backed a bid to a few", "claimed a term ahead of time", "voted early against"]);
    let Judged { failures, report, .. } = &story.judged;
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    assert!(story.slowest_tick_ms(8.0..36.0) < 1_000, "{report}");
}

#[test]
fn one_usurper_behind_a_dead_leader_makes_no_tick_late() {
    // The leader dies just before it would propose, and after a pulse.
    let cheat = "{ at_s = 0.74, do = 'byzantine', how = 'usurp', who = { next_leaders = 2 } }";
    let death = "{ at_s = 0.74, do = 'kill', who = { leader = true } }";
    Story::play(&format!("{cheat}, {death}"), false).shows(&["bid an empty cut"]);
}

#[test]
fn one_usurper_makes_no_tick_late() {
    Story::play(&lasting("usurp", 1), false);
}

#[test]
fn lanes_full_of_the_dearest_actions_make_no_tick_late() {
    let Story { played, .. } = Story::play(&lasting("stuff", 2), false);
    let cap = played.plan.founding.tick_work as usize;
    let works = |is_counted: fn(&Action) -> bool| {
        let counted = move |action| if is_counted(action) { Action::work(action) } else { 0 };
        played.history.iter().map(move |record| record.inputs.iter().map(counted).sum::<usize>())
    };
    assert!(works(|_| true).all(|work| work <= cap));
    let is_speech = |action: &Action| action.verb.len() > SPEECH_BYTES_MAX;
    let is_walk = |action: &Action| matches!(Verb::decode(&action.verb), Some(Verb::Move { .. }));
    let is_junk = |action: &Action| Verb::decode(&action.verb).is_none();
    for kind in [is_speech, is_walk, is_junk] {
        assert!(works(kind).any(|work| work > cap / 2));
    }
}

#[test]
fn messages_that_are_dropped_delayed_replayed_and_rewritten_break_nothing() {
    let story = Story::of("mutate");
    story.shows(&["dropped a message", "delayed a message", "replayed a message"]);
    story.shows(&["rewrote a vote", "rewrote a batch", "rewrote a report", "rewrote an unsigned"]);
    assert!(story.double_signatures(Kind::Notarize) > 0);
    assert!(story.double_signatures(Kind::Attestation) > 0);
}
