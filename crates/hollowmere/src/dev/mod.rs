//! A small world on one machine, to play in and to break. `docs/dev.md` is its manual.

pub(crate) mod bots;
pub mod controls;
mod edits;
mod forward;
mod links;
mod ports;
mod source;
mod stopped;
mod witnesses;

use std::{
    fs,
    io::Write,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use axum::{
    Router,
    http::{HeaderMap, StatusCode, Uri},
    routing::get,
    serve::ListenerExt,
};
use futures::future::{OptionFuture, join_all};
use hollowmere_client::{Config, Event, Follow, Health, Player, now_ms};
use hollowmere_protocol::{Founding, FoundingRecord, Roots, Tick, WorldParams};
use tokio::net::TcpListener;

use crate::{
    Program,
    candidate::Candidate,
    commands::found::first_state,
    files,
    node::{self, folder::DataFolder},
    page::{self, Page},
    remote::Remotes,
};
use controls::Controls;
use edits::Edits;
pub use ports::ReservedPort;
use source::Source;
use witnesses::Witnesses;

/// Holds the page's address, where `hollowmere dev stop` and the like find the running world.
pub const ADDRESS_FILE: &str = "address";

/// Enough for 3 x 3 areas, so that a newcomer in the middle sees the whole world.
const THINGS: u32 = 1700;
/// Where the template keeps its page.
const PAGE_OF_PACKAGE: &str = "web/public";

#[derive(clap::Args)]
pub struct Options {
    /// Build the game in this folder, run it, and have the world adopt each edit [default: this folder].
    #[arg(long, num_args = 0..=1, default_missing_value = ".", value_name = "FOLDER")]
    watch: Option<PathBuf>,
    /// Run this module, and have the world adopt each new one that is written there.
    #[arg(long, conflicts_with = "watch", value_name = "FILE")]
    module: Option<PathBuf>,
    /// The game's page [default: web/public in the watched folder, or else the program's own].
    #[arg(long, value_name = "FOLDER")]
    page: Option<PathBuf>,
    /// The side of a new world's map, in areas [default: 3].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=32), value_name = "COUNT")]
    areas: Option<u32>,
    /// How many witnesses a new world gets.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=64))]
    witnesses: u16,
    /// How many founding citizens a new world gets. Bots play so many of them, but only in Hollowmere itself.
    #[arg(long, default_value_t = 40)]
    bots: u32,
    /// The game's own parameters for a new world, if it takes any.
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    game_params: String,
    /// The version of the rules that a new world begins with. The default is the newest.
    #[arg(long, value_name = "VERSION")]
    rules_version: Option<u32>,
    /// Give each witness a relay for this run, through which the page and the bots play.
    #[arg(long)]
    relays: bool,
}

pub async fn run(
    program: Program,
    folder: &Path,
    port: u16,
    options: &Options,
) -> anyhow::Result<()> {
    node::raise_open_files_limit();
    let mut stop = std::pin::pin!(node::stop_signal()?);
    let _lock = node::folder::lock(folder)?;
    // A trial's bots can use up the range from which the system would pick.
    let reserved = (port == 0).then(ReservedPort::new).transpose()?;
    let port = reserved.as_ref().map_or(port, |it| it.address.port());
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let listener =
        listener.with_context(|| format!("cannot listen on port {port}; name another --port"))?;
    let package = options.watch.as_deref().map(|folder| Source::new(folder, true));
    let mut source = package.or(options.module.as_deref().map(|file| Source::new(file, false)));
    let module = match &mut source {
        Some(source) => tokio::select! {
            built = source.build() => Some(built?),
            () = &mut stop => return Ok(()),
        },
        None => None,
    };
    let of_package = options.watch.as_ref().map(|folder| folder.join(PAGE_OF_PACKAGE));
    let page = options.page.clone().or(of_package.filter(|folder| folder.exists()));
    page.as_deref().map(Page::read).transpose()?;
    let record = folder.join("founding.json");
    if !record.try_exists()? {
        files::write_json(&record, &found(program, folder, options, module.as_ref())?)?;
    }
    let founding = Arc::new(files::read_founding(&record)?);
    program.check(&founding)?;
    let fits = module.as_ref().map(|module| module.version_in(&founding, None)).transpose();
    fits.with_context(|| format!("the module is not for the world in {}", folder.display()))?;

    let mut witnesses =
        Witnesses::prepare(folder, &founding, page.as_deref(), options.relays).await?;
    let all: Vec<usize> = (0..founding.witnesses.len()).collect();
    witnesses.start(&all)?;
    let urls: Arc<[String]> = witnesses.view().into_iter().map(|witness| witness.url).collect();
    let controls = Arc::new(Controls::new(founding.clone(), witnesses)?);

    let address = format!("http://{}/", listener.local_addr()?);
    fs::write(folder.join(ADDRESS_FILE), &address)?;
    let routes = controls::routes(controls.clone()).merge(forward::routes(controls.clone()));
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    let page =
        page.map_or_else(|| page::choose(program, &founding.game, None), |it| Ok(fresh(it)))?;
    tokio::spawn(axum::serve(listener, page.merge(routes)).into_future());
    let bots = program.bots.filter(|_| founding.game == program.game.name());
    let bot_count = options.bots.min(founding.world.citizens);

    let live = async {
        // Whoever reads the address may use it at once.
        while forward::any_witness(&controls).await.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        say(format!("Play at {address}"));
        let company = if bots.is_some() { "bots" } else { "idle citizens" };
        say(format!(
            "{} witnesses and {bot_count} {company}, in {}. Ctrl-C stops them.",
            all.len(),
            folder.display()
        ));
        catch_up(&founding, &urls).await;
        let applied = Arc::new(AtomicU64::new(0));
        if let Some(spawn) = bots {
            spawn(&founding, &urls, bot_count, &applied);
        }
        let observer = Player::new(founding, urls, Config::new(Follow::Ticks, None, all));
        let edits = Edits { controls: &controls, folder, version: options.rules_version };
        let following = source.zip(module).map(|(source, module)| edits.follow(source, module));
        tokio::join!(show_ticks(observer, &applied), OptionFuture::from(following));
    };
    tokio::select! {
        () = stop => {}
        () = live => {}
        () = show_failures(&controls) => {}
        () = stopped::show(&controls) => {}
    }
    controls.witnesses.lock().await.stop_all_cleanly().await;
    Ok(fs::remove_file(folder.join(ADDRESS_FILE))?)
}

/// Reads the folder for each request, so that a reload shows an edit of the page.
fn fresh(folder: PathBuf) -> Router {
    Router::new().fallback_service(get(async move |uri: Uri, request: HeaderMap| {
        let page =
            Page::read(&folder).map_err(|error| (StatusCode::NOT_FOUND, format!("{error:#}")));
        page.map(|page| page.answer(&uri, &request))
    }))
}

/// The ceremony cut short, since one person holds all the keys.
fn found(
    program: Program,
    folder: &Path,
    new: &Options,
    module: Option<&Candidate>,
) -> anyhow::Result<FoundingRecord> {
    let things = new.areas.map_or(THINGS, |side| THINGS * side * side / 9);
    let mut world =
        WorldParams::derive(rand::random(), new.bots, new.bots.saturating_add(things), 2);
    world.areas_per_side = new.areas.unwrap_or(world.areas_per_side);
    let rules = program.founding_rules(module.map(|it| it.wasm.clone()), new.rules_version)?;
    let context = hollowmere_game::Context {
        params: &new.game_params,
        version: rules.version,
        ..hollowmere_game::Context::new(&world)
    };
    world.check().map_err(anyhow::Error::msg)?;
    hollowmere_state::check_params(rules.library, &context).map_err(anyhow::Error::msg)?;
    let (mut cards, mut roots) = (Vec::new(), Roots::default());
    for id in 0..new.witnesses {
        let name = format!("witness-{id}");
        let state = DataFolder::lock(&folder.join(&name).join("data/state"))?;
        let key_path = folder.join(&name).join("witness.key");
        let log_folder = folder.join(&name).join(node::config::LOG_FOLDER);
        let log = DataFolder::lock(&log_folder)?;
        anyhow::ensure!(
            state.label().is_none() && log.label().is_none(),
            "{} holds a world without its record; delete it",
            folder.display()
        );
        // What an interrupted founding left. Only a new key gets a log.
        let _ = fs::remove_file(&key_path);
        fs::remove_dir_all(log.files())?;
        drop(log);
        let key = node::fresh::create(&key_path, &log_folder)?;
        roots =
            first_state(rules.library, (context, hollowmere_state::Origin::New), Some(&state), 2)?;
        cards.push(key.card(&name));
    }
    let record = FoundingRecord::new("dev", now_ms(), cards, program.game.name(), world, roots);
    let mut record = FoundingRecord {
        // An edit should be in force within seconds.
        notice_ticks: if module.is_some() { 1 } else { FoundingRecord::NOTICE_TICKS_SHORT },
        game_params: new.game_params.clone(),
        ..record
    };
    rules.write_into(&mut record);
    Ok(FoundingRecord::clone(&*record.check()?))
}

/// Waits until the ticks that fell due since the last run are certified. A client that started
/// before then would have to follow every one of them.
async fn catch_up(founding: &Founding, urls: &[String]) {
    let remotes = Remotes::new(urls).expect("they are our own URLs");
    let newest_at = async |witness| remotes.status(witness).await?.newest;
    let mut shown = (Instant::now(), None);
    loop {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let newest = join_all((0..urls.len()).map(newest_at)).await.into_iter().max().flatten();
        let Some(newest) = newest else { continue };
        let overdue = founding.tick_at(SystemTime::now()).since(Tick(newest));
        if overdue < 20 {
            return;
        }
        let Some(before) = shown.1 else {
            say(format!(
                "{overdue} ticks fell due since the last run. To skip them, delete the folder for a new world."
            ));
            shown = (Instant::now(), Some(overdue));
            continue;
        };
        if shown.0.elapsed() >= Duration::from_secs(3) && overdue < before {
            let left = (shown.0.elapsed().as_secs_f64() * overdue as f64
                / (before - overdue) as f64) as u64;
            say(format!("catching up: at tick {newest}, {overdue} to go, about {left} s"));
            shown = (Instant::now(), Some(overdue));
        }
    }
}

async fn show_ticks(mut observer: Player, applied: &AtomicU64) {
    let founding: Arc<Founding> = observer.client().founding().clone();
    let mut has_ticked = false;
    loop {
        match observer.next().await {
            Event::Tick(seen) => {
                has_ticked = true;
                let tick = seen.tick();
                let age_ms = now_ms().saturating_sub(founding.boundary_ms(tick));
                let overdue = age_ms / u64::from(founding.tick_ms);
                if overdue < 100 {
                    let signed = |id| if seen.certified.signers.contains(id) { '#' } else { '.' };
                    let signers: String =
                        founding.committees.at(tick).witness_ids().map(signed).collect();
                    let (hash, actions) = (seen.state_hash, applied.swap(0, Ordering::Relaxed));
                    say(format!(
                        "tick {tick:<6} {hash:.12}  signed {signers}  after {age_ms:>4} ms  {actions:>3} actions"
                    ));
                } else if tick.is_multiple_of(1000) {
                    say(format!("tick {tick:<6} catching up: {overdue} more are overdue"));
                }
            }
            // Witnesses that are starting turn players away, as in a halt.
            Event::Health(Health::Halted) if !has_ticked => {
                say("Waiting for the first tick.".into());
            }
            Event::Health(Health::Halted) => {
                say(format!(
                    "Halted: a tick needs {} witnesses that reach each other and sign.",
                    founding.committees.newest().quorum()
                ));
            }
            _ => {}
        }
    }
}

async fn show_failures(controls: &Controls) {
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        for log in controls.witnesses.lock().await.take_failed() {
            let text = fs::read_to_string(&log).unwrap_or_default();
            say(format!(
                "A witness ended. {} ends with: {}",
                log.display(),
                text.lines().last().unwrap_or("")
            ));
        }
    }
}

/// The world goes on if nobody reads this any more.
fn say(line: String) {
    let _ = writeln!(std::io::stdout(), "{line}");
}
