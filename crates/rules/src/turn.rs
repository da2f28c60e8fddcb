//! What each verb does.
//!
//! Every verb checks all that can fail before it changes anything, so there is nothing to undo.

use crate::{
    Area, Citizen, Failure, Good, Goods, NEWCOMER_GIFT, Outcome, Page, PageKind, Params, Record,
    SPEECH_BYTES_MAX, Speech, Tile, Verb, Walk, hash, moment,
    page::{PAGE_BYTES_MIN, journal_page, make_first_pages, vault_page},
    sight::SPOKEN_BYTES_MAX,
};
use alloc::string::String;
use hollowmere_game::{Call, Ledger};

/// How far a citizen reaches. Generous, because a player sees the world a tick or two late.
pub const REACH: u32 = 8;

pub(crate) fn newcomer(params: &Params, id: u32, name: String, tick: u64) -> Citizen {
    let at = arrival(params, hash(params.seed32(), id, moment(tick)));
    let mut citizen = Citizen::new(name, Walk::standing(at, tick), Goods::default());
    citizen.add_bound(NEWCOMER_GIFT);
    citizen
}

/// By a waystone in the middle sixteenth of the map. Newcomers still meet there, but no crowd can
/// wait for all of them.
fn arrival(params: &Params, chance: u32) -> Tile {
    let side = (params.areas_per_side / 4).max(1);
    let first = (params.areas_per_side / 2).saturating_sub(side / 2);
    let axis =
        |bits: u32| first.saturating_add((bits & 0xfff).checked_rem(side).unwrap_or(0)) as u8;
    let area = Area { x: axis(chance >> 8), y: axis(chance >> 20) };
    Tile::in_area(area, (chance & 7).saturating_add(12), 16)
}

pub(crate) fn require(condition: bool, otherwise: Failure) -> Result<(), Failure> {
    if condition { Ok(()) } else { Err(otherwise) }
}

/// One admitted action. The caller writes the citizen's own record back afterwards.
pub(crate) struct Turn<'a> {
    pub params: &'a Params,
    pub version: u32,
    pub tick: u64,
    pub seed: &'a [u8; 32],
    pub call: &'a Call<'a>,
    pub ledger: &'a mut dyn Ledger,
    pub citizen: &'a mut Citizen,
}

pub(crate) type Acted = Result<Outcome, Failure>;

impl Turn<'_> {
    pub fn act(mut self, verb: Verb) -> Acted {
        match verb {
            Verb::Move { to } => self.walk(to),
            Verb::Travel { area } => self.travel(area),
            Verb::Say { text } => self.say(text),
            Verb::Gather { resource } => self.gather(resource),
            Verb::Craft { recipe, times } => self.craft(recipe, times),
            Verb::Attack { creature } => self.attack(creature),
            Verb::Trade { side, good, price, amount } => self.trade(side, good, price, amount),
            Verb::Cancel { order } => self.cancel(order),
            Verb::Deposit { vault, good, amount } => {
                let holds = self.stash(vault, good, amount, true)?;
                Ok(Outcome::Deposited { vault, good, amount, holds })
            }
            Verb::Withdraw { vault, good, amount } => {
                let holds = self.stash(vault, good, amount, false)?;
                Ok(Outcome::Withdrew { vault, good, amount, holds })
            }
            Verb::Build { plot, material } => self.build(plot, material),
            Verb::Equip { good } => self.equip(good),
            Verb::Mend { slot } => self.mend(slot),
            Verb::Claim => self.claim(),
            Verb::Finish { quest } => self.finish(quest),
            Verb::Swap { good, worn } => self.swap(good, worn),
            Verb::Offer { to, terms } => self.offer(to, terms),
            Verb::Accept { from, terms } => self.accept(from, terms),
            Verb::Retract => self.retract(),
            Verb::Visit { citizen } => self.visit(citizen),
            // `society` runs these, without a turn.
            Verb::ClaimHandle { .. }
            | Verb::Befriend { .. }
            | Verb::Mute { .. }
            | Verb::Subscribe { .. }
            | Verb::Letter { .. } => Err(Failure::Malformed),
        }
    }

    fn walk(&mut self, goal: Tile) -> Acted {
        let (params, now) = (self.params, self.tick);
        let from = self.citizen.walk.position(now);
        self.citizen.walk = Walk::plan(params, from, goal, now).ok_or(Failure::Blocked)?;
        Ok(Outcome::Moved(self.citizen.walk))
    }

    fn travel(&mut self, area: Area) -> Acted {
        require(self.params.contains(area), Failure::NoSuchTarget)?;
        let chance = hash(self.params.seed32(), self.call.citizen, self.now());
        self.citizen.walk = Walk::standing(Tile::open_in(area, self.params, chance), self.tick);
        Ok(Outcome::Moved(self.citizen.walk))
    }

    fn say(&mut self, text: String) -> Acted {
        // Bytes are compared, because what counts as a letter changes with the compiler's Unicode tables.
        let is_plain = !text.bytes().any(|byte| byte.is_ascii_control());
        require(is_plain && (1..=SPEECH_BYTES_MAX).contains(&text.len()), Failure::BadText)?;
        // Only the state at the end of a tick is ever shown, so a second saying joins the first.
        let text = match Speech::of(self.call.citizen, self.ledger).filter(|it| it.at == self.now())
        {
            Some(earlier) => [earlier.text, text].join("\n"),
            None => text,
        };
        require(text.len() <= SPOKEN_BYTES_MAX, Failure::TooMuchSaid)?;
        let number = journal_page(self.citizen.vaults, self.call.sequence);
        let journal = self.page(self.call.citizen, number, PageKind::Journal);
        self.write_own_page(number, journal);
        self.citizen.speech = Some(Speech { at: self.now(), text });
        Ok(Outcome::Said)
    }

    /// Returns how much of the good the vault holds afterwards.
    fn stash(
        &mut self,
        vault: u32,
        good: Good,
        amount: u64,
        is_deposit: bool,
    ) -> Result<u64, Failure> {
        require(vault < self.citizen.vaults.max(1), Failure::NoSuchVault)?;
        require(amount > 0, Failure::BadAmount)?;
        let empty = PageKind::Vault(Goods::default());
        let mut page = self.page(self.call.citizen, vault_page(vault), empty);
        let page_bytes = page.length();
        let PageKind::Vault(holds) = &mut page.kind else {
            return Err(Failure::NoSuchVault);
        };
        let bag = &mut self.citizen.bag;
        let (from, to) = if is_deposit { (bag, &mut *holds) } else { (&mut *holds, bag) };
        from.take(good, amount).ok_or(Failure::NotEnough)?;
        to.add(good, amount);
        let holds = holds[good];
        page.fit(page_bytes);
        self.write_own_page(vault_page(vault), page);
        Ok(holds)
    }

    pub fn now(&self) -> u32 {
        moment(self.tick)
    }

    /// Takes all of these different goods out of the world, or none.
    pub fn spend(&mut self, amounts: &[(Good, u64)]) -> Result<(), Failure> {
        require(self.citizen.bag.has_all(amounts), Failure::NotEnough)?;
        for &(good, amount) in amounts {
            self.citizen.lose(good, amount);
        }
        Ok(())
    }

    pub fn require_in_reach(&self, tile: Tile) -> Result<(), Failure> {
        let here = self.citizen.walk.position(self.tick);
        require(here.distance(tile) <= REACH, Failure::OutOfReach)
    }

    pub fn record(&self, id: u32) -> Option<Record> {
        Record::of_entity(&self.ledger.entity(id)?)
    }

    /// The page, or a blank one of this kind if it does not exist yet.
    pub fn page(&mut self, id: u32, number: u32, kind: PageKind) -> Page {
        let page = self.ledger.page(id, number).and_then(|bytes| Page::decode(&bytes));
        page.unwrap_or_else(|| Page::blank(kind, PAGE_BYTES_MIN))
    }

    pub fn write_page(&mut self, id: u32, number: u32, mut page: Page) {
        page.write(self.tick, self.call.verb);
        self.ledger.set_page(id, number, page.encode());
    }

    fn write_own_page(&mut self, number: u32, page: Page) {
        let id = self.call.citizen;
        make_first_pages(id, self.citizen, self.ledger);
        self.write_page(id, number, page);
    }
}
