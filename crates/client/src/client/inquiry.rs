//! The questions by which fates come without their ticks: `docs/reference/protocol.md`, "Fates without ticks".
//!
//! They go to the own witness. A client that stands in line has none, or one that brings nothing. It opens a *side link*
//! for them, which says no hello and is no part of the policy.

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
/// The policy counts its links from 1.
const FIRST_SIDE_LINK: u32 = 1 << 31;

#[derive(Default)]
pub(super) struct Inquiry {
    open: Option<Open>,
    /// Since when the own witness has had such questions.
    searching_since: Option<Instant>,
    due_at: Option<Instant>,
    /// The last link that has sent a standing, and so takes searches.
    searcher: Option<LinkId>,
    side: Option<Side>,
    side_count: u32,
    /// The gateway at which a side link has last failed, since the client had a witness.
    failed_at: Option<Gateway>,
    /// The last gateway that has said to wait, since the last tick.
    pub full_at: Option<Gateway>,
}

/// The open question.
struct Open {
    link: LinkId,
    from: Tick,
    through: Tick,
    /// Whether it is about ticks that the stream has not come to.
    is_ahead: bool,
}

struct Side {
    link: LinkId,
    gateway: Gateway,
    since: Instant,
    has_answered: bool,
}

impl Inquiry {
    pub fn handle_joined(&mut self) {
        (self.searching_since, self.failed_at, self.full_at) = (None, None, None);
    }

    pub fn is_side(&self, link: LinkId) -> bool {
        self.side.as_ref().is_some_and(|side| side.link == link)
    }
}

impl Client {
    pub(super) fn inquiry_due_at(&self) -> Instant {
        let Inquiry { side, due_at, full_at, .. } = &self.inquiry;
        let can_ask = self.helper().is_some() || self.policy.best_line().or(*full_at).is_some();
        let doubt_at = full_at.map(|_| self.seen_at + PAUSE).filter(|&at| self.now.instant < at);
        // An action that was signed since the last input.
        let due_at = due_at.or_else(|| self.lacks_fates().then_some(self.now.instant));
        match side {
            Some(side) => side.since + if side.has_answered { RECALL_TIME_MAX } else { PAUSE },
            None => due_at.filter(|_| can_ask).or(doubt_at).unwrap_or(Instant::MAX),
        }
    }

    /// The own link, unless it has neither brought a tick for long nor claims any, and the client has found no place elsewhere.
    fn helper(&self) -> Option<LinkId> {
        let (own, now) = (self.policy.own()?.0, self.now.instant);
        let is_stuck = self.inquiry.full_at.is_some() && now >= self.seen_at + PAUSE;
        let has_ticks = self.is_behind(own) && !self.policy.is_silent(small(now.as_ms()));
        (!is_stuck || has_ticks).then_some(own)
    }

    fn is_behind(&self, link: LinkId) -> bool {
        let wire = self.wires.iter().find(|wire| wire.id == link).zip(self.last_tick());
        wire.is_some_and(|(wire, last)| wire.newest.since(last) >= BEHIND_TICKS)
    }

    /// Whether actions wait for ticks that the stream does not bring.
    fn lacks_fates(&self) -> bool {
        !self.pending.is_empty() && self.helper().is_none_or(|own| self.is_behind(own))
    }

    pub(super) fn ask_about_fates(&mut self, now: Now) {
        if self.inquiry.searching_since.is_some_and(|at| now.instant >= at + RECALL_TIME_MAX) {
            self.tell(Input::Unhelpful, now);
        }
        let own = self.helper();
        if let Some(side) = &self.inquiry.side {
            let has_searches = self.ahead.may_hold_any() || self.gaps.may_hold_any();
            if own.is_some() || self.pending.is_empty() || side.has_answered && !has_searches {
                self.close_side(false);
            } else if now.instant >= self.inquiry_due_at() {
                self.close_side(true);
            }
        }
        let side = self.inquiry.side.as_ref().filter(|side| side.has_answered);
        if let Some(link) = own.or(side.map(|side| side.link)) {
            self.search(link, now);
        }
        let is_slow = self.inquiry.open.is_some() && own.is_some() && own != self.inquiry.searcher;
        if !is_slow && !self.lacks_fates() {
            self.inquiry.due_at = None;
            return;
        }
        self.inquiry.due_at.get_or_insert(now.instant + FIRST_PAUSE);
        if self.inquiry.side.is_none() && now.instant >= self.inquiry_due_at() {
            self.inquiry.due_at = Some(now.instant + PAUSE);
            let Some(own) = own else { return self.open_side(now) };
            self.wire(own).into_iter().for_each(|wire| wire.has_inquired = true);
            self.request(own, &Request::Inquire(self.follow().viewer()));
        }
    }

    fn search(&mut self, link: LinkId, now: Now) {
        if self.inquiry.open.as_ref().is_some_and(|open| open.link == link) {
            return;
        }
        let ahead = self.ahead.question();
        let Some(question) = ahead.or_else(|| self.gaps.question()) else {
            (self.inquiry.open, self.inquiry.searching_since) = (None, None);
            return;
        };
        let (Question { from, through, every_tick }, citizen) = (question, self.follow().viewer());
        let (through, request) = if self.inquiry.searcher == Some(link) {
            (through, Request::Search { citizen, from, through, every_tick })
        } else {
            let through = if every_tick { from } else { through };
            (through, Request::Recall { from, through })
        };
        self.inquiry.open = Some(Open { link, from, through, is_ahead: ahead.is_some() });
        if self.is_own(link) {
            self.inquiry.searching_since.get_or_insert(now.instant);
        }
        self.request(link, &request);
    }

    /// First where the client has its place. A gateway that does not help is followed by the next of all.
    fn open_side(&mut self, now: Now) {
        let gateway = match self.inquiry.failed_at {
            Some(failed) => self.policy.gateway_after(failed),
            None => self.policy.best_line().or(self.inquiry.full_at),
        };
        let Some(gateway) = gateway else { return };
        let link = LinkId(FIRST_SIDE_LINK | self.inquiry.side_count);
        self.inquiry.side_count = self.inquiry.side_count.wrapping_add(1);
        self.inquiry.side = Some(Side { link, gateway, since: now.instant, has_answered: false });
        self.commands.push_back(Command::Connect { link, gateway });
    }

    pub(super) fn close_side(&mut self, has_failed: bool) {
        let Some(Side { link, gateway, .. }) = self.inquiry.side.take() else { return };
        self.commands.push_back(Command::Close { link });
        if has_failed {
            self.inquiry.failed_at = Some(gateway);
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
        if self.is_own(link) || self.inquiry.is_side(link) {
            self.inquiry.searcher = Some(link);
        }
        let is_news = self.lacks_fates() && self.look_ahead(certified.tick(), record.record, now);
        if let Some(side) = self.inquiry.side.as_mut().filter(|side| side.link == link) {
            side.has_answered = true;
            // A gateway that stands still could answer for ever. In a halt all do, and the own witness is as good.
            if !is_news {
                (self.inquiry.failed_at, self.inquiry.full_at) = (Some(side.gateway), None);
            }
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
        let open = self.inquiry.open.take_if(|open| open.link == link);
        let Open { mut from, through, is_ahead, .. } = open.ok_or(Lie::Malformed)?;
        let (citizen, cache) = (self.follow().viewer(), self.config.certificates.as_deref());
        for (tick, receipts) in verify_found(found, from..=through, citizen, &self.founding, cache)?
        {
            let gaps = if is_ahead { &mut self.ahead } else { &mut self.gaps };
            if gaps.is_long() && tick.0 - tick.0 % RECALL_STRIDE_TICKS >= from.0 {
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
