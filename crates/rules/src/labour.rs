//! The verbs by which a citizen earns: gathering, crafting, fighting, gear and quests.
//!
//! As in `turn`, each checks all that can fail before it changes anything.

use crate::{
    Creature, CreatureKind, Failure, Goal, Good, Harm, Outcome, Quest, Recipe, Record, STAMINA_MAX,
    Skill, Slot, Worn, hash,
    turn::{Acted, Turn, require},
};

/// How long a citizen who faints has no stamina. Twelve seconds.
pub const FAINT_TICKS: u32 = 20;

/// The dice of one stroke. They follow from the tick's seed, which no player knows in time, from the
/// citizen and from how many strokes it has made. Nothing in the action has a part in them.
#[derive(Clone, Copy, Debug)]
pub struct Dice([u32; 2]);

/// What a die is rolled for.
#[derive(Clone, Copy, Debug)]
pub enum Die {
    /// The yield of a gathering, or the force of a blow.
    Stroke,
    Answer,
    Coins,
    Drops,
    Guard,
}

impl Dice {
    pub fn new(seed: &[u8; 32], citizen: u32, strokes: u8) -> Dice {
        let [a, b, c, d, e, f, g, h, ..] = *seed;
        let first = hash(u32::from_le_bytes([a, b, c, d]), citizen, strokes.into());
        Dice([first, u32::from_le_bytes([e, f, g, h])])
    }

    /// From 0 to `sides - 1`.
    pub fn roll(self, die: Die, sides: u32) -> u32 {
        hash(self.0[0], die as u32, self.0[1]).checked_rem(sides).unwrap_or(0)
    }

    /// `amount * part / whole`, rounded up or down by chance so that it is exact on average.
    fn share(self, die: Die, amount: u16, part: u8, whole: u16) -> u16 {
        let exact = u32::from(amount).saturating_mul(part.into());
        let rounded = exact.saturating_add(self.roll(die, whole.into()));
        rounded.checked_div(whole.into()).unwrap_or(0) as u16
    }
}

impl Turn<'_> {
    pub(crate) fn gather(&mut self, id: u32) -> Acted {
        let Some(Record::Resource(mut resource)) = self.record(id) else {
            return Err(Failure::NoSuchTarget);
        };
        let row = resource.kind.row();
        self.require_in_reach(resource.tile)?;
        self.require_level(row.skill, row.level)?;
        require(resource.stock(self.tick) > 0, Failure::Exhausted)?;
        let dice = self.stroke()?;

        resource.full_at =
            resource.full_at.max(self.now()).saturating_add(row.regrowth_ticks.into());
        Record::Resource(resource).write(id, self.ledger);
        let quarters = self.citizen.career.gear.wield(Slot::Tool).saturating_add(4);
        let amount = dice.share(Die::Stroke, 1, quarters, 4) as u8;
        self.citizen.bag.add(row.gives, amount.into());
        self.citizen.career.learn(row.skill, u32::from(row.xp).saturating_mul(amount.into()));

        let is_alive = |guard| matches!(guard, Record::Creature(it) if it.health(self.tick) > 0);
        let guard = row.guard.filter(|_| {
            dice.roll(Die::Guard, 2) == 0 && self.record(id.saturating_add(1)).is_some_and(is_alive)
        });
        let harm = guard.map(|kind| self.suffer(kind, dice));
        Ok(Outcome::Gathered { good: row.gives, amount, harm })
    }

    /// Makes as many as the bag allows, up to `times`.
    pub(crate) fn craft(&mut self, recipe: Recipe, times: u16) -> Acted {
        let row = recipe.row();
        require(times > 0, Failure::BadAmount)?;
        self.require_level(Skill::Crafting, row.level)?;
        let bag = &self.citizen.bag;
        let possible = row.takes.iter().filter_map(|&(good, each)| bag[good].checked_div(each));
        let times = possible.fold(u64::from(times), u64::min) as u16;
        require(times > 0, Failure::NotEnough)?;

        let citizen = &mut *self.citizen;
        let unbound =
            row.takes.iter().filter_map(|&(good, each)| citizen.spare(good).checked_div(each));
        let unbound = unbound.fold(u64::from(times), u64::min);
        for &(good, each) in row.takes {
            citizen.use_up(good, each.saturating_mul(times.into()));
        }
        citizen.bag.add(row.makes, unbound);
        citizen.add_bound([(row.makes, u64::from(times).saturating_sub(unbound))]);
        self.citizen.career.learn(Skill::Crafting, row.xp.saturating_mul(times.into()));
        Ok(Outcome::Crafted { recipe, times })
    }

    pub(crate) fn attack(&mut self, id: u32) -> Acted {
        let Some(Record::Creature(mut creature)) = self.record(id) else {
            return Err(Failure::NoSuchTarget);
        };
        let (kind, row, health) = (creature.kind, creature.kind.row(), creature.health(self.tick));
        self.require_in_reach(creature.position(self.params, id, self.tick))?;
        if row.party > 1 {
            self.require_level(Skill::Combat, row.level)?;
        }
        require(health > 0, Failure::AlreadySlain)?;
        let dice = self.stroke()?;

        let blow = self.blow(&mut creature, dice);
        let dealt = health.min(blow.into()) as u8;
        creature.wounds = row.health_max.saturating_sub(health).saturating_add(dealt.into());
        creature.struck_at = self.now();
        Record::Creature(creature).write(id, self.ledger);

        let coins_won = dice.share(Die::Coins, row.coins, dealt, row.health_max);
        let drops = dice.share(Die::Drops, row.drop_count, dealt, row.health_max) as u8;
        self.citizen.bag.add_all([(Good::Coin, coins_won.into()), (row.drops, drops.into())]);
        self.citizen.career.learn(Skill::Combat, u32::from(row.xp).saturating_mul(dealt.into()));
        let harm = (health > dealt.into()).then(|| self.suffer(kind, dice));
        Ok(Outcome::Fought { kind, dealt, coins_won, drops, harm })
    }

    /// From half of the citizen's hardest blow to all of it, or 0 if the party is too small.
    fn blow(&mut self, creature: &mut Creature, dice: Dice) -> u8 {
        let career = &mut self.citizen.career;
        let skill = (career.level(Skill::Combat) / 3).saturating_add(4);
        let hardest = skill.saturating_add(career.gear.wield(Slot::Weapon));
        let miss = dice.roll(Die::Stroke, u32::from(hardest / 2).saturating_add(1)) as u8;
        let is_enough = creature.engage(self.call.citizen, self.tick);
        if is_enough { hardest.saturating_sub(miss) } else { 0 }
    }

    /// A creature strikes the citizen.
    fn suffer(&mut self, kind: CreatureKind, dice: Dice) -> Harm {
        let (now, citizen) = (self.now(), &mut *self.citizen);
        let force = dice.roll(Die::Answer, u32::from(kind.row().strength).saturating_add(1)) as u8;
        let taken = force.saturating_sub(citizen.career.gear.wield(Slot::Armour));
        let health = citizen.health(self.tick).saturating_sub(taken);
        let mut harm = Harm { taken, health, remedy: None, coins_lost: 0 };
        if health == 0 {
            let remedies = citizen.bag.iter().filter(|(good, _)| good.row().heals > 0);
            harm.remedy = remedies.map(|(good, _)| good).max_by_key(|good| good.row().heals);
            if let Some(remedy) = harm.remedy {
                citizen.lose(remedy, 1);
                harm.health = remedy.row().heals.min(citizen.career.health_max());
            } else {
                harm.coins_lost = citizen.bag[Good::Coin] / 10;
                citizen.lose(Good::Coin, harm.coins_lost);
                citizen.career.rested_at = now.saturating_add(STAMINA_MAX + FAINT_TICKS - 1);
            }
        }
        citizen.set_health(harm.health, self.tick);
        harm
    }

    /// The piece leaves the world's goods for good, and what was in its slot is thrown away.
    pub(crate) fn equip(&mut self, good: Good) -> Acted {
        let gear = good.row().gear.ok_or(Failure::WrongGood)?;
        self.require_level(gear.skill(), gear.level)?;
        self.spend(&[(good, 1)])?;
        *self.citizen.career.gear.slot(gear.slot) = Some(Worn::new(good));
        Ok(Outcome::Equipped { good })
    }

    pub(crate) fn swap(&mut self, good: Good, worn: Option<Good>) -> Acted {
        let gear = good.row().gear.ok_or(Failure::WrongGood)?;
        let present = self.citizen.career.gear.get(gear.slot).map(|present| present.good);
        require(present == worn, Failure::NoSuchTarget)?;
        self.equip(good)
    }

    pub(crate) fn mend(&mut self, slot: Slot) -> Acted {
        let worn = self.citizen.career.gear.get(slot).filter(|worn| worn.mend_coins() > 0);
        let worn = worn.ok_or(Failure::NoSuchTarget)?;
        let coins = worn.mend_coins();
        self.spend(&[(Good::Coin, coins.into())])?;
        *self.citizen.career.gear.slot(slot) = Some(Worn::new(worn.good));
        Ok(Outcome::Mended { slot, coins })
    }

    pub(crate) fn finish(&mut self, quest: Quest) -> Acted {
        require(self.citizen.career.quest() == Some(quest), Failure::NoSuchTarget)?;
        self.claim()
    }

    pub(crate) fn claim(&mut self) -> Acted {
        let quest = self.citizen.career.quest().filter(|it| it.row().since <= self.version);
        let quest = quest.ok_or(Failure::NoSuchTarget)?;
        let row = quest.row();
        let done = self.citizen.quest_done(row.goal, self.params);
        require(done >= row.count.into(), Failure::NotEnough)?;

        if let Goal::Bring(good) = row.goal {
            self.spend(&[(good, row.count.into())])?;
        }
        match quest.is_reward_bound() {
            true => self.citizen.add_bound(row.reward.iter().copied()),
            false => self.citizen.bag.add_all(row.reward.iter().copied()),
        }
        let career = &mut self.citizen.career;
        (career.quest, career.progress) = (career.quest.saturating_add(1), 0);
        Ok(Outcome::Rewarded { quest })
    }

    fn require_level(&self, skill: Skill, level: u8) -> Result<(), Failure> {
        require(self.citizen.career.xp(skill) >= crate::xp_for(level), Failure::Unskilled)
    }

    /// Takes one stamina, so it must be an action's last check.
    fn stroke(&mut self) -> Result<Dice, Failure> {
        let (now, career) = (self.now(), &mut self.citizen.career);
        require(career.stamina(self.tick) > 0, Failure::Winded)?;
        career.rested_at = career.rested_at.max(now).saturating_add(1);
        career.strokes = career.strokes.wrapping_add(1);
        Ok(Dice::new(self.seed, self.call.citizen, career.strokes))
    }
}
