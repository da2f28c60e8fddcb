//! A citizen whose record and vault were written under version 1, and who then makes, wears and banks
//! the good that version 2 adds.

use crate::players;
use hollowmere_client::Player;
use hollowmere_protocol::{EntityId, Founding, account::AccountVerb, keys::SecretKey};
use hollowmere_rules::*;
use std::sync::Arc;

const WEAVE: Verb = Verb::Craft { recipe: Recipe::WovenCloak, times: 2 };

pub struct Weaver(Player);

/// Joins, banks some wood, and gathers herbs for two cloaks.
pub async fn prepare(founding: Arc<Founding>, urls: Arc<[String]>, id: EntityId) -> Weaver {
    let mut weaver = Weaver(players::player(&founding, &urls, id, &SecretKey::from_seed(&[9; 32])));
    players::outcome_of(&mut weaver.0, AccountVerb::Join { name: "weaver".into() }.encode()).await;
    weaver.act(Verb::Deposit { vault: 0, good: Good::Wood, amount: 5 }).await;

    let params = Params(founding.world);
    let herbs = params.things().filter_map(|id| match first_record(&params, id)? {
        Record::Resource(it) if it.kind == ResourceKind::Herbs => Some((id, it.tile)),
        _ => None,
    });
    let herbs = Vec::from_iter(herbs.take(50));
    let area = herbs[0].1.area();
    while weaver.me().bag[Good::Herb] < 12 {
        let here = weaver.me().walk.to;
        let near = herbs.iter().find(|(_, tile)| tile.distance(here) <= REACH);
        weaver.act(near.map_or(Verb::Travel { area }, |it| Verb::Gather { resource: it.0 })).await;
    }
    assert_eq!(weaver.act(WEAVE).await, Outcome::Failed(Failure::Malformed));
    weaver
}

impl Weaver {
    pub async fn weave(mut self) {
        let (before, good, vault) = (self.me(), Good::WovenCloak, 0);
        assert_eq!(
            self.act(WEAVE).await,
            Outcome::Crafted { recipe: Recipe::WovenCloak, times: 2 }
        );
        assert_eq!(self.act(Verb::Equip { good }).await, Outcome::Equipped { good });
        let deposited = Outcome::Deposited { vault, good, amount: 1, holds: 1 };
        assert_eq!(self.act(Verb::Deposit { vault, good, amount: 1 }).await, deposited);
        let withdrew = Outcome::Withdrew { vault, good: Good::Wood, amount: 1, holds: 4 };
        assert_eq!(self.act(Verb::Withdraw { vault, good: Good::Wood, amount: 1 }).await, withdrew);

        let after = self.me();
        assert_eq!(after.career.gear.look().armour, Some(good));
        assert_eq!(after.career.xp.herbalism, before.career.xp.herbalism);
        assert_eq!(after.bag[Good::Coin], before.bag[Good::Coin]);
    }

    async fn act(&mut self, verb: Verb) -> Outcome {
        Outcome::decode(&players::outcome_of(&mut self.0, verb.encode()).await).unwrap()
    }

    fn me(&self) -> Citizen {
        let (_, record) = self.0.client().seen().unwrap().record.as_ref().unwrap();
        Citizen::decode(record).unwrap()
    }
}
