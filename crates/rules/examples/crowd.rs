//! Plays the standard mix against the rules alone, and prints what journal/lazy-rules.md quotes.
//!
//! `cargo run --release -p hollowmere-rules --example crowd -- [ticks] [place skew] [crowd] [online] [% more trades]`

#![expect(clippy::disallowed_types, reason = "this measures the rules from outside")]

use hollowmere_game::{Entity, Game};
use hollowmere_protocol::{ActionBody, WorldParams, account::Account};
use hollowmere_rules::{play::*, *};
use hollowmere_state::{Damaged, Storage, call};
use hollowmere_testing::{Deed, MemoryStorage};
use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Bots choose their action for a tick from what they saw this many ticks before the last.
const STALE_TICKS: usize = 2;

/// Pages are made when first read, which stands in for a disk and is not timed.
struct Flat {
    params: Params,
    records: Vec<Option<Vec<u8>>>,
    pages: BTreeMap<(u32, u32), Vec<u8>>,
    /// In the first state.
    page_counts: Vec<u32>,
    changed: Vec<u32>,
    page_writes: u64,
}

impl Storage for Flat {
    fn record(&self, id: u32) -> Option<&[u8]> {
        self.records.get(id as usize)?.as_deref()
    }

    fn set_record(&mut self, id: u32, record: Vec<u8>) {
        self.records.resize(self.records.len().max(id as usize + 1), None);
        self.records[id as usize] = Some(record);
        self.changed.push(id);
    }

    /// Pages that were never read are not there, so gaps are let through.
    fn page_count(&mut self, _: u32) -> u32 {
        u32::MAX
    }

    fn page(&mut self, id: u32, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        Ok(self.pages.get(&(id, number)).cloned())
    }

    fn set_page(&mut self, id: u32, number: u32, page: Vec<u8>) {
        self.pages.insert((id, number), page);
        self.page_writes += 1;
    }
}

impl Flat {
    fn prefetch(&mut self, action: &ActionBody) {
        let context = hollowmere_game::Context::new(&self.params);
        let Some((id, number)) = Hollowmere.reads(&context, &call(action)).page else { return };
        if self.page_counts.get(id as usize).is_some_and(|&count| number < count) {
            self.pages.entry((id, number)).or_insert_with(|| first_page(&self.params, id, number));
        }
    }
}

struct Random(u64);

impl Random {
    fn next(&mut self) -> u64 {
        self.0 += 1;
        let half = |side| u64::from(hash(side, self.0 as u32, (self.0 >> 32) as u32));
        half(1) << 32 | half(2)
    }

    /// An index, by the running sums of weights.
    fn draw(&mut self, sums: &[f64]) -> usize {
        let point = (self.next() >> 11) as f64 / (1u64 << 53) as f64 * sums[sums.len() - 1];
        sums.partition_point(|&sum| sum < point)
    }
}

fn sums(weights: impl Iterator<Item = f64>) -> Vec<f64> {
    let add = |sum: &mut f64, weight| {
        *sum += weight;
        Some(*sum)
    };
    weights.scan(0.0, add).collect()
}

fn zipf(count: usize, skew: f64) -> Vec<f64> {
    sums((1..=count).map(|rank| (rank as f64).powf(-skew)))
}

fn body(record: &[u8]) -> Option<Sight> {
    Sight::decode(Entity::of_record(record)?.sights[0].bytes)
}

fn main() {
    let argument = |n, default| std::env::args().nth(n).map_or(default, |a| a.parse().unwrap());
    let (ticks, place_skew) = (argument(1, 500.0) as u64, argument(2, 0.8));
    let (crowd, online) = (argument(3, 0.0) as usize, argument(4, 40_000.0) as usize);
    let more_trades = argument(5, 0.0) as u64;
    let params =
        Params(WorldParams::derive(1, online as u32 * 10, online as u32 * 75, online as u32 / 2));
    let actions_per_tick = online * 45 / 100;

    let first = |id| {
        let mut storage = MemoryStorage::default();
        hollowmere_testing::play(&params, 1, 0).first(&mut storage, id);
        (storage.records.remove(&id), storage.pages.len() as u32)
    };
    let (records, page_counts): (Vec<_>, Vec<_>) = (0..params.id_count()).map(first).unzip();
    let record_bytes: usize = records.iter().flatten().map(Vec::len).sum();
    let page_count: u32 = page_counts.iter().sum();
    println!("{params:?}\nrecords {record_bytes} B, {page_count} pages");
    let mut seen: Vec<_> = records.iter().map(|record| body(record.as_deref()?)).collect();
    let mut ledger = Flat {
        params,
        records,
        pages: BTreeMap::new(),
        page_counts,
        changed: Vec::new(),
        page_writes: 0,
    };

    let mut random = Random(0);
    let (places, citizens) = (zipf(params.area_count() as usize, place_skew), zipf(online, 0.6));
    let (targets, mix) = (zipf(64, 1.0), sums(STANDARD_MIX.iter().map(|&(_, w)| w.into())));
    let mut bot = |n: usize| {
        let in_crowd = n * crowd / online != (n + 1) * crowd / online;
        let place = if in_crowd { 0 } else { random.draw(&places) as u32 };
        (Player::founding(&params, n as u32 * 10).unwrap(), params.area(place), 0u64)
    };
    let mut bots: Vec<_> = (0..online).map(&mut bot).collect();
    let busiest = params.area(0);
    println!("{} bots in the busiest area", bots.iter().filter(|bot| bot.1 == busiest).count());

    let mut unseen = VecDeque::new();
    let (mut apply_times, mut choosing) = (Vec::new(), Duration::ZERO);
    let (mut settling, mut settled) = (Duration::ZERO, 0);
    let mut tally: BTreeMap<String, [u64; 2]> = BTreeMap::new();
    for number in 1..=ticks {
        let mut sent = vec![0u8; online];
        let mut actions = Vec::new();
        while actions.len() < actions_per_tick {
            let n = random.draw(&citizens);
            if sent[n] == 2 {
                continue;
            }
            sent[n] += 1;
            let (player, home, sequence) = &mut bots[n];
            let (kind, rank) = (STANDARD_MIX[random.draw(&mix)].0, random.draw(&targets) as u32);
            let kind = if random.next() % 100 < more_trades { Kind::Trade } else { kind };
            let tick = number.saturating_sub(1 + STALE_TICKS as u64);
            let wish = Wish { kind, home: *home, tick, random: random.next(), rank };
            let started = Instant::now();
            let verb = player.choose(&params, wish, |id| seen[id as usize].clone());
            choosing += started.elapsed();
            *sequence += 1;
            actions.push((hash(0, number as u32, n as u32), n, *sequence, verb.encode()));
        }
        actions.sort();
        let signed = Vec::from_iter(actions.iter().map(|&(_, n, sequence, ref verb)| {
            let citizen = n as u32 * 10;
            let key = Account::of_record(ledger.record(citizen).unwrap()).unwrap().keys[0].public;
            Deed { citizen, key, sequence, expiry: number, verb: verb.clone() }.action()
        }));
        signed.iter().for_each(|action| ledger.prefetch(action));

        let tick = hollowmere_testing::play(&params, 1, number);
        let started = Instant::now();
        let mut receipts: Vec<_> =
            signed.iter().map(|action| tick.apply(&mut ledger, action).unwrap()).collect();
        let applied = Instant::now();
        tick.settle(
            &mut ledger,
            signed.iter().map(|action| &action.body).enumerate(),
            &mut receipts,
        )
        .unwrap();
        apply_times.push(started.elapsed());
        settling += applied.elapsed();
        settled += receipts.iter().flatten().filter(|it| it.settle.is_some()).count() as u32;

        let mut outcomes = Vec::new();
        for ((_, n, _, verb), receipt) in actions.iter().zip(receipts) {
            let outcome = Outcome::decode(&receipt.unwrap().outcome).unwrap();
            let verb = format!("{:?}", Verb::decode(verb).unwrap());
            let mut names = vec!["all".to_string(), verb.split(' ').next().unwrap().to_string()];
            if let Outcome::Failed(failure) = outcome {
                names.push(format!("{}: {failure:?}", names[1]));
            }
            if number > ticks * 9 / 10 {
                names.push("all, last tenth".to_string());
            }
            for name in names {
                let counts = tally.entry(name.clone()).or_default();
                counts[usize::from(outcome.changed_state())] += 1;
                if bots[*n].1 == busiest && name.starts_with("all") {
                    let counts = tally.entry(format!("{name}, busiest area")).or_default();
                    counts[usize::from(outcome.changed_state())] += 1;
                }
            }
            outcomes.push((*n, outcome));
        }
        let changed =
            std::mem::take(&mut ledger.changed).into_iter().filter(|&id| id < params.id_count());
        let bodies: Vec<_> = changed.map(|id| (id, body(ledger.record(id).unwrap()))).collect();
        unseen.push_back((outcomes, bodies));
        if unseen.len() > STALE_TICKS {
            let (outcomes, bodies) = unseen.pop_front().unwrap();
            outcomes.iter().for_each(|(n, outcome)| bots[*n].0.handle_outcome(outcome));
            bodies.into_iter().for_each(|(id, body)| seen[id as usize] = body);
        }
    }

    let total = ticks as f64 * actions_per_tick as f64;
    for (name, [failed, changed]) in tally {
        let count = (failed + changed) as f64;
        let (share, success) = (100.0 * count / total, 100.0 * changed as f64 / count);
        println!("{name:32} {share:6.2}% of actions, {success:5.1}% changed state");
    }
    apply_times.sort();
    let [p50, p99] = [50, 99].map(|percent| apply_times[apply_times.len() * percent / 100]);
    println!("{actions_per_tick} actions a tick: applied in {p50:.1?} (p50), {p99:.1?} (p99)");
    println!("{:?} to settle an order", settling / settled.max(1));
    println!("{} pages written a tick", ledger.page_writes / ticks);
    println!("{:.2} us to choose a verb", choosing.as_secs_f64() * 1e6 / total);
}
