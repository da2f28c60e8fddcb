//! What is said on a connection: the hello, and checking each reply.

use super::{Client, small};
use crate::{
    Event, Health, Instant, Lie, LinkId, Now, Seen, Trouble, UnixMs,
    doors::shuts_out,
    policy::Input,
    verify::{verify_certificate, verify_fullness},
};
use hollowmere_protocol::{
    Epoch, Founding, Handover, HandoverError, Tick,
    api::{self, Follow, Goodbye, Hello, Refusal, Reply, Request, Resume, Update, Wait},
    decode,
};

/// After this many ticks without surroundings that look too young for that, with no complete one between them, it is
/// more likely that the local clock is slow than that so many witnesses cheat.
const WITHHELD_MAX: u32 = 12;

impl Client {
    pub(super) fn say_hello(&mut self, link: LinkId, spare_ticks: u64) {
        let centre = self.seen.as_ref().and_then(|seen| seen.centre());
        // By a slow clock, ticks from history are always too young, so the client would never catch up through them.
        let starts_anew = self.withheld >= WITHHELD_MAX;
        if starts_anew && self.config.every_tick {
            (self.timekeeper, self.withheld) = (Some(link), 0);
        }
        let resume =
            self.last_tick().filter(|_| !starts_anew).map(|after| Resume { after, centre });
        let next = resume.map(|resume| resume.after.saturating_add(1));
        let spared = next.map_or(Tick(0), |next| next.saturating_add(spare_ticks));
        let skip_from = if self.config.every_tick { Tick::MAX } else { spared };
        let wire = self.wire(link).expect("the link is open");
        (wire.next, wire.skip_from) = (next, Some(skip_from));
        let (world, follow) = (self.founding.id(), self.config.follow);
        // After a wait, the earlier client's tick would be too old to begin with.
        let earlier = self
            .earlier
            .filter(|_| self.doubts.0 == 0 && self.withheld == 0 && self.places.is_empty());
        let resume = resume.or(earlier.map(|after| Resume { after, centre: None }));
        let hello = Hello { version: api::VERSION, world, follow, resume, skip_from };
        let committee = self.founding.committees.newest();
        if committee.epoch() > Epoch(0) {
            self.request(link, &Request::Knows(committee.id()));
        }
        if !self.names.is_empty() {
            self.send_names(link, Instant::default());
        }
        self.request(link, &Request::Lean);
        self.request(link, &Request::Hello(hello));
    }

    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8], now: Now) {
        if self.inquiry.is_side(link) {
            self.handle_side_frame(link, frame, now);
        } else if let Err(trouble) = self.read(link, frame, now) {
            self.withheld = self.withheld.saturating_add((trouble == Trouble::Withholding).into());
            self.give_up(link, trouble, now);
        }
        self.take_stock(now);
    }

    fn read(&mut self, link: LinkId, frame: &[u8], now: Now) -> Result<(), Trouble> {
        let Some(wire) = self.wire(link) else { return Ok(()) };
        let gateway = wire.gateway;
        let reply = decode(frame).and_then(|reply| wire.packing.unpack(reply));
        let input = match reply.map_err(|_| Trouble::Lied(Lie::Malformed))? {
            Reply::Pong(number) => match wire.ping.take_if(|open| *open == number) {
                Some(_) => Input::Pong { link },
                None => Input::Heard { link },
            },
            Reply::Refusal(_) if wire.skip_from.is_none() => Input::Heard { link },
            // An older gateway's answer to `Request::Lean`, `Request::Inquire` or `Request::Full`.
            Reply::Refusal(Refusal { action: None, .. })
                if !wire.has_answered || std::mem::take(&mut wire.has_inquired) =>
            {
                Input::Heard { link }
            }
            _ if wire.skip_from.is_none() => return Err(Trouble::Closed),
            Reply::Update(update) => self.handle_update(link, update, frame.len(), now)?,
            Reply::Packed(_) => unreachable!("it was unpacked"),
            Reply::Status(status) => {
                (wire.has_answered, wire.newest) = (true, status.newest);
                if self.last_tick().is_some_and(|last| status.newest <= last) {
                    self.stalled.insert(gateway);
                } else {
                    self.stalled.remove(&gateway);
                }
                Input::Status { link, newest: small(status.newest.0) }
            }
            Reply::Refusal(refusal) => self.handle_refusal(link, refusal),
            Reply::Recalled(recalled) => {
                self.handle_found(link, vec![recalled], now).map_err(Trouble::Lied)?;
                Input::Heard { link }
            }
            Reply::Found(found) => {
                self.handle_found(link, found, now).map_err(Trouble::Lied)?;
                Input::Heard { link }
            }
            Reply::Standing(standing) => {
                self.handle_standing(link, standing, now).map_err(Trouble::Lied)?;
                Input::Heard { link }
            }
            Reply::Handover(handover) => {
                self.handle_handover(handover).map_err(Trouble::Lied)?;
                Input::Heard { link }
            }
            Reply::Wait(_) if wire.has_answered => return Err(Trouble::Goodbye(Goodbye::Busy)),
            Reply::Wait(wait @ Wait { ahead, return_ms, .. }) => {
                self.places.insert(gateway, wait);
                (self.put_in_line_by, self.inquiry.full_at) = (Some(gateway), Some(gateway));
                let (ahead, return_ms) = (ahead.into(), return_ms.into());
                self.tell(Input::Wait { link, ahead, return_ms }, now);
                self.events.extend(self.place_in_line().map(Event::InLine));
                return Ok(());
            }
            Reply::Named(named) => {
                let naming = wire.naming.as_mut().ok_or(Trouble::Lied(Lie::Malformed))?;
                naming.handle_named(named).map_err(Trouble::Lied)?;
                Input::Heard { link }
            }
            Reply::Filler => {
                wire.fillers_owed = api::FILLED_ACTIONS;
                Input::Heard { link }
            }
            // A false proof is as good as none, and the link is asked for no other.
            Reply::Full(proof) => {
                let is_owed = std::mem::take(&mut wire.owes_fullness);
                let cache = self.config.certificates.as_deref();
                match is_owed && verify_fullness(&proof, &self.founding, cache) {
                    true => Input::Full { link, tick: small(proof.tick.0) },
                    false => Input::Heard { link },
                }
            }
            Reply::Crowded => Input::Crowded { link },
            Reply::Goodbye(goodbye) => {
                if goodbye == Goodbye::NotReady {
                    self.turned_away_at = Some(now.instant);
                }
                return Err(Trouble::Goodbye(goodbye));
            }
        };
        self.tell(input, now);
        Ok(())
    }

    pub(crate) fn handle_handover(&mut self, handover: Handover) -> Result<(), Lie> {
        let is_second_chain = match self.founding.learn(handover) {
            // A tick that was shown may turn out to be certified by a committee that had retired.
            Ok(_) => self.seen.as_ref().is_some_and(|seen| {
                seen.certified.header.epoch != self.founding.committees.at(seen.tick()).epoch()
            }),
            Err(HandoverError::TwoChains(_)) => true,
            Err(error) => return Err(error.into()),
        };
        if is_second_chain {
            self.end(Health::TwoChains);
        }
        Ok(())
    }

    fn handle_refusal(&mut self, link: LinkId, refusal: Refusal) -> Input {
        // The event names no witness, so a rival's closed door would be taken for the own one's.
        if !shuts_out(refusal.reason) || self.is_own(link) {
            self.events.push_back(Event::Refused(refusal));
        }
        match self.pending.iter().find(|pending| Some(pending.id) == refusal.action) {
            Some(pending) => {
                Input::Refused { link, action: pending.number, reason: refusal.reason }
            }
            None => Input::Heard { link },
        }
    }

    fn handle_update(
        &mut self,
        link: LinkId,
        update: Update,
        frame_bytes: usize,
        now: Now,
    ) -> Result<Input, Trouble> {
        let (tick, last) = (update.certificate.header.tick, self.last_tick());
        let (follow, cache) = (self.config.follow, self.config.certificates.as_deref());
        let wire = self.wires.iter_mut().find(|wire| wire.id == link && wire.has_answered);
        let wire = wire.ok_or(Trouble::Lied(Lie::Malformed))?;
        wire.owes_record &= update.record.is_none();
        if let Some(naming) = &mut wire.naming {
            naming.handle_update();
        }
        if self.timekeeper == Some(link) {
            verify_certificate(update.certificate, &self.founding, cache)
                .map_err(|error| Trouble::Lied(error.into()))?;
            let told_ms = self.founding.boundary_ms(tick).max(self.told_ms(now));
            self.told_time = Some((told_ms, now.instant));
            return Err(Trouble::Withholding);
        }
        if wire.next.is_none() {
            wire.first = Some((tick, now));
        }
        let due = wire.next.replace(tick.saturating_add(1)).unwrap_or(tick);
        if tick != due && !api::may_skip(due, wire.skip_from.unwrap_or(Tick::MAX), tick) {
            return Err(Trouble::Lied(Lie::OutOfOrder { sent: tick, due }));
        }
        // This link was far behind, but through the other one the client was not.
        if tick != due && last.is_some_and(|last| last + 1 < tick && tick <= last + api::SKIP_TICKS)
        {
            return Err(Trouble::Stale);
        }
        // The gateway has made that gap itself. The next hello resumes, and so asks for those ticks.
        if tick != due && wire.first.is_some_and(|it| was_old(it, (tick, now), &self.founding)) {
            return Err(Trouble::Stale);
        }
        let age_ms = small(self.age(tick, now).as_millis() as u64);
        let input = |is_bare, receipts| Input::Tick {
            link,
            tick: small(tick.0),
            age_ms,
            is_bare,
            receipts,
        };
        // The other link was quicker with this tick.
        if last.is_some_and(|last| tick <= last) {
            let is_bare = follow != Follow::Ticks && update.surroundings.is_none();
            return Ok(input(is_bare, 0));
        }
        let is_after_gap = last.is_some_and(|last| last + 1 < tick);
        let before = self.seen.as_deref().filter(|_| !is_after_gap);
        let told = Now { wall: UnixMs(now.wall.0.max(self.told_ms(now))), ..now };
        let seen = Seen::verify(update, frame_bytes, told, before, follow, &self.founding, cache)
            .and_then(|seen| self.with_named(link, seen, told))
            .map_err(|lie| match lie {
                Lie::Withheld => Trouble::Withholding,
                lie => Trouble::Lied(lie),
            })?;
        if last.is_none() {
            self.check_first(tick, now)?;
        } else if is_after_gap && !seen.is_complete(follow) {
            return Err(Trouble::Withholding);
        }
        if seen.is_complete(follow) && seen.named.len() == self.names.len() {
            (self.withheld, self.told_time) = (0, None);
        }
        let input = input(!seen.is_complete(follow), seen.receipts.len() as i64);
        self.handle_tick(seen, now);
        Ok(input)
    }

    /// A witness could open the stream with an ancient tick, and keep a client that wants every tick catching up
    /// for days. An old first tick is believed only once three witnesses had nothing newer.
    fn check_first(&mut self, tick: Tick, now: Now) -> Result<(), Trouble> {
        let (count, newest) = self.doubts;
        self.doubts = (count + 1, newest.max(tick));
        // If our clock is ahead, a doubt would throw away the place for which we have waited in line.
        let by_proof = self.reached.map_or(Tick::MAX, |(reached, at)| {
            reached + (now.instant - at).as_millis() as u64 / u64::from(self.founding.tick_ms)
        });
        let is_recent = tick + 4 * api::YOUNG_TICKS > self.tick_at(now).min(by_proof);
        let is_confirmed = count + 1 >= self.policy.gateway_count().min(3) && tick >= newest;
        if is_recent || is_confirmed { Ok(()) } else { Err(Trouble::Stale) }
    }

    /// The time is at least this, whatever the wall clock says.
    fn told_ms(&self, now: Now) -> u64 {
        self.told_time
            .map_or(0, |(ms, at)| ms.saturating_add((now.instant - at).as_millis() as u64))
    }
}

/// Whether a later tick proves that the first was no longer young when it came. No tick is certified before its
/// boundary, so that takes only the time between the two, and no clock needs to be right. The wall clock counts too,
/// since the monotonic one stands still while a device sleeps.
fn was_old((first, then): (Tick, Now), (later, now): (Tick, Now), founding: &Founding) -> bool {
    let by_wall_ms = now.wall.0.saturating_sub(then.wall.0);
    let passed_ms = by_wall_ms.max((now.instant - then.instant).as_millis() as u64);
    later.since(first) > api::YOUNG_TICKS + passed_ms / u64::from(founding.tick_ms)
}
