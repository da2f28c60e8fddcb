//! Three newcomers play from joining to the last quest. `UPDATE_PLOT=1` draws the fastest one's
//! evening into `journal/playthrough.svg`.

mod adventurer;
mod plot;

use crate::*;
use adventurer::{Adventurer, Survey};

const MINUTE: u64 = 100;
const HOUR: u64 = 60 * MINUTE;

/// What one adventurer got, and when.
#[derive(Default)]
struct Diary {
    /// Each good at the tick in which it was first held.
    goods: Vec<(u64, Good)>,
    quests: Vec<(u64, Quest)>,
    levels: Vec<(u64, Skill, u8)>,
    strokes: u64,
}

impl Diary {
    fn note(&mut self, tick: u64, outcome: &Outcome, before: &Citizen, after: &Citizen) {
        for (good, _) in after.bag.iter().filter(|&(good, _)| before.bag[good] == 0) {
            let is_gift = NEWCOMER_GIFT.iter().any(|gift| gift.0 == good);
            if !is_gift && self.goods.iter().all(|&(_, known)| known != good) {
                self.goods.push((tick, good));
            }
        }
        for skill in
            Skill::ALL.into_iter().filter(|&it| after.career.level(it) > before.career.level(it))
        {
            self.levels.push((tick, skill, after.career.level(skill)));
        }
        match *outcome {
            Outcome::Rewarded { quest } => self.quests.push((tick, quest)),
            Outcome::Gathered { .. } | Outcome::Fought { .. } => self.strokes += 1,
            _ => {}
        }
    }

    fn finished_at(&self) -> Option<u64> {
        self.quests.get(Quest::ALL.len() - 1).map(|&(tick, _)| tick)
    }
}

/// Also checks that the receipts explain every good.
fn play_through(world_seed: u64) -> [Diary; 3] {
    let params = Params(WorldParams::derive(world_seed, 0, 6600, 0));
    let mut story = Story { params, ledger: MemoryStorage::found(&params), version: 1, now: 1 };
    let things = Vec::from_iter(params.things().map(|id| story.record(id)));
    let mut audit = story.ledger.audit();
    let keys = [0, 1, 2].map(|id| key(id + 100));
    let mut party = [0, 1, 2].map(|id| {
        let join = AccountVerb::Join { name: "Ned".into() };
        audit.count_outcome(&story.act_with(id, keys[id as usize], join));
        Adventurer::new(id)
    });
    let mut diaries = <[Diary; 3]>::default();
    while diaries.iter().any(|diary| diary.finished_at().is_none()) {
        story.wait(1);
        assert!(story.now < 12 * HOUR, "stuck: {:?}", story.citizen(0));
        let all = [0, 1, 2].map(|id| story.citizen(id));
        let needs_wyrm = |it: &Citizen| match it.career.quest() {
            Some(Quest::Wyrmbane) => it.bag[Good::WyrmTooth] < 5 && it.bag[Good::Wyrmbane] == 0,
            quest => quest.is_some(),
        };
        let is_party_on = all.iter().all(|it| it.career.quest >= Quest::HollowWyrm as u8)
            && all.iter().any(needs_wyrm);
        for ((bot, diary), key) in party.iter_mut().zip(&mut diaries).zip(keys) {
            // Until the allowance is used up.
            while let Some(verb) =
                bot.choose(&Survey { story: &story, things: &things, is_party_on })
            {
                let (before, deed) = (story.citizen(bot.id), story.sign(bot.id, key, verb));
                let Some(outcome) = story.apply(&deed) else { break };
                assert!(outcome.changed_state(), "{:?}: {outcome:?}", Verb::decode(&deed.verb));
                audit.count_outcome(&outcome);
                diary.note(story.now, &outcome, &before, &story.citizen(bot.id));
            }
        }
    }
    assert_eq!(audit.explains(&story.ledger.audit()), Ok(()));
    diaries
}

#[test]
fn a_good_bot_needs_five_hours_and_gets_something_new_in_each_of_its_first_ten_minutes() {
    let mut diaries = play_through(SEED);
    diaries.sort_by_key(Diary::finished_at);
    if std::env::var_os("UPDATE_PLOT").is_some() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../journal/playthrough.svg");
        std::fs::write(path, plot::draw(&diaries[0])).unwrap();
    }
    for diary in &diaries {
        let (ticks, strokes) = (diary.finished_at().unwrap(), diary.strokes);
        println!("{} minutes and {strokes} strokes: {:?}", ticks / MINUTE, diary.quests);
        assert!(ticks >= 5 * HOUR);
        assert!(strokes * 100 > ticks * 97, "the bot dawdled");
        // A level alone does not count.
        let news = || diary.goods.iter().map(|it| it.0).chain(diary.quests.iter().map(|it| it.0));
        for minute in 0..10 {
            assert!(news().any(|tick| tick / MINUTE == minute), "nothing in minute {}", minute + 1);
        }
    }
}
