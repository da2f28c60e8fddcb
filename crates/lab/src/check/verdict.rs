//! What is left of a bot machine's records once they are judged: small enough to gather.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::Path,
};

use anyhow::{Context, Result};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{EntityId, Handover, Hash, Tick, WitnessId, decode, encode};
use serde::{Deserialize, Serialize};

use super::{Excuses, GatewayTally, Histogram, Legs};
use crate::bots::record::{Kind, View};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    OneHash,
    Replay,
    ExactlyOnce,
    CertifiedOnly,
    TwoSeconds,
}

/// For each promise that was broken: how often, and the first few cases in words.
#[derive(
    Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize,
)]
pub struct Findings(pub BTreeMap<Promise, Breaches>);

#[derive(
    Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize,
)]
pub struct Breaches {
    pub count: u64,
    /// Of those, the ticks beyond the history's end, and the actions that such an end leaves without a true fate.
    #[serde(default)]
    pub cut_short: u64,
    /// Those that were cut short come last, so that an excuse for them hides no other.
    pub first: Vec<String>,
}

impl Breaches {
    /// Where those that were cut short begin in `first`.
    fn cut_short_from(&self) -> usize {
        self.first.len().min(self.count.saturating_sub(self.cut_short) as usize)
    }
}

const CASES_KEPT: usize = 10;

impl Findings {
    pub fn add(&mut self, promise: Promise, case: String) {
        self.add_case(promise, case, false);
    }

    pub fn add_case(&mut self, promise: Promise, case: String, is_cut_short: bool) {
        self.add_all(
            promise,
            Breaches { count: 1, cut_short: is_cut_short.into(), first: vec![case] },
        );
    }

    fn add_all(&mut self, promise: Promise, mut more: Breaches) {
        let breaches = self.0.entry(promise).or_default();
        let at = breaches.cut_short_from();
        breaches.first.splice(at..at, more.first.drain(..more.cut_short_from()));
        breaches.count += more.count;
        breaches.cut_short += more.cut_short;
        breaches.first.extend(more.first);
        breaches.first.truncate(CASES_KEPT);
    }

    pub fn kept(&self, promise: Promise) -> bool {
        !self.0.contains_key(&promise)
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Verdict {
    /// Each troupe that is covered, with the number of troupes that it knew of.
    pub troupes: BTreeMap<u32, u32>,
    /// Until when the observers watched, if they are covered.
    pub watched_until_ms: Option<u64>,
    pub findings: Findings,
    pub excuses: Excuses,
    /// The state hashes of the history that the records were held against, from tick 0.
    pub hashes: Vec<Hash>,
    /// Those that observers were shown, oldest first.
    pub handovers: Vec<Handover>,
    /// When an observer first held each tick's certificate.
    pub held_ms: BTreeMap<Tick, u64>,
    /// The witnesses that showed it to an observer within the promised time.
    pub shown_in_time: BTreeMap<Tick, BTreeSet<WitnessId>>,
    /// How long after its boundary each bot had verified each tick.
    pub watchers: BTreeMap<Tick, Histogram>,
    /// Surroundings as bots saw them, for the replay to confirm. In a large run, a sample.
    pub views: BTreeSet<(Tick, View)>,
    /// By witness and the Unix seconds between which it was sent, the first thing it sent that failed a check. Cheats may.
    pub lies: BTreeMap<(WitnessId, u64, u64), String>,
    pub refusals: BTreeMap<String, u64>,
    /// Why clients left witnesses.
    pub troubles: BTreeMap<String, u64>,
    /// Bots that checked every certificate themselves.
    pub sharing_nothing: u32,
    pub phases: BTreeMap<u32, PhaseTally>,
    /// Waits, by the second of the schedule in which the action was due.
    pub seconds: BTreeMap<u32, Histogram>,
    /// What happened in each second from the start of the first phase. Earlier logins count for the first.
    pub happenings: BTreeMap<u32, SecondTally>,
    /// For each login, the connections that it opened after its first tick, and its changes of witness.
    pub reconnections: Histogram,
    pub moves: Histogram,
    /// The bots that were shown the second of these ticks right after the first, and had not stalled.
    pub skips: BTreeMap<(Tick, Tick), Skippers>,
    /// The fates of a tick for which their bots waited long, and from which Unix second until which they did.
    pub late_fates: BTreeMap<(Tick, u64, u64), Skippers>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct SecondTally {
    pub receipts: u64,
    pub refusals: u64,
    /// Those of the refusals that said "busy", by the bot's witness.
    pub busy: BTreeMap<WitnessId, u64>,
    pub connections: u64,
    pub moves: u64,
    /// The newest tick of each bot as the second ends. Those who stalled on purpose are left out.
    pub newest_ticks: Histogram,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Skippers {
    pub count: u64,
    pub example: EntityId,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct PhaseTally {
    pub sent: BTreeMap<Kind, u64>,
    pub behind_ms: Histogram,
    pub unread_ms: Histogram,
    /// Of this phase's honest actions.
    pub certified: u64,
    pub changed_state: u64,
    /// Receipts of honest actions that arrived during this phase, whenever they were sent.
    pub receipts: u64,
    /// Those that bots opened during this phase, for a login or for any other reason.
    pub connections: u64,
    /// The same by purpose, and those of spectators.
    pub connections_for: BTreeMap<String, u64>,
    pub by_gateway: BTreeMap<WitnessId, GatewayTally>,
    pub wait_ms: Histogram,
    pub crowd_wait_ms: Histogram,
    /// With a follower: the waits of its bots, and of the witnesses' bots.
    pub follower_wait_ms: Histogram,
    pub direct_wait_ms: Histogram,
    pub by_witness: BTreeMap<WitnessId, Legs>,
    /// Waits, by the place of the bot's kind of line among the workload's.
    pub by_line: BTreeMap<u32, Histogram>,
    /// From the newest tick that a bot had seen when it acted, to the tick of the receipt.
    pub reply_ticks: Histogram,
    pub login_ms: Histogram,
    pub kbit_s: Histogram,
    pub crowd_kbit_s: Histogram,
    /// For each spectator and each of the phase's ticks, from the boundary until it had verified the tick.
    pub spectator_tick_ms: Histogram,
    pub spectator_bytes: u64,
}

impl Verdict {
    pub fn merge(&mut self, other: Self) {
        self.troupes.extend(other.troupes);
        self.watched_until_ms = self.watched_until_ms.max(other.watched_until_ms);
        for (promise, breaches) in other.findings.0 {
            self.findings.add_all(promise, breaches);
        }
        self.excuses.merge(&other.excuses);
        if let Some(tick) = self.hashes.iter().zip(&other.hashes).position(|(a, b)| a != b) {
            let case = format!("two bot machines fetched different histories, from tick {tick} on");
            self.findings.add(Promise::OneHash, case);
        }
        self.hashes.extend(other.hashes.into_iter().skip(self.hashes.len()));
        for (tick, at_ms) in other.held_ms {
            let first_ms = self.held_ms.entry(tick).or_insert(at_ms);
            *first_ms = at_ms.min(*first_ms);
        }
        merge(&mut self.shown_in_time, other.shown_in_time, |all, more| all.extend(more));
        merge(&mut self.watchers, other.watchers, |all, more| all.merge(&more));
        self.handovers.extend(other.handovers);
        self.views.extend(other.views);
        self.lies.extend(other.lies);
        merge(&mut self.refusals, other.refusals, |all, more| *all += more);
        merge(&mut self.troubles, other.troubles, |all, more| *all += more);
        self.sharing_nothing += other.sharing_nothing;
        merge(&mut self.phases, other.phases, PhaseTally::merge);
        merge(&mut self.seconds, other.seconds, |all, more| all.merge(&more));
        merge(&mut self.happenings, other.happenings, SecondTally::merge);
        self.reconnections.merge(&other.reconnections);
        self.moves.merge(&other.moves);
        merge(&mut self.skips, other.skips, Skippers::merge);
        merge(&mut self.late_fates, other.late_fates, Skippers::merge);
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(decode(&zstd::decode_all(File::open(path)?)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        fs::create_dir_all(path.parent().context("a file has a folder")?)?;
        fs::write(path, zstd::encode_all(&encode(self)[..], 3)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Skippers {
    pub(super) fn merge(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, ..other };
    }
}

impl SecondTally {
    fn merge(&mut self, other: Self) {
        self.receipts += other.receipts;
        self.refusals += other.refusals;
        merge(&mut self.busy, other.busy, |all, more| *all += more);
        self.connections += other.connections;
        self.moves += other.moves;
        self.newest_ticks.merge(&other.newest_ticks);
    }
}

impl PhaseTally {
    fn merge(&mut self, other: Self) {
        merge(&mut self.sent, other.sent, |all, more| *all += more);
        self.behind_ms.merge(&other.behind_ms);
        self.unread_ms.merge(&other.unread_ms);
        self.certified += other.certified;
        self.changed_state += other.changed_state;
        self.receipts += other.receipts;
        self.connections += other.connections;
        merge(&mut self.connections_for, other.connections_for, |all, more| *all += more);
        merge(&mut self.by_gateway, other.by_gateway, GatewayTally::merge);
        self.wait_ms.merge(&other.wait_ms);
        self.crowd_wait_ms.merge(&other.crowd_wait_ms);
        self.follower_wait_ms.merge(&other.follower_wait_ms);
        self.direct_wait_ms.merge(&other.direct_wait_ms);
        merge(&mut self.by_witness, other.by_witness, |all, more| all.merge(&more));
        merge(&mut self.by_line, other.by_line, |all, more| all.merge(&more));
        self.reply_ticks.merge(&other.reply_ticks);
        self.login_ms.merge(&other.login_ms);
        self.kbit_s.merge(&other.kbit_s);
        self.crowd_kbit_s.merge(&other.crowd_kbit_s);
        self.spectator_tick_ms.merge(&other.spectator_tick_ms);
        self.spectator_bytes += other.spectator_bytes;
    }
}

pub(super) fn merge<K: Ord, V: Default>(
    all: &mut BTreeMap<K, V>,
    more: BTreeMap<K, V>,
    join: impl Fn(&mut V, V),
) {
    for (key, value) in more {
        join(all.entry(key).or_default(), value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_fates_do_not_hide_a_wrong_one() {
        let mut findings = Findings::default();
        for _ in 0..2 * CASES_KEPT {
            findings.add_case(Promise::ExactlyOnce, "missing".to_owned(), true);
        }
        findings.add(Promise::ExactlyOnce, "wrong".to_owned());
        findings.add(Promise::ExactlyOnce, "twice".to_owned());
        assert_eq!(findings.0[&Promise::ExactlyOnce].first[..3], ["wrong", "twice", "missing"]);
    }
}
