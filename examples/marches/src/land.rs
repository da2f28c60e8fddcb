//! The ledger, in the game's own types.

use crate::{Body, Fort, Guild, Player, Score, decode, encode};
use hollowmere_game::{Area, Context, Entity, EntityId, Ledger, WorldParams};

const BOARD_ROWS: usize = 10;

pub fn board_id(world: &WorldParams) -> EntityId {
    world.citizen_slots
}

pub fn raider_id(world: &WorldParams) -> EntityId {
    world.citizen_slots + 1
}

pub fn fort_id(world: &WorldParams, at: Area) -> EntityId {
    world.citizen_slots + 2 + u32::from(at.y) * world.areas_per_side + u32::from(at.x)
}

pub struct Land<'a> {
    pub context: &'a Context<'a>,
    pub ledger: &'a mut dyn Ledger,
}

impl Land<'_> {
    pub fn get(&self, id: EntityId) -> Option<(Option<Area>, Body)> {
        let entity = self.ledger.entity(id)?;
        Some((entity.area, decode(entity.body)?))
    }

    pub fn put(&mut self, id: EntityId, at: Option<Area>, body: &Body) {
        self.ledger.set_entity(id, &entity(at, &encode(body)));
    }

    pub fn create(&mut self, at: Option<Area>, body: &Body) -> Result<EntityId, &'static str> {
        self.ledger.create(&entity(at, &encode(body))).ok_or("the world is full")
    }

    pub fn guild(&self, id: Option<EntityId>) -> Option<(EntityId, Guild)> {
        if let (_, Body::Guild(guild)) = self.get(id?)? { Some((id?, guild)) } else { None }
    }

    pub fn fort(&self, at: Area) -> Fort {
        match self.get(fort_id(self.context.world, at)) {
            Some((_, Body::Fort(fort))) => fort,
            _ => Fort::default(),
        }
    }

    /// Its seals would not fit into a sight.
    pub fn put_fort(&mut self, at: Area, fort: Fort) {
        let sight = encode(&Body::Fort(Fort { seals: Default::default(), ..fort }));
        let body = encode(&Body::Fort(fort));
        self.ledger.set_entity(fort_id(self.context.world, at), &Entity::seen(at, &sight, &body));
    }

    /// Reads both forms, since play goes on during the migration.
    pub fn player(&self, id: EntityId) -> Option<(Area, Player)> {
        match self.get(id)? {
            (at, Body::OldPlayer { name, guild, gold }) => {
                Some((at?, Player { name, guild, gold, renown: gold / 2 }))
            }
            (at, Body::Player(player)) => Some((at?, player)),
            _ => None,
        }
    }

    pub fn put_player(&mut self, id: EntityId, at: Area, player: Player) {
        let Player { name, guild, gold, renown } = player.clone();
        let (points, body) = match self.context.version {
            1 => (gold, Body::OldPlayer { name: player.name, guild, gold }),
            _ => (renown, Body::Player(player)),
        };
        self.rank(Score { points, citizen: id, name });
        self.put(id, Some(at), &body);
    }

    /// Does nothing unless the id is a player's.
    pub fn change_player(&mut self, id: EntityId, change: impl FnOnce(&mut Player)) {
        if let Some((at, mut player)) = self.player(id) {
            change(&mut player);
            self.put_player(id, at, player);
        }
    }

    fn rank(&mut self, score: Score) {
        let id = board_id(self.context.world);
        let Some((_, Body::Board { best: old })) = self.get(id) else { return };
        let mut best = old.clone();
        best.retain(|other| other.citizen != score.citizen);
        best.push(score);
        best.sort_by_key(|score| core::cmp::Reverse((score.points, score.citizen)));
        best.truncate(BOARD_ROWS);
        if best != old {
            self.put(id, None, &Body::Board { best });
        }
    }
}

fn entity(at: Option<Area>, body: &[u8]) -> Entity<'_> {
    at.map_or(Entity::unseen(body), |at| Entity::seen(at, body, body))
}
