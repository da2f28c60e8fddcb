//! A replay of ticks that nondeterministic rules got certified.

use futures::executor::block_on;
use hollowmere::replay::{Replay, Source};
use hollowmere_history::Archive;
use hollowmere_protocol::{Inputs, Tick, TickRecord, WorldParams};
use hollowmere_state::{Execute, Executor, Threads};
use hollowmere_testing::{Draw, Fickle, TestCommittee, first_world};
use tempfile::TempDir;

const LAST: Tick = Tick(60);

/// In each tick six citizens act, and only the action of citizen 3 is `draw`.
fn replay(draw: Draw, is_last_false: bool) -> (Replay, anyhow::Result<()>, TempDir) {
    let params = WorldParams::derive(5, 20, 400, 1);
    let mut world = first_world(&params);
    let committee = TestCommittee::new(4, 0, params, world.roots());
    let (founding, home) = (&committee.founding, tempfile::tempdir().unwrap());
    let executor = Executor::new(founding.clone(), &Fickle, Threads::ONE);
    let folder = home.path().join("archive");
    let archive = Archive::folder(&folder).unwrap();
    let (mut writer, mut header) = (archive.write(founding), founding.first_header());
    for tick in Tick(1).through(LAST) {
        let act = |citizen| match citizen {
            3 => Fickle::draw(founding, citizen, tick, draw),
            _ => Fickle::say(founding, citizen, tick),
        };
        let seed = Some(committee.tick_seed(0, tick));
        let inputs = Inputs::new((0..6).map(act).collect()).with_seed(seed);
        let executed = executor.execute(&world, &header, &inputs).unwrap();
        (world, header) = (executed.world, executed.header);
        header.entities.0[0] ^= u8::from(is_last_false && tick == LAST);
        let certificate = committee.certificate(header, 0..3);
        block_on(writer.push(&TickRecord::new(certificate, inputs, &executed.receipts))).unwrap();
    }
    block_on(writer.finish()).unwrap();

    let mut source = Source::open(founding, &[folder.display().to_string()]).unwrap();
    let work = home.path().join("work");
    let mut replay = Replay::open(founding, &Fickle, &work, &Threads::ONE, |_, _| ()).unwrap();
    let result = replay.run(&mut source, LAST, |_, _| ());
    (replay, result, home)
}

#[test]
fn a_replay_gets_past_coin_tosses_and_names_their_action_and_field() {
    for is_settled in [false, true] {
        let (replay, result, _home) = replay(Draw { choices: 2, is_settled }, false);
        result.unwrap();
        assert_eq!(replay.certified().tick(), LAST);
        assert!(!replay.unstable().explained.is_empty());
        for instability in &replay.unstable().explained {
            let (action, field) = (instability.action.as_ref().unwrap(), &instability.fields[0]);
            assert_eq!((action.citizen, action.sequence), (3, instability.tick.0));
            assert_eq!((field.entity, &*field.field), (Some(Fickle::PRIZE), "record.prize"));
        }
    }
}

#[test]
fn no_number_of_tries_lets_a_false_hash_pass() {
    let (replay, result, _home) = replay(Draw::of(2), true);
    let error = result.unwrap_err().to_string();
    assert!(error.contains("tick 60 is bad") && error.contains("not deterministic"), "{error}");
    assert_eq!(replay.certified().tick(), Tick(59));
}
