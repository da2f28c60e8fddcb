//! What others see of an entity, and how a [`Record`] is laid out as the engine's [`Entity`].
//!
//! A citizen is seen in parts that change apart, so that a step in a crowd resends eleven bytes,
//! and not a name and the last thing said. A resource, a creature or a plot is all sight. A citizen's
//! look changes about as rarely as its name, so the two share a part and a crowd has no more entries.

use crate::{
    Citizen, Creature, Dealings, Failure, Goods, Look, Offer, Plot, Record, Resource, Speech, Tile,
    Walk, decode, decode_first,
    fields::{Fields, Room},
};
use alloc::string::String;
use hollowmere_game::{self as game, Entity, Ledger};
use hollowmere_social::Handles;

pub const PART_BODY: u8 = 0;
pub const PART_NAME: u8 = 1;
pub const PART_SPEECH: u8 = 2;
pub const PART_OFFER: u8 = 3;
/// The only part of a resource, a creature or a plot. A crowd never hides a part from 128 up.
pub const PART_THING: u8 = 128;

/// For how long speech is shown. Twelve seconds.
pub const SPEECH_TICKS: u64 = 20;

/// Of all that a citizen says in one tick, line breaks included. With its head, that fills a sight.
pub(crate) const SPOKEN_BYTES_MAX: usize = game::Sight::BYTES_MAX - 9;

/// Of a citizen's sights and body together.
const CITIZEN_BYTES_MAX: usize = 640 + 2 * Goods::BYTES_MAX;

/// The first bytes of sights and bodies. A [`Record`] and its first [`Sight`] have the same tag.
const TAG_CITIZEN: u8 = 0;
const TAG_NAME: u8 = 4;
const TAG_SPEECH: u8 = 5;
const TAG_OFFER: u8 = 6;
const TAG_BOOK: u8 = 4;
const TAG_POOL: u8 = 5;
const TAG_SPARE: u8 = 6;

data! {
    pub enum Sight {
        Citizen(Walk),
        Resource(Resource),
        Creature(Creature),
        Plot(Plot),
        Name { text: String, look: Look },
        Speech(Speech),
        Offer(Offer),
    }
}

impl Record {
    /// From a whole record, as a client gets that from a witness.
    pub fn decode(record: &[u8]) -> Option<Record> {
        Self::of_entity(&Entity::of_record(record)?)
    }

    pub fn of_entity(entity: &Entity) -> Option<Record> {
        let [first, ..] = &entity.sights;
        match entity.body {
            [TAG_BOOK, book @ ..] => decode(book).map(Record::Book),
            [TAG_POOL, pool @ ..] => decode(pool).map(Record::Pool),
            [TAG_SPARE, spare @ ..] => decode(spare).map(Record::Spare),
            [] => match Sight::decode(first.bytes)? {
                Sight::Resource(resource) => Some(Record::Resource(resource)),
                Sight::Creature(creature) => Some(Record::Creature(creature)),
                Sight::Plot(plot) => Some(Record::Plot(plot)),
                _ => None,
            },
            [TAG_CITIZEN, ..] => Citizen::of_entity(entity).map(Record::Citizen),
            body => Handles::decode(body).map(Record::Handles),
        }
    }

    pub fn write(&self, id: u32, ledger: &mut dyn Ledger) {
        self.with_entity(|entity| ledger.set_entity(id, entity));
    }

    /// Lends the entity to `take`. Its bytes are on the stack, since this runs for every action.
    pub fn with_entity<T>(&self, take: impl FnOnce(&Entity) -> T) -> T {
        let (tile, sight) = match *self {
            Record::Citizen(ref citizen) => {
                return citizen.with_entity(&Undecoded::default(), take);
            }
            Record::Book(ref book) => {
                return take(&Entity::unseen(
                    Room(&mut [0; Entity::BODY_BYTES_MAX]).put(&(TAG_BOOK, book)),
                ));
            }
            Record::Pool(pool) => {
                return take(&Entity::unseen(Room(&mut [0; 32]).put(&(TAG_POOL, pool))));
            }
            Record::Spare(spare) => {
                return take(&Entity::unseen(Room(&mut [0; 8]).put(&(TAG_SPARE, spare))));
            }
            Record::Handles(ref handles) => return take(&Entity::unseen(&handles.encode())),
            Record::Resource(resource) => (resource.tile, Sight::Resource(resource)),
            Record::Creature(creature) => (creature.den, Sight::Creature(creature)),
            Record::Plot(plot) => (plot.tile, Sight::Plot(plot)),
        };
        take(&Entity::seen(tile.area(), Room(&mut [0; 48]).put(&sight), &[]))
    }
}

impl Citizen {
    /// From a whole record, as a client gets that from a witness.
    pub fn decode(record: &[u8]) -> Option<Citizen> {
        Self::of_entity(&Entity::of_record(record)?)
    }

    fn of_entity(entity: &Entity) -> Option<Citizen> {
        let [_, name, speech, _] = &entity.sights;
        let (name, _): (_, Look) = decode(name.bytes.strip_prefix(&[TAG_NAME])?)?;
        let speech = speech.bytes.strip_prefix(&[TAG_SPEECH]).and_then(decode);
        let mut citizen = Citizen { name, speech, ..Self::blank() };
        citizen.fill(entity, true)?;
        Some(citizen)
    }

    #[inline]
    fn blank() -> Citizen {
        Citizen::new(String::new(), Walk::standing(Tile { x: 0, y: 0 }, 0), Goods::default())
    }

    /// Decodes in place, since a citizen is large enough for each move of it to show in a tick's time.
    /// Leaves out its name and speech. Returns the bytes of its bag and of its dealings.
    #[inline]
    fn fill<'a>(&mut self, entity: &Entity<'a>, with_goods: bool) -> Option<[&'a [u8]; 2]> {
        let [walk, _, _, offer] = &entity.sights;
        if let Some(offer) = offer.bytes.strip_prefix(&[TAG_OFFER]) {
            self.offer = decode(offer);
        }
        self.walk = Fields(walk.bytes.strip_prefix(&[TAG_CITIZEN])?).walk()?;
        let body = &mut Fields(entity.body.strip_prefix(&[TAG_CITIZEN])?);
        self.healed_at = body.u32()?;
        let bag = Goods::take_encoded(&mut body.0)?;
        (self.plot, self.vaults) = (body.option(Fields::u32)?, body.u32()?);
        self.career = body.career()?;
        let dealings = body.0;
        if with_goods {
            self.bag.fill(bag)?;
            let Dealings { bound, packed_house, next_order, orders } = &mut self.dealings;
            bound.fill(Goods::take_encoded(&mut body.0)?)?;
            (*packed_house, *next_order) = (body.u32()?, body.u32()?);
            if body.0 != [0; 4] {
                *orders = decode(body.0)?;
            }
        }
        Some([bag, dealings])
    }

    /// A copy without the name and what was said.
    pub(crate) fn read(id: u32, ledger: &dyn Ledger) -> Option<Citizen> {
        let mut citizen = Self::blank();
        citizen.fill(&ledger.entity(id)?, true)?;
        Some(citizen)
    }

    /// Lends a citizen to `act`, and writes it back unless that fails. No verb reads a name or what
    /// was said, so those stay bytes, which saves each action two allocations: `act` sees neither.
    pub(crate) fn update<T>(
        id: u32,
        ledger: &mut dyn Ledger,
        act: impl FnOnce(&mut Citizen, &mut dyn Ledger) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        Self::update_part(id, true, ledger, act)
    }

    /// The same. Unless `with_goods`, the bag and the dealings stay bytes too.
    pub(crate) fn update_part<T>(
        id: u32,
        with_goods: bool,
        ledger: &mut dyn Ledger,
        act: impl FnOnce(&mut Citizen, &mut dyn Ledger) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let Some(entity) = &ledger.entity(id) else { return Err(Failure::NoSuchTarget) };
        let mut citizen = Self::blank();
        let goods = citizen.fill(entity, with_goods).ok_or(Failure::NoSuchTarget)?;
        let room = &mut Room(&mut [0; CITIZEN_BYTES_MAX]);
        let [_, name, speech, _] = &entity.sights;
        let look_bytes = borsh::object_length(&citizen.career.gear.look()).unwrap_or(0);
        let name = name.bytes.get(..name.bytes.len().saturating_sub(look_bytes));
        let undecoded = Undecoded {
            name: room.copy(name.unwrap_or_default()),
            speech: game::Sight { bytes: room.copy(speech.bytes), until: speech.until },
            goods: (!with_goods).then(|| goods.map(|bytes| room.copy(bytes))),
        };
        let outcome = act(&mut citizen, ledger)?;
        citizen.with_entity(&undecoded, |entity| ledger.set_entity(id, entity));
        Ok(outcome)
    }

    fn with_entity<T>(&self, undecoded: &Undecoded, take: impl FnOnce(&Entity) -> T) -> T {
        let Citizen { name, walk, speech, offer, career, .. } = self;
        let room = &mut Room(&mut [0; CITIZEN_BYTES_MAX]);
        let body = room.fill(|room| {
            room.add(&(TAG_CITIZEN, self.healed_at));
            match undecoded.goods {
                Some([bag, _]) => _ = room.copy(bag),
                None => self.bag.add_to(room),
            }
            room.add(&(self.plot, self.vaults));
            room.add_career(career);
            let Dealings { bound, packed_house, next_order, orders } = &self.dealings;
            match undecoded.goods {
                Some([_, dealings]) => _ = room.copy(dealings),
                None => {
                    bound.add_to(room);
                    room.add(&(packed_house, next_order, orders));
                }
            }
        });
        let mut sights = [game::Sight::NONE; Entity::SIGHTS_MAX];
        sights[0].bytes = room.put(&(TAG_CITIZEN, walk));
        sights[2] = undecoded.speech;
        let look = career.gear.look();
        sights[1].bytes = match name.is_empty() {
            true => room.fill(|room| {
                room.copy(undecoded.name);
                room.add(&look);
            }),
            false => room.put(&(TAG_NAME, name, look)),
        };
        if let Some(speech) = speech {
            sights[2].bytes = room.put(&(TAG_SPEECH, speech));
            sights[2].until = Some(u64::from(speech.at).saturating_add(SPEECH_TICKS));
        }
        if let Some(offer) = offer {
            sights[3].bytes = room.put(&(TAG_OFFER, offer));
            sights[3].until = Some(u64::from(offer.until).saturating_add(1));
        }
        take(&Entity { area: Some(walk.to.area()), sights, body })
    }
}

/// `None` unless the id is a citizen's.
pub(crate) fn name_of(id: u32, ledger: &dyn Ledger) -> Option<String> {
    decode_first(&mut ledger.entity(id)?.sights[1].bytes.strip_prefix(&[TAG_NAME])?)
}

pub(crate) fn walk_of(id: u32, ledger: &dyn Ledger) -> Option<Walk> {
    Fields(ledger.entity(id)?.sights[0].bytes.strip_prefix(&[TAG_CITIZEN])?).walk()
}

/// The parts of a citizen that are written back as they were read.
#[derive(Default)]
struct Undecoded<'a> {
    /// Without the look. Used if the citizen has no name.
    name: &'a [u8],
    /// Used if the citizen has no speech.
    speech: game::Sight<'a>,
    /// The bag and the dealings.
    goods: Option<[&'a [u8]; 2]>,
}

impl Speech {
    /// What a citizen last said.
    pub(crate) fn of(id: u32, ledger: &dyn Ledger) -> Option<Speech> {
        decode(ledger.entity(id)?.sights[2].bytes.strip_prefix(&[TAG_SPEECH])?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::*;
    use alloc::{vec, vec::Vec};
    use hollowmere_game::WorldParams;

    #[test]
    fn the_longest_record_of_each_kind_is_read_back_whole_and_shows_its_sights() {
        let params = Params(WorldParams::derive(1, 80, 400, 1));
        for id in 0..params.id_count() {
            let (side, good) = (Side::Buy, Good::Wood);
            let pool = Pool { side, good, price: 1, amount: 2, filled: 3, coins: 4 };
            let other =
                if id % 2 == 0 { Record::Pool(pool) } else { Record::Spare(Spare { next: 1 }) };
            let mut record = first_record(&params, id).unwrap_or(other);
            let expected = match &mut record {
                Record::Citizen(citizen) => {
                    let speech = Speech { at: 9, text: "t".repeat(SPOKEN_BYTES_MAX) };
                    citizen.name = "n".repeat(24) + "\t@" + &"h".repeat(20);
                    citizen.speech = Some(speech.clone());
                    citizen.bag = Goods::of(&Good::ALL.map(|good| (good, 1)));
                    citizen.plot = Some(1);
                    citizen.dealings.bound = citizen.bag;
                    citizen.dealings.orders =
                        vec![
                            Order { number: 1, side, good, price: 2, amount: 3, pool: 4 };
                            ORDERS_MAX
                        ];
                    let lots = vec![Lot { good, amount: 1 }; OFFER_LOTS_MAX];
                    let offer = Offer {
                        to: 1,
                        until: 2,
                        terms: Terms { gives: lots.clone(), wants: lots },
                    };
                    citizen.offer = Some(offer.clone());
                    let worn = Some(Worn::new(Good::Tool));
                    citizen.career.gear = Gear { tool: worn, weapon: worn, armour: worn };
                    let (text, look) = (citizen.name.clone(), citizen.career.gear.look());
                    let name = Sight::Name { text, look };
                    vec![
                        Sight::Citizen(citizen.walk),
                        name,
                        Sight::Speech(speech),
                        Sight::Offer(offer),
                    ]
                }
                Record::Resource(resource) => vec![Sight::Resource(*resource)],
                Record::Creature(creature) => {
                    creature.party = Some([Some(Foe { citizen: 1, at: 2 }); 3]);
                    vec![Sight::Creature(*creature)]
                }
                Record::Plot(plot) => vec![Sight::Plot(*plot)],
                _ => vec![],
            };
            record.with_entity(|entity| {
                assert_eq!(Record::of_entity(entity).as_ref(), Some(&record));
                let seen = entity.sights.iter().map_while(|sight| Sight::decode(sight.bytes));
                assert_eq!(Vec::from_iter(seen), expected);
            });
        }
    }
}
