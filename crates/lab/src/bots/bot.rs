//! One player: the real client, a sensible way to play, and a record of all that passes.

use std::{collections::VecDeque, net::IpAddr};

use bytes::Bytes;
use hollowmere_client::{Client, Command, Event, Fate, Follow, Health, Now, Seen, Trouble};
use hollowmere_protocol::{
    Action, EntityId, Epoch, Receipt, SightKey, Tick, WitnessId,
    account::{Account, AccountVerb},
    keys::SecretKey,
};
use hollowmere_rules::{
    Area, Outcome, PART_THING, Record as Entity, Sight, Verb,
    play::{self, Player, Wish},
};
use rand::{RngExt, rngs::Xoshiro256PlusPlus as Chance, seq::IteratorRandom};

use super::{
    Link, Order, Output, Plan, newcomer_url,
    plan::rank,
    purposes::Purposes,
    record::{Kind, Sent, Tag, View, What},
    society,
};
use crate::packets::Party;

pub const ACTIONS_PER_TICK_MAX: usize = 2;
/// About as many targets of one kind as an area holds.
pub const TARGETS: usize = 48;

/// The client knows a seat's newcomer as the gateway of this number plus the seat's.
const FIRST_NEWCOMER: usize = 1 << 16;

/// One place in the schedule.
#[derive(Clone, Copy, Debug)]
pub struct Due {
    pub phase: u32,
    pub at_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Honest,
    /// It stops reading once its actions have their fates.
    SlowReader,
    Spammer,
    /// It has no citizen, and follows an area.
    Spectator,
}

pub struct Bot {
    pub number: u32,
    pub citizen: EntityId,
    pub key: SecretKey,
    pub client: Client,
    pub address: IpAddr,
    pub role: Role,
    pub home: Area,
    pub in_crowd: bool,
    /// It logs off once its actions have their fates.
    pub is_leaving: bool,
    pub is_stalled: bool,
    /// A newcomer's join, until its first tick has come.
    pub join: Option<Due>,
    /// Actions that wait for its next tick, to be sent in step with it.
    pub held: Vec<Due>,
    pub next_sequence: u64,
    pub equivocated_in: Option<Tick>,
    /// When its timer is set for.
    pub wake_ms: u64,
    /// When each action without a fate was due, oldest first.
    waiting: VecDeque<(u64, u64)>,
    /// What was sent in its name behind the client's back, and has no fate yet.
    hostile: Vec<Action>,
    /// Those that a skipped tick may have applied, which its recall will show.
    hostile_skipped: Vec<Action>,
    /// The last tick whose receipts those were held against.
    followed: Tick,
    /// The tick in which it last acted, by the clock, and how often.
    acted: (Tick, usize),
    player: Option<Player>,
    /// After a stall its first ticks are old, which is nobody's fault but its own.
    is_behind: bool,
    witness: WitnessId,
    links: Vec<Link>,
    purposes: Purposes,
    /// The newest epoch whose newcomer the client was told of.
    epoch: Epoch,
}

/// What a troupe needs to know of a bot's news.
#[derive(Default)]
pub struct News {
    pub saw_tick: bool,
    pub certified: Option<Action>,
}

impl Bot {
    pub fn new(
        number: u32,
        citizen: EntityId,
        key: SecretKey,
        client: Client,
        home: Area,
        address: IpAddr,
    ) -> Self {
        Self {
            number,
            citizen,
            key,
            client,
            address,
            role: Role::Honest,
            home,
            in_crowd: false,
            is_leaving: false,
            is_stalled: false,
            join: None,
            held: Vec::new(),
            next_sequence: 0,
            equivocated_in: None,
            wake_ms: u64::MAX,
            waiting: VecDeque::new(),
            hostile: Vec::new(),
            hostile_skipped: Vec::new(),
            followed: Tick(0),
            acted: (Tick(0), 0),
            player: None,
            is_behind: false,
            witness: 0,
            links: Vec::new(),
            purposes: Purposes::default(),
            epoch: Epoch(0),
        }
    }

    pub fn witness(&self) -> WitnessId {
        self.witness
    }

    pub fn has_logged_on(&self) -> bool {
        self.player.is_some()
    }

    /// Whether it is logged in, and a citizen.
    pub fn is_ready(&self) -> bool {
        self.player.is_some() && !self.is_behind
    }

    /// Whether it may take one more honest action in this tick of the clock.
    pub fn has_room(&self, tick: Tick) -> bool {
        let acted = if self.acted.0 == tick { self.acted.1 } else { 0 };
        self.role == Role::Honest
            && self.is_ready()
            && !self.is_leaving
            && acted + self.held.len() < ACTIONS_PER_TICK_MAX
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.held.is_empty() && self.join.is_none()
    }

    pub fn waiting_since_ms(&self) -> Option<u64> {
        self.waiting.front().map(|&(_, due_ms)| due_ms)
    }

    pub fn choose(
        &mut self,
        plan: &Plan,
        kind: play::Kind,
        skew: f64,
        chance: &mut Chance,
    ) -> Verb {
        let (Some(player), Some(seen)) = (&mut self.player, self.client.seen()) else {
            return Verb::Travel { area: self.home };
        };
        let home = hollowmere_protocol::Area { x: self.home.x, y: self.home.y };
        let scene = seen.surroundings.as_ref().and_then(|around| around.scene(home));
        let body = |id| Sight::decode(scene?.get(SightKey::new(id, PART_THING))?);
        if kind == play::Kind::Social
            && let Some((other, _)) =
                society::members(seen).filter(|it| it.0 != self.citizen).choose(chance)
        {
            player.meet(other);
        }
        let (random, rank) = (chance.random(), rank(TARGETS, skew, chance) as u32);
        let wish = Wish { kind, home: self.home, tick: seen.tick().0, random, rank };
        player.choose(&plan.params, wish, body)
    }

    /// Through the client, which sees it through to its fate.
    pub fn act(
        &mut self,
        verb: &impl borsh::BorshSerialize,
        kind: Kind,
        due: Due,
        out: &mut Output,
    ) -> Option<Action> {
        let action = self
            .client
            .act(hollowmere_protocol::encode(verb).into(), Now::on_one_clock(out.now_ms))
            .ok()?;
        self.next_sequence = action.sequence + 1;
        self.waiting.push_back((action.sequence, due.at_ms));
        self.record_sent(&action, kind, due, self.witness, out);
        Some(action)
    }

    pub fn count_action(&mut self, tick: Tick) {
        self.acted = (tick, if self.acted.0 == tick { self.acted.1 + 1 } else { 1 });
    }

    /// Behind the client's back.
    pub fn sign(&self, sequence: u64, expiry: Tick, verb: &Verb) -> Action {
        let verb = Bytes::from(verb.encode());
        Action::sign(self.client.founding(), &self.key, self.citizen, sequence, expiry, verb)
    }

    /// The stream proves all of a citizen's receipts, so it gives the fate of an action that the client never saw.
    pub fn follow(&mut self, hostile: Action) {
        self.hostile.push(hostile);
    }

    fn tell_hostile_fates(&mut self, seen: &Seen, out: &mut Output) {
        let tick = seen.tick();
        if std::mem::replace(&mut self.followed, tick).next() != tick {
            self.hostile_skipped.append(&mut self.hostile);
        }
        self.hostile.retain(|action| {
            let id = Tag::of(&action.id());
            let what = match Fate::in_tick(action, tick, &seen.receipts) {
                // All of a spammer's receipts are noted, also those of skipped ticks.
                Some(Fate::Applied { .. }) if self.role == Role::Spammer => return false,
                Some(Fate::Applied { outcome, .. }) => What::Applied { action: id, tick, outcome },
                None if tick < action.expiry => return true,
                _ => What::Rejected { action: id, tick },
            };
            out.record(self.citizen, self.witness, what);
            false
        });
    }

    fn record_sent(&self, action: &Action, kind: Kind, due: Due, to: WitnessId, out: &mut Output) {
        let sent = Sent { in_crowd: self.in_crowd, ..sent(action, kind, due, out.now_ms) };
        out.record(self.citizen, to, What::Sent(sent));
    }

    /// Passes on all that the client has to say.
    pub fn pump(&mut self, out: &mut Output) -> News {
        let mut news = News::default();
        while let Some(event) = self.client.poll_event() {
            let what = match event {
                Event::Tick(seen) => {
                    news.saw_tick = true;
                    self.handle_tick(&seen, out);
                    continue;
                }
                Event::Settled { action, fate } => {
                    self.waiting.retain(|&(sequence, _)| sequence != action.sequence);
                    let id = Tag::of(&action.id());
                    match fate {
                        Fate::Applied { tick, outcome } => {
                            news.certified = Some(action);
                            What::Applied { action: id, tick, outcome }
                        }
                        rejected => What::Rejected { action: id, tick: rejected.tick() },
                    }
                }
                Event::Refused(refusal) => {
                    What::Refused { reason: format!("{:?}", refusal.reason) }
                }
                Event::Joined(gateway) => {
                    self.witness = (gateway % FIRST_NEWCOMER) as WitnessId;
                    What::Chose
                }
                Event::Left { gateway, trouble } => {
                    let what = match trouble {
                        Trouble::Lied(lie) => What::Caught { lie: lie.to_string() },
                        trouble => What::Left { trouble: format!("{trouble:?}") },
                    };
                    out.record(self.citizen, (gateway % FIRST_NEWCOMER) as WitnessId, what);
                    continue;
                }
                Event::Recalled { tick, receipts } => {
                    self.handle_receipts(tick, &receipts, out);
                    continue;
                }
                // The checker finds a skip by the ticks that were shown, whatever the client says.
                Event::Health(_) | Event::InLine(_) | Event::Skipped(_) => continue,
            };
            out.record(self.citizen, self.witness, what);
        }
        if self.client.seen().is_some()
            && let Some(due) = self.join.take()
        {
            let verb = AccountVerb::Join { name: format!("Newcomer {}", self.citizen) };
            self.join = self.act(&verb, Kind::Honest, due, out).is_none().then_some(due);
        }
        self.find_newcomers();
        self.pass_on_commands(out);
        if self.role == Role::SlowReader && self.is_ready() && self.is_idle() {
            (self.is_stalled, self.is_behind) = (true, true);
            out.record(self.citizen, self.witness, What::Stalled);
        }
        news
    }

    /// As [`hollowmere_client::Player`] does it: the leaver's address stays among those to try.
    fn find_newcomers(&mut self) {
        while let Some(next) = self.client.founding().committees.of(self.epoch.next()) {
            self.epoch = next.epoch();
            for newcomer in next.clone().newcomers() {
                let witness = if self.client.founding().committees.has_resized() {
                    let mut cards = self.client.founding().committees.cards();
                    cards.position(|card| *card == newcomer.card).expect("it is in the chain")
                } else {
                    usize::from(newcomer.seat)
                };
                self.client.add_gateway(FIRST_NEWCOMER + witness);
            }
        }
    }

    fn pass_on_commands(&mut self, out: &mut Output) {
        let own = |link: hollowmere_client::LinkId| Link { owner: self.number, number: link.0 };
        while let Some(command) = self.client.poll_command() {
            let purpose = match &command {
                Command::Connect { .. } => None,
                Command::Send { link, frame } => self.purposes.handle_sent(*link, frame),
                Command::Close { link } => self.purposes.handle_closed(*link),
            };
            if let Some(purpose) = purpose {
                out.record(self.citizen, self.witness, What::Used { purpose: purpose.to_owned() });
            }
            let order = match command {
                Command::Connect { link, gateway } => {
                    self.links.push(own(link));
                    self.purposes.handle_dialled(link, &self.client);
                    out.record(
                        self.citizen,
                        (gateway % FIRST_NEWCOMER) as WitnessId,
                        What::Dialled,
                    );
                    let witness = gateway % FIRST_NEWCOMER;
                    let url = newcomer_url(self.client.founding(), witness, u64::MAX);
                    let url = url.filter(|_| gateway >= FIRST_NEWCOMER);
                    let (address, from) = (self.address, Party::Citizen(self.citizen));
                    Order::Connect { link: own(link), witness, url, address, from }
                }
                Command::Send { link, frame } => Order::Send { link: own(link), frame },
                Command::Close { link } => {
                    self.links.retain(|&open| open != own(link));
                    Order::Close { link: own(link) }
                }
            };
            out.orders.push_back(order);
        }
    }

    fn handle_tick(&mut self, seen: &Seen, out: &mut Output) {
        let (tick, around) = (seen.tick(), seen.surroundings.as_ref());
        let saw = What::Saw {
            tick,
            state: Tag::of(&seen.state_hash),
            view: around.map(|around| View::new(around.centre, around.hashes())),
            bytes: seen.frame_bytes as u32,
            in_crowd: self.in_crowd,
        };
        out.record(self.citizen, self.witness, saw);
        self.is_behind &= !seen.is_complete(Follow::Citizen(self.citizen))
            || self.client.health() != Health::Live;
        self.tell_hostile_fates(seen, out);
        self.handle_receipts(tick, &seen.receipts, out);
        if self.player.is_none()
            && let Some((_, record)) = &seen.record
            && let Some(Entity::Citizen(citizen)) = Entity::decode(record)
        {
            self.player = Some(Player::new(&citizen));
            let account = Account::of_record(record);
            let key = account.as_ref().and_then(|account| account.live_key(&self.key.public()));
            self.next_sequence = key.map_or(0, |key| key.window.next());
        }
    }

    fn handle_receipts(&mut self, tick: Tick, receipts: &[Receipt], out: &mut Output) {
        for receipt in receipts {
            let skipped = self.hostile_skipped.extract_if(.., |it| it.id() == receipt.action);
            if skipped.count() > 0 || self.role == Role::Spammer {
                let (action, outcome) = (Tag::of(&receipt.action), receipt.outcome.clone());
                out.record(self.citizen, self.witness, What::Applied { action, tick, outcome });
            }
            if let Some(player) = &mut self.player
                && let Some(outcome) = Outcome::decode(&receipt.outcome)
            {
                player.handle_outcome(&outcome);
            }
        }
    }

    pub fn log_off(self, out: &mut Output) {
        out.orders.extend(self.links.into_iter().map(|link| Order::Close { link }));
        out.record(self.citizen, self.witness, What::LoggedOff);
    }
}

pub fn sent(action: &Action, kind: Kind, due: Due, now_ms: u64) -> Sent {
    Sent {
        kind,
        phase: due.phase,
        behind_ms: now_ms.saturating_sub(due.at_ms) as u32,
        in_crowd: false,
        action: Tag::of(&action.id()),
        sequence: action.sequence,
        expiry: action.expiry,
        verb: action.verb.clone(),
    }
}
