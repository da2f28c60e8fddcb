//! `hollowmere replay` and `verify` on made-up histories, true and false.

mod export;

use std::{fs, path::Path, process::Command, sync::Arc};

use futures::executor::block_on;
use hollowmere_governance::succession::{Acceptance, Nomination, nominator_id};
use hollowmere_history::Archive;
use hollowmere_protocol::{
    Action, Attestation, Conflict, Epoch, HANDOVER_ID, Hash, Header, Inputs, Tick, TickRecord,
    WorldParams,
    keys::{SecretKey, WitnessKey},
};
use hollowmere_rules::{Hollowmere, Verb};
use hollowmere_state::{Describer, Execute, Executor, Threads};
use hollowmere_testing::{TestCommittee, first_world};
use tempfile::TempDir;

#[derive(Clone, Copy, PartialEq)]
enum Lie {
    /// A quorum signs a state that the rules do not give.
    State(Tick),
    /// A quorum lets in an action that its player never signed.
    Signature(Tick),
    /// A quorum lets the leader take another tick's seed.
    Seed(Tick),
    /// A quorum lets the leader leave the seed out.
    NoSeed(Tick),
    /// A quorum begins an epoch that the state does not.
    Epoch(Tick),
    /// All seats say in ticks 8 to 10 that they have upgraded, but old builds certify the ticks up to this one.
    Upgraded(Tick),
    /// No lie: nobody acts from the first of these ticks to the last.
    Silence(Tick, Tick),
}

struct Case {
    folder: TempDir,
    committee: TestCommittee,
    records: Vec<TickRecord>,
}

impl Case {
    fn new(lie: Option<Lie>) -> Self {
        Self::with(20, None, lie)
    }

    /// A newcomer, made from this seed, gets seat 3 from tick 201. That seat never signs here.
    fn with(tick_count: u64, newcomer: Option<u8>, lie: Option<Lie>) -> Self {
        let params = WorldParams::derive(5, 20, 400, 1);
        let mut world = first_world(&params);
        let committee = TestCommittee::new(4, 0, params, world.roots());
        let founding = &committee.founding;
        let executor = Executor::new(founding.clone(), &Hollowmere, Threads::ONE);
        let (mut header, mut records) = (founding.first_header(), Vec::new());
        for tick in 1..=tick_count {
            let say = |citizen| {
                let key = SecretKey::of_founding_citizen(params.seed, citizen);
                let verb = Verb::Say { text: format!("tick {tick}") }.encode().into();
                let mut action = Action::sign(founding, &key, citizen, tick, Tick(tick + 9), verb);
                action.signature.0[40] ^= u8::from(lie == Some(Lie::Signature(Tick(tick))));
                action
            };
            let mut actions: Vec<_> = (0..5).map(say).collect();
            if matches!(lie, Some(Lie::Silence(first, last)) if (first.0..=last.0).contains(&tick))
            {
                actions.clear();
            }
            if let Some(seed) = newcomer.filter(|_| tick == 1) {
                actions.extend(change_of_seat(&committee, seed));
            }
            if matches!(lie, Some(Lie::Upgraded(_))) && (8..=10).contains(&tick) {
                actions.extend(committee.upgrade_words(tick - 8));
            }
            let seed =
                committee.tick_seed(0, Tick(tick + u64::from(lie == Some(Lie::Seed(Tick(tick))))));
            let inputs = Inputs::new(actions)
                .with_seed((lie != Some(Lie::NoSeed(Tick(tick)))).then_some(seed));
            let mut executed = executor.execute(&world, &header, &inputs).unwrap();
            if matches!(lie, Some(Lie::Upgraded(last)) if (8..=last.0).contains(&tick)) {
                executed = Arc::unwrap_or_clone(executed.unswitched.unwrap());
            }
            (world, header) = (executed.world, executed.header);
            header.entities.0[0] ^= u8::from(lie == Some(Lie::State(Tick(tick))));
            header.epoch += u64::from(lie == Some(Lie::Epoch(Tick(tick))));
            if newcomer.is_some() && tick == 1 {
                founding.learn(world.handover(&committee.certify(header)).unwrap()).unwrap();
            }
            records.push(TickRecord::new(
                committee.certificate(header, 0..3),
                inputs,
                &executed.receipts,
            ));
        }
        let case = Self { folder: tempfile::tempdir().unwrap(), committee, records };
        case.write("founding.json", case.committee.founding.to_json());
        case.archive("whole", 1..=tick_count as usize);
        case
    }

    fn write(&self, name: &str, text: String) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn archive(&self, name: &str, ticks: impl IntoIterator<Item = usize>) {
        let archive = Archive::folder(&self.folder.path().join(name)).unwrap();
        let mut writer = archive.write(&self.committee.founding);
        ticks.into_iter().for_each(|tick| block_on(writer.push(&self.records[tick - 1])).unwrap());
        block_on(writer.finish()).unwrap();
    }

    fn rescue(&self, archive: &str, tick: usize, inputs: &Inputs) {
        let folder = self.folder.path().join(archive).join("inputs");
        let name = format!("{tick:012}.{:.8}.inputs", self.committee.founding.id());
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join(name), hollowmere_protocol::encode(inputs)).unwrap();
    }

    #[track_caller]
    fn expect(&self, line: &str, succeeds: bool, says: &str) {
        let output = Command::new(env!("CARGO_BIN_EXE_hollowmere"))
            .args(line.split(' '))
            .current_dir(self.folder.path())
            .env("XDG_CACHE_HOME", self.folder.path().join("cache"))
            .output()
            .unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success() == succeeds && said.contains(says), "{line}: {said}");
    }

    fn hash(&self, tick: usize) -> String {
        self.records[tick - 1].certificate.header.state_hash().to_string()
    }
}

fn change_of_seat(committee: &TestCommittee, seed: u8) -> Vec<Action> {
    let key = WitnessKey::from_seed(&[seed; 32]);
    let card = key.card("newcomer");
    let nomination = Nomination { epoch: Epoch(1), seat: 3, card: card.hash(), ..Nomination::NONE };
    let sign = |key: &WitnessKey, citizen, verb: Vec<u8>| {
        Action::sign(&committee.founding, key.ed25519(), citizen, 0, Tick(9), verb.into())
    };
    let nominate = |(seat, key)| sign(key, nominator_id(seat), nomination.verb());
    let acceptance = sign(&key, HANDOVER_ID, Acceptance::new(&nomination, &card).verb());
    (0..3).zip(&committee.keys).map(nominate).chain([acceptance]).collect()
}

fn only_entry(folder: &Path) -> std::path::PathBuf {
    folder.read_dir().unwrap().next().unwrap().unwrap().path()
}

#[test]
fn a_true_history_replays_to_its_last_hash_and_resumes() {
    let case = Case::new(None);
    case.expect("replay --from whole", true, &case.hash(20));
    case.expect("replay --from whole --to 7 --entity 3", true, "\"tick 7\"");
    case.expect("replay --from whole --to 12 --work kept", true, &case.hash(12));
    case.archive("later", 13..=20);
    case.expect("replay --from later --work kept", true, &case.hash(20));
    case.expect("replay --from whole --to 21", false, "the newest tick in whole is 20");
}

#[test]
fn a_replay_names_the_first_tick_that_a_quorum_lied_about() {
    Case::new(Some(Lie::State(Tick(9)))).expect("replay --from whole", false, "tick 9 is bad");
    Case::new(Some(Lie::Signature(Tick(4)))).expect("replay --from whole", false, "tick 4 is bad");
    for lie in [Lie::Seed(Tick(5)), Lie::NoSeed(Tick(5))] {
        Case::new(Some(lie)).expect(
            "replay --from whole",
            false,
            "tick 5 is bad: a quorum certified a seed",
        );
    }
}

#[test]
fn a_hole_or_a_flipped_bit_fails_a_replay_unless_another_source_has_the_tick() {
    let case = Case::new(None);
    case.archive("holed", (1..=20).filter(|&tick| tick != 6));
    case.expect("replay --from holed", false, "tick 6 is missing");

    // The replay that passed just now must not vouch for the archive once it has changed.
    case.expect("replay --from whole", true, &case.hash(20));
    let segment = only_entry(&only_entry(&case.folder.path().join("whole")));
    let mut bytes = fs::read(&segment).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(segment, bytes).unwrap();
    case.expect("replay --from whole", false, "tick 20 is damaged");
    case.expect("replay --from whole --from holed", true, &case.hash(20));
}

#[test]
fn nothing_to_replay_is_not_a_success() {
    let case = Case::new(None);
    case.expect("replay --from nowhere", false, "there is no folder nowhere");
    case.write("other.json", TestCommittee::of(4).founding.to_json());
    case.expect("replay --founding other.json --from whole", false, "no tick of this world");
}

#[test]
fn the_fault_of_a_founding_record_is_said_once() {
    let case = Case::new(None);
    case.write("founding.json", String::new());
    case.expect(
        "verify --from whole",
        false,
        "record: EOF while parsing a value at line 1 column 0\n",
    );
}

#[test]
fn a_slip_in_the_name_of_an_output_destroys_no_key() {
    let case = Case::new(None);
    for name in ["a", "b", "c", "d"] {
        case.expect(&format!("init {name} --dir {name}"), true, "your secret");
    }
    case.write("citizen.json", r#"{"world": "00", "keys": ["a secret"]}"#.into());
    let assemble = "found assemble a/a.card.json b/b.card.json c/c.card.json d/d.card.json \
        --name x --starts 1day --entities 2000 --state-mb 1 --out";
    for (command, own) in [("verify --from whole --save", "tick.json"), (assemble, "draft.json")] {
        for key in ["a/witness.key", "citizen.json"] {
            let read = || fs::read(case.folder.path().join(key)).unwrap();
            let before = read();
            case.expect(&format!("{command} {key}"), false, "holds something else");
            assert_eq!(read(), before);
        }
        for _ in 0..2 {
            case.expect(&format!("{command} {own}"), true, "");
        }
    }
}

#[test]
fn verify_takes_a_certified_tick_and_nothing_else() {
    let case = Case::new(None);
    case.expect("verify --from whole --tick 8 --save 8.json", true, &case.hash(8));
    case.expect("verify 8.json", true, "3 of 4 witnesses");

    let header = case.records[7].certificate.header;
    let mut json = serde_json::to_value(&case.records[7].certificate).unwrap();
    json["state_hash"] = case.hash(9).into();
    case.write("mislabelled.json", json.to_string());
    case.expect("verify mislabelled.json", false, "its state_hash is not");
    json["header"]["tick"] = 9.into();
    case.write("moved.json", json.to_string());
    case.expect("verify moved.json", false, "is not signed by the witnesses");
    let two = case.committee.certificate(header, 0..2);
    case.write("two.json", serde_json::to_string(&two).unwrap());
    case.expect("verify two.json", false, "only 2 signers");

    let fork = case.committee.certificate(Header { scenes: Hash::EMPTY, ..header }, 1..4);
    case.write("fork.json", serde_json::to_string(&fork).unwrap());
    case.expect("verify 8.json fork.json", false, r#""witness-1", "witness-2" signed both"#);
}

#[test]
fn verify_does_not_call_false_what_only_another_game_s_rules_can_read() {
    let params = WorldParams::derive(5, 20, 400, 1);
    let world = first_world(&params);
    let (mut record, keys) = hollowmere_solo::found(4, 0, params, world.roots());
    record.game = "orchard".into();
    let committee = TestCommittee { founding: record.check().unwrap().into(), keys };
    let header = Header { tick: Tick(1), ..committee.founding.first_header() };
    let (certificate, proof) = (committee.certificate(header, 0..3), world.prove_entity(0));
    let case = Case { folder: tempfile::tempdir().unwrap(), committee, records: Vec::new() };
    case.write("founding.json", case.committee.founding.to_json());

    let account = Describer::newest(&Hollowmere, &case.committee.founding).account(&proof.record);
    let mut answer = serde_json::json!({
        "certificate": certificate, "id": 0, "record": { "apples": 3 }, "account": account,
        "page_count": 0, "proof": hex::encode(hollowmere_protocol::encode(&proof)),
    });
    case.write("true.json", answer.to_string());
    case.expect("verify true.json", true, "Its record was NOT checked");
    answer["account"] = 7.into();
    case.write("forged.json", answer.to_string());
    case.expect("verify forged.json", false, "is not the one in its proof");
}

/// A module of this game that describes everything as `true`.
fn module_of(game: &str) -> Vec<u8> {
    let text = format!(
        r#"(module (memory 1) (global (export "inbox") i32 (i32.const 1024))
            (data (i32.const 0) "\10\00\00\00\{:02x}\00\00\00\01\00\00\00\00\00\00\00\{:02x}{game}")
            (data (i32.const 64) "\50\00\00\00\04\00\00\00") (data (i32.const 80) "true")
            (func (export "run") (param i32) (result i32) (select (i32.const 64) (i32.const 0) (local.get 0))))"#,
        game.len() + 1,
        game.len()
    );
    wat::parse_str(text).unwrap()
}

#[test]
fn verify_checks_words_by_the_module_that_it_is_given() {
    for game in ["orchard", "hollowmere"] {
        let params = WorldParams::derive(5, 20, 400, 1);
        let world = first_world(&params);
        let (mut record, keys) = hollowmere_solo::found(4, 0, params, world.roots());
        record.game = game.into();
        let committee = TestCommittee { founding: record.check().unwrap().into(), keys };
        let header = Header { tick: Tick(1), ..committee.founding.first_header() };
        let (certificate, proof) = (committee.certificate(header, 0..3), world.prove_entity(0));
        let case = Case { folder: tempfile::tempdir().unwrap(), committee, records: Vec::new() };
        case.write("founding.json", case.committee.founding.to_json());
        fs::write(case.folder.path().join("new.wasm"), module_of(game)).unwrap();
        fs::write(case.folder.path().join("chess.wasm"), module_of("chess")).unwrap();

        let account =
            Describer::newest(&Hollowmere, &case.committee.founding).account(&proof.record);
        for (words, says) in [(true, "is the proved one"), (false, "is not what that module reads")]
        {
            let answer = serde_json::json!({
                "certificate": certificate, "id": 0, "record": words, "account": account,
                "page_count": 0, "proof": hex::encode(hollowmere_protocol::encode(&proof)),
            });
            case.write("answer.json", answer.to_string());
            case.expect("verify answer.json --module new.wasm", words, says);
            case.expect("verify answer.json", game == "orchard", "name their --module");
        }
        case.expect("verify answer.json --module chess.wasm", false, "not for this world");
    }
}

#[test]
fn evidence_convicts_only_the_witness_that_signed_twice() {
    let case = Case::new(None);
    let TestCommittee { founding, keys } = &case.committee;
    let sign = |witness: usize, tick, byte| {
        Attestation::sign(founding, &keys[witness], tick, Hash([byte; 32]))
    };
    for (witness, second, holds) in [
        (2, sign(2, Tick(5), 2), true),
        (2, sign(2, Tick(5), 1), false),
        (2, sign(2, Tick(6), 2), false),
        (2, sign(1, Tick(5), 2), false),
        (9, sign(2, Tick(5), 2), false),
    ] {
        let conflict = Conflict { witness, first: sign(2, Tick(5), 1), second };
        case.write("evidence.json", serde_json::to_string(&conflict).unwrap());
        case.expect("verify evidence.json", holds, if holds { "witness-2" } else { "are not" });
    }

    // Any cheat can make evidence against itself, and put it into a false answer.
    let (first, second) = (sign(2, Tick(5), 1), sign(2, Tick(5), 2));
    let mut answer = serde_json::to_value(Conflict { witness: 2, first, second }).unwrap();
    answer["record"] = "forged".into();
    case.write("answer.json", answer.to_string());
    case.expect("verify answer.json", false, "cannot check");
}

#[test]
fn an_archive_proves_later_epochs_and_a_replay_needs_no_chain_but_the_state_s() {
    let case = Case::with(205, Some(1), None);
    case.expect("verify --from whole --save 205.json", true, "of epoch 1");
    fs::write(only_entry(&case.folder.path().join("whole/handovers")), "rot").unwrap();
    case.expect("verify --from whole", false, "no known hand-over");
    case.expect("verify 205.json", true, &case.hash(205));
    case.expect("replay --from whole", true, &case.hash(205));
}

#[test]
fn a_tick_of_an_unknown_epoch_is_not_called_false() {
    let case = Case::with(205, Some(1), None);
    fs::remove_dir_all(case.folder.path().join("whole/handovers")).unwrap();
    case.expect("verify --from whole", false, "cannot be checked");
}

#[test]
fn an_empty_name_for_the_cache_does_not_mean_the_current_folder() {
    let (case, home) = (Case::new(None), tempfile::tempdir().unwrap());
    let mut replay = Command::new(env!("CARGO_BIN_EXE_hollowmere"));
    replay.args(["replay", "--from", "whole"]).current_dir(&case.folder);
    assert!(replay.env("XDG_CACHE_HOME", "").env("HOME", home.path()).status().unwrap().success());
    assert!(!case.folder.path().join("hollowmere").exists());
    assert!(home.path().join(".cache/hollowmere").exists());
}

#[test]
fn verify_passes_no_hand_over_that_says_something_else_than_its_proof() {
    let case = Case::with(205, Some(1), None);
    case.expect("verify --from whole --save 205.json", true, "of epoch 1");
    let saved = fs::read(case.folder.path().join("205.json")).unwrap();
    let mut saved: serde_json::Value = serde_json::from_slice(&saved).unwrap();
    saved["handovers"][0]["url"] = "http://cheat.example".into();
    case.write("forged.json", saved.to_string());
    case.write("chain.json", saved["handovers"].to_string());
    case.expect("verify forged.json", false, "what its proof says");
    case.expect("verify 205.json --handovers chain.json", false, "what its proof says");
}

#[test]
fn a_second_chain_stops_verify_and_replay() {
    let rival = Case::with(205, Some(2), None);
    rival.expect("verify --from whole --save 205.json", true, "is certified");
    let (saved, chain) = (rival.folder.path().join("205.json"), rival.folder.path().join("whole"));
    let two_chains = "two different hand-overs to epoch 1";
    let case = Case::with(205, Some(1), None);
    case.expect("verify --from whole --save 205.json", true, "is certified");
    case.expect(&format!("verify 205.json {}", saved.display()), false, two_chains);
    case.expect(&format!("replay --from whole --from {}", chain.display()), false, two_chains);

    // Each of these archives has ticks that pass under the rival's chain, and states that differ from it.
    let forged = only_entry(&chain.join("handovers"));
    for case in [case, Case::with(201, None, Some(Lie::Epoch(Tick(201))))] {
        let folder = case.folder.path().join("whole/handovers");
        fs::create_dir_all(&folder).unwrap();
        fs::copy(&forged, folder.join(forged.file_name().unwrap())).unwrap();
        case.expect("replay --from whole", false, two_chains);
    }
}

#[test]
fn rescued_inputs_take_a_replay_past_destroyed_records_if_the_next_tick_proves_them() {
    let case = Case::new(None);
    case.archive("holed", (1..=7).chain(10..=20));
    case.rescue("holed", 8, &case.records[7].inputs);
    case.expect("replay --from holed", false, "tick 9 is missing");

    // Every signature is true, but an action is left out.
    let fewer = Inputs::new(case.records[8].inputs[1..].to_vec());
    case.rescue("holed", 9, &fewer.with_seed(Some(case.committee.tick_seed(0, Tick(9)))));
    case.expect("replay --from holed --work kept", false, "inputs of ticks 8 to 9 are bad");
    case.rescue("other", 9, &case.records[8].inputs);
    case.expect("replay --from holed --from other --work kept", true, &case.hash(20));
    case.expect("replay --from holed --from other", true, "Ticks 8 to 9 have no record");
    case.expect("replay --from holed --from other --to 9", false, "replay to tick 10");
}

#[test]
fn ticks_that_old_builds_certified_without_the_switch_of_counting_replay() {
    for last_old in [8, 9, 10] {
        let case = Case::new(Some(Lie::Upgraded(Tick(last_old))));
        case.expect("replay --from whole", true, &case.hash(20));
        case.archive("holed", (1..=7).chain(10..=20));
        for tick in [8, 9] {
            case.rescue("holed", tick, &case.records[tick - 1].inputs);
        }
        case.expect("replay --from holed", true, &case.hash(20));
    }
}

#[test]
fn a_log_that_cannot_be_looked_into_is_not_an_empty_archive() {
    let case = Case::new(None);
    fs::create_dir(case.folder.path().join("log")).unwrap();
    std::os::unix::fs::symlink("files", case.folder.path().join("log/files")).unwrap();
    case.expect("replay --from whole --from log", false, "cannot read log");
}

#[test]
fn a_replay_from_one_seats_archive_ends_with_its_last_whole_tick() {
    let vectors = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/fragments");
    let founding = hollowmere::files::read_founding(&vectors.join("founding.json")).unwrap().into();
    let (all, one) = (vectors.join("16-seats"), tempfile::tempdir().unwrap());
    let open = |path: &Path| {
        hollowmere::replay::Source::open(&founding, &[path.to_str().unwrap()]).unwrap()
    };
    let archive = Archive::folder(one.path()).unwrap();
    let (mut source, mut writer) = (open(&all), archive.write(&founding));
    for tick in Tick(1).through(Tick(5)) {
        block_on(writer.push(&source.get(tick).unwrap())).unwrap();
    }
    block_on(writer.finish()).unwrap();
    let end_with_fragments = |prefix: &str| {
        for chapter in fs::read_dir(all.join("fragments")).unwrap() {
            for file in fs::read_dir(chapter.unwrap().path()).unwrap().map(Result::unwrap) {
                let name = file.file_name().into_string().unwrap();
                let copy = one.path().join(file.path().strip_prefix(&all).unwrap());
                if name.starts_with(prefix) || !name.ends_with(".fragment") {
                    fs::create_dir_all(copy.parent().unwrap()).unwrap();
                    fs::write(copy, fs::read(file.path()).unwrap()).unwrap();
                }
            }
        }
        open(one.path()).newest_in_reach()
    };
    assert!(source.newest() > Tick(5));
    assert_eq!(["4-12-", "4-"].map(end_with_fragments), [Tick(5), source.newest()]);
}

#[test]
fn a_source_that_is_silent_is_not_called_a_wrong_one() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let replay = format!("replay --from http://{}", silent.local_addr().unwrap());
    Case::new(None).expect(&replay, false, "it may be busy, so try again");
}
