//! Every way in which a witness's four folders can be true, empty, old or unreadable at a start.

use super::*;
use Is::*;

/// The key has attested up to `NEWEST`. Old copies end at `COPIED`, and a lost witness has followed to `FOLLOWED`.
const COPIED: Tick = Tick(10);
const NEWEST: Tick = Tick(20);
const FOLLOWED: Tick = Tick(30);
const TAG: u64 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Is {
    True,
    /// The true one, after a start that had no log.
    Followed,
    Empty,
    Old,
    /// An old one with another tag, as a mount point that was once used.
    Used,
    Unreadable,
}

#[derive(Clone, Copy, Debug)]
struct Start {
    key: Is,
    log: Is,
    state: Is,
    archive: Is,
}

impl Is {
    fn tick(self) -> Tick {
        match self {
            True => NEWEST,
            Followed => FOLLOWED,
            Old | Used => COPIED,
            Empty | Unreadable => Tick(0),
        }
    }

    fn tag(self) -> Option<u64> {
        (self.tick() > Tick(0)).then_some(TAG + u64::from(self == Used))
    }

    fn is_true(self) -> bool {
        matches!(self, True | Followed)
    }

    fn folder(self) -> Folder {
        let followed_after = (self == Followed).then_some(NEWEST);
        let stamp =
            Stamp { tags: self.tag().into_iter().collect(), borrowed: None, followed_after };
        Folder {
            stamp: (self != Unreadable).then_some(stamp),
            newest: self.tick(),
            is_unread: self == Unreadable,
        }
    }
}

impl Start {
    fn all() -> impl Iterator<Item = Self> {
        const KINDS: [Is; 6] = [True, Followed, Empty, Old, Used, Unreadable];
        let start = |number: usize| {
            let [key, log, state, archive] = [1, 6, 36, 216].map(|it| KINDS[number / it % 6]);
            Self { key, log, state, archive }
        };
        (0..1296).map(start).filter(|it| it.key != Followed && it.log != Followed)
    }

    fn evidence(self) -> Evidence {
        let found = self.key.tag().map_or(Reading::Absent, Reading::Found);
        Evidence {
            key_tag: if self.key == Unreadable { Reading::Unreadable } else { found },
            key_tick: self.key.tick(),
            log_tags: self.log.tag().into_iter().collect(),
            is_log_unread: self.log == Unreadable,
            state: self.state.folder(),
            archive: self.archive.folder(),
            come_to: self.log.tick(),
            ..Evidence::default()
        }
    }

    /// As ordering compares.
    fn is_log_old(self) -> bool {
        let verdict = self.evidence().judge();
        verdict.reached.max(verdict.signed()) > self.log.tick()
    }

    fn folders(self) -> [(Source, Is); 2] {
        [(Source::State, self.state), (Source::Archive, self.archive)]
    }
}

#[test]
fn a_true_log_never_seems_old_and_true_folders_hold_up_nothing() {
    for start in Start::all().filter(|it| it.log == True) {
        assert!(!start.is_log_old(), "{start:?}");
        if [start.key, start.state, start.archive].into_iter().all(Is::is_true) {
            let verdict = start.evidence().judge();
            assert!(
                !verdict.holds_up_vouches() && verdict.veto(NEWEST, false).is_none(),
                "{start:?}"
            );
        }
    }
}

#[test]
fn one_true_folder_shows_any_other_log_to_be_old() {
    for start in Start::all().filter(|it| it.log != True) {
        let has_true_folder = [start.key, start.state, start.archive].into_iter().any(Is::is_true);
        assert!(!has_true_folder || start.is_log_old(), "{start:?}");
    }
}

/// The exception is the assumption of docs/internals/restarts.md: every folder went back together.
#[test]
fn a_false_vouch_counts_only_if_no_folder_is_unreadable_and_the_archive_is_as_old_as_the_log() {
    for start in Start::all().filter(|it| matches!(it.log, Old | Used) && !it.is_log_old()) {
        let counts = !start.evidence().judge().holds_up_vouches();
        let is_key_silent = start.key == Empty || start.key == start.log;
        let state_fits = start.state == Empty || start.state == start.log;
        assert_eq!(counts, is_key_silent && state_fits && start.archive == start.log, "{start:?}");
    }
}

#[test]
fn the_true_key_folder_forbids_an_earlier_base_whatever_is_given_up() {
    for start in Start::all().filter(|it| it.key == True) {
        for given_up in [BTreeSet::new(), [Source::State, Source::Archive].into()] {
            let verdict = Evidence { given_up, ..start.evidence() }.judge();
            assert!(
                [false, true].iter().all(|&it| verdict.veto(NEWEST - 1, it).is_some()),
                "{start:?}"
            );
        }
    }
}

#[test]
fn no_uncounted_member_signs_beside_a_folder_that_is_empty_unreadable_or_not_the_keys() {
    for start in Start::all() {
        let fits = |it: Is| it.tag().is_some() && it.tag() == start.key.tag();
        let is_sound =
            fits(start.state) && fits(start.archive) && (fits(start.log) || start.log == Empty);
        assert_eq!(start.evidence().judge().veto(FOLLOWED, false).is_none(), is_sound, "{start:?}");
    }
}

#[test]
fn an_error_is_no_absence_and_a_followed_tick_is_awaited() {
    for start in Start::all() {
        let verdict = start.evidence().judge();
        for (source, is) in start.folders() {
            assert_eq!(verdict.unread.contains(&source), is == Unreadable, "{start:?}");
            assert!(is != Unreadable || verdict.veto(FOLLOWED, true).is_some(), "{start:?}");
        }
        let has_followed = start.state == Followed || start.archive == Followed;
        assert_eq!(verdict.awaited, has_followed.then_some(FOLLOWED), "{start:?}");
    }
}

#[test]
fn a_stranger_gets_a_tag_only_by_the_operators_word_or_the_worlds_moving_on() {
    const NEW: u64 = 9;
    for start in Start::all() {
        let is_stranger = |it: Is| it.tag().is_none() || it.tag() != start.key.tag();
        let has_stranger = is_stranger(start.state) || is_stranger(start.archive);
        assert!(!has_stranger || start.evidence().tag_for_all(|| NEW).is_none(), "{start:?}");

        let is_readable = start.state != Unreadable && start.archive != Unreadable;
        let given_up =
            Evidence { given_up: [Source::State, Source::Archive].into(), ..start.evidence() };
        let settled = Evidence { is_settled: true, ..start.evidence() };
        if has_stranger && is_readable && start.key == True {
            assert_eq!(
                given_up.tag_for_all(|| NEW),
                Some(TAG),
                "the true disk would be missing: {start:?}"
            );
            assert!(settled.tag_for_all(|| NEW).is_some_and(|it| it != TAG), "{start:?}");
        }
    }
}

#[test]
fn a_tag_that_only_the_state_has_tells_against_the_archive_unless_the_key_has_left_it_behind() {
    let start = Start { key: True, log: True, state: True, archive: True };
    let settled = Evidence { is_settled: true, ..Start { archive: Empty, ..start }.evidence() };
    let next = settled.tag_for_all(|| u64::MAX).unwrap();
    for (of_state, of_others, is_held_up) in [(TAG, next, false), (next, TAG, true)] {
        let mut evidence = Evidence { key_tag: Reading::Found(of_others), ..start.evidence() };
        evidence.log_tags = [of_others].into();
        evidence.archive.stamp.as_mut().unwrap().tags = [of_others].into();
        evidence.state.stamp.as_mut().unwrap().tags = [of_state].into();
        assert_eq!(evidence.judge().holds_up_vouches(), is_held_up);
    }
}
