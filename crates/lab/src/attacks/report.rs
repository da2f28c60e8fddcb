//! One attack's figures, and the verdict on them.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use super::{
    Args,
    addresses::Origin,
    attacker,
    catalogue::{Attack, Means},
    honest::{self, Waits},
    world::Usage,
};
use crate::trial;

const WAIT_P99_MS_MAX: u64 = 2_600;
const GROWTH_MB_LIMIT: u64 = 1_000;
const JOIN_MS_MAX: u64 = 10_000;

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub attack: String,
    pub aim: String,
    /// The lab's commit, and what the attacked program says of its own version.
    pub commit: String,
    pub program: String,
    pub machine: String,
    pub setting: Setting,
    /// Empty if the attack acted and the witnesses withstood it.
    pub failures: Vec<String>,
    pub acted: bool,
    pub honest: honest::Summary,
    pub attacker: attacker::Summary,
    pub witness: Usage,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Setting {
    from: Origin,
    citizens: u32,
    connections: u32,
    per_second: u32,
    honest: u32,
    newcomers: u32,
    residents: u32,
    every_door: bool,
    pin: bool,
    only_attacked: bool,
    direct: bool,
}

impl Report {
    pub(super) fn new(
        args: &Args,
        attack: Attack,
        program: String,
        honest: honest::Summary,
        attacker: attacker::Summary,
        witness: Usage,
        aborted: Option<String>,
    ) -> Self {
        let Attack { from, citizens, connections, per_second, residents, .. } = attack;
        let Args { pin, only_attacked, direct, .. } = *args;
        let mut report = Self {
            attack: format!("{} {}", attack.number, attack.name),
            aim: attack.aim.into(),
            commit: trial::commit(),
            program,
            machine: trial::machine::describe(),
            setting: Setting {
                from,
                citizens,
                connections,
                per_second,
                honest: args.honest,
                newcomers: honest::newcomer_count(args.school),
                residents,
                every_door: attack.is_at_every_door,
                pin,
                only_attacked,
                direct,
            },
            failures: Vec::from_iter(aborted.map(|why| format!("aborted: {why}"))),
            acted: false,
            honest,
            attacker,
            witness,
        };
        report.acted = report.has_acted(attack.means);
        report.judge(attack.has_newcomers);
        report
    }

    /// Whether the witnesses met what the attack is about, so that a broken attacker passes no test.
    fn has_acted(&self, means: Means) -> bool {
        let Self { attacker, honest, witness, .. } = self;
        let heard = |word: &str| -> u64 {
            attacker.reasons.iter().filter(|(reason, _)| reason.contains(word)).map(|it| it.1).sum()
        };
        let mistakes = ["Malformed", "OtherWorld", "Version", "BadHello", "TooEarly", "NumberUsed"];
        let is_well_formed = mistakes.map(heard).iter().sum::<u64>() <= attacker.frames_sent / 100;
        let honest_actions = honest.waits.actions + honest.while_the_crowd_gathered.actions;
        let is_admitted =
            witness.actions_admitted > honest_actions as u64 + u64::from(self.setting.newcomers);
        let is_gathered = attacker.crowd.is_some_and(|crowd| crowd.percent >= 95);
        let is_connected = attacker.streams + heard("HTTP") >= u64::from(self.setting.connections);
        is_well_formed
            && match means {
                Means::Crowd => is_gathered && is_admitted,
                Means::NeverRead | Means::FollowTraveller => is_gathered && is_connected,
                Means::Join | Means::Burst | Means::Flood | Means::Junk => is_admitted,
                Means::Forge => heard("Forge") > 0,
                Means::Fragments => is_connected && attacker.frames_sent > 0,
                Means::Idle | Means::Watch => is_connected,
            }
    }

    fn judge(&mut self, has_newcomers: bool) {
        let mut require = |is_met: bool, otherwise: String| {
            if !is_met {
                self.failures.push(otherwise);
            }
        };
        require(self.acted, "the attack did not act".into());
        for waits in [self.honest.waits, self.honest.while_the_crowd_gathered] {
            let is_met = waits.p99_ms.is_some_and(|ms| ms <= WAIT_P99_MS_MAX);
            require(is_met, format!("honest players waited {waits}"));
        }
        let growth_mb = self.witness.growth_mb.iter().copied().max().unwrap_or(0);
        require(growth_mb < GROWTH_MB_LIMIT, format!("a witness grew by {growth_mb} MB"));
        let in_time = self.honest.joins_ms.iter().filter(|&&ms| ms <= JOIN_MS_MAX).count();
        let newcomers = self.setting.newcomers;
        let is_met = !has_newcomers || in_time == newcomers as usize;
        require(is_met, format!("{in_time} of {newcomers} newcomers joined within 10 s"));
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let show = |ms: Option<u64>| ms.map_or("for ever".into(), |ms| format!("{ms} ms"));
        write!(f, "p50 {}, p99 {} ({})", show(self.p50_ms), show(self.p99_ms), self.actions)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { honest, attacker, witness, .. } = self;
        let list = |reasons: &BTreeMap<String, u64>| {
            let each = reasons.iter().map(|(reason, count)| format!("{count} x {reason}"));
            if reasons.is_empty() { "nothing".into() } else { Vec::from_iter(each).join(", ") }
        };
        writeln!(f, "attack {}: {}", self.attack, self.aim)?;
        writeln!(f, "  run        commit {}, {}, {:?}", self.commit, self.machine, self.setting)?;
        writeln!(f, "  wait       {}; the lab lagged up to {} ms", honest.waits, honest.lag_ms)?;
        writeln!(f, "             own address {}", honest.own_address)?;
        writeln!(f, "             shared address {}", honest.shared_address)?;
        if let Some(crowd) = attacker.crowd {
            writeln!(f, "             in the crowd {}", honest.residents)?;
            writeln!(f, "             while it gathered {}", honest.while_the_crowd_gathered)?;
            let attacker::Gathered { percent, seconds } = crowd;
            let (bytes, rate) = (honest.update_bytes_max, honest.resident_kbit_per_s);
            write!(f, "  crowd      {percent}% came in {seconds} s; ")?;
            writeln!(f, "a resident got {rate} kbit/s, in updates of up to {bytes} bytes")?;
        }
        if let Some(slowest) = honest.joins_ms.last() {
            writeln!(
                f,
                "  newcomers  {} joined, the slowest in {slowest} ms",
                honest.joins_ms.len()
            )?;
        }
        writeln!(f, "  they heard {}", list(&honest.reasons))?;
        let Usage { seconds, rss_before_mb, growth_mb, processor_s, disk_growth_mb, .. } = witness;
        writeln!(
            f,
            "  witness    memory {rss_before_mb} MB + {growth_mb:?}; in {seconds:.0} s, {processor_s} s \
             of processor and {disk_growth_mb} MB of disk; all doors admitted {} actions",
            witness.actions_admitted
        )?;
        let per_s = |count: u64| count as f64 / attacker.seconds;
        writeln!(
            f,
            "  attacker   {} streams; {:.0} frames/s, {:.1} MB/s sent, {:.1} MB/s received",
            attacker.streams,
            per_s(attacker.frames_sent),
            per_s(attacker.bytes_sent) / 1e6,
            per_s(attacker.bytes_received) / 1e6
        )?;
        writeln!(f, "  it heard   {}", list(&attacker.reasons))?;
        match self.failures.is_empty() {
            true => writeln!(f, "  WITHSTOOD"),
            false => writeln!(f, "  FAILED     {}", self.failures.join("; ")),
        }
    }
}
