//! The archive may lie on another disk than the log, and so hold later ticks than a log that was lost or
//! put back. Those are saved ticks like any other: they are read, served, and counted as held.

use crate::History;
use crate::archive::{Archive, ArchiveError, WorldArchive};
use crate::log::{Stage, Write};
use crate::segment::{CHAPTER_TICKS, Contents, Frame, Span};
use hollowmere_protocol::{Certificate, Certified, Founding, Tick};
use std::{ops::RangeInclusive, time::Duration};

const RECORD_PAUSE: Duration = Duration::from_millis(200);

/// The newest certificates that an archive holds beyond some tick.
#[derive(Debug, Default)]
pub struct Newest {
    /// That of a tick's record.
    pub record: Option<Certified>,
    /// That of an archived state.
    pub state: Option<Certified>,
    /// After an error nobody knows whether the archive holds later ones.
    pub error: Option<ArchiveError>,
}

impl Newest {
    fn note<T: Default>(&mut self, read: Result<T, ArchiveError>) -> T {
        read.unwrap_or_else(|error| {
            self.error.get_or_insert(error);
            T::default()
        })
    }
}

impl Archive {
    /// Also learns the hand-overs that it holds. A name alone proves nothing, since the file may have
    /// been copied from a cheat.
    pub async fn newest_after(&self, after: Tick, founding: &Founding) -> Newest {
        let (archive, mut newest) = (WorldArchive::new(self, founding.id()), Newest::default());
        newest.note(self.read_chain_after(founding.committees.newest().epoch(), founding).await);
        let mut passed_over = Vec::new();
        let chapters = newest.note(archive.chapters().await);
        for &chapter in chapters.range(after.0 / CHAPTER_TICKS..).rev() {
            let mut spans = Vec::from_iter(newest.note(archive.list(chapter).await));
            spans.sort_by_key(|span| span.last);
            for span in spans.into_iter().rev() {
                let found = newest.record.as_ref().map_or(after, Certified::tick);
                if span.last > found {
                    let read = archive.newest_in(span, found.next()..=span.last, founding).await;
                    newest.record = newest.note(read).or(newest.record.take());
                    passed_over.push(span);
                }
            }
            if newest.record.is_some() {
                break;
            }
        }
        // A whole record with a false certificate shows nothing, but a damaged one may have been true.
        let found = newest.record.as_ref().map_or(after, Certified::tick);
        for span in passed_over.into_iter().filter(|span| span.last > found) {
            let bytes = newest.note(archive.read_frame(span, span.last).await);
            if Frame::at(&bytes, 0, &founding.id()).is_none() {
                newest.error.get_or_insert(ArchiveError::Damaged(span.last));
            }
        }
        for tick in newest.note(self.state_ticks(&founding.id()).await) {
            if tick > after && newest.state.is_none() {
                let certificate = newest.note(self.state_certificate(&founding.id(), tick).await);
                newest.state = newest.note(verify(certificate, founding));
            }
        }
        newest
    }
}

impl WorldArchive {
    /// The last of these ticks whose certificate the segment holds. Only damage makes this read it all.
    pub async fn newest_in(
        &self,
        span: Span,
        ticks: RangeInclusive<Tick>,
        founding: &Founding,
    ) -> Result<Option<Certified>, ArchiveError> {
        let (first, last) = (span.first.max(*ticks.start()), span.last.min(*ticks.end()));
        let of_tick = |frame: Option<Frame>, tick| {
            verify(frame.filter(|it| it.tick == tick).and_then(|it| it.certificate()), founding)
        };
        let bytes = self.read_frame(span, last).await?;
        if let Some(certified) = of_tick(Frame::at(&bytes, 0, &founding.id()), last)? {
            return Ok(Some(certified));
        }
        let contents = Contents::new(span, &self.read(span).await?, founding);
        let newest_first = (first.0..=last.0).rev().map(Tick);
        let mut found = newest_first.filter_map(|it| of_tick(contents.frame(it), it).transpose());
        found.next().transpose()
    }
}

/// `None` for a false certificate. One whose committee is not known yet may well be true.
fn verify(
    certificate: Option<Certificate>,
    founding: &Founding,
) -> Result<Option<Certified>, ArchiveError> {
    let Some(certificate) = certificate else { return Ok(None) };
    if certificate.header.epoch > founding.committees.newest().epoch() {
        return Err(ArchiveError::UnknownEpoch(certificate.header.epoch.0));
    }
    Ok(certificate.verify(founding).ok())
}

impl History {
    /// Moves this tick's record from the log to the archive now. That comes before its certificate goes
    /// there in any other form, so that a witness which has only its archive left can reach every certified tick in it.
    pub(crate) async fn archive_record(&self, tick: Tick) {
        let stage = || self.shared.log.lock().stage_of(tick);
        if stage() == Some(Stage::Open) {
            let _ = self.writes.send(Write::Close);
        }
        while matches!(stage(), Some(Stage::Open | Stage::Full)) {
            self.shared.tasks.sleep(RECORD_PAUSE).await;
        }
    }

    /// Whether a hand-over of this tick would outlast the tick's record, if the log were lost now.
    pub fn awaits_its_record(&self, tick: Tick) -> bool {
        self.shared.awaits_its_record(tick)
    }

    /// Makes the archive's [newest record](Newest::record) the newest tick, unless the log has a later one.
    pub async fn reach_into_archive(&self, record: &Certified) {
        let logged = self.newest_logged();
        if record.tick() > logged {
            self.shared.newest.send_modify(|newest| *newest = record.tick().max(*newest));
            self.shared.archive.forget_listings().await;
            self.shared.note_seams(vec![logged.next()]).await;
        }
    }

    /// The newest tick that the log has held since it was opened, or 0.
    pub fn newest_logged(&self) -> Tick {
        self.shared.log.lock().newest_ever
    }

    /// Whether the archive was listed, so that [`Self::held_through`] counts its ticks.
    pub fn is_listed(&self) -> bool {
        self.shared.inventory.lock().listed
    }

    /// Whether the archive's first listing has neither ended nor failed.
    pub fn is_listing(&self) -> bool {
        let inventory = self.shared.inventory.lock();
        !inventory.listed && inventory.listing_error.is_none()
    }

    /// Whether a log file that cannot be read may hold a tick after the newest.
    pub fn may_hide_later_ticks(&self) -> bool {
        let next = self.newest().next();
        self.shared.log.lock().reach.may_hide(next)
    }
}
