//! What a node knows to be certified from its own disks and from its operator, and what it cannot read.
//!
//! This is the one place for both, and all that signs asks it:
//!
//! | Signature | Rule |
//! | --- | --- |
//! | a vote or an attestation | A log that ends before [`Known::reached`] is old. No vouch counts while the state or the archive is [unread](Known::unread). Nothing is signed before the node has reached [`Known::awaited`]. |
//! | a reopening's statement | No base leaves out [`Known::newest`], and none is signed while anything is unread. |
//!
//! Only a good read, or the world's moving on with this node, ends an unread source.
//!
//! A folder is [missing](Known::missing) if another has taken its place. That may be for good, so the
//! operator can also give it up. Until then a witness that is not counted signs no statement, and no
//! vouch counts without the archive. A state can be computed again, so no vouch waits for that.
//! An [untagged](Known::untagged) folder may have taken another's place, and holds up the same statements.

use crate::reopening::Source;
use hollowmere_protocol::{Certified, Header, Tick};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    num::ParseIntError,
    str::FromStr,
};

/// The ticks that a node came to while it was lost, and signed nothing.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Followed {
    after: Tick,
    pub through: Tick,
}

impl Followed {
    /// The one note that takes the place of both. Where they differ on what a true log must have, it asks for more.
    pub fn with(self, other: Self) -> Self {
        Self { after: self.after.max(other.after), through: self.through.max(other.through) }
    }
}

impl fmt::Display for Followed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.after, self.through)
    }
}

impl FromStr for Followed {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (after, through) = text.split_once('-').unwrap_or_default();
        Ok(Self { after: Tick(after.parse()?), through: Tick(through.parse()?) })
    }
}

/// Whether a folder is the one that the witness last used.
#[derive(Clone, Copy, PartialEq)]
pub enum Presence {
    InPlace,
    Missing,
    /// The log or the key has no tag. This folder is new, moved or of an earlier release, or a mount point.
    Untagged,
}

#[derive(Default)]
pub struct Known {
    /// A few from each source.
    certificates: BTreeMap<Tick, Certified>,
    reached: Tick,
    /// The state folder's note.
    pub followed: Option<Followed>,
    /// How far the node has come in this run while it was lost.
    pub followed_through: Option<Tick>,
    awaited: Option<Header>,
    unread: BTreeSet<Source>,
    folders: BTreeMap<Source, Presence>,
    /// The operator has said that any other folders than the present ones are lost for good.
    pub given_up: BTreeSet<Source>,
    /// As in [`Facts`](crate::reopening::Facts).
    pub look_count: u64,
    is_settled: bool,
    fork: Option<[Certified; 2]>,
}

impl Known {
    /// A certificate that says nothing about this node's log.
    pub fn add(&mut self, certified: Certified) {
        self.compare(&certified);
        if certified.tick() > Tick(0) {
            self.certificates.entry(certified.tick()).or_insert(certified);
        }
    }

    /// The node itself has written this one to its state.
    pub fn add_reached(&mut self, certified: Certified) {
        let note = self.followed;
        self.add_written(certified, note.as_slice());
    }

    /// The same for any folder. Only its own `notes` excuse its ticks, since others were perhaps written without it.
    pub fn add_written(&mut self, certified: Certified, notes: &[Followed]) {
        let covers = |it: &&Followed| it.after < certified.tick() && certified.tick() <= it.through;
        let followed_after = notes.iter().filter(covers).map(|it| it.after).max();
        self.reached = self.reached.max(followed_after.unwrap_or(certified.tick()));
        if followed_after.is_some() { self.add_awaited(certified) } else { self.add(certified) }
    }

    /// The followed ticks beyond all that the folders had, and beyond the log's own tick `logged`.
    /// While a source is unread, nobody knows which ticks the node had before.
    pub fn following(&self, logged: Tick) -> Option<Followed> {
        self.beyond(logged).filter(|_| self.unread().next().is_none())
    }

    fn beyond(&self, logged: Tick) -> Option<Followed> {
        let (after, through) = (self.reached.max(logged), self.followed_through?);
        (after < through).then_some(Followed { after, through })
    }

    /// The node is lost, and has come to `through`. Returns the state folder's note, if that is news.
    pub fn follow(&mut self, logged: Tick, through: Tick) -> Option<Followed> {
        self.followed_through = self.followed_through.max(Some(through));
        // This note excuses nothing in the archive, so it need not wait for that.
        let new = self.beyond(logged).filter(|_| self.unread().all(|it| it == Source::Archive))?;
        let note = self.followed.into_iter().fold(new, Followed::with);
        (self.followed.replace(note) != Some(note)).then_some(note)
    }

    /// Others have told the node of this one, so its log may be whole and still end earlier.
    pub fn add_awaited(&mut self, certified: Certified) {
        let all = self.awaited.into_iter().chain([certified.header]);
        self.awaited = all.max_by_key(|header| header.tick);
        self.add(certified);
    }

    /// Keeps the evidence if this certificate is of another branch than a known one.
    pub fn compare(&mut self, other: &Certified) {
        let near = self.certificates.range(other.tick().saturating_sub(1)..=other.tick().next());
        let pairs =
            near.map(|(&tick, it)| if tick <= other.tick() { [it, other] } else { [other, it] });
        let mut forks = pairs.filter(|[first, second]| match first.tick() == second.tick() {
            true => first.header != second.header,
            false => first.header.state_hash() != second.header.previous,
        });
        self.fork = self.fork.take().or(forks.next().map(|pair| pair.map(Certified::clone)));
    }

    pub fn set_unread(&mut self, source: Source, is_unread: bool) {
        self.unread.remove(&source);
        self.unread.extend(is_unread.then_some(source));
    }

    pub fn set_presence(&mut self, source: Source, presence: Presence) {
        self.folders.insert(source, presence);
    }

    /// The folders that the node last used, that are not in their places, and that may hold a later certificate.
    pub fn missing(&self) -> impl Iterator<Item = Source> {
        self.doubted(Presence::Missing)
    }

    /// The folders of which the node cannot know whether they are missing.
    pub fn untagged(&self) -> impl Iterator<Item = Source> {
        self.doubted(Presence::Untagged)
    }

    fn doubted(&self, presence: Presence) -> impl Iterator<Item = Source> {
        let sources = self.folders.iter().filter(move |it| *it.1 == presence).map(|it| *it.0);
        sources.filter(|&source| !self.may_replace(source))
    }

    /// Whether the folder that is in this place may stay there, whichever it is.
    pub fn may_replace(&self, source: Source) -> bool {
        self.is_settled || self.given_up.contains(&source)
    }

    /// History or the state has come to `saved`, and these results follow from final inputs.
    pub fn handle_progress(&mut self, saved: Tick, executed: &[Header]) {
        self.awaited.take_if(|awaited| awaited.tick <= saved || executed.contains(awaited));
    }

    /// The world has moved on with this node, so nothing that is unread can be beyond its history.
    pub fn settle(&mut self) {
        self.is_settled = true;
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    pub fn newest(&self) -> Option<&Certified> {
        self.certificates.values().next_back()
    }

    pub fn ticks(&self) -> impl Iterator<Item = Tick> {
        self.certificates.keys().copied()
    }

    /// The newest tick in the state folder or the archive that a true log must have come to.
    pub fn reached(&self) -> Tick {
        self.reached
    }

    /// A certified tick that the node has not come to, so that its votes might lead elsewhere.
    pub fn awaited(&self) -> Option<Tick> {
        self.awaited.map(|header| header.tick)
    }

    /// The sources that may hold a later certificate.
    pub fn unread(&self) -> impl Iterator<Item = Source> {
        self.unread.iter().copied().filter(|_| !self.is_settled)
    }

    /// Such a source may hold another branch, even once it can hold no later tick.
    pub fn was_never_read(&self, source: Source) -> bool {
        self.unread.contains(&source)
    }

    pub fn fork(&self) -> Option<&[Certified; 2]> {
        self.fork.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Hash;
    use hollowmere_testing::TestCommittee;

    #[test]
    fn a_certificate_of_another_branch_is_a_fork_at_its_tick_and_at_both_neighbours() {
        let world = TestCommittee::of(4);
        let branch = |inputs| {
            let next = |last: &Header| {
                Some(Header {
                    tick: last.tick.next(),
                    previous: last.state_hash(),
                    inputs,
                    ..*last
                })
            };
            let headers = std::iter::successors(Some(world.founding.first_header()), next);
            Vec::from_iter(headers.skip(1).take(4).map(|header| world.certify(header)))
        };
        let (ours, theirs) = (branch(Hash([1; 32])), branch(Hash([2; 32])));
        let fork_with = |other: &Certified| {
            let mut known = Known::default();
            known.add_reached(ours[1].clone());
            known.compare(other);
            known.fork().map(|pair| pair.each_ref().map(|it| it.tick().0))
        };
        assert!(ours.iter().all(|it| fork_with(it).is_none()));
        let forks = Vec::from_iter(theirs[..3].iter().map(fork_with));
        assert_eq!(forks, [Some([1, 2]), Some([2, 2]), Some([2, 3])]);
    }

    #[test]
    fn a_tick_that_was_only_followed_is_awaited_and_an_earlier_log_is_still_old() {
        let world = TestCommittee::of(4);
        let at = |tick| world.certify(Header { tick: Tick(tick), ..world.founding.first_header() });
        let mut lost = Known::default();
        lost.add_reached(at(5));
        lost.set_unread(Source::State, true);
        assert!(lost.follow(Tick(0), Tick(9)).is_none());
        lost.set_unread(Source::State, false);
        let mut known = Known { followed: lost.follow(Tick(0), Tick(9)), ..Known::default() };
        known.add_reached(at(9));
        assert_eq!((known.reached(), known.awaited()), (Tick(5), Some(Tick(9))));
        known.add_reached(at(12));
        assert_eq!(known.reached(), Tick(12), "the lost node never came to that tick");
        assert_eq!(known.follow(Tick(0), Tick(20)).unwrap().to_string(), "12-20");
    }

    #[test]
    fn an_unread_archive_holds_up_only_its_own_note() {
        let world = TestCommittee::of(4);
        let at = |tick| world.certify(Header { tick: Tick(tick), ..world.founding.first_header() });
        let mut lost = Known::default();
        lost.add_reached(at(5));
        lost.set_unread(Source::Archive, true);
        let mut known = Known { followed: lost.follow(Tick(0), Tick(9)), ..Known::default() };
        assert!(lost.following(Tick(0)).is_none());
        known.add_reached(at(9));
        assert_eq!(known.reached(), Tick(5));
        known.add_written(at(7), &[]);
        assert_eq!(known.reached(), Tick(7), "the archive's own ticks still count");
    }

    #[test]
    fn a_note_in_the_archive_excuses_neither_the_state_nor_what_the_lost_log_had() {
        let world = TestCommittee::of(4);
        let at = |tick| world.certify(Header { tick: Tick(tick), ..world.founding.first_header() });
        let (mut known, note) = (Known::default(), Known::default().follow(Tick(5), Tick(9)));
        known.add_written(at(9), note.as_slice());
        assert_eq!(known.reached(), Tick(5));
        known.add_reached(at(7));
        assert_eq!(known.reached(), Tick(7));
    }

    #[test]
    fn a_shown_tick_is_awaited_until_it_is_saved_or_computed_alike() {
        let world = TestCommittee::of(4);
        let header = Header { tick: Tick(9), ..world.founding.first_header() };
        let awaited = |saved, executed: &[Header]| {
            let mut known = Known::default();
            known.add_awaited(world.certify(header));
            known.handle_progress(Tick(saved), executed);
            known.awaited()
        };
        assert_eq!([awaited(9, &[]), awaited(8, &[header])], [None, None]);
        assert_eq!(awaited(8, &[Header { inputs: Hash([1; 32]), ..header }]), Some(Tick(9)));
    }
}
