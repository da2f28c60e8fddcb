//! An operator adds a relay as `docs/relays.md` says, and watches it.

use rustix::process::Signal;

use crate::{
    founded,
    guide::{Person, step, until},
    metric, says, start, text_at,
};

const UNIT: &str = include_str!("../../../../deploy/hollowmere-relay.service");
const ALERTS: &str = include_str!("../../../../deploy/relay-alerts.yml");

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_doctor_and_metrics_tell_both_operators_how_a_relay_is_doing() {
    let (home, mut operators) = founded().await;
    let mut east = Person::new(home.path(), "east");
    east.set("NAME", "ada");
    east.run("cp ../ada/founding.json ../ada/ada.card.json .").await;
    east.start(step("relay"));
    says(&east, "a relay for ada is unlinked").await;
    east.is_refused(step("relay-check"), "FIX   node        it is unlinked").await;
    assert_eq!(east.admin("/ready").await.unwrap().0, 503);

    operators[0].set("RELAY_URLS", &east.url);
    start(&mut operators, step("relayed")).await;
    let ada = &operators[0];
    east.reaches_phase("serving").await;
    assert!(east.run(step("relay-check")).await.contains("is a founder of this world"));
    says(ada, &format!("relay    {} is linked", east.url)).await;
    assert!(metric(ada, "relays_sent_bytes_total").await > 0.0);

    let mut spectator = Person::new(home.path(), "sam");
    spectator.start(&format!("exec hollowmere watch --area 0 0 --at {}", east.url));
    says(&east, "watching 1 spectators").await;
    assert_eq!(metric(&east, "players").await, 0.0);
    let metrics = text_at(format!("http://{}/metrics", east.admin)).await;
    let words = ALERTS.split(|it: char| !it.is_alphanumeric() && it != '_');
    for series in words.filter(|word| word.starts_with("hollowmere_")) {
        assert!(metrics.contains(&format!("\n{series}")), "{series} is missing");
    }

    east.stop(Signal::KILL).await;
    until("a relay that is down", async || (metric(ada, "relays_down").await == 1.0).then_some(()))
        .await;
    ada.is_refused("hollowmere doctor", "it has no link to the relay").await;
    let command = UNIT.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
    east.start(&format!("echo 'relay_for = \"ada.card.json\"' > hollowmere.toml; exec {command}"));
    east.reaches_phase("serving").await;
}
