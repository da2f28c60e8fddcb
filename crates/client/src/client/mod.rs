//! The client, with no socket, clock or thread. It verifies what witnesses send, and does what the
//! [policy](crate::policy) says.

mod fates;
mod frames;
mod health;
mod inquiry;
mod named;
mod signing;

pub(crate) use signing::is_join;
pub use signing::{ActError, LIFE_TICKS_DEFAULT, LIFE_TICKS_MAX, Unsent, usual_life_ticks};

use crate::{
    Command, Config, Event, Gateway, Health, Instant, LinkId, Now, Seen, Trouble,
    gaps::{Gaps, Number},
    policy::{ActionNumber, Input, NEVER, Output, Policy, Settings, Why},
    present::Present,
};
use bytes::Bytes;
use hollowmere_protocol::{
    Action, ActionId, Founding, Tick, WitnessId,
    api::{Follow, Goodbye, Request, Wait},
    encode,
    named::Name,
    packed::Packing,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

/// One connection.
struct Wire {
    id: LinkId,
    packing: Packing,
    gateway: Gateway,
    /// What its hello said. `None` if it has said none.
    skip_from: Option<Tick>,
    has_answered: bool,
    /// Whether it may still refuse an inquiry, or a request for a proof that the world is full.
    has_inquired: bool,
    owes_fullness: bool,
    asked: inquiry::Asked,
    /// By its last status.
    newest: Tick,
    /// Whether it was asked for the citizen's record, and has sent none since.
    owes_record: bool,
    /// So many more actions are followed by a [`Request::Filler`].
    fillers_owed: u8,
    /// The tick that it must send next, once that is known.
    next: Option<Tick>,
    /// The tick with which it began, and when, if the gateway chose that one.
    first: Option<(Tick, Now)>,
    /// The number of the open ping.
    ping: Option<u64>,
    /// `None` until it has been sent a list of names.
    naming: Option<Box<named::Naming>>,
}

/// An action that has no fate yet.
struct Pending {
    number: ActionNumber,
    id: ActionId,
    action: Action,
    give_up_at: Instant,
    /// Up to this tick, any receipt of its number that the stream has not shown is sought.
    looked_through: Tick,
}

/// To drive it: feed it with the `handle_*` calls and [`Self::act`]. After each, drain
/// [`Self::poll_command`] and [`Self::poll_event`], and call [`Self::handle_timeout`] by the time that
/// [`Self::poll_timeout`] names. Hand over waiting frames before a timeout, or a busy caller takes its
/// own delay for the witness's silence.
pub struct Client {
    founding: Arc<Founding>,
    config: Config,
    policy: Policy,
    wires: Vec<Wire>,
    commands: VecDeque<Command>,
    pending: Vec<Pending>,
    signed: ActionNumber,
    gaps: Gaps,
    /// The same for ticks that the stream has not come to, and the record that showed what is sought there.
    ahead: Gaps,
    standing: Option<(Tick, Bytes)>,
    inquiry: inquiry::Inquiry,
    /// The numbers of the receipts that came without the record, in ticks from history.
    unrecorded: Vec<Number>,
    events: VecDeque<Event>,
    seen: Option<Arc<Seen>>,
    seen_at: Instant,
    /// The last reading of the clocks, by which the next boundary is turned into a deadline.
    now: Now,
    /// The least age at which a tick has come since the last that was fresh.
    age_least: Duration,
    /// The last tick was clearly younger than all of them. Being younger than the one before is not enough: a
    /// witness could send ticks in pairs, and fall behind for ever.
    is_gaining: bool,
    health: Health,
    next_sequence: u64,
    /// Whether the key had signed no number from `next_sequence` on, when that was set.
    knows_sequence: bool,
    /// See [`Self::expire_by`].
    expiry_max: Tick,
    /// First ticks that were turned down as old: how many, and the newest of them.
    doubts: (usize, Tick),
    /// When a witness last said that it is not ready.
    turned_away_at: Option<Instant>,
    /// The ticks that were turned down for lack of surroundings, since the last complete one.
    withheld: u32,
    /// The link that was asked for the newest tick, only to tell the time by.
    timekeeper: Option<LinkId>,
    /// That tick's boundary in Unix milliseconds, and when it came. No tick is certified before its boundary.
    told_time: Option<(u64, Instant)>,
    present: Present,
    /// The gateways that have said, since the last tick, that they have no newer one.
    stalled: BTreeSet<Gateway>,
    /// A tick that the world had reached by that instant, as a proof of the present showed.
    reached: Option<(Tick, Instant)>,
    /// The gateway that has last said to wait, until the driver takes it.
    pub(crate) put_in_line_by: Option<Gateway>,
    /// See [`Self::take_over_place`].
    earlier: Option<Tick>,
    /// What full gateways last said.
    places: BTreeMap<Gateway, Wait>,
    names: Vec<Name>,
}

impl Client {
    pub fn new(founding: Arc<Founding>, mut config: Config, now: Now) -> Self {
        assert!(!config.gateways.is_empty(), "a client needs at least one gateway");
        let settings = Settings {
            tick_ms: founding.tick_ms.into(),
            gateways: std::mem::take(&mut config.gateways),
            finds_nearest: config.finds_nearest,
            // Fibonacci hashing spreads even consecutive seeds evenly.
            luck: (((config.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * 1000) >> 32) as i64,
            after: config.after.map_or(-1, |tick| small(tick.0)),
        };
        config.every_tick |= config.after.is_some();
        let mut client = Self {
            founding,
            config,
            policy: Policy::new(settings, small(now.instant.as_ms())),
            wires: Vec::with_capacity(2),
            commands: VecDeque::new(),
            pending: Vec::new(),
            signed: 0,
            gaps: Gaps::default(),
            ahead: Gaps::default(),
            standing: None,
            inquiry: inquiry::Inquiry::default(),
            unrecorded: Vec::new(),
            events: VecDeque::new(),
            seen: None,
            seen_at: now.instant,
            now,
            age_least: Duration::MAX,
            is_gaining: false,
            health: Health::Connecting,
            next_sequence: 0,
            knows_sequence: false,
            expiry_max: Tick::MAX,
            doubts: (0, Tick(0)),
            turned_away_at: None,
            withheld: 0,
            timekeeper: None,
            told_time: None,
            present: Present::ByClock,
            stalled: BTreeSet::new(),
            reached: None,
            put_in_line_by: None,
            earlier: None,
            places: BTreeMap::new(),
            names: Vec::new(),
        };
        if !client.follow().is_in(&client.founding.world) {
            client.end(Health::NotInWorld);
        }
        client.handle_timeout(now);
        client
    }

    pub fn founding(&self) -> &Arc<Founding> {
        &self.founding
    }

    pub fn follow(&self) -> Follow {
        self.config.follow
    }

    /// The newest verified tick.
    pub fn seen(&self) -> Option<&Arc<Seen>> {
        self.seen.as_ref()
    }

    /// The citizen's record and its tick, if that is later than [`Self::seen`]. A client that is far behind or stands in
    /// line learns its fates from such records, before their ticks.
    pub fn record_ahead(&self) -> Option<&(Tick, Bytes)> {
        self.standing.as_ref().filter(|(tick, _)| Some(*tick) > self.last_tick())
    }

    pub fn health(&self) -> Health {
        self.health
    }

    pub fn gateway(&self) -> Option<Gateway> {
        self.policy.own().map(|(_, gateway)| gateway)
    }

    /// While the world is full: the client's best place in line, by a witness's word.
    pub fn place_in_line(&self) -> Option<Wait> {
        self.places.get(&self.policy.best_line()?).copied()
    }

    /// From a client that had waited for it, and has seen this tick. This one resumes, and so need not wait again.
    pub(crate) fn take_over_place(&mut self, earlier: Tick) {
        self.earlier = Some(earlier);
    }

    /// Whether the witness has lately said that the world is too busy for an action. If it proves that, the client sends
    /// only the newest actions, and older ones may expire unsent. Each still gets its fate.
    pub fn is_busy(&self) -> bool {
        self.policy.is_busy(small(self.now.instant.as_ms()))
    }

    /// How many actions have no fate yet.
    pub fn waiting(&self) -> usize {
        self.pending.len()
    }

    /// One more gateway to try, or a new witness in a known gateway's place.
    pub fn add_gateway(&mut self, gateway: Gateway) {
        self.tell(Input::Add { gateway }, self.now);
    }

    /// A stream that trails a full link brings the citizen's record only after this call, and then once. If the stream
    /// ends first, it comes as [`Self::record_ahead`], with no event.
    pub fn ask_for_record(&mut self) {
        let is_behind = self.seen.as_ref().is_some_and(|seen| seen.is_record_behind);
        self.inquiry.wants_record = is_behind && self.record_ahead().is_none();
        if let Some((own, _)) = self.policy.own()
            && self.wire(own).is_some_and(|wire| !std::mem::replace(&mut wire.owes_record, true))
        {
            self.request(own, &Request::Record);
        }
    }

    /// Sends any bytes to the own witness, once, and keeps no track of them. False if there is none.
    pub fn send_untracked(&mut self, frame: Bytes) -> bool {
        let own = self.policy.own().filter(|_| !self.has_ended());
        self.commands.extend(own.map(|(link, _)| Command::Send { link, frame }));
        own.is_some()
    }

    pub fn poll_command(&mut self) -> Option<Command> {
        self.commands.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn poll_timeout(&self) -> Instant {
        if self.has_ended() {
            return Instant::MAX;
        }
        let wake_at = self.policy.wake_at(small(self.now.instant.as_ms()));
        let wake_at = Instant::from_ms(wake_at.max(0) as u64);
        self.health_changes_at().min(self.inquiry_due_at()).min(wake_at)
    }

    /// Harmless if it comes early.
    pub fn handle_timeout(&mut self, now: Now) {
        let age = self.seen.as_ref().map_or(Duration::ZERO, |seen| self.age(seen.tick(), now));
        self.tell(Input::Timeout { age_ms: small(age.as_millis() as u64) }, now);
        self.take_stock(now);
    }

    /// Takes the seat that a new connection names in its header, so that a witness and its relays count as one.
    pub fn handle_seat(&mut self, link: LinkId, seat: Option<WitnessId>) {
        if let Some(gateway) = self.wire(link).map(|wire| wire.gateway) {
            self.policy.handle_seat(gateway, seat);
        }
    }

    pub fn handle_connected(&mut self, link: LinkId, now: Now) {
        match self.inquiry.is_side(link) {
            true => self.handle_side_connected(link),
            false => self.tell(Input::Opened { link }, now),
        }
    }

    /// The connection ended, or could not be made.
    pub fn handle_closed(&mut self, link: LinkId, now: Now) {
        match self.inquiry.is_side(link) {
            true => self.close_side(true),
            false => self.give_up(link, Trouble::Closed, now),
        }
        self.take_stock(now);
    }

    fn take_stock(&mut self, now: Now) {
        if !self.has_ended() {
            self.now = now;
            self.ask_about_fates(now);
            self.find_health(now);
        }
    }

    fn wire(&mut self, id: LinkId) -> Option<&mut Wire> {
        self.wires.iter_mut().find(|wire| wire.id == id)
    }

    fn is_own(&self, link: LinkId) -> bool {
        self.policy.own().is_some_and(|(own, _)| own == link)
    }

    fn give_up(&mut self, link: LinkId, trouble: Trouble, now: Now) {
        let Some(gateway) = self.wire(link).map(|wire| wire.gateway) else { return };
        let has_lied = matches!(trouble, Trouble::Lied(_));
        if has_lied || self.is_own(link) {
            self.events.push_back(Event::Left { gateway, trouble });
        }
        match trouble {
            Trouble::Goodbye(Goodbye::NotReady) => self.tell(Input::NotReady { link }, now),
            _ => self.tell(Input::Lost { link, has_lied }, now),
        }
    }

    /// Gives the policy an input, and carries out what follows.
    fn tell(&mut self, input: Input, now: Now) {
        if self.has_ended() {
            return;
        }
        self.policy.handle(input, small(now.instant.as_ms()));
        while let Some(output) = self.policy.poll_output() {
            self.carry_out(output);
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Dial { link: id, gateway } => {
                let (skip_from, next, ping) = (None, None, None);
                self.wires.push(Wire {
                    id,
                    packing: Packing::default(),
                    gateway,
                    skip_from,
                    has_answered: false,
                    has_inquired: false,
                    owes_fullness: false,
                    asked: inquiry::Asked::default(),
                    newest: Tick(0),
                    owes_record: false,
                    fillers_owed: 0,
                    next,
                    first: None,
                    ping,
                    naming: None,
                });
                self.commands.push_back(Command::Connect { link: id, gateway });
            }
            Output::Hello { link, spare_ticks } => self.say_hello(link, spare_ticks),
            Output::Ping { link } => {
                // Not from the client's seed, which a witness could guess, and then answer ahead of time.
                let number = rand::random();
                self.wire(link).expect("the link is open").ping = Some(number);
                self.request(link, &Request::Ping(number));
            }
            Output::Submit { link, action } => {
                let pending = self.pending.iter().find(|pending| pending.number == action);
                let action = pending.expect("a settled action is not sent").action.clone();
                self.request(link, &Request::Submit(action));
                if let Some(wire) = self.wire(link).filter(|wire| wire.fillers_owed > 0) {
                    wire.fillers_owed -= 1;
                    self.request(link, &Request::Filler);
                }
            }
            Output::AskFull { link, after } => {
                let wire = self.wire(link).expect("the link is open");
                (wire.has_inquired, wire.owes_fullness) = (true, true);
                self.request(link, &Request::Full { after: Tick(after as u64) });
            }
            Output::Close { link } => {
                self.wires.retain(|wire| wire.id != link);
                self.commands.push_back(Command::Close { link });
            }
            Output::Joined { gateway } => {
                self.inquiry.handle_joined();
                self.places.clear();
                self.events.push_back(Event::Joined(gateway));
            }
            Output::Left { gateway, why } => {
                let trouble = match why {
                    // `give_up` has reported it, with its reason.
                    Why::Lost => return,
                    Why::Silent => Trouble::Silent,
                    Why::Stale => Trouble::Stale,
                    Why::Far => Trouble::Far,
                    Why::Crowded => Trouble::Crowded,
                    Why::Swallowing => Trouble::Swallowing,
                };
                self.events.push_back(Event::Left { gateway, trouble });
            }
        }
    }

    fn request(&mut self, link: LinkId, request: &Request) {
        self.commands.push_back(Command::Send { link, frame: encode(request).into() });
    }

    fn has_ended(&self) -> bool {
        self.health.check().is_err()
    }

    pub(crate) fn end(&mut self, health: Health) {
        self.commands.extend(self.wires.drain(..).map(|wire| Command::Close { link: wire.id }));
        self.close_side(false);
        self.health = health;
        self.events.push_back(Event::Health(self.health));
    }

    fn last_tick(&self) -> Option<Tick> {
        self.seen.as_ref().map(|seen| seen.tick()).or(self.config.after)
    }

    fn tick_at(&self, now: Now) -> Tick {
        self.founding.tick_at_ms(now.wall.0)
    }

    fn age(&self, tick: Tick, now: Now) -> Duration {
        Duration::from_millis(now.wall.0.saturating_sub(self.founding.boundary_ms(tick)))
    }
}

/// As the policy takes it. No true tick or time is cut short by this.
fn small(number: u64) -> i64 {
    number.min(NEVER as u64) as i64
}
