//! A script with the source in hand gets no more than someone who plays on the page.

use crate::{game::*, *};

const TICKS: u64 = 3000;

#[derive(Debug, Default)]
struct Tally {
    blows: u64,
    dealt: u64,
    answers: u64,
    taken: u64,
}

/// Ada fights a wolf that is made whole before each tick, as she is. `burst` is given her career
/// and the tick, and says how many blows she sends.
fn hunt(mut burst: impl FnMut(&Career, u64) -> u32) -> Tally {
    let (mut story, mut tally) = (Story::new(), Tally::default());
    let creature = story.go_to(&[ADA], den_of(CreatureKind::Wolf));
    let wolf = story.ledger.records[&creature].clone();
    for _ in 0..TICKS {
        story.wait(1);
        story.ledger.set_record(creature, wolf.clone());
        story.edit(ADA, |ada| {
            (ada.healed_at, ada.career.xp, ada.career.gear) = Default::default();
        });
        for _ in 0..burst(&story.citizen(ADA).career, story.now) {
            let blow = story.sign(ADA, key(ADA), Verb::Attack { creature });
            if let Some(Outcome::Fought { dealt, harm, .. }) = story.apply(&blow) {
                tally.blows += 1;
                tally.dealt += u64::from(dealt);
                tally.answers += u64::from(harm.is_some());
                tally.taken += harm.map_or(0, |harm| harm.taken.into());
            }
        }
    }
    tally
}

/// Sends only the blows to which, by this seed, the wolf answers softly.
fn timed(seed: impl Fn(u64) -> [u8; 32]) -> Tally {
    hunt(|career, tick| {
        let is_soft = |&blow: &u8| {
            Dice::new(&seed(tick), ADA, career.strokes.wrapping_add(blow)).roll(Die::Answer, 8) < 3
        };
        (1..=16).take_while(is_soft).count() as u32
    })
}

#[test]
fn a_bot_that_times_its_blows_by_all_that_it_can_know_gains_nothing() {
    let hurt_percent = |tally: &Tally| 100 * tally.taken / tally.answers;
    let plain = hunt(|_, _| 1);
    let guesser = timed(|tick| seed_of(tick - 1));
    assert!(guesser.blows > TICKS / 3 && guesser.dealt <= plain.dealt, "{guesser:?} {plain:?}");
    assert!(hurt_percent(&guesser) * 20 > hurt_percent(&plain) * 19, "{guesser:?} {plain:?}");

    // The same bot does gain if it is told the seed, so that secret is all that stands in its way.
    let seer = timed(seed_of);
    assert!(hurt_percent(&seer) * 3 < hurt_percent(&plain), "{seer:?} {plain:?}");
}

#[test]
fn each_blow_has_its_own_roll_and_nothing_in_the_action_changes_it() {
    let mut differing = 0;
    for now in 1..=20 {
        let burst = |skip: u64, expiry: u64, passed_over: u32| {
            let mut story = Story { now, ..Story::new() };
            let passed = std::cell::Cell::new(0);
            let creature = story.go_to(&[ADA], |record| {
                let den = den_of(CreatureKind::Bear)(record)?;
                (passed.replace(passed.get() + 1) == passed_over).then_some(den)
            });
            [(); 4].map(|()| {
                let deed = story.sign(ADA, key(ADA), Verb::Attack { creature });
                story.submit(&Deed { sequence: deed.sequence + skip, expiry, ..deed }).unwrap()
            })
        };
        let blows = burst(0, now, 0);
        assert_eq!(blows, burst(77, now + 100, 1));
        // Whole outcomes would differ even with equal dice, since her health falls.
        let rolls = blows.map(|blow| match blow {
            Outcome::Fought { dealt, harm, .. } => Some((dealt, harm.map(|harm| harm.taken))),
            _ => None,
        });
        differing += rolls.windows(2).filter(|pair| pair[0] != pair[1]).count();
    }
    assert!(differing > 50, "{differing} of 60");
}

#[test]
fn no_way_of_using_the_allowance_strikes_more_blows_than_the_page() {
    // The page sends as many as it has stamina. One whose actions come in bunches loses nothing.
    let page = hunt(|career, tick| career.stamina(tick)).blows;
    assert_eq!(page, TICKS + u64::from(STAMINA_MAX) - 1);
    let bunched = hunt(|career, tick| if tick % 3 == 2 { career.stamina(tick) } else { 0 }).blows;
    assert!(bunched + 2 >= page);
    for every in [1, 2, 4, 5] {
        assert!(hunt(|_, tick| if tick % every == 0 { 16 } else { 0 }).blows <= page);
    }
}
