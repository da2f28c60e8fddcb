//! How soon a halt before destroyed records ends. `disks/passing.rs` plays the same on real processes,
//! where the time would depend on the machine.

use commonware_runtime::{Clock, Runner, deterministic};
use hollowmere_protocol::{Founding, encode};
use hollowmere_state::{Opened, Store, Threads};
use tracing::Span;

use super::*;
use crate::{
    bots::Plan,
    sim::{Setup, drive::File, play::FOUNDED_MS, time},
    trial::world,
    workload::Workload,
};

const OVERDUE_TICKS: u64 = 800;
const LOOK: Duration = Duration::from_millis(50);
const RECOVERY_MS: u64 = 20_000;

/// Four witnesses catch up with the clock, are killed, suffer `damage`, and start again.
/// `damage` is told the tick of the oldest state, and the tick that is due.
fn assert_recovers(seed: u64, damage: fn(&Founding, &[Machine], Tick, Tick), missing: Option<u64>) {
    let workload = format!(
        "name = 'destroyed'
        seed = {seed}
        world = {{ witnesses = 4, citizens = 100, entities = 800, state_mb = 0, rules = 'native' }}
        network = {{ round_trip_ms = 2 }}
        phase = [{{ for_s = 1, online = 1, actions_per_s = 1, mix = {{ move = 1 }} }}]"
    );
    let (workload, setup): (Workload, _) = (workload.parse().unwrap(), Setup::default());
    let disk = |drive| Life::new(Arc::new(drive), setup.into(), 0, Span::none());
    let (first, params) = (disk(Drive::default()), world::params(&workload).unwrap());
    let roots = hollowmere_testing::found(&params, Some(first.clone()), &Threads::ONE).unwrap();
    let founding = Arc::new(world::founding(&workload, roots, FOUNDED_MS).unwrap());
    let start_ms = founding.boundary_ms(Tick(OVERDUE_TICKS));
    let plan = Arc::new(Plan::new(workload.clone(), founding.clone(), start_ms));

    let config = deterministic::Config::new().with_seed(seed).with_start_time(time(start_ms));
    deterministic::Runner::new(config).start(async |context| {
        let stage = Stage::new(&context, plan, setup, None);
        let mut machines =
            Vec::from_iter(founding.committees.founders().witness_ids().map(|witness| {
                let mut drive = first.drive.copy();
                drive.found_log(&world::key(&workload, witness.into()));
                Machine::new(&stage, witness, witness.into(), drive)
            }));
        let due = || founding.tick_at_ms(now_ms(&context));
        let run = async |machines: &mut [Machine], missing: Option<u64>| {
            let (due, began_ms) = (due(), now_ms(&context));
            machines.iter_mut().for_each(|machine| machine.tend(&context, &stage));
            let has_recovered = |machine: &Machine| {
                let handle = &machine.running.as_ref().unwrap().handle;
                let status = handle.status();
                let lacked = handle.history_status().and_then(|it| it.missing_ticks);
                status.phase == PhaseLabel::Signing
                    && status.attested > due
                    && (missing.is_none() || lacked == missing)
            };
            while !machines.iter().all(has_recovered) {
                assert!(now_ms(&context) < began_ms + 10 * RECOVERY_MS, "seed {seed}: a halt");
                context.sleep(LOOK).await;
            }
            now_ms(&context) - began_ms
        };
        run(&mut machines, None).await;
        let state_tick = |machine: &Machine| {
            let opened = Store::open(disk(machine.drive.copy()), &founding, &Threads::ONE);
            let Opened::Whole(state) = opened.unwrap().1 else { panic!("no whole state") };
            state.tick()
        };
        let oldest = |machines: &[Machine]| machines.iter().map(state_tick).min().unwrap();
        // A witness may pass a much older record anyway.
        while oldest(&machines) + 100 <= due() {
            context.sleep(Duration::from_secs(1)).await;
        }
        machines.iter_mut().for_each(|machine| machine.kill(&stage));
        let oldest = oldest(&machines);
        damage(&founding, &machines, oldest, due());
        let took_ms = run(&mut machines, missing).await;
        assert!(took_ms <= RECOVERY_MS, "seed {seed}: {took_ms} ms");
    });
}

/// No segment is full yet, so only the logs have it.
fn destroy_record(founding: &Founding, machines: &[Machine], tick: Tick) {
    let header_start = encode(&(founding.id(), tick));
    for machine in machines {
        for file in machine.drive.log.lock()["history"].values() {
            let File { now, synced } = &mut *file.lock();
            let mut bytes = vec![0; now.length() as usize];
            now.read(0, &mut bytes).unwrap();
            let windows = bytes.windows(header_start.len()).enumerate();
            for (at, _) in windows.filter(|(_, window)| *window == header_start) {
                now.write(at as u64, &[bytes[at] ^ 1]);
            }
            *synced = now.clone();
        }
    }
}

#[test]
fn a_halt_ends_in_20_s_although_every_copy_of_a_recent_record_is_damaged() {
    let damage = |founding: &Founding, machines: &[Machine], oldest, _| {
        destroy_record(founding, machines, oldest);
        machines[2..].iter().for_each(|machine| machine.drive.state.lock().clear());
    };
    (0..2).for_each(|seed| assert_recovers(seed, damage, Some(1)));
}

#[test]
fn a_halt_ends_in_20_s_although_every_state_is_beyond_the_last_sound_record() {
    let damage = |founding: &Founding, machines: &[Machine], oldest: Tick, due| {
        oldest.through(due).for_each(|tick| destroy_record(founding, machines, tick));
    };
    (0..2).for_each(|seed| assert_recovers(seed, damage, None));
}
