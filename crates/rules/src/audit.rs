//! Conservation: goods enter and leave the world only where a receipt says so.
//!
//! | | named by |
//! | --- | --- |
//! | sources | a newcomer's gift, gathering, what is crafted, loot |
//! | sinks | a recipe's inputs, a used salve, fainting, a claim's fee, building materials |
//!
//! The audit reads only records, pages and outcomes, and none of the code that moves goods.

use crate::{CLAIM_COINS, Good, Goods, NEWCOMER_GIFT, Outcome, Page, PageKind, Record};

/// Count a state, the outcomes since, and a later state; then ask [`Audit::explains`].
/// Entities that did not change may be left out of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audit {
    /// In bags, vaults and order books.
    pub held: Goods,
    pub sources: Goods,
    pub sinks: Goods,
}

impl Audit {
    pub fn count_record(&mut self, record: &[u8]) {
        match Record::decode(record) {
            Some(Record::Citizen(citizen)) => self.held.add_all(citizen.bag.iter()),
            Some(Record::Book(book)) => self.held.add_all(book.stakes()),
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
            Outcome::Gathered { good, amount } => sources.add(good, amount.into()),
            Outcome::Crafted { recipe } => {
                sources.add(recipe.output(), 1);
                sinks.add_all(recipe.inputs().iter().copied());
            }
            Outcome::Fought { coins_won, hides_won, salve_used, coins_lost, .. } => {
                sources.add_all([(Good::Coin, coins_won.into()), (Good::Hide, hides_won.into())]);
                sinks.add_all([(Good::Coin, coins_lost), (Good::Salve, salve_used.into())]);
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
