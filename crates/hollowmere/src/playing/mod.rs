//! What the players' commands share: which world, through which witnesses, as whom.

mod citizen_file;
pub mod words;

pub use citizen_file::CitizenFile;

use crate::{
    chain, files,
    remote::{Remotes, is_sound_url},
};
use anyhow::{Context, anyhow, bail, ensure};
use hollowmere_client::{ActError, Config, Event, Follow, Health, Player, Seen};
use hollowmere_gateway::json;
use hollowmere_protocol::{Epoch, Founding, Hash, keys::SecretKey};
use hollowmere_state::Describer;
use rand::seq::SliceRandom;
use serde_json::Value;
use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::time::{Instant, timeout, timeout_at};

const PATIENCE: Duration = Duration::from_secs(15);
/// Beyond this the world has halted or this clock is ahead: a witness that lags so far turns players away.
const CATCH_UP_MAX: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(next_help_heading = "Where and as whom")]
pub struct Args {
    /// A witness's or follower's URL; repeat it to name more [default: those in the citizen file].
    #[arg(long, global = true, env = "HOLLOWMERE_AT", value_name = "URL", value_delimiter = ',')]
    at: Vec<String>,
    /// The file with a citizen's secret key, which `join` makes.
    #[arg(long = "as", global = true, env = "HOLLOWMERE_CITIZEN", value_name = "FILE")]
    #[arg(default_value = "citizen.json")]
    pub citizen_file: PathBuf,
    /// The founding record to trust [default: the citizen file's, or else the witness's].
    #[arg(long, global = true, env = "HOLLOWMERE_FOUNDING", value_name = "FILE")]
    founding: Option<PathBuf>,
    /// Refuse any founding record but the one with this world id.
    #[arg(long, global = true, env = "HOLLOWMERE_WORLD", value_name = "ID")]
    world: Option<Hash>,
    /// Print JSON, one value to a line.
    #[arg(long, global = true)]
    pub json: bool,
}

/// A founding record that is trusted, and witnesses that are not.
pub struct Visit {
    pub founding: Arc<Founding>,
    pub remotes: Remotes,
    citizen: Option<CitizenFile>,
    /// Where the hand-overs are kept beside the citizen file, and the epoch that they reached.
    chain_file: (PathBuf, Epoch),
}

impl Drop for Visit {
    /// A citizen never goes back to an earlier committee, and finds the world when the founders are gone.
    fn drop(&mut self) {
        let (path, saved) = &self.chain_file;
        if self.citizen.is_some()
            && self.founding.committees.newest().epoch() > *saved
            && let Err(error) = chain::write(path, &self.founding)
        {
            eprintln!("The hand-overs are not saved: {error:#}");
        }
    }
}

impl Args {
    pub async fn visit(&self) -> anyhow::Result<Visit> {
        let path = &self.citizen_file;
        let citizen = path.exists().then(|| CitizenFile::read(path)).transpose()?;
        let mut urls = self.at.clone();
        if urls.is_empty() {
            let saved = citizen.as_ref().context("say which witness to ask, with --at URL")?;
            urls = saved.gateways.clone();
            urls.shuffle(&mut rand::rng());
        }
        let mut remotes = Remotes::new(urls)?;
        let is_wanted = |founding: Founding| match self.world {
            Some(id) if id != founding.id() => {
                bail!("that is the world {}, not {id}", founding.id())
            }
            _ => Ok(founding),
        };
        let founding = match (&self.founding, &citizen) {
            (Some(file), _) => is_wanted(files::read_founding(file)?)?,
            (None, Some(citizen)) => is_wanted(citizen.founding.clone().check()?)?,
            (None, None) => {
                let read = |body: &[u8]| is_wanted(Founding::from_json(body)?);
                let founding = ask(&remotes, None, "/v1/founding", read).await?;
                if self.world.is_none() {
                    let id = founding.id();
                    eprintln!("Taking the witness's word for the world. To pin it: --world {id}");
                }
                founding
            }
        };
        let chain_path = path.with_extension(format!("{:.8}.handovers.json", founding.id()));
        if chain_path.exists() {
            chain::read(&chain_path, &founding)?;
        }
        if self.at.is_empty() {
            // Newcomers are tried first, since those in the citizen file may all be gone.
            let newcomers = founding.committees.newcomers().map(|change| &change.url);
            let is_new = |url: &&String| !remotes.urls().contains(url) && is_sound_url(url);
            let mut urls: Vec<_> = newcomers.filter(is_new).collect();
            urls.shuffle(&mut rand::rng());
            remotes = Remotes::new(urls.into_iter().chain(remotes.urls()))?;
        }
        let chain_file = (chain_path, founding.committees.newest().epoch());
        Ok(Visit { founding: founding.into(), remotes, citizen, chain_file })
    }

    pub fn print(&self, value: &Value, sentence: impl FnOnce() -> String) {
        use std::io::Write;
        let line = if self.json { value.to_string() } else { sentence() };
        if writeln!(std::io::stdout(), "{line}").is_err() {
            // Whoever read the pipe, such as `head`, has had enough.
            std::process::exit(0);
        }
    }
}

impl Visit {
    pub fn describer(&self) -> Describer<'_> {
        Describer::newest(&hollowmere_rules::Hollowmere, &self.founding)
    }

    pub fn citizen(&self) -> anyhow::Result<&CitizenFile> {
        let hint = "there is no citizen file: run `hollowmere join NAME`, or name one with --as";
        let citizen = self.citizen.as_ref().context(hint)?;
        ensure!(
            citizen.founding.world_id() == self.founding.id(),
            "the citizen is another world's"
        );
        Ok(citizen)
    }

    pub fn player(&self, follow: Follow, key: Option<SecretKey>) -> Player {
        let urls = self.remotes.urls();
        let config = Config::new(follow, key, (0..urls.len()).collect());
        Player::new(self.founding.clone(), urls.into(), config)
    }

    /// Waits for a tick that has all that earlier commands did. The witness that confirmed those
    /// may be ahead of this one, so that is the tick due now, unless it fails to come.
    pub async fn catch_up(&self, player: &mut Player) -> anyhow::Result<Arc<Seen>> {
        let due = self.founding.tick_at(SystemTime::now());
        let mut seen = self.arrive(player).await?;
        let deadline = Instant::now() + CATCH_UP_MAX;
        while seen.tick() < due
            && let Ok(newer) = timeout_at(deadline, self.arrive(player)).await
        {
            seen = newer?;
        }
        Ok(seen)
    }

    /// Waits for the next tick that is not from history.
    pub async fn arrive(&self, player: &mut Player) -> anyhow::Result<Arc<Seen>> {
        let mut trouble = "none could be reached".to_owned();
        let first = async {
            loop {
                match player.next().await {
                    Event::Tick(seen) if seen.is_complete(player.client().follow()) => {
                        return Ok(seen);
                    }
                    Event::Health(Health::TwoChains) => bail!(ActError::TwoChains),
                    Event::Left { gateway, trouble: why } => {
                        trouble = format!("{}: {why}", player.address(gateway));
                    }
                    _ => {}
                }
            }
        };
        timeout(PATIENCE, first).await.map_err(|_| anyhow!("no witness gave a tick; {trouble}"))?
    }

    /// The URLs given, and those that the first to answer recommends.
    pub async fn gateways(&self) -> Vec<String> {
        let read = |body: &[u8]| Ok(serde_json::from_slice::<json::Status>(body)?.gateways);
        let others = ask(&self.remotes, None, "/v1/status", read).await.unwrap_or_default();
        let mut urls = self.remotes.urls().to_vec();
        urls.extend(others.into_iter().take(256).filter(|url| is_sound_url(url)));
        urls.sort();
        urls.dedup();
        urls
    }
}

/// Asks one witness after another, until `check` accepts an answer. `founding` first learns the
/// hand-overs of the one who answered.
pub async fn ask<T>(
    remotes: &Remotes,
    founding: Option<&Founding>,
    path: &str,
    check: impl Fn(&[u8]) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut failures = Vec::new();
    for (remote, url) in remotes.urls().iter().enumerate() {
        let body = timeout(PATIENCE, remotes.get(remote, path)).await;
        let body = body.context("it did not answer").flatten().and_then(|(status, body)| {
            if status.is_success() {
                return Ok(body);
            }
            let error = serde_json::from_slice::<json::Error>(&body).context(status)?;
            bail!("{}", error.message.escape_debug())
        });
        if let Some(founding) = founding
            && body.is_ok()
        {
            chain::fetch_from(remotes, remote, founding).await?;
        }
        let answer = body.and_then(|body| check(&body).context("its answer is refused"));
        match answer {
            Ok(answer) => return Ok(answer),
            Err(error) => failures.push(format!("{url}: {error:#}")),
        }
    }
    bail!("{}", failures.join("\n       "))
}
