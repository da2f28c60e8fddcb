//! Reads the folders and the notes beside the key into [`Evidence`] and [`Known`], and writes the notes.
//! Only the [judge](crate::judge) says what follows from them.
//!
//! A read that fails is repeated until it succeeds.

mod notes;
mod stamps;
#[cfg(test)]
mod tests;

use super::{Error, blocking};
use crate::{
    Config, KeyNote,
    judge::{Evidence, Reading, Verdict},
    known::Known,
    reopening::Source,
};
use futures::FutureExt;
use hollowmere_history::History;
use hollowmere_host::{Runtime, watch};
use hollowmere_ordering::Elsewhere;
use hollowmere_protocol::{Certified, Header, Tick};
use hollowmere_state::Certificates;
use parking_lot::Mutex;
use stamps::{BORROWED, FOLLOWED, TAG};
use std::{collections::BTreeSet, convert::Infallible, io, sync::Arc, time::Duration};
use tokio::sync::Notify;

/// An archive that hangs must not keep a witness from starting.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const LATER_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Between two tries to write a note, or to compare the known certificates with history.
const LONG_PAUSE: Duration = Duration::from_secs(5);
/// Between two looks at the archive while nothing waits for it.
const IDLE_PAUSE: Duration = Duration::from_secs(60);

/// Lasts for one run of the driver.
#[derive(Clone)]
pub struct Disks {
    config: Config,
    history: History,
    /// The base of the running generation. No earlier tick shows that generation's log to be old.
    base: Tick,
    /// Where history's log ended when this run began.
    logged_at_start: Tick,
    /// Nobody else in this run has a use for ticks that only the archive holds.
    has_seat: bool,
    pub known: Arc<Mutex<Known>>,
    evidence: Arc<Mutex<Evidence>>,
    verdict: watch::Sender<Verdict>,
    elsewhere: watch::Sender<Elsewhere>,
    /// Held while the state folder's marker and its note in the log folder are brought into line.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// Wakes [`Self::tend_archive`].
    news: Arc<Notify>,
}

impl Disks {
    pub async fn open(
        context: &impl Runtime,
        config: Config,
        mut history: hollowmere_history::Config,
        (base, has_seat): (Tick, bool),
    ) -> Result<(Self, History), Error> {
        let evidence = Evidence { is_following: (!has_seat).then_some(false), ..<_>::default() };
        let verdict = watch::Sender::new(evidence.judge());
        let judged = verdict.clone();
        history.before_archiving = Some(Arc::new(move || {
            let mut judged = judged.subscribe();
            async move { _ = judged.wait_for(|it| it.may_archive).await }.boxed()
        }));
        let history = History::open(context.child("history"), history).await?;
        let (known, elsewhere, turn, news) = Default::default();
        let disks = Self {
            config,
            history: history.clone(),
            base,
            logged_at_start: history.newest_logged(),
            has_seat,
            known,
            evidence: Arc::new(evidence.into()),
            verdict,
            elsewhere,
            turn,
            news,
        };
        Ok((disks, history))
    }

    pub fn verdict(&self) -> Verdict {
        self.verdict.borrow().clone()
    }

    /// Ordering's part of the verdict.
    pub fn elsewhere(&self) -> watch::Receiver<Elsewhere> {
        self.elsewhere.subscribe()
    }

    pub fn is_settled(&self) -> bool {
        self.evidence.lock().is_settled
    }

    pub fn update(&self, change: impl FnOnce(&mut Evidence)) {
        let evidence = &mut *self.evidence.lock();
        change(evidence);
        let verdict = evidence.judge();
        // A late read also sees what this start has written, but the log has those ticks too.
        let logged = self.base.max(self.history.newest_logged());
        let beyond = Some(verdict.reached).filter(|&it| it > logged).unwrap_or_default();
        self.elsewhere.send_if_modified(|old| {
            // Ordering may not have looked yet.
            let beyond_history = beyond.max(old.beyond_history);
            let new = Elsewhere { beyond_history, is_unread: verdict.holds_up_vouches() };
            std::mem::replace(old, new) != new
        });
        self.verdict.send_if_modified(|old| std::mem::replace(old, verdict) != *old);
    }

    /// Returns the newest tick among them, or 0.
    fn learn(&self, found: impl IntoIterator<Item = Certified>) -> Tick {
        let add = |newest: Tick, certified: Certified| {
            let tick = certified.tick();
            self.known.lock().add(certified);
            newest.max(tick)
        };
        found.into_iter().fold(Tick(0), add)
    }

    /// Before a witness signs. One that has no seat follows the world like a follower, and needs only
    /// the archive's hand-overs, which may give it one.
    pub async fn read_all(&self, context: &impl Runtime) -> Result<(), Error> {
        stamps::migrate(context, &self.config).await?;
        let stamp = stamps::read(context, &self.config, Source::State).await?;
        let log_tags = notes::TAG.read(context).await?;
        let key_tag = match read_note(context, &self.config.last_tag).await? {
            Ok(tag) => tag.map_or(Reading::Absent, Reading::Found),
            Err(_) => Reading::Unreadable,
        };
        let key_tick = Tick(read_note(context, &self.config.last_tick).await??.unwrap_or(0));
        let unsaved = read_note(context, &self.config.last_unsaved).await??;
        self.update(|it| {
            // It only adds to the tick's note, and goes with that.
            it.key_attested = Tick(unsaved.filter(|_| key_tick > Tick(0)).unwrap_or(0));
            (it.state.stamp, it.log_tags) = (Some(stamp), log_tags);
            (it.key_tag, it.key_tick, it.marked) = (key_tag, key_tick, self.config.mark.attested());
        });
        self.read_state(context).await?;
        self.read_archive(context, FIRST_PATIENCE).await;
        self.read_shown(context).await?;
        // The log may have been put back to before the hand-over that another folder holds.
        let handover = self.learn(self.handover_after(self.history.newest()));
        self.update(|it| it.shown = it.shown.max(handover));
        let Verdict { unread, missing, .. } = self.verdict();
        if let Some(unread) = unread.first() {
            tracing::warn!("the {unread} cannot be read, and no vouch counts until it can");
        }
        for missing in missing {
            tracing::warn!(
                "the {missing} is not the one that this witness last used; is its disk mounted?"
            );
        }
        Ok(())
    }

    /// Until the state and the shown certificate have been read.
    pub async fn reread(self, context: impl Runtime) -> Result<(), Error> {
        while !self.verdict().unread.is_disjoint(&[Source::State, Source::Shown].into()) {
            context.sleep(RETRY_PAUSE).await;
            self.read_state(&context).await?;
            self.read_shown(&context).await?;
        }
        Ok(())
    }

    /// An operator may have mounted a disk, or copied ticks into the archive, since it was last read.
    pub async fn look_again(self, context: impl Runtime) {
        // If a disk was mounted over the log or the state, the program is about to start afresh on that.
        while crate::place::check(&context, &self.config.check_place).await.is_err() {
            context.sleep(RETRY_PAUSE).await;
        }
        // A witness with which the world has moved need not wait for an archive that hangs.
        let patience = if self.is_settled() { FIRST_PATIENCE } else { LATER_PATIENCE };
        self.read_archive(&context, patience).await;
        self.news.notify_one();
    }

    /// Must come between opening a state and writing to it. Returns the certificate of that state.
    pub async fn read_state(&self, context: &impl Runtime) -> Result<Option<Certified>, Error> {
        let _turn = self.turn.lock().await;
        if self.is_settled() {
            return Ok(None);
        }
        let Config { disk, founding, .. } = self.config.clone();
        let was_unknown = notes::UNKNOWN_STATE.read(context).await?.pop_last();
        let look = move || Certificates::before_writing(&*disk, &founding, was_unknown);
        let Certificates { in_place, set_aside, unknown, unread_number, .. } =
            blocking(context, look).await??;
        if let Some(error) = unknown.as_ref().filter(|_| was_unknown.is_none()) {
            tracing::warn!(error, "the state's tick is not known");
        }
        let newest = self.learn(in_place.iter().cloned().chain(set_aside));
        self.update(|Evidence { state, .. }| {
            (state.newest, state.is_unread) = (state.newest.max(newest), unknown.is_some());
        });
        let number = unknown.map(|_| was_unknown.unwrap_or(unread_number));
        notes::UNKNOWN_STATE.set(context, number).await?;
        Ok(in_place.filter(|it| it.tick() > Tick(0)))
    }

    async fn read_archive(&self, context: &impl Runtime, patience: Duration) {
        let (config, reader, after) =
            (self.config.clone(), context.child("archive"), self.logged_at_start);
        let read = async move {
            let found = config.history.archive.newest_after(after, &config.founding).await;
            // The stamp comes last, since it is written before the ticks that it speaks of.
            (found, stamps::read(&reader, &config, Source::Archive).await)
        };
        let Ok((found, stamp)) = context.timeout(patience, read).await else {
            return self.update(|it| it.archive.is_unread = true);
        };
        let error = found.error.map(Error::from);
        let newest = self.learn(found.record.iter().chain(&found.state).cloned());
        // Ordering must know that the log is old before the replica goes beyond it.
        self.update(|Evidence { archive, .. }| {
            let error = error.as_ref().or(stamp.as_ref().err());
            if let Some(error) = error.filter(|_| !archive.is_unread) {
                tracing::warn!(%error, "the archive's newest tick is not known");
            }
            (archive.newest, archive.is_unread) = (archive.newest.max(newest), error.is_some());
            archive.stamp = stamp.ok().or(archive.stamp.take());
        });
        if let Some(record) = found.record.filter(|_| self.has_seat) {
            self.history.reach_into_archive(&record).await;
        }
    }

    async fn read_shown(&self, context: &impl Runtime) -> Result<(), Error> {
        let (shown, is_unread) =
            notes::read_shown(context, &self.config).await.map_err(Error::Notes)?;
        let shown = self.learn(shown);
        self.update(|it| (it.shown, it.is_shown_unread) = (it.shown.max(shown), is_unread));
        self.handle_progress(self.history.newest(), &[]);
        Ok(())
    }

    /// History or the state has come to `saved`, and these results follow from final inputs.
    pub fn handle_progress(&self, saved: Tick, executed: &[Header]) {
        let alike = executed.iter().rfind(|it| self.known.lock().has(it));
        self.update(|it| {
            it.come_to = it.come_to.max(saved).max(alike.map_or(Tick(0), |header| header.tick));
            it.is_log_unread = self.history.may_hide_later_ticks();
            it.marked = self.config.mark.attested();
        });
    }

    /// A hand-over holds the certificate of the state that announced it.
    pub fn handover_after(&self, tick: Tick) -> Option<Certified> {
        let founding = &self.config.founding;
        let certificate = &founding.committees.newest().handover()?.certificate;
        (certificate.header.tick > tick).then(|| certificate.clone().verify(founding).ok())?
    }

    /// The newest tick whose certificate the next start would find too.
    pub fn newest_tick(&self) -> Tick {
        let known = self.known.lock().newest().map(Certified::tick);
        self.history.newest().max(known.unwrap_or_default())
    }

    /// Keeps a certificate that the operator or a stopped peer has shown, unless a later one is kept.
    /// An earlier one is still [compared with history](Self::compare_with_history).
    pub async fn keep_shown(&self, context: &impl Runtime, shown: Certified) -> Result<(), Error> {
        if shown.tick() > self.newest_tick() {
            notes::write_shown(context, &self.config, &shown).await.map_err(Error::Notes)?;
            self.update(|it| it.shown = shown.tick());
        }
        self.known.lock().add(shown);
        Ok(())
    }

    /// A lost witness stamps its state folder before it follows. If that fails, its true log counts as old.
    pub async fn handle_following(&self, context: &impl Runtime, is_following: Option<bool>) {
        let Evidence { state, is_following: before, is_settled, .. } = self.evidence.lock().clone();
        if is_following != before && is_following.is_some() {
            self.update(|it| it.is_following = is_following);
            self.news.notify_one();
        }
        let is_stamped = state.stamp.is_some_and(|it| it.followed_after.is_some());
        if is_following == Some(true) && !is_stamped && !state.is_unread && !is_settled {
            let _ = self.stamp(context, (Source::State, FOLLOWED), Some(state.newest.0)).await;
        }
    }

    async fn stamp(
        &self,
        context: &impl Runtime,
        (source, kind): (Source, &str),
        value: Option<u64>,
    ) -> Result<(), Error> {
        stamps::set(context, &self.config, (source, kind), value).await?;
        let stamp = Some(stamps::read(context, &self.config, source).await?);
        let is_state = source == Source::State;
        self.update(|it| if is_state { it.state.stamp = stamp } else { it.archive.stamp = stamp });
        Ok(())
    }

    /// The operator says that any other folders than those in these places are lost for good.
    pub fn give_up(&self, folders: BTreeSet<Source>) {
        if self.evidence.lock().given_up != folders {
            self.update(|it| it.given_up = folders);
            self.news.notify_one();
        }
    }

    /// Reads the archive while it is in doubt, and keeps the stamps and tags up to date.
    pub async fn tend_archive(self, mut context: impl Runtime) -> Infallible {
        let mut has_warned = false;
        loop {
            let written = self.write_stamps(&mut context).await;
            if let Err(error) = &written
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "cannot note which folders this witness uses; trying again");
            }
            let Verdict { unread, missing, untagged, .. } = self.verdict();
            let is_doubted = [unread, missing].iter().any(|it| it.contains(&Source::Archive))
                || self.has_seat && untagged.contains(&Source::Archive);
            // An archive may hold another branch, even once it can hold no later tick.
            let is_unread = self.evidence.lock().archive.is_unread;
            let pause = match (is_doubted, is_unread || written.is_err()) {
                (true, _) => RETRY_PAUSE,
                (_, true) => LONG_PAUSE,
                _ => IDLE_PAUSE,
            };
            let news = self.news.clone();
            let _ = context.timeout(pause, async move { news.notified().await }).await;
            if is_doubted || is_unread {
                self.read_archive(&context, LATER_PATIENCE).await;
            }
        }
    }

    async fn write_stamps(&self, context: &mut impl Runtime) -> Result<(), Error> {
        let Config { history, founding, .. } = &self.config;
        let Evidence { is_settled, is_following, .. } = *self.evidence.lock();
        if is_settled {
            self.stamp(context, (Source::Archive, FOLLOWED), None).await?;
        } else if is_following == Some(true) && !self.verdict().may_archive {
            let found = history.archive.newest_after(Tick(0), founding).await;
            found.error.map_or(Ok(()), Err)?;
            let newest = self.learn(found.record.into_iter().chain(found.state));
            self.stamp(context, (Source::Archive, FOLLOWED), Some(newest.0)).await?;
        }

        let evidence = self.evidence.lock().clone();
        let Some(tag) = evidence.tag_for_all(|| context.next_u64()) else { return Ok(()) };
        for source in [Source::Archive, Source::State] {
            if evidence.given_up.contains(&source) && evidence.key_tag == Reading::Found(tag) {
                self.stamp(context, (source, BORROWED), Some(tag)).await?;
            }
            self.stamp(context, (source, TAG), Some(tag)).await?;
        }
        notes::TAG.set(context, Some(tag)).await?;
        self.update(|it| it.log_tags = [tag].into());
        if let Some(note) = self.config.last_tag.clone()
            && evidence.key_tag != Reading::Found(tag)
        {
            blocking(context, move || note.write(tag)).await?.map_err(Error::BesideKey)?;
            self.update(|it| it.key_tag = Reading::Found(tag));
        }
        Ok(())
    }

    /// The world has moved on with this witness, and history has passed every known tick.
    pub async fn settle(&self, context: &impl Runtime) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        self.update(|it| it.is_settled = true);
        self.news.notify_one();
        self.stamp(context, (Source::State, FOLLOWED), None).await?;
        // The note goes first, or it would bring the marker back.
        notes::UNKNOWN_STATE.set(context, None).await?;
        let disk = self.config.disk.clone();
        blocking(context, move || Certificates::settle(&*disk)).await??;
        notes::remove_shown(context, &self.config).await
    }

    /// Adds the newest certificate of history, and compares each known one with history once that has its tick.
    pub async fn compare_with_history(self, context: impl Runtime) -> Infallible {
        let (mut compared, newest) = (BTreeSet::from([Tick(0)]), self.history.newest());
        loop {
            let mut due = BTreeSet::from_iter(self.known.lock().ticks().chain([newest]));
            due.retain(|&it| !compared.contains(&it) && self.history.held_through(it - 1) >= it);
            for tick in due {
                if let Some(held) = self.history.inputs(tick).await {
                    self.known.lock().add(held.certified);
                    compared.insert(tick);
                }
            }
            context.sleep(LONG_PAUSE).await;
        }
    }
}

async fn read_note(
    context: &impl Runtime,
    note: &Option<Arc<dyn KeyNote>>,
) -> Result<io::Result<Option<u64>>, Error> {
    let Some(note) = note.clone() else { return Ok(Ok(None)) };
    Ok(blocking(context, move || note.read()).await?)
}
