//! What the players' commands share: which world, through which witnesses, as whom.

mod ask;
mod citizen_file;
mod memory;
mod present;
pub mod turn;
pub mod words;

pub use ask::{Answer, prove_present};
pub use citizen_file::CitizenFile;

use crate::{
    files,
    remote::{Remotes, is_sound_url, without_passwords},
};
use anyhow::{Context, anyhow, bail, ensure};
use ask::{NotYet, ask};
use hollowmere_client::{Config, Event, Follow, Health, Player, Seen};
use hollowmere_gateway::json;
use hollowmere_protocol::{
    Action, Fate, FateProof, Founding, Hash, Tick,
    account::{Account, AccountVerb},
    api::Request,
    decode, encode,
    keys::SecretKey,
};
use hollowmere_state::Describer;
use memory::Memory;
use present::Present;
use rand::seq::SliceRandom;
use serde_json::Value;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout, timeout_at},
};

const PATIENCE: Duration = Duration::from_secs(15);
/// Beyond this the world has halted or this clock is ahead: a witness that lags so far turns players away.
const CATCH_UP_MAX: Duration = Duration::from_secs(3);
/// A healthy witness's newest tick is at most this far behind the one that is due.
const LAG_TICKS_MAX: u64 = 4;

const NOT_JOINED: &str = "this citizen has not joined";
const NOT_A_LIVE_KEY: &str =
    "this key may not act for the citizen: it was revoked, or the citizen lapsed and was replaced";

#[derive(clap::Args)]
#[command(next_help_heading = "Where and as whom")]
pub struct Args {
    /// A witness's or follower's URL, to be tried before those in the citizen file; repeat it to name more.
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
    #[arg(value_parser = parse_world)]
    world: Option<Hash>,
    /// Print JSON, one value to a line.
    #[arg(long, global = true)]
    pub json: bool,
}

fn parse_world(text: &str) -> Result<Hash, &'static str> {
    let id = text.trim().trim_start_matches("0x").parse();
    id.map_err(|_| "write all 64 digits of the world id, as `/v1/status` gives them")
}

/// A founding record that is trusted, and witnesses that are not.
pub struct Visit {
    pub founding: Arc<Founding>,
    pub remotes: Remotes,
    /// Another game's rules and their version, once they are fetched.
    pub module: Option<(&'static hollowmere_sandbox::Module, u32)>,
    citizen: Option<CitizenFile>,
    citizen_path: PathBuf,
    memory: Memory,
    /// By a quorum's proof, no later tick was certified when this run asked. `None` if no witness gave one.
    present: OnceCell<Option<Present>>,
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.memory.save_chain(&self.founding);
        self.memory.sync();
    }
}

impl Args {
    pub async fn visit(&self) -> anyhow::Result<Visit> {
        let path = &self.citizen_file;
        self.visit_as(turn::is_there(path)?.then(|| CitizenFile::read(path)).transpose()?).await
    }

    pub async fn visit_as(&self, citizen: Option<CitizenFile>) -> anyhow::Result<Visit> {
        ensure!(
            !self.at.is_empty() || citizen.is_some(),
            "say which witness to ask, with --at URL"
        );
        let given = Remotes::new(&self.at)?;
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
                let read =
                    |body: &[u8]| is_wanted(crate::files::parse_founding(body)?).map(Answer::Good);
                let founding = ask(&given, None, "/v1/founding", read).await?;
                if self.world.is_none() {
                    let id = founding.id();
                    eprintln!("Taking the witness's word for the world. To pin it: --world {id}");
                }
                founding
            }
        };
        let founding = Arc::new(founding);
        let memory = Memory::open(&self.citizen_file, citizen.is_some(), &founding)?;

        // Those that were given may be cut off, and those in the citizen file may all be gone.
        let newcomers = founding.committees.newcomers().map(|change| change.url.clone()).collect();
        let saved = citizen.iter().filter(|it| it.founding.world_id() == founding.id());
        let saved = saved.flat_map(|citizen| citizen.gateways.clone()).collect();
        let mut urls = given.urls().to_vec();
        for mut more in [newcomers, saved, recommended(&given, &founding).await] {
            more.shuffle(&mut rand::rng());
            for url in more.iter().map(|url| url.trim_end_matches('/').to_owned()) {
                // A stranger may have named it, and it is printed when it fails.
                if is_sound_url(&url) && !url.contains(char::is_control) && !urls.contains(&url) {
                    urls.push(url);
                }
            }
        }
        let remotes = Remotes::new(urls).unwrap_or(given);
        ensure!(!remotes.urls().is_empty(), "say which witness to ask, with --at URL");
        let citizen_path = self.citizen_file.clone();
        Ok(Visit {
            founding,
            remotes,
            module: None,
            citizen,
            citizen_path,
            memory,
            present: OnceCell::new(),
        })
    }

    /// For output that may end when its reader has had enough, as `head` does.
    pub fn print(&self, value: &Value, sentence: impl FnOnce() -> String) {
        match self.write(value, sentence) {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => crate::process::exit(0),
            Err(error) => {
                eprintln!("Cannot write the answer: {error}");
                crate::process::exit(1);
            }
        }
    }

    /// For a command whose exit status must be its action's, even if nobody reads.
    pub fn report(&self, value: &Value, sentence: impl FnOnce() -> String) {
        let _ = self.write(value, sentence);
    }

    fn write(&self, value: &Value, sentence: impl FnOnce() -> String) -> io::Result<()> {
        let line =
            if self.json { crate::output::inert_json(&value.to_string()) } else { sentence() };
        writeln!(io::stdout(), "{line}")
    }
}

/// The URLs that the first of these to answer names. A liar can name only so many that they do not crowd out the rest.
async fn recommended(given: &Remotes, founding: &Founding) -> Vec<String> {
    let read = |body: &[u8]| Ok(Answer::Good(serde_json::from_slice::<json::Status>(body)?));
    let status = timeout(CATCH_UP_MAX, ask(given, None, "/v1/status", read)).await;
    status
        .into_iter()
        .flatten()
        .flat_map(|status| status.gateways)
        .take(2 * founding.committees.newest().size())
        .collect()
}

/// The followed citizen's account.
pub fn account(seen: &Seen) -> Option<Account> {
    seen.record.as_ref().and_then(|(_, record)| Account::of_record(record))
}

impl Visit {
    pub fn describer(&self) -> Describer<'_> {
        match self.module {
            Some((module, version)) => {
                Describer::by(module, self.founding.context(version, Tick(0)))
            }
            None => Describer::newest(&hollowmere_rules::Hollowmere, &self.founding),
        }
    }

    pub fn is_hollowmere(&self) -> bool {
        self.founding.game == crate::Program::HOLLOWMERE.game.name()
    }

    /// Another game would take this one's verbs for its own.
    pub fn check_game(&self) -> anyhow::Result<()> {
        ensure!(
            self.is_hollowmere(),
            "this world plays the game {:?}, and this command knows only Hollowmere. If that game is a \
             module, `act verb` sends its verbs",
            self.founding.game
        );
        Ok(())
    }

    /// For opening letters: with the keys of a `replace-key` that was interrupted, and may have applied.
    pub fn secrets(&self) -> anyhow::Result<Vec<[u8; 32]>> {
        let citizen = self.citizen()?;
        let successors = citizen.successors(&self.citizen_path);
        Ok(successors.iter().chain([citizen]).flat_map(CitizenFile::secrets).collect())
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
        // The memory keeps the chain.
        let config = Config { keeps_chain: false, ..config };
        Player::new(self.founding.clone(), urls.into(), config)
    }

    /// To be called before anything of `tick` is shown. No later answer about the present is older.
    pub fn remember(&self, tick: Tick) {
        self.memory.save_chain(&self.founding);
        self.memory.raise(tick);
    }

    /// Gives a new citizen file all that this run knows.
    pub fn remember_beside(&self, citizen_path: &Path, tick: Tick) -> anyhow::Result<()> {
        let memory = Memory::open(citizen_path, true, &self.founding)?;
        memory.save_chain(&self.founding);
        memory.raise(tick.max(self.memory.newest()));
        memory.sync();
        Ok(())
    }

    /// To be awaited before a question about the present, since this machine's clock may be behind.
    pub async fn prove_present(&self) {
        let prove = async || prove_present(&self.remotes, &self.founding).await.map(Present::new);
        self.present.get_or_init(prove).await;
    }

    /// After a wait, in which the world may have halted or resumed.
    pub fn forget_present(&mut self) {
        self.present.take();
    }

    fn proved(&self) -> Option<Tick> {
        Some(self.present.get()?.as_ref()?.tick)
    }

    /// By the proof, and only without one by this machine's clock, which may be off either way.
    fn due(&self) -> Tick {
        match self.present.get() {
            Some(Some(present)) => present.due(self.founding.tick_ms.into()),
            _ => self.founding.tick_at(SystemTime::now()),
        }
    }

    pub fn is_recent(&self, tick: Tick) -> bool {
        tick + LAG_TICKS_MAX >= self.due()
    }

    /// Says so if an answer about the present is old, or may be.
    pub fn warn_if_old(&self, tick: Tick) {
        if !self.is_recent(tick) {
            let age_s = self.due().since(tick).saturating_mul(self.founding.tick_ms.into()) / 1000;
            eprintln!(
                "This is as of tick {tick}, which is {age_s} s old. No witness gave a newer one."
            );
        } else if self.proved().is_none() {
            eprintln!("This is as of tick {tick}, which may be old. No witness proved it current.");
        }
    }

    /// Asks one witness after another.
    pub async fn ask<T>(
        &self,
        path: &str,
        check: impl Fn(&[u8]) -> anyhow::Result<Answer<T>>,
    ) -> anyhow::Result<T> {
        ask(&self.remotes, Some(&self.founding), path, check).await
    }

    /// Judges an answer about the present, which is proved for `tick`.
    pub fn as_of<T>(&self, tick: Tick, answer: T) -> anyhow::Result<Answer<T>> {
        let shown = self.memory.newest();
        if tick < shown {
            bail!(NotYet(format!("it is of tick {tick}, and tick {shown} was shown before")));
        }
        Ok(if self.is_recent(tick) { Answer::Good(answer) } else { Answer::Doubtful(tick, answer) })
    }

    /// A proved fate, or `None` if no witness that answered has one. `is_settled` says that there must be one.
    pub async fn fate(&self, action: &Action, is_settled: bool) -> anyhow::Result<Option<Fate>> {
        let check = |body: &[u8]| {
            let proof = serde_json::from_slice::<json::Fate>(body)?.proof;
            if proof.is_empty() {
                ensure!(!is_settled, NotYet("it says that the action is still pending".into()));
                return Ok(Answer::Doubtful(Tick(0), None));
            }
            Ok(Answer::Good(Some(decode::<FateProof>(&proof)?.verify(action, &self.founding)?)))
        };
        let fate = self.ask(&format!("/v1/fate/{}", hex::encode(encode(action))), check).await?;
        fate.iter().for_each(|fate| self.remember(fate.tick()));
        Ok(fate)
    }

    /// Waits until an action of an earlier run can no longer apply. `player` follows its citizen.
    pub async fn outlast(&self, player: &mut Player, action: &Action) -> anyhow::Result<Arc<Seen>> {
        let mut seen = self.catch_up(player).await?;
        while !is_over(action, seen.tick(), account(&seen).as_ref()) {
            // A deed that was interrupted may be left to expire. These live too long for that.
            if AccountVerb::claims(&action.verb) {
                player.send_untracked(encode(&Request::Submit(action.clone())).into());
            }
            seen = self.arrive(player).await?;
        }
        Ok(seen)
    }

    /// Fails unless the citizen file has a live key of this account, which may be that of an unfinished `replace-key`.
    pub fn check_own(&self, account: Option<&Account>) -> anyhow::Result<()> {
        let (own, account) = (self.citizen()?, account.context(NOT_JOINED)?);
        let (path, mut live) = (&self.citizen_path, vec![own.clone()]);
        live.extend(own.successors(path));
        // Another command may have replaced the key since the file was read.
        if let Some(newer) = own.other_key(path) {
            live.extend(newer.successors(path));
            live.push(newer);
        }
        live.retain(|file| file.may_sign_for(account));
        ensure!(!live.is_empty(), NOT_A_LIVE_KEY);
        ensure!(
            own.is_of(account) || live.iter().any(|file| file.is_of(account)),
            "this key may not act for the citizen: it has never acted for the id's present holder, \
             who may be a stranger. If `look entity {}` shows your own \
             citizen, set \"safe_until\" in {} to {}",
            own.citizen,
            path.display(),
            account.safe_until(&self.founding.world)
        );
        Ok(())
    }

    /// Waits for a tick in which the followed citizen is the file's. Only the tick that is due can deny that.
    pub async fn find_own(
        &self,
        player: &mut Player,
        mut seen: Arc<Seen>,
    ) -> anyhow::Result<Arc<Seen>> {
        let (due, deadline) = (self.due(), Instant::now() + PATIENCE);
        loop {
            match self.check_own(account(&seen).as_ref()) {
                Ok(()) => return Ok(seen),
                Err(error) if seen.tick() >= due => return Err(error),
                Err(_) => {}
            }
            let tick = seen.tick();
            seen = timeout_at(deadline, self.arrive(player)).await.map_err(|_| {
                anyhow!("no witness gave a tick after {tick}, which is old and lacks this key")
            })??;
        }
    }

    /// Waits for a tick that has all that earlier commands did, also those on other machines. That is the
    /// tick due now, unless it fails to come.
    pub async fn catch_up(&self, player: &mut Player) -> anyhow::Result<Arc<Seen>> {
        let by_clock = self.due();
        let ((), seen) = tokio::join!(self.prove_present(), self.arrive(player));
        let (mut seen, due) = (seen?, by_clock.max(self.proved().unwrap_or_default()));
        let deadline = Instant::now() + CATCH_UP_MAX;
        while seen.tick() < due
            && let Ok(newer) = timeout_at(deadline, self.arrive(player)).await
        {
            seen = newer?;
        }
        Ok(seen)
    }

    /// Waits for the next tick that is not from history, nor older than one that was shown. Waits out a halt.
    pub async fn arrive(&self, player: &mut Player) -> anyhow::Result<Arc<Seen>> {
        let mut trouble = "none could be reached".to_owned();
        let mut deadline = Instant::now() + PATIENCE;
        let mut was_answered = player.client().health() != Health::Connecting;
        loop {
            let Ok(event) = timeout_at(deadline, self.next(player)).await else {
                ensure!(was_answered, "no witness gave a tick; {trouble}");
                deadline += PATIENCE;
                continue;
            };
            was_answered |= player.client().health() != Health::Connecting;
            match event? {
                Event::Tick(seen)
                    if seen.is_complete(player.client().follow())
                        && seen.tick() >= self.memory.newest() =>
                {
                    return Ok(seen);
                }
                Event::Health(Health::Halted) => eprintln!("The world has halted. Waiting."),
                Event::Health(Health::Connecting) => {
                    eprintln!("No tick is coming. Trying other witnesses.")
                }
                Event::InLine(wait) => {
                    was_answered = true;
                    eprintln!("{}", words::line(wait));
                }
                Event::Left { gateway, trouble: why } => {
                    trouble = format!("{}: {why}", without_passwords(player.address(gateway)));
                }
                _ => {}
            }
        }
    }

    /// The player's next event. Hand-overs are saved as they come, since Ctrl-C may end the command.
    pub async fn next(&self, player: &mut Player) -> anyhow::Result<Event> {
        let event = player.next().await;
        self.memory.save_chain(&self.founding);
        if let Event::Health(health) = event {
            health.check()?;
        }
        Ok(event)
    }
}

/// Whether `action` can get no receipt after `tick`, in which its citizen has this account.
pub fn is_over(action: &Action, tick: Tick, account: Option<&Account>) -> bool {
    let mut keys = account.into_iter().flat_map(|account| &account.keys);
    tick >= action.expiry
        || keys.any(|key| key.public == action.key && key.window.is_used(action.sequence))
}
