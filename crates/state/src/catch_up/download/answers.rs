//! Answers: each is checked before it is used, and decides how much more its sender is asked for.

use super::{AskId, Download, OVERDUE_MIN, Work};
use crate::{
    PageName,
    catch_up::{local::False, message::*},
};
use bytes::Bytes;
use hollowmere_protocol::{Certificate, Hash, decode, page_hash};
use std::{io, time::Duration};

/// No honest peer holds more snapshots.
const TICKS_MAX: usize = 64;

impl Download {
    /// Fails only if the disk does.
    pub fn handle_answer(&mut self, id: AskId, answer: &[u8], now: Duration) -> io::Result<()> {
        let Some(flight) = self.flights.remove(&id) else { return Ok(()) };
        self.progress.fetched_bytes += answer.len() as u64;
        let is_current = flight.round == self.progress.rounds;
        let useful = match (&flight.work, decode(answer).ok()) {
            (Work::Pages(names), Some(Answer::Pages(pages))) => self.take_pages(names, &pages)?,
            (Work::Ticks, answer) => {
                if let Some(Answer::Ticks(mut ticks)) = answer {
                    ticks.truncate(TICKS_MAX);
                    self.source(flight.peer).ticks = Some(ticks);
                }
                return Ok(());
            }
            (_, Some(_)) if !is_current => {
                if !flight.overdue {
                    self.requeue(flight.round, &flight.work);
                }
                return Ok(());
            }
            (Work::Top, Some(Answer::Top { certificate, blocks })) => {
                self.take_top(*certificate, blocks)
            }
            (Work::Blocks(asked), Some(Answer::Blocks(blocks))) => self.take_blocks(asked, blocks),
            (_, Some(Answer::Gone)) => {
                self.source(flight.peer).dropped_it = true;
                Ok(false)
            }
            _ if answer.is_empty() => Ok(false),
            _ => Err(False),
        };
        self.progress.false_answers += u32::from(useful.is_err());
        let latency = now - flight.sent_at;
        if let Ok(true) = useful {
            self.source(flight.peer).handle_useful(latency);
            if is_current {
                self.round.progressed_at = now;
            }
            // A slow peer must not teach us to wait for it.
            let latency = latency.min(2 * self.latency + OVERDUE_MIN);
            self.latency = (7 * self.latency + latency) / 8;
        } else {
            self.source(flight.peer).handle_useless(now);
        }
        if !flight.overdue {
            self.requeue(flight.round, &flight.work);
        }
        Ok(())
    }

    /// Like the two below, says whether the answer was of use, or that it was false.
    fn take_top(
        &mut self,
        certificate: Certificate,
        blocks: Vec<(u32, Hash)>,
    ) -> Result<bool, False> {
        if self.round.certified.is_none() {
            let certified = certificate.verify(&self.founding).ok();
            let certified =
                certified.filter(|it| Some(it.tick()) == self.round.tick).ok_or(False)?;
            self.round.blocks = self.copy.aim(blocks, &certified.header.entities)?.into();
            self.round.certified = Some(certified);
        }
        Ok(true)
    }

    fn take_blocks(
        &mut self,
        asked: &[u32],
        blocks: Vec<Vec<(u16, Change)>>,
    ) -> Result<bool, False> {
        let mut useful = false;
        for (&block, changes) in asked.iter().zip(blocks) {
            useful |=
                !self.copy.differs(block) || self.copy.adopt(block, changes, &mut self.pages)?;
        }
        Ok(useful)
    }

    fn take_pages(
        &mut self,
        names: &[PageName],
        pages: &[Option<Bytes>],
    ) -> io::Result<Result<bool, False>> {
        let given = names.iter().zip(pages).filter_map(|(name, page)| Some((name, page.as_ref()?)));
        if given.clone().any(|(name, bytes)| page_hash(bytes) != name.hash) {
            return Ok(Err(False));
        }
        // An honest answer is whole or full. A drip is taken, but earns nothing.
        let bytes: usize = given.clone().map(|(_, bytes)| bytes.len()).sum();
        let useful = 2 * given.clone().count() > names.len() || bytes >= ANSWER_BYTES / 2;
        let wanted = given.filter_map(|(name, bytes)| {
            let (_, page) = self.copy.missing_page((name.entity, name.number))?;
            (page.hash == name.hash).then_some((*name, &**page, &bytes[..]))
        });
        self.store.fill(wanted.collect())?;
        Ok(Ok(useful))
    }
}
