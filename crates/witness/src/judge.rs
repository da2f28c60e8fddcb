//! The one judge of what a witness finds in its folders and beside its key. Voting, reopening, archiving
//! and `status` all act on its [`Verdict`], and none of them reads the [`Evidence`].
//!
//! Any folder may be the true one, an empty one, an old copy or unreadable. So no folder is believed
//! when it lacks something, and each is believed in what it shows:
//!
//! | Evidence | Shows |
//! | --- | --- |
//! | a certificate in the state folder or the archive | that the true log came so far, unless a lost witness only followed that tick |
//! | a tick beside the key, or in the mark | that the key has attested so far |
//! | a tag that one folder has and another lacks | that the second is not the one that was last used, unless the key has moved on from that tag |
//! | an error | nothing, not even an absence |

#[cfg(test)]
mod tests;

use crate::reopening::{Source, Veto};
use hollowmere_protocol::Tick;
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Reading<T> {
    Found(T),
    #[default]
    Absent,
    Unreadable,
}

/// What a witness notes in its state folder and in its archive.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stamp {
    /// Folders that were used together share a random tag.
    pub tags: BTreeSet<u64>,
    /// The tag that it took over from a folder that was given up, and that the other one still has.
    pub borrowed: Option<u64>,
    /// Where the folder ended when a lost witness began to write to it. Its true log may only be
    /// unmounted, and must not seem old for the ticks that were followed without it.
    pub followed_after: Option<Tick>,
}

/// The state folder or the archive.
#[derive(Clone, Debug, Default)]
pub struct Folder {
    /// `None` while it cannot be read.
    pub stamp: Option<Stamp>,
    /// Of the certificates that were found there.
    pub newest: Tick,
    /// Whether a part that cannot be read may hold a later one.
    pub is_unread: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Evidence {
    pub key_tag: Reading<u64>,
    /// A certified tick that the key has attested, by the note beside it.
    pub key_tick: Tick,
    /// A tick that the key has attested and did not see certified, by its second note.
    pub key_attested: Tick,
    /// The newest tick that the key has attested, by the mark.
    pub marked: Tick,
    pub log_tags: BTreeSet<u64>,
    /// Whether a file of the history log that cannot be read may hold a later tick.
    pub is_log_unread: bool,
    pub state: Folder,
    pub archive: Folder,
    /// The newest tick of which the operator, a stopped peer or a hand-over has told.
    pub shown: Tick,
    pub is_shown_unread: bool,
    /// The newest known tick that the witness has saved, or has computed alike from final inputs.
    pub come_to: Tick,
    /// Whether the witness is lost and has attested nothing in this run. `None` until ordering has read its log.
    pub is_following: Option<bool>,
    /// The operator has said that any other folders than the present ones are lost for good.
    pub given_up: BTreeSet<Source>,
    /// The world has moved on with this witness, so no folder can hold a tick beyond its history.
    pub is_settled: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Verdict {
    /// A log whose ticks and final cuts end before this one is old.
    pub reached: Tick,
    /// The key has attested this tick, and saw it certified.
    pub noted: Tick,
    /// The key has attested this tick, which may be certified.
    pub marked: Tick,
    /// A certified tick that the witness has not come to, so that its votes might lead elsewhere.
    pub awaited: Option<Tick>,
    /// What may hold a later certificate, and cannot be read.
    pub unread: BTreeSet<Source>,
    /// The folders that the witness last used, and in whose places it has found others.
    pub missing: BTreeSet<Source>,
    /// The folders of which it cannot know that: they are new or moved, or else mount points.
    pub untagged: BTreeSet<Source>,
    /// Whether a segment can go to the archive without making the true log seem old.
    pub may_archive: bool,
}

impl Evidence {
    pub fn judge(&self) -> Verdict {
        let mut verdict = Verdict {
            noted: self.key_tick,
            marked: self.marked.max(self.key_attested),
            may_archive: self.is_settled
                || self.is_following == Some(false)
                || self.archive.stamp.as_ref().is_some_and(|it| it.followed_after.is_some()),
            ..Verdict::default()
        };
        let mut awaited = self.shown;
        // Tags go to the archive, the state, the log and the key in turn, so each must have those of the later ones.
        let mut later_tags = self.log_tags.clone();
        for (source, folder) in [(Source::State, &self.state), (Source::Archive, &self.archive)] {
            // Without the stamp, nobody knows which ticks were only followed.
            let followed_after =
                folder.stamp.as_ref().map_or(Some(Tick(0)), |it| it.followed_after);
            let own = folder.newest.min(followed_after.unwrap_or(Tick::MAX));
            verdict.reached = verdict.reached.max(own);
            awaited = awaited.max(if own < folder.newest { folder.newest } else { Tick(0) });
            verdict.unread.extend((folder.is_unread || folder.stamp.is_none()).then_some(source));

            let Some(Stamp { tags, .. }) = &folder.stamp else { continue };
            let has_keys_tag = matches!(self.key_tag, Reading::Found(tag) if tags.contains(&tag));
            let cannot_tell = self.log_tags.is_empty() || self.key_tag == Reading::Absent;
            match (later_tags.is_subset(tags), has_keys_tag, cannot_tell) {
                _ if self.is_settled || self.given_up.contains(&source) => {}
                (true, true, _) => {}
                (true, false, true) => _ = verdict.untagged.insert(source),
                _ => _ = verdict.missing.insert(source),
            }
            // A folder from a backup has a tag that the key has left behind, and so have the true folders.
            let is_past = |tag| matches!(self.key_tag, Reading::Found(own) if is_after(own, tag));
            later_tags.extend(tags.iter().filter(|&&tag| !is_past(tag)));
        }
        verdict.awaited = Some(awaited).filter(|&tick| tick > self.come_to);
        verdict.unread.extend(self.is_shown_unread.then_some(Source::Shown));
        verdict.unread.extend(self.is_log_unread.then_some(Source::Log));
        verdict.unread.retain(|_| !self.is_settled);
        verdict
    }

    /// The tag that the folders and the key must all get, unless they have it, or one of them is in doubt.
    ///
    /// Folders that replace others get a new tag once the world has moved on with them, so that the others
    /// pass no more. Until then nothing is signed on them, and a disk that was given up may still return.
    pub fn tag_for_all(&self, draw: impl FnOnce() -> u64) -> Option<u64> {
        let Verdict { missing, untagged, .. } = self.judge();
        let stamps = [self.state.stamp.as_ref()?, self.archive.stamp.as_ref()?];
        let [state, archive] = stamps.map(|it| &it.tags);
        let is_spent = |tag| self.is_settled && stamps.iter().any(|it| it.borrowed == Some(tag));
        let of_key = if let Reading::Found(tag) = self.key_tag { Some(tag) } else { None };
        let fit = self.log_tags.is_subset(state) && state.is_subset(archive);
        let shared = state.first().copied().filter(|&tag| fit && !is_spent(tag));
        let has_all =
            |tag| of_key == Some(tag) && self.log_tags.iter().eq([&tag]) && *state == self.log_tags;
        if !missing.is_empty() || !untagged.is_empty() || shared.is_some_and(has_all) {
            return None;
        }
        let new = || {
            let random = draw();
            of_key.map_or(random, |last| successor(last, random))
        };
        Some(of_key.filter(|_| !self.is_settled).or(shared).unwrap_or_else(new))
    }
}

/// A tag's upper half counts a key's changes of folders, from a random start. Its lower half is random.
fn successor(tag: u64, random: u64) -> u64 {
    (tag >> 32).wrapping_add(1) << 32 | random & u64::from(u32::MAX)
}

/// Two unrelated tags pass for that once in four million times.
fn is_after(tag: u64, earlier: u64) -> bool {
    (1..=1024).contains(&((tag >> 32) as u32).wrapping_sub((earlier >> 32) as u32))
}

impl Verdict {
    /// The newest tick that the key is known to have attested. A log of attestations that ends earlier is old.
    pub fn signed(&self) -> Tick {
        self.noted.max(self.marked)
    }

    /// Whether something may yet show the log to be old. A state can be computed again, so no vouch
    /// waits for one that is missing.
    pub fn holds_up_vouches(&self) -> bool {
        self.unread.iter().any(|&it| it != Source::Log) || self.missing.contains(&Source::Archive)
    }

    /// Why the witness must not sign a reopening from `base`. The operator hears of a disk to mount before any waiver.
    pub fn veto(&self, base: Tick, is_counted: bool) -> Option<Veto> {
        let unread = self.unread.first().copied().map(Veto::Unread);
        let missing = self.missing.first().copied().map(Veto::Missing);
        let untagged = self.untagged.first().copied().map(Veto::Untagged);
        // A log that is known to be true has every tick that the other folders had.
        let strange = missing.or(untagged).filter(|_| !is_counted);
        let noted = (self.noted > base).then_some(Veto::Noted(self.noted));
        let marked = (self.marked > base).then_some(Veto::Attested(self.marked));
        unread.or(strange).or(noted).or(marked)
    }
}
