//! `hollowmere doctor`: is this machine fit to be a witness, or a relay? It is safe beside a running one.

mod own;
mod relay;

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use futures::future::join_all;
use hollowmere_client::now_ms;
use hollowmere_gateway::json::Status;
use hollowmere_protocol::{Founding, Tick};
use tokio::time::timeout;

use crate::{
    chain, files,
    node::{
        self, Identity,
        addresses::{self, Address},
        config::{self, Config},
        folder, key_file,
    },
    remote::{Remotes, without_passwords},
};

const PATIENCE: Duration = Duration::from_secs(3);
/// A clock that is further off votes late, or holds up a leader's proposal.
const CLOCK_OFFSET_MS_MAX: i64 = 50;
/// Five syncs lie on a tick's path, and the tick has 200 ms to spare.
const SYNC_MS_MAX: u128 = 20;
const LOG_ROOM_MB: u64 = 2000;
/// For all that one check does with a disk.
const DISK_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq)]
enum Finding {
    Good(String),
    /// The witness will run, but not as well as it should, or this could not be told.
    Doubt(String),
    Bad(String),
}

pub async fn run(args: config::Args) -> anyhow::Result<()> {
    let config = args.load()?;
    if config.relay_for.is_some() {
        let founding = files::read_founding(&config.founding)?;
        return show(&relay::check(&config, &founding).await);
    }
    config.refuse_root_in_anothers_folder()?;
    let founding = files::read_founding(&config.founding)?;
    config.refuse_a_forgotten_key()?;
    let (peers, urls) = match config.key {
        Some(_) => check_peers(&config, &founding).await?,
        None if config.sentry_for.is_some() => (own::check_witness_link(&config).await, Vec::new()),
        None => check_sources(&config, &founding).await?,
    };
    let offsets = join_all(urls.iter().map(|url| clock_offset_ms(url, &founding))).await;
    let state_mb = founding.world.state_mb.into();
    let (node, sync, room, archive) = tokio::join!(
        own::check_node(&config, &founding),
        patiently(&config, sync_times_ms),
        patiently(&config, move |config| check_room(config, state_mb)),
        own::check_archive(&config),
    );
    let mut findings = vec![
        ("node", node),
        ("peers", peers),
        ("urls", check_urls(&config, &founding).await),
        ("clock", judge_clock(offsets.into_iter().flatten().collect())),
        ("sync", sync.map_or_else(unwritable, judge_sync)),
        ("disk", room.unwrap_or_else(unwritable)),
        ("archive", archive),
        ("open files", judge_open_files(node::raise_open_files_limit(), &config.limits)),
    ];
    findings.extend(own::check_keys_disk(&config).map(|finding| ("key", finding)));
    findings.extend(own::check_note_of_mounts(&config).map(|finding| ("mounts", finding)));
    show(&findings)
}

fn show(findings: &[(&str, Finding)]) -> anyhow::Result<()> {
    for (subject, finding) in findings {
        match finding {
            Finding::Good(text) => println!("ok    {subject:<11} {text}"),
            Finding::Doubt(text) => println!("hmm   {subject:<11} {text}"),
            Finding::Bad(text) => println!("FIX   {subject:<11} {text}"),
        }
    }
    ensure!(
        !findings.iter().any(|(_, finding)| matches!(finding, Finding::Bad(_))),
        "fix what is marked FIX"
    );
    Ok(())
}

/// For a witness or a newcomer. Also gives the others' public URLs.
async fn check_peers(
    config: &Config,
    founding: &Founding,
) -> anyhow::Result<(Finding, Vec<String>)> {
    let own = match Identity::load(config, founding) {
        Err(_) if config.name.is_some() => {
            // A newcomer, or a successor without its disk, has to ask who has the seats now.
            let urls = [config.follow.clone(), listed_urls(config, founding)?].concat();
            chain::fetch(&Remotes::new(urls)?, founding).await?;
            let key = config.key.as_deref().map(key_file::read).transpose()?;
            node::learn_chain(config, founding)?;
            key.and_then(|key| founding.committees.seat_of(&key.ed25519().public()))
        }
        identity => identity?.map(|identity| identity.id),
    };
    let (addresses, _) = addresses::read(&config.addresses, founding)?;
    let others: Vec<_> = (0..).zip(addresses).filter(|(id, _)| Some(*id) != own).collect();
    let cards = founding.committees.newest().cards();
    let round_trips = join_all(others.iter().map(async |(id, address)| {
        (cards[usize::from(*id)].name.as_str(), round_trip_ms(address).await)
    }));
    let finding = judge_peers(
        &round_trips.await,
        founding.committees.newest().quorum() - usize::from(own.is_some()),
    );
    Ok((finding, others.into_iter().filter_map(|(_, address)| address.public_url).collect()))
}

/// A follower needs one public port of this world, and no witness's own. Also gives its sources' URLs.
async fn check_sources(
    config: &Config,
    founding: &Founding,
) -> anyhow::Result<(Finding, Vec<String>)> {
    node::learn_chain(config, founding)?;
    let urls = match config.follow.is_empty() {
        true => listed_urls(config, founding).context("a follower needs a list, or --follow")?,
        false => config.follow.clone(),
    };
    let remotes = Remotes::new(&urls)?;
    let statuses = (0..urls.len()).map(|remote| timeout(PATIENCE, remotes.status(remote)));
    let statuses = join_all(statuses).await.into_iter().flatten().flatten();
    let count = statuses.filter(|status| status.world == founding.id()).count();
    let text = format!("{count} of {} sources answer for this world", urls.len());
    let finding = match count {
        0 => Finding::Bad(format!("{text}; name a living witness's URL under `follow`")),
        _ if count < urls.len() => Finding::Doubt(text),
        _ => Finding::Good(text),
    };
    Ok((finding, urls))
}

/// Every URL that this node asks or sends players to. Its own shows whether its proxy works.
async fn check_urls(config: &Config, founding: &Founding) -> Finding {
    // A list that is needed has been read already.
    let seats = addresses::read(&config.addresses, founding).unwrap_or_default().0;
    let listed = addresses::for_players(&seats).0.into_iter();
    let named = [&config.follow, &config.indexes, &config.relays, &config.sentries];
    let urls = BTreeSet::from_iter(listed.chain(named.into_iter().flatten().cloned()));
    let faults = join_all(urls.iter().map(async |url| {
        let error = check_url(url, founding).await.err()?;
        Some(without_passwords(&format!("{url} ({})", error.root_cause())))
    }));
    let faults = Vec::from_iter(faults.await.into_iter().flatten());
    match faults.is_empty() {
        true if urls.is_empty() => Finding::Doubt("the address list has none for players".into()),
        true => Finding::Good(format!("{} serve this world", urls.len())),
        false => Finding::Doubt(format!("cannot use {}", faults.join(", "))),
    }
}

async fn check_url(url: &str, founding: &Founding) -> anyhow::Result<()> {
    let remote = Remotes::new([url])?;
    let answer = timeout(PATIENCE, remote.get(0, "/v1/status")).await;
    let (code, body) = answer.ok().context("no answer")??;
    ensure!(code.is_success(), "{code}");
    let status: Status = serde_json::from_slice(&body).ok().context("not a public port")?;
    ensure!(status.world == founding.id(), "another world");
    Ok(())
}

fn listed_urls(config: &Config, founding: &Founding) -> anyhow::Result<Vec<String>> {
    Ok(addresses::sound_urls(&addresses::read(&config.addresses, founding)?.0))
}

async fn round_trip_ms(address: &Address) -> Option<u128> {
    let address = address.witness.clone();
    let probe = tokio::task::spawn_blocking(move || hollowmere_network::probe(&address, PATIENCE));
    Some(probe.await.ok()?.ok()?.as_millis())
}

/// How far our clock is ahead of this witness's, from the quickest of a few exchanges.
async fn clock_offset_ms(url: &str, founding: &Founding) -> Option<i64> {
    let remote = Remotes::new([url]).ok()?;
    let mut samples = Vec::new();
    for _ in 0..3 {
        let (sent, started) = (now_ms(), Instant::now());
        let status = timeout(PATIENCE, remote.status(0)).await.ok()??;
        let took = started.elapsed().as_millis() as u64;
        // Before the world starts, an age of 0 is no reading of the clock.
        let age_ms = status.age_ms.filter(|&age| age > 0 && status.world == founding.id())?;
        let theirs = founding.boundary_ms(Tick(status.newest?)).saturating_add(age_ms);
        samples.push((took, (sent + took / 2).checked_signed_diff(theirs)?));
    }
    samples.into_iter().min().map(|(_, offset)| offset)
}

/// Does the work on a thread of its own, which is left behind if a disk hangs.
async fn patiently<T: Send + 'static>(
    config: &Config,
    work: impl FnOnce(&Config) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (config, (answer, answered)) = (config.clone(), tokio::sync::oneshot::channel());
    std::thread::Builder::new().spawn(move || drop(answer.send(work(&config))))?;
    let late = || format!("its disk has not answered in {} s", DISK_PATIENCE.as_secs());
    timeout(DISK_PATIENCE, answered).await.ok().with_context(late)??
}

fn sync_times_ms(config: &Config) -> anyhow::Result<Vec<u128>> {
    let folder = folder::Mounts::of(config).make(&config.log_folder)?;
    let mut file = tempfile::tempfile_in(folder.path())?;
    let sync = |_| {
        let started = Instant::now();
        file.write_all(&[0x5a; 32 << 10])?;
        file.sync_data().map(|()| started.elapsed().as_millis())
    };
    Ok((0..30).map(sync).collect::<std::io::Result<_>>()?)
}

fn check_room(config: &Config, world_mb: u64) -> anyhow::Result<Finding> {
    folder::Mounts::of(config).make(&config.state_folder)?;
    let held = fs::read_dir(folder::files_in(&config.state_folder)).into_iter().flatten();
    let held: u64 = held.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
    let state_mb = (folder::free_bytes(&config.state_folder)? + held) / 1_000_000;
    let log_mb = folder::free_bytes(&config.log_folder)? / 1_000_000;
    Ok(judge_room(state_mb, log_mb, world_mb))
}

fn unwritable(error: anyhow::Error) -> Finding {
    Finding::Bad(format!("a data folder cannot be used: {error:#}"))
}

fn judge_peers(round_trips: &[(&str, Option<u128>)], needed: usize) -> Finding {
    let silent: Vec<_> =
        round_trips.iter().filter(|peer| peer.1.is_none()).map(|peer| peer.0).collect();
    let mut times: Vec<_> = round_trips.iter().filter_map(|peer| peer.1).collect();
    times.sort_unstable();
    let advice = || {
        format!(
            "no answer from {}; check the address list, and that both firewalls let UDP reach the listed port",
            silent.join(", ")
        )
    };
    match times.get(needed - 1) {
        None => Finding::Bad(format!("too few for a quorum: {}", advice())),
        Some(_) if !silent.is_empty() => Finding::Doubt(advice()),
        Some(ms @ 251..) => {
            Finding::Doubt(format!("a quorum is {ms} ms away; ticks are tuned for 250 or less"))
        }
        Some(ms) => Finding::Good(format!("all {} answer, a quorum within {ms} ms", times.len())),
    }
}

/// The median, so that a few wrong or lying clocks do not matter.
fn judge_clock(mut offsets_ms: Vec<i64>) -> Finding {
    offsets_ms.sort_unstable();
    let Some(&offset) = offsets_ms.get(offsets_ms.len() / 2) else {
        return Finding::Doubt(
            "no running witness to compare with; make sure that chrony or ntpd runs".into(),
        );
    };
    let text = format!("{offset:+} ms from the median of {} witnesses", offsets_ms.len());
    match offset.saturating_abs() {
        ..=CLOCK_OFFSET_MS_MAX => Finding::Good(text),
        _ => Finding::Bad(format!("{text}; run chrony or ntpd")),
    }
}

fn judge_sync(mut times_ms: Vec<u128>) -> Finding {
    times_ms.sort_unstable();
    let (median, slowest) = (times_ms[times_ms.len() / 2], times_ms[times_ms.len() - 1]);
    let text = format!("median {median} ms, slowest {slowest} ms");
    match median {
        ..=SYNC_MS_MAX => Finding::Good(text),
        _ => {
            Finding::Doubt(format!("{text}; put log_folder on a local SSD that does nothing else"))
        }
    }
}

fn judge_room(state_mb: u64, log_mb: u64, first_state_mb: u64) -> Finding {
    let needed_mb = first_state_mb * 3 / 2;
    if state_mb < needed_mb {
        Finding::Bad(format!(
            "state_folder has room for {state_mb} MB; give it {needed_mb} or more"
        ))
    } else if log_mb < LOG_ROOM_MB {
        Finding::Bad(format!("log_folder has room for {log_mb} MB; give it {LOG_ROOM_MB} or more"))
    } else {
        Finding::Good(format!(
            "room for {} GB of state and {} GB of log",
            state_mb / 1000,
            log_mb / 1000
        ))
    }
}

fn judge_open_files(limit: u64, limits: &hollowmere_gateway::Limits) -> Finding {
    let connections = limits.connections;
    let needed = u64::from(connections) + u64::from(limits.own_files());
    match limit >= needed {
        true => Finding::Good(format!("{limit}, enough for {connections} connections")),
        false => Finding::Doubt(format!(
            "{limit} allowed; raise LimitNOFILE to {needed}, or lower `connections`"
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::{Finding::*, *};

    #[tokio::test]
    async fn the_url_of_a_relay_is_called() {
        use clap::{Args, FromArgMatches};
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, axum::Router::new()).into_future());
        let command = config::Args::augment_args(clap::Command::new("doctor"));
        let args = config::Args::from_arg_matches(&command.get_matches_from(["doctor"])).unwrap();
        let config = Config { relays: vec![url.clone()], ..args.load().unwrap() };
        let finding = check_urls(&config, &hollowmere_testing::TestCommittee::of(4).founding).await;
        assert!(matches!(&finding, Doubt(text) if text.contains(&url)), "{finding:?}");
    }

    #[test]
    fn each_ailment_is_found_and_comes_with_its_cure() {
        let says = |text: String, cure: &str| assert!(text.contains(cure), "{text}");
        let peers = [("ada", Some(90)), ("bram", None), ("cleo", Some(300))];
        let Bad(text) = judge_peers(&peers, 3) else { panic!() };
        says(text, "no answer from bram");
        assert!(matches!(judge_peers(&peers, 2), Doubt(_)));
        let Bad(text) = judge_clock(vec![-400, -390, 2]) else { panic!() };
        says(text, "-390 ms");
        assert!(matches!(judge_clock(vec![i64::MIN, 3, 5]), Good(_)), "one liar does not matter");
        let Doubt(text) = judge_sync(vec![1, 40, 50]) else { panic!() };
        says(text, "local SSD");
        let Bad(text) = judge_room(25_000, 9000, 20_000) else { panic!() };
        says(text, "give it 30000");
        let Doubt(text) = judge_open_files(1024, &Default::default()) else { panic!() };
        says(text, "LimitNOFILE to 19000");
    }
}
