//! Halts that only a reopening ends. The operators' commands are those of `docs/reopening.md`.

use std::{fs, io::Write, path::Path, process::Command, time::Duration};

use hollowmere_protocol::Tick;
use hollowmere_witness::{
    PhaseLabel,
    reopening::{Draft, Step, Veto},
};

use crate::{
    CITIZENS,
    last_tick::{LastTick, Talker},
    passing::state_tick,
    players::Players,
    room::Mount,
    stop,
    world::{FOLLOWER, WITNESSES, World, until},
};

const GUIDE: &str = include_str!("../../../../docs/reopening.md");

/// Runs a script as this witness's operator. Either side has what it printed.
pub fn shell(
    world: &World,
    id: usize,
    script: &str,
    values: &[(&str, &str)],
) -> Result<String, String> {
    let programs = Path::new(env!("CARGO_BIN_EXE_hollowmere")).parent().unwrap();
    let mut command = Command::new("sh");
    command.args(["-ec", script]).current_dir(&world.nodes[id].folder).envs(values.to_vec());
    command.envs(world.command(id).get_envs().filter_map(|(name, value)| Some((name, value?))));
    command.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
    command.env("HOLLOWMERE_KEY", "witness.key");
    command.env("HOLLOWMERE_LISTEN_ADMIN", world.nodes[id].admin.to_string());
    let output = tokio::task::block_in_place(|| command.output()).unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

pub fn step(
    world: &World,
    id: usize,
    name: &str,
    values: &[(&str, &str)],
) -> Result<String, String> {
    let (_, rest) = GUIDE.split_once(&format!("<!-- step: {name} -->\n```sh\n")).unwrap();
    shell(world, id, rest.split_once("```").unwrap().0, values)
}

pub async fn is_advised(world: &World, id: usize, advice: &str) {
    until(&format!("node {id} to advise {advice:?}"), async || {
        let status = shell(world, id, "hollowmere status", &[]).ok()?;
        status.lines().any(|line| line.starts_with("next") && line.contains(advice)).then_some(())
    })
    .await;
}

pub async fn stop_as_advised(world: &World, ids: impl Iterator<Item = usize>) {
    for id in ids {
        is_advised(world, id, "`hollowmere reopen stop`").await;
        step(world, id, "stop", &[]).unwrap();
    }
}

/// As soon as this witness sees that the world is halted.
async fn stop_in_the_halt(world: &World, id: usize) {
    until("a stop", async || step(world, id, "stop", &[]).ok()).await;
}

/// The draft that all these are advised to approve, once it `suits`. No disk is left to mount.
pub async fn agreed(world: &World, ids: &[usize], suits: impl Fn(&Draft) -> bool) -> Draft {
    until("one draft", async || {
        let mut drafts = Vec::new();
        for &id in ids {
            let view = world.nodes[id].report().await?.reopening;
            if matches!(view.step, Step::Vetoed(Veto::Untagged(_))) {
                step(world, id, "give-up-folders", &[]).ok()?;
            }
            drafts.push(view.draft.filter(|_| view.step == Step::Approve)?);
        }
        drafts.dedup_by_key(|draft| draft.hash);
        let [draft] = drafts.try_into().ok()?;
        (draft.seats.len() == ids.len() && suits(&draft)).then_some(draft)
    })
    .await
}

pub fn approve(world: &World, name: &str, draft: &Draft) {
    for &seat in &draft.seats {
        step(world, seat.into(), name, &[("HASH", &draft.hash.to_string())]).unwrap();
    }
}

/// Each operator names the tick that their witness lacks, if it lacks one.
async fn waive_every_tick(world: &World) {
    for id in WITNESSES {
        let lacked =
            until("a report", async || world.nodes[id].report().await).await.reopening.lacked;
        step(world, id, "waive", &[("TICK", &lacked.unwrap_or_default().to_string())]).unwrap();
    }
}

/// All four reopen the world from this base. They waive the later ticks, and accept whatever that risks.
pub async fn reopen_from(world: &World, base: Tick) {
    stop_as_advised(world, WITNESSES).await;
    waive_every_tick(world).await;
    let hash = agreed(world, &[0, 1, 2, 3], |draft| draft.base == base).await.hash;
    let flags = "--risk-a-fork --even-without-cheats --give-up-ticks";
    for id in WITNESSES {
        shell(world, id, &format!("hollowmere reopen approve {hash} {flags}"), &[]).unwrap();
    }
}

/// With a citizen whom no test's other players use.
pub async fn talk_at(world: &World, id: usize) -> Talker {
    Talker::start(&world.founding, &world.nodes[id].url, CITIZENS - 1).await
}

/// Kills witnesses 3 and 2, with an action in the last tick. Witness 0 has every tick that any key has noted.
pub async fn halt(world: &mut World) -> LastTick {
    world.kill(3);
    loop {
        let talker = talk_at(world, 0).await;
        world.kill(2);
        is_advised(world, 0, "wait until 3 witnesses reach each other").await;
        let (last, nodes) = (talker.stop(), &world.nodes);
        let both =
            async || Some([nodes[0].report().await?.status, nodes[1].report().await?.status]);
        let [first, second] = until("their status", both).await;
        // A tick that was attested and not certified is noted too, and a reopening would need a waiver for it.
        if first.attested.max(second.attested) <= first.saved {
            return last;
        }
        world.start(2);
        world.recovers(2).await;
    }
}

/// All four have their logs, and reopen the world all the same.
pub async fn reopen_all(world: &mut World) {
    let talker = talk_at(world, 0).await;
    (2..4).for_each(|id| world.kill(id));
    let last = talker.stop();
    for id in WITNESSES {
        if id >= 2 {
            world.start(id);
        }
        stop_in_the_halt(world, id).await;
    }
    approve(world, "approve", &agreed(world, &[0, 1, 2, 3], |draft| draft.counted == 4).await);
    for id in WITNESSES {
        world.recovers(id).await;
    }
    last.assert_is_kept(&world.nodes[0].url).await;
}

pub async fn reaches(world: &World, id: usize, tick: Tick) {
    let node = &world.nodes[id];
    until("a tick", async || (node.report().await?.status.saved >= tick).then_some(())).await;
}

pub fn lose_every_log(world: &mut World) {
    world.cut_the_power();
    WITNESSES.for_each(|id| fs::remove_dir_all(world.nodes[id].folder.join("data/log")).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_world_that_lost_every_log_resumes_with_every_tick_that_a_follower_saw() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    world.start(FOLLOWER);
    let players = Players::start(&world.founding, world.urls(WITNESSES), 0..8);
    let before = players.finish().await;
    world.recovers(FOLLOWER).await;
    let last = halt(&mut world).await;
    reaches(&world, FOLLOWER, last.tick).await;
    lose_every_log(&mut world);
    WITNESSES.for_each(|id| world.start(id));
    stop_as_advised(&world, WITNESSES).await;

    step(&world, 0, "show", &[("FOLLOWER", &world.nodes[FOLLOWER].url)]).unwrap();
    let has_heard = async || {
        let draft = world.nodes[3].report().await?.reopening.draft?;
        (draft.base >= before.last_tick()).then_some(())
    };
    until("the certificate to spread", has_heard).await;
    world.kill(FOLLOWER);
    world.kill(1);
    let data = world.nodes[FOLLOWER].folder.join("data");
    step(&world, 1, "follower", &[("FOLLOWERS_DATA", data.to_str().unwrap())]).unwrap();
    world.start(1);
    stop_as_advised(&world, 1..2).await;

    let draft = agreed(&world, &[0, 1, 2, 3], |draft| draft.holes.is_empty()).await;
    assert_eq!(draft.counted, 0);
    let refusal = step(&world, 0, "approve", &[("HASH", &draft.hash.to_string())]).unwrap_err();
    assert!(refusal.contains("--risk-a-fork --even-without-cheats"), "{refusal}");
    approve(&world, "approve-uncounted", &draft);
    for id in WITNESSES {
        world.recovers(id).await;
    }
    last.assert_is_kept(&world.nodes[0].url).await;
    world.start(FOLLOWER);
    world.recovers(FOLLOWER).await;

    // The generation outlasts a kill of everybody, and then needs no operator.
    WITNESSES.for_each(|id| world.kill(id));
    world.start_all().await;
    let after = Players::start(&world.founding, world.urls(WITNESSES), 8..16).finish().await;
    stop(&mut world, after.last_tick(), WITNESSES).await;
    for id in WITNESSES {
        before.holds_against_disk_of(&world, id);
        after.holds_against_disk_of(&world, id);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_world_with_one_state_and_no_record_left_resumes_from_that_state_with_named_holes() {
    let mut world = World::found(CITIZENS, 600, 60);
    world.start_all().await;
    reaches(&world, 0, Tick(70)).await;
    let talker = talk_at(&world, 0).await;
    lose_every_log(&mut world);
    let last = talker.stop();
    for id in 1..4 {
        fs::remove_dir_all(world.nodes[id].folder.join("data")).unwrap();
    }
    WITNESSES.for_each(|id| world.start(id));
    stop_as_advised(&world, WITNESSES).await;
    is_advised(&world, 1, "cannot tell whether it has the state and the archive").await;
    // The ticks after that state were certified too. They are gone, and are certified anew.
    waive_every_tick(&world).await;

    let draft = agreed(&world, &[0, 1, 2, 3], |draft| draft.base > Tick(0)).await;
    assert_eq!(draft.holes.last(), Some(&draft.base));
    let approve =
        format!("hollowmere reopen approve {} --risk-a-fork --even-without-cheats", draft.hash);
    assert!(shell(&world, 0, &approve, &[]).unwrap_err().contains("--give-up-ticks"));
    for id in WITNESSES {
        shell(&world, id, &format!("{approve} --give-up-ticks"), &[]).unwrap();
    }
    until("the reopening", async || {
        // An approval with holes has the witness list its archive again.
        let view = world.nodes[0].report().await?.reopening;
        assert!(view.unread.is_empty(), "the archive is called unread: {:?}", view.step);
        view.generation
    })
    .await;
    for id in WITNESSES {
        reaches(&world, id, draft.base + 5).await;
    }
    if draft.base >= last.tick {
        last.assert_is_kept(&world.nodes[3].url).await;
    }
    let (url, next) = (&world.nodes[3].url, draft.base.next());
    let saved =
        format!("hollowmere verify --from {url} --tick {next} --save next.json; cat next.json");
    assert!(shell(&world, 3, &saved, &[]).unwrap().contains(&draft.base_hash.to_string()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_asks_for_a_followers_log_before_any_approval_if_only_an_old_state_is_left() {
    let mut world = World::found(CITIZENS, 600, 0);
    while state_tick(&world, 0) == Some(Tick(0)) {
        world.start_all().await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        WITNESSES.for_each(|id| world.kill(id));
    }
    shell(&world, 0, "cp -a data/state old", &[]).unwrap();
    world.start(FOLLOWER);
    world.start_all().await;
    let last = halt(&mut world).await;
    reaches(&world, FOLLOWER, last.tick).await;
    world.cut_the_power();
    for id in WITNESSES {
        shell(&world, id, "rm -r data && mkdir data", &[]).unwrap();
    }
    shell(&world, 0, "mv old data/state", &[]).unwrap();
    WITNESSES.for_each(|id| world.start(id));
    stop_as_advised(&world, WITNESSES).await;

    let is_held_up = async |advice: &str| {
        let has_advice = async || {
            let _ = step(&world, 1, "give-up-folders", &[]);
            let status = shell(&world, 1, "hollowmere status", &[]).ok()?;
            assert!(!status.contains("reopen approve"), "{status}");
            status.contains(advice).then_some(())
        };
        until(advice, has_advice).await;
    };
    is_held_up("which this witness saw certified").await;
    step(&world, 1, "show", &[("FOLLOWER", &world.nodes[FOLLOWER].url)]).unwrap();
    is_held_up("which is certified: bring a witness or a follower's log").await;

    world.kill(FOLLOWER);
    world.kill(1);
    let data = world.nodes[FOLLOWER].folder.join("data");
    step(&world, 1, "follower", &[("FOLLOWERS_DATA", data.to_str().unwrap())]).unwrap();
    world.start(1);
    stop_as_advised(&world, 1..2).await;
    is_advised(&world, 0, "`hollowmere reopen give-up-folders`").await;
    step(&world, 0, "give-up-folders", &[]).unwrap();
    let draft = agreed(&world, &[0, 1, 2, 3], |draft| draft.holes.is_empty()).await;
    approve(&world, "approve-uncounted", &draft);
    last.assert_is_kept(&world.nodes[0].url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_spoils_a_round_is_named_and_left_out_and_rejoins_by_itself() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    let players = Players::start_asking(&world.founding, world.urls(WITNESSES), 0..8, true);
    reaches(&world, 0, Tick(12)).await;
    let talker = talk_at(&world, 0).await;
    (2..4).for_each(|id| world.kill(id));
    let last = talker.stop();
    for id in 0..2 {
        is_advised(&world, id, "wait until 3 witnesses reach each other").await;
        step(&world, id, "stop", &[]).unwrap();
    }
    assert!(step(&world, 0, "draft", &[]).unwrap_err().contains("wait until 3"));
    (2..4).for_each(|id| world.start(id));
    stop_as_advised(&world, 2..4).await;

    let mut first = agreed(&world, &[0, 1, 2, 3], |draft| draft.counted == 4).await;
    assert!(step(&world, 0, "draft", &[]).unwrap().contains(&first.hash.to_string()));
    first.seats.pop();
    approve(&world, "approve", &first);
    is_advised(&world, 0, "wait for witness-3 to sign").await;
    assert!(shell(&world, 0, "hollowmere reopen cancel", &[]).unwrap_err().contains("final"));
    world.kill(3);
    world.start(3);
    is_advised(&world, 0, "witness-3 spoiled this round").await;

    for id in 0..3 {
        step(&world, id, "stop", &[]).unwrap();
    }
    for id in 0..3 {
        until("a draft", async || step(&world, id, "without", &[("NAME", "witness-3")]).ok()).await;
    }
    approve(&world, "approve", &agreed(&world, &[0, 1, 2], |_| true).await);
    for id in WITNESSES {
        world.recovers(id).await;
    }
    last.assert_is_kept(&world.nodes[0].url).await;
    let diary = players.finish().await;
    stop(&mut world, diary.last_tick(), WITNESSES).await;
    WITNESSES.for_each(|id| diary.holds_against_disk_of(&world, id));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_witness_whose_log_disk_is_full_stops_and_reopens() {
    let disk = tempfile::tempdir().unwrap();
    let Some(mount) = Mount::of_memory(disk.path(), "64m") else { return };
    let mut world = World::found(CITIZENS, 600, 0);
    mount.take_log(&world, 0);
    world.start_all().await;
    world.kill(3);
    let talker = talk_at(&world, 1).await;
    let mut filler = fs::File::create(disk.path().join("filler")).unwrap();
    until("the disk to fail", async || {
        while filler.write_all(&[1; 4096]).is_ok() {}
        let has_failed = world.nodes[0].report().await?.status.restarts > 2;
        let is_halted = world.nodes[1].report().await?.status.phase == PhaseLabel::NoQuorum;
        (has_failed && is_halted).then_some(())
    })
    .await;
    let last = talker.stop();
    for id in (0..3).rev() {
        step(&world, id, "stop", &[]).unwrap();
    }
    approve(&world, "approve", &agreed(&world, &[0, 1, 2], |draft| draft.counted == 3).await);
    for id in 0..3 {
        world.recovers(id).await;
    }
    last.assert_is_kept(&world.nodes[1].url).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn beside_a_stop_that_is_final_status_names_the_witness_whose_return_ends_the_halt() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    (2..4).for_each(|id| world.kill(id));
    stop_in_the_halt(&world, 0).await;
    let is_heard = async || world.nodes[1].report().await?.reopening.stopped.pop();
    until("the stop to be on its disk", is_heard).await;
    world.kill(0);
    [0, 2].into_iter().for_each(|id| world.start(id));
    is_advised(&world, 1, "bring back witness-3; if that cannot be done").await;
    is_advised(&world, 0, "bring back witness-3, or wait").await;
    world.start(3);
    for id in 0..4 {
        world.recovers(id).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_a_cancel_a_return_and_a_vouch_before_a_step_that_risks_a_fork() {
    let mut world = World::found(CITIZENS, 600, 0);
    world.start_all().await;
    (2..4).for_each(|id| world.kill(id));
    stop_in_the_halt(&world, 0).await;
    world.start(2);
    is_advised(&world, 1, "ask witness-0 to run `hollowmere reopen cancel`").await;
    is_advised(&world, 0, "run `hollowmere reopen cancel`").await;
    shell(&world, 0, "hollowmere reopen cancel", &[]).unwrap();
    for id in 0..3 {
        world.recovers(id).await;
    }

    (0..3).for_each(|id| world.kill(id));
    world.forget_marks();
    (0..3).for_each(|id| world.start(id));
    let by_return = "first bring back witness-3 if you can; failing that, run `hollowmere vouch`";
    is_advised(&world, 0, &format!("{by_return};")).await;
    stop_as_advised(&world, 0..3).await;
    agreed(&world, &[0, 1, 2], |draft| draft.counted == 0).await;
    is_advised(&world, 0, &format!("{by_return} if")).await;
    for id in 0..3 {
        is_advised(&world, id, "run `hollowmere vouch`").await;
        world.vouch(id).await;
    }
    assert!(!agreed(&world, &[0, 1, 2], |draft| draft.counted == 3).await.needs.fork);
}
