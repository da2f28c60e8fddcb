//! Hostile submissions, and the connections that carry them.
//!
//! They have connections of their own, so that a gateway that punishes a sender harms no honest
//! bot. There are enough of them that a limit for each connection turns little away for free.

use std::sync::Arc;

use hollowmere_protocol::{
    Action, Founding, Tick, WitnessId,
    api::{self, Follow, Hello, Reply, Request},
    decode, encode,
};
use hollowmere_rules::{Verb, play};
use rand::{RngExt, rngs::Xoshiro256PlusPlus as Chance, seq::IndexedRandom};

use super::{
    Link, Order, Output, Plan, address,
    bot::{self, Bot, Due},
    newcomer_url,
    plan::Share,
    record::{Kind, What},
    society,
};
use crate::{packets::Party, workload::Hostile};

pub const SPAM_BURST: u64 = 64;
/// The owner of all hostile links.
pub const OWNER: u32 = u32::MAX;
const SUBMISSIONS_PER_LINK_AND_TICK: f64 = 8.0;
const LINKS_MAX: usize = 512;
const REDIAL_MS: u64 = 250;
const REPLAYS_KEPT: usize = 4096;

pub struct Attacker {
    /// The one at place `i` goes to the gateway at that place, modulo their number.
    pipes: Vec<Pipe>,
    founding: Arc<Founding>,
    gateways: Vec<usize>,
    share: Share,
    hello: Hello,
    redial_ms: u64,
    certified: Vec<Action>,
    chance: Chance,
}

struct Pipe {
    /// Its place, plus a multiple of the number of pipes that rises with each dial.
    number: u32,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Closed,
    Dialling,
    Open,
}

/// Each kind, with how many beats it takes for each honest action.
pub fn rates(hostile: &Hostile) -> [(Kind, f64); 7] {
    [
        (Kind::Duplicate, hostile.duplicate),
        (Kind::Replay, hostile.replay),
        (Kind::Equivocate, hostile.equivocate),
        (Kind::Forged, hostile.forged),
        (Kind::Malformed, hostile.malformed),
        (Kind::Expired, hostile.expired),
        (Kind::Spam, hostile.spam / SPAM_BURST as f64),
    ]
    .map(|(kind, percent)| (kind, percent / 100.0))
}

impl Attacker {
    pub fn new(plan: &Plan, share: Share, chance: Chance) -> Self {
        let per_s = plan.workload.phases.iter().map(|phase| {
            let size = |kind| if kind == Kind::Spam { SPAM_BURST as f64 } else { 1.0 };
            let parts = rates(&phase.hostile).map(|(kind, part)| part * size(kind));
            phase.actions_per_s * parts.iter().sum::<f64>() / f64::from(share.troupes)
        });
        let per_tick = per_s.fold(0.0, f64::max) * plan.tick_ms() as f64 / 1000.0;
        let wanted = ((per_tick / SUBMISSIONS_PER_LINK_AND_TICK).ceil() as usize).min(LINKS_MAX);
        let gateways = plan.workload.public_gateways(plan.founding.witnesses.len());
        let numbers = 0..wanted.next_multiple_of(gateways.len()) as u32;
        let world = plan.founding.id();
        Self {
            pipes: numbers.map(|number| Pipe { number, state: State::Closed }).collect(),
            founding: plan.founding.clone(),
            gateways,
            share,
            hello: Hello {
                version: api::VERSION,
                world,
                follow: Follow::Ticks,
                resume: None,
                skip_from: Tick::MAX,
            },
            redial_ms: if wanted == 0 { u64::MAX } else { 0 },
            certified: Vec::new(),
            chance,
        }
    }

    pub fn poll_timeout(&self) -> u64 {
        self.redial_ms
    }

    pub fn handle_timeout(&mut self, out: &mut Output) {
        if out.now_ms < self.redial_ms {
            return;
        }
        self.redial_ms = u64::MAX;
        let count = self.pipes.len() as u32;
        for (at, pipe) in self.pipes.iter_mut().enumerate() {
            if pipe.state == State::Closed {
                *pipe = Pipe { number: pipe.number + count, state: State::Dialling };
                let (link, witness) = (pipe.link(), self.gateways[at % self.gateways.len()]);
                let url = newcomer_url(&self.founding, witness, out.now_ms);
                let address = address::of_attacker(self.share, pipe.number);
                out.orders.push_back(Order::Connect {
                    link,
                    witness,
                    url,
                    address,
                    from: Party::Attacker,
                });
            }
        }
    }

    fn set(&mut self, link: Link, state: State) {
        let at = link.number as usize % self.pipes.len();
        if self.pipes[at].number == link.number {
            self.pipes[at].state = state;
        }
    }

    pub fn handle_opened(&mut self, link: Link, out: &mut Output) {
        self.set(link, State::Open);
        out.orders
            .push_back(Order::Send { link, frame: encode(&Request::Hello(self.hello)).into() });
    }

    pub fn handle_closed(&mut self, link: Link, out: &mut Output) {
        self.set(link, State::Closed);
        self.redial_ms = self.redial_ms.min(out.now_ms + REDIAL_MS);
    }

    pub fn handle_frame(&mut self, link: Link, frame: &[u8], out: &mut Output) {
        if let Ok(Reply::Refusal(refusal)) = decode(frame) {
            let witness = self.gateways[link.number as usize % self.gateways.len()] as WitnessId;
            out.record(0, witness, What::Refused { reason: format!("{:?}", refusal.reason) });
        }
    }

    /// Keeps a mix of fresh and old ones.
    pub fn remember(&mut self, certified: Action) {
        if self.pipes.is_empty() {
        } else if self.certified.len() < REPLAYS_KEPT {
            self.certified.push(certified);
        } else {
            self.certified[self.chance.random_range(0..REPLAYS_KEPT)] = certified;
        }
    }

    /// To two more witnesses, beside the one that the bot itself sent it to.
    pub fn duplicate(&mut self, action: &Action, own: WitnessId, due: Due, out: &mut Output) {
        let second = self.submit(action, Kind::Duplicate, due, &[own], out);
        self.submit(action, Kind::Duplicate, due, &[own, second.unwrap_or(own)], out);
    }

    pub fn replay(&mut self, due: Due, out: &mut Output) {
        if let Some(action) = self.certified.choose(&mut self.chance).cloned() {
            self.submit(&action, Kind::Replay, due, &[], out);
        }
    }

    /// One half goes through the bot's own client, which must then prove which half won.
    pub fn equivocate(&mut self, bot: &mut Bot, due: Due, out: &mut Output) {
        let (own, other) = (self.babble(), self.babble());
        if let Some(action) = bot.act(&own, Kind::Equivocate, due, out) {
            let rival = bot.sign(action.sequence, action.expiry, &other);
            self.submit_for(bot, rival, Kind::Rival, due, out);
        }
    }

    /// Under the bot's next number, so that an honest action suffers if this one gets anywhere.
    pub fn spoil(&mut self, bot: &mut Bot, kind: Kind, due: Due, out: &mut Output) {
        let seen = bot.client.seen().map_or(Tick(0), |seen| seen.tick());
        let expiry = match kind {
            Kind::Expired => seen.saturating_sub(self.chance.random_range(0..8)),
            _ => seen + Action::LIFE_TICKS / 2,
        };
        let mut action = bot.sign(bot.next_sequence, expiry, &self.babble());
        if kind != Kind::Expired {
            // In the scalar, where nothing short of the whole check shows it.
            action.signature.0[self.chance.random_range(32..62)] ^= 1;
        }
        self.submit_for(bot, action, kind, due, out);
    }

    pub fn spam(&mut self, bot: &mut Bot, plan: &Plan, due: Due, out: &mut Output) {
        let expiry = bot.client.seen().map_or(Tick(0), |seen| seen.tick()) + Action::LIFE_TICKS / 2;
        let is_social = plan.workload.phases[due.phase as usize].mix.social > 0.0;
        let victim =
            bot.client.seen().filter(|_| is_social).and_then(|it| society::members(it).next());
        for _ in 0..SPAM_BURST {
            let verb = match &victim {
                Some(victim) => society::abuse(victim, &mut self.chance),
                None => bot.choose(plan, play::Kind::Move, 0.0, &mut self.chance),
            };
            let action = bot.sign(bot.next_sequence, expiry, &verb);
            self.submit_for(bot, action, Kind::Spam, due, out);
            bot.next_sequence += 1;
        }
    }

    fn babble(&mut self) -> Verb {
        Verb::Say { text: format!("{:x}", self.chance.random::<u64>()) }
    }

    /// The bot whose name the action bears follows it to its fate. A rival avoids that bot's witness.
    fn submit_for(
        &mut self,
        bot: &mut Bot,
        action: Action,
        kind: Kind,
        due: Due,
        out: &mut Output,
    ) {
        let avoid = (kind == Kind::Rival).then(|| bot.witness());
        if self.submit(&action, kind, due, avoid.as_slice(), out).is_some() {
            bot.follow(action);
        }
    }

    /// Returns the witness that it went to, if any was to be had.
    fn submit(
        &mut self,
        action: &Action,
        kind: Kind,
        due: Due,
        avoid: &[WitnessId],
        out: &mut Output,
    ) -> Option<WitnessId> {
        let count = self.pipes.len();
        let first = self.chance.random_range(0..count.max(1));
        let witness = |at: usize| self.gateways[at % self.gateways.len()] as WitnessId;
        let mut places = (first..count).chain(0..first);
        let at = places
            .find(|&at| self.pipes[at].state == State::Open && !avoid.contains(&witness(at)))?;
        let witness = witness(at);
        let mut frame = encode(&Request::Submit(action.clone()));
        if kind == Kind::Malformed {
            self.damage(&mut frame);
        }
        out.orders.push_back(Order::Send { link: self.pipes[at].link(), frame: frame.into() });
        out.record(action.citizen, witness, What::Sent(bot::sent(action, kind, due, out.now_ms)));
        Some(witness)
    }

    fn damage(&mut self, frame: &mut Vec<u8>) {
        let at = self.chance.random_range(0..frame.len());
        match self.chance.random_range(0..4) {
            0 => frame.truncate(at),
            1 => frame.extend_from_within(at..),
            // A length of four billion, wherever it falls.
            2 => drop(frame.splice(at..at, [0xff; 4])),
            _ => self.chance.fill(&mut frame[..]),
        }
    }
}

impl Pipe {
    fn link(&self) -> Link {
        Link { owner: OWNER, number: self.number }
    }
}
