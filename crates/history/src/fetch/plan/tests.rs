use super::*;
use hollowmere_network::fetcher::ASK_TIME_MAX;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

const STEP_MS: u64 = 100;
const NEWEST: Tick = Tick(100);

/// How long after a storm's end the fetch has every tick. The storm loses some answers and holds others
/// back. One of three peers dies as it ends, and another may be behind.
fn recovery_ms(seed: u64) -> u64 {
    let (rng, at) = (&mut Xoshiro256PlusPlus::seed_from_u64(seed), Instant::from_ms);
    let calm_ms = rng.random_range(3_000..40_000);
    let lost_percent = rng.random_range(30..=100);
    let held_ms = rng.random_range(1_000..20_000);
    let ticks_per_file = [1, 4, 256][rng.random_range(0..3)];
    let tips = [NEWEST, NEWEST, if rng.random() { NEWEST } else { Tick(0) }];

    let peers = Peers::new(0..3, |_, _, _| async { None });
    let report =
        |peer: WitnessId, now| peers.table().handle_report(peer, tips[usize::from(peer)], now);
    (0..3).for_each(|peer| report(peer, at(0)));
    let mut plan = Plan::<()>::new(Tick(1)..Tick::MAX, &peers, 32, at(0));
    let mut outcomes = BTreeMap::new();
    for ms in (0..calm_ms + 60_000).step_by(STEP_MS as usize) {
        let (now, is_calm) = (at(ms), ms >= calm_ms);
        (WitnessId::from(is_calm)..3).for_each(|peer| report(peer, now));
        while let Some(due) =
            outcomes.first_entry().filter(|it| matches!(it.key(), &(at, _) if now >= at))
        {
            let ((_, id), outcome) = due.remove_entry();
            plan.handle_outcome(id, outcome, now);
        }
        while plan.is_ready() {
            plan.take_ready();
        }
        if plan.wanted.start > NEWEST {
            return ms.saturating_sub(calm_ms);
        }
        while let Some((id, ask)) = plan.poll_ask(now) {
            let newest = tips[usize::from(ask.peer)];
            let answer =
                match newest.next().since(ask.from).min(ask.count.into()).min(ticks_per_file) {
                    0 => Outcome::Lacks { newest },
                    count => {
                        Outcome::Records { records: vec![(); count as usize], bytes: 1_000, newest }
                    }
                };
            let is_lost = if is_calm { ask.peer == 0 } else { rng.random_ratio(lost_percent, 100) };
            let sent_ms = if is_calm { ms } else { ms.next_multiple_of(held_ms).min(calm_ms) };
            match is_lost {
                true => outcomes.insert((now + ASK_TIME_MAX, id), Outcome::Silent),
                false => outcomes.insert((at(sent_ms + STEP_MS), id), answer),
            };
        }
    }
    u64::MAX
}

/// So it never sits out its longest timeout twice.
#[test]
fn a_fetch_has_every_tick_within_ten_seconds_of_a_storms_end() {
    let mut slow = Vec::from_iter((0..2_000).map(|seed| (recovery_ms(seed), seed)));
    slow.retain(|&(ms, _)| ms > 10_000);
    assert!(slow.is_empty(), "{} are slow, and the worst is {:?}", slow.len(), slow.iter().max());
}
