use super::*;

/// Seven witnesses (a quorum is five) and 1 GB, for 1,000 s.
fn workload(faults: &str) -> Workload {
    let head = "name = 'test'\nseed = 1\nphase = [{ for_s = 1000 }]\n\
        world = { witnesses = 7, citizens = 10, entities = 50, state_mb = 1000 }";
    format!("{head}\nfault = [{faults}]").parse().unwrap()
}

fn run(workload: &Workload, until_s: u64) -> Schedule {
    let observed =
        Observed { leaders: vec![3, 0, 6, 1, 2, 4, 5], players: vec![1, 9, 2, 2, 8, 0, 0] };
    let mut schedule = Schedule::new(workload, 0);
    while let Some(at_ms) = schedule.next_ms().filter(|&at_ms| at_ms <= until_s * 1000) {
        schedule.step(at_ms, &observed).unwrap();
    }
    schedule
}

fn health(faults: &str) -> Health {
    let workload = workload(faults);
    Health::new(&workload, run(&workload, 2000).log())
}

fn last_hit(faults: &str) -> Vec<usize> {
    run(&workload(faults), 2000).log.faults.pop().unwrap().witnesses
}

#[test]
fn each_way_to_name_witnesses_hits_those_it_names() {
    let hit = |who: &str| last_hit(&format!("{{ at_s = 1, do = 'kill', who = {{ {who} }} }}"));
    assert_eq!(hit("leader = true"), [3]);
    assert_eq!(hit("next_leaders = 3"), [0, 3, 6]);
    assert_eq!(hit("busiest = 2"), [1, 4]);
    assert_eq!(hit("leader = true, count = 7"), hit("all = true"));
    assert!(hit("leader = true, count = 2").contains(&3));
}

#[test]
fn a_count_is_drawn_among_those_with_no_fault_in_force() {
    let faults = "{ at_s = 1, do = 'pause', who = { ids = [0, 1, 2, 3, 4] } },
        { at_s = 2, do = 'kill', who = { count = 2 } }";
    assert_eq!(last_hit(faults), [5, 6]);
}

#[test]
fn a_witness_stays_down_until_the_last_of_its_faults_is_undone() {
    let workload = workload(
        "{ at_s = 1, do = 'kill', who = { ids = [0] }, for_s = 5 },
        { at_s = 2, do = 'wipe', who = { ids = [0] }, for_s = 10 }",
    );
    assert_eq!([0, 7, 12].map(|s| run(&workload, s).conditions(0).down), [false, true, false]);
}

#[test]
fn a_one_way_partition_spares_the_way_back_and_its_bridge_and_heals_for_the_drain() {
    let workload = workload(
        "{ at_s = 1, do = 'partition', sides = [3, 3], one_way = true, bridge = { leader = true } }",
    );
    let schedule = run(&workload, 1);
    let sides = &schedule.log.faults[0].sides;
    assert!(schedule.conditions(sides[0][0]).cut_off_from.iter().eq(&sides[1]));
    assert!(schedule.conditions(sides[1][0]).cut_off_from.is_empty());
    assert!(!sides.concat().contains(&3));
    assert!(run(&workload, 1000).conditions(sides[0][0]).cut_off_from.is_empty());
}

#[test]
fn a_restart_is_excused_for_its_allowance_and_no_longer() {
    let health = health("{ at_s = 10, do = 'kill', who = { count = 3 }, for_s = 10 }");
    assert!(health.quorum_connected(7_000, 9_999));
    assert!(!health.quorum_connected(8_000, 10_000));
    assert!(health.quorum_impossible(10_000, 19_999));
    assert!(!health.quorum_connected(32_499, 34_499));
    assert!(health.quorum_connected(32_500, 34_500));
}

#[test]
fn a_fault_from_outside_counts_exactly_while_each_machine_was_down() {
    let workload = workload("{ at_s = 10, do = 'power_loss', who = { all = true }, for_s = 10 }");
    let written = run(&workload, 99).log;
    let health = |down: usize| {
        let outage = |id| (id < down).then_some(12_000 + 500 * id as u64..17_000);
        let logs = (0..7).map(|id| (id, written.as_suffered(outage(id).as_slice())));
        Health::new(&workload, &FaultLog::gather(logs, workload.world.witnesses))
    };
    assert!(health(2).quorum_connected(0, 100_000));
    let health = health(7);
    assert!(health.quorum_connected(10_000, 12_999) && health.quorum_connected(29_500, 31_500));
    assert!(health.quorum_impossible(13_000, 16_999) && !health.quorum_impossible(12_999, 13_500));
}

#[test]
fn a_side_that_holds_a_quorum_is_never_excused() {
    let split =
        |sides| health(&format!("{{ at_s = 10, do = 'partition', sides = {sides}, for_s = 10 }}"));
    assert!(split("[5, 2]").quorum_connected(0, 100_000));
    assert_eq!(split("[5, 2]").recoveries().len(), 2);
    assert!(!split("[4, 3]").quorum_connected(29_999, 32_000));
    assert!(split("[4, 3]").quorum_connected(30_000, 32_000));
}

#[test]
fn the_allowance_after_a_wipe_waits_for_a_quorum_of_the_others() {
    let wipe = "{ at_s = 0, do = 'wipe', who = { ids = [0] }, for_s = 10 }";
    let due_ms = |faults: &str| health(faults).recoveries()[0].due_ms;
    assert_eq!(due_ms(wipe), 44_000);
    let pause = "{ at_s = 20, do = 'pause', who = { ids = [1, 2] }, for_s = 50 }";
    assert_eq!(due_ms(&format!("{wipe}, {pause}")), 94_000);
    assert_eq!(due_ms(&format!("{wipe}, {}", pause.replace("pause", "disk_full"))), 94_000);
    let cheats = pause.replace("'pause'", "'byzantine', how = 'withhold'");
    assert_eq!(due_ms(&format!("{wipe}, {cheats}")), 94_000);
    assert_eq!(due_ms(&format!("{wipe}, {}", cheats.replace("1, 2", "1"))), 44_000);
    let voters = cheats.replace("withhold", "bad_snapshot");
    assert_eq!(due_ms(&format!("{wipe}, {voters}")), 44_000);
}

#[test]
fn a_start_soon_after_a_corruption_has_only_a_restarts_allowance_if_the_others_are_up() {
    let health = health(
        "{ at_s = 0, do = 'corrupt_disk', bytes = 1, who = { ids = [0] } },
        { at_s = 33, do = 'kill', who = { ids = [0] }, for_s = 1 }",
    );
    let rows = health.recoveries();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.fault)), ["corrupt_disk", "kill"]);
    assert_eq!(rows[1].due_ms, rows[1].ended_ms + rows[1].allowance_ms);
}

#[test]
fn only_a_start_soon_after_a_corruption_waits_for_a_quorum_of_the_others() {
    let is_healthy_at_200_s = |killed, at_s| {
        let health = health(&format!(
            "{{ at_s = 0, do = 'corrupt_disk', bytes = 1, who = {{ ids = [0] }} }},
            {{ at_s = 0, do = 'kill', who = {{ ids = [1, 2] }} }},
            {{ at_s = {at_s}, do = 'kill', who = {{ ids = [{killed}] }}, for_s = 1 }}"
        ));
        health.quorum_connected(200_000, 202_000)
    };
    assert!(!is_healthy_at_200_s(0, 33));
    assert!(is_healthy_at_200_s(0, 34) && is_healthy_at_200_s(3, 33));
}

#[test]
fn a_start_soon_after_signing_unlogged_votes_waits_for_a_quorum_of_the_others() {
    let is_healthy_at_200_s = |how, at_s| {
        let health = health(&format!(
            "{{ at_s = 0, do = 'byzantine', how = '{how}', who = {{ ids = [0] }}, for_s = 5 }},
            {{ at_s = 0, do = 'kill', who = {{ ids = [1, 2] }} }},
            {{ at_s = {at_s}, do = 'kill', who = {{ ids = [0] }}, for_s = 1 }}"
        ));
        health.quorum_connected(200_000, 202_000)
    };
    assert!(!is_healthy_at_200_s("mutate", 14));
    assert!(is_healthy_at_200_s("mutate", 15) && is_healthy_at_200_s("censor", 14));
}

#[test]
fn operators_await_repairs_and_count_restored_disks_as_faulty_only_beside_a_cheat() {
    let knows = |more: &str| {
        let old = "{ at_s = 0, do = 'rollback', age_s = 1, who = { ids = [0] }, for_s = 1 }";
        let workload = workload(&format!("{old}, {{ at_s = 2, for_s = 2, {more} }}"));
        let knowledge = [3, 5].map(|at_s| run(&workload, at_s).conditions(0).knowledge);
        knowledge.map(|it| (it.awaits_a_repair, it.faulty_count))
    };
    for (more, meanwhile) in [
        ("do = 'kill', who = { ids = [1] }", (true, 0)),
        ("do = 'pause', who = { ids = [1] }", (true, 0)),
        ("do = 'partition', sides = [6, 1], one_way = true", (true, 0)),
        ("do = 'byzantine', how = 'censor', who = { ids = [1, 2] }", (false, 3)),
        ("do = 'byzantine', how = 'censor', who = { ids = [0, 1] }", (false, 2)),
        ("do = 'corrupt_disk', bytes = 1, who = { ids = [1, 2] }", (false, 0)),
    ] {
        assert_eq!(knows(more), [meanwhile, (false, 0)], "{more}");
    }
}

#[test]
fn a_world_may_halt_for_good_only_if_a_quorum_is_uncounted_at_once() {
    let may_halt = |first: &str, second: &str, at_s: u32| {
        let wipe = "do = 'wipe', for_s = 1";
        health(&format!(
            "{{ at_s = 0, {wipe}, who = {{ ids = {first} }} }},
            {{ at_s = {at_s}, {wipe}, who = {{ ids = {second} }} }}"
        ))
        .may_halt_for_good()
    };
    assert!(may_halt("[0, 1]", "[2, 3, 4]", 1) && !may_halt("[0, 1]", "[2, 3]", 1));
    assert!(!may_halt("[0, 1]", "[2, 3, 4]", 40), "the first two have rejoined");
    assert!(may_halt("[0, 1, 2]", "[3, 4, 5]", 40), "a reopening does not make them count at once");
}

#[test]
fn a_split_that_leaves_no_quorum_of_the_others_holds_back_only_the_last_10_s() {
    let due_ms = |sides: &str| {
        let split = format!("{{ at_s = 0, do = 'partition', sides = {sides}, for_s = 100 }}");
        let id = run(&workload(&split), 0).log.faults[0].sides[0][0];
        let health = health(&format!(
            "{split}, {{ at_s = 1, do = 'wipe', who = {{ ids = [{id}] }}, for_s = 9 }}"
        ));
        health.recoveries().pop().unwrap().due_ms
    };
    assert_eq!([due_ms("[6, 1]"), due_ms("[5, 2]"), due_ms("[4, 3]")], [44_000, 110_000, 110_000]);
}

#[test]
fn the_allowance_after_wiping_over_a_third_runs_once_everybody_is_up() {
    let health = health("{ at_s = 0, do = 'wipe', who = { ids = [0, 1, 2] }, for_s = 10 }");
    assert_eq!(health.recoveries()[0].due_ms, 44_000);
}

#[test]
fn machines_that_saw_different_leaders_are_each_believed_about_themselves() {
    let log = |hit| {
        run(&workload(&format!("{{ at_s = 1, do = 'kill', who = {{ ids = [{hit}] }} }}")), 1).log
    };
    let gathered = FaultLog::gather([(0, log(0)), (1, log(1)), (2, log(5))], 3);
    assert_eq!(gathered.faults[0].witnesses, [0, 1]);
}

#[test]
fn a_rollback_keeps_everybodys_disk_only_if_its_victim_cannot_be_foreseen() {
    let rollback = |who| format!("{{ at_s = 9, do = 'rollback', age_s = 5, who = {{ {who} }} }}");
    let witnesses = last_hit(&rollback("count = 2"));
    assert_eq!(
        mementos(&workload(&rollback("count = 2"))),
        [Memento { at_ms: 4_000, index: 0, witnesses }]
    );
    assert_eq!(mementos(&workload(&rollback("leader = true")))[0].witnesses.len(), 7);
}

#[test]
fn a_newcomer_inherits_no_fault_and_its_seat_has_a_wiped_witnesss_allowance() {
    let workload = workload(
        "{ at_s = 1, do = 'kill', who = { ids = [2] } },
        { at_s = 5, do = 'replace', who = { ids = [2] } },
        { at_s = 5, do = 'hand_over', who = { ids = [3, 4] } },
        { at_s = 9, do = 'slow', delay_ms = 7, who = { ids = [4] }, for_s = 1 }",
    );
    let mut schedule = run(&workload, 9);
    let seats = Vec::from_iter(schedule.log.successions().map(|it| (it.seat, it.newcomer)));
    assert_eq!((seats, workload.machine_count()), (vec![(2, 7), (3, 8), (4, 9)], 10));
    assert!(schedule.conditions(2).down && schedule.conditions(7).runs());
    assert_eq!([4, 8, 9].map(|machine| schedule.conditions(machine).send_delay_ms), [7, 0, 7]);

    schedule.step(10_000, &Observed::default()).unwrap();
    schedule.log.faults[1].ended_ms = Some(130_000);
    let health = Health::new(&workload, schedule.log());
    assert_eq!(health.connected(163_999, 163_999), [0, 1, 3, 4, 5, 6]);
    assert_eq!(health.connected(164_000, 164_000).len(), 7);
    let due_ms =
        |place, turn_ms| health.seat_due_ms(schedule.log.successions().nth(place)?, turn_ms);
    assert_eq!(
        [due_ms(0, 0), due_ms(1, 130_000), due_ms(2, 0)],
        [155_000, 280_000, 170_000].map(Some)
    );
}

#[test]
fn a_newcomers_last_10_s_wait_only_while_the_old_committee_cannot_certify_its_last_tick() {
    let due_ms_beside = |how: &str, cheats: &str, at_s: u64, for_s: u64| {
        let workload = workload(&format!(
            "{{ at_s = 5, do = 'replace', who = {{ ids = [2] }} }},
            {{ at_s = {at_s}, for_s = {for_s}, do = 'byzantine', how = '{how}', who = {{ ids = {cheats} }} }}"
        ));
        let mut schedule = run(&workload, at_s + for_s);
        schedule.log.faults[0].ended_ms = Some(130_000);
        Health::new(&workload, schedule.log()).recoveries()[0].due_ms
    };
    let due_ms = |cheats, at_s, for_s| due_ms_beside("wrong_hash", cheats, at_s, for_s);
    assert_eq!(due_ms_beside("censor", "[0, 1]", 125, 100), 164_000, "these cheats do sign");
    assert_eq!(due_ms("[0, 1]", 125, 100), 235_000);
    assert_eq!(due_ms("[0, 1]", 125, 29), 164_000, "the dispute leaves it 10 s");
    assert_eq!(due_ms("[0, 1]", 131, 100), 164_000, "the old committee had finished");
    assert_eq!(due_ms("[0]", 125, 100), 164_000, "the old committee has a quorum");

    let mixed = workload(
        "{ at_s = 5, do = 'replace', who = { ids = [2] } },
        { at_s = 125, for_s = 100, do = 'byzantine', how = 'censor', who = { ids = [0] } },
        { at_s = 125, for_s = 100, do = 'byzantine', how = 'wrong_hash', who = { ids = [1] } }",
    );
    let mut schedule = run(&mixed, 225);
    schedule.log.faults[0].ended_ms = Some(130_000);
    assert_eq!(
        Health::new(&mixed, schedule.log()).recoveries()[0].due_ms,
        164_000,
        "five can sign"
    );
}

#[test]
fn a_disk_or_a_host_within_the_bounds_excuses_no_late_tick() {
    let is_quorum_healthy = |harms: &[&str]| {
        let faults = harms.iter().map(|it| format!("{{ at_s = 1, who = {{ ids = [0] }}, {it} }}"));
        let dead = "{ at_s = 1, do = 'kill', who = { ids = [5, 6] } }".to_owned();
        health(&Vec::from_iter(faults.chain([dead])).join(",")).quorum_connected(5_000, 7_000)
    };
    let (disk, host) = ("do = 'slow_disk', delay_ms = 200", "do = 'stolen_cores', percent = 50");
    assert!(is_quorum_healthy(&[disk]) && is_quorum_healthy(&[host]));
    assert!(!is_quorum_healthy(&["do = 'slow_disk', delay_ms = 201"]));
    assert!(!is_quorum_healthy(&["do = 'stolen_cores', percent = 51"]));
    assert!(!is_quorum_healthy(&[disk, host]));
}
