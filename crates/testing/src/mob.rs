//! Actions for tests of the rules and of whatever runs them: mostly sensible, partly mischief.
//!
//! The mischief is aimed: it uses real keys, real targets and real orders, with amounts and numbers at
//! their edges. So a few thousand actions meet every refusal and every failure.

use crate::Random;
use hollowmere_protocol::{
    Action, ActionBody, Tick, WorldParams,
    account::{Account, AccountVerb, Key},
    keys::{PublicKey, Signature},
};
use hollowmere_rules::{
    Area, Citizen, Good, Lot, Params, REACH, Recipe, Record, Side, Sight, Slot, Terms, Tile, Verb,
    hash,
    play::{Kind, Player, STANDARD_MIX, Wish},
};
use std::collections::BTreeMap;

/// An action without its signature, which a tick never looks at.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Deed {
    pub citizen: u32,
    pub key: PublicKey,
    pub sequence: u64,
    pub expiry: u64,
    pub verb: Vec<u8>,
}

impl Deed {
    pub fn action(&self) -> Action {
        let Self { citizen, key, sequence, expiry, .. } = *self;
        let (expiry, verb) = (Tick(expiry), self.verb.clone().into());
        let body = ActionBody { world: [0; 4], citizen, key, sequence, expiry, verb };
        Action { body, signature: Signature([0; 64]) }
    }
}

pub struct Mob {
    params: Params,
    chance: Random,
    mischief_percent: u32,
    /// Earlier deeds, to be sent again.
    past: Vec<Deed>,
    /// What a citizen who was made an offer does next.
    answers: BTreeMap<u32, Verb>,
}

const PAST_MAX: usize = 1024;

impl Mob {
    pub fn new(params: &WorldParams, seed: u64, mischief_percent: u32) -> Mob {
        Mob {
            params: Params(*params),
            chance: Random(seed),
            mischief_percent,
            past: Vec::new(),
            answers: BTreeMap::new(),
        }
    }

    /// About `count` deeds for `tick`, given the records before it.
    pub fn deeds<R: std::ops::Deref<Target = [u8]>>(
        &mut self,
        tick: u64,
        count: usize,
        record: impl Fn(u32) -> Option<R>,
    ) -> Vec<Deed> {
        let account = |id| Account::of_record(&record(id)?);
        let record = |id| Record::decode(&record(id)?);
        // The founders, room for newcomers, and with few slots also some ids that are no citizen's.
        let ids = self.params.citizens + self.params.citizens / 4 + 16;
        let mut id = self.chance.below(ids);
        let mut deeds = Vec::with_capacity(count + 32);
        while deeds.len() < count {
            id = (id + 1) % ids;
            match (record(id), account(id)) {
                (Some(Record::Citizen(citizen)), Some(account)) => {
                    self.act(id, (&citizen, &account), tick, &record, &mut deeds)
                }
                _ => deeds.push(self.join(id, tick)),
            }
            if self.is_mischief() {
                self.replay(&mut deeds);
            }
        }
        deeds
    }

    fn is_mischief(&mut self) -> bool {
        self.chance.below(100) < self.mischief_percent
    }

    fn one_of<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        items.get(self.chance.below(items.len() as u32) as usize)
    }

    /// One of a few, so that the same keys are added, revoked and added again. The first is weak.
    fn key(&mut self) -> PublicKey {
        PublicKey([self.chance.below(24) as u8; 32])
    }

    fn join(&mut self, citizen: u32, tick: u64) -> Deed {
        let name = if self.is_mischief() { "".into() } else { format!("Newcomer {citizen}") };
        Deed {
            citizen,
            key: self.key(),
            sequence: 0,
            expiry: tick,
            verb: AccountVerb::Join { name }.encode(),
        }
    }

    fn replay(&mut self, deeds: &mut Vec<Deed>) {
        let Some(newest) = deeds.last().cloned() else { return };
        let place = self.chance.below(self.past.len() as u32) as usize;
        deeds.extend(self.past.get(place).cloned());
        if self.past.len() == PAST_MAX {
            self.past.swap_remove(place);
        }
        self.past.push(newest);
    }

    fn act(
        &mut self,
        id: u32,
        (citizen, account): (&Citizen, &Account),
        tick: u64,
        record: &impl Fn(u32) -> Option<Record>,
        deeds: &mut Vec<Deed>,
    ) {
        let any_key = self.is_mischief().then(|| self.one_of(&account.keys)).flatten();
        let owner = || account.keys.iter().find(|key| key.owner && key.revoked_at.is_none());
        let Some(key) = any_key.or_else(owner) else { return };
        // A spree repeats one verb beyond the allowance: it empties a tree, or ends in fainting.
        let is_spree = self.is_mischief() && self.chance.below(8) == 0;
        let count = if is_spree { 20 } else { 1 + self.chance.below(4) };
        let mut verb = self.verb(id, (citizen, account), tick, record);
        for sequence in (key.window.next()..=u64::MAX).take(count as usize) {
            let expiry = tick + u64::from(self.chance.below(101));
            let mut deed =
                Deed { citizen: id, key: key.public, sequence, expiry, verb: verb.clone() };
            if self.is_mischief() && self.chance.below(2) == 0 {
                self.bend(&mut deed, key, tick);
            }
            deeds.push(deed);
            match AccountVerb::decode(&verb) {
                Some(AccountVerb::AddKey { owner, .. }) if is_spree => {
                    verb = AccountVerb::AddKey { key: self.key(), owner }.encode()
                }
                _ if is_spree => {}
                _ => verb = self.verb(id, (citizen, account), tick, record),
            }
        }
    }

    fn bend(&mut self, deed: &mut Deed, key: &Key, tick: u64) {
        match self.chance.below(10) {
            0 => deed.expiry = self.chance.pick([0, tick - 1, tick + 101, u64::MAX]),
            1 => deed.key = self.key(),
            2 => deed.citizen = self.chance.pick([self.params.first_thing(), 1 << 24, u32::MAX]),
            3 | 4 => {
                deed.sequence = deed.sequence.saturating_sub(self.chance.pick([1, 9, 511, 513]))
            }
            5 => {
                deed.sequence = deed.sequence.saturating_add(self.chance.pick([3, 511, 512, 9999]))
            }
            6 if !key.owner => deed.sequence = u64::MAX,
            7 => deed.verb.truncate(self.chance.below(4) as usize),
            _ => {
                let place = self.chance.below(deed.verb.len() as u32) as usize;
                deed.verb
                    .iter_mut()
                    .skip(place)
                    .take(1)
                    .for_each(|b| *b = self.chance.next() as u8);
            }
        }
    }

    fn verb(
        &mut self,
        id: u32,
        (citizen, account): (&Citizen, &Account),
        tick: u64,
        record: &impl Fn(u32) -> Option<Record>,
    ) -> Vec<u8> {
        if let Some(answer) = self.answers.remove(&id) {
            return answer.encode();
        }
        // Low areas are crowded.
        let luck = hash(1, id, 0);
        let home = self.params.area((luck % self.params.area_count().max(1)) >> (luck >> 30));
        if self.is_mischief() {
            return self.wild_verb(id, (citizen, account), home, record);
        }
        let mut point = self.chance.below(100);
        let has_point = |&(_, weight): &(Kind, u32)| {
            let is_here = point < weight;
            point = point.saturating_sub(weight);
            is_here
        };
        let kind = STANDARD_MIX.into_iter().find(has_point).map_or(Kind::Move, |(kind, _)| kind);
        let rank = self.chance.below(12) >> self.chance.below(4);
        let wish =
            Wish { kind, home, tick: tick.saturating_sub(2), random: self.chance.next(), rank };
        Player::new(citizen)
            .choose(&self.params, wish, |id| match record(id)? {
                Record::Resource(resource) => Some(Sight::Resource(resource)),
                Record::Creature(creature) => Some(Sight::Creature(creature)),
                Record::Plot(plot) => Some(Sight::Plot(plot)),
                _ => None,
            })
            .encode()
    }

    /// Makes an offer, to a neighbour if there is one, or retracts the last.
    fn dealing(
        &mut self,
        id: u32,
        citizen: &Citizen,
        lot: Lot,
        record: &impl Fn(u32) -> Option<Record>,
    ) -> Verb {
        if self.chance.below(if citizen.offer.is_some() { 2 } else { 8 }) == 0 {
            return Verb::Retract;
        }
        let is_near = |&other: &u32| {
            other != id
                && matches!(record(other), Some(Record::Citizen(it)) if it.walk.to.distance(citizen.walk.to) <= REACH)
        };
        let to = (id.saturating_sub(32)..id + 32).find(is_near).unwrap_or(id + 1);
        let gives = vec![self.chance.pick([lot, Lot { good: Good::Wood, amount: 1 }])];
        let wants = vec![Lot { good: Good::Coin, amount: 2 }; self.chance.below(2) as usize];
        let terms = Terms { gives, wants };
        if self.chance.below(2) == 0 {
            self.answers.insert(to, Verb::Accept { from: id, terms: terms.clone() });
        }
        Verb::Offer { to, terms }
    }

    fn wild_verb(
        &mut self,
        id: u32,
        (citizen, account): (&Citizen, &Account),
        home: Area,
        record: &impl Fn(u32) -> Option<Record>,
    ) -> Vec<u8> {
        let things = self.params.things_in(home);
        let near = things.start + self.chance.below(things.len() as u32);
        let thing = self.chance.pick([near, near, near, near, near, near, 0, u32::MAX]);
        // Mostly the first few, which founding citizens hold.
        let good =
            Good::ALL[self.chance.below(Good::ALL.len() as u32) as usize >> self.chance.below(3)];
        let amount = self.chance.pick([0, 1, 1, 7, citizen.bag[good], u64::MAX]);
        let vault = self.chance.pick([0, 0, 0, citizen.vaults, u32::MAX]);
        let own_key = self.one_of(&account.keys).map_or(PublicKey([0; 32]), |key| key.public);
        let key = if self.chance.below(3) == 0 { own_key } else { self.key() };
        let (x, y) = (self.chance.next() as u16, self.chance.next() as u16);
        let verb = match self.chance.below(23) {
            0 => return AccountVerb::Join { name: "Again".into() }.encode(),
            1 => Verb::Move { to: self.chance.pick([Tile { x, y }, Tile { x: 0, y: 0 }]) },
            2 => Verb::Travel { area: Area { x: x as u8 & 3, y: y as u8 & 3 } },
            3 => {
                let letter = self.chance.pick(["x", "é", "\n"]);
                Verb::Say { text: letter.repeat(self.chance.pick([0, 1, 50, 100, 101])) }
            }
            4 => Verb::Gather { resource: thing },
            5 => {
                let any = self.chance.pick(Recipe::ALL);
                Verb::Craft {
                    recipe: self.chance.pick([any, Recipe::WovenCloak]),
                    times: amount as u16,
                }
            }
            6 => Verb::Attack { creature: thing },
            7..=9 => Verb::Trade {
                side: self.chance.pick([Side::Buy, Side::Sell]),
                good,
                price: self.chance.pick([0, 1, 2, 9, 70, 500, u32::MAX]),
                amount: amount as u32,
            },
            10 => {
                let own = self.one_of(&citizen.dealings.orders).map(|order| order.number);
                Verb::Cancel { order: own.unwrap_or(amount as u32) }
            }
            11 => self.dealing(id, citizen, Lot { good, amount }, record),
            12 => Verb::Deposit { vault, good, amount },
            13 | 14 => Verb::Withdraw { vault, good, amount },
            15 | 16 => Verb::Build { plot: thing, material: self.chance.pick([good, Good::Wood]) },
            20 => Verb::Equip { good },
            21 => Verb::Mend { slot: self.chance.pick([Slot::Tool, Slot::Weapon, Slot::Armour]) },
            22 => Verb::Claim,
            17 => return AccountVerb::AddKey { key, owner: x & 1 == 0 }.encode(),
            18 => return AccountVerb::RevokeKey { key }.encode(),
            _ => return AccountVerb::ReplaceKey { key }.encode(),
        };
        verb.encode()
    }
}
