//! Worlds vote for modules of rules, and get them with nothing installed.

use std::{fs, path::Path, sync::Arc};

use futures::future::join_all;
use hollowmere::{commands::amend, node::config};
use hollowmere_governance::{
    amendment::{Amendment, voter_id},
    chunks::ModuleName,
    proposal::{Proposal, Source},
};
use hollowmere_host::watch;
use hollowmere_protocol::{Action, Hash, Tick};
use rustix::process::Signal;
use tokio::task::JoinHandle;

use crate::{
    cold_keys, founded, founded_with, founding_of,
    guide::{Person, patiently, step, until},
    http,
    players::{self, Diary},
    says, signs_on, start,
    stored::{unpack, unpack_for, vouches_if_asked},
};

pub const REPLAYED: &str = "Every state hash is the certified one";

/// A game of bugs, from the examples of `hollowmere-guest`.
pub fn hostile() -> Vec<u8> {
    let wasm = fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/hostile.wasm"));
    wasm.expect("run `cargo xtask modules` first")
}

/// Hollowmere with a custom section, and so with a hash that no program knows.
fn edition(mark: u8) -> Vec<u8> {
    [hollowmere_rules::MODULE, &[0, 2, 1, b'a' + mark]].concat()
}

/// Puts the module where `$MODULE` leads these people.
fn publish(home: &Path, people: &mut [Person], wasm: &[u8]) -> Hash {
    let hash = ModuleName::of(wasm).unwrap().hash;
    let path = home.join(format!("{hash:.8}.wasm"));
    fs::write(&path, wasm).unwrap();
    people.iter_mut().for_each(|person| person.set("MODULE", path.display()));
    hash
}

/// Sets `$FIRST_TICK` so many ticks ahead.
async fn agree_on_a_tick(people: &mut [Person], ticks: u64) -> u64 {
    let first_tick = people[0].newest_tick().await + ticks;
    people.iter_mut().for_each(|person| person.set("FIRST_TICK", first_tick));
    first_tick
}

pub async fn passes(node: &Person, tick: u64) {
    let saved = async || node.admin("/health").await?.1["tick"].as_u64();
    until("a tick", async || (saved().await > Some(tick)).then_some(())).await;
}

async fn runs(node: &Person, module: Hash) {
    let in_force = async || Some(node.admin("/status").await?.1["modules"]["in_force"].take());
    until("the module", async || (in_force().await?["hash"] == module.to_string()).then_some(()))
        .await;
}

pub async fn has_the_upgrade(node: &Person) {
    let status = async || node.attempt("hollowmere status").await.ok();
    until("upgrade 2", async || status().await.filter(|it| !it.contains("upgrade "))).await;
}

struct Load {
    stop: watch::Sender<bool>,
    players: Vec<JoinHandle<Diary>>,
}

impl Load {
    fn on(nodes: &[Person]) -> Self {
        let urls: Arc<[String]> = nodes.iter().map(|node| node.url.clone()).collect();
        let (founding, (stop, stopped)) = (founding_of(&nodes[0]), watch::channel(false));
        let slots = founding.common_slots().filter(|slot| slot % 16 == 7).take(24);
        let play = |slot| players::play(players::newcomer(&founding, &urls, slot), stopped.clone());
        Self { stop, players: slots.map(play).map(tokio::spawn).collect() }
    }

    /// Each player has seen every tick, and got one receipt for each action. Returns their ticks.
    async fn end(self) -> Vec<Tick> {
        self.stop.send_replace(true);
        let diaries = patiently("the players", join_all(self.players)).await;
        Vec::from_iter(diaries.into_iter().flat_map(|it| it.unwrap().tries).map(|it| it.0))
    }
}

async fn wipe(operator: &mut Person) {
    operator.stop(Signal::KILL).await;
    operator.run("rm -r data").await;
    operator.start(step("run"));
}

/// The world ends with two modules behind it, and a stranger replays it with nothing but its record.
async fn replays_past(home: &Path, node: &Person, ticks: &[Tick], first_ticks: [u64; 2]) {
    for range in [0..first_ticks[0], first_ticks[0]..first_ticks[1], first_ticks[1]..u64::MAX] {
        assert!(ticks.iter().any(|tick| range.contains(&tick.0)), "nobody played in {range:?}");
    }
    let mut stranger = Person::new(home, "stranger");
    stranger.set("URL", &node.url);
    let last = ticks.iter().max().unwrap();
    let replay = format!(
        r#"curl -fsS "$URL/v1/founding" > founding.json
        hollowmere replay --from "$URL" --to {last} --export tables"#
    );
    assert!(stranger.run(&replay).await.contains(REPLAYED));
}

/// Four seats bear one fault at a time.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_world_that_6df7ebea_left_adopts_two_modules_while_witnesses_fail_and_replays() {
    let home = tempfile::tempdir().unwrap();
    let Some([ada, bram, cleo, _, eve, mut follower, _]) = unpack("6df7ebea", home.path()).await
    else {
        return;
    };
    let mut seats = [ada, bram, cleo, eve];
    seats.iter_mut().chain([&mut follower]).for_each(|node| node.start(step("run")));
    join_all(seats.iter().map(vouches_if_asked)).await;
    has_the_upgrade(&seats[0]).await;
    let load = Load::on(&seats);

    // The one that is down misses the votes, the upload and the first tick.
    seats[3].stop(Signal::KILL).await;
    let first = publish(home.path(), &mut seats, &edition(1));
    let first_tick = agree_on_a_tick(&mut seats[..3], 50).await;
    join_all(seats[..3].iter().map(|seat| seat.run(step("amend-module")))).await;
    says(&seats[0], &format!("(module {first:.16}) is adopted, from tick {first_tick}")).await;
    runs(&seats[0], first).await;
    seats[3].start(step("run"));
    signs_on(&seats[3]).await;
    let kept = seats[3].folder.join("data/state/modules/in-force.wasm");
    until("a copy for the next start", async || {
        fs::read(&kept).ok().filter(|it| *it == edition(1))
    })
    .await;

    // The one that is wiped gets both modules with the state, and must then sign.
    let second = publish(home.path(), &mut seats, &edition(2));
    let second_tick = agree_on_a_tick(&mut seats, 60).await;
    join_all(seats[1..].iter().map(|seat| seat.run(step("amend-module")))).await;
    says(&seats[0], &format!("(module {second:.16}) is adopted")).await;
    wipe(&mut seats[2]).await;
    seats[2].reaches_phase("signing").await;
    seats[1].stop(Signal::KILL).await;
    passes(&seats[2], second_tick + 3).await;
    for node in [&seats[0], &seats[2], &seats[3], &follower] {
        runs(node, second).await;
        assert!(!node.log().contains("diverge"));
    }
    let log = seats[0].log();
    assert_eq!(log.matches("compiled a module").count(), 2, "both beside the ticks");
    replays_past(home.path(), &seats[0], &load.end().await, [first_tick, second_tick]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_grown_world_that_6df7ebea_left_adopts_modules_with_one_seat_down_and_one_wiped() {
    let home = tempfile::tempdir().unwrap();
    let names: [String; 16] = std::array::from_fn(|at| format!("seat{at}"));
    let names = names.each_ref().map(String::as_str);
    let Some(mut seats) = unpack_for(names, 4..16, "6df7ebea-grown", home.path()).await else {
        return;
    };
    seats.iter_mut().for_each(|node| node.start(step("run")));
    join_all(seats.iter().map(vouches_if_asked)).await;
    has_the_upgrade(&seats[0]).await;
    let load = Load::on(&seats[..4]);

    seats[15].stop(Signal::KILL).await;
    let mut first_ticks = [0; 2];
    for (mark, wiped) in [(0, 14), (1, 13)] {
        let module = publish(home.path(), &mut seats, &edition(mark));
        first_ticks[usize::from(mark)] = agree_on_a_tick(&mut seats, 150).await;
        for seat in &seats[..11] {
            seat.run(step("amend-module")).await;
        }
        // The first seat's cold key decides.
        wipe(&mut seats[wiped]).await;
        seats[0].run("hollowmere cold sign ballot.json; hollowmere cold submit ballot.json").await;
        for seat in &seats[..15] {
            runs(seat, module).await;
        }
        signs_on(&seats[wiped]).await;
    }
    seats[15].start(step("run"));
    signs_on(&seats[15]).await;
    assert!(seats.iter().all(|seat| !seat.log().contains("diverge")));
    replays_past(home.path(), &seats[1], &load.end().await, first_ticks).await;
}

/// With `HOLLOWMERE_RELEASED`, the last seat runs that program. Otherwise it stays as 6df7ebea left it.
#[tokio::test]
async fn no_vote_for_a_module_counts_until_the_last_seat_has_left_6df7ebea() {
    let home = tempfile::tempdir().unwrap();
    let Some([ada, bram, cleo, _, mut eve, ..]) = unpack("6df7ebea", home.path()).await else {
        return;
    };
    let (mut early, released) = ([ada, bram, cleo], std::env::var("HOLLOWMERE_RELEASED").ok());
    early.iter_mut().for_each(|seat| seat.start(step("run")));
    released.iter().for_each(|program| eve.start(&format!("exec '{program}' witness")));
    join_all(early.iter().map(vouches_if_asked)).await;
    says(&early[0], "(rules as modules) waits until these seats have upgraded, or are gone: eve")
        .await;

    let wasm = edition(1);
    let module = publish(home.path(), &mut early, &wasm);
    let now = agree_on_a_tick(&mut early, 10_000).await - 10_000;
    early[0].is_refused(step("amend-module"), "this world lacks upgrade 2").await;
    let amendment = Amendment { version: 3, first_tick: Tick(now + 10_000), tick_work: 0 };
    let verb = Proposal { amendment, source: ModuleName::of(&wasm).map(Source::Module) }.verb();
    for (seat, operator) in (0..).zip(&early) {
        let key = hollowmere::node::key_file::read(&operator.folder.join("witness.key")).unwrap();
        let (founding, expiry, verb) = (founding_of(operator), Tick(now + 60), verb.clone().into());
        let vote = Action::sign(&founding, key.ed25519(), voter_id(seat), 1 << 40, expiry, verb);
        let vote = serde_json::json!({
            "world": hex::encode(vote.world), "citizen": vote.citizen, "key": vote.key,
            "sequence": vote.sequence, "expiry": vote.expiry, "verb": hex::encode(&vote.verb),
            "signature": vote.signature,
        });
        let post = http().post(format!("{}/v1/actions", operator.url)).json(&vote);
        let answer = post.send().await.unwrap().text().await.unwrap();
        assert!(answer.contains("unauthorised"), "{answer}");
    }
    if released.is_some() {
        signs_on(&eve).await;
        assert!(eve.stop(Signal::TERM).await.success() && !eve.log().contains("diverge"));
    }
    assert!(!early[0].run("hollowmere status").await.contains("votes for"));

    eve.start(step("run"));
    has_the_upgrade(&early[0]).await;
    join_all(early.iter().map(|seat| seat.run(step("amend-module")))).await;
    says(&eve, &format!("(module {module:.16}) is adopted")).await;
}

#[tokio::test]
async fn a_world_on_the_module_of_version_4_votes_version_5_in_and_replays() {
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/modules/hollowmere-4.wasm");
    let assemble = step("assemble").replace("--out", &format!("--module '{old}' --out"));
    let (_home, mut operators) = founded_with(&assemble).await;
    start(&mut operators, step("run")).await;
    has_the_upgrade(&operators[0]).await;
    let ada = &operators[0];
    ada.run(&format!("hollowmere join Ada --at {}; hollowmere act deposit 5 coin", ada.url)).await;
    ada.is_refused("hollowmere act handle ada", "has yet to vote for version 5").await;

    let first_tick = agree_on_a_tick(&mut operators, 50).await;
    let vote = "hollowmere amend --rules-version 5 --first-tick $FIRST_TICK";
    join_all(operators[..3].iter().map(|it| it.run(vote))).await;
    runs(&operators[3], ModuleName::of(hollowmere_rules::MODULE).unwrap().hash).await;
    join_all(operators.iter().map(|it| passes(it, first_tick))).await;
    let play = "hollowmere act handle ada; hollowmere act write ada Remember; hollowmere act withdraw 5 coin
        hollowmere look letters";
    assert!(operators[0].run(play).await.contains("@ada: \"Remember\""));
    assert!(operators[0].run(step("replay")).await.contains(REPLAYED));
}

#[tokio::test]
async fn the_world_that_0_2_0_left_takes_upgrade_4_and_version_6_and_replays() {
    let home = tempfile::tempdir().unwrap();
    let Some([ada, bram, cleo, _, eve, _, player]) = unpack("0.2.0", home.path()).await else {
        return;
    };
    let mut seats = [ada, bram, cleo, eve];
    seats.iter_mut().for_each(|node| node.start(step("run")));
    join_all(seats.iter().map(vouches_if_asked)).await;
    has_the_upgrade(&seats[0]).await;
    let lower = "hollowmere amend --tick-work 26000 --first-tick 1000000";
    seats[1].is_refused(lower, "version 5 of the rules can destroy the stakes").await;

    let first_tick = agree_on_a_tick(&mut seats, 60).await;
    let vote = "hollowmere amend --rules-version 6 --tick-work 26000 --first-tick $FIRST_TICK";
    join_all(seats[1..].iter().map(|it| it.run(vote))).await;
    runs(&seats[0], ModuleName::of(hollowmere_rules::MODULE).unwrap().hash).await;
    join_all(seats.iter().map(|it| passes(it, first_tick))).await;
    player.run("hollowmere look me").await;
    assert!(seats[0].run(step("replay")).await.contains(REPLAYED));
}

#[tokio::test]
async fn a_migration_is_rehearsed_to_its_end_and_shown_while_it_runs() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, hostile()).unwrap();
    let flags =
        format!("--module {} --rules-version 1 --bot-citizens 2000 --out", file.path().display());
    let (home, mut operators) = founded_with(&step("assemble").replace("--out", &flags)).await;
    start(&mut operators, step("run")).await;
    has_the_upgrade(&operators[0]).await;

    // The game has no entities but its citizens, and its migration fails for every other one.
    publish(home.path(), &mut operators, &hostile());
    let tried = operators[0].run(&format!("{} --ticks 2", step("try-module").trim())).await;
    assert!(tried.contains("to version 2 reached 2000 entities"), "{tried}");
    assert!(tried.contains("entities 0 differ\nbugs     1000 calls"), "{tried}");

    agree_on_a_tick(&mut operators, 50).await;
    join_all(operators[..3].iter().map(|it| it.run(step("amend-module")))).await;
    says(&operators[3], "the migration to version 2 is under way, at entity").await;
}

/// A vote that `amend` would refuse to cast.
async fn votes_for(operator: &Person, wasm: &[u8], version: u32, first_tick: u64) {
    let listen_public = operator.url.strip_prefix("http://").unwrap().parse().ok();
    let settings = config::Settings { listen_public, ..Default::default() };
    let args = config::Args { config: Some(operator.folder.join(config::FILE_NAME)), settings };
    let amendment = Amendment { version, first_tick: Tick(first_tick), tick_work: 0 };
    patiently("a vote", amend::propose(args, wasm, amendment)).await.unwrap();
}

#[tokio::test]
async fn a_wrong_huge_or_missing_module_is_refused_and_halts_nothing() {
    let assemble = step("assemble").replace("--out", "--rules-version 2 --out");
    let (home, mut operators) = founded_with(&assemble).await;
    start(&mut operators, step("run")).await;
    has_the_upgrade(&operators[0]).await;

    let cut = &edition(0)[..9_000];
    let ada = &operators[0];
    for (name, bytes) in [("cut", cut), ("hostile", &hostile()), ("good", &edition(0))] {
        fs::write(ada.folder.join(name), bytes).unwrap();
    }
    for (module, why) in [
        ("nowhere", "cannot read nowhere"),
        ("/dev/zero", "a module has at most 1 MiB"),
        ("witness.key", "witness.key is not WebAssembly"),
        ("cut", "cut is refused: this is no valid module of rules"),
        ("hostile", r#"its game is "hostile", and this world's is "hollowmere""#),
        ("good --rules-version 99", "and not 99"),
    ] {
        ada.is_refused(&format!("hollowmere amend --first-tick 9999 --module {module}"), why).await;
        ada.is_refused(&format!("hollowmere try-module {module}"), why).await;
    }
    let older = "hollowmere amend --first-tick 9999 --module good --rules-version 1";
    ada.is_refused(older, "could never be adopted").await;

    // A quorum names a module that no witness has, and then one of them is given it.
    let lost = publish(home.path(), &mut operators, &edition(0));
    agree_on_a_tick(&mut operators, 10_000).await;
    let elsewhere = step("amend-module").replacen("amend", "amend --state-folder nowhere", 1);
    for said in join_all(operators[..3].iter().map(|it| it.run(&elsewhere))).await {
        assert!(said.contains("another voter's must upload the module"));
    }
    signs_on(&operators[3]).await;
    says(&operators[3], &format!("module   {lost:.16} has 0 of")).await;
    operators[3]
        .run(&format!("mkdir data/state/modules; cp $MODULE data/state/modules/{lost}.wasm"))
        .await;
    says(&operators[3], "is adopted").await;

    let other = "hollowmere amend --first-tick 99999 --rules-version 6";
    assert!(operators[3].run(other).await.contains("is called off, even if the upload"));
    operators[3].run(step("against")).await;

    // A quorum adopts one that is invalid, in its place.
    let first_tick = agree_on_a_tick(&mut operators, 35).await;
    join_all(operators[..3].iter().map(|it| votes_for(it, cut, 3, first_tick))).await;
    says(&operators[3], "THE ADOPTED ONE WILL NOT TAKE EFFECT: this is no valid module").await;
    says(&operators[3], "was invalid, so the old rules stayed").await;
    join_all(operators.iter().map(signs_on)).await;
    assert!(operators[3].run("hollowmere status").await.contains("rules    version 2\n"));
    assert!(operators[3].run(step("replay")).await.contains(REPLAYED));
}

#[tokio::test]
async fn votes_for_two_builds_of_one_native_version_do_not_add_up() {
    let assemble = step("assemble").replace("--out", "--rules-version 1 --out");
    let (_home, mut operators) = founded_with(&assemble).await;
    let other = r#"{ cat "$(which hollowmere)"; echo; } > other; chmod +x other"#;
    operators[0].run(other).await;
    start(&mut operators, "exec ./other witness").await;
    has_the_upgrade(&operators[0]).await;
    agree_on_a_tick(&mut operators, 10_000).await;
    let [ada, bram, cleo, dag] = &operators;

    join_all([bram, cleo].map(|it| it.run(step("amend")))).await;
    ada.is_refused(step("amend"), "restart the witness on the build that you vote for").await;
    let vote = step("amend").replace("hollowmere", "./other");
    assert!(ada.run(&vote).await.contains("and that of bram, cleo names the build"));
    says(dag, "VOTES FOR ONE VERSION NAME DIFFERENT CODE").await;
    assert!(!dag.run("hollowmere status").await.contains("is adopted"));

    let theirs = "amend --build $(hollowmere version | awk '/^program/ { print $2 }')";
    ada.run(&vote.replacen("amend", theirs, 1)).await;
    says(ada, "this node runs another build than the adopted one").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_tries_a_module_and_its_cold_key_signs_for_the_hash_that_it_saw() {
    let (home, mut operators) = founded().await;
    let offline = Person::new(home.path(), "offline");
    let key = cold_keys::new_key(&offline).await;
    let init = format!("hollowmere init ada --dir other --cold-key {key}; cp other/*.toml .");
    operators[0].run(&init).await;
    start(&mut operators, step("run")).await;
    has_the_upgrade(&operators[0]).await;
    let module = publish(home.path(), &mut operators, &edition(0));
    let load = Load::on(&operators);

    // The players keep trying a recipe that version 1 lacks.
    let older = format!("{} --rules-version 1", step("try-module").trim());
    let (same, older) =
        tokio::join!(operators[0].run(step("try-module")), operators[1].run(&older));
    load.end().await;
    assert!(same.contains(&format!("module   {module}\n")) && !same.contains("with 0 actions"));
    assert!(same.contains("outcomes 0 differ\nentities 0 differ\nbugs     0 calls"));
    assert!(!older.contains("outcomes 0") && older.contains("woven_cloak"), "{older}");
    assert!(older.contains(r#"and now {"failed":"malformed"}"#), "{older}");
    assert!(!same.contains("filling history"));
    operators[0].run("rmdir .cache").await;

    says(&operators[1], "1 of 4 seats vote by a cold key").await;
    agree_on_a_tick(&mut operators, 10_000).await;
    join_all(operators[..3].iter().map(|it| it.run(step("amend-module")))).await;
    assert!(cold_keys::cast(&operators[0], &offline).await.contains(&format!("(module {module})")));
    says(&operators[3], "is adopted").await;
}
