//! What a citizen has become by playing: skills, gear and quests. None of it can be handed on.

use crate::{Citizen, GearRow, Goal, Good, Outcome, Params, Quest, Skill, Slot, moment};

pub const LEVEL_MAX: u8 = 30;

/// Gathering and attacking take one each, and one comes back every tick. That is all a page needs
/// to keep up with a script, and the rest is slack for actions that arrive in a bunch.
pub const STAMINA_MAX: u32 = 4;

data! {
    #[derive(Copy, Default)]
    pub struct Career {
        /// The tick from which stamina is full again.
        pub rested_at: u32,
        /// Counts gatherings and blows, round and round, so that each has its own dice.
        pub strokes: u8,
        pub xp: Experience,
        pub gear: Gear,
        /// How many quests are finished, and so the tag of the present one.
        pub quest: u8,
        pub progress: u16,
    }

    #[derive(Copy, Default)]
    pub struct Experience {
        pub woodcraft: u32,
        pub mining: u32,
        pub herbalism: u32,
        pub crafting: u32,
        pub combat: u32,
    }

    #[derive(Copy, Default)]
    pub struct Gear {
        pub tool: Option<Worn>,
        pub weapon: Option<Worn>,
        pub armour: Option<Worn>,
    }

    /// With no uses left it is broken, and does nothing until it is mended.
    #[derive(Copy)]
    pub struct Worn {
        pub good: Good,
        pub uses: u16,
    }

    /// What others see of the gear: all that is not broken.
    #[derive(Copy, Default)]
    pub struct Look {
        pub tool: Option<Good>,
        pub weapon: Option<Good>,
        pub armour: Option<Good>,
    }
}

/// The experience at which a level begins.
pub fn xp_for(level: u8) -> u32 {
    let square = u32::from(level.saturating_sub(1)).saturating_pow(2);
    square.saturating_mul(square.saturating_add(30))
}

impl Career {
    pub fn xp(&self, skill: Skill) -> u32 {
        *{ self.xp }.of(skill)
    }

    pub fn level(&self, skill: Skill) -> u8 {
        // The inverse of `xp_for`: n^4 + 30 n^2 is (n^2 + 15)^2 - 225.
        let square = self.xp(skill).saturating_add(225).isqrt().saturating_sub(15);
        square.isqrt().saturating_add(1).min(LEVEL_MAX.into()) as u8
    }

    pub(crate) fn learn(&mut self, skill: Skill, xp: u32) {
        *self.xp.of(skill) = self.xp(skill).saturating_add(xp);
    }

    pub fn health_max(&self) -> u8 {
        self.level(Skill::Combat).saturating_mul(2).saturating_add(28)
    }

    pub fn stamina(&self, tick: u64) -> u32 {
        STAMINA_MAX.saturating_sub(self.rested_at.saturating_sub(moment(tick)))
    }

    /// `None` once the line is finished.
    pub fn quest(&self) -> Option<Quest> {
        Quest::ALL.get(usize::from(self.quest)).copied()
    }

    /// Counts what an action did towards the present quest.
    pub(crate) fn note(&mut self, outcome: &Outcome, version: u32) {
        let Some(quest) = self.quest().map(Quest::row).filter(|row| row.since <= version) else {
            return;
        };
        let done = match (quest.goal, outcome) {
            (Goal::Walk, Outcome::Moved(_))
            | (Goal::Say, Outcome::Said)
            | (Goal::Deposit, Outcome::Deposited { .. })
            | (Goal::Trade, Outcome::Traded { .. }) => 1,
            (Goal::Gather(it), &Outcome::Gathered { good, amount, .. }) if good == it => {
                amount.into()
            }
            (Goal::Craft(it), &Outcome::Crafted { recipe, times }) if recipe.row().makes == it => {
                times
            }
            (Goal::Wound(it), &Outcome::Fought { kind, dealt, .. }) if kind == it => dealt.into(),
            _ => 0,
        };
        self.progress = self.progress.saturating_add(done).min(quest.count);
    }
}

impl Citizen {
    /// How much of its goal the citizen has met. The quest can be claimed once that is its `count`.
    pub fn quest_done(&self, goal: Goal, params: &Params) -> u64 {
        let tier = |good: Good| good.row().gear.map(|gear| gear.tier);
        match goal {
            Goal::Wear(good) => {
                let worn = good.row().gear.and_then(|gear| self.career.gear.get(gear.slot));
                worn.is_some_and(|worn| tier(worn.good) >= tier(good)).into()
            }
            Goal::Visit(region) => (params.region(self.walk.to.area()) == region).into(),
            Goal::Level(skill) => self.career.level(skill).into(),
            Goal::Bring(good) => self.bag[good],
            _ => self.career.progress.into(),
        }
    }
}

impl Experience {
    fn of(&mut self, skill: Skill) -> &mut u32 {
        match skill {
            Skill::Woodcraft => &mut self.woodcraft,
            Skill::Mining => &mut self.mining,
            Skill::Herbalism => &mut self.herbalism,
            Skill::Crafting => &mut self.crafting,
            Skill::Combat => &mut self.combat,
        }
    }
}

impl Gear {
    pub fn get(mut self, slot: Slot) -> Option<Worn> {
        *self.slot(slot)
    }

    pub fn slot(&mut self, slot: Slot) -> &mut Option<Worn> {
        match slot {
            Slot::Tool => &mut self.tool,
            Slot::Weapon => &mut self.weapon,
            Slot::Armour => &mut self.armour,
        }
    }

    /// Takes one use off what is in the slot, and returns its power: 0 if it is missing or broken.
    pub(crate) fn wield(&mut self, slot: Slot) -> u8 {
        let Some(worn) = self.slot(slot).as_mut().filter(|worn| worn.uses > 0) else { return 0 };
        worn.uses = worn.uses.saturating_sub(1);
        worn.good.row().gear.map_or(0, |gear| gear.power)
    }

    pub fn look(&self) -> Look {
        let seen = |worn: Option<Worn>| worn.filter(|worn| worn.uses > 0).map(|worn| worn.good);
        Look { tool: seen(self.tool), weapon: seen(self.weapon), armour: seen(self.armour) }
    }
}

impl GearRow {
    /// The skill that its `level` is of.
    pub fn skill(&self) -> Skill {
        if self.slot == Slot::Tool { Skill::Crafting } else { Skill::Combat }
    }
}

impl Worn {
    pub fn new(good: Good) -> Worn {
        Worn { good, uses: good.row().gear.map_or(0, |gear| gear.uses) }
    }

    /// Its worth, times the share of its uses that are gone.
    pub fn mend_coins(&self) -> u32 {
        let whole = Worn::new(self.good).uses;
        let gone = u32::from(whole.saturating_sub(self.uses));
        self.good.row().worth.saturating_mul(gone).div_ceil(whole.max(1).into())
    }
}
