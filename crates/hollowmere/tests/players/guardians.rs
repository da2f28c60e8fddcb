//! Recovery by guardians on the command line, through a real halt.

use super::{
    woodcutter,
    world::{World, get, patiently, until},
};
use hollowmere_bot::Bot;
use hollowmere_protocol::EntityId;
use hollowmere_rules::{Outcome, REACH, Verb};
use serde_json::{Value, json};
use std::time::SystemTime;

/// In ticks, and as the command takes it.
const DELAY: (u64, &str) = (20, "12s");

fn step(name: &str) -> &'static str {
    let guide = include_str!("../../../../docs/guardians.md");
    let block = guide.split_once(&format!("<!-- step: {name} -->\n```sh\n")).unwrap().1;
    block.split_once("```").unwrap().0
}

/// Joins, earns something, and writes the citizen file `NAME.json`.
async fn friend(world: &World, name: &str) -> EntityId {
    let mut bot = Bot::join(&world.urls[0], None, name).await.unwrap();
    loop {
        match bot.nearest(woodcutter::is_tree) {
            Some(tree) if bot.walk_to(tree.at, REACH).await.unwrap() => {
                let outcome = bot.act(Verb::Gather { resource: tree.id }).await.unwrap();
                if matches!(outcome, Outcome::Gathered { .. }) {
                    break;
                }
            }
            _ => bot.next_tick().await.unwrap(),
        }
    }
    let file = json!({
        "citizen": bot.citizen, "secret": hex::encode(bot.secret), "has_joined": true,
        "gateways": world.urls[..], "founding": **world.founding,
    });
    std::fs::write(world.folder.path().join(format!("{name}.json")), file.to_string()).unwrap();
    bot.citizen
}

async fn look(world: &World, ward: EntityId) -> Value {
    let command = format!("hollowmere look guardians {ward} --json --as bram.json");
    world.run(&command).await.unwrap().parse().unwrap()
}

#[tokio::test]
async fn guardians_recover_a_lost_citizen_and_a_halt_leaves_its_owner_the_time_to_cancel() {
    let world = &World::start().await;
    let (bram, _, joined) = patiently(async {
        let join = world.run("hollowmere join Ada --at $URL --json");
        tokio::join!(friend(world, "bram"), friend(world, "cora"), join)
    })
    .await;
    let ada = joined.unwrap().parse::<Value>().unwrap()["citizen"].as_u64().unwrap() as EntityId;
    let run = async |script: &str| {
        let script = script.replace("3days", DELAY.1);
        world.run(&format!("ADA={ada} BRAM={bram}\nexec 2>&1\n{script}")).await
    };
    let recover = "hollowmere recover $ADA --at $URL --no-wait --json --as thief.json 2>/dev/null";
    for (script, why) in [
        ("hollowmere recover $ADA --at $URL --as thief.json", "has no guardians"),
        ("hollowmere recover $ADA", "citizen.json exists"),
        ("hollowmere act name-guardians $ADA --as bram.json", "earned something"),
        ("hollowmere act name-guardians $BRAM --delay 1s", "must be from 10s to 30days"),
        ("hollowmere act name-guardians $BRAM --needed 2", "at most all"),
        ("hollowmere act approve-recovery $ADA-00", "a request is"),
    ] {
        let refused = run(script).await.unwrap_err();
        assert!(refused.contains(why), "{refused}");
    }
    run("hollowmere act handle ada; hollowmere act handle bram --as bram.json").await.unwrap();
    run("hollowmere act handle cora --as cora.json").await.unwrap();
    let planted = run("hollowmere act name-guardians $BRAM --delay 1day; hollowmere look me").await;
    assert!(planted.unwrap().contains("keep-guardians"));
    run("hollowmere act keep-guardians").await.unwrap();
    assert_eq!(look(world, ada).await["change"], Value::Null);
    assert!(run(step("name")).await.unwrap().contains("will have the guardians"));
    until(async || (look(world, ada).await["guardians"]["needed"] == 2).then_some(())).await;

    // Both guardians approve a thief's key, and the world then halts for longer than the delay.
    let asked: Value = run(recover).await.unwrap().parse().unwrap();
    let approve = async |request: &str| {
        let script = format!("REQUEST={request}\n{}", step("approve"));
        let [one, other] =
            ["bram", "cora"].map(|name| format!("export HOLLOWMERE_CITIZEN={name}.json\n{script}"));
        let (one, other) = tokio::join!(run(&one), run(&other));
        assert!(one.unwrap().contains("keys_changed") && other.unwrap().contains("keys_changed"));
    };
    approve(asked["request"].as_str().unwrap()).await;
    run("hollowmere dev stop 2 3").await.unwrap();
    let now = || world.founding.tick_at(SystemTime::now());
    let halted = now();
    until(async || (now() > halted + 2 * DELAY.0).then_some(())).await;
    let resumed = now();
    run("hollowmere dev start 2 3").await.unwrap();
    let newest = async || get(&world.urls[0], "/v1/ticks/newest").await?["header"]["tick"].as_u64();
    until(async || newest().await.filter(|&tick| tick > resumed.0)).await;
    let found = look(world, ada).await;
    // However slow this machine is, no more than the ticks since the halt have been added to those before it.
    let counted = found["open_ticks"].as_u64().unwrap() - asked["open_ticks"].as_u64().unwrap();
    let passed = now().0 - asked["tick"].as_u64().unwrap();
    assert!(counted + 2 * DELAY.0 <= passed + 8, "{counted} of {passed} ticks were counted");
    let warned = run("hollowmere act say Hello").await.unwrap();
    assert!(warned.contains("is approved by") && warned.contains("cancel-recovery"), "{warned}");
    run(step("cancel")).await.unwrap();
    assert_eq!(look(world, ada).await["recoveries"], json!([]));

    run("mv citizen.json lost.json").await.unwrap();
    let asked: Value = run(&recover.replace("thief", "citizen")).await.unwrap().parse().unwrap();
    approve(asked["request"].as_str().unwrap()).await;
    // Neither command leads away from the approved key.
    let in_the_way =
        "cp lost.json citizen.json; trap 'rm citizen.json' EXIT; hollowmere recover $ADA";
    for script in ["hollowmere join Meanwhile --at $URL", in_the_way] {
        let refused = run(script).await.unwrap_err();
        assert!(refused.contains("citizen.json.recovering"), "{refused}");
    }
    assert!(run(step("recover")).await.unwrap().contains("again"));
    run(&format!("{recover}; test ! -e thief.json; test ! -e citizen.json.recovering"))
        .await
        .unwrap();
    let me: Value = world.run("hollowmere look me --json").await.unwrap().parse().unwrap();
    let keys = me["account"]["keys"].as_array().unwrap();
    assert_eq!((keys.len(), &me["account"]["guard"]["guardians"]["needed"]), (2, &json!(2)));
    run(&format!("hollowmere act revoke {}", keys[0]["public"])).await.unwrap();
    assert!(run("hollowmere act say hi --as lost.json").await.unwrap_err().contains("may not act"));
}
