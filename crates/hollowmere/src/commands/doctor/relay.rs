//! The doctor's look at a relay, which has no disk to judge and no peers.

use hollowmere_protocol::{Card, Founding};
use hollowmere_relay::Phase;

use super::{Finding, check_urls, judge_open_files};
use crate::{
    commands::status::{self, AnyReport},
    files, node,
    node::config::{Config, local_url},
    relay::admin::explain,
};

pub(super) async fn check(config: &Config, founding: &Founding) -> Vec<(&'static str, Finding)> {
    let open_files = node::raise_open_files_limit();
    vec![
        ("node", check_node(config, founding).await),
        ("card", check_card(config, founding)),
        ("urls", check_urls(config, founding).await),
        ("history", check_history(config)),
        ("open files", judge_open_files(open_files, &config.limits)),
    ]
}

async fn check_node(config: &Config, founding: &Founding) -> Finding {
    let url = local_url(config.listen_admin);
    let report = match status::fetch_any(&url).await {
        Ok(AnyReport::Relay(report)) if report.world == founding.id() => report,
        Ok(_) => return Finding::Bad(format!("another node has {url}; change `listen_admin`")),
        Err(error) if error.is::<serde_json::Error>() => return Finding::Doubt(error.to_string()),
        Err(_) => return Finding::Doubt(format!("it does not answer at {url}; start it")),
    };
    let (phase, meaning) = explain(report.relay.phase);
    let text = format!("it is {phase}: {meaning}");
    match report.relay.phase {
        _ if report.relay.counters.false_answers > 0 => Finding::Bad(
            "its witness has sent what no certificate backs; run `hollowmere doctor` there".into(),
        ),
        Phase::Serving => Finding::Good(text),
        Phase::Unlinked | Phase::Unanswered => Finding::Bad(text),
        Phase::Waiting | Phase::Loading | Phase::CatchingUp => Finding::Doubt(text),
    }
}

fn check_card(config: &Config, founding: &Founding) -> Finding {
    let path = config.relay_for.as_deref().expect("only a relay is checked here");
    let card: Card = match files::read_json(path, "a card") {
        Ok(card) => card,
        Err(error) => return Finding::Bad(format!("{error:#}")),
    };
    match founding.witnesses.iter().any(|founder| founder.ed25519 == card.ed25519) {
        true => Finding::Good(format!("{:?} is a founder of this world", card.name)),
        false => Finding::Doubt(format!(
            "{:?} is no founder of this world, which is right only for a witness that came later",
            card.name
        )),
    }
}

fn check_history(config: &Config) -> Finding {
    match config.follow.len() {
        0 => Finding::Doubt(
            "strangers' reads of history reach the witness; name a follower under `follow`".into(),
        ),
        count => Finding::Good(format!("{count} followers are asked before the witness")),
    }
}
