//! What a verified tick or record settles.

use super::{Client, Pending};
use crate::{Event, Now, Seen, policy::Input};
use bytes::Bytes;
use hollowmere_protocol::{Fate, Receipt, Tick};
use std::sync::Arc;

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
        self.inquiry.wants_record &= seen.is_record_behind;
        self.note_lag(tick, now);
        self.note_age(self.age(tick, now));
        self.events.push_back(Event::Tick(seen.clone()));
        self.settle(tick, &seen.receipts, now);
    }

    /// Takes the citizen's record in a tick that the stream may not have come to.
    pub(super) fn look_ahead(&mut self, tick: Tick, record: Bytes, now: Now) {
        let last = self.last_tick().expect("an action or a tick has come first");
        if tick <= self.standing.as_ref().map_or(last, |(known, _)| last.max(*known)) {
            return;
        }
        let pending = self.pending.iter().map(|it| (last.max(it.looked_through) + 1, &it.action));
        self.ahead.open_ahead(tick, &record, pending);
        self.pending.iter_mut().for_each(|pending| pending.looked_through = tick);
        (self.standing, self.inquiry.wants_record) = (Some((tick, record)), false);
        self.settle(tick, &[], now);
    }

    /// `receipts` are the citizen's in `tick`.
    pub(super) fn settle(&mut self, tick: Tick, receipts: &[Receipt], now: Now) {
        let last = self.last_tick().expect("a tick has come");
        let mut at = 0;
        while let Some(Pending { action, looked_through, .. }) = self.pending.get(at) {
            let fate = match Fate::in_tick(action, tick, receipts) {
                // One tick proves no expiry after a gap.
                None | Some(Fate::Expired { .. }) => {
                    let is_passed = action.expiry <= last
                        || action.expiry <= *looked_through && !self.ahead.may_hold(action);
                    let is_over = is_passed && !self.gaps.may_hold(action);
                    is_over.then_some(Fate::Expired { tick: action.expiry })
                }
                fate => fate,
            };
            let Some(fate) = fate else {
                at += 1;
                continue;
            };
            let Pending { number, action, .. } = self.pending.remove(at);
            self.ahead.forget(&action);
            let is_expired = matches!(fate, Fate::Expired { .. });
            self.tell(Input::Settled { action: number, is_expired }, now);
            self.events.push_back(Event::Settled { action, fate });
        }
    }
}
