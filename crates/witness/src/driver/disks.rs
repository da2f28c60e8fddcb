//! Fills [`Known`] from the state folder, the archive, history and the notes, and tells ordering of it.
//!
//! A read that fails shows nothing, not even an absence, so it is repeated until it succeeds.

mod followed;
mod held_back;
mod notes;
mod tags;
#[cfg(test)]
mod tests;

use super::{Error, blocking};
use crate::{
    Config,
    known::{Followed, Known, Presence},
    reopening::Source,
};
use futures::FutureExt;
use held_back::HeldBack;
use hollowmere_history::{ArchiveError, History, Newest};
use hollowmere_host::{Runtime, watch};
use hollowmere_ordering::Elsewhere;
use hollowmere_protocol::{Certified, Tick};
use hollowmere_state::Certificates;
use parking_lot::Mutex;
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use tags::{Failure, InArchive, Tags};
use tokio::sync::Notify;

/// An archive that hangs must not keep a witness from starting.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const LATER_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// The same once nothing waits for the read.
const IDLE_RETRY_PAUSE: Duration = Duration::from_secs(20);
/// Between two tries to compare the known certificates with history.
const COMPARE_PAUSE: Duration = Duration::from_secs(5);
/// A disk can be mounted over the archive of a running witness, so its tag is looked for so often.
const TAG_PAUSE: Duration = Duration::from_secs(60);

/// One look at the archive: its notes, and its newest certificates.
type Look = (Result<InArchive, ArchiveError>, Newest);

/// Tells the archives that one run has met by their tags.
#[derive(Default)]
struct Archives {
    /// Those of the one whose ticks are in [`Known`].
    read: Option<BTreeSet<u64>>,
    /// Those that this run has given to its folders, or found in all of them.
    adopted: BTreeSet<u64>,
    /// Where history ended when an adopted archive was last seen.
    seen_at: Tick,
}

impl Archives {
    fn handle_adopted(&mut self, tag: u64, newest: Tick) {
        self.adopted.insert(tag);
        self.seen_at = newest;
    }
}

/// Lasts for one run of the driver.
#[derive(Clone)]
pub struct Disks {
    config: Config,
    history: History,
    /// The base of the running generation. No earlier tick shows that generation's log to be old.
    base: Tick,
    /// Where history's log ended when this run began.
    logged_at_start: Tick,
    /// The same without the ticks that this log has only [followed].
    own_logged: Tick,
    archives: Arc<Mutex<Archives>>,
    known: Arc<Mutex<Known>>,
    elsewhere: watch::Sender<Elsewhere>,
    /// Held while the state folder's marker and its note in the log folder are brought into line.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// Wakes [`Self::keep_notes`].
    news: Arc<Notify>,
    held_back: HeldBack,
}

impl Disks {
    pub async fn open(
        context: &impl Runtime,
        config: Config,
        mut history: hollowmere_history::Config,
        base: Tick,
    ) -> Result<(Self, History), Error> {
        let followed_after = followed::read_in_log(context).await.map_err(Error::Notes)?;
        // Once history is open it archives the followed ticks, which would pass for the archive's own.
        let look = match followed_after {
            Some(after) => look_at_archive(context, &config, after, FIRST_PATIENCE).await,
            None => None,
        };
        let (held_back, news) = (HeldBack::default(), Arc::<Notify>::default());
        if followed_after.is_some() {
            held_back.begin();
        }
        history.before_archiving = Some(held_back.hook(news.clone()));
        let history = History::open(context.child("history"), history).await?;
        let (archives, known, elsewhere, turn) = Default::default();
        let logged_at_start = history.newest_logged();
        let own_logged = logged_at_start.min(followed_after.unwrap_or(Tick::MAX));
        let disks = Self {
            config,
            history: history.clone(),
            base,
            logged_at_start,
            own_logged,
            archives,
            known,
            elsewhere,
            turn,
            news,
            held_back,
        };
        if let Some(look) = look {
            disks.add_archive(&look);
        }
        Ok((disks, history))
    }

    pub fn known<T>(&self, read: impl FnOnce(&Known) -> T) -> T {
        read(&self.known.lock())
    }

    pub fn update(&self, change: impl FnOnce(&mut Known)) {
        let known = &mut *self.known.lock();
        change(known);
        // A late read also sees what this start has written, but the log has those ticks too.
        let logged = self.base.max(self.history.newest_logged());
        let new = Elsewhere {
            beyond_history: Some(known.reached()).filter(|&it| it > logged).unwrap_or_default(),
            is_unread: known.unread().any(|source| source != Source::Log)
                || known.missing().any(|source| source == Source::Archive),
        };
        self.elsewhere.send_if_modified(|old| {
            // Ordering may not have looked yet.
            let beyond_history = new.beyond_history.max(old.beyond_history);
            std::mem::replace(old, Elsewhere { beyond_history, ..new }) != *old
        });
    }

    pub fn elsewhere(&self) -> watch::Receiver<Elsewhere> {
        self.elsewhere.subscribe()
    }

    /// Before a witness signs. One that has no seat follows the world like a follower, and needs only
    /// the archive's hand-overs, which may give it one.
    pub async fn read_all(&self, context: &impl Runtime, has_seat: bool) -> Result<(), Error> {
        let disk = self.config.disk.clone();
        let followed = blocking(context, move || followed::read(&*disk)).await?;
        let tags = Tags::read(context, &self.config).await?;
        self.update(|known| {
            known.followed = followed;
            known.set_presence(Source::State, tags.state());
        });
        self.read_state(context).await?;
        self.read_archive(context, &tags, FIRST_PATIENCE, has_seat).await;
        self.read_shown(context).await?;
        // The log may have been put back to before the hand-over that another folder holds.
        let handover = self.handover_after(self.history.newest());
        self.update(|known| handover.into_iter().for_each(|it| known.add_awaited(it)));
        if let Some(unread) = self.known(|known| known.unread().next()) {
            tracing::warn!("the {unread} cannot be read, and no vouch counts until it can");
        }
        for missing in self.known(|known| Vec::from_iter(known.missing())) {
            tracing::warn!(
                "the {missing} is not the one that this witness last used; is its disk mounted?"
            );
        }
        Ok(())
    }

    /// Tries again whatever is unread.
    pub async fn reread(self, context: impl Runtime, has_seat: bool) -> Result<(), Error> {
        let is_unread = |source| self.known(|known| known.unread().any(|it| it == source));
        let archive = self.reread_archive(&context, has_seat).map(Ok);
        let folders = async {
            while is_unread(Source::State) || is_unread(Source::Shown) {
                context.sleep(RETRY_PAUSE).await;
                self.read_state(&context).await?;
                self.read_shown(&context).await?;
            }
            Ok(())
        };
        futures::future::try_join(archive, folders).await.map(drop)
    }

    async fn reread_archive(&self, context: &impl Runtime, has_seat: bool) {
        let is_unread = || self.known(|known| known.unread().any(|it| it == Source::Archive));
        let is_missing = || self.known(|known| known.missing().any(|it| it == Source::Archive));
        let is_untagged = || self.known(|it| it.untagged().any(|it| it == Source::Archive));
        let is_due = || self.known(|it| it.was_never_read(Source::Archive)) || is_missing();
        while is_due() || is_untagged() {
            let is_awaited = is_unread() || is_missing() || has_seat && is_untagged();
            context.sleep(if is_awaited { RETRY_PAUSE } else { IDLE_RETRY_PAUSE }).await;
            let Ok(tags) = Tags::read(context, &self.config).await else { continue };
            self.read_archive(context, &tags, LATER_PATIENCE, has_seat).await;
        }
    }

    /// An operator may have mounted the archive, or copied ticks into it, since it was last read.
    pub async fn look_again(self, context: impl Runtime, count: u64) {
        // If a disk was mounted over the log or the state, the program is about to start afresh on that.
        while crate::place::check(&context, &self.config.check_place).await.is_err() {
            context.sleep(RETRY_PAUSE).await;
        }
        // A witness with which the world has moved need not wait for an archive that hangs.
        let patience = if self.known(Known::is_settled) { FIRST_PATIENCE } else { LATER_PATIENCE };
        match Tags::read(&context, &self.config).await {
            Ok(tags) => self.read_archive(&context, &tags, patience, true).await,
            Err(_) => self.update(|known| known.set_unread(Source::Archive, true)),
        }
        self.update(|known| known.look_count = count);
        self.reread_archive(&context, true).await;
    }

    /// Must come between opening a state and writing to it. Returns the certificate of that state.
    pub async fn read_state(&self, context: &impl Runtime) -> Result<Option<Certified>, Error> {
        let _turn = self.turn.lock().await;
        if self.known(Known::is_settled) {
            return Ok(None);
        }
        let Config { disk, founding, .. } = self.config.clone();
        let was_unknown = notes::was_state_unknown(context).await.map_err(Error::Notes)?;
        let look = move || Certificates::before_writing(&*disk, &founding, was_unknown);
        let Certificates { in_place, set_aside, unknown, unread_number, .. } =
            blocking(context, look).await??;
        if let Some(error) = unknown.as_ref().filter(|_| was_unknown.is_none()) {
            tracing::warn!(error, "the state's tick is not known");
        }
        self.update(|known| {
            in_place.iter().cloned().chain(set_aside).for_each(|it| known.add_reached(it));
            known.set_unread(Source::State, unknown.is_some());
        });
        notes::set_state_unknown(context, unknown.map(|_| unread_number))
            .await
            .map_err(Error::Notes)?;
        Ok(in_place.filter(|it| it.tick() > Tick(0)))
    }

    async fn read_archive(
        &self,
        context: &impl Runtime,
        tags: &Tags,
        patience: Duration,
        has_seat: bool,
    ) {
        let Some(look) = look_at_archive(context, &self.config, self.own_logged, patience).await
        else {
            return self.update(|known| known.set_unread(Source::Archive, true));
        };
        // The archive must not count as read and in place while only one of the two is known.
        let presence = look.0.as_ref().ok().map(|noted| tags.archive(noted));
        if let Some(doubt) = presence.filter(|&it| it != Presence::InPlace) {
            self.update(|known| known.set_presence(Source::Archive, doubt));
        }
        self.add_archive(&look);
        if presence == Some(Presence::InPlace) {
            self.update(|known| known.set_presence(Source::Archive, Presence::InPlace));
        }
        if let Some(record) =
            look.1.record.filter(|it| has_seat && it.tick() > self.logged_at_start)
        {
            self.history.reach_into_archive(&record).await;
        }
    }

    fn has_read(&self, archive: &InArchive) -> bool {
        self.archives.lock().read.as_ref() == Some(&archive.tags)
    }

    fn add_archive(&self, (noted, newest): &Look) {
        let error = newest.error.as_ref().or(noted.as_ref().err());
        if let Some(error) = error
            && !self.known(|known| known.was_never_read(Source::Archive))
        {
            tracing::warn!(%error, "the archive's newest tick is not known");
        }
        let was_read = noted.as_ref().is_ok_and(|it| self.has_read(it));
        // What the log has given to an archive since it was read tells nothing against another log.
        let given = if was_read { self.history.newest_logged() } else { Tick(0) };
        // Ordering must know that the log is old before the replica goes beyond it.
        self.update(|known| {
            known.set_unread(Source::Archive, error.is_some());
            for found in newest.record.iter().chain(&newest.state).cloned() {
                match noted {
                    Ok(_) if found.tick() <= given => known.add(found),
                    Ok(noted) => known.add_written(found, &noted.followed),
                    // Without the notes, nobody knows whether these ticks were only followed.
                    Err(_) => known.add_awaited(found),
                }
            }
        });
        if let (Ok(noted), None) = (noted, error) {
            self.archives.lock().read = Some(noted.tags.clone());
        }
    }

    async fn read_shown(&self, context: &impl Runtime) -> Result<(), Error> {
        let (shown, is_unread) =
            notes::read_shown(context, &self.config).await.map_err(Error::Notes)?;
        self.update(|known| {
            shown.into_iter().for_each(|it| known.add_awaited(it));
            known.handle_progress(self.history.newest(), &[]);
            known.set_unread(Source::Shown, is_unread);
        });
        Ok(())
    }

    /// A hand-over holds the certificate of the state that announced it.
    pub fn handover_after(&self, tick: Tick) -> Option<Certified> {
        let founding = &self.config.founding;
        let certificate = &founding.committees.newest().handover()?.certificate;
        (certificate.header.tick > tick).then(|| certificate.clone().verify(founding).ok())?
    }

    /// The newest tick whose certificate the next start would find too.
    pub fn newest_tick(&self) -> Tick {
        let known = self.known(|known| known.newest().map(Certified::tick));
        self.history.newest().max(known.unwrap_or_default())
    }

    /// Keeps a certificate that the operator or a stopped peer has shown, unless a later one is kept.
    /// An earlier one is still [compared with history](Self::compare_with_history).
    pub async fn keep_shown(&self, context: &impl Runtime, shown: Certified) -> Result<(), Error> {
        if shown.tick() > self.newest_tick() {
            notes::write_shown(context, &self.config, &shown).await.map_err(Error::Notes)?;
            self.update(|known| known.add_awaited(shown));
        } else {
            self.update(|known| known.add(shown));
        }
        Ok(())
    }

    /// For a witness that is lost. If the note cannot be written, its true log counts as old.
    pub async fn note_following(&self, context: &impl Runtime, through: Tick) -> Result<(), Error> {
        let before = self.known(|known| known.followed_through);
        if before.is_none() {
            if !self.known(Known::is_settled) {
                self.held_back.begin();
            }
            let _ = followed::write_in_log(context, self.own_logged).await;
        }
        let news = self.known.lock().follow(self.own_logged, through);
        if news.is_some() || before < Some(through) {
            self.news.notify_one();
        }
        if let Some(followed) = news {
            let disk = self.config.disk.clone();
            let _ = blocking(context, move || followed::write(&*disk, followed)).await?;
        }
        Ok(())
    }

    /// The operator says that any other folders than those in these places are lost for good.
    pub fn give_up(&self, folders: BTreeSet<Source>) {
        if self.known(|known| known.given_up != folders) {
            self.update(|known| known.given_up = folders);
            self.archives.lock().adopted.clear();
            self.news.notify_one();
        }
    }

    /// Writes the [tags], and the archive's note of [followed] ticks. Nothing waits for this.
    pub async fn keep_notes(self, mut context: impl Runtime) -> Infallible {
        let mut has_warned = false;
        loop {
            let written = self.write_notes(&mut context).await;
            if let Err(error) = &written
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "cannot note which folders this witness uses; trying again");
            }
            let pause = if written.is_ok() { TAG_PAUSE } else { COMPARE_PAUSE };
            let news = self.news.clone();
            let _ = context.timeout(pause, async move { news.notified().await }).await;
        }
    }

    async fn write_notes(&self, context: &mut impl Runtime) -> Result<(), Failure> {
        let held_count = self.held_back.count();
        let tags = Tags::read(context, &self.config).await?;
        let mut noted = InArchive::read(&self.config).await?;
        // Neither write may keep the other from being tried.
        let written = self.write_followed(context, &tags, &noted).await;
        let written = written.map(|through| self.held_back.release(held_count, through));
        let may_replace = |source| self.known(|known| known.may_replace(source));
        let may_adopt = (tags.state() == Presence::InPlace || may_replace(Source::State))
            && (tags.archive(&noted) == Presence::InPlace
                || may_replace(Source::Archive) && self.has_taken_over(&noted).await);
        if may_adopt {
            let was_read = self.has_read(&noted);
            let tag = tags.adopt(context, &self.config, &mut noted).await;
            if was_read {
                self.archives.lock().read = Some(noted.tags);
            }
            let tag = tag?;
            self.archives.lock().handle_adopted(tag, self.history.newest());
            tags::note_beside_key(context, &self.config, tag).await?;
        }
        Ok(written?)
    }

    /// Only an archive that was read gets a note, or that would excuse its own ticks.
    /// Returns the newest tick that this archive can take without telling against the true log.
    async fn write_followed(
        &self,
        context: &impl Runtime,
        tags: &Tags,
        noted: &InArchive,
    ) -> Result<Tick, ArchiveError> {
        if self.known(Known::is_settled) {
            return noted.set_followed(&self.config, None).await.map(|()| Tick::MAX);
        }
        let is_read =
            || self.has_read(noted) && !self.known(|it| it.was_never_read(Source::Archive));
        if self.known(|known| known.followed_through.is_some()) && !is_read() {
            self.read_archive(context, tags, LATER_PATIENCE, true).await;
        }
        let following = self.known(|known| known.following(self.own_logged));
        let Some(following) = following.filter(|_| is_read()) else {
            return Ok(self.own_logged.max(self.known(Known::reached)));
        };
        let note = noted.followed.iter().copied().fold(following, Followed::with);
        noted.set_followed(&self.config, Some(note)).await.map(|()| note.through)
    }

    /// The archive of this run may be away only for a moment. So a stranger replaces it only once it has later ticks.
    async fn has_taken_over(&self, other: &InArchive) -> bool {
        let seen_at = {
            let Archives { adopted, seen_at, .. } = &*self.archives.lock();
            if adopted.is_empty() || !adopted.is_disjoint(&other.tags) {
                return true;
            }
            *seen_at
        };
        tracing::warn!("another folder has taken the archive's place; is its disk mounted?");
        let Config { history, founding, .. } = &self.config;
        history.archive.newest_after(seen_at, founding).await.record.is_some()
    }

    /// The world has moved on with this witness, and history has passed every known tick.
    pub async fn settle(&self, context: &impl Runtime) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        self.update(Known::settle);
        self.held_back.end();
        self.news.notify_one();
        followed::remove_in_log(context).await.map_err(Error::Notes)?;
        // The note goes first, or it would bring the marker back.
        notes::set_state_unknown(context, None).await.map_err(Error::Notes)?;
        let disk = self.config.disk.clone();
        blocking(context, move || followed::remove(&*disk).and(Certificates::settle(&*disk)))
            .await??;
        notes::remove_shown(context, &self.config).await.map_err(Error::Notes)
    }

    /// Adds the newest certificate of history, and compares each known one with history once that has its tick.
    pub async fn compare_with_history(self, context: impl Runtime) -> Infallible {
        let (mut compared, newest) = (BTreeSet::from([Tick(0)]), self.history.newest());
        loop {
            let mut due = self.known(|known| BTreeSet::from_iter(known.ticks().chain([newest])));
            due.retain(|&it| !compared.contains(&it) && self.history.held_through(it - 1) >= it);
            for tick in due {
                if let Some(held) = self.history.inputs(tick).await {
                    self.update(|known| known.add(held.certified));
                    compared.insert(tick);
                }
            }
            context.sleep(COMPARE_PAUSE).await;
        }
    }
}

/// `None` if it takes too long.
async fn look_at_archive(
    context: &impl Runtime,
    config: &Config,
    after: Tick,
    patience: Duration,
) -> Option<Look> {
    let config = config.clone();
    // The tags come first, since the disk may be mounted between the two reads.
    let read = async move {
        let noted = InArchive::read(&config).await;
        (noted, config.history.archive.newest_after(after, &config.founding).await)
    };
    context.timeout(patience, read).await.ok()
}
