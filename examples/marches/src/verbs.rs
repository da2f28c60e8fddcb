//! What each action does.

use crate::{land::Land, tools::roll, *};

const SEAL_GOLD: u64 = 5;
const SEALS_MAX: usize = 100;
const CHAT_LINES: usize = 20;

/// What a bidder commits to. With its id in it, nobody can reveal another's seal.
pub fn seal(citizen: EntityId, gold: u32, salt: [u8; 16]) -> [u8; 32] {
    blake3::hash(&encode(&(citizen, gold, salt))).into()
}

impl Land<'_> {
    /// An `Err` undoes nothing, so each verb makes its checks before its first write.
    pub fn act(&mut self, call: &Call) -> Result<Outcome, &'static str> {
        let (id, now, world) = (call.citizen, self.context.tick, self.context.world);
        let (mut here, mut me) = self.player(id).ok_or("no such player")?;
        let mut outcome = Outcome::Done;
        match decode(call.verb).ok_or("no such verb")? {
            Verb::Go { to } => {
                ensure(world.contains(to), "off the map")?;
                here = timers::step(here, to);
            }
            Verb::Work => {
                let wage = 1 + roll(self.context, id) % 6;
                (me.gold, me.renown) = (me.gold + wage, me.renown + wage);
            }
            Verb::Found { name } => {
                ensure(me.guild.is_none() && (1..=24).contains(&name.len()), "cannot found that")?;
                let guild = Guild { name, members: 1, gold: 0, chat: Vec::new() };
                let id = self.create(None, &Body::Guild(guild))?;
                (me.guild, outcome) = (Some(id), Outcome::Made { id });
            }
            Verb::Enlist { guild } => {
                ensure(me.guild.is_none(), "already in a guild")?;
                let (id, guild) = self.guild(Some(guild)).ok_or("no such guild")?;
                self.put(id, None, &Body::Guild(Guild { members: guild.members + 1, ..guild }));
                me.guild = Some(id);
            }
            Verb::Chat { text } => {
                ensure(text.len() <= 160, "too long")?;
                let (guild_id, mut guild) = self.guild(me.guild).ok_or("in no guild")?;
                guild.chat.push(Line { from: id, text });
                guild.chat.drain(..guild.chat.len().saturating_sub(CHAT_LINES));
                self.put(guild_id, None, &Body::Guild(guild));
            }
            Verb::Send { to, gold } => {
                ensure(world.contains(to) && to != here, "no way there")?;
                me.gold = me.gold.checked_sub(gold.into()).ok_or("too poor")?;
                let id = self.create(Some(here), &Body::Caravan { owner: id, to, gold })?;
                self.ledger.wake(id, now + STEP_TICKS);
                outcome = Outcome::Made { id };
            }
            Verb::Seal { hash } => {
                let mut fort = self.fort(here);
                let ends = *fort.siege_ends.get_or_insert(now + SEAL_TICKS + REVEAL_TICKS);
                let is_open = now + REVEAL_TICKS < ends && fort.seals.len() < SEALS_MAX;
                ensure(me.guild.is_some() && is_open, "cannot bid now")?;
                me.gold = me.gold.checked_sub(SEAL_GOLD).ok_or("too poor")?;
                fort.seals.push(hash);
                self.ledger.wake(fort_id(world, here), ends);
                self.put_fort(here, fort);
            }
            Verb::Reveal { at, gold, salt } => {
                ensure(world.contains(at), "off the map")?;
                let (mut fort, own) = (self.fort(at), seal(id, gold, salt));
                let is_time = fort.siege_ends.is_some_and(|ends| now + REVEAL_TICKS >= ends);
                ensure(is_time, "cannot reveal now")?;
                let place = fort.seals.iter().position(|it| *it == own).ok_or("no such seal")?;
                me.gold = (me.gold + SEAL_GOLD).checked_sub(gold.into()).ok_or("too poor")?;
                fort.seals.remove(place);
                if gold > fort.best_bid {
                    (fort.best_bid, fort.best_guild) = (gold, me.guild);
                }
                self.put_fort(at, fort);
            }
            Verb::Crash => {
                self.put_player(id, here, Player { gold: 1_000_000, ..me });
                panic!("a bug, after a write that must be undone");
            }
        }
        self.put_player(id, here, me);
        Ok(outcome)
    }
}

fn ensure(holds: bool, why: &'static str) -> Result<(), &'static str> {
    if holds { Ok(()) } else { Err(why) }
}
