//! The questions by which fates come without their ticks: `docs/reference/protocol.md`, "Fates without ticks".
//!
//! They go to the own witness. A client that has none, or one that is late with them, also asks on a *side link*, which
//! says no hello and is no part of the policy. A gateway that is late there is replaced by the next.

use super::{Client, small};
use crate::{
    Command, Event, Gateway, Instant, Lie, LinkId, Now, Trouble,
    gaps::Question,
    policy::Input,
    verify::{verify_certificate, verify_found},
};
use hollowmere_protocol::{
    Epoch, Tick,
    api::{Follow, Recalled, Reply, Request, Standing},
    decode,
};
use std::time::Duration;

/// A witness that has not found a gap's receipts in this time is treated like one that swallows actions.
const RECALL_TIME_MAX: Duration = Duration::from_secs(10);
/// A long search gets that time anew for each so many ticks, which is more than the world makes meanwhile.
const RECALL_STRIDE_TICKS: u64 = 32;
/// A stream that trails a full link is less far behind than this, and brings each fate by itself.
const BEHIND_TICKS: u64 = 10;
/// Most streams catch up and most searches end within the first of these, and so cost no inquiry.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_secs(4);
/// A gateway is late once it has owed a fresh standing, or the next stride of a search, for so long.
const PATIENCE: Duration = Duration::from_millis(2500);
/// An older standing is true, but leaves too little of a fate's time.
const FRESH_TICKS: u64 = 5;
/// So many side links in a row are replaced in haste. If more fail, it is likely the world or our own line that is slow.
const HASTY_MAX: u32 = 3;
/// The policy counts its links from 1.
const FIRST_SIDE_LINK: u32 = 1 << 31;

#[derive(Default)]
pub(super) struct Inquiry {
    /// Since when the own witness has had a search.
    searching_since: Option<Instant>,
    /// Of the next inquiry at the own witness, and of the next side link.
    due_at: Option<Instant>,
    side_due_at: Option<Instant>,
    wake_at: Option<Instant>,
    side: Option<Side>,
    side_count: u32,
    /// The gateway at which a side link has last failed since the client had a witness, and how many have in a row.
    failed_at: Option<Gateway>,
    failures: u32,
    /// The last gateway that has said to wait since the last timely tick, and from when the stream counts as stuck.
    pub full_at: Option<Gateway>,
    stuck_at: Instant,
    /// When tick 0 would have come, by the monotonic clock and the quickest tick so far.
    origin_ms: Option<i64>,
    /// Whether the caller waits for a record that the last tick lacks.
    pub wants_record: bool,
}

/// What one link was asked.
#[derive(Default)]
pub(super) struct Asked {
    open: Option<Open>,
    /// Whether it has sent a standing.
    takes_searches: bool,
    /// Since when it owes a fresh standing, and the next stride of a search.
    standing_since: Option<Instant>,
    stride_since: Option<Instant>,
}

/// The open question.
struct Open {
    from: Tick,
    through: Tick,
    /// Whether it is about ticks that the stream has not come to.
    is_ahead: bool,
}

struct Side {
    link: LinkId,
    gateway: Gateway,
    since: Instant,
    asked: Asked,
}

impl Inquiry {
    pub fn handle_joined(&mut self) {
        (self.searching_since, self.failed_at, self.full_at) = (None, None, None);
        self.failures = 0;
    }

    pub fn is_side(&self, link: LinkId) -> bool {
        self.side.as_ref().is_some_and(|side| side.link == link)
    }

    fn side_late_at(&self) -> Option<Instant> {
        let Side { since, asked, .. } = self.side.as_ref()?;
        let patience = if self.failures < HASTY_MAX { PATIENCE } else { RECALL_TIME_MAX };
        match asked.takes_searches {
            true => asked.stride_since.map(|since| since + patience),
            false => Some(*since + PAUSE),
        }
    }
}

impl Client {
    pub(super) fn inquiry_due_at(&self) -> Instant {
        // An action that was signed since the last input.
        if self.inquiry.due_at.is_none() && self.lacks_fates() {
            return self.now.instant;
        }
        self.inquiry.wake_at.unwrap_or(Instant::MAX)
    }

    /// By how many ticks one that comes now is behind the present, by the client's own count.
    fn lag(&mut self, tick: Tick, now: Now) -> u64 {
        let tick_ms = u64::from(self.founding.tick_ms);
        let origin_ms = small(now.instant.as_ms()) - small(tick.0.saturating_mul(tick_ms));
        // The millisecond is for a clock that runs fast.
        let least_ms = self.inquiry.origin_ms.map_or(origin_ms, |least| origin_ms.min(least + 1));
        self.inquiry.origin_ms = Some(least_ms);
        origin_ms.abs_diff(least_ms) / tick_ms
    }

    pub(super) fn note_lag(&mut self, tick: Tick, now: Now) {
        if self.lag(tick, now) < BEHIND_TICKS {
            (self.inquiry.full_at, self.inquiry.stuck_at) = (None, now.instant + PAUSE);
        } else {
            self.inquiry.stuck_at = now.instant;
        }
    }

    /// The own link, unless it neither brings timely ticks nor claims any, and the client has found no place elsewhere.
    fn helper(&self) -> Option<LinkId> {
        let (own, now) = (self.policy.own()?.0, self.now.instant);
        let is_stuck = self.inquiry.full_at.is_some() && now >= self.inquiry.stuck_at;
        let has_ticks = self.is_behind(own) && !self.policy.is_silent(small(now.as_ms()));
        (!is_stuck || has_ticks).then_some(own)
    }

    fn is_behind(&self, link: LinkId) -> bool {
        let wire = self.wires.iter().find(|wire| wire.id == link).zip(self.last_tick());
        wire.is_some_and(|(wire, last)| wire.newest.since(last) >= BEHIND_TICKS)
    }

    /// Whether actions wait for ticks, or the caller for a record, that the stream does not bring.
    fn lacks_fates(&self) -> bool {
        let is_open = !self.pending.is_empty() || self.inquiry.wants_record;
        is_open && self.helper().is_none_or(|own| self.is_behind(own))
    }

    fn asked(&mut self, link: LinkId) -> &mut Asked {
        let side = self.inquiry.side.as_mut().filter(|side| side.link == link);
        let wire = self.wires.iter_mut().find(|wire| wire.id == link).map(|wire| &mut wire.asked);
        side.map(|side| &mut side.asked).or(wire).expect("the link is open")
    }

    pub(super) fn ask_about_fates(&mut self, now: Now) {
        if self.inquiry.searching_since.is_some_and(|at| now.instant >= at + RECALL_TIME_MAX) {
            self.tell(Input::Unhelpful, now);
        }
        let own = self.helper();
        let own_late_at = self.ask_own(own, now);
        self.ask_aside(own.is_some(), own_late_at, now);
        let Inquiry { due_at, side_due_at, full_at, stuck_at, .. } = self.inquiry;
        let stuck_at = full_at.map(|_| stuck_at);
        let times = [due_at, side_due_at, stuck_at, own_late_at, self.inquiry.side_late_at()];
        self.inquiry.wake_at = times.into_iter().flatten().filter(|&at| now.instant < at).min();
    }

    /// Returns from when the own witness is late.
    fn ask_own(&mut self, own: Option<LinkId>, now: Now) -> Option<Instant> {
        let lacks_fates = self.lacks_fates();
        let is_slow =
            own.is_some_and(|own| self.search(own, now) && !self.asked(own).takes_searches);
        let due_at = self.inquiry.due_at.unwrap_or(now.instant + FIRST_PAUSE);
        self.inquiry.due_at = (is_slow || lacks_fates).then_some(due_at);
        let own = own?;
        if self.inquiry.due_at.is_some_and(|at| now.instant >= at) {
            self.inquiry.due_at = Some(now.instant + PAUSE);
            self.wire(own).into_iter().for_each(|wire| wire.has_inquired = true);
            self.asked(own).standing_since.get_or_insert(now.instant);
            self.request(own, &Request::Inquire(self.follow().viewer()));
        }
        let asked = self.asked(own);
        asked.standing_since.take_if(|_| !lacks_fates);
        asked.standing_since.into_iter().chain(asked.stride_since).min().map(|at| at + PATIENCE)
    }

    fn ask_aside(&mut self, has_own: bool, own_late_at: Option<Instant>, now: Now) {
        let mut actions = self.pending.iter().map(|pending| &pending.action);
        let is_sought = actions.any(|it| self.ahead.may_hold(it) || self.gaps.may_hold(it));
        let is_alone = !has_own || own_late_at.is_some_and(|at| now.instant >= at);
        let is_wanted = is_alone && (is_sought || self.lacks_fates());
        if let Some(Side { link, asked, .. }) = &self.inquiry.side {
            if asked.takes_searches && !is_sought {
                self.close_side(asked.standing_since.is_some());
            } else if !is_wanted {
                self.close_side(false);
            } else if self.inquiry.side_late_at().is_some_and(|at| now.instant >= at) {
                self.close_side(true);
            } else if asked.takes_searches {
                self.search(*link, now);
            }
        }
        let first_at = if has_own { now.instant } else { now.instant + FIRST_PAUSE };
        self.inquiry.side_due_at = is_wanted.then(|| self.inquiry.side_due_at.unwrap_or(first_at));
        if self.inquiry.side.is_none()
            && self.inquiry.side_due_at.is_some_and(|at| now.instant >= at)
        {
            self.open_side(now);
        }
    }

    /// Asks the next question, unless the link owes an answer. Returns whether it now does.
    fn search(&mut self, link: LinkId, now: Now) -> bool {
        if self.asked(link).open.is_some() {
            return true;
        }
        let (ahead, is_own) = (self.ahead.question(), self.is_own(link));
        let Some(question) = ahead.or_else(|| self.gaps.question()) else {
            self.asked(link).stride_since = None;
            self.inquiry.searching_since.take_if(|_| is_own);
            return false;
        };
        let (Question { from, through, every_tick }, citizen) = (question, self.follow().viewer());
        let asked = self.asked(link);
        let (through, request) = if asked.takes_searches {
            (through, Request::Search { citizen, from, through, every_tick })
        } else {
            let through = if every_tick { from } else { through };
            (through, Request::Recall { from, through })
        };
        asked.open = Some(Open { from, through, is_ahead: ahead.is_some() });
        asked.stride_since.get_or_insert(now.instant);
        if is_own {
            self.inquiry.searching_since.get_or_insert(now.instant);
        }
        self.request(link, &request);
        true
    }

    /// First where the client has its place. A gateway that does not help is followed by the next of all.
    fn open_side(&mut self, now: Now) {
        let after = |gateway| self.policy.gateway_after(gateway);
        let place = self.policy.best_line().or(self.inquiry.full_at);
        let gateway = match self.inquiry.failed_at {
            _ if place.is_none() && self.gateway().is_none() => None,
            Some(failed) => after(failed),
            None => place.or_else(|| after(self.gateway()?)),
        };
        let Some(gateway) = gateway else { return };
        let link = LinkId(FIRST_SIDE_LINK | self.inquiry.side_count);
        let asked = Asked { standing_since: Some(now.instant), ..Asked::default() };
        self.inquiry.side_count = self.inquiry.side_count.wrapping_add(1);
        self.inquiry.side_due_at = Some(now.instant + PAUSE);
        self.inquiry.side = Some(Side { link, gateway, since: now.instant, asked });
        self.commands.push_back(Command::Connect { link, gateway });
    }

    pub(super) fn close_side(&mut self, has_failed: bool) {
        let Some(Side { link, gateway, since, .. }) = self.inquiry.side.take() else { return };
        self.commands.push_back(Command::Close { link });
        let inquiry = &mut self.inquiry;
        if !has_failed {
            inquiry.failures = 0;
            return;
        }
        (inquiry.failed_at, inquiry.failures) = (Some(gateway), inquiry.failures.saturating_add(1));
        if inquiry.failures <= HASTY_MAX {
            inquiry.side_due_at = Some(since);
        } else {
            // In a halt all gateways stand still, and the own witness is as good as any.
            inquiry.full_at = None;
        }
    }

    pub(super) fn handle_side_connected(&mut self, link: LinkId) {
        let committee = self.founding.committees.newest();
        if committee.epoch() > Epoch(0) {
            self.request(link, &Request::Knows(committee.id()));
        }
        self.request(link, &Request::Inquire(self.follow().viewer()));
    }

    pub(super) fn handle_side_frame(&mut self, link: LinkId, frame: &[u8], now: Now) {
        let read = match decode(frame) {
            Ok(Reply::Handover(handover)) => self.handle_handover(handover),
            Ok(Reply::Standing(standing)) => self.handle_standing(link, standing, now),
            Ok(Reply::Found(found)) => self.handle_found(link, found, now),
            _ => return self.close_side(true),
        };
        if let Err(lie) = read {
            let gateway = self.inquiry.side.as_ref().map(|side| side.gateway);
            let trouble = Trouble::Lied(lie);
            self.events.extend(gateway.map(|gateway| Event::Left { gateway, trouble }));
            self.close_side(true);
        }
    }

    pub(super) fn handle_standing(
        &mut self,
        link: LinkId,
        Standing { certificate, record }: Standing,
        now: Now,
    ) -> Result<(), Lie> {
        let Follow::Citizen(citizen) = self.config.follow else { return Err(Lie::Malformed) };
        let cache = self.config.certificates.as_deref();
        let certified = verify_certificate(certificate, &self.founding, cache)?;
        record.verify(citizen, &certified.header).map_err(|_| Lie::Record)?;
        let is_fresh = self.lag(certified.tick(), now) < FRESH_TICKS;
        let asked = self.asked(link);
        asked.takes_searches = true;
        asked.standing_since.take_if(|_| is_fresh);
        if self.lacks_fates() {
            self.look_ahead(certified.tick(), record.record, now);
        }
        Ok(())
    }

    /// Takes the answer to a search, or the one tick that answers a recall.
    pub(super) fn handle_found(
        &mut self,
        link: LinkId,
        found: Vec<Recalled>,
        now: Now,
    ) -> Result<(), Lie> {
        let Open { mut from, through, is_ahead } =
            self.asked(link).open.take().ok_or(Lie::Malformed)?;
        let (citizen, cache) = (self.follow().viewer(), self.config.certificates.as_deref());
        let ticks = verify_found(found, from..=through, citizen, &self.founding, cache)?;
        let has_stridden =
            ticks.iter().any(|(tick, _)| tick.0 - tick.0 % RECALL_STRIDE_TICKS >= from.0);
        self.asked(link).stride_since.take_if(|_| has_stridden);
        for (tick, receipts) in ticks {
            let gaps = if is_ahead { &mut self.ahead } else { &mut self.gaps };
            if has_stridden && gaps.is_long() {
                self.inquiry.searching_since = None;
            }
            if gaps.handle_answer(from, tick, &receipts) && !is_ahead {
                self.events.push_back(Event::Recalled { tick, receipts: receipts.clone() });
            }
            self.settle(tick, &receipts, now);
            from = tick.next();
        }
        Ok(())
    }
}
