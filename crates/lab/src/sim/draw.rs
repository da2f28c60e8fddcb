//! From a seed to a workload file: a committee, a load, and faults that overlap.
//!
//! Crashes, pauses and splits hit anybody, in any number. What the promises bound stays within the
//! bound: all who cheat, get an old or damaged disk, or never come back are among one set of
//! *suspects*, 21 of 64 at most. The wiped are as few, and in every other seed are drawn apart from
//! those. Fewer than a quorum ever miscalculate or have clocks far ahead. The last phase lasts
//! until every allowance is over. Some seeds then restore more than a third from backups.

use std::fmt::Write;

use hollowmere_protocol::FoundingRecord;
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, SliceRandom},
};

/// Every seed that this divides has the full committee.
pub const FULL_COMMITTEE_EVERY: u64 = 50;
/// A hand-over takes minutes, so the seeds of the quick tests have none.
pub const FIRST_WITH_SUCCESSION: u64 = 1_000;
/// Earlier seeds stay as they were before `bury`, `skip`, `strand` and `orphan` were drawn.
const FIRST_WITH_BURIAL: u64 = 1_000;
/// From this seed on, every fifth is [a storm of restores](super::restores) with no cheat.
pub const FIRST_WITH_RESTORES: u64 = 5_000;
/// Earlier seeds have the first counting. This one plus `n` is the seed `n` with the corrected counting.
pub const FIRST_NEWLY_FOUNDED: u64 = 1_000_000_000_000_000;
const OLD_DISKS: &str = "\n# More than a third come back on old disks.";
const SMALL_STEP_MS_MAX: f64 = 8_000.0;
const YEAR_MS: f64 = 365.0 * 86_400_000.0;
/// `mutate` stands for all cheats that nobody has thought of, so it is drawn most often.
const CHEATS: [&str; 19] = [
    "equivocate",
    "withhold",
    "censor",
    "wrong_hash",
    "rush_clock",
    "lie_to_clients",
    "bad_snapshot",
    "flood",
    "frame",
    "frame_fork",
    "dawdle",
    "hoard",
    "stuff",
    "spoil",
    "usurp",
    "mutate",
    "mutate",
    "mutate",
    "mutate",
];
/// These fill their lanes.
const HEAVY_CHEATS: [&str; 3] = ["flood", "hoard", "stuff"];
/// Enough for one lane to put all the bytes into a cut that a cut can name of it.
const FULL_TICK_WORK: u32 = 48_000;
/// In a seed at the peak, each bot and action stands for so many.
const PEAK_SCALE: u32 = 100;
/// With the most jitter, 300 ms.
const QUICK_ROUND_TRIP_MAX_MS: u32 = 290;
/// The kinds of fault, and how often each is drawn.
const FAULTS: [(&str, u32); 13] = [
    ("kill", 5),
    ("power_loss", 6),
    ("pause", 3),
    ("partition", 6),
    ("wipe", 2),
    ("rollback", 3),
    ("slow", 2),
    ("slow_disk", 2),
    ("disk_full", 2),
    ("clock_skew", 2),
    ("corrupt_disk", 2),
    ("diverge", 3),
    ("byzantine", 6),
];

struct Draw {
    rng: Xoshiro256PlusPlus,
    witnesses: usize,
    /// The suspects come first.
    ranked: Vec<usize>,
    /// The ways in which its suspects may cheat for any length of time.
    cheats: Vec<&'static str>,
    /// Those who may be wiped.
    wipeable: Vec<usize>,
    text: String,
    /// When the last allowance is over, in seconds.
    healthy_s: f64,
    /// When the last fault ends, in seconds.
    mended_s: f64,
    has_wiped: bool,
    /// Whether the links are quick and every fault ends.
    recovers_fully: bool,
    /// Whether the world is cheap enough to run for the minutes that a hand-over takes.
    is_light: bool,
}

pub fn draw(seed: u64) -> String {
    if (super::FIRST_WITH_MODULES..super::FIRST_FOUNDED_ON_A_MODULE + FIRST_NEWLY_FOUNDED)
        .contains(&seed)
    {
        return super::modules::draw(seed);
    }
    if seed >= super::FIRST_WITH_RELAYS {
        return super::relayed::draw(seed);
    }
    if seed >= FIRST_NEWLY_FOUNDED {
        return draw(seed % FIRST_NEWLY_FOUNDED)
            .replace("\n[simulator]\n", "\n[simulator]\nis_newly_founded = true\n")
            .replace("\nsimulator = { ", "\nsimulator = { is_newly_founded = true, ");
    }
    if seed >= super::FIRST_WITH_WRONG_FOLDERS {
        return super::misplaced::draw(seed);
    }
    if seed >= super::FIRST_WITH_FOLDERS {
        return super::folders::draw(seed);
    }
    if seed >= super::FIRST_WITH_SIZES {
        return super::sizes::draw(seed);
    }
    if seed >= super::FIRST_WITH_POOR_HOSTS {
        return super::poor_hosts::draw(seed);
    }
    if seed >= super::FIRST_WITH_RUSHES {
        return super::rushes::draw(seed);
    }
    if seed >= FIRST_WITH_RESTORES && seed % 5 == 1 {
        return super::restores::draw(seed);
    }
    let mut draw = draw_without_succession(seed);
    draw.pin(seed);
    draw.grind_or_prod(seed);
    draw.abet(seed);
    let stream = blake3::derive_key("hollowmere/lab/burial", &seed.to_le_bytes());
    let mut draw = Draw { rng: Xoshiro256PlusPlus::from_seed(stream), ..draw };
    if seed >= FIRST_WITH_BURIAL && draw.is_light && draw.recovers_fully && draw.percent(10) {
        draw.burial();
    }
    let stream = blake3::derive_key("hollowmere/lab/stranding", &seed.to_le_bytes());
    let mut draw = Draw { rng: Xoshiro256PlusPlus::from_seed(stream), ..draw };
    if seed >= FIRST_WITH_BURIAL && draw.is_light && draw.recovers_fully && draw.percent(8) {
        draw.stranding();
    }
    let stream = blake3::derive_key("hollowmere/lab/succession", &seed.to_le_bytes());
    let mut draw = Draw { rng: Xoshiro256PlusPlus::from_seed(stream), ..draw };
    if seed >= FIRST_WITH_SUCCESSION && draw.is_light && draw.percent(12) {
        draw.succession();
    } else if seed >= FIRST_WITH_SUCCESSION
        && draw.is_light
        && draw.recovers_fully
        && draw.percent(12)
    {
        draw.old_disks();
    }
    draw.text
}

fn draw_without_succession(seed: u64) -> Draw {
    let mut rng = Xoshiro256PlusPlus::from_seed(blake3::hash(&seed.to_le_bytes()).into());
    let witnesses = match rng.random_range(0..100) {
        _ if seed.is_multiple_of(FULL_COMMITTEE_EVERY) => 64,
        0..50 => 4,
        50..60 => rng.random_range(5..=6),
        60..85 => 7,
        85..95 => rng.random_range(8..=10),
        95..99 => rng.random_range(11..=16),
        _ => rng.random_range(17..64),
    };
    // The first leaders are suspects far more often than chance would have it.
    let mut ranked: Vec<_> =
        FoundingRecord::leaders(seed, witnesses).into_iter().map(usize::from).collect();
    let in_line = rng.random_range(0..=3);
    ranked[in_line..].shuffle(&mut rng);
    let among = if rng.random() { witnesses } else { (witnesses - 1) / 3 };
    let wipeable = ranked[..among].sample(&mut rng, (witnesses - 1) / 3).copied().collect();
    let mut draw = Draw {
        rng,
        witnesses,
        ranked,
        cheats: CHEATS.to_vec(),
        wipeable,
        text: String::new(),
        healthy_s: 0.0,
        mended_s: 0.0,
        has_wiped: false,
        recovers_fully: true,
        is_light: false,
    };

    let (entities, state_mb) = (draw.pick(&[120, 400, 1_700]), draw.pick(&[0, 0, 1]));
    // Each peer is asked for one block at first, so only with many is a cheat sure of its turn.
    let is_wide_ambush = seed % 16 == 13 && draw.faults_max() > 1 && witnesses < 17;
    let entities = if is_wide_ambush { 1_024 * witnesses } else { entities };
    draw.line(format!("name = \"seed-{seed}\"\nseed = {seed}\n\n[world]\nwitnesses = {witnesses}"));
    // Fewer gateways could not carry the peak with a third of them down.
    let is_at_peak = seed % 50 == 39 && (7..17).contains(&witnesses);
    let (citizens, entities) =
        if is_at_peak { (4_000, entities.max(7_500)) } else { (60, entities) };
    draw.line(format!("citizens = {citizens}\nentities = {entities}\nstate_mb = {state_mb}"));
    if is_at_peak {
        let cap = FoundingRecord::tick_work_for(FoundingRecord::CORES_USUAL);
        draw.line(format!("tick_work = {}", cap / PEAK_SCALE));
    }
    // Each full lane costs every witness thousands of signatures and 4 MB in each tick.
    let has_full_lanes = seed % 20 == 7 && witnesses <= 7;
    if has_full_lanes {
        draw.line(format!("tick_work = {FULL_TICK_WORK}"));
        draw.cheats.retain(|how| !HEAVY_CHEATS.contains(how));
    }
    draw.network();
    let stormy_s = draw.rng.random_range(4..=18);
    if seed % 3 == 2 && witnesses < 17 {
        // A hail of short faults of a few kinds, so that each strikes the recovery from another.
        let kinds: Vec<_> = (0..3).map(|_| draw.kind()).chain(["power_loss"]).collect();
        for _ in 0..draw.rng.random_range(8..=24) {
            let kind = draw.pick(&kinds);
            draw.fault(kind, stormy_s.into(), 3.0);
        }
    } else {
        for _ in 0..draw.rng.random_range(1..=6) {
            let kind = draw.kind();
            draw.fault(kind, stormy_s.into(), 12.0);
        }
    }
    if is_wide_ambush || seed % 16 == 5 && draw.faults_max() > 1 {
        draw.ambush();
    }
    if has_full_lanes {
        draw.heavy_cheat(stormy_s.into());
    }
    if seed % 7 == 4 {
        draw.lasting_cheat();
    }
    if seed % 4 >= 2 && draw.recovers_fully {
        draw.aftershock(seed);
    }
    if is_at_peak {
        draw.peak();
    } else {
        draw.phases(stormy_s.into());
    }
    draw.simulator(seed % 2 == 1);
    if is_at_peak {
        draw.line(format!("scale = {PEAK_SCALE}"));
    }
    draw.is_light = witnesses < 17 && !is_at_peak && !has_full_lanes && !is_wide_ambush;
    draw
}

impl Draw {
    fn line(&mut self, line: impl AsRef<str>) {
        let _ = writeln!(self.text, "{}", line.as_ref());
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is a choice")
    }

    fn percent(&mut self, percent: u32) -> bool {
        self.rng.random_ratio(percent, 100)
    }

    /// To the millisecond, and as often between 0.1 and 1 as between 1 and 10.
    fn seconds(&mut self, least: f64, most: f64) -> f64 {
        (least * (most / least).powf(self.rng.random()) * 1000.0).round() / 1000.0
    }

    fn faults_max(&self) -> usize {
        (self.witnesses - 1) / 3
    }

    fn network(&mut self) {
        let round_trip_ms = match self.rng.random_range(0..100) {
            0..55 => 200,
            55..96 => self.rng.random_range(1..=QUICK_ROUND_TRIP_MAX_MS),
            _ => self.rng.random_range(301..=1_000),
        };
        self.recovers_fully = round_trip_ms <= QUICK_ROUND_TRIP_MAX_MS;
        let jitter_ms = self.pick(&[0, 10, 10]);
        self.line(format!("\n[network]\nround_trip_ms = {round_trip_ms}\njitter_ms = {jitter_ms}"));
        if self.percent(10) {
            self.line("loss_percent = 0.1");
            self.line("plain_links = true");
        }
        if self.percent(10) {
            self.line("witness_mbit_s = 1000");
        }
    }

    fn wipes_only_suspects(&self) -> bool {
        self.wipeable.iter().all(|id| self.ranked[..self.faults_max()].contains(id))
    }

    /// Some of the first `among` of the ranked.
    fn ids(&mut self, among: usize) -> String {
        self.some_of(self.ranked[..among].to_vec())
    }

    /// Often all of them, since bounds break at their edge.
    fn some_of(&mut self, all: Vec<usize>) -> String {
        let count = if self.percent(50) { all.len() } else { self.rng.random_range(1..=all.len()) };
        let mut ids: Vec<_> = all.sample(&mut self.rng, count).copied().collect();
        ids.sort_unstable();
        format!("{{ ids = {ids:?} }}")
    }

    fn anybody(&mut self) -> String {
        let (most, any) = (self.faults_max(), self.rng.random_range(1..=self.witnesses));
        let count = self.pick(&[1, most, most, most + 1, any]);
        match self.rng.random_range(0..10) {
            0 => "{ all = true }".to_owned(),
            1 => format!("{{ busiest = {count} }}"),
            2 => format!("{{ next_leaders = {count} }}"),
            3..6 => format!("{{ leader = true, count = {count} }}"),
            6 => self.ids(self.witnesses),
            _ => format!("{{ count = {count} }}"),
        }
    }

    fn kind(&mut self) -> &'static str {
        FAULTS.choose_weighted(&mut self.rng, |kind| kind.1).expect("they have weight").0
    }

    /// It starts within `stormy_s`, and nearly always lasts at most `usual_s`.
    fn fault(&mut self, kind: &str, stormy_s: f64, usual_s: f64) {
        let at_s = self.rng.random_range(0..(stormy_s * 1000.0) as u32);
        let at_s = f64::from(at_s) / 1000.0;
        // Now and then long enough to fall behind by more than any witness keeps in memory.
        let most_s = if self.percent(4) && self.witnesses < 17 { 7.5 * usual_s } else { usual_s };
        let mut for_s = Some(self.seconds(most_s / 40.0, most_s));
        self.line(format!("\n[[fault]]\nat_s = {at_s}\ndo = \"{kind}\""));
        let suspects = self.faults_max();
        let offset_ms = if kind == "clock_skew" { self.clock_step_ms() } else { 0.0 };
        let who = match kind {
            "partition" => None,
            "wipe" => Some(self.some_of(self.wipeable.clone())),
            "rollback" | "corrupt_disk" | "byzantine" => Some(self.ids(suspects)),
            "diverge" => Some(self.ids(self.witnesses - suspects - 1)),
            // Without the suspects, a wiped witness could wait for ever: too few may be left to reopen.
            _ if self.wipes_only_suspects() && self.percent(16) => {
                (for_s, self.recovers_fully) = (None, false);
                Some(self.ids(suspects))
            }
            // A quorum that is far ahead would certify the future, and leave nothing to sign until then.
            _ if offset_ms > SMALL_STEP_MS_MAX => Some(self.ids(self.witnesses - suspects - 1)),
            _ => Some(self.anybody()),
        };
        who.into_iter().for_each(|who| self.line(format!("who = {who}")));
        let own_keys = match kind {
            "partition" => self.partition(),
            "rollback" => format!("age_s = {}", self.seconds(0.1, 15.0)),
            "slow" => format!("delay_ms = {}", self.seconds(20.0, 3_000.0).round()),
            "slow_disk" => format!("delay_ms = {}", self.seconds(20.0, 3_000.0).round()),
            "clock_skew" => format!("offset_ms = {offset_ms}"),
            "corrupt_disk" => format!("bytes = {}", self.pick(&[1, 2, 8, 64])),
            "byzantine" => {
                let how = self.pick(&self.cheats.clone());
                // These take 4 s to get ready.
                for_s = for_s.map(|for_s| for_s + if how.starts_with("frame") { 4.0 } else { 0.0 });
                format!("how = \"{how}\"")
            }
            _ => String::new(),
        };
        if kind == "corrupt_disk" || (kind == "diverge" && self.percent(50)) {
            for_s = None;
        }
        for_s.into_iter().for_each(|for_s| self.line(format!("for_s = {for_s}")));
        self.line(own_keys);
        let allowance_s = match kind {
            "wipe" | "rollback" | "corrupt_disk" | "diverge" => 20.0,
            _ => 10.0,
        };
        self.has_wiped |= kind == "wipe";
        self.allow(at_s + for_s.unwrap_or(0.0), allowance_s);
    }

    fn allow(&mut self, ended_s: f64, allowance_s: f64) {
        self.mended_s = self.mended_s.max(ended_s);
        self.healthy_s = self.healthy_s.max(ended_s + allowance_s);
        // The allowance of one that is wiped apart from the suspects may wait for any fault's end.
        if self.has_wiped && !self.wipes_only_suspects() {
            self.healthy_s = self.healthy_s.max(self.mended_s + 20.0);
        }
    }

    /// Half of the steps are near the timeouts, and the rest of any size up to a year.
    fn clock_step_ms(&mut self) -> f64 {
        let (least, most) = self.pick(&[(50.0, SMALL_STEP_MS_MAX), (SMALL_STEP_MS_MAX, YEAR_MS)]);
        self.pick(&[-1.0, 1.0]) * self.seconds(least, most).round()
    }

    /// One witness downloads while the suspects serve false snapshots. Chance alone seldom lines that up.
    fn ambush(&mut self) {
        let (wiped, mut cheats) = (self.wipeable[0], self.ranked[..self.faults_max()].to_vec());
        cheats.retain(|&id| id != wiped);
        self.line(format!(
            "[[fault]]\nat_s = 1\ndo = \"wipe\"\nfor_s = 1\nwho = {{ ids = [{wiped}] }}\n"
        ));
        self.line("[[fault]]\nat_s = 1\ndo = \"byzantine\"\nhow = \"bad_snapshot\"\nfor_s = 11");
        self.line(format!("who = {{ ids = {cheats:?} }}\n"));
        self.has_wiped = true;
        self.allow(12.0, 10.0);
    }

    fn cheat(&mut self, how: &str, at_s: f64, for_s: f64) {
        let who = self.ids(self.faults_max());
        self.line(format!("[[fault]]\nat_s = {at_s}\ndo = \"byzantine\"\nhow = \"{how}\""));
        self.line(format!("for_s = {for_s}\nwho = {who}\n"));
        self.allow(at_s + for_s, 10.0);
    }

    fn heavy_cheat(&mut self, stormy_s: f64) {
        let (how, at_s) = (self.pick(&HEAVY_CHEATS), self.seconds(0.1, stormy_s));
        let for_s = self.seconds(2.0, 6.0);
        self.cheat(how, at_s, for_s);
    }

    /// From the start until 10 s after all other faults and their allowances are over. So every recovery
    /// happens beside it, and then ticks must be on time beside it. Only its own allowance follows.
    fn lasting_cheat(&mut self) {
        let how = self.pick(&self.cheats.clone());
        self.cheat(how, 0.0, self.healthy_s.ceil() + 10.0);
    }

    /// From a stream of its own, and within the allowances so far, so that all else stays as drawn.
    fn pin(&mut self, seed: u64) {
        let stream = blake3::derive_key("hollowmere/lab/pin", &seed.to_le_bytes());
        self.rng = Xoshiro256PlusPlus::from_seed(stream);
        // The cheat first acts in tick 16. Its allowance ends before an aftershock.
        let for_s = self.healthy_s.floor() - 13.0;
        if seed >= FIRST_WITH_SUCCESSION && self.is_light && for_s >= 15.0 && self.percent(8) {
            self.cheat("pin", 0.0, for_s);
        }
    }

    /// As [`Self::pin`].
    fn grind_or_prod(&mut self, seed: u64) {
        let stream = blake3::derive_key("hollowmere/lab/grind-or-prod", &seed.to_le_bytes());
        self.rng = Xoshiro256PlusPlus::from_seed(stream);
        let for_s = self.healthy_s.floor() - 13.0;
        if seed >= FIRST_WITH_SUCCESSION && self.is_light && for_s >= 5.0 && self.percent(10) {
            let how = self.pick(&["grind", "prod"]);
            self.cheat(how, 0.0, for_s);
        }
    }

    /// As [`Self::pin`].
    fn abet(&mut self, seed: u64) {
        let stream = blake3::derive_key("hollowmere/lab/abet", &seed.to_le_bytes());
        self.rng = Xoshiro256PlusPlus::from_seed(stream);
        let for_s = self.healthy_s.floor() - 13.0;
        if seed >= FIRST_WITH_RESTORES
            && self.is_light
            && for_s >= 5.0
            && self.wipes_only_suspects()
            && self.percent(25)
        {
            self.cheat("abet", 0.0, for_s);
        }
    }

    /// As soon as all count as healthy, the leader and as many others as may fail do. Whoever only
    /// seemed to be back must then carry the quorum, on time.
    fn aftershock(&mut self, seed: u64) {
        let (at_s, count) = (self.healthy_s.ceil() + (seed % 6) as f64 / 10.0, self.faults_max());
        self.line(format!("[[fault]]\nat_s = {at_s}\ndo = \"kill\"\nfor_s = 4"));
        self.line(format!("who = {{ leader = true, count = {count} }}\n"));
        self.healthy_s = at_s + 2.0;
    }

    fn partition(&mut self) -> String {
        let bridge =
            if self.percent(15) { self.rng.random_range(1..=self.faults_max()) } else { 0 };
        let (rest, quorum) = (self.witnesses - bridge, self.witnesses - self.faults_max());
        let any = self.rng.random_range(1..rest);
        let first = self.pick(&[quorum, quorum - 1, rest / 2, any]).min(rest - 1);
        let mut sides = vec![first, rest - first];
        if sides[1] > 1 && self.percent(20) {
            sides = vec![first, sides[1] / 2, sides[1].div_ceil(2)];
        }
        sides.shuffle(&mut self.rng);
        let bridge = match bridge {
            0 => String::new(),
            _ if self.percent(50) => format!("\nbridge = {{ leader = true, count = {bridge} }}"),
            _ => format!("\nbridge = {{ count = {bridge} }}"),
        };
        format!("sides = {sides:?}\none_way = {}{bridge}", self.percent(25))
    }

    fn phases(&mut self, stormy_s: f64) {
        let online = self.rng.random_range(3..=16);
        let actions_per_s = self.rng.random_range(1..=2 * online);
        self.line(format!("[[phase]]\nfor_s = {}\nmeasured = true", stormy_s + 2.0));
        self.line(format!("online = {online}\nactions_per_s = {actions_per_s}"));
        let join = self.pick(&[0, 0, 3]);
        self.line(format!(
            "mix = {{ move = 30, gather = 12, attack = 12, say = 6, craft = 8, trade = 15, \
             stash = 10, build = 7, join = {join} }}"
        ));
        for (key, choices) in [
            ("citizen_skew", [0.0, 0.6, 2.0]),
            ("place_skew", [0.0, 0.8, 2.0]),
            ("target_skew", [0.0, 1.0, 3.0]),
            ("gateway_skew", [0.0, 0.5, 3.0]),
            ("crowd", [0.0, 0.0, 3.0]),
            ("in_step_percent", [0.0, 20.0, 100.0]),
            ("churn_per_s", [0.0, 0.3, 1.0]),
            ("slow_reader_percent", [0.0, 0.0, 20.0]),
        ] {
            let value = self.pick(&choices);
            self.line(format!("{key} = {value}"));
        }
        let kinds = ["duplicate", "replay", "equivocate", "forged", "malformed", "expired", "spam"];
        let hostile = kinds.map(|kind| format!("{kind} = {}", self.pick(&[0, 0, 10, 40])));
        if self.percent(50) {
            self.line(format!("hostile = {{ {} }}", hostile.join(", ")));
        }
        let calm_s = (self.healthy_s + 2.0 - stormy_s - 2.0).ceil().max(2.0);
        self.line(format!("\n[[phase]]\nfor_s = {calm_s}\nactions_per_s = 2\nchurn_per_s = 0"));
        self.line("slow_reader_percent = 0\nhostile = {}");
    }

    /// The peak's load, which goes on for 10 s after all is over, so that players who are stuck show.
    fn peak(&mut self) {
        self.line(format!("[[phase]]\nfor_s = {}\nmeasured = true", self.healthy_s.ceil() + 10.0));
        self.line(format!(
            "online = {}\nactions_per_s = {}",
            40_000 / PEAK_SCALE,
            30_000 / PEAK_SCALE
        ));
        self.line(
            "mix = { move = 55, gather = 12, attack = 12, say = 6, craft = 5, trade = 5, \
             stash = 3, build = 2 }",
        );
        self.line("citizen_skew = 0.6\nplace_skew = 0.8\ntarget_skew = 1.0\nin_step_percent = 20");
    }

    /// A third of the honest are deaf or down, so that certificates need the suspects, who keep some to
    /// themselves. Then the suspects go down, and the others must bring those ticks back alone.
    fn burial(&mut self) {
        let (third, healthy_s) = (self.faults_max(), self.healthy_s);
        let (at_s, for_s) = (self.seconds(1.0, healthy_s + 2.0), self.seconds(12.0, 30.0));
        let (suspects, honest) = self.ranked.split_at(third);
        let (suspects, absent) = (format!("{{ ids = {suspects:?} }}"), honest[..third].to_vec());
        let how = self.pick(&["bury", "skip"]);
        let absence = if how == "skip" {
            let sides = [self.witnesses - 2 * third, third];
            format!("do = \"partition\"\nsides = {sides:?}\none_way = true\nbridge = {suspects}")
        } else {
            format!("do = \"kill\"\nwho = {{ ids = {absent:?} }}")
        };
        let (cheats_at_s, end_s) = (at_s + 1.0, at_s + for_s);
        self.line(format!("\n[[fault]]\nat_s = {at_s}\nfor_s = {for_s}\n{absence}"));
        self.line(format!("\n[[fault]]\nat_s = {cheats_at_s:.3}\nfor_s = {:.3}", for_s - 1.0));
        self.line(format!("do = \"byzantine\"\nhow = \"{how}\"\nwho = {suspects}"));
        self.line(format!("\n[[fault]]\nat_s = {end_s:.3}\nfor_s = 25"));
        self.line(format!("do = \"kill\"\nwho = {suspects}"));
        self.allow(end_s + 25.0, 10.0);
        self.line(format!("\n[[phase]]\nfor_s = {}", (self.healthy_s - healthy_s).ceil() + 2.0));
    }

    /// Once all else is over, one honest witness is cut off or down, and the suspects show it alone a
    /// notarization. Then they go down, and the others need it.
    fn stranding(&mut self) {
        let (third, healthy_s) = (self.faults_max(), self.healthy_s);
        let (at_s, for_s) = (healthy_s.ceil() + 15.0, self.seconds(8.0, 25.0));
        let suspects = format!("{{ ids = {:?} }}", &self.ranked[..third]);
        let how = self.pick(&["strand", "orphan"]);
        let absence = if how == "strand" {
            let sides = [self.witnesses - third - 1, 1];
            format!("for_s = {for_s}\ndo = \"partition\"\nsides = {sides:?}\nbridge = {suspects}")
        } else {
            format!("for_s = 4\ndo = \"kill\"\nwho = {{ ids = [{}] }}", self.ranked[third])
        };
        let end_s = at_s + for_s;
        self.line(format!("\n[[fault]]\nat_s = {at_s}\n{absence}"));
        self.line(format!("\n[[fault]]\nat_s = {at_s}\nfor_s = {for_s}"));
        self.line(format!("do = \"byzantine\"\nhow = \"{how}\"\nwho = {suspects}"));
        self.line(format!("\n[[fault]]\nat_s = {end_s:.3}\nfor_s = 20"));
        self.line(format!("do = \"kill\"\nwho = {suspects}"));
        self.allow(end_s + 20.0, 10.0);
        self.line(format!("\n[[phase]]\nfor_s = {}", (self.healthy_s - healthy_s).ceil() + 2.0));
    }

    /// A seat begins to change hands at the start, and all else that was drawn is put off to one stage
    /// of that: the vote, the notice, the newcomer's first tick at about 123 s, or the leaver's last.
    fn succession(&mut self) {
        let delays_s =
            self.pick(&[(0, 3), (20, 100), (104, 122), (104, 122), (104, 122), (124, 142)]);
        let delay_s = f64::from(self.rng.random_range(delays_s.0..=delays_s.1));
        let mut lead_in = Some(format!(
            "[[phase]]\nfor_s = {delay_s}\nonline = 3\nactions_per_s = 1\nmix = {{ move = 1 }}\n"
        ));
        for line in std::mem::take(&mut self.text).lines() {
            if let Some(phase) = lead_in.take_if(|_| line == "[[phase]]") {
                self.line(phase);
            }
            match line.strip_prefix("at_s = ").and_then(|at_s| at_s.parse::<f64>().ok()) {
                Some(at_s) => self.line(format!("at_s = {:.3}", at_s + delay_s)),
                None => self.line(line),
            }
        }
        // A replaced witness is dead for two minutes, so it counts among the suspects.
        let (kind, among) = match self.wipes_only_suspects() && self.percent(60) {
            true => ("replace", self.faults_max()),
            false => ("hand_over", self.witnesses),
        };
        let seat = self.pick(&self.ranked.clone()[..among]);
        self.line(format!("\n[[fault]]\nat_s = 0.5\ndo = \"{kind}\"\nwho = {{ ids = [{seat}] }}"));
        // Faults that hinder the vote put the hand-over off until they are over.
        let for_s =
            if delay_s < 20.0 { 150.0 } else { (165.0 - delay_s - self.healthy_s).max(22.0) };
        self.line(format!("\n[[phase]]\nfor_s = {}", for_s.ceil()));
    }

    /// Once all else is over, some stop and the world goes on. Then the rest stop, and the first return
    /// beside more than a third on backups. Those who have the newest ticks return last.
    fn old_disks(&mut self) {
        let (third, mut ids) = (self.faults_max(), self.ranked.clone());
        ids.shuffle(&mut self.rng);
        let old = ids.split_off(self.rng.random_range(third + 1..self.witnesses - third));
        let (stale, holders) = ids.split_at(third);
        let (parting_s, apart_s) = (self.healthy_s.ceil() + 15.0, self.seconds(1.0, 8.0));
        let (at_s, away_s) = (parting_s + apart_s, self.seconds(1.0, 15.0));
        let (age_s, in_place) = (apart_s + self.pick(&[-0.5, -0.1, 0.0, 3.0]), self.percent(50));
        let stop = self.pick(&["kill", "power_loss"]);
        self.line(OLD_DISKS);
        for (kind, at_s, for_s, ids) in [
            (stop, parting_s, apart_s + 1.0, stale),
            ("rollback", at_s, 1.0, &old),
            (stop, at_s, away_s, holders),
        ] {
            self.line(format!(
                "\n[[fault]]\nat_s = {at_s:.3}\ndo = \"{kind}\"\nfor_s = {for_s:.3}"
            ));
            self.line(format!("who = {{ ids = {ids:?} }}"));
            if kind == "rollback" {
                self.line(format!("age_s = {age_s:.3}\nin_place = {in_place}"));
            }
        }
        self.line(format!("\n[[phase]]\nfor_s = {}", (apart_s + away_s).ceil() + 38.0));
    }

    fn simulator(&mut self, has_twins: bool) {
        let (sync_ms, work_ms) = (self.pick(&[1, 4, 10]), self.pick(&[0, 2, 10]));
        self.line(format!("\n[simulator]\nsync_ms = {sync_ms}\nwork_ms = {work_ms}"));
        self.line("crashes_between_writes = true\nvaries_housekeeping = true");
        self.line(format!("has_twins = {has_twins}\nsharing_nothing = 0"));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::workload::{Harm, Who, Workload};

    #[test]
    fn cheats_and_old_disks_stay_within_a_third_and_the_wiped_within_another() {
        let mut beyond_a_third = 0;
        for seed in 0..2_000 {
            let text = super::draw(seed);
            let before_old_disks = text.split(super::OLD_DISKS).next().unwrap();
            let Workload { world, faults, .. } = before_old_disks.parse().unwrap();
            let (mut faulty, mut wiped) = (BTreeSet::new(), BTreeSet::new());
            for fault in faults {
                let set = match fault.harm {
                    Harm::Wipe => &mut wiped,
                    Harm::Byzantine { .. }
                    | Harm::Rollback { .. }
                    | Harm::CorruptDisk { .. }
                    | Harm::Replace { .. } => &mut faulty,
                    _ => continue,
                };
                let Who::Ids(ids) = fault.who else { panic!("seed {seed} leaves it open") };
                set.extend(ids);
            }
            let third = world.witnesses - world.quorum();
            assert!(faulty.len() <= third && wiped.len() <= third, "seed {seed}");
            beyond_a_third += usize::from(faulty.union(&wiped).count() > third);
        }
        assert!(beyond_a_third >= 40, "{beyond_a_third}");
    }

    #[test]
    fn some_seeds_end_with_old_disks_beyond_a_third_with_and_without_a_reboot() {
        let mut counts = [0, 0];
        for text in (1_000..2_000).map(super::draw).filter(|it| it.contains(super::OLD_DISKS)) {
            let Workload { world, faults, .. } = text.parse().unwrap();
            let fault = faults.iter().rfind(|it| it.harm.loses_a_disk()).unwrap();
            let Harm::Rollback { in_place, .. } = fault.harm else { panic!("{text}") };
            assert!(fault.who.count(world.witnesses) > world.witnesses - world.quorum());
            counts[usize::from(in_place)] += 1;
        }
        assert!(counts.iter().all(|&count| count >= 20), "{counts:?}");
    }
}
