//! Which witness to listen to.
//!
//! A client has its *own* link, and for a short while a *rival*. From where it stands, a stale witness
//! and a halted world look alike, so it never gives up a link that answers until a rival does better.
//! A rival that is not clearly ahead is closed at once, and the next one is tried after a longer wait.

use crate::{Instant, Lie};
use bytes::Bytes;
use hollowmere_protocol::{
    Tick,
    api::{Goodbye, HEARTBEAT_MS},
};
use std::{collections::VecDeque, time::Duration};

/// A place in the caller's list of addresses.
pub type Gateway = usize;

/// Names one connection. Ids are never used again, so news of a closed one is simply ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// I/O for the caller to do. At most two links are open at a time.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// To be answered with `handle_connected` or `handle_closed`.
    Connect {
        link: LinkId,
        gateway: Gateway,
    },
    /// One binary frame, only ever on a connected link.
    Send {
        link: LinkId,
        frame: Bytes,
    },
    Close {
        link: LinkId,
    },
}

/// Why a client left a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("the connection was lost")]
    Closed,
    #[error("it fell silent")]
    Silent,
    #[error("another witness had newer ticks")]
    Stale,
    #[error("actions sent to it got no receipt")]
    Swallowing,
    #[error("it held back the surroundings")]
    Withholding,
    #[error("{0}")]
    Goodbye(Goodbye),
    #[error("it lied: {0}")]
    Lied(Lie),
}

const SILENCE: Duration = Duration::from_millis(HEARTBEAT_MS + 500);
/// Refused connections cost little, and a third of the witnesses may be down.
const FAILURES_WITHOUT_WAIT: u32 = 6;

/// Between rivals. Short at first, since the next few may be among a third that are cut off too.
const RESTS_MS: [u64; 9] = [300, 400, 500, 800, 1200, 2000, 3200, 5000, 8000];

/// How long to stay, after each in a row of moves from a slow witness. If the next is slow too, the fault is
/// probably the player's own line, and a move only throws away what is on its way through it.
const STAYS_MS: [u64; 3] = [2000, 6000, 16_000];
/// A stay ends after this long without a tick. With 5 s, players on a narrow line began to run again.
const HUNGER: Duration = Duration::from_secs(8);
/// A move after this long is the first in a row again.
const SETTLED: Duration = Duration::from_secs(30);

pub struct Link {
    pub id: LinkId,
    pub gateway: Gateway,
    /// The tick that it must send next, once that is known.
    pub next: Option<Tick>,
    /// When it was last heard; for a rival, when it was opened.
    heard: Instant,
}

pub struct Links {
    pub own: Option<Link>,
    pub rival: Option<Link>,
    pub commands: VecDeque<Command>,
    /// Set while the own link should be left for any rival that is not behind.
    pub suspicion: Option<Trouble>,
    order: Vec<Gateway>,
    liars: Vec<Gateway>,
    turn: usize,
    opened: u32,
    /// Links that failed, and rivals that had nothing newer, since the last timely tick.
    failures: u32,
    probes: usize,
    /// How long the own link took to answer its hello.
    greeting: Duration,
    /// No rival is opened before this.
    rest_until: Instant,
    /// The last move from a slow witness: its place in their row, and until when to stay.
    flight: Option<(usize, Instant)>,
    /// The last new tick, or move.
    fed_at: Instant,
    random: u64,
}

impl Links {
    pub fn new(order: Vec<Gateway>, seed: u64) -> Self {
        assert!(!order.is_empty(), "a client needs at least one gateway");
        Self {
            own: None,
            rival: None,
            commands: VecDeque::new(),
            suspicion: None,
            order,
            liars: Vec::new(),
            turn: 0,
            opened: 0,
            failures: 0,
            probes: 0,
            greeting: Duration::from_millis(500),
            rest_until: Instant::default(),
            flight: None,
            fed_at: Instant::default(),
            random: seed,
        }
    }

    pub fn gateway_count(&self) -> usize {
        self.order.len()
    }

    pub fn get(&mut self, id: LinkId) -> Option<&mut Link> {
        self.own.iter_mut().chain(&mut self.rival).find(|link| link.id == id)
    }

    pub fn is_rival(&self, id: LinkId) -> bool {
        self.rival.as_ref().is_some_and(|rival| rival.id == id)
    }

    pub fn handle_heard(&mut self, id: LinkId, now: Instant) {
        if let Some(own) = self.own.as_mut().filter(|own| own.id == id) {
            own.heard = now;
            self.suspicion.take_if(|trouble| *trouble == Trouble::Silent);
        }
    }

    pub fn handle_tick(&mut self, now: Instant) {
        self.fed_at = now;
    }

    /// A tick came on time, so all is well again.
    pub fn handle_timely(&mut self) {
        (self.failures, self.probes) = (0, 0);
        if self.suspicion.is_none() {
            self.rest_until = Instant::default();
            self.close_rival();
        }
    }

    /// Ticks come faster than the world makes them: another witness would be no help.
    pub fn handle_gaining(&mut self, now: Instant) {
        if self.suspicion.is_none() {
            self.rest_until = self.rest_until.max(now + Duration::from_millis(HEARTBEAT_MS));
        }
    }

    /// Returns its gateway if it was the own link, or a liar.
    pub fn fail(&mut self, id: LinkId, trouble: Trouble, now: Instant) -> Option<Gateway> {
        let own = self.own.take_if(|own| own.id == id);
        let was_own = own.is_some();
        let link = own.or_else(|| self.rival.take_if(|rival| rival.id == id))?;
        self.commands.push_back(Command::Close { link: id });
        let lied = matches!(trouble, Trouble::Lied(_));
        if lied && !self.liars.contains(&link.gateway) {
            self.liars.push(link.gateway);
        }
        if was_own {
            self.suspicion = None;
        }
        self.failures += 1;
        // With a link that still answers, there is less hurry.
        let doublings_max = if self.own.is_some() { 6 } else { 4 };
        self.rest_until = match self.failures.checked_sub(FAILURES_WITHOUT_WAIT) {
            Some(beyond) => now + self.about(125 << beyond.min(doublings_max)),
            None => now,
        };
        (was_own || lied).then_some(link.gateway)
    }

    /// How many ticks a rival must be ahead. One proves little at first: the own link's copy may be on its way.
    pub fn lead_wanted(&self) -> Tick {
        if self.probes < 3 { 2 } else { 1 }
    }

    /// The rival knows no more than the own link.
    pub fn dismiss_rival(&mut self, now: Instant) {
        self.close_rival();
        self.rest(now);
    }

    pub fn close_rival(&mut self) {
        self.commands.extend(self.rival.take().map(|rival| Command::Close { link: rival.id }));
    }

    /// Makes the rival the own link. Returns the gateway that was left, and why.
    pub fn promote(&mut self, now: Instant) -> Option<(Gateway, Trouble)> {
        self.greeting = self.rival.as_ref().map_or(Duration::ZERO, |rival| now - rival.heard);
        let rival = self.rival.take().map(|rival| Link { heard: now, ..rival });
        let trouble = self.suspicion.take().unwrap_or(Trouble::Stale);
        let left = std::mem::replace(&mut self.own, rival);
        self.fed_at = now;
        self.rest(now);
        let left = left?;
        if trouble != Trouble::Swallowing {
            let recent = self.flight.filter(|&(_, until)| now < until + SETTLED);
            let place = recent.map_or(0, |(place, _)| (place + 1).min(STAYS_MS.len() - 1));
            self.flight = Some((place, now + self.about(STAYS_MS[place])));
        }
        self.commands.push_back(Command::Close { link: left.id });
        Some((left.gateway, trouble))
    }

    /// `overdue_at` is when the next tick will have taken too long.
    pub fn handle_timeout(&mut self, overdue_at: Instant, now: Instant) {
        if self.own.as_ref().is_some_and(|own| now >= own.heard + SILENCE) {
            self.suspicion.get_or_insert(Trouble::Silent);
        }
        if let Some(rival) = self.rival.as_ref().filter(|rival| now >= self.deadline(rival)) {
            self.fail(rival.id, Trouble::Silent, now);
        }
        if self.rival.is_none() && now >= self.open_at(overdue_at) {
            self.open_rival(now);
        }
    }

    pub fn poll_timeout(&self, overdue_at: Instant) -> Instant {
        let rival_at = self.rival.as_ref().map_or(self.open_at(overdue_at), |r| self.deadline(r));
        match (&self.own, self.suspicion) {
            (Some(own), None) => rival_at.min(own.heard + SILENCE),
            _ => rival_at,
        }
    }

    fn open_at(&self, overdue_at: Instant) -> Instant {
        let stay_until =
            self.flight.map_or(Instant::default(), |(_, until)| until.min(self.fed_at + HUNGER));
        self.rest_until.max(match (&self.own, self.suspicion) {
            (Some(_), None) => stay_until.max(overdue_at),
            (Some(_), Some(Trouble::Silent)) => stay_until,
            _ => Instant::default(),
        })
    }

    fn deadline(&self, rival: &Link) -> Instant {
        let patience = (4 * self.greeting).clamp(Duration::from_secs(1), Duration::from_secs(3));
        rival.heard + patience + Duration::from_millis(50) * self.failures.min(12).pow(2)
    }

    fn open_rival(&mut self, now: Instant) {
        let own = self.own.as_ref().map(|own| own.gateway);
        let count = self.order.len();
        let turns = || self.turn..self.turn + count;
        let others = || turns().filter(|turn| Some(self.order[turn % count]) != own);
        // A liar comes last, and the own gateway only if there is no other: its link may have died unseen.
        let turn = others()
            .find(|turn| !self.liars.contains(&self.order[turn % count]))
            .or_else(|| others().next())
            .unwrap_or(self.turn);
        let gateway = self.order[turn % count];
        self.turn = (turn + 1) % count;
        self.opened += 1;
        let id = LinkId(self.opened);
        self.rival = Some(Link { id, gateway, next: None, heard: now });
        self.commands.push_back(Command::Connect { link: id, gateway });
    }

    fn rest(&mut self, now: Instant) {
        self.rest_until = now + self.about(RESTS_MS[self.probes]);
        self.probes = (self.probes + 1).min(RESTS_MS.len() - 1);
    }

    /// Within a quarter of `wait_ms`, so that the clients of one witness do not all move in step.
    fn about(&mut self, wait_ms: u64) -> Duration {
        Duration::from_millis(wait_ms - wait_ms / 4 + self.up_to(wait_ms / 2))
    }

    pub fn up_to(&mut self, most: u64) -> u64 {
        self.random = self.random.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(0x1234_5677);
        (self.random >> 33) % (most + 1)
    }
}
