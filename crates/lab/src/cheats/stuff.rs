//! `stuff` breaks no rule. It takes as large a share of every tick as it can get, and fills it with
//! the actions that cost the most for their price. It also sends one batch that no cut will ever
//! name, which keeps its peers from pruning their logs.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use commonware_runtime::Clock;
use hollowmere_network::{Channel, To};
use hollowmere_ordering::lanes::Head;
use hollowmere_protocol::{Action, CheckedAction, Tick, keys::SecretKey};
use hollowmere_rules::{AREA_TILES, SPEECH_BYTES_MAX, Tile, Verb};
use hollowmere_testing::Random;

use super::Cheater;
use crate::workload::Cheat;

/// It signs so many actions before it lets its witness's other tasks run.
const ACTIONS_AT_ONCE: usize = 256;
/// How long it waits at a full door.
const PAUSE: Duration = Duration::from_millis(40);

pub async fn run(clock: &impl Clock, cheater: &Cheater, citizens: Range<u32>) {
    let mut stuffer = Stuffer {
        cheater,
        citizens,
        keys: BTreeMap::new(),
        random: Random(cheater.me().into()),
        counts: BTreeMap::new(),
    };
    loop {
        cheater.wait_for(clock, &[Cheat::Stuff]).await;
        for orphan in cheater.chain(Head { height: 1 << 40, ..Head::default() }, 0, 1, &[]) {
            cheater.outbox.send(To::All, Channel::Batches, orphan.bytes);
        }
        let handle = cheater.handle.get().expect("it has started");
        let first_tick = handle.status().saved;
        while cheater.does(Cheat::Stuff) {
            let tick = handle.status().saved;
            let is_taken = |_: &usize| handle.submit(stuffer.action(tick, first_tick)).is_ok();
            let count = (0..ACTIONS_AT_ONCE).take_while(is_taken).count();
            if count > 0 {
                cheater.did("filled its lane");
            }
            clock
                .sleep(if count < ACTIONS_AT_ONCE { PAUSE } else { Duration::from_millis(1) })
                .await;
        }
    }
}

struct Stuffer<'a> {
    cheater: &'a Cheater,
    /// Shared by all stuffers.
    citizens: Range<u32>,
    keys: BTreeMap<u32, SecretKey>,
    random: Random,
    /// How many actions it has signed for each citizen.
    counts: BTreeMap<u32, u64>,
}

impl Stuffer<'_> {
    fn action(&mut self, tick: Tick, first_tick: Tick) -> CheckedAction {
        let founding = &self.cheater.founding;
        // Any citizen, so that its pages are cold. With none to play, it still costs the signature.
        let citizen = self.citizens.start + self.random.below(self.citizens.len() as u32);
        // Each stuffer has its own numbers, which rise with the ticks and stay within a key's window.
        let count = self.counts.entry(citizen).and_modify(|count| *count += 1).or_default();
        let sequence = 64 * tick.0 + (u64::from(self.cheater.me()) * 17 + *count) % 64;
        let verb = self.verb(tick.since(first_tick)).into();
        let derive = || SecretKey::of_founding_citizen(founding.world.seed, citizen);
        let key = self.keys.entry(citizen).or_insert_with(derive);
        CheckedAction::sign(founding, key, citizen, sequence, tick + 50, verb)
    }

    /// Three kinds take turns, each turn twice as long as the last. For their units, the longest speech
    /// rewrites the most pages, the longest walk takes the most processor time, and a verb
    /// that is none and just fills one unit adds the most to history.
    fn verb(&mut self, age_ticks: u64) -> Vec<u8> {
        let tiles = self.cheater.founding.world.areas_per_side * AREA_TILES;
        let mut below = |bound| self.random.below(bound);
        match (age_ticks / 8 + 1).ilog2() % 3 {
            0 => {
                let letters = (0..SPEECH_BYTES_MAX).map(|_| char::from(b'a' + below(26) as u8));
                Verb::Say { text: letters.collect() }.encode()
            }
            1 => {
                Verb::Move { to: Tile { x: below(tiles) as u16, y: below(tiles) as u16 } }.encode()
            }
            _ => {
                // With one byte more, each would cost two units.
                let length = Action::BYTES_PER_WORK - Action::HEAD_BYTES;
                [0x1f].into_iter().chain((1..length).map(|_| below(256) as u8)).collect()
            }
        }
    }
}
