//! Beacons, a second game for Hollowmere's witnesses. It runs as a module, and `main.rs` compiles it in.
//!
//! Every area has a beacon. Players walk, forage for sparks, and bid sparks for the beacon of their
//! area. Once a tick the highest bid wins at the price of the next highest, so being first gains
//! nothing. From version 2 of the rules, a beacon's holder forages twice as much beside it.
//!
//! If `settle` fails, what `apply` wrote stays. So from version 3, sparks move only in `settle`.

use borsh::{BorshDeserialize, BorshSerialize};
use hollowmere_game::{
    Applied, Area, Call, Context, Entity, EntityId, Game, Json, Ledger, Subject, Waiting,
};
use serde::{Deserialize, Serialize};

/// The first byte of an encoded verb is its tag. These are all below 32, so each costs one unit of
/// work. They have a fixed size, so no claimed length can make the decoder allocate.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub enum Verb {
    Walk { x: u8, y: u8 },
    Forage,
    Bid { sparks: u32 },
}

/// What a receipt says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub enum Outcome {
    Arrived,
    Found { sparks: u32 },
    Won { price: u32 },
    Outbid,
    TooPoor,
    Nonsense,
}

/// What those nearby see.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub enum Sight {
    Player { name: String },
    Beacon { holder: Option<EntityId> },
}

#[derive(Debug)]
pub struct Beacons;

hollowmere_guest::export!(Beacons);

const HOME: Area = Area { x: 0, y: 0 };

impl Game for Beacons {
    fn name(&self) -> &'static str {
        "beacons"
    }

    fn version_newest(&self) -> u32 {
        3
    }

    fn check(&self, context: &Context) -> Result<(), &'static str> {
        let [_, others] = context.world.first_ids();
        if others.end - others.start < context.world.areas_per_side.pow(2) {
            return Err("the world needs an entity for each area's beacon");
        }
        Ok(())
    }

    fn first(&self, context: &Context, id: EntityId, ledger: &mut dyn Ledger) {
        let Some(index) = id.checked_sub(context.world.citizen_slots) else {
            self.join(context, id, "Founder", ledger);
            return;
        };
        let side = context.world.areas_per_side;
        if index < side * side {
            let area = Area { x: (index % side) as u8, y: (index / side) as u8 };
            set_holder(context, area, None, ledger);
        }
    }

    fn join(&self, _: &Context, id: EntityId, name: &str, ledger: &mut dyn Ledger) -> Vec<u8> {
        let sight = encode(&Sight::Player { name: name.into() });
        Player { area: HOME, sight, sparks: 0 }.store(id, ledger);
        encode(&Outcome::Arrived)
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let mut player = Player::load(call.citizen, ledger);
        let mut settle = None;
        let outcome = match borsh::from_slice(call.verb) {
            Ok(Verb::Walk { x, y }) if context.world.contains(Area { x, y }) => {
                player.area = Area { x, y };
                Outcome::Arrived
            }
            Ok(Verb::Forage) => {
                let mut sparks = roll(context, call.citizen);
                // The old rule stays, because the ticks before the amendment must still replay.
                if context.version >= 2
                    && holder(context, player.area, ledger) == Some(call.citizen)
                {
                    sparks *= 2;
                }
                player.sparks = player.sparks.saturating_add(sparks);
                Outcome::Found { sparks }
            }
            Ok(Verb::Bid { sparks }) if sparks > player.sparks => Outcome::TooPoor,
            Ok(Verb::Bid { sparks }) => {
                player.sparks -= held(context, sparks);
                settle = Some(beacon_id(context, player.area));
                Outcome::Outbid
            }
            Ok(Verb::Walk { .. }) | Err(_) => Outcome::Nonsense,
        };
        player.store(call.citizen, ledger);
        Applied { outcome: encode(&outcome), has_earned: player.sparks >= 100, settle }
    }

    fn settle(
        &self,
        context: &Context,
        id: EntityId,
        bids: &mut [Waiting],
        ledger: &mut dyn Ledger,
    ) {
        let mut highest = 0;
        let mut price = 0;
        let mut winner = None;
        for (index, bid) in bids.iter_mut().enumerate() {
            let sparks = sparks_bid(bid);
            // An earlier auction of this tick may have cost the same sparks.
            if context.version >= 3 && Player::load(bid.call.citizen, ledger).sparks < sparks {
                bid.outcome = encode(&Outcome::TooPoor);
            } else if sparks > highest {
                price = highest;
                highest = sparks;
                winner = Some(index);
            } else if sparks >= price {
                price = sparks;
            }
        }
        // A tie has no winner, or the order of the bids would decide it.
        let winner = winner.filter(|_| highest > price);

        for (index, bid) in bids.iter_mut().enumerate() {
            let (refund, mut cost) = (held(context, sparks_bid(bid)), 0);
            if winner == Some(index) {
                cost = price;
                bid.outcome = encode(&Outcome::Won { price });
                let area = ledger.entity(id).and_then(|beacon| beacon.area).expect("beacons stay");
                set_holder(context, area, Some(bid.call.citizen), ledger);
            }
            if context.version < 3 || cost > 0 {
                let mut player = Player::load(bid.call.citizen, ledger);
                let sparks = u64::from(player.sparks) + u64::from(refund) - u64::from(cost);
                player.sparks = sparks.try_into().unwrap_or(u32::MAX);
                player.store(bid.call.citizen, ledger);
            }
        }
    }

    fn describe(&self, _: &Context, subject: Subject) -> Option<Json> {
        match subject {
            Subject::Verb(bytes) => to_json::<Verb>(bytes),
            Subject::Outcome(bytes) => to_json::<Outcome>(bytes),
            Subject::Sight(bytes) => to_json::<Sight>(bytes),
            Subject::Entity(_) | Subject::Page(_) => None,
        }
    }

    fn parse_verb(&self, _: &Context, json: &str) -> Result<Vec<u8>, String> {
        serde_json::from_str::<Verb>(json).map(|verb| encode(&verb)).map_err(|why| why.to_string())
    }
}

/// A citizen's entity. Its body is the number of its sparks.
pub struct Player {
    pub area: Area,
    pub sparks: u32,
    sight: Vec<u8>,
}

impl Player {
    pub fn decode(entity: &Entity) -> Option<Self> {
        let sparks = borsh::from_slice(entity.body).ok()?;
        Some(Self { area: entity.area?, sparks, sight: entity.sights[0].bytes.to_vec() })
    }

    fn load(id: EntityId, ledger: &dyn Ledger) -> Self {
        let player = ledger.entity(id).and_then(|entity| Self::decode(&entity));
        player.expect("the engine passes on actions only for citizens who have joined")
    }

    fn store(&self, id: EntityId, ledger: &mut dyn Ledger) {
        ledger.set_entity(id, &Entity::seen(self.area, &self.sight, &encode(&self.sparks)));
    }
}

fn beacon_id(context: &Context, area: Area) -> EntityId {
    let index = u32::from(area.y) * context.world.areas_per_side + u32::from(area.x);
    context.world.citizen_slots + index
}

fn holder(context: &Context, area: Area, ledger: &dyn Ledger) -> Option<EntityId> {
    let beacon = ledger.entity(beacon_id(context, area))?;
    match borsh::from_slice(beacon.sights[0].bytes) {
        Ok(Sight::Beacon { holder }) => holder,
        _ => None,
    }
}

fn set_holder(context: &Context, area: Area, holder: Option<EntityId>, ledger: &mut dyn Ledger) {
    let sight = encode(&Sight::Beacon { holder });
    ledger.set_entity(beacon_id(context, area), &Entity::seen(area, &sight, &[]));
}

/// What a bid takes from its bidder until `settle`. The old rule stays for replay, and loses that if `settle` fails.
fn held(context: &Context, sparks: u32) -> u32 {
    if context.version < 3 { sparks } else { 0 }
}

fn sparks_bid(bid: &Waiting) -> u32 {
    match borsh::from_slice(bid.call.verb) {
        Ok(Verb::Bid { sparks }) => sparks,
        _ => unreachable!("only bids wait for a beacon"),
    }
}

/// From 1 to 6. Nothing that the player chooses goes into it.
fn roll(context: &Context, citizen: EntityId) -> u32 {
    let hash = blake3::keyed_hash(&context.seed, &citizen.to_le_bytes());
    let [low, high, ..] = *hash.as_bytes();
    u32::from(u16::from_le_bytes([low, high])) % 6 + 1
}

pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory does not fail")
}

fn to_json<T: BorshDeserialize + Serialize>(bytes: &[u8]) -> Option<Json> {
    serde_json::to_value(borsh::from_slice::<T>(bytes).ok()?).ok()
}
