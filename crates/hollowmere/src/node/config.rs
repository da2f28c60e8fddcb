//! Settings come from flags, then the environment, then the file, then the defaults.

mod archive;
mod check;

use std::{
    fs,
    io::ErrorKind::{NotFound, PermissionDenied},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::NonZeroUsize,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use hollowmere_gateway::Limits;
use hollowmere_witness::StandingWord;
use serde::Deserialize;

use super::cold_key::ColdKey;
use crate::admin::SecretUrl;

/// Every key with its default, commented out. `hollowmere init` writes it.
pub const TEMPLATE: &str = include_str!("hollowmere.toml");
pub const FILE_NAME: &str = "hollowmere.toml";
pub const LOG_FOLDER: &str = "data/log";

#[derive(clap::Args, Clone, Debug, Default)]
#[group(id = "config-args")]
pub struct Args {
    /// The configuration file [default: hollowmere.toml, if there is one].
    #[arg(long, env = "HOLLOWMERE_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    #[command(flatten)]
    pub settings: Settings,
}

/// What one source says. The file's keys are the flags' names.
#[derive(clap::Args, Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
#[command(next_help_heading = "Settings (each overrides the key of that name in the file)")]
pub struct Settings {
    /// The founding record.
    #[arg(long, env = "HOLLOWMERE_FOUNDING", value_name = "FILE")]
    pub founding: Option<PathBuf>,
    /// This witness's secret key. Without one it is a follower.
    #[arg(long, env = "HOLLOWMERE_KEY", value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// The public half of the offline key that is to vote for this seat, or none.
    #[arg(long, env = "HOLLOWMERE_COLD_KEY", value_name = "KEY")]
    pub cold_key: Option<ColdKey>,
    /// The name on a newcomer's card. With it, a key that has no seat yet follows and accepts one.
    #[arg(long, env = "HOLLOWMERE_NAME", value_name = "NAME")]
    pub name: Option<String>,
    /// Where the witnesses are: a line of `NAME HOST:PORT [URL [URL]]` for each.
    #[arg(long, env = "HOLLOWMERE_ADDRESSES", value_name = "FILE")]
    pub addresses: Option<PathBuf>,
    /// A public URL to follow [default: all in the address list, which a node with a key always asks].
    /// A relay reads history there.
    #[arg(
        long,
        env = "HOLLOWMERE_FOLLOW",
        hide_env_values = true,
        value_name = "URL",
        value_delimiter = ','
    )]
    pub follow: Option<Vec<String>>,
    /// The folder for what must be synced before a vote: lanes, votes and recent history.
    #[arg(long, env = "HOLLOWMERE_LOG_FOLDER", value_name = "FOLDER")]
    pub log_folder: Option<PathBuf>,
    /// The folder for the world's state, which can always be fetched again.
    #[arg(long, env = "HOLLOWMERE_STATE_FOLDER", value_name = "FOLDER")]
    pub state_folder: Option<PathBuf>,
    /// A folder on a tmpfs, for the mark by which a restart knows that its log is no backup.
    #[arg(long, env = "HOLLOWMERE_MARK_FOLDER", value_name = "FOLDER")]
    pub mark_folder: Option<PathBuf>,
    /// What you vouch for at every start: none, key-never-moves or never-restored.
    #[arg(long, env = "HOLLOWMERE_STANDING_WORD", value_name = "WORD")]
    pub standing_word: Option<StandingWord>,
    /// Where all of history is kept: a folder, or s3://BUCKET/PREFIX.
    #[arg(long, env = "HOLLOWMERE_ARCHIVE", value_name = "FOLDER_OR_URL")]
    pub archive: Option<String>,
    /// Vote that the seats share old history, unless this witness has voted or the world has chosen.
    #[arg(long, env = "HOLLOWMERE_SHARE_HISTORY", value_name = "BOOL", value_parser = clap::builder::BoolishValueParser::new())]
    pub share_history: Option<bool>,
    /// Keep all of history whole, also in a world that shares it. A follower always does.
    #[arg(long, env = "HOLLOWMERE_FULL_ARCHIVE", value_name = "BOOL", value_parser = clap::builder::BoolishValueParser::new())]
    pub full_archive: Option<bool>,
    /// By how many MB a second mending and packing the archive are faster than history grows.
    #[arg(long, env = "HOLLOWMERE_MEND_MB_PER_S", value_name = "MB")]
    pub mend_mb_per_s: Option<std::num::NonZeroU32>,
    /// The same for the scrub, which reads the archive to find damage.
    #[arg(long, env = "HOLLOWMERE_SCRUB_MB_PER_S", value_name = "MB")]
    pub scrub_mb_per_s: Option<std::num::NonZeroU32>,
    /// The scrub begins a pass at most so often [default: 30 for a bucket, and 0 for a folder].
    #[arg(long, env = "HOLLOWMERE_SCRUB_EVERY_DAYS", value_name = "DAYS")]
    pub scrub_every_days: Option<u16>,
    /// How often a certified state is archived for `replay --since`. Seats take turns. 0 keeps none.
    #[arg(long, env = "HOLLOWMERE_STATE_EVERY_TICKS", value_name = "TICKS")]
    pub state_every_ticks: Option<u64>,
    /// For how many hours a follower indexes actions and citizens, for the explorer. 0 keeps no index.
    #[arg(long, env = "HOLLOWMERE_INDEX_HOURS", value_name = "HOURS")]
    pub index_hours: Option<u32>,
    /// The folder for that index, which can always be rebuilt.
    #[arg(long, env = "HOLLOWMERE_INDEX_FOLDER", value_name = "FOLDER")]
    pub index_folder: Option<PathBuf>,
    /// The public URL of a follower with an index, to which the explorer is sent.
    #[arg(
        long,
        env = "HOLLOWMERE_INDEXES",
        hide_env_values = true,
        value_name = "URL",
        value_delimiter = ','
    )]
    pub indexes: Option<Vec<String>>,
    /// A folder with the game's page, all of which is served to anyone [default: the program's own page].
    #[arg(long, env = "HOLLOWMERE_PAGE", value_name = "FOLDER")]
    pub page: Option<PathBuf>,
    /// Where to listen for the other witnesses.
    #[arg(long, env = "HOLLOWMERE_LISTEN_WITNESSES", value_name = "IP:PORT")]
    pub listen_witnesses: Option<SocketAddr>,
    /// Where to listen for players.
    #[arg(long, env = "HOLLOWMERE_LISTEN_PUBLIC", value_name = "IP:PORT")]
    pub listen_public: Option<SocketAddr>,
    /// Where to listen for followers' links, over UDP [default: as for players].
    #[arg(long, env = "HOLLOWMERE_LISTEN_FOLLOWERS", value_name = "IP:PORT")]
    pub listen_followers: Option<SocketAddr>,
    /// The URL of a follower through which this witness takes players. Its own public port is then on loopback.
    #[arg(
        long,
        env = "HOLLOWMERE_SENTRIES",
        hide_env_values = true,
        value_name = "URL",
        value_delimiter = ','
    )]
    pub sentries: Option<Vec<String>>,
    /// The card of the private witness whose sentry this follower is.
    #[arg(long, env = "HOLLOWMERE_SENTRY_FOR", value_name = "FILE")]
    pub sentry_for: Option<PathBuf>,
    /// The URL of a relay through which this witness takes players. Its own public port is then on loopback.
    #[arg(
        long,
        env = "HOLLOWMERE_RELAYS",
        hide_env_values = true,
        value_name = "URL",
        value_delimiter = ','
    )]
    pub relays: Option<Vec<String>>,
    /// The card of the witness whose players this relay serves.
    #[arg(long, env = "HOLLOWMERE_RELAY_FOR", value_name = "FILE")]
    pub relay_for: Option<PathBuf>,
    /// Where to serve metrics and health.
    #[arg(long, env = "HOLLOWMERE_LISTEN_ADMIN", value_name = "IP:PORT")]
    pub listen_admin: Option<SocketAddr>,
    /// A webhook that is told of halts, needed vouches, failing disks and open votes. Other users can read a flag.
    #[arg(long, env = "HOLLOWMERE_NOTIFY_URL", hide_env_values = true, value_name = "URL")]
    pub notify_url: Option<SecretUrl>,
    /// How many cores to plan for [default: all].
    #[arg(long, env = "HOLLOWMERE_THREADS", value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
    /// What this machine can send in all, players included, in Mbit/s.
    #[arg(long, env = "HOLLOWMERE_LINK_MBIT_S", value_name = "MBIT")]
    pub link_mbit_s: Option<u32>,
    /// Beyond so many players, newcomers wait in line [default: what the link and the cores bear].
    #[arg(long, env = "HOLLOWMERE_PLAYERS", value_name = "COUNT")]
    pub players: Option<u32>,
    /// The same for spectators, who follow an area and have places of their own.
    #[arg(long, env = "HOLLOWMERE_SPECTATORS", value_name = "COUNT")]
    pub spectators: Option<u32>,
    /// The most connections on the public port.
    #[arg(long, env = "HOLLOWMERE_CONNECTIONS", value_name = "COUNT")]
    pub connections: Option<u32>,
    /// The most from one address.
    #[arg(long, env = "HOLLOWMERE_CONNECTIONS_PER_ADDRESS", value_name = "COUNT")]
    pub connections_per_address: Option<u32>,
    /// Memory for players' requests and replies that are on their way, in MB.
    #[arg(long, env = "HOLLOWMERE_MEMORY_MB", value_name = "MB")]
    pub memory_mb: Option<u32>,
    /// Messages from all players, a second. An HTTP request counts as ten.
    #[arg(long, env = "HOLLOWMERE_MESSAGES_PER_S", value_name = "COUNT")]
    pub messages_per_s: Option<u32>,
    /// The same from one address.
    #[arg(long, env = "HOLLOWMERE_MESSAGES_PER_ADDRESS_PER_S", value_name = "COUNT")]
    pub messages_per_address_per_s: Option<u32>,
    /// Messages on one stream, a second.
    #[arg(long, env = "HOLLOWMERE_FRAMES_PER_CONNECTION_PER_S", value_name = "COUNT")]
    pub frames_per_connection_per_s: Option<u32>,
    /// Checks of players' signatures, a second.
    #[arg(long, env = "HOLLOWMERE_SIGNATURE_CHECKS_PER_S", value_name = "COUNT")]
    pub signature_checks_per_s: Option<u32>,
    /// The most newcomers from one IPv4 address or IPv6 /48 at once.
    #[arg(long, env = "HOLLOWMERE_JOINS_PER_SITE", value_name = "COUNT")]
    pub joins_per_site: Option<u32>,
    /// Sent to all players, in MB a second.
    #[arg(long, env = "HOLLOWMERE_PLAYER_MB_PER_S", value_name = "MB")]
    pub player_mb_per_s: Option<u32>,
    /// The same to one address.
    #[arg(long, env = "HOLLOWMERE_PLAYER_MB_PER_ADDRESS_PER_S", value_name = "MB")]
    pub player_mb_per_address_per_s: Option<u32>,
    /// History and snapshots served to one address, in MB a second.
    #[arg(long, env = "HOLLOWMERE_FOLLOWER_MB_PER_ADDRESS_PER_S", value_name = "MB")]
    pub follower_mb_per_address_per_s: Option<u32>,
    /// The same for all addresses together.
    #[arg(long, env = "HOLLOWMERE_FOLLOWER_MB_PER_S", value_name = "MB")]
    pub follower_mb_per_s: Option<u32>,
    /// Take a player's address from X-Forwarded-For. Only if nobody but a proxy reaches the port.
    #[arg(long, env = "HOLLOWMERE_TRUST_FORWARDED_FOR", value_name = "BOOL", value_parser = clap::builder::BoolishValueParser::new())]
    pub trust_forwarded_for: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Config {
    /// The folder of the configuration file, or else the working one.
    pub home: PathBuf,
    /// The file that the settings were read from, if any.
    pub file: Option<PathBuf>,
    pub founding: PathBuf,
    pub key: Option<PathBuf>,
    pub cold_key: ColdKey,
    pub name: Option<String>,
    pub addresses: PathBuf,
    pub follow: Vec<String>,
    pub log_folder: PathBuf,
    pub state_folder: PathBuf,
    pub mark_folder: PathBuf,
    pub standing_word: StandingWord,
    pub archive: String,
    pub share_history: bool,
    pub full_archive: bool,
    pub archive_paces: archive::ArchivePaces,
    pub index_hours: u32,
    pub index_folder: PathBuf,
    pub indexes: Vec<String>,
    pub page: Option<PathBuf>,
    pub listen_witnesses: SocketAddr,
    pub listen_public: SocketAddr,
    /// `None` for the address of `listen_public`.
    pub listen_followers: Option<SocketAddr>,
    pub sentries: Vec<String>,
    pub sentry_for: Option<PathBuf>,
    pub relays: Vec<String>,
    pub relay_for: Option<PathBuf>,
    pub listen_admin: SocketAddr,
    pub notify_url: Option<SecretUrl>,
    pub threads: usize,
    pub limits: Limits,
}

impl Args {
    pub fn load(self) -> anyhow::Result<Config> {
        let default = || Some(PathBuf::from(FILE_NAME)).filter(|path| !is_absent(path));
        let Some(path) = self.config.or_else(default) else {
            return Config::merge(self.settings, Settings::default(), Path::new("")).check();
        };
        let text = crate::files::read_text(&path)
            .with_context(|| format!("cannot read the configuration {}", path.display()))?;
        // The error's own display quotes the line, and a mistyped path may lead to a secret.
        let file = toml::from_str(&text).map_err(|error| {
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line = 1 + before.filter(|&byte| byte == b'\n').count();
            anyhow!("in {}, line {line}: {}", path.display(), error.message())
        })?;
        let config = Config::merge(self.settings, file, path.parent().unwrap_or(Path::new("")));
        Config { file: Some(path), ..config }.check()
    }
}

impl Config {
    /// A witness that has lost its settings must not pass for a follower, with whom all is well.
    pub fn refuse_a_forgotten_key(&self) -> anyhow::Result<()> {
        let path = self.home.join("witness.key");
        ensure!(
            self.key.is_some() || is_absent(&path),
            "{} is here, but no setting names it; write `key = \"witness.key\"` into {FILE_NAME}, \
             or give a follower a folder of its own",
            path.display()
        );
        Ok(())
    }

    /// The file beside which the key's seal lies. Nothing can be kept beside a key that is handed in.
    pub fn seal_beside(&self, key_file: &Path) -> PathBuf {
        match super::key_file::is_handed_in(key_file) {
            true => self.home.join(FILE_NAME),
            false => key_file.into(),
        }
    }

    /// `None` for a bucket.
    pub fn archive_folder(&self) -> Option<&Path> {
        (!self.archive.contains("://")).then(|| self.archive.as_ref())
    }

    /// For a command that writes into the data folders. The witness could not use what root left there.
    pub fn refuse_root_in_anothers_folder(&self) -> anyhow::Result<()> {
        // A new disk is root's, and says nothing of whose node this is.
        let folders = [&self.log_folder, &self.state_folder];
        let home = folders.iter().any(|it| !it.exists()).then_some(&self.home);
        for folder in folders.into_iter().chain(home) {
            let folder = std::path::absolute(Path::new(".").join(folder))?;
            let owner =
                folder.ancestors().find_map(|it| fs::metadata(it).ok()).map_or(0, |it| it.uid());
            ensure!(
                owner == 0 || !rustix::process::geteuid().is_root(),
                "this node's folders are not root's; run this as their owner, after `sudo -u '#{owner}'`"
            );
        }
        Ok(())
    }

    /// Paths in the file, and default ones, start from the file's folder, `home`.
    fn merge(flags: Settings, file: Settings, home: &Path) -> Self {
        let path = |flag: Option<PathBuf>, key: Option<PathBuf>, default: &str| {
            flag.unwrap_or_else(|| home.join(key.unwrap_or_else(|| default.into())))
        };
        let listen = |flag: Option<SocketAddr>, key, default: &str| {
            flag.or(key).unwrap_or_else(|| default.parse().expect("a default is an address"))
        };
        let archive = match file.archive.as_deref().unwrap_or("data/archive") {
            url if url.contains("://") => url.to_owned(),
            folder => home.join(folder).display().to_string(),
        };
        let cores = std::thread::available_parallelism().ok();
        let threads = flags.threads.or(file.threads).or(cores).map_or(2, NonZeroUsize::get);
        let sentries = flags.sentries.clone().or(file.sentries.clone()).unwrap_or_default();
        let relays = flags.relays.clone().or(file.relays.clone()).unwrap_or_default();
        let relay_for =
            (flags.relay_for.clone()).or(file.relay_for.as_ref().map(|it| home.join(it)));
        let is_relay = relay_for.is_some();
        let defaults = if is_relay { Limits::for_relay() } else { Limits::default() };
        let is_private = sentries.iter().chain(&relays).any(|url| !url.trim().is_empty());
        let public = if is_private { "127.0.0.1:7601" } else { "0.0.0.0:7601" };
        macro_rules! limits {
            ($($key:ident),*; $($derived:ident),*) => {
                Limits {
                    is_follower: false,
                    is_relay,
                    cores: threads.try_into().unwrap_or(u32::MAX),
                    $($key: flags.$key.or(file.$key).unwrap_or(defaults.$key),)*
                    $($derived: flags.$derived.or(file.$derived),)*
                }
            };
        }
        Self {
            archive_paces: archive::ArchivePaces::merge(&flags, &file),
            limits: limits!(
                link_mbit_s,
                connections,
                connections_per_address,
                messages_per_address_per_s,
                frames_per_connection_per_s,
                joins_per_site,
                player_mb_per_address_per_s,
                trust_forwarded_for;
                players,
                spectators,
                memory_mb,
                messages_per_s,
                signature_checks_per_s,
                player_mb_per_s,
                follower_mb_per_address_per_s,
                follower_mb_per_s
            ),
            home: home.to_owned(),
            file: None,
            founding: path(flags.founding, file.founding, "founding.json"),
            key: flags.key.or(file.key.map(|key| home.join(key))),
            cold_key: flags.cold_key.or(file.cold_key).unwrap_or_default(),
            name: flags.name.or(file.name),
            addresses: path(flags.addresses, file.addresses, "addresses.txt"),
            follow: flags.follow.or(file.follow).unwrap_or_default(),
            log_folder: path(flags.log_folder, file.log_folder, LOG_FOLDER),
            state_folder: path(flags.state_folder, file.state_folder, "data/state"),
            mark_folder: (flags.mark_folder.or(file.mark_folder.map(|folder| home.join(folder))))
                .unwrap_or_else(super::mark::default_folder),
            standing_word: flags.standing_word.or(file.standing_word).unwrap_or_default(),
            archive: flags.archive.unwrap_or(archive),
            share_history: flags.share_history.or(file.share_history).unwrap_or(false),
            full_archive: flags.full_archive.or(file.full_archive).unwrap_or(false),
            index_hours: flags.index_hours.or(file.index_hours).unwrap_or(0),
            index_folder: path(flags.index_folder, file.index_folder, "data/index"),
            indexes: flags.indexes.or(file.indexes).unwrap_or_default(),
            page: flags.page.or(file.page.map(|folder| home.join(folder))),
            listen_witnesses: listen(flags.listen_witnesses, file.listen_witnesses, "0.0.0.0:7600"),
            listen_public: listen(flags.listen_public, file.listen_public, public),
            listen_followers: flags.listen_followers.or(file.listen_followers),
            sentries,
            sentry_for: flags.sentry_for.or(file.sentry_for.map(|card| home.join(card))),
            relays,
            relay_for,
            listen_admin: listen(flags.listen_admin, file.listen_admin, "127.0.0.1:7602"),
            notify_url: flags.notify_url.or(file.notify_url),
            threads,
        }
    }
}

/// False for a link to a disk that is not mounted yet, and after a disk's error. A working folder that
/// this user may not look into, as after `sudo -u`, holds nothing of the user's.
fn is_absent(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|it| matches!(it.kind(), NotFound | PermissionDenied))
}

/// How this machine reaches one of its own listening addresses.
pub fn local_url(mut listen: SocketAddr) -> String {
    match listen.ip() {
        IpAddr::V4(ip) if ip.is_unspecified() => listen.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(ip) if ip.is_unspecified() => listen.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    format!("http://{listen}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn config(flags: Settings, file: &str) -> Config {
        Config::merge(flags, toml::from_str(file).unwrap(), Path::new("home"))
    }

    #[test]
    fn the_template_shows_the_real_defaults() {
        let uncommented = TEMPLATE.lines().map(|line| match line.strip_prefix('#') {
            Some(setting) if setting.starts_with(char::is_alphabetic) => setting,
            _ => line,
        });
        let uncommented = uncommented.collect::<Vec<_>>().join("\n");
        assert!(uncommented.contains("\nlisten_admin ="));
        assert_eq!(
            config(Settings::default(), &uncommented),
            config(Settings::default(), TEMPLATE)
        );
    }

    #[test]
    fn a_flag_beats_the_file_and_the_file_beats_the_default() {
        let flags = Settings { log_folder: Some("flag".into()), ..Settings::default() };
        let config = config(flags, "log_folder = 'file'\nstate_folder = 'file'");
        assert_eq!(config.log_folder, Path::new("flag"));
        assert_eq!(config.state_folder, Path::new("home/file"));
        assert_eq!(config.founding, Path::new("home/founding.json"));
    }

    #[test]
    fn a_witness_with_sentries_keeps_its_public_port_on_loopback() {
        let is_shut = |file| config(Settings::default(), file).listen_public.ip().is_loopback();
        assert!(is_shut("sentries = ['https://ada.example']") && !is_shut("sentries = []"));
    }

    #[test]
    fn an_unknown_key_is_refused_by_name() {
        let error = toml::from_str::<Settings>("log_foldr = 'x'").unwrap_err();
        assert!(error.to_string().contains("unknown field `log_foldr`"), "{error}");
    }
}
