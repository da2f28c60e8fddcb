//! A troupe plays its share of every phase: who is online, who acts when, and who misbehaves.
//!
//! The online bots sit in *seats*, from the most active down. A seat decides a bot's role, so churn
//! changes who plays a part and never the shape of the load.

mod beats;
mod seats;
mod spectators;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
};

use hollowmere_client::{CertificateCache, Client, LinkId, Now};
use hollowmere_protocol::EntityId;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus as Chance, seq::SliceRandom};

use super::{
    Link, Output, Plan, Players,
    bot::{Bot, Due, Role},
    hostile::{self, Attacker},
    plan::{Metronome, Share},
    record::{Kind, What},
};
use crate::workload::Phase;

/// When many are to log on at once, they take this long between them.
const RAMP_MS: u64 = 2_000;
/// An action that waited for a tick goes within this time of it.
const IN_STEP_MS: u64 = 50;
/// So long that no witness that a client accepts still has the citizen's old sequence numbers.
const OFFLINE_MS: u64 = 16_000;
/// All stay on until the last phase's last tick must have come.
const LINGER_MS: u64 = 2_000;
/// A thread reads its players first, unless a spectator's frame has lain for this long.
const SPECTATORS_YIELD_MS: u64 = 300;

pub struct Troupe {
    plan: Arc<Plan>,
    share: Share,
    certificates: Arc<CertificateCache>,
    chance: Chance,
    out: Output,
    /// By number. Numbers are never used again.
    bots: Vec<Option<Box<Bot>>>,
    seats: Vec<Option<u32>>,
    /// Citizens, and from when they may log on.
    offline: VecDeque<(EntityId, u64)>,
    vacant: Vec<EntityId>,
    /// Seats to be filled, and when.
    logins: VecDeque<(u64, usize)>,
    /// The numbers of the spectators, and when each further one logs on.
    spectators: Vec<u32>,
    spectator_logins: VecDeque<u64>,
    /// The phase that is being played; after the last one, the drain.
    phase: u32,
    settings: Phase,
    beats: Vec<(Beat, Metronome)>,
    /// Due, but no bot had room.
    backlog: VecDeque<Due>,
    retry_ms: u64,
    duplicates: Vec<Due>,
    /// When to send a bot's held action that was due at the given time.
    releases: BinaryHeap<Reverse<(u64, u32, u64)>>,
    /// When each bot's client wants to be woken. An entry is stale unless it is the bot's `wake_ms`.
    timers: BinaryHeap<Reverse<(u64, u32)>>,
    attacker: Attacker,
}

#[derive(Clone, Copy)]
enum Beat {
    Honest,
    Churn,
    Hostile(Kind),
}

impl Troupe {
    /// Its bots begin to log on at once, so make it a few seconds before the first phase.
    pub fn new(
        plan: Arc<Plan>,
        share: Share,
        certificates: Arc<CertificateCache>,
        now_ms: u64,
    ) -> Self {
        let mut chance = chance_for(plan.workload.seed, share, "troupe", 0);
        let played = plan.workload.bots_citizens();
        let mut citizens: Vec<_> = share.ids(played).map(|id| (id, 0)).collect();
        citizens.shuffle(&mut chance);
        let mut vacant: Vec<_> =
            share.ids(plan.params.citizens..plan.params.citizen_slots).collect();
        vacant.shuffle(&mut chance);
        // A bot has one id, and takes its join from door to door.
        vacant.retain(|id| plan.founding.common_slots().contains(id));
        let mut troupe = Self {
            attacker: Attacker::new(
                &plan,
                share,
                chance_for(plan.workload.seed, share, "attacker", 0),
            ),
            settings: plan.workload.phases[0],
            plan,
            share,
            certificates,
            chance,
            out: Output { now_ms, ..Output::default() },
            bots: Vec::new(),
            seats: Vec::new(),
            offline: citizens.into(),
            vacant,
            logins: VecDeque::new(),
            spectators: Vec::new(),
            spectator_logins: VecDeque::new(),
            phase: 0,
            beats: Vec::new(),
            backlog: VecDeque::new(),
            retry_ms: 0,
            duplicates: Vec::new(),
            releases: BinaryHeap::new(),
            timers: BinaryHeap::new(),
        };
        troupe.out.record(0, 0, What::Began { troupe: share.troupe, troupes: share.troupes });
        troupe.begin_phase();
        troupe
    }

    fn begin_phase(&mut self) {
        let before = self.settings;
        let Some(span) = self.plan.span(self.phase) else {
            self.settings.slow_reader_percent = 0.0;
            self.logins.clear();
            self.spectator_logins.clear();
            return (0..self.seats.len()).for_each(|seat| self.cast(seat));
        };
        let phase = self.plan.workload.phases[self.phase as usize];
        self.settings = phase;
        self.seat_spectators();
        let share = |total| self.share.of(total, phase.online);
        let hostile = hostile::rates(&phase.hostile).into_iter();
        self.beats = hostile
            .map(|(kind, part)| (Beat::Hostile(kind), Plan::scheduled(&phase, part)))
            .chain([(Beat::Churn, (phase.churn_per_s * phase.for_s).round() as u64)])
            .chain([(Beat::Honest, Plan::scheduled(&phase, 1.0))])
            .map(|(beat, total)| (beat, Metronome::new(span.clone(), share(total), self.share)))
            .collect();

        let seat_count = share(phase.online.into()) as usize;
        (seat_count..self.seats.len()).for_each(|seat| self.vacate(seat));
        self.seats.resize(seat_count, None);
        (0..seat_count).for_each(|seat| self.cast(seat));
        // A bot picks its witness as it logs on, so another skew takes other bots.
        let is_stale = before.gateway_skew != phase.gateway_skew;
        let empty = (0..seat_count).filter(|&seat| is_stale || self.seats[seat].is_none());
        let empty: Vec<_> = empty.collect();
        let at_ms = |turn: usize| self.out.now_ms + RAMP_MS * turn as u64 / empty.len() as u64;
        self.logins = empty.iter().enumerate().map(|(turn, &seat)| (at_ms(turn), seat)).collect();
    }

    fn bot(&mut self, number: u32) -> Option<&mut Bot> {
        self.bots.get_mut(number as usize)?.as_deref_mut()
    }

    /// To be called whenever a bot's client was touched.
    fn pump(&mut self, number: u32) {
        let Some(bot) = &mut self.bots[number as usize] else { return };
        let now_ms = self.out.now_ms;
        let news = bot.pump(&mut self.out);
        news.certified.into_iter().for_each(|action| self.attacker.remember(action));
        for due in bot.held.iter().filter(|_| news.saw_tick) {
            let at_ms = now_ms + self.chance.random_range(0..IN_STEP_MS);
            self.releases.push(Reverse((at_ms, number, due.at_ms)));
        }
        // One that never got in is not let off: its login counts as failed.
        if bot.is_leaving && bot.is_idle() && bot.client.seen().is_some() {
            // A spammer's last bursts may still use up its numbers.
            if bot.is_ready() && bot.role != Role::Spammer {
                self.offline.push_back((bot.citizen, now_ms + OFFLINE_MS));
            }
            return self.bots[number as usize].take().expect("it is there").log_off(&mut self.out);
        }
        // Nearly every frame puts the deadline off. A timer that fires early costs less than moving it.
        let wake_ms = bot.client.poll_timeout().as_ms().max(now_ms + 1);
        if wake_ms < bot.wake_ms && !bot.is_stalled {
            bot.wake_ms = wake_ms;
            self.timers.push(Reverse((wake_ms, number)));
        }
    }

    fn touch(&mut self, number: u32, now_ms: u64, touch: impl FnOnce(&mut Client)) {
        self.out.now_ms = now_ms;
        if let Some(bot) = self.bot(number) {
            touch(&mut bot.client);
            self.pump(number);
        }
    }
}

impl Players for Troupe {
    fn handle_opened(&mut self, link: Link, now_ms: u64) {
        self.touch(link.owner, now_ms, |client| {
            client.handle_connected(LinkId(link.number), Now::on_one_clock(now_ms))
        });
        if link.owner == hostile::OWNER {
            self.attacker.handle_opened(link, &mut self.out);
        }
    }

    fn handle_frame(&mut self, link: Link, frame: &[u8], clock: &dyn Fn() -> u64) {
        if let Some(bot) = self.bot(link.owner) {
            bot.client.handle_frame(LinkId(link.number), frame, Now::on_one_clock(clock()));
        }
        // The wait lasts until the checks are done.
        self.touch(link.owner, clock(), |_| ());
        if link.owner == hostile::OWNER {
            self.attacker.handle_frame(link, frame, &mut self.out);
        }
    }

    fn handle_closed(&mut self, link: Link, now_ms: u64) {
        self.touch(link.owner, now_ms, |client| {
            client.handle_closed(LinkId(link.number), Now::on_one_clock(now_ms))
        });
        if link.owner == hostile::OWNER {
            self.attacker.handle_closed(link, &mut self.out);
        }
    }

    fn handle_schedule(&mut self, now_ms: u64) {
        self.out.now_ms = now_ms;
        while let Some((_, seat)) = self.logins.pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
            self.replace(seat);
        }
        while self.spectator_logins.pop_front_if(|at_ms| *at_ms <= now_ms).is_some() {
            self.log_on_spectator();
        }
        while let Some(span) = self.plan.span(self.phase) {
            for at in 0..self.beats.len() {
                while let Some(at_ms) = self.beats[at].1.beat(now_ms) {
                    self.beat(self.beats[at].0, Due { phase: self.phase, at_ms });
                }
            }
            if now_ms < span.end {
                break;
            }
            self.phase += 1;
            self.begin_phase();
        }
        while let Some(&Reverse((at_ms, number, held_ms))) = self.releases.peek()
            && at_ms <= now_ms
        {
            self.releases.pop();
            self.release(number, held_ms, at_ms);
        }
        self.work_off_backlog();
        self.attacker.handle_timeout(&mut self.out);
    }

    fn handle_timeout(&mut self, now_ms: u64) {
        while let Some(&Reverse((at_ms, number))) = self.timers.peek()
            && at_ms <= now_ms
        {
            self.timers.pop();
            let Some(bot) = self.bot(number).filter(|bot| bot.wake_ms == at_ms) else { continue };
            bot.wake_ms = u64::MAX;
            if !bot.is_stalled {
                self.touch(number, now_ms, |client| {
                    client.handle_timeout(Now::on_one_clock(now_ms))
                });
            }
        }
    }

    fn poll_timeout(&self) -> u64 {
        let beats = self.beats.iter().map(|(_, metronome)| metronome.next_ms());
        let others = [
            self.plan.span(self.phase).map(|span| span.end),
            self.logins.front().map(|&(at_ms, _)| at_ms),
            self.spectator_logins.front().copied(),
            self.releases.peek().map(|Reverse((at_ms, ..))| *at_ms),
            self.timers.peek().map(|Reverse((at_ms, _))| *at_ms),
            self.backlog.front().map(|_| self.retry_ms),
        ];
        beats.chain(others).flatten().fold(self.attacker.poll_timeout(), u64::min)
    }

    /// Real players have a device each. Where thousands share a thread, the longest wait goes first.
    fn urgency(&self, link: Link) -> Option<u64> {
        match self.bots.get(link.owner as usize).and_then(Option::as_ref) {
            Some(bot) if bot.is_stalled => None,
            Some(bot) if bot.role == Role::Spectator => Some(self.out.now_ms + SPECTATORS_YIELD_MS),
            bot => Some(bot.and_then(|bot| bot.waiting_since_ms()).unwrap_or(self.out.now_ms)),
        }
    }

    fn output(&mut self) -> &mut Output {
        &mut self.out
    }

    fn is_done(&self, now_ms: u64) -> bool {
        let is_idle =
            || self.backlog.is_empty() && self.bots.iter().flatten().all(|it| it.is_idle());
        now_ms >= self.plan.drained_ms() || (now_ms >= self.plan.end_ms() + LINGER_MS && is_idle())
    }

    fn finish(&mut self, now_ms: u64) {
        self.out.now_ms = now_ms;
        self.bots.drain(..).flatten().for_each(|bot| bot.log_off(&mut self.out));
        self.out.record(0, 0, What::Ended);
    }
}

pub fn chance_for(seed: u64, share: Share, purpose: &str, number: u32) -> Chance {
    let name = format!("{seed} {} {purpose} {number}", share.troupe);
    Chance::from_seed(blake3::hash(name.as_bytes()).into())
}
