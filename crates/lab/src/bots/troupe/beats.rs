//! Who acts when: each beat of the schedule finds a bot, or waits in the backlog for one.

use hollowmere_protocol::Tick;
use std::cmp::Reverse;

use hollowmere_rules::play;
use rand::RngExt;

use super::{Beat, Troupe};
use crate::bots::{
    bot::{Bot, Due, Role},
    plan,
    record::Kind,
};

/// While bots are logging on, actions wait for them until this long into a phase, with their clocks running.
const RAMP_PATIENCE_MS: u64 = 10_000;

impl Troupe {
    /// A seated bot that suits: by the skew if a few draws find one, or else the next that does.
    fn draw(&mut self, skew: f64, suits: impl Fn(&Bot) -> bool) -> Option<usize> {
        let count = self.seats.len();
        let anywhere = self.chance.random_range(0..count.max(1));
        let drawn = std::iter::repeat_with(|| plan::rank(count, skew, &mut self.chance)).take(16);
        drawn.chain(anywhere..count).chain(0..anywhere).find(|&seat| {
            let number = self.seats.get(seat).copied().flatten();
            number.and_then(|number| self.bots[number as usize].as_deref()).is_some_and(&suits)
        })
    }

    fn draw_bot(&mut self, skew: f64, suits: impl Fn(&Bot) -> bool) -> Option<u32> {
        self.draw(skew, suits).and_then(|seat| self.seats[seat])
    }

    pub(super) fn beat(&mut self, beat: Beat, due: Due) {
        let tick = self.plan.tick_at(self.out.now_ms);
        match beat {
            Beat::Honest => {
                if self.chance.random::<f64>() * 100.0 < self.settings.in_step_percent
                    && self.backlog.is_empty()
                    && let Some(number) =
                        self.draw_bot(self.settings.citizen_skew, |it| it.has_room(tick))
                {
                    self.bot(number).expect("it was just drawn").held.push(due);
                    // The loop is open: if no tick comes, it goes all the same.
                    let at_ms = due.at_ms + 2 * self.plan.tick_ms();
                    self.releases.push(Reverse((at_ms, number, due.at_ms)));
                } else {
                    self.backlog.push_back(due);
                    self.work_off_backlog();
                }
            }
            Beat::Churn => {
                if let Some(seat) = self.draw(0.0, |bot| bot.role != Role::Spammer) {
                    self.replace(seat);
                }
            }
            Beat::Hostile(Kind::Duplicate) => self.duplicates.push(due),
            Beat::Hostile(Kind::Replay) => self.attacker.replay(due, &mut self.out),
            Beat::Hostile(kind) => self.attack(kind, due, tick),
        }
    }

    fn attack(&mut self, kind: Kind, due: Due, tick: Tick) {
        let suits = |bot: &Bot| match kind {
            Kind::Spam => bot.role == Role::Spammer,
            // One more than an honest bot's two stays within the allowance.
            Kind::Equivocate | Kind::Recovery => {
                bot.has_room(tick + 1) && bot.equivocated_in != Some(tick)
            }
            _ => true,
        };
        let Some(number) = self.draw_bot(0.0, |bot| bot.is_ready() && suits(bot)) else { return };
        let bot = self.bots[number as usize].as_mut().expect("it was just drawn");
        match kind {
            Kind::Spam => self.attacker.spam(bot, &self.plan, due, &mut self.out),
            Kind::Equivocate => {
                bot.equivocated_in = Some(tick);
                self.attacker.equivocate(bot, due, &mut self.out);
                self.pump(number);
            }
            Kind::Recovery => {
                bot.equivocated_in = Some(tick);
                self.attacker.usurp(bot, due, &mut self.out);
                self.pump(number);
            }
            _ => self.attacker.spoil(bot, kind, due, &mut self.out),
        }
    }

    pub(super) fn work_off_backlog(&mut self) {
        let (now_ms, tick) = (self.out.now_ms, self.plan.tick_at(self.out.now_ms));
        while let Some(&due) = self.backlog.front().filter(|_| now_ms >= self.retry_ms) {
            let skew = self.plan.workload.phases[due.phase as usize].citizen_skew;
            let Some(number) = self.draw_bot(skew, |bot| bot.has_room(tick)) else {
                self.retry_ms = now_ms + 10;
                // Beyond that the schedule asks for more than two a tick of all, and goes unsent.
                let began_ms = self.plan.span(due.phase).map_or(0, |span| span.start);
                if now_ms > began_ms + RAMP_PATIENCE_MS || !self.is_logging_on() {
                    let stale = |due: &Due| due.at_ms + self.plan.tick_ms() < now_ms;
                    self.backlog.drain(..self.backlog.partition_point(stale));
                }
                return;
            };
            self.backlog.pop_front();
            self.act(number, due);
        }
    }

    fn is_logging_on(&self) -> bool {
        !self.logins.is_empty() || self.bots.iter().flatten().any(|bot| !bot.has_logged_on())
    }

    pub(super) fn release(&mut self, number: u32, held_ms: u64, at_ms: u64) {
        let tick = self.plan.tick_at(self.out.now_ms);
        let Some(bot) = self.bot(number) else { return };
        let Some(at) = bot.held.iter().position(|due| due.at_ms == held_ms) else { return };
        let due = Due { at_ms, ..bot.held.remove(at) };
        if bot.has_room(tick) {
            self.act(number, due);
        } else {
            self.pump(number);
            self.backlog.push_back(due);
        }
    }

    fn act(&mut self, number: u32, due: Due) {
        let phase = &self.plan.workload.phases[due.phase as usize];
        let (kind, target_skew) = (plan::kind(&phase.mix, &mut self.chance), phase.target_skew);
        if kind.is_none()
            && !self.vacant.is_empty()
            && let Some(seat) = self.draw(0.0, |bot| bot.role == Role::Honest && bot.is_ready())
            && let Some(citizen) = self.vacant.pop()
        {
            return self.log_on(seat, citizen, Some(due));
        }
        let bot = self.bots[number as usize].as_mut().expect("it has room");
        let kind = kind.unwrap_or(play::Kind::Move);
        let verb = bot.choose(&self.plan, kind, target_skew, &mut self.chance);
        bot.count_action(self.plan.tick_at(self.out.now_ms));
        let (action, witness) = (bot.act(&verb, Kind::Honest, due, &mut self.out), bot.witness());
        self.pump(number);
        let Some(action) = action else { return };
        for due in self.duplicates.drain(..) {
            self.attacker.duplicate(&action, witness, due, &mut self.out);
        }
    }
}
