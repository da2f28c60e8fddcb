//! What a verified tick settles, and the search of ticks that were skipped.

use super::{Client, Pending};
use crate::{Event, Lie, LinkId, Now, Seen, policy::Input, verify::verify_certificate};
use hollowmere_protocol::{
    Fate, Receipt, Tick,
    api::{Follow, Recalled, Request},
};
use std::{sync::Arc, time::Duration};

/// A witness that has not found a gap's receipts in this time is treated like one that swallows actions.
const RECALL_TIME_MAX: Duration = Duration::from_secs(10);
/// A long search gets that time anew for each so many ticks, which is more than the world makes meanwhile.
const RECALL_STRIDE_TICKS: u64 = 32;

impl Client {
    pub(super) fn handle_tick(&mut self, seen: Seen, now: Now) {
        let (tick, seen) = (seen.tick(), Arc::new(seen));
        if !self.config.every_tick {
            self.unrecorded.extend(seen.receipts.iter().map(|it| (it.key, it.sequence)));
        }
        if let Some(before) = self.seen.replace(seen.clone()).filter(|it| it.tick() + 1 < tick) {
            let gap = before.tick() + 1..tick;
            let records = [&before, &seen].map(|it| it.record.as_ref().map_or(&[][..], |it| &it.1));
            let pending = self.pending.iter().map(|it| &it.action).filter(|action| {
                matches!(
                    Fate::in_tick(action, tick, &seen.receipts),
                    None | Some(Fate::Expired { .. })
                )
            });
            self.gaps.open(gap.clone(), records, &self.unrecorded, pending);
            self.events.push_back(Event::Skipped(gap));
        }
        if seen.record.as_ref().is_some_and(|(proved_in, _)| *proved_in == tick) {
            self.unrecorded.clear();
        }
        self.seen_at = now.instant;
        self.note_age(self.age(tick, now));
        self.events.push_back(Event::Tick(seen.clone()));
        self.settle(tick, &seen.receipts, now);
    }

    /// `receipts` are all of the citizen's in `tick`.
    fn settle(&mut self, tick: Tick, receipts: &[Receipt], now: Now) {
        let last = self.last_tick().expect("a tick has come");
        let mut at = 0;
        while let Some(Pending { action, .. }) = self.pending.get(at) {
            let fate = match Fate::in_tick(action, tick, receipts) {
                // One tick proves no expiry after a gap.
                None | Some(Fate::Expired { .. }) => {
                    let is_over = action.expiry <= last && !self.gaps.may_hold(action);
                    is_over.then_some(Fate::Expired { tick: action.expiry })
                }
                fate => fate,
            };
            let Some(fate) = fate else {
                at += 1;
                continue;
            };
            let Pending { number, action, .. } = self.pending.remove(at);
            let is_expired = matches!(fate, Fate::Expired { .. });
            self.tell(Input::Settled { action: number, is_expired }, now);
            self.events.push_back(Event::Settled { action, fate });
        }
    }

    pub(super) fn ask_about_gaps(&mut self, now: Now) {
        if self.recalling_since.is_some_and(|at| now.instant >= at + RECALL_TIME_MAX) {
            self.tell(Input::Unhelpful, now);
        }
        let Some((own, _)) = self.policy.own() else { return };
        if self.recall.is_some_and(|(link, ..)| link == own) {
            return;
        }
        self.recall = self.gaps.question().map(|(from, through)| (own, from, through));
        match self.recall {
            Some((_, from, through)) => {
                self.recalling_since.get_or_insert(now.instant);
                self.request(own, &Request::Recall { from, through });
            }
            None => self.recalling_since = None,
        }
    }

    pub(super) fn handle_recalled(
        &mut self,
        id: LinkId,
        recalled: Recalled,
        now: Now,
    ) -> Result<(), Lie> {
        let tick = recalled.certificate.header.tick;
        let asked = self
            .recall
            .take_if(|&mut (link, from, through)| link == id && (from..=through).contains(&tick));
        let (Some((_, from, _)), Follow::Citizen(citizen)) = (asked, self.config.follow) else {
            return Err(Lie::Malformed);
        };
        let cache = self.config.certificates.as_deref();
        let certified = verify_certificate(recalled.certificate, &self.founding, cache)?;
        recalled.receipts.verify(citizen, &certified.header).map_err(|_| Lie::Receipts)?;
        let receipts = recalled.receipts.receipts;
        if self.gaps.is_long() && tick.0 - tick.0 % RECALL_STRIDE_TICKS >= from.0 {
            self.recalling_since = None;
        }
        if self.gaps.handle_answer(from, tick, &receipts) {
            self.events.push_back(Event::Recalled { tick, receipts: receipts.clone() });
        }
        self.settle(tick, &receipts, now);
        Ok(())
    }
}
