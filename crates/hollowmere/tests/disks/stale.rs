//! A node that cannot show that it is current does not answer as if it were.

use hollowmere::remote::Remotes;
use rustix::process::{Pid, Signal, kill_process};

use crate::world::{FOLLOWER, World, until};

async fn code(url: &str, path: &str) -> u16 {
    Remotes::new([url]).unwrap().get(0, path).await.unwrap().0.as_u16()
}

/// The sleepers wake up alone, with nothing but old messages in their sockets.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_wakes_up_cut_off_serves_the_past_and_not_the_present() {
    let mut world = World::found(100, 600, 0);
    world.start_all().await;
    world.start(FOLLOWER);
    world.recovers(FOLLOWER).await;
    let sleepers = [0, FOLLOWER];
    let signal = |world: &World, id: usize, signal| {
        kill_process(Pid::from_raw(world.nodes[id].process_id() as i32).unwrap(), signal).unwrap();
    };
    for id in sleepers {
        signal(&world, id, Signal::STOP);
    }
    let later = world.founding.tick_at_ms(hollowmere_client::now_ms()) + 10;
    until("later ticks", async || world.nodes[1].shown().await.filter(|&tick| tick > later)).await;
    (1..4).for_each(|id| world.kill(id));

    for id in sleepers {
        signal(&world, id, Signal::CONT);
        let node = &world.nodes[id];
        for _ in 0..20 {
            for path in ["/v1/ticks/newest", "/v1/entities/0", "/v1/scenes/0/0"] {
                assert_eq!(code(&node.url, path).await, 503, "node {id}: {path}");
            }
            assert_eq!(code(&format!("http://{}", node.admin), "/ready").await, 503, "node {id}");
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }
    let follower = &world.nodes[FOLLOWER].url;
    assert_eq!(code(follower, "/v1/ticks/1").await, 200);

    (1..4).for_each(|id| world.start(id));
    for id in sleepers {
        assert!(until("an answer", async || world.nodes[id].shown().await).await > later);
    }
}

/// For all that the last witness and the follower can tell, the others have gone on without them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_was_just_cut_off_says_nothing_of_the_present() {
    let mut world = World::found(100, 600, 0);
    world.start_all().await;
    world.start(FOLLOWER);
    world.recovers(FOLLOWER).await;
    for id in [0, FOLLOWER] {
        until("an answer", async || world.nodes[id].shown().await).await;
    }
    (1..4).for_each(|id| world.kill(id));
    let mut asked = Vec::new();
    for node in [0, FOLLOWER].map(|id| &world.nodes[id]) {
        let paths = ["/v1/ticks/newest", "/v1/ticks/9999", "/v1/entities/0", "/v1/scenes/0/0"];
        asked.extend(paths.map(|path| (node.url.clone(), path)));
        asked.push((format!("http://{}", node.admin), "/ready"));
    }
    let codes = futures::future::join_all(asked.iter().map(|(url, path)| code(url, path))).await;
    assert_eq!(codes, [503; 10], "{asked:?}");
}
