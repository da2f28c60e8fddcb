//! When a connection is opened.
//!
//! While the own witness talks, all reasons share one budget: a few free tries, and then a pause of 24 to 48 s, which
//! doubles once. The less a trouble looks like an overload, the more tries are free for it. So an overload brings few
//! connections, and cannot use up those that a run of censors needs.
//!
//! Whatever the reason, no link that asks for ticks is opened faster than the *pace*: a few at once, the next after 1.1 s,
//! and then one in 2.2 s. How a try failed does not matter, so no answer of a gateway can hasten the next.

use super::*;

/// A client that falls this much further behind asks another witness, however long it was to rest.
const SLIDE_MS: Ms = 5400;
/// The same if ticks have been timely since it last asked. With a quorum, none takes longer.
const FIRST_SLIDE_MS: Ms = 2000;
/// A rival that brings nothing is kept for ever longer, up to this. In a halt it costs only heartbeats.
const HOLD_MS_MAX: Ms = 12_000;
/// A busy moment delays one answer, so the own link gets this many pings before it counts as far.
const PINGS_MIN: i64 = 2;
const MOVES_KEPT: i64 = 3;
/// The pace's free tries for a tick that is overdue at a witness that talks. That is most often so everywhere.
const OVERDUE_FREE: i64 = 1;
/// The budget's free tries for a search after a departure. Departures come in herds.
const SEARCH_FREE: i64 = 1;

impl Links {
    /// Does all that is due.
    pub fn steer(&mut self, sender: &Sender, now: Ms) {
        self.judge(now);
        if now >= self.dial_at() {
            return self.open(now);
        }
        let role = if now >= self.next_scout_at() {
            (self.scouts_due, self.scout_at) = (self.scouts_due - 1, now + TRIAL_MS_MAX);
            Role::Scout
        } else if self.couriers_due > 0
            && self.has_room()
            && now >= self.budget.ready_at(self.couriers_free())
        {
            (self.couriers_due, self.has_sent_courier) = (self.couriers_due - 1, true);
            self.budget.spend(self.couriers_free(), now);
            // A join for one door's own slot has put that door first.
            if let Some(first) = self.first_door.take_if(|_| sender.has_redirected()) {
                self.choice.bring_forward(first);
            }
            Role::Courier
        } else {
            return;
        };
        let gateway = self.choice.next(self.own().map(|own| own.gateway));
        self.dial(gateway, role, self.trial_ms(), now);
    }

    /// A witness that lets nothing through is no honest one in an overload, and a third of the others may be like it.
    fn free_for(&self, blame: Option<Blame>) -> i64 {
        let escapes = (self.choice.count() / 3 + 1).clamp(4, FREE_TRIES_MAX);
        DOUBTS_FREE + if blame > Some(Blame::Slow) { escapes } else { 0 }
    }

    /// Couriers that go before a witness is proved to ignore actions must leave tries for moves.
    pub(super) fn early_couriers_free(&self) -> i64 {
        self.free_for(Some(Blame::Swallowing)) - MOVES_KEPT
    }

    /// A courier costs a gateway no stream, so it may go on where rivals have stopped, past every possible cheat.
    fn couriers_free(&self) -> i64 {
        DOUBTS_FREE + (self.choice.count() / 3 + 1).max(4) + 2
    }

    /// Leavers' addresses stay among those to try, so each newcomer brings one more free try.
    pub(super) fn pace_free(&self) -> i64 {
        self.choice.count().clamp(4, FREE_TRIES_MAX)
    }

    fn has_room(&self) -> bool {
        self.own().is_some() && self.second.is_none() && self.choice.count() > 1
    }

    fn next_scout_at(&self) -> Ms {
        if self.scouts_due > 0 && self.has_room() { self.scout_at } else { NEVER }
    }

    pub fn wake_at(&self, now: Ms) -> Ms {
        let verdict_at = self.second.as_ref().map(Link::verdict_at).filter(|&at| at > now);
        verdict_at.unwrap_or(NEVER).min(self.dial_at()).min(self.next_scout_at())
    }

    /// When trouble calls for the next connection.
    fn dial_at(&self) -> Ms {
        let held_until = self.rival().map_or(LONG_AGO, |rival| self.held_until(rival));
        let wanted_at = match (self.own(), self.line.due_at()) {
            _ if self.choice.count() == 0 => NEVER,
            (_, Some(due_at)) => {
                let free_at = held_until.max(self.unanswered_at());
                return due_at.max(free_at).min(self.line.urgent_at());
            }
            (None, _) => self.unanswered_at(),
            (Some(own), _) => self.doubt_at(own).min(self.blame_at()),
        };
        let paced_at = self.pace.ready_at(self.pace_free()).max(self.patient_until());
        wanted_at.max(held_until).max(paced_at)
    }

    /// Whether a rival has already been tried for the tick that is overdue.
    fn has_asked_another(&self) -> bool {
        self.own().is_some() && self.tries > 0 && self.blame.is_none()
    }

    fn patient_until(&self) -> Ms {
        let ready_at = self.pace.ready_at(OVERDUE_FREE).min(self.unanswered_at());
        if self.has_asked_another() { ready_at } else { LONG_AGO }
    }

    fn unanswered_at(&self) -> Ms {
        self.own.as_ref().map_or(LONG_AGO, |own| own.heard_at + SILENCE_MS)
    }

    /// A witness that asks its players to leave is often the one whose refusals have used their budgets up.
    fn may_doubt_at(&self) -> Ms {
        let has_pass = self.own().is_some_and(|own| own.passes > Some(0));
        if has_pass { LONG_AGO } else { self.budget.ready_at(DOUBTS_FREE) }
    }

    fn doubt_at(&self, own: &Link) -> Ms {
        // One late tick must not bring every player at once, and the less late, the more common it is.
        // But no witness may keep all ticks just short of that.
        let spread_ms = (900 * self.luck).isqrt() >> (self.late_ticks / 2).min(10);
        let overdue_at = (self.due_at + TIMELY_MS + spread_ms).max(self.grace_until);
        // Refusals use the budget up too, and say nothing of how late another witness is.
        let was_timely = self.timely_ticks >= MEMORY_TICKS;
        let slide_ms =
            if was_timely { FIRST_SLIDE_MS + spread_ms } else { self.late_ms_least + SLIDE_MS };
        let rested_at = match self.tries {
            0 => self.may_doubt_at().min(self.due_at + slide_ms),
            _ => LONG_AGO,
        };
        let silent_at =
            (own.heard_at + SILENCE_MS).max(rested_at.min(self.silences.ready_at(SILENCES_FREE)));
        // A witness that has not brought the present since a halt is as good as silent.
        let asked_at =
            if self.is_after_halt { self.silences.ready_at(SILENCES_FREE) } else { NEVER };
        overdue_at.max(rested_at.min(asked_at)).min(silent_at)
    }

    fn blame_at(&self) -> Ms {
        match self.blame {
            None => NEVER,
            Some(_) if self.tries > 0 => LONG_AGO,
            blame => self.budget.ready_at(self.free_for(blame)),
        }
    }

    /// A witness that does not even answer is soon replaced, unless the own link has fallen silent too. Then all may be
    /// paused or overloaded, and each new connection would only join their backlog. If three witnesses agree that the
    /// tick is late, one that answers is kept until that is a halt.
    fn held_until(&self, rival: &Link) -> Ms {
        let is_mute = self.own().is_none_or(|own| own.heard_at >= rival.heard_at + SILENCE_MS);
        let quick_tries = if self.own().is_some() { 3 } else { 1 };
        let doublings =
            (self.tries + self.budget.level(DOUBTS_FREE).max(0) - quick_tries).clamp(0, 4);
        let hold_ms = (TRIAL_MS << doublings).min(if is_mute { TRIAL_MS_MAX } else { HOLD_MS_MAX });
        let is_agreed = rival.greeting_ms.is_some() && self.opinions_among(&self.stalled) > 2;
        let halted_at = if is_agreed { self.due_at + HALT_MS } else { LONG_AGO };
        rival.verdict_at().max(rival.trial_at + hold_ms).max(halted_at)
    }

    /// A slow line needs longer for any witness. A probe's greeting alone would leave out the handshakes.
    fn trial_ms(&self) -> Ms {
        let answer_ms = self.own().map_or(0, |own| own.trial_at - own.dialled_at);
        (4 * answer_ms).clamp(TRIAL_MS, TRIAL_MS_MAX)
    }

    fn open(&mut self, now: Ms) {
        let is_first_rival = self.tries == 0 && self.own().is_some();
        if is_first_rival {
            let blame = self.blame.filter(|_| now >= self.blame_at());
            self.budget.spend(self.free_for(blame), now);
            self.own.iter_mut().for_each(Link::use_pass);
            // If the next witness is slow too, the world is.
            if blame == Some(Blame::Slow) {
                self.budget.rest(DOUBTS_FREE, now);
            }
            // A blamed witness loses to any rival, so that rival tells nothing about how late the world is.
            if self.blame.is_none() {
                (self.late_ms_least, self.timely_ticks) = (now - self.due_at, 0);
            }
        }
        let is_patient = self.has_asked_another() && !self.is_silent(now);
        self.pace.spend(if is_patient { OVERDUE_FREE } else { self.pace_free() }, now);
        self.tries += i64::from(self.tries == 0 || self.rival().is_some());
        // An overdue tick can open the rival just before the silence would.
        let follows_silence = is_first_rival && self.is_silent(now + SILENCE_MS / 2);
        if follows_silence || (is_first_rival && self.is_after_halt) {
            self.silences.spend(SILENCES_FREE, now);
        }
        let trial_ms = if follows_silence { TRIAL_MS_MAX } else { self.trial_ms() };
        self.close_second();
        let place = self.line.due_at().and_then(|_| self.line.take_turn(now));
        let gateway = place.unwrap_or_else(|| self.next_without_a_place());
        self.dial(gateway, Role::Rival, trial_ms, now);
    }

    /// The next gateway in whose line the client does not stand, if there is one.
    fn next_without_a_place(&mut self) -> Gateway {
        let own = self.own.as_ref().map(|own| own.gateway);
        (1..self.choice.count())
            .map(|_| self.choice.next(own))
            .find(|&gateway| !self.line.has(gateway))
            .unwrap_or_else(|| self.choice.next(own))
    }

    /// Seeks a witness that is nearer, or not crowded. One step for each timely tick, so a slow world is spared.
    pub(super) fn search(&mut self, now: Ms) {
        let seeks_near = self.finds_nearest && self.choice.handle_timely_tick();
        let may_doubt = now >= self.may_doubt_at();
        let is_repeat = self.choice.has_departed();
        let Some(own) = &mut self.own else { return };
        let is_free = self.second.is_none() && self.choice.count() > 1;
        if own.crowded_tries > 0 {
            if is_free && may_doubt {
                own.use_pass();
                self.budget.spend(DOUBTS_FREE, now);
                let gateway = self.choice.next(Some(own.gateway));
                self.choice.round_trips_ms.insert(gateway, NEVER);
                self.dial(gateway, Role::Probe, TRIAL_MS_MAX, now);
            }
        } else if seeks_near
            && self.budget.level(if is_repeat { SEARCH_FREE } else { DOUBTS_FREE }) < 0
            && let Some(gateway) = self.choice.worth_probing(own.gateway, own.round_trip_ms)
        {
            self.outputs.push_back(own.ping(now));
            if is_free && own.pings > PINGS_MIN {
                if is_repeat {
                    self.budget.spend(SEARCH_FREE, now);
                }
                self.choice.handle_probe(gateway);
                self.dial(gateway, Role::Probe, TRIAL_MS_MAX, now);
            }
        }
    }

    /// The link is the own one if there is none.
    fn dial(&mut self, gateway: Gateway, role: Role, trial_ms: Ms, now: Ms) {
        self.dialled += 1;
        let id = LinkId(self.dialled);
        self.outputs.push_back(Output::Dial { link: id, gateway });
        let slot = if self.own.is_some() { &mut self.second } else { &mut self.own };
        *slot = Some(Link {
            id,
            gateway,
            role,
            dialled_at: now,
            heard_at: now,
            greeting_ms: None,
            is_lively: false,
            brought: -1,
            ties: 0,
            tied_at: now,
            pings: 0,
            pinged_at: LONG_AGO,
            round_trip_ms: NEVER,
            crowded_tries: 0,
            passes: None,
            trial_at: now,
            trial_ms,
            ahead_since: None,
            has_own_kept_up: false,
            is_carrying: false,
            owes_proof: false,
        });
    }
}
