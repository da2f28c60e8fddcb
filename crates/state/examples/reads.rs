//! `PAGE_READS=direct|advised|cached reads FOLDER TICKS EMPTY_CACHE_TICKS`, in a tenth of the brief's world.
use hollowmere_protocol::WorldParams;
use hollowmere_state::*;
use hollowmere_testing::{Load, TestCommittee, Town, Traffic};
use rustix::{fs, time};
use std::{sync::Arc, time::Instant};

fn main() {
    let argument = |place| std::env::args().nth(place).unwrap();
    let [ticks, empty_ticks] = [2, 3].map(|place| argument(place).parse::<u32>().unwrap());
    let disk = Arc::new(Folder::open(argument(1)).unwrap());
    let params = WorldParams::derive(1, 40_000, 300_000, 2_000);
    let _ = hollowmere_testing::found(&params, Some(disk.clone()), &Threads::new(3));
    let opened = Store::open(disk, &TestCommittee::of(4).founding, &Threads::ONE).unwrap();
    let mut town = Town::new(4, &params, opened.1.world().clone());
    town.traffic = Traffic::new(&town.world, &params, Load::uneven(4_000, 1_800), 1);
    let processor = || {
        let now = time::clock_gettime(time::ClockId::ThreadCPUTime);
        now.tv_sec as f64 + now.tv_nsec as f64 / 1e9
    };
    let read_bytes = || {
        let text = std::fs::read_to_string("/proc/self/io").unwrap();
        text.lines().find_map(|it| it.strip_prefix("read_bytes: ")).unwrap().parse::<f64>().unwrap()
    };
    let (mut busy, mut wall, mut executing, before) = (0.0, 0.0, 0.0, read_bytes());
    for tick in 0..ticks {
        if tick % empty_ticks == 0 {
            let file = std::fs::File::open(argument(1) + "/pages").unwrap();
            fs::fadvise(file, 0, None, fs::Advice::DontNeed).unwrap();
        }
        if tick % 8 == 0 {
            // In a full world, warm pages last about as long.
            let founding = town.committee.founding.clone();
            town.executor = Executor::new(founding, &hollowmere_rules::Hollowmere, Threads::ONE);
        }
        let inputs = town.traffic.inputs(&town.world, town.header.tick + 1);
        let started = (processor(), Instant::now());
        inputs.chunks(600).for_each(|batch| town.executor.prefetch(&town.world, batch));
        let read = processor();
        (busy, wall) = (busy + read - started.0, wall + started.1.elapsed().as_secs_f64());
        let executed = town.executor.execute(&town.world, &town.header, &inputs).unwrap();
        executing += processor() - read;
        town.traffic.handle_executed(&executed);
        (town.world, town.header) = (executed.world, executed.header);
    }
    let actions = f64::from(ticks) * 1_800.0;
    let [busy, wall, executing] = [busy, wall, executing].map(|it| it * 1e9 / actions);
    let bytes = (read_bytes() - before) / actions;
    println!(
        "an action: {busy:.0} ns busy, {wall:.0} ns in all, {bytes:.0} bytes; {executing:.0} ns executing"
    );
}
