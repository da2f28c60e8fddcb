//! An audit can begin at a certified state that a running witness has archived.

use hollowmere_protocol::Tick;

use crate::{
    CITIZENS, edit,
    players::Players,
    world::{FOLLOWER, WITNESSES, World, until},
};

const PERIOD: u64 = 10;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replay_starts_at_an_archived_state_and_at_no_false_one() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.environment.push(("HOLLOWMERE_STATE_EVERY_TICKS".into(), PERIOD.to_string()));
    world.start_all().await;
    let players = Players::start(&world.founding, world.urls(WITNESSES), 0..8);
    let states_of = |id: usize| {
        let heads = world.nodes[id].files("archive").into_iter().filter(|it| it.ends_with("head"));
        heads.map(move |head| {
            let tick: Tick =
                head.parent().unwrap().file_stem().unwrap().to_str().unwrap().parse().unwrap();
            (tick, id, head.with_file_name("00000000.part"))
        })
    };
    let states =
        async || Some(Vec::from_iter(WITNESSES.flat_map(states_of))).filter(|it| it.len() >= 2);
    let mut states = until("two states", states).await;
    states.sort();
    let [.., (earlier, other_id, _), (tick, id, ref part)] = states[..] else { unreachable!() };
    assert!(earlier.0 / PERIOD < tick.0 / PERIOD && other_id != id, "the seats take turns");
    let is_past = async || world.nodes[id].shown().await.filter(|&it| it > tick + 5);
    until("later ticks", is_past).await;
    let diary = players.finish().await;

    let (since, last) = (tick.to_string(), diary.last_tick().to_string());
    let mut arguments = vec!["replay", "--to", &last];
    WITNESSES.for_each(|id| arguments.extend(["--from", &world.nodes[id].url]));
    let starts_at = |start: Tick, work| {
        let said =
            world.run(FOLLOWER, &[&arguments[..], &["--since", &since, "--work", work]].concat());
        assert!(said.contains(&format!("began at the certified state of tick {start},")), "{said}");
        assert!(said.contains(&diary.hashes[&diary.last_tick()].to_string()), "{said}");
        said
    };
    let said = starts_at(tick, "first");
    assert!(said.contains(&format!("Replayed {} ticks", diary.last_tick() - tick)), "{said}");
    starts_at(tick, "first");
    let whole =
        world.command(FOLLOWER).args(&arguments).args(["--work", "first"]).output().unwrap();
    let refusal = String::from_utf8_lossy(&whole.stderr);
    assert!(!whole.status.success() && refusal.contains("--since"), "{refusal}");

    edit(part, |bytes| bytes[13] ^= 1);
    let said = starts_at(earlier, "second");
    assert!(said.contains("its entities are not the certified ones"), "{said}");
}
