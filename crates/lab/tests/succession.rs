//! Seats change hands in simulated time, with every kind of fault at every stage.

use std::{ops::Range, sync::LazyLock};

use hollowmere_lab::{
    bots::record::{Record, What},
    check::Promise,
    sim::{self, Judged, Played, Script},
    tap::{Kind, Signed},
    trial::world,
    workload::Workload,
};
use hollowmere_protocol::{
    Attestation, Certificate, Epoch, Header, SeatChange, Signers, Tick, TickRecord,
    keys::BlsSignature,
};
use rayon::prelude::*;

/// The seat that changes hands, and the machine that gets it in a world of 4.
const LEAVER: usize = 2;
const NEWCOMER: usize = 4;
const TICK_S: f64 = 0.6;

fn workload(witnesses: usize, for_s: f64, faults: &str, simulator: &str) -> String {
    format!(
        "name = 'succession'\nseed = 1
        world = {{ witnesses = {witnesses}, citizens = 60, entities = 400, state_mb = 0 }}
        network = {{ round_trip_ms = 200 }}
        phase = [{{ for_s = {for_s}, measured = true, online = 6, actions_per_s = 3, mix = {{ move = 1 }} }}]
        fault = [{faults}]
        simulator = {{ sharing_nothing = 1, {simulator} }}"
    )
}

fn succession(kind: &str) -> String {
    format!("{{ at_s = 1, do = '{kind}', who = {{ ids = [{LEAVER}] }} }}")
}

fn play(text: &str, script: Option<Script>) -> (Played, Judged) {
    let workload: Workload = text.parse().unwrap();
    let played = sim::play_against(&workload, workload.simulator, script).unwrap();
    let judged = sim::judge(&played).unwrap();
    (played, judged)
}

/// Each must pass as a seed would have to, and every seat in it must change hands.
#[track_caller]
fn all_pass(workloads: Vec<String>) {
    let failure = |text: &String| {
        let (played, Judged { mut failures, report, .. }) = play(text, None);
        let last = played.history.last().unwrap().certificate.header;
        if last.epoch != Epoch(report.successions.len() as u64) {
            failures.push(format!("the run ends in epoch {}", last.epoch));
        }
        (!failures.is_empty()).then(|| format!("{text}\n{failures:?}\n"))
    };
    let failed: Vec<_> = workloads.par_iter().filter_map(failure).collect();
    assert!(failed.is_empty(), "{} of {}:\n{}", failed.len(), workloads.len(), failed.join("\n"));
}

fn first_tick(played: &Played) -> Tick {
    played.plan.founding.committees.newest().first_tick()
}

/// When the newcomer's first tick falls due if nothing else goes wrong before the acceptance.
fn first_tick_s(faults: &str) -> f64 {
    let (played, _) = play(&workload(4, 10.0, faults, "ends_in_blackout = false"), None);
    assert!(first_tick(&played) > Tick(1), "the newcomer did not accept within 9 s");
    (played.plan.founding.boundary_ms(first_tick(&played)) - played.plan.start_ms) as f64 / 1000.0
}

static FIRST_TICK_S: LazyLock<f64> = LazyLock::new(|| first_tick_s(&succession("hand_over")));

fn attested(played: &Played, machine: usize) -> impl Iterator<Item = Tick> {
    let own = played.signed.iter().filter(move |it| it.machine == machine);
    own.filter(|it| it.kind == Kind::Attestation).map(|it| Tick(it.number))
}

#[test]
fn a_living_seat_changes_hands_on_time_while_a_third_is_down() {
    let faults = format!(
        "{{ at_s = 0, do = 'kill', who = {{ ids = [1, 4] }} }}, {}",
        succession("hand_over")
    );
    let (played, Judged { failures, report, .. }) = play(&workload(7, 160.0, &faults, ""), None);
    assert!(failures.is_empty(), "{failures:?}\n{report}");
    let first = first_tick(&played);
    assert_eq!(attested(&played, LEAVER).max(), Some(first - 1));
    assert_eq!(attested(&played, 7).min(), Some(first));
    let mut around = report.series.ticks.iter().filter(|it| it.tick + 5 > first);
    assert!(around.all(|it| it.tick_ms.is_some_and(|ms| ms <= 2_000)), "{report}");
    assert_eq!((report.reopenings, report.phases[0].never_certified), (0, 0));
    let is_at_newcomer =
        |it: &&Record| usize::from(it.witness) == LEAVER && matches!(it.what, What::Held(_));
    let last = played.observers.iter().rfind(is_at_newcomer).unwrap();
    assert!(last.at_ms > played.plan.end_ms(), "the observers did not find the newcomer");
}

#[test]
fn the_quorum_can_rest_on_a_newcomer_who_replaced_a_dead_witness() {
    let faults =
        format!("{}, {{ at_s = 150, do = 'kill', who = {{ ids = [0] }} }}", succession("replace"));
    all_pass(vec![workload(4, 165.0, &faults, "")]);
}

#[test]
fn a_newcomer_who_never_turns_up_harms_nothing() {
    let faults =
        format!("{{ at_s = 0, do = 'kill', who = {{ ids = [0] }} }}, {}", succession("hand_over"));
    let (played, Judged { failures, report, .. }) =
        play(&workload(4, 170.0, &faults, "newcomers_stay_away = true"), None);
    assert!(matches!(&failures[..], [only] if only.starts_with("Succession")), "{failures:?}");
    assert!(report.findings.0.is_empty() && !report.passed(), "{report}");
    assert!(played.history.iter().all(|record| record.certificate.header.epoch == Epoch(0)));
    assert_eq!(attested(&played, LEAVER).max(), attested(&played, 1).max());
}

/// Every new journal is empty then, and must not look like a lost one.
#[test]
fn a_loss_of_power_everywhere_at_the_switch_needs_no_reopening() {
    [-0.35, -0.2, 0.15].into_par_iter().for_each(|after_s| {
        let at_s = *FIRST_TICK_S + after_s;
        let faults = format!(
            "{}, {{ at_s = {at_s}, for_s = 2, do = 'power_loss', who = {{ all = true }} }}",
            succession("hand_over")
        );
        let (_, Judged { failures, report, .. }) = play(&workload(4, 160.0, &faults, ""), None);
        assert!(failures.is_empty() && report.reopenings == 0, "{at_s}: {failures:?}\n{report}");
    });
}

/// Each witness is saving the chain and beginning the new epoch's log, and the newcomer is starting again.
#[test]
fn a_loss_of_power_as_the_new_logs_begin_beside_a_dead_third_keeps_every_promise() {
    let faults =
        format!("{{ at_s = 0, do = 'kill', who = {{ ids = [0] }} }}, {}", succession("hand_over"));
    let accepted_s = first_tick_s(&faults) - SeatChange::NOTICE_TICKS as f64 * TICK_S;
    let story = |step: u32| {
        let at_s = accepted_s + 0.45 + 0.03 * f64::from(step);
        let cut =
            format!("{{ at_s = {at_s:.3}, for_s = 1, do = 'power_loss', who = {{ all = true }} }}");
        workload(4, 145.0, &format!("{faults}, {cut}"), "sync_ms = 30")
    };
    all_pass((0..10).map(story).collect());
}

/// With a third down, the old committee's last certificate needs the leaver's signature. So the
/// leaver must stay, and sign again after a restart, although it has seen that certificate itself.
#[test]
fn a_leaver_that_alone_saw_the_last_certificate_still_hands_it_on() {
    let faults =
        format!("{{ at_s = 0, do = 'kill', who = {{ ids = [0] }} }}, {}", succession("hand_over"));
    let last_s = first_tick_s(&faults) - TICK_S;
    let restart = format!(
        "{faults}, {{ at_s = {}, for_s = 1, do = 'power_loss', who = {{ ids = [{LEAVER}] }} }}",
        last_s + 25.0
    );
    [faults, restart].into_par_iter().for_each(|faults| {
        // The first phase begins 4.5 s after the founding. Attestations leave 300 ms after a boundary.
        let muted_ms = 4_500 + (last_s * 1000.0).round() as u64 + 290;
        let span_ms = muted_ms..muted_ms + 30_000;
        let script = Script { span_ms, is_up: |from, _, _| from.witness != LEAVER };
        let (played, Judged { report, .. }) = play(&workload(4, 190.0, &faults, ""), Some(script));
        let first = first_tick(&played);
        let holds_last =
            |it: &&Record| matches!(&it.what, What::Held(it) if it.header.tick == first - 1);
        let held_ms = played.observers.iter().find(holds_last).unwrap().at_ms;
        let early = played.signed.iter().filter(|it| it.at_ms + 25_000 < held_ms);
        let last = early.filter(|it| it.kind == Kind::Attestation && Tick(it.number) == first - 1);
        assert_eq!(last.count(), 3, "the leaver alone was to hear a quorum");
        assert!(
            report.findings.0.keys().all(|promise| *promise == Promise::TwoSeconds),
            "{report}"
        );
        assert!(
            report.series.ticks.last().unwrap().tick_ms.is_some_and(|ms| ms < 2_000),
            "{report}"
        );
        assert!(report.panics.is_empty() && !report.stalled_after_blackout, "{report}");
    });
}

/// Honest witnesses relay the leaver's batches across the switch, and its gateway lies about it.
#[test]
fn a_leaver_that_cheats_across_the_switch_makes_no_tick_late() {
    let story = |how| {
        let cheat =
            format!("at_s = {}, for_s = 20, do = 'byzantine', how = '{how}'", *FIRST_TICK_S - 10.0);
        workload(
            4,
            160.0,
            &format!("{}, {{ {cheat}, who = {{ ids = [{LEAVER}] }} }}", succession("hand_over")),
            "",
        )
    };
    all_pass(["withhold", "lie_to_clients"].map(story).into());
}

/// The vote, the acceptance, the notice, the old committee's last tick, the new one's first, and
/// the end of the old epoch.
fn stages_s() -> [f64; 7] {
    let (first_s, notice_s) = (*FIRST_TICK_S, SeatChange::NOTICE_TICKS as f64 * TICK_S);
    let accepted_s = first_s - notice_s;
    [
        1.3,
        accepted_s + 0.25,
        60.0,
        first_s - 0.45,
        first_s - 0.25,
        first_s + 0.25,
        first_s + 32.0 * TICK_S,
    ]
}

fn at_stage(kind: &str, at_s: f64, fault: &str) -> String {
    // What hinders the vote puts the hand-over off.
    let for_s = if at_s < 10.0 { 190.0 } else { (at_s + 35.0).max(155.0).ceil() };
    workload(4, for_s, &format!("{}, {{ at_s = {at_s:.3}, {fault} }}", succession(kind)), "")
}

const FAULTS: [&str; 7] = [
    "for_s = 8, do = 'partition', sides = [3, 1]",
    "for_s = 8, do = 'partition', sides = [2, 2]",
    "for_s = 8, do = 'kill', who = { leader = true, count = 2 }",
    "for_s = 2, do = 'power_loss', who = { all = true }",
    "for_s = 1, do = 'wipe', who = { ids = [2] }",
    "for_s = 1, do = 'wipe', who = { ids = [0] }",
    "for_s = 1, do = 'rollback', age_s = 5, who = { ids = [2] }",
];

#[test]
fn a_split_and_a_lost_disk_at_the_switch_keep_every_promise() {
    let at_s = *FIRST_TICK_S - 0.25;
    all_pass([1, 4, 5].map(|fault| at_stage("hand_over", at_s, FAULTS[fault])).into());
}

#[test]
fn an_amendment_comes_into_force_at_any_stage() {
    // It comes into force 22 ticks after the vote opens.
    let lead_s = 22.0 * TICK_S;
    let opens_s = [1.0, *FIRST_TICK_S - lead_s, *FIRST_TICK_S - 1.0];
    opens_s.into_par_iter().for_each(|at_s| {
        let text =
            workload(4, 150.0, &succession("hand_over"), &format!("amends_at_s = {at_s:.3}"));
        let (played, Judged { failures, report, .. }) = play(&text, None);
        assert!(failures.is_empty(), "{at_s}: {failures:?}\n{report}");
        let voters =
            played.history.iter().flat_map(|it| it.inputs.iter().map(|action| action.citizen));
        let ids = Vec::from_iter((0..4).map(hollowmere_governance::amendment::voter_id));
        assert!(voters.filter(|id| ids.contains(id)).count() >= 3, "no quorum voted");
        let cap = played.plan.founding.committees.newest().tick_work();
        assert!(at_s > 1.0 || cap == 2 * played.plan.founding.tick_work, "the cap is {cap}");
    });
}

/// Only `cargo xtask soak` runs this.
#[test]
fn every_fault_at_every_stage_of_a_succession_keeps_every_promise() {
    let mut stories = Vec::new();
    for at_s in stages_s() {
        stories.extend(FAULTS.map(|fault| at_stage("hand_over", at_s, fault)));
        // Beside a dead seat, a wiped witness would wait for ever.
        stories.extend(FAULTS[..5].iter().map(|fault| at_stage("replace", at_s, fault)));
    }
    all_pass(stories);
}

/// Faults that outlast the whole notice, or take a disk back to before the vote.
#[test]
fn a_witness_that_missed_the_whole_notice_can_carry_the_quorum() {
    let fault = |at_s: u32, keys: &str| format!("{{ at_s = {at_s}, {keys} }}");
    let needs_the_rest = fault(175, "do = 'kill', who = { ids = [1] }");
    let stories = [
        fault(0, "for_s = 150, do = 'kill', who = { ids = [0] }"),
        fault(0, "for_s = 150, do = 'pause', who = { ids = [0] }"),
        fault(10, "for_s = 140, do = 'kill', who = { ids = [2] }"),
        fault(10, "for_s = 140, do = 'partition', sides = [2, 2]"),
        fault(150, "for_s = 1, do = 'rollback', age_s = 150, who = { ids = [0] }"),
        fault(150, "for_s = 1, do = 'rollback', age_s = 148.5, who = { ids = [2] }"),
    ];
    let story = |fault| {
        workload(4, 185.0, &format!("{}, {fault}, {needs_the_rest}", succession("hand_over")), "")
    };
    all_pass(stories.map(story).into());
}

/// Only `cargo xtask soak` runs this. With a third down, whatever only one disk has kept is needed.
#[test]
fn a_loss_of_power_at_any_moment_of_the_switch_beside_a_dead_third_keeps_every_promise() {
    let faults =
        format!("{{ at_s = 0, do = 'kill', who = {{ ids = [0] }} }}, {}", succession("hand_over"));
    let first_s = first_tick_s(&faults);
    let story = |step: u32| {
        let at_s = first_s - 0.6 + 0.04 * f64::from(step);
        let cut =
            format!("{{ at_s = {at_s:.3}, for_s = 1, do = 'power_loss', who = {{ all = true }} }}");
        workload(
            4,
            145.0,
            &format!("{faults}, {cut}"),
            "sync_ms = 30, crashes_between_writes = true",
        )
    };
    all_pass((0..50).map(story).collect());
}

/// Only `cargo xtask soak` runs this. One of the two cheats has the seat that changes hands.
#[test]
fn a_third_cheating_through_every_stage_of_a_succession_breaks_no_promise() {
    let cheats = [
        "equivocate",
        "withhold",
        "censor",
        "wrong_hash",
        "rush_clock",
        "lie_to_clients",
        "bad_snapshot",
        "flood",
        "frame",
        "frame_fork",
        "dawdle",
        "hoard",
        "stuff",
        "spoil",
        "usurp",
        "mutate",
    ];
    let story = |how| {
        let cheat = |at_s, for_s, ids| {
            format!(
                "{{ at_s = {at_s}, for_s = {for_s}, do = 'byzantine', how = '{how}', who = {{ ids = {ids} }} }}"
            )
        };
        let (vote, switch) = (cheat(0, 12, "[0, 5]"), cheat(115, 35, "[2, 5]"));
        workload(7, 165.0, &format!("{}, {vote}, {switch}", succession("hand_over")), "")
    };
    all_pass(cheats.map(story).into());
}

/// Only `cargo xtask soak` runs this.
#[test]
fn a_world_outlives_all_its_founders() {
    let faults = "{ at_s = 1, do = 'hand_over', who = { all = true } },
        { at_s = 540, for_s = 1, do = 'wipe', who = { ids = [0] } }";
    all_pass(vec![workload(4, 570.0, faults, "")]);
}

/// A certificate by the founders in these seats, whether or not they still have them.
fn by_founders(played: &Played, header: Header, seats: [u16; 3]) -> Certificate {
    let founding = &played.plan.founding;
    let sign = |seat: u16| {
        let key = world::key(&played.plan.workload, seat.into());
        Attestation::sign(founding, &key, header.tick, header.state_hash()).signature
    };
    let signature = BlsSignature::sum(&seats.map(sign)).unwrap();
    Certificate { header, signers: Signers::new(founding.committees.founders(), seats), signature }
}

#[test]
fn the_checker_fails_a_run_in_which_a_retired_key_counts_or_a_tick_has_two_committees() {
    let text = workload(4, 135.0, &succession("hand_over"), "ends_in_blackout = false");
    let (mut played, Judged { failures, .. }) = play(&text, None);
    assert!(failures.is_empty(), "{failures:?}");
    let first = first_tick(&played);
    let place = first.0 as usize - 1;
    let header = played.history[place].certificate.header;
    let breach = |played: &Played, promise| {
        sim::judge(played).unwrap().report.findings.0[&promise].first[0].clone()
    };
    let held = |what| Record { at_ms: played.plan.end_ms(), citizen: 0, witness: 0, what };

    let own =
        played.signed.iter().find(|it| it.machine == NEWCOMER && it.kind == Kind::Attestation);
    let by_leaver = Signed { machine: LEAVER, ..*own.unwrap() };
    let old = by_founders(&played, Header { epoch: Epoch(0), ..header }, [0, 1, 2]);
    let old = held(What::Held(Box::new(old)));
    // The same world, in which another seat changes hands.
    let (other, _) = play(&text.replace("ids = [2]", "ids = [1]").replace("135", "10"), None);
    let second = other.plan.founding.committees.newest().handover().unwrap().clone();
    let second = held(What::HeldHandover(Box::new(second)));

    played.signed.push(by_leaver);
    assert!(breach(&played, Promise::OneHash).contains("with no seat in epoch 1"));
    played.signed.pop();
    for (record, words) in
        [(old, "the committee of epoch 0 certified it"), (second, "two different hand-overs")]
    {
        played.observers.push(record);
        assert!(breach(&played, Promise::OneHash).contains(words));
        played.observers.pop();
    }
    let certificate = by_founders(&played, header, [0, 1, 2]);
    played.history[place] =
        TickRecord { certificate, ..TickRecord::clone(&played.history[place]) }.into();
    assert!(breach(&played, Promise::Saved).contains("is not signed by"));
}

fn resizing(machines: usize, sizes: &str, for_s: f64, faults: &str) -> String {
    format!("{}\nsizes = {{ {sizes} }}", workload(machines, for_s, faults, ""))
}

/// Three sure founders are just enough to back five newcomers, and the quorum needs four of those.
#[test]
fn four_seats_become_nine_on_time_while_a_third_of_each_committee_is_down() {
    let faults = "{ at_s = 0, do = 'kill', who = { ids = [1] } }, { at_s = 30, do = 'kill', who = { ids = [6] } }";
    all_pass(vec![resizing(9, "founders = 4, steps = [{ add = 5 }]", 135.0, faults)]);
}

/// Compares how long logins wait for their first tick in the notice, and at the switch.
fn assert_no_login_waits_at_a_growth(faults: &str) {
    let text = resizing(9, "founders = 4, steps = [{ add = 5 }]", 140.0, faults);
    let (played, _) = play(&text.replace("online = 6", "online = 12, churn_per_s = 2"), None);
    let switch_ms = played.plan.founding.boundary_ms(first_tick(&played));
    let slowest = |during: Range<u64>| {
        let is_login =
            |it: &Record| matches!(it.what, What::LoggedOn { .. }) && during.contains(&it.at_ms);
        let logins = played.bots.iter().enumerate().filter(|(_, it)| is_login(it));
        let waits = logins.filter_map(|(index, login)| {
            let mut later = played.bots[index..].iter().filter(|it| it.citizen == login.citizen);
            let end = later.find(|it| matches!(it.what, What::Saw { .. } | What::LoggedOff))?;
            Some(end.at_ms - login.at_ms)
        });
        waits.max().expect("somebody logs on")
    };
    let before = slowest(switch_ms - 60_000..switch_ms - 30_000);
    let at = slowest(switch_ms - 2_000..switch_ms + 8_000);
    assert!(at < before + 300, "a login waits at the switch: {at} ms, and {before} ms before");
}

#[test]
fn logins_do_not_wait_at_a_growth() {
    assert_no_login_waits_at_a_growth("");
}

/// Known issue: see `journal/bugs/logins-wait-at-a-growth.md`.
#[test]
#[should_panic(expected = "a login waits at the switch")]
fn logins_do_not_wait_at_a_growth_whose_newcomers_have_just_rebooted() {
    assert_no_login_waits_at_a_growth(
        "{ at_s = 100, for_s = 2, do = 'power_loss', who = { ids = [4, 5, 6, 7, 8] } }",
    );
}

/// Witnesses 5 and 6 move into the gaps, and the quorum needs both.
#[test]
fn seven_seats_become_four_on_time_while_a_third_of_each_committee_is_down() {
    let faults = "{ at_s = 0, do = 'kill', who = { ids = [0, 3] } }";
    all_pass(vec![resizing(7, "founders = 7, steps = [{ remove = [0, 2, 4] }]", 135.0, faults)]);
}

#[test]
fn a_witness_that_was_wiped_while_its_seat_got_another_number_carries_the_quorum() {
    let faults = "{ at_s = 8, for_s = 150, do = 'wipe', who = { ids = [4] } }, { at_s = 190, do = 'kill', who = { ids = [2] } }";
    all_pass(vec![resizing(5, "founders = 5, steps = [{ remove = [0] }]", 200.0, faults)]);
}

#[test]
fn forty_seeds_that_change_their_size_keep_every_promise() {
    all_pass((sim::FIRST_WITH_SIZES..).take(40).map(sim::draw).collect());
}

/// The old epoch ends before the rebooted witness can rejoin, so it needs two sure backers in the new one.
#[test]
fn a_reboot_across_the_switch_beside_a_dead_seat_needs_no_operator() {
    let faults = format!(
        "{}, {{ at_s = 20, do = 'kill', who = {{ ids = [3] }} }},
        {{ at_s = {:.1}, for_s = 18, do = 'power_loss', who = {{ ids = [0] }} }}",
        succession("hand_over"),
        *FIRST_TICK_S - 12.0
    );
    all_pass(vec![workload(4, 160.0, &faults, "operators = 'absent', ends_in_blackout = false")]);
}

#[test]
fn nor_does_one_after_a_reboot_of_the_newcomer() {
    play_two_reboots(true);
}

/// Known issue: see `journal/bugs/reboot-across-a-switch.md`.
#[test]
#[should_panic(expected = "the world waits for a vouch")]
fn nor_do_those_two_reboots_in_an_older_world() {
    play_two_reboots(false);
}

/// A fault hits both machines of a seat.
fn play_two_reboots(is_new: bool) {
    let faults = format!(
        "{}, {{ at_s = 20, do = 'kill', who = {{ ids = [3] }} }},
        {{ at_s = 70, for_s = 2, do = 'power_loss', who = {{ ids = [{LEAVER}] }} }},
        {{ at_s = {:.1}, for_s = 18, do = 'power_loss', who = {{ ids = [0] }} }}",
        succession("hand_over"),
        *FIRST_TICK_S - 12.0
    );
    let simulator =
        &format!("operators = 'absent', ends_in_blackout = false, is_newly_founded = {is_new}");
    let report = play(&workload(4, 160.0, &faults, simulator), None).1.report;
    assert!(report.ticks >= 190, "{report}");
    assert!(report.ticks > 230, "the world waits for a vouch\n{report}");
}
