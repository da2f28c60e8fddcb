//! Conservation: goods enter and leave the world only where a receipt says so.
//!
//! | | named by |
//! | --- | --- |
//! | sources | a newcomer's gift, gathering, what is crafted, loot, a quest's reward |
//! | sinks | a recipe's inputs, a used remedy, fainting, gear put on, mending, goods brought for a quest, a claim's fee, building materials |
//!
//! The audit reads only records, pages and outcomes, and none of the code that moves goods.

use crate::{CLAIM_COINS, Goal, Good, Goods, Harm, NEWCOMER_GIFT, Outcome, Page, PageKind, Record};

/// Count a state, the outcomes since, and a later state; then ask [`Audit::explains`].
/// Entities that did not change may be left out of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// In bags, vaults and the market's pools.
    pub held: Goods,
    pub sources: Goods,
    pub sinks: Goods,
}

impl Audit {
    pub fn count_record(&mut self, record: &[u8]) {
        match Record::decode(record) {
            Some(Record::Citizen(citizen)) => self.held.add_all(citizen.bag.iter()),
            Some(Record::Pool(pool)) => self.held.add_all(pool.holds()),
            _ => {}
        }
    }

    pub fn count_page(&mut self, page: &[u8]) {
        if let Some(Page { kind: PageKind::Vault(holds), .. }) = Page::decode(page) {
            self.held.add_all(holds.iter());
        }
    }

    pub fn count_outcome(&mut self, outcome: &Outcome) {
        let Audit { sources, sinks, .. } = self;
        match *outcome {
            Outcome::Joined { inherited: false, .. } => sources.add_all(NEWCOMER_GIFT),
            Outcome::Gathered { good, amount, harm } => {
                sources.add(good, amount.into());
                sinks.add_all(losses(harm));
            }
            Outcome::Crafted { recipe, times } => {
                let all = |&(good, each): &(Good, u64)| (good, each.saturating_mul(times.into()));
                sources.add(recipe.row().makes, times.into());
                sinks.add_all(recipe.row().takes.iter().map(all));
            }
            Outcome::Fought { kind, coins_won, drops, harm, .. } => {
                sources.add_all([(Good::Coin, coins_won.into()), (kind.row().drops, drops.into())]);
                sinks.add_all(losses(harm));
            }
            Outcome::Equipped { good } => sinks.add(good, 1),
            Outcome::Mended { coins, .. } => sinks.add(Good::Coin, coins.into()),
            Outcome::Rewarded { quest } => {
                sources.add_all(quest.row().reward.iter().copied());
                if let Goal::Bring(good) = quest.row().goal {
                    sinks.add(good, quest.row().count.into());
                }
            }
            Outcome::Built { material, claimed, .. } => {
                sinks.add_all([(material, 1), (Good::Coin, if claimed { CLAIM_COINS } else { 0 })]);
            }
            _ => {}
        }
    }

    /// Whether what was held, plus sources, less sinks, is what `later` holds. If not, the first
    /// good that is off.
    pub fn explains(&self, later: &Audit) -> Result<(), Good> {
        let is_off = |&good: &Good| {
            let entered = self.held[good].checked_add(self.sources[good]);
            entered.and_then(|all| all.checked_sub(self.sinks[good])) != Some(later.held[good])
        };
        Good::ALL.into_iter().find(is_off).map_or(Ok(()), Err)
    }
}

fn losses(harm: Option<Harm>) -> Option<(Good, u64)> {
    harm.map(|harm| harm.remedy.map_or((Good::Coin, harm.coins_lost), |remedy| (remedy, 1)))
}
