//! A witness's one disk is late twice, and the first time has left folders on the bare mount point.

use std::fs;

use hollowmere_witness::reopening::{Draft, Step, Veto};

use crate::{
    CITIZENS,
    passing::shell,
    players::Players,
    reopening::{agreed, approve, halt, step},
    stop,
    world::{WITNESSES, World, until},
};

/// Until witness 0 signs, and has noted beside its key that it uses these folders.
async fn takes_part(world: &World) {
    world.recovers(0).await;
    let is_noted = async || {
        let note = world.key_note(0, "tag")?;
        let name = format!("/tag-{}.", fs::read_to_string(note).ok()?.trim_end());
        world.nodes[0].files("state").into_iter().find(|it| it.to_string_lossy().contains(&name))
    };
    until("the tag", is_noted).await;
}

async fn stop_all(world: &World) {
    for id in WITNESSES {
        until("a stop", async || step(world, id, "stop", &[]).ok()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_uncounted_reopening_waits_for_a_disk_whose_mount_point_was_once_used() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    takes_part(&world).await;
    for change in ["mv data disk", "mv data beneath; mv disk data"] {
        world.kill(0);
        shell(&world, 0, change);
        world.start(0);
        takes_part(&world).await;
    }
    let before = Players::start(&world.founding, world.urls(WITNESSES), 0..8).finish().await;
    let last = halt(&mut world).await;

    world.cut_the_power();
    shell(&world, 0, "mv data disk; mv beneath data");
    (1..4).for_each(|id| shell(&world, id, "rm -r data"));
    WITNESSES.for_each(|id| world.start(id));
    stop_all(&world).await;
    let verdict = async || match world.nodes[0].report().await?.reopening.step {
        Step::Approve => panic!("the witness would sign a base without its newest ticks"),
        step => matches!(step, Step::Vetoed(Veto::Missing(_))).then_some(()),
    };
    until("the veto", verdict).await;

    world.kill(0);
    shell(&world, 0, "mv data beneath; mv disk data");
    world.start(0);
    stop_all(&world).await;
    let has_all = |it: &Draft| it.base >= before.last_tick() && it.holes.is_empty();
    let draft = agreed(&world, &[0, 1, 2, 3], has_all).await;
    approve(&world, "approve-uncounted", &draft);
    last.assert_is_kept(&world.nodes[0].url).await;
    stop(&mut world, draft.base, WITNESSES).await;
    WITNESSES.for_each(|id| before.holds_against_disk_of(&world, id));
}
