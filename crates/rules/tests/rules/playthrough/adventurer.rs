//! A bot that plays the quests as fast as it knows how, with advantages that no real player has.
//!
//! It sees each outcome before it chooses its next action, knows where everything is, and hops by
//! waystone until it lands in reach, so that it hardly ever wastes stamina. It plans backwards from
//! its quest, and neither buys nor sells.

use crate::*;

pub struct Adventurer {
    pub id: u32,
    /// How many salves to make before it goes back into danger.
    salves_wanted: u64,
    hops: u32,
}

/// The world as an adventurer sees it.
pub struct Survey<'a> {
    pub story: &'a Story,
    /// The first state's things, from the first id on. Their kinds and places never change.
    pub things: &'a [Record],
    /// Whether all three have come as far as the Wyrm, and one of them still needs it.
    pub is_party_on: bool,
}

enum Plan {
    Do(Verb),
    Gather(ResourceKind),
    Hunt(CreatureKind),
}

impl Adventurer {
    pub fn new(id: u32) -> Adventurer {
        Adventurer { id, salves_wanted: 0, hops: 0 }
    }

    /// `None` if there is nothing more to do in this tick.
    pub fn choose(&mut self, survey: &Survey) -> Option<Verb> {
        let me = &survey.story.citizen(self.id);
        let mut plan = upkeep(me).or_else(|| quest(me, survey))?;
        let threat = match plan {
            Plan::Do(verb) => return Some(verb),
            Plan::Gather(kind) => kind.row().guard,
            Plan::Hunt(kind) => Some(kind),
        };
        let could_faint = threat.is_some_and(|it| me.health(survey.story.now) <= it.row().strength);
        if could_faint && me.bag[Good::Salve] + me.bag[Good::Elixir] == 0 {
            self.salves_wanted = 2 * u64::from(me.career.level(Skill::Combat));
        }
        match obtain(me, Good::Salve, self.salves_wanted) {
            Some(errand) => plan = errand,
            None => self.salves_wanted = 0,
        }
        self.carry_out(plan, me, survey)
    }

    fn carry_out(&mut self, plan: Plan, me: &Citizen, survey: &Survey) -> Option<Verb> {
        let Story { params, now, .. } = survey.story;
        if let Plan::Do(verb) = plan {
            return Some(verb);
        }
        let is_of_kind =
            |id: &u32| match (&plan, &survey.things[(id - params.first_thing()) as usize]) {
                (Plan::Gather(kind), Record::Resource(it)) => it.kind == *kind,
                (Plan::Hunt(kind), Record::Creature(it)) => it.kind == *kind,
                _ => false,
            };
        let ready = |id| match survey.story.record(id) {
            Record::Resource(it) if it.stock(*now) > 0 => {
                Some((it.tile, Verb::Gather { resource: id }))
            }
            Record::Creature(it) if it.health(*now) > 0 => {
                Some((it.position(params, id, *now), Verb::Attack { creature: id }))
            }
            _ => None,
        };
        let targets = |area| params.things_in(area).filter(is_of_kind).filter_map(ready);
        let mut areas = (0..params.area_count()).map(|number| params.area(number));
        let is_stocked = |&area: &Area| targets(area).next().is_some();
        // A party must meet at the same beast. Others spread out.
        let lair = matches!(plan, Plan::Hunt(CreatureKind::Wyrm)).then(|| areas.find(is_stocked));
        let lair = lair.flatten();

        let here = me.walk.position(*now);
        let mut near = targets(lair.unwrap_or(here.area()));
        if let Some((_, verb)) = near.find(|(tile, _)| tile.distance(here) <= REACH) {
            return (me.career.stamina(*now) > 0).then_some(verb);
        }
        self.hops += 1;
        let anywhere =
            (0..999).map(|n| params.area(hash(self.id, self.hops, n) % params.area_count()));
        lair.or_else(|| anywhere.into_iter().find(is_stocked)).map(|area| Verb::Travel { area })
    }
}

/// Mends what is about to break.
fn upkeep(me: &Citizen) -> Option<Plan> {
    let is_due = |&slot: &Slot| {
        let worn = me.career.gear.get(slot);
        worn.is_some_and(|it| it.uses < 5 && me.bag[Good::Coin] >= it.mend_coins().into())
    };
    let slot = [Slot::Tool, Slot::Weapon, Slot::Armour].into_iter().find(is_due)?;
    Some(Plan::Do(Verb::Mend { slot }))
}

fn quest(me: &Citizen, survey: &Survey) -> Option<Plan> {
    let params = &survey.story.params;
    let row = me.career.quest().map(Quest::row);
    let left = row.map(|row| u64::from(row.count).saturating_sub(me.quest_done(row.goal, params)));
    if left == Some(0) {
        return Some(Plan::Do(Verb::Claim));
    } else if survey.is_party_on {
        return Some(Plan::Hunt(CreatureKind::Wyrm));
    }
    let (vault, good) = (0, me.bag.iter().last().map_or(Good::Coin, |(good, _)| good));
    Some(match row?.goal {
        Goal::Walk => Plan::Do(Verb::Move { to: me.walk.to.offset(1, 0) }),
        Goal::Say => Plan::Do(Verb::Say { text: "Well met!".into() }),
        Goal::Deposit => Plan::Do(Verb::Deposit { vault, good: Good::Coin, amount: 1 }),
        Goal::Trade => Plan::Do(Verb::Trade { side: Side::Sell, good, price: 999, amount: 1 }),
        Goal::Visit(region) => {
            let mut areas = (0..params.area_count()).map(|number| params.area(number));
            Plan::Do(Verb::Travel { area: areas.find(|&area| params.region(area) == region)? })
        }
        Goal::Gather(good) | Goal::Craft(good) | Goal::Bring(good) => {
            obtain(me, good, me.bag[good] + left?)?
        }
        // Until the others have come.
        Goal::Wound(CreatureKind::Wyrm) => train(me, Skill::Combat),
        Goal::Wound(kind) => Plan::Hunt(kind),
        Goal::Level(skill) => train(me, skill),
        Goal::Wear(good) => {
            let gear = good.row().gear?;
            let plan = obtain(me, good, 1).or_else(|| reach(me, gear.skill(), gear.level));
            plan.unwrap_or(Plan::Do(Verb::Equip { good }))
        }
    })
}

/// `None` if the bag has that many.
fn obtain(me: &Citizen, good: Good, amount: u64) -> Option<Plan> {
    let lacking = amount.checked_sub(me.bag[good]).filter(|&lacking| lacking > 0)?;
    if let Some(kind) = ResourceKind::ALL.into_iter().find(|it| it.row().gives == good) {
        return reach(me, kind.row().skill, kind.row().level).or(Some(Plan::Gather(kind)));
    }
    if let Some(recipe) = Recipe::ALL.into_iter().find(|it| it.row().makes == good) {
        let mut takes = recipe.row().takes.iter().rev();
        return reach(me, Skill::Crafting, recipe.row().level)
            .or_else(|| takes.find_map(|&(good, each)| obtain(me, good, each * lacking)))
            .or(Some(Plan::Do(Verb::Craft { recipe, times: lacking as u16 })));
    }
    let prey = CreatureKind::ALL.into_iter().find(|it| it.row().drops == good);
    Some(prey.map_or_else(|| train(me, Skill::Combat), Plan::Hunt))
}

fn reach(me: &Citizen, skill: Skill, level: u8) -> Option<Plan> {
    (me.career.level(skill) < level).then(|| train(me, skill))
}

/// Whatever gives the most experience at the citizen's level.
fn train(me: &Citizen, skill: Skill) -> Plan {
    let level = me.career.level(skill);
    match skill {
        Skill::Combat => {
            let suits = |it: &CreatureKind| it.row().party == 1 && it.row().level <= level;
            Plan::Hunt(CreatureKind::ALL.into_iter().rfind(suits).unwrap())
        }
        Skill::Crafting => {
            use Recipe::*;
            let known = [StarSteel, Steel, Elixir, Iron, Plank].into_iter();
            let known = Vec::from_iter(known.filter(|it| it.row().level <= level));
            // What training has left in the bag comes first, since crafting takes no stamina.
            let is_spare = |it: &&Recipe| {
                **it != Plank && it.row().takes.iter().all(|&(good, each)| me.bag[good] >= 4 * each)
            };
            match known.iter().find(is_spare) {
                Some(&recipe) => Plan::Do(Verb::Craft { recipe, times: u16::MAX }),
                None => {
                    let (good, batch) = (known[0].row().makes, 2 * u64::from(level));
                    obtain(me, good, me.bag[good] + batch).unwrap()
                }
            }
        }
        _ => {
            let suits = |it: &ResourceKind| it.row().skill == skill && it.row().level <= level;
            Plan::Gather(ResourceKind::ALL.into_iter().rfind(suits).unwrap())
        }
    }
}
