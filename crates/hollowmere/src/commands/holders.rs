//! `hollowmere holders`: tells a leaver when its history may go.
//!
//! A hand-over takes minutes, and a newcomer's archive may take months to fill. Each witness is taken
//! at its signed word, so a quorum must say that they hold all of it. Then more than a third of the seats
//! are honest holders, as after any tick, and can mend each other's rot. Cheats can make a leaver wait,
//! which loses nothing. Where history is shared, a witness says so only while the pledges of its
//! committee leave every shared chapter its slack.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::Context;
use futures::future::join_all;
use hollowmere_history::{HeldFolder, copy_log};
use hollowmere_network::{Peers, Topic};
use hollowmere_protocol::{Committee, Founding, Handover, decode, encode};
use tokio::time::{sleep, timeout};

use crate::{
    files, holding,
    node::{
        self, addresses,
        config::{self, Config},
        folder::{self, Mounts},
    },
    remote::{Remotes, is_sound_url},
};

const PATIENCE: Duration = Duration::from_secs(5);

pub async fn run(args: config::Args) -> anyhow::Result<()> {
    let config = args.load()?;
    config.refuse_root_in_anothers_folder()?;
    let founding = files::read_founding(&config.founding)?;
    node::learn_chain(&config, &founding)?;
    let log = HeldFolder::open(&config.log_folder).ok();
    let found = log.and_then(|log| Some((folder::witness_of(log.path())?, log)));
    let (key, log) = found.with_context(|| {
        format!(
            "{} is no witness's log; run this in the leaver's folder",
            config.log_folder.display()
        )
    })?;
    let (mut said, mut is_log_archived) = (String::new(), false);
    loop {
        let committee = founding.committees.newest().clone();
        let (seats, _) = addresses::read(&config.addresses, &founding)?;
        let remotes = holders_at(addresses::for_players(&seats).0.into_iter())?;
        // Later ticks are this committee's own.
        let (last, needed) = (committee.first_tick(), committee.quorum());
        let count = count_holders(&remotes, &committee, &founding).await;
        // Those who were asked may have left since.
        learn_chain(&remotes.peers(), &founding).await;
        let why = if committee.witness_with(&key).is_some() {
            "this witness still has its seat".into()
        } else if count >= needed && founding.committees.newest().epoch() == committee.epoch() {
            println!("{count} witnesses hold all history through tick {last}. Yours may go.");
            return Ok(());
        } else {
            let mut failure = None;
            // The witness may have been stopped before it did that, and cannot start without its key.
            if !is_log_archived {
                let archived = archive_log(log.path(), &config, &founding).await;
                is_log_archived = archived.is_ok();
                failure =
                    archived.err().map(|it| format!(". It lacks your log's ticks so far: {it:#}"));
            }
            format!(
                "{count} of the {needed} witnesses needed hold all history through tick {last}. \
                 Keep your data. If that stays so, give them a copy of your archive{}",
                failure.unwrap_or_default()
            )
        };
        if why != said {
            eprintln!("Waiting: {why}.");
            said = why;
        }
        sleep(Duration::from_secs(2)).await;
    }
}

async fn archive_log(log: &Path, config: &Config, founding: &Founding) -> anyhow::Result<()> {
    let mut archive = node::open_archive(config)?;
    if let Some(path) = config.archive_folder() {
        let mut mounts = Mounts::of(config);
        mounts.expect_the_archive_of_an_old_log(log, path);
        let find = mounts.watch_archive(path.into());
        archive = archive.guarded(move || find());
    }
    Ok(copy_log(&folder::files_in(log).join("history"), founding, &archive).await?)
}

/// Two seats that name one URL are one holder. A newcomer's URL may be anything.
fn holders_at(urls: impl Iterator<Item = String>) -> anyhow::Result<Remotes> {
    let urls = urls.map(|url| url.trim_end_matches('/').to_owned());
    Remotes::new(BTreeSet::from_iter(urls.filter(|url| is_sound_url(url))))
}

async fn count_holders(remotes: &Remotes, committee: &Committee, founding: &Founding) -> usize {
    let ask = |remote| timeout(PATIENCE, holding::ask(remotes, remote, founding));
    let answers =
        join_all((0..remotes.urls().len()).map(ask)).await.into_iter().flatten().flatten();
    let holders = answers.filter(|&(_, whole)| whole >= committee.first_tick());
    BTreeSet::from_iter(holders.filter_map(|(key, _)| committee.witness_with(&key))).len()
}

async fn learn_chain(peers: &Peers, founding: &Founding) {
    let known = encode(&founding.committees.newest().epoch());
    let ask = |&peer| timeout(PATIENCE, peers.ask(peer, Topic::Handovers, known.clone().into()));
    for answer in join_all(peers.ids().iter().map(ask)).await.into_iter().flatten().flatten() {
        let chain = decode::<Vec<Handover>>(&answer).unwrap_or_default();
        let _ = chain.into_iter().try_for_each(|handover| founding.learn(handover).map(drop));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_counts_once_and_an_unsound_one_keeps_no_leaver_waiting() {
        let urls = ["http://a:1", "http://a:1/", "http://b:port", "http://"];
        assert_eq!(holders_at(urls.into_iter().map(Into::into)).unwrap().urls(), ["http://a:1"]);
    }
}
