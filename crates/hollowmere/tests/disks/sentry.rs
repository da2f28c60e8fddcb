//! Sentries and followers whose sources are down.

use std::{fs, time::SystemTime};

use hollowmere::{dev::ReservedPort, remote::Remotes};
use hollowmere_protocol::{
    Action, WorldParams, account::AccountVerb, api::Reason, decode, encode, keys::SecretKey,
};
use serde_json::Value;

use crate::{
    CITIZENS,
    players::verb,
    world::{FOLLOWER, World, until},
};

/// Starts the witnesses, and the follower as the sentry of witness 3.
pub async fn start_with_a_sentry(world: &mut World) {
    let (witness, sentry) = (&world.nodes[3], &world.nodes[FOLLOWER]);
    let card = serde_json::to_string(&world.founding.witnesses[3]).unwrap();
    fs::write(sentry.folder.join("card.json"), card).unwrap();
    fs::write(sentry.folder.join("hollowmere.toml"), "sentry_for = 'card.json'").unwrap();
    fs::write(witness.folder.join("hollowmere.toml"), format!("sentries = ['{}']", sentry.url))
        .unwrap();
    world.start(FOLLOWER);
    world.start_all().await;
    world.recovers(FOLLOWER).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sentry_shuts_when_its_witness_dies_and_what_it_took_until_then_applies() {
    let mut world = World::found(CITIZENS, 600, 0);
    start_with_a_sentry(&mut world).await;
    let client = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
    let get = async |url: String| client.get(url).send().await.ok()?.json::<Value>().await.ok();
    let (founding, sentry) = (world.founding.clone(), world.nodes[FOLLOWER].url.clone());
    let is_ready = async || Some(get(format!("{sentry}/v1/status")).await?["ready"] == true);
    until("the sentry's door", async || is_ready().await.filter(|&it| it)).await;

    let last = until("a tick", async || world.nodes[FOLLOWER].shown().await).await;
    world.kill(3);
    let (mut taken, mut count) = (Vec::new(), 0);
    let is_shut = async || {
        let (citizen, expiry) = (count % CITIZENS, last + 100);
        let (key, verb) = (SecretKey::of_founding_citizen(founding.world.seed, citizen), verb(1));
        count += 1;
        let action =
            Action::sign(&founding, &key, citizen, count.into(), expiry, verb.encode().into());
        let post = client.post(format!("{sentry}/v1/peer/actions")).body(encode(&vec![&action]));
        let answer = post.send().await.ok()?.bytes().await.ok()?;
        let refusal = decode::<Vec<Option<Reason>>>(&answer).ok()?.pop()?;
        taken.extend(refusal.is_none().then_some(action));
        refusal.filter(|&it| it == Reason::NotReady)
    };
    until("the door to shut", is_shut).await;
    // Any node shuts its door once 64 ticks are overdue.
    assert!(founding.tick_at(SystemTime::now()) < last + 60, "it took {} actions", taken.len());
    assert_eq!(is_ready().await, Some(false));

    world.start(3);
    for action in taken {
        let url = format!("{}/v1/fate/{}", world.nodes[0].url, hex::encode(encode(&action)));
        let fate = async || {
            let fate = get(url.clone()).await?["fate"].as_str()?.to_owned();
            (fate != "pending").then_some(fate)
        };
        assert_eq!(until("a fate", fate).await, "applied");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sentry_without_a_list_names_the_gateways_of_its_witness_also_while_that_is_down() {
    let mut world = World::found(CITIZENS, 600, 0);
    fs::remove_file(world.nodes[FOLLOWER].folder.join("addresses.txt")).unwrap();
    start_with_a_sentry(&mut world).await;
    let sentry = Remotes::new([&world.nodes[FOLLOWER].url]).unwrap();
    let named = async || Some(sentry.status(0).await?.gateways).filter(|it| !it.is_empty());
    until("the gateways", named).await;
    world.kill(3);
    assert_eq!(until("the gateways", named).await, &*world.urls(0..4));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_uses_the_second_url_of_a_seat_whose_first_is_down() {
    let (mut world, dead) = (World::found(CITIZENS, 600, 0), ReservedPort::new().unwrap());
    let script = format!("sed -i 's| http| http://{}&|' addresses.txt", dead.address);
    crate::passing::shell(&world, FOLLOWER, &script);
    world.start(FOLLOWER);
    world.start_all().await;
    world.recovers(FOLLOWER).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sentry_whose_witness_is_down_does_not_blame_the_newcomer() {
    let mut world = World::found_with(WorldParams::derive(11, 0, 800, 0), 600, 0);
    start_with_a_sentry(&mut world).await;
    let sentry = Remotes::new([&world.nodes[FOLLOWER].url]).unwrap();
    world.kill(3);
    let expiry = world.founding.tick_at(SystemTime::now()) + 30;
    let (key, verb) = (SecretKey::from_seed(&[6; 32]), AccountVerb::Join { name: "Ada".into() });
    let join = Action::sign(&world.founding, &key, 0, 0, expiry, verb.encode().into());
    let answer = sentry.post(0, "actions", encode(&vec![join]).into()).await.unwrap();
    assert_eq!(decode::<Vec<Option<Reason>>>(&answer).unwrap(), [Some(Reason::NotReady)]);
}
