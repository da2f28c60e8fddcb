//! A quorum changes the cap on a tick's work while the world runs.

use crate::{
    players::Players,
    world::{WITNESSES, World, until},
};

/// Beyond the notice, for three votes to be cast on a busy machine.
const AHEAD_TICKS: u64 = 50;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_of_four_double_the_cap_and_a_wiped_witness_learns_it() {
    let mut world = World::found(100, 200, 0);
    world.start_all().await;
    let players = Players::start(&world.founding, world.urls(WITNESSES), 0..8);
    let usual = world.founding.tick_work as usize;
    let first_tick = until("a tick", async || world.nodes[0].shown().await).await + AHEAD_TICKS;
    // Machines that have timed only light ticks vouch for half of the world's cap.
    let flags = [format!("--tick-work={}", 4 * usual), format!("--first-tick={first_tick}")];
    tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            for id in 0..3 {
                let (world, flags) = (&world, &flags);
                scope.spawn(move || {
                    world.run(id, &["amend", "--key=witness.key", &flags[0], &flags[1]])
                });
            }
        })
    });
    world.wipe(3);
    world.start(3);

    for id in WITNESSES {
        let is_doubled = async || {
            let report = world.nodes[id].report().await?;
            let cap = report.status.work?.cap;
            // The status names the cap of the tick after the last that is ordered.
            assert!(cap <= usual || report.status.ordered + 1 >= first_tick, "it came early");
            (cap == 2 * usual && report.tick_work as usize == 2 * cap).then_some(())
        };
        until("the new cap", is_doubled).await;
    }
    let diary = players.finish().await;
    assert_eq!(diary.applied_count(), diary.fates.len());
}
