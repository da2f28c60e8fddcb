//! Seats change hands between real processes.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use crate::{
    reopening::{is_advised, reopen_all},
    sentry::start_with_a_sentry,
    world::{FOLLOWER, World, until},
};
use hollowmere::node::key_file;
use hollowmere_governance::succession::{Nomination, nominator_id};
use hollowmere_protocol::{Action, Epoch, Tick, WitnessId, encode, keys::WitnessKey};
use hollowmere_witness::PhaseLabel;

/// So that a hand-over's notice takes 16 s.
const TICK_MS: u32 = 80;

fn key(world: &World, node: usize) -> WitnessKey {
    key_file::read(&world.nodes[node].folder.join("witness.key")).unwrap()
}

/// The `voters`, each a seat and its node, nominate the newcomer until it has been given the seat.
/// Returns its first tick.
async fn nominate(
    world: &World,
    voters: [(WitnessId, usize); 3],
    (epoch, seat): (u64, WitnessId),
    newcomer: usize,
) -> Tick {
    let nomination = Nomination {
        epoch: Epoch(epoch),
        seat,
        card: key(world, newcomer).card(&format!("witness-{newcomer}")).hash(),
        address: world.nodes[newcomer].links.to_string(),
        url: world.nodes[newcomer].url.clone(),
    };
    let client = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
    let door = &world.nodes[voters[0].1];
    until("the hand-over", async || {
        let expiry = door.shown().await? + 50;
        let votes = voters.map(|(seat, node)| {
            let (key, verb) = (key(world, node), nomination.verb().into());
            Action::sign(&world.founding, key.ed25519(), nominator_id(seat), epoch, expiry, verb)
        });
        let post = async |topic, body| {
            let url = format!("{}/v1/peer/{topic}", door.url);
            client.post(url).body(body).send().await.ok()?.bytes().await.ok()
        };
        post("actions", encode(&votes.to_vec())).await;
        let chain = post("handovers", encode(&Epoch(epoch - 1))).await?;
        let handover = hollowmere_protocol::decode::<Vec<_>>(&chain).ok()?.pop()?;
        world.founding.learn(handover).unwrap();
        Some(world.founding.committees.newest().first_tick())
    })
    .await
}

async fn reaches(world: &World, node: usize, phase: PhaseLabel) {
    let has = async || (world.nodes[node].report().await?.status.phase == phase).then_some(());
    until(&format!("node {node} to be {phase:?}"), has).await;
}

async fn attests(world: &World, node: usize, tick: Tick) {
    let has = async || (world.nodes[node].report().await?.status.attested >= tick).then_some(());
    until(&format!("node {node} to attest tick {tick}"), has).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_living_seat_changes_hands_while_a_third_is_down_and_the_absent_one_learns_of_it() {
    let mut world = World::found(100, TICK_MS, 0);
    world.start_all().await;
    world.kill(3);
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    let first_tick = nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 2), newcomer).await;
    reaches(&world, 2, PhaseLabel::Retired).await;
    assert_eq!(world.nodes[2].report().await.unwrap().status.attested, first_tick - 1);
    world.wipe(2);
    attests(&world, newcomer, first_tick + 50).await;

    // The world halts, and only a witness whose log is from before the hand-over can end that.
    world.kill(1);
    reaches(&world, 0, PhaseLabel::NoQuorum).await;
    world.start(3);
    world.recovers(3).await;
    assert!(!world.nodes[0].files("log/files/lanes-1").is_empty());
    assert!(world.nodes[0].files("log/files/lanes").is_empty(), "the old epoch's log is deleted");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_that_is_down_across_a_hand_over_in_a_reopened_world_keeps_its_log() {
    let mut world = World::found(100, TICK_MS, 0);
    world.start_all().await;
    reopen_all(&mut world).await;
    world.kill(3);
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    let first_tick = nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 2), newcomer).await;
    attests(&world, newcomer, first_tick + 50).await;
    [1, 2].into_iter().for_each(|node| world.kill(node));
    reaches(&world, 0, PhaseLabel::NoQuorum).await;
    world.start(3);
    world.recovers(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_a_halt_at_the_switch_status_judges_by_the_committee_that_must_sign_next() {
    let mut world = World::found(100, TICK_MS, 0);
    world.start_all().await;
    world.kill(3);
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    let first_tick = nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 2), newcomer).await;
    world.kill(newcomer);
    crate::reopening::reaches(&world, 0, first_tick - 1).await;
    is_advised(&world, 0, "does not hear witness-5, witness-3").await;
    is_advised(&world, 2, "it has no part in the next tick").await;
    world.start(newcomer);
    attests(&world, 0, first_tick + 5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_seat_is_replaced_across_a_loss_of_power_and_wiped_witnesses_learn_the_chain() {
    let mut world = World::found(100, TICK_MS, 0);
    world.start_all().await;
    world.wipe(3);
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    let first_tick = nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 3), newcomer).await;
    attests(&world, 0, first_tick - 2).await;
    let living = [0, 1, 2, newcomer];
    living.into_iter().for_each(|node| world.kill(node));
    living.into_iter().for_each(|node| world.start(node));
    for node in living {
        world.recovers(node).await;
    }
    for node in [1, newcomer] {
        world.wipe(node);
        world.start(node);
        world.recovers(node).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retired_witness_serves_its_history_and_nothing_of_the_present() {
    let mut world = World::found(100, TICK_MS, 0);
    world.start_all().await;
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    let first_tick = nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 3), newcomer).await;
    reaches(&world, 3, PhaseLabel::Retired).await;
    // The new committee's quorum need not have included the peer that is started again below.
    let has_new_tick = async || world.nodes[0].shown().await.filter(|&tick| tick >= first_tick);
    until("the new committee's first tick", has_new_tick).await;
    [0, 1, 2, newcomer].into_iter().for_each(|node| world.kill(node));

    let (url, old) = (world.nodes[3].url.clone(), first_tick - 100);
    let client = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
    let status = async |tick| {
        Some(client.get(format!("{url}/v1/ticks/{tick}")).send().await.ok()?.status().as_u16())
    };
    for _ in 0..2 {
        until("an old tick", async || status(old).await.filter(|&it| it == 200)).await;
        let said = world.run(0, &["replay", "--from", &url, "--to", &old.to_string()]);
        assert!(said.contains("has the state hash"), "{said}");
        assert_eq!(status(first_tick + 1_000).await, Some(503));
        assert_eq!(world.nodes[3].shown().await, None);
        assert_eq!(world.nodes[3].report().await.unwrap().status.phase, PhaseLabel::Retired);
        // It retires again only once a peer has shown it the new committee's ticks.
        world.kill(3);
        world.start(0);
        world.start(3);
        reaches(&world, 3, PhaseLabel::Retired).await;
        world.kill(0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leavers_log_reaches_its_archive_also_once_it_is_stopped_and_has_no_key() {
    let mut world = World::found(100, TICK_MS, 0);
    world.start_all().await;
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    let first_tick = nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 3), newcomer).await;
    reaches(&world, 3, PhaseLabel::Retired).await;
    [0, 1, 2, newcomer].into_iter().for_each(|node| world.kill(node));

    let old = (first_tick - 100).to_string();
    let is_archived = |world: &World| {
        let replay = ["replay", "--from=data/archive", "--to", &old];
        world.command(3).args(replay).output().unwrap().status.success().then_some(())
    };
    until("the running leaver's archive", async || is_archived(&world)).await;

    // As if it had been stopped before that.
    world.kill(3);
    fs::remove_file(world.nodes[3].folder.join("witness.key")).unwrap();
    let segments = world.nodes[3].files("archive").into_iter();
    let segments = segments.filter(|it| it.parent().unwrap().ends_with("00000000"));
    segments.for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!(is_archived(&world), None);
    let ask_holders = || {
        let mut holders = world.command(3).arg("holders").stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(holders.stderr.take().unwrap()).lines().map(Result::unwrap);
        let said = said.find(|line| line.contains("Waiting"));
        let _ = (holders.kill(), holders.wait());
        said
    };
    assert!(ask_holders().is_some_and(|it| it.contains("a copy of your archive")));
    assert!(is_archived(&world).is_some(), "the archive lacks the log's ticks");

    // As if the archive had been on a disk of its own, which is away now.
    let (home, archive) = (&world.nodes[3].folder, &world.nodes[3].archive);
    fs::write(home.join(".last-run.mounts"), format!("{{{archive:?}: 1}}")).unwrap();
    fs::remove_dir_all(archive).unwrap();
    assert!(ask_holders().is_some_and(|it| it.contains("has lost its disk")));
    assert!(!fs::exists(archive).unwrap(), "it wrote beneath the mount point");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sentry_retires_with_its_witness_and_reports_no_halt() {
    let mut world = World::found(100, TICK_MS, 0);
    start_with_a_sentry(&mut world).await;
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 3), newcomer).await;
    reaches(&world, 3, PhaseLabel::Retired).await;
    reaches(&world, FOLLOWER, PhaseLabel::Retired).await;

    for is_witness_gone in [false, true] {
        world.kill(FOLLOWER);
        if is_witness_gone {
            world.kill(3);
        }
        world.start(FOLLOWER);
        reaches(&world, FOLLOWER, PhaseLabel::Retired).await;
    }
    // What `WorldHalted`, `NotSigning` and `TicksStalled` go by.
    let sentry = &world.nodes[FOLLOWER];
    assert_eq!(sentry.metric(r#"phase{phase="no_quorum"}"#).await, Some(0.0));
    assert_eq!(sentry.metric(r#"phase{phase="retired"}"#).await, Some(1.0));
    assert_eq!(sentry.metric(r#"newest_tick{step="due"}"#).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_hand_overs_in_a_log_serve_verify_and_a_start_without_a_state_or_the_leavers_line() {
    let mut world = World::found(100, TICK_MS, 0);
    world.start_all().await;
    let newcomer = world.add_newcomer(0);
    world.start(newcomer);
    let first_tick = nominate(&world, [(0, 0), (1, 1), (2, 2)], (1, 3), newcomer).await;
    let has_shown = async || world.nodes[0].shown().await.filter(|&it| it >= first_tick);
    let shown = until("a tick of the new epoch", has_shown).await;
    world.kill(0);
    world.run(0, &["verify", "--from=data/log", &format!("--tick={shown}")]);

    crate::passing::shell(&world, 0, "rm -r data/state; sed -i /witness-3/d addresses.txt");
    world.start(0);
    world.recovers(0).await;
    assert!(!world.nodes[0].has_logged("has no line"));
}
