//! What `deploy/` ships, against a real Prometheus.

use std::{fs, net::SocketAddr, path::Path, process::Command};

use serde_json::Value;

use crate::guide::{Person, get, until};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// A developer may do without it. CI may not.
pub fn has_prometheus() -> bool {
    let has = Command::new("promtool").arg("--version").output().is_ok();
    assert!(has || std::env::var_os("CI").is_none(), "CI must install Prometheus");
    if !has {
        eprintln!("Prometheus is not installed, so the alerts and the dashboard are not checked.");
    }
    has
}

#[test]
fn every_alert_fires_when_it_should_and_is_in_the_guide() {
    check_alerts("alerts");
    check_alerts("relay-alerts");
}

fn check_alerts(rules: &str) {
    let read = |file: &str| fs::read_to_string(Path::new(DEPLOY).join(file)).unwrap();
    let (tests, page) = (format!("{rules}.test.yml"), "../docs/reference/monitoring.md");
    for name in read(&format!("{rules}.yml"))
        .lines()
        .filter_map(|line| line.split_once("alert: Hollowmere"))
    {
        assert!(read(&tests).contains(&format!("Hollowmere{}\n", name.1)), "{name:?} has no test");
        assert!(read(page).contains(&format!("| `{}` |", name.1)), "{name:?} has no advice");
    }
    if has_prometheus() {
        let test =
            Command::new("promtool").args(["test", "rules", &tests]).current_dir(DEPLOY).output();
        assert!(test.as_ref().unwrap().status.success(), "{test:?}");
    }
}

/// Starts Prometheus on the shipped configuration, made faster and pointed at `witness`.
pub fn start(watcher: &mut Person, witness: SocketAddr) {
    let config = fs::read_to_string(Path::new(DEPLOY).join("prometheus.yml")).unwrap();
    let config = config.replace("127.0.0.1:7602", &witness.to_string()).replace("5s", "1s");
    fs::write(watcher.folder.join("prometheus.yml"), config).unwrap();
    fs::copy(Path::new(DEPLOY).join("alerts.yml"), watcher.folder.join("alerts.yml")).unwrap();
    let listen = watcher.admin;
    watcher.start(&format!("exec prometheus --config.file prometheus.yml --storage.tsdb.path data --web.listen-address {listen}"));
}

/// Every query of the dashboard, and every series that an alert names, must give a number.
pub async fn check(watcher: &Person, witness: SocketAddr) {
    let read = |file| fs::read_to_string(Path::new(DEPLOY).join(file)).unwrap();
    let (dashboard, alerts): (Value, _) =
        (serde_json::from_str(&read("dashboard.json")).unwrap(), read("alerts.yml"));
    let targets = dashboard["panels"]
        .as_array()
        .unwrap()
        .iter()
        .flat_map(|panel| panel["targets"].as_array().unwrap());
    let panels = targets.map(|target| target["expr"].as_str().unwrap());
    let series =
        alerts.split([' ', '(', ')', '[', '\n']).filter(|word| word.starts_with("hollowmere_"));
    for query in panels.chain(series) {
        let query =
            query.replace("$instance", &witness.to_string()).replace("$__rate_interval", "1m");
        let url = reqwest::Url::parse_with_params(
            &format!("http://{}/api/v1/query", watcher.admin),
            [("query", &query)],
        )
        .unwrap();
        until(&query, async || {
            let (status, answer) = get(url.as_str()).await?;
            assert_ne!(status, 400, "{query}: {answer}");
            answer["data"]["result"][0]["value"][1]
                .as_str()
                .filter(|&value| value != "NaN")
                .map(drop)
        })
        .await;
    }
    let (_, rules) = watcher.admin("/api/v1/rules").await.unwrap();
    for rule in rules["data"]["groups"][0]["rules"].as_array().unwrap() {
        assert!(rule["health"] == "ok" && rule["state"] != "firing", "{rule}");
    }
}
