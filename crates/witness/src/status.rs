//! What a witness says about itself, for operators. None of it is evidence.

use hollowmere_ordering::{Standing, StandingWord};
use hollowmere_protocol::{Epoch, Tick, WitnessId};
use serde::{Deserialize, Serialize};

/// Timely ticks need clocks that agree about this well. `deploy/alerts.yml` has the same figure.
const CLOCK_ERROR_MS_MAX: u64 = 250;
/// A checkpoint takes a few seconds on a disk that works. `deploy/alerts.yml` has the same figure.
const CHECKPOINT_S_MAX: u64 = 60;
/// Likewise for a write to the log, which takes milliseconds.
const LOG_WRITE_S_MAX: u64 = 10;
/// No signature waits for the note, so it has as long as a checkpoint.
const KEY_NOTE_LAG_S_MAX: u64 = CHECKPOINT_S_MAX;
/// Each of a download's rounds begins with more left than the last one ended with.
const DOWNLOAD_NO_GAIN_S_MAX: u64 = 60;
/// A node that executes for less of the time lacks something other than cores.
const EXECUTING_PERCENT_MIN: u64 = 70;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// `None` for a follower, and for a newcomer until its hand-over is certified.
    pub witness: Option<WitnessId>,
    /// The epoch whose seats `witness`, `leader` and `peers` number. `None` for a follower, and while it opens.
    #[serde(default)]
    pub epoch: Option<Epoch>,
    pub phase: PhaseLabel,
    /// Whether an action would only expire in this witness's lane. Its ticks are served all the same.
    #[serde(default)]
    pub is_shut: bool,
    pub leader: Option<WitnessId>,
    pub failed_term: Option<FailedTerm>,
    pub ordered: Tick,
    pub executed: Tick,
    pub saved: Tick,
    /// The newest tick that this witness signed since it started.
    pub attested: Tick,
    /// `None` for a follower.
    pub work: Option<hollowmere_ordering::Work>,
    /// By witness id; empty for a follower.
    pub peers: Vec<PeerStatus>,
    /// The nonce of this start, which a vouch must name. `None` for a follower, and while it opens.
    pub start: Option<u64>,
    /// While the world is halted: the witnesses that have lost their logs, by their own word. Each
    /// waits for the world to move without it, or for a reopening.
    pub forgetful: Vec<WitnessId>,
    /// While the world is halted: the witnesses that wait only because their logs may be from backups,
    /// by their own word. Each waits for sure peers, or for its operator's vouch.
    pub unsure: Vec<WitnessId>,
    /// The last two by name, since around a hand-over a seat has two holders.
    pub names: Names,
    /// How far it may trust its log. `None` for a follower, and while it opens.
    pub standing: Option<Standing>,
    pub standing_word: StandingWord,
    /// Whether it is unsure, and no word counts until its state and its archive have been read.
    pub is_unread: bool,
    /// How often it started again from its disk, after the disk failed.
    pub restarts: u32,
    /// The error that caused the last of those, until the witness is back.
    #[serde(default)]
    pub restart_error: Option<String>,
    /// For how long the checkpoint in progress had been running when the newest tick was saved.
    #[serde(default)]
    pub checkpoint_s: u64,
    /// For how long a write to the log's disk has been running. The program fills this in.
    #[serde(default)]
    pub log_write_s: u64,
    /// For how long the newest tick could not be noted beside the key. The program fills this in.
    #[serde(default)]
    pub key_note_lag_s: u64,
    pub divergences: u32,
    /// Witnesses that it caught signing two hashes for one tick.
    pub conflicts: u32,
    pub download: Option<crate::snapshot::Progress>,
    #[serde(default)]
    pub no_gain: Option<NoGain>,
    /// How far its wall clock is at least ahead of most peers', or behind if negative. `None` for a
    /// follower, and while too few peers answer.
    pub clock_ahead_ms: Option<i64>,
}

/// A node replays ticks no faster than the world makes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoGain {
    /// In ticks.
    pub behind: u64,
    /// For the rest of the time it had no tick to execute.
    pub executing_percent: u64,
}

/// The last term that a quorum gave up, and whose leader this witness saw fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedTerm {
    pub epoch: Epoch,
    pub view: u64,
    pub leader: WitnessId,
}

/// `forgetful` and `unsure` also have a newcomer or a leaver that waits in the other open epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    pub forgetful: Vec<String>,
    pub unsure: Vec<String>,
}

impl Status {
    /// A sentence for the operator, if the disk of the log, the state or the key fails or hangs.
    pub fn disk_error(&self) -> Option<String> {
        let error = self.log_error().or_else(|| self.restart_error.clone());
        error.or_else(|| self.state_error()).or_else(|| self.key_error())
    }

    fn key_error(&self) -> Option<String> {
        let seconds = self.key_note_lag_s;
        (seconds > KEY_NOTE_LAG_S_MAX).then(|| {
            format!(
                "no tick could be noted beside the key in {seconds} s: its disk hangs, fails or is not \
                 mounted, so a restored log may pass for the true one"
            )
        })
    }

    pub fn log_error(&self) -> Option<String> {
        let seconds = self.log_write_s;
        (seconds > LOG_WRITE_S_MAX)
            .then(|| format!("a write has not ended in {seconds} s: the log's disk hangs"))
    }

    /// Signing does not wait for that disk.
    fn state_error(&self) -> Option<String> {
        let seconds = self.checkpoint_s;
        (seconds > CHECKPOINT_S_MAX).then(|| {
            format!(
                "a checkpoint has not ended in {seconds} s: the state's disk hangs or is too slow"
            )
        })
    }

    pub(crate) fn set_checkpoint_s(&mut self, seconds: u64) {
        let was_hung = std::mem::replace(&mut self.checkpoint_s, seconds) > CHECKPOINT_S_MAX;
        match self.state_error() {
            Some(error) if !was_hung => tracing::error!("{error}"),
            None if was_hung => tracing::info!("the slow checkpoint has ended"),
            _ => {}
        }
    }

    /// A sentence for the operator, if this node is behind and will stay so.
    pub fn catch_up_error(&self) -> Option<String> {
        let download_s = self.download.map_or(0, |it| it.no_gain_s);
        if download_s > DOWNLOAD_NO_GAIN_S_MAX {
            return Some(format!(
                "the download has come no nearer to its end in {download_s} s: the link, the \
                 state's disk or the processor is too slow for this world, or no peer serves it"
            ));
        }
        let NoGain { behind, executing_percent } = self.no_gain?;
        let cause = match executing_percent {
            EXECUTING_PERCENT_MIN.. => {
                "the processor or the state's disk is too slow for this load"
            }
            _ => {
                "it waits for ticks, so the link or the log's disk is too slow, or no peer serves them"
            }
        };
        Some(format!(
            "this node is {behind} ticks behind, and has not gained on the world in {} s, of which \
             it executed for {executing_percent}%: {cause}",
            crate::replica::GAIN_SPAN.as_secs()
        ))
    }

    pub(crate) fn set_no_gain(&mut self, no_gain: Option<NoGain>) {
        if std::mem::replace(&mut self.no_gain, no_gain).is_none()
            && let Some(error) = self.catch_up_error()
        {
            tracing::warn!("{error}");
        }
    }

    /// A sentence for the operator, if the clock is too far off for this witness to lead and vote on time.
    pub fn clock_error(&self) -> Option<String> {
        let ahead_ms = self.clock_ahead_ms.filter(|ms| ms.unsigned_abs() > CLOCK_ERROR_MS_MAX)?;
        let error_s = ahead_ms.unsigned_abs() as f64 / 1000.0;
        let way = if ahead_ms > 0 { "ahead of" } else { "behind" };
        Some(format!(
            "this machine's clock is at least {error_s:.1} s {way} the other witnesses': set it right"
        ))
    }
}

/// The one word that tells an operator most. Nothing in the witness depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseLabel {
    #[default]
    Opening,
    Downloading,
    CatchingUp,
    /// Caught up, and making sure that it forgot no vote.
    Joining,
    /// The log is lost and the world is halted: see [`Status::forgetful`].
    Forgot,
    /// The log may be from a backup, and the world is halted: see [`Status::unsure`].
    Unsure,
    /// Another process uses its key.
    Twin,
    Signing,
    /// It may vote, but the world has moved on for a while without its signature. Or it is behind, and its log's disk hangs.
    Stalled,
    /// The world moves on without the actions that it has taken, so it takes no more.
    LeftOut,
    Following,
    NoQuorum,
    /// A quorum is there, but no state hash has a quorum of previews.
    SplitVote,
    Diverged,
    /// One call of the game's rules has not ended in seconds. The sentence names it.
    Stuck(String),
    /// Its seat has changed hands, and the new committee has certified a tick. Its key may be erased.
    Retired,
    /// This build lacks the next tick's rules, has seen a fork, or has a bug.
    Stopped(String),
}

impl PhaseLabel {
    /// Whether a start has yet to show where it leads.
    pub(crate) fn is_on_its_way(&self) -> bool {
        matches!(self, Self::Opening | Self::Downloading | Self::CatchingUp | Self::Joining)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PeerStatus {
    pub connected: bool,
    /// By its own last word.
    pub standing: Option<Standing>,
    pub previewed: Tick,
    pub attested: Tick,
}

/// When this witness got through each stage of a tick, in milliseconds after its boundary.
/// `None` for a stage that it skipped, as when it fetched the tick already certified.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Stages {
    /// How long the last batches before the boundary took to arrive (a duration).
    pub spread_ms: Option<i64>,
    /// How long their signatures then took to check (a duration).
    pub check_ms: Option<i64>,
    pub proposed: Option<i64>,
    pub executing: Option<i64>,
    pub executed: Option<i64>,
    pub ordered: Option<i64>,
    pub compared: Option<i64>,
    /// Its own attestation is synced and sent.
    pub attested: Option<i64>,
    pub certified: Option<i64>,
    /// Its record is synced, and players may see it.
    pub saved: Option<i64>,
}

impl Stages {
    pub(crate) fn execute_ms(&self) -> Option<u32> {
        (self.executed? - self.executing?).try_into().ok()
    }
}
