//! `replay --export`, read back with the Parquet library's own reader.

use crate::{Case, Lie};
use hollowmere_protocol::{Tick, encode};
use parquet::{
    file::reader::SerializedFileReader,
    record::{Row, RowAccessor},
};
use std::{collections::BTreeMap, fs, path::PathBuf};

fn table(case: &Case, path: &str) -> Vec<Row> {
    let files = fs::read_dir(case.folder.path().join(path)).unwrap().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(files.filter(|path| path.extension().is_some()));
    files.sort();
    let rows = files.iter().flat_map(|path| SerializedFileReader::try_from(&**path).unwrap());
    rows.map(Result::unwrap).collect()
}

fn tables(case: &Case, folder: &str) -> [Vec<Row>; 3] {
    ["ticks", "actions", "entities"].map(|name| table(case, &format!("{folder}/{name}")))
}

#[test]
fn an_export_has_every_tick_action_and_change_once_however_it_was_made() {
    let case = Case::new(None);
    case.expect("replay --from whole --export once", true, &case.hash(20));
    let [ticks, actions, entities] = tables(&case, "once");
    assert_eq!([ticks.len(), actions.len(), entities.len()], [21, 100, 400 + 100]);
    assert_eq!(*ticks[20].get_string(3).unwrap(), case.hash(20));
    let (last, action) = (&actions[99], &case.records[19].inputs[4]);
    assert_eq!([0, 2].map(|column| last.get_long(column).unwrap()), [20, 4]);
    assert_eq!(*last.get_string(5).unwrap(), action.id().to_string());
    assert_eq!(last.get_string(3).unwrap(), r#"{"say":{"text":"tick 20"}}"#);
    assert_eq!(last.get_bytes(8).unwrap().data(), &action.verb[..]);
    assert!(entities[499].get_string(5).unwrap().contains("\"tick 20\""));

    case.expect("replay --from whole --to 7 --work kept --export steps", true, "Replayed 7");
    // As if a run had been killed between naming two tables' files.
    let actions = case.folder.path().join("steps/actions");
    fs::copy(actions.join("000000000000.parquet"), actions.join("000000000008.parquet")).unwrap();
    case.expect("replay --from whole --to 12 --work kept --export steps", true, "Replayed 5");
    case.expect("replay --from whole --work kept --export other", false, "other lacks tick 0");
    for _ in 0..2 {
        case.expect("replay --from whole --export steps", true, "Replayed 20");
        assert_eq!(tables(&case, "steps"), tables(&case, "once"));
    }

    case.archive("holed", (1..=7).chain(9..=20));
    let inputs = case.folder.path().join("holed/inputs");
    let name = format!("000000000008.{:.8}.inputs", case.committee.founding.id());
    fs::create_dir(&inputs).unwrap();
    fs::write(inputs.join(name), encode(&case.records[7].inputs)).unwrap();
    case.expect("replay --from holed --export rescued", true, &case.hash(20));
    assert_eq!(tables(&case, "rescued"), tables(&case, "once"));

    case.write("once/world.txt", "another\n".into());
    case.expect("replay --from whole --export once", false, "the export of another world");
}

#[test]
fn no_row_is_repeated_after_a_kill_that_let_only_some_of_the_newest_files_grow() {
    let case = Case::new(None);
    case.expect("replay --from whole --export once", true, "Replayed 20");
    case.expect("replay --from whole --to 12 --export grown", true, "Replayed 12");
    case.expect("replay --from whole --to 7 --export out", true, "Replayed 7");
    let file = |folder| case.folder.path().join(format!("{folder}/actions/{:012}.parquet", 0));
    fs::copy(file("grown"), file("out")).unwrap();
    for to in [9, 10, 20] {
        case.expect(&format!("replay --from whole --to {to} --export out"), true, "Replayed");
    }
    assert_eq!(tables(&case, "out"), tables(&case, "once"));
    case.expect("replay --from whole --export out --follow", false, "needs a witness's or a");
}

#[test]
fn a_following_export_waits_for_a_source_that_is_away_at_its_start() {
    use std::io::{BufRead, BufReader};
    let case = Case::new(None);
    let away = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", away.local_addr().unwrap());
    let mut export = std::process::Command::new(env!("CARGO_BIN_EXE_hollowmere"))
        .args(["replay", "--from", &url, "--work", "kept", "--export", "out", "--follow"])
        .current_dir(case.folder.path())
        .stderr(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    std::thread::spawn(move || away.incoming().for_each(drop));
    let said = BufReader::new(export.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    let _ = (export.kill(), export.wait());
    assert!(said.starts_with("Waiting: "), "{said}");
}

/// A copy of a running export reads one table after the other.
#[test]
fn an_export_that_goes_on_from_a_copy_fills_the_tables_that_were_copied_first() {
    let case = Case::new(None);
    case.expect("replay --from whole --export once", true, "Replayed 20");
    for (table, to) in [("actions", 3), ("entities", 7)] {
        case.expect(&format!("replay --from whole --to {to} --export {table}"), true, "Replayed");
    }
    for to in [10, 12] {
        case.expect(&format!("replay --from whole --to {to} --work kept --export out"), true, "");
    }
    for table in ["actions", "entities"] {
        let [early, copy] = [table, "out"].map(|it| case.folder.path().join(it).join(table));
        fs::remove_dir_all(&copy).unwrap();
        fs::rename(early, copy).unwrap();
    }
    case.expect("replay --from whole --work kept --export out", false, "out lacks tick 4");
    for to in [5, 11, 15, 20] {
        case.expect(&format!("replay --from whole --to {to} --export out"), true, "Replayed");
    }
    assert_eq!(tables(&case, "out"), tables(&case, "once"));

    fs::remove_dir_all(case.folder.path().join("out/actions")).unwrap();
    case.expect("replay --from whole --export out", true, "`actions` lacks the ticks 0 to 20");
}

/// Hides from every file where it ends, as release 0.2.0 wrote them.
fn make_old(case: &Case) {
    for (path, mut bytes) in files(case) {
        if let Some(at) = bytes.windows(9).position(|it| it == b"last_tick") {
            bytes[at] = b'_';
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn so_does_one_that_goes_on_from_a_copy_whose_files_do_not_say_where_they_end() {
    for table in ["actions", "entities"] {
        let case = Case::new(None);
        case.expect("replay --from whole --export once", true, "Replayed 20");
        case.expect("replay --from whole --to 3 --export early", true, "Replayed");
        case.expect("replay --from whole --to 12 --work kept --export out", true, "");
        let [early, copy] = ["early", "out"].map(|it| case.folder.path().join(it).join(table));
        fs::remove_dir_all(&copy).unwrap();
        fs::rename(early, copy).unwrap();
        make_old(&case);
        case.expect("replay --from whole --work kept --export out", false, "out lacks tick 4");
        case.expect("replay --from whole --export out", true, "Replayed");
        assert_eq!(tables(&case, "out"), tables(&case, "once"));
    }
}

#[test]
fn an_old_export_that_ended_in_ticks_without_actions_goes_on_from_its_work() {
    let case = Case::new(Some(Lie::Silence(Tick(9), Tick(12))));
    case.expect("replay --from whole --export once", true, "Replayed 20");
    case.expect("replay --from whole --to 12 --work kept --export out", true, "");
    make_old(&case);
    case.expect(
        "replay --from whole --work kept --export out",
        true,
        "ticks 9 to 12, which had no",
    );
    assert_eq!(tables(&case, "out"), tables(&case, "once"));
}

#[test]
fn so_does_one_whose_last_actions_were_those_of_seats() {
    let case = Case::with(20, Some(9), Some(Lie::Silence(Tick(1), Tick(3))));
    case.expect("replay --from whole --export once", true, "Replayed 20");
    case.expect("replay --from whole --to 3 --work kept --export out", true, "");
    make_old(&case);
    let go_on = "replay --from whole --work kept --export out";
    // Only `actions` shows whose they were.
    let [actions, away] = ["out/actions", "away"].map(|it| case.folder.path().join(it));
    fs::rename(&actions, &away).unwrap();
    case.expect(go_on, false, "out lacks tick 1");
    fs::rename(&away, &actions).unwrap();
    case.expect(go_on, true, "ticks 1 to 3, which had no");
    assert_eq!(tables(&case, "out"), tables(&case, "once"));
}

#[test]
fn an_export_ends_before_the_first_bad_tick() {
    for lie in [Lie::State(Tick(9)), Lie::Signature(Tick(9))] {
        let case = Case::new(Some(lie));
        case.expect("replay --from whole --export out", false, "tick 9 is bad");
        assert_eq!(
            tables(&case, "out").map(|rows| rows.last().unwrap().get_long(0).unwrap()),
            [8; 3]
        );
    }
}

/// Every file of the export in `out`, with its bytes.
fn files(case: &Case) -> BTreeMap<PathBuf, Vec<u8>> {
    let out = case.folder.path().join("out");
    let tables = ["ticks", "actions", "entities"].map(|it| fs::read_dir(out.join(it)).unwrap());
    let paths = tables.into_iter().flatten().map(|it| it.unwrap().path());
    paths.chain([out.join("world.txt")]).map(|it| (it.clone(), fs::read(it).unwrap())).collect()
}

#[test]
fn an_export_loses_no_file_when_others_were_moved_away() {
    let case = Case::new(None);
    let export = |to| format!("replay --from whole --work kept --export out --to {to}");
    let remove = |table, first: u64| {
        fs::remove_file(case.folder.path().join(format!("out/{table}/{first:012}.parquet")))
            .unwrap();
    };
    [4, 8, 12].into_iter().for_each(|to| case.expect(&export(to), true, "Replayed 4"));
    ["ticks", "actions", "entities"].into_iter().for_each(|table| remove(table, 0));
    let before = files(&case);
    case.expect(&export(16), true, "lacks the ticks 0 to 4");
    let after = files(&case);
    assert!(before.iter().all(|(path, bytes)| after.get(path) == Some(bytes)));
    let ticks = table(&case, "out/ticks").into_iter().map(|row| row.get_long(0).unwrap());
    assert_eq!(Vec::from_iter(ticks), Vec::from_iter(5..=16));

    // No kill leaves a table two files ahead of `ticks`.
    [9, 13].into_iter().for_each(|first| remove("ticks", first));
    let before = files(&case);
    case.expect("replay --from whole --export out", false, "000000000013.parquet");
    assert_eq!(files(&case), before);

    remove("ticks", 5);
    case.write("out/world.txt", "another\n".into());
    let before = files(&case);
    case.expect("replay --from whole --export out", false, "the export of another world");
    assert_eq!(files(&case), before);
}

#[test]
fn a_replay_keeps_no_state_that_is_ahead_of_its_export() {
    let case = Case::new(None);
    let obstacle = case.folder.path().join("out/ticks/.unfinished");
    fs::create_dir_all(&obstacle).unwrap();
    case.expect("replay --from whole --work kept --export out", false, "cannot export");
    fs::remove_dir(obstacle).unwrap();
    case.expect("replay --from whole --work kept --export out", true, &case.hash(20));
    assert_eq!(tables(&case, "out").map(|rows| rows.len()), [21, 100, 500]);
}

#[test]
fn a_replay_deletes_no_other_file_in_the_place_of_its_state() {
    let case = Case::new(None);
    case.archive("replayed/archive", 1..=20);
    case.expect("replay --from whole --work .", true, &case.hash(20));
    case.expect("replay --from replayed/archive", true, &case.hash(20));
}

#[test]
fn a_replay_deletes_no_export_or_source_in_the_place_of_its_state() {
    let case = Case::new(None);
    case.expect("replay --from whole --export out", true, "Replayed 20");
    let [out, replayed] = ["out", "replayed"].map(|it| case.folder.path().join(it));
    let before = files(&case);
    fs::rename(&out, &replayed).unwrap();
    case.expect("replay --from whole --work . --export replayed", false, "another --work");
    fs::rename(&replayed, &out).unwrap();
    assert_eq!(files(&case), before);
    case.archive("replayed/archive", 1..=20);
    case.expect("replay --from replayed/archive --work .", false, "another --work");
    case.expect("replay --from replayed/archive", true, &case.hash(20));
}
