//! Real witness processes under real faults. No test here asserts a time, so the promise of two
//! seconds is left to the trials in `bench/`. They still need cores, since an action expires after 12 s.

use std::{
    fs,
    net::{TcpListener, TcpStream, UdpSocket},
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use hollowmere::{dev::ReservedPort, node::folder::DataFolder};
use hollowmere_lab::{
    bots::record::{self, Record, Tag, What},
    check::{self, Promise, Report},
    run::{self, Crash, read_json, unix_ms},
    tap::{self, Kind},
};

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
const SMALL: &str = "name = 'small'\nseed = 11\nnetwork = { round_trip_ms = 40, witness_mbit_s = 200 }\n\
    world = { witnesses = 4, citizens = 200, entities = 2_000, state_mb = 4 }\n";
const LOAD: &str = "online = 20, actions_per_s = 20, mix = { move = 2, gather = 1, stash = 1 }";

struct Lab(Child);

impl Lab {
    fn start(home: &Path, arguments: &str) -> Self {
        let mut lab = Command::new(env!("CARGO_BIN_EXE_hollowmere-lab"));
        Self(
            lab.current_dir(home)
                .env_remove("RUST_LOG")
                .args(arguments.split(' '))
                .spawn()
                .unwrap(),
        )
    }

    /// A late tick makes it exit with 1, which the report tells from other broken promises.
    fn finish(mut self) {
        assert!(matches!(self.0.wait().unwrap().code(), Some(0 | 1)));
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

fn home_with(workload: &str) -> tempfile::TempDir {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("workload.toml"), workload).unwrap();
    home
}

fn trial(home: &Path) -> Lab {
    Lab::start(home, "trial workload.toml --out out --scratch scratch --threads 1")
}

fn kept_its_promises(out: &Path) -> Report {
    let report: Report = read_json(&out.join("report.json")).unwrap();
    assert!(report.findings.0.keys().all(|broken| *broken == Promise::TwoSeconds), "{report}");
    assert!(report.phases.iter().all(|phase| phase.certified_per_s > 0.0), "{report}");
    assert!(read_json::<Vec<Crash>>(&out.join(run::CRASHES)).unwrap().is_empty());
    report
}

fn log_of(out: &Path, witness: usize) -> String {
    fs::read_to_string(run::witness_folder(out, witness).join("log")).unwrap()
}

fn eventually(condition: impl Fn() -> bool) {
    let happens = |_| {
        condition() || {
            thread::sleep(Duration::from_millis(100));
            false
        }
    };
    assert!((0..3_000).any(happens));
}

#[test]
fn the_smoke_world_keeps_its_promises_through_its_leaders_death() {
    let home = home_with(&fs::read_to_string(SMOKE).unwrap());
    trial(home.path()).finish();
    let out = home.path().join("out");
    let report = kept_its_promises(&out);
    assert_eq!(report.promises.replay, Some(true));
    assert_eq!(log_of(&out, report.recoveries[0].witness).matches(" started ").count(), 2);
    let signed = tap::read(&out).unwrap();
    for kind in [Kind::Notarize, Kind::Nullify, Kind::Finalize, Kind::Preview, Kind::Attestation] {
        assert!(signed.iter().any(|signed| signed.kind == kind), "the tap saw no {kind:?}");
    }
    assert!(fs::read_to_string(out.join("report.html")).unwrap().contains("<polygon"));
    assert_eq!(fs::read_dir(home.path().join("scratch")).unwrap().count(), 0);
}

#[test]
fn a_world_plays_on_links_that_its_players_share() {
    let small = SMALL.replace(
        "witness_mbit_s = 200",
        "link_mbit_s = 200, declared_mbit_s = 300, lines = [{ percent = 50, round_trip_ms = 20 }, \
        { percent = 50, round_trip_ms = 100, loss_percent = 1, mbit_s = 2 }]",
    );
    let home = home_with(&format!("{small}phase = [{{ for_s = 10, {LOAD} }}]"));
    trial(home.path()).finish();
    let out = home.path().join("out");
    let report = kept_its_promises(&out);
    let (phase, packets) = (&report.phases[0], report.phases[0].packets.unwrap());
    assert_eq!((report.network, phase.lines.len()), (run::Imitation::RealPackets, 2));
    for link in [packets.out, packets.r#in] {
        assert!(link.peers_mbit_s > 0.0 && link.players_mbit_s > 0.0, "{packets:?}");
    }
    assert!(fs::read_to_string(out.join("report.html")).unwrap().contains("Real packets"));
}

#[test]
fn every_fault_of_a_machine_costs_only_time() {
    let home = home_with(&format!(
        "{SMALL}phase = [{{ for_s = 60, {LOAD} }}]\nfault = [
        {{ at_s = 1, do = 'diverge', who = {{ ids = [0] }} }},
        {{ at_s = 3, do = 'disk_full', who = {{ ids = [1] }}, for_s = 3 }},
        {{ at_s = 3, do = 'clock_skew', offset_ms = -700, who = {{ busiest = 1 }}, for_s = 3 }},
        {{ at_s = 9, do = 'corrupt_disk', bytes = 16, who = {{ ids = [2] }} }},
        {{ at_s = 10, do = 'slow', delay_ms = 300, who = {{ leader = true }}, for_s = 3 }},
        {{ at_s = 11, do = 'slow_disk', delay_ms = 200, who = {{ count = 1 }}, for_s = 3 }},
        {{ at_s = 15, do = 'partition', sides = [2, 2], for_s = 7 }},
        {{ at_s = 26, do = 'pause', who = {{ next_leaders = 1 }}, for_s = 3 }},
        {{ at_s = 28, do = 'power_loss', who = {{ all = true }}, for_s = 1 }},
        {{ at_s = 38, do = 'wipe', who = {{ ids = [3] }}, for_s = 1 }},
        {{ at_s = 52, do = 'rollback', age_s = 20, who = {{ ids = [0] }}, for_s = 1 }},
    ]"
    ));
    trial(home.path()).finish();
    let out = home.path().join("out");
    kept_its_promises(&out);
    for (witness, felt) in
        [(0, "injected a wrong bit"), (1, "No space left"), (2, "the power is cut")]
    {
        assert!(log_of(&out, witness).contains(felt), "witness {witness} never said {felt:?}");
    }
}

#[test]
fn a_trial_that_is_killed_leaves_no_process_and_no_scratch_data() {
    let home = home_with(&format!(
        "{SMALL}phase = [{{ for_s = 600, {LOAD} }}]\n\
        fault = [{{ at_s = 0, do = 'pause', who = {{ count = 1 }} }}]"
    ));
    let processes = || {
        let all = fs::read_dir("/proc").unwrap().flatten();
        let here = home.path().canonicalize().unwrap();
        all.filter(|entry| fs::read_link(entry.path().join("cwd")).is_ok_and(|cwd| cwd == here))
            .count()
    };
    let trial = trial(home.path());
    let faults = || fs::read_to_string(home.path().join("out").join(run::FAULTS));
    eventually(|| faults().is_ok_and(|faults| faults.contains("pause")));
    assert!(processes() >= 6);
    drop(trial);
    eventually(|| processes() == 0);
    assert_eq!(fs::read_dir(home.path().join("scratch")).unwrap().count(), 0);
}

#[test]
fn machines_that_share_only_command_lines_make_one_trial() {
    let report = on_many_machines("at_s = 3, do = 'kill', who = { ids = [1] }, for_s = 2", false);
    assert_eq!((report.recoveries.len(), report.recoveries[0].witness), (1, 1));
}

#[test]
fn a_fault_from_outside_is_held_against_those_that_it_really_hit() {
    let report = on_many_machines("at_s = 1, do = 'kill', who = { all = true }, for_s = 10", true);
    assert!(report.recoveries.iter().map(|row| row.witness).eq([0, 1]));
}

#[test]
fn warnings_and_panics_are_gathered_from_every_machine() {
    let fault = "at_s = 3, do = 'disk_full', who = { ids = [1] }, for_s = 2";
    on_many_machines_and_then(fault, false, |home, _, _| {
        let report: Report = read_json(&home.join("out/report.json")).unwrap();
        assert!(report.warnings.has("starting again from the disk"), "{report}");
        let log = home.join("out/witnesses/1/log");
        let panic = "thread 'main' panicked at here.rs:1:1:\nit is planted\n";
        fs::write(&log, fs::read_to_string(&log).unwrap() + panic).unwrap();
        assert_eq!(hollowmere_lab::check::run(&home.join("out")).unwrap().panics.len(), 1);
    });
}

/// Witness 1 is dead, so its host gets its share of the ticks from the others.
#[test]
fn a_bots_machine_catches_falsified_records_with_only_its_own_receipts() {
    let fault = "at_s = 3, do = 'kill', who = { ids = [1] }";
    on_many_machines_and_then(fault, false, |home, addresses, mut hosts| {
        let dir = home.join("b1/records");
        let run: run::Run = read_json(&dir.join(run::RUN)).unwrap();
        let plan = check::read_plan(&dir, run.start_ms).unwrap();
        let (addresses, mut truth) =
            (Vec::from_iter(addresses.split(',').map(String::from)), vec![]);
        record::read(&record::troupe_file(&dir, 1), |record| truth.push(record)).unwrap();
        let judge = |falsify: &dyn Fn(&mut What) -> bool| {
            let (path, mut records) = (home.join("falsified.zst"), truth.clone());
            records.retain_mut(|Record { what, .. }| falsify(what));
            let mut writer = record::Writer::create(&path).unwrap();
            writer.write(records).unwrap();
            writer.finish().unwrap();
            let findings = check::judge_shard(&plan, &[path], &addresses).unwrap().findings.0;
            Vec::from_iter(findings.into_iter().map(|(promise, it)| (promise, it.count as usize)))
        };
        let receipts = truth.iter().filter(|it| matches!(it.what, What::Applied { .. })).count();
        // Each is caught, so no tick's receipts were left out.
        let every_receipt = [(Promise::ExactlyOnce, receipts)];
        let false_outcomes = |what: &mut What| {
            if let What::Applied { outcome, .. } = what {
                *outcome = [&outcome[..], &[0]].concat().into();
            }
            true
        };
        let hidden_actions = |what: &mut What| {
            !matches!(what, What::Sent(_) | What::Applied { .. } | What::Rejected { .. })
        };
        let false_states = |what: &mut What| {
            if let What::Saw { state, .. } = what {
                *state = Tag([0; 8]);
            }
            true
        };
        assert_eq!(judge(&|_| true), []);
        assert_eq!(judge(&false_outcomes), every_receipt);
        assert_eq!(judge(&false_states)[0].0, Promise::CertifiedOnly);
        drop(hosts.remove(2));
        assert_eq!(judge(&hidden_actions), every_receipt);
    });
}

#[test]
fn machines_that_meet_learn_one_time_and_the_counter_fails_if_one_is_missing() {
    let meet = |others: usize, within_s: u64| {
        let port = ReservedPort::new().unwrap();
        let at = port.address;
        let come = |flags: String| {
            let mut lab = Command::new(env!("CARGO_BIN_EXE_hollowmere-lab"));
            lab.args(format!("meet {at} --within-s {within_s} {flags}").split_whitespace());
            lab.stdout(Stdio::piped()).spawn().unwrap()
        };
        let all = [String::new(), String::new(), format!("--others {others}")].map(come);
        all.map(|machine| machine.wait_with_output().unwrap())
    };
    let all = meet(2, 60);
    assert!(all.iter().all(|one| one.status.success() && one.stdout == all[0].stdout));
    assert!(String::from_utf8_lossy(&all[0].stdout).trim().parse::<u64>().is_ok());
    assert!(!meet(3, 1)[2].status.success());
}

#[test]
fn a_host_does_not_wait_for_other_programs_writes_while_its_start_draws_near() {
    if !Command::new("strace").args(["-o/dev/null", "true"]).status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: it needs strace");
    }
    let home = home_with(&format!("{SMALL}phase = [{{ for_s = 14, {LOAD} }}]"));
    Lab::start(home.path(), "prepare workload.toml --work w").finish();
    let ((_claims, addresses), start_ms) = (claim_addresses(), unix_ms() + 600_000);
    let host = format!(
        "host --work w --out out --witness 0 --threads 1 --addresses {addresses} --start-ms {start_ms}"
    );
    // With `-D` the host is the child, and so ends with the test.
    let mut strace = Command::new("strace");
    strace.args(["-Dyo", "calls", "-etrace=fsync,syncfs", env!("CARGO_BIN_EXE_hollowmere-lab")]);
    let _host = Lab(strace.args(host.split(' ')).current_dir(&home).spawn().unwrap());
    eventually(|| TcpStream::connect(addresses.split(',').next().unwrap()).is_ok());
    let calls = fs::read_to_string(home.path().join("calls")).unwrap();
    assert!(!calls.contains("syncfs(") && calls.contains(run::FOUNDING), "{calls}");
}

#[test]
fn relays_that_die_pause_and_cheat_cost_only_time_with_real_packets() {
    let hit =
        |witness, harm| format!("{{ at_s = 3, for_s = 4, who = {{ ids = [{witness}] }}, {harm} }}");
    let faults = [
        hit(0, "do = 'kill_relay'"),
        hit(1, "do = 'pause_relay'"),
        hit(2, "do = 'byzantine_relay', how = 'lie'"),
        hit(3, "do = 'byzantine_relay', how = 'drop'"),
    ];
    let world = SMALL.replace("state_mb = 4", "state_mb = 4, relays = 2");
    let load = LOAD.replace("online = 20", "online = 60, spectators = 40");
    let (world, faults) = (world.replace("witness_mbit_s", "link_mbit_s"), faults.join(", "));
    let home = home_with(&format!("{world}phase = [{{ for_s = 16, {load} }}]\nfault = [{faults}]"));
    trial(home.path()).finish();
    let report = kept_its_promises(&home.path().join("out"));
    let [restart] = report.relay_restarts[..] else { panic!("{report}") };
    assert!(restart.relay == 4 && restart.serving_again_s.is_some(), "{report}");
    assert!(report.lies_caught > 0 && report.phases[0].spectators > 0, "{report}");
    assert!(report.phases[0].relay.unwrap().mbit_s_out > 0.0, "{report}");
}

#[test]
fn relays_on_machines_of_their_own_make_one_trial_with_the_others() {
    let world = SMALL.replace("state_mb = 4", "state_mb = 4, relays = 1");
    let fault = "at_s = 3, do = 'kill_relay', who = { ids = [1] }, for_s = 2";
    let home = home_with(&format!(
        "{world}phase = [{{ for_s = 14, spectators = 9, {LOAD} }}]\nfault = [{{ {fault} }}]"
    ));
    let lab = |arguments: String| Lab::start(home.path(), &arguments);
    for n in 0..9 {
        let flag = if n < 4 { "" } else { " --bots" };
        lab(format!("prepare workload.toml --work m{n}{flag}")).finish();
    }
    let [(_claims, witnesses), (_more, relays)] = [(); 2].map(|()| claim_addresses());
    let start_ms = unix_ms() + 14_000;
    let run = |n: usize, command: &str| {
        let all = format!("--threads 1 --addresses {witnesses},{relays} --start-ms {start_ms}");
        lab(format!("{command} --work m{n} --out all/m{n} {all}"))
    };
    let relay = |n| if n < 4 { "" } else { " --relay 0" };
    let _hosts =
        Vec::from_iter((0..8).map(|n| run(n, &format!("host --witness {}{}", n % 4, relay(n)))));
    run(8, "play --machine 0 --machines 1").finish();

    let judged_at = std::time::SystemTime::now();
    let written_at =
        |n| fs::metadata(home.path().join(format!("all/m{n}/records.zst")))?.modified();
    eventually(|| (0..8).all(|n| written_at(n).is_ok_and(|at| at > judged_at)));
    lab("gather all --out out".into()).finish();
    let report = kept_its_promises(&home.path().join("out"));
    assert!(report.machines.contains("for relays") && !report.machines.contains("missing"));
    assert!(report.relay_restarts.iter().any(|it| it.relay == 5), "{report}");
    assert!(report.comebacks[0].after == "kill_relay" && report.phases[0].spectators > 0);
}

/// Four, as a trial claims them. A port is tried only once it is claimed, or that could take it from
/// another trial's witness.
fn claim_addresses() -> (Vec<UdpSocket>, String) {
    let claim = |port: u16| {
        let claim = UdpSocket::bind(("127.0.0.1", port)).ok()?;
        (0..2).all(|next| TcpListener::bind(("127.0.0.1", port + next)).is_ok()).then_some(claim)
    };
    let claims = Vec::from_iter((24_000..32_000).step_by(2).filter_map(claim).take(4));
    let addresses = Vec::from_iter(claims.iter().map(|it| it.local_addr().unwrap().to_string()));
    (claims, addresses.join(","))
}

/// If the fault is `from_outside`, the hosts of witnesses 0 and 1 are killed and started again.
fn on_many_machines(fault: &str, from_outside: bool) -> Report {
    on_many_machines_and_then(fault, from_outside, |_, _, _| ())
}

/// `then` gets the folder of all machines, the witnesses' addresses, and their hosts, which still run.
fn on_many_machines_and_then(
    fault: &str,
    from_outside: bool,
    then: impl FnOnce(&Path, &str, Vec<Lab>),
) -> Report {
    let home =
        home_with(&format!("{SMALL}phase = [{{ for_s = 14, {LOAD} }}]\nfault = [{{ {fault} }}]"));
    let lab = |arguments: String| Lab::start(home.path(), &arguments);
    (0..4).for_each(|n| lab(format!("prepare workload.toml --work w{n}")).finish());
    (0..2).for_each(|n| lab(format!("prepare workload.toml --work b{n} --bots")).finish());

    let (_claims, addresses) = claim_addresses();
    let start_ms = unix_ms() + 12_000;
    let all = format!("--threads 1 --addresses {addresses} --start-ms {start_ms}");
    let flag = if from_outside { " --faults-from-outside" } else { "" };
    let host = |n| lab(format!("host --work w{n} --out all/w{n} --witness {n} {all}{flag}"));
    let play = |n| lab(format!("play --work b{n} --out all/b{n} --machine {n} --machines 2 {all}"));
    let (mut hosts, plays) = (Vec::from([0, 1, 2, 3].map(host)), [0, 1].map(play));
    if from_outside {
        eventually(|| unix_ms() > start_ms + 2_000);
        hosts.drain(..2);
        thread::sleep(Duration::from_secs(3));
        // A process that is killed in a sync keeps its folders and ports until the disk has answered.
        let is_gone = |n| DataFolder::lock(&home.path().join(format!("w{n}/log"))).is_ok();
        eventually(|| is_gone(0) && is_gone(1));
        hosts.extend([0, 1].map(host));
    }
    plays.into_iter().for_each(Lab::finish);

    // A host's parcel is renewed every few seconds.
    let judged_at = std::time::SystemTime::now();
    let written_at =
        |n| fs::metadata(home.path().join(format!("all/w{n}/records.zst")))?.modified();
    eventually(|| (0..4).all(|n| written_at(n).is_ok_and(|at| at > judged_at)));
    lab("gather all --out out".into()).finish();
    let report = kept_its_promises(&home.path().join("out"));
    assert_eq!((&*report.place, report.promises.replay), ("many-machines", None));
    assert!(report.signatures_audited > 0);
    then(home.path(), &addresses, hosts);
    report
}

/// Only `cargo xtask soak` runs this, since the notice alone takes two minutes.
#[test]
fn operators_hand_a_living_seat_over_while_a_third_is_down() {
    let home = home_with(&format!(
        "{SMALL}phase = [{{ for_s = 170, {LOAD} }}]
        fault = [
          {{ at_s = 1, do = 'kill', who = {{ ids = [0] }} }},
          {{ at_s = 3, do = 'hand_over', who = {{ ids = [2] }} }},
        ]"
    ));
    trial(home.path()).finish();
    let out = home.path().join("out");
    let report = kept_its_promises(&out);
    assert!(report.recoveries.iter().any(|row| row.fault == "hand_over"), "{report}");
    let first_tick = report.successions[0].first_tick.unwrap();
    let signed = tap::read(&out).unwrap();
    let by_newcomer = signed.iter().filter(|it| it.machine == 4 && it.kind == Kind::Attestation);
    assert_eq!(by_newcomer.map(|it| it.number).min(), Some(first_tick.0));
    assert!(run::witness_folder(&out, 2).join(run::RETIRED).exists());
}

/// The wiped witness must download the state through the loss, since the quorum then needs it.
#[test]
fn a_world_keeps_its_promises_while_real_packets_are_lost() {
    let home = home_with(&format!(
        "{}phase = [{{ for_s = 25, {LOAD} }}, {{ for_s = 10 }}]\nfault = [
        {{ at_s = 2, do = 'wipe', who = {{ ids = [1] }}, for_s = 1 }},
        {{ at_s = 25, do = 'kill', who = {{ ids = [0] }} }}]",
        SMALL
            .replace("round_trip_ms = 40", "round_trip_ms = 100, jitter_ms = 10, loss_percent = 3")
    ));
    let trial = "trial workload.toml --real-packets --out out --scratch scratch --threads 1";
    Lab::start(home.path(), trial).finish();
    let report = kept_its_promises(&home.path().join("out"));
    assert_eq!((report.network, report.promises.replay), (run::Imitation::RealPackets, Some(true)));
}
