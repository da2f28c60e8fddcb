//! Which concerns are open. One that passes quickly is never opened, and one that comes and goes stays open.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use super::{Concern, Concerns, Sight, Subject};

/// Any one seat can open a new vote in every tick.
const VOTES_PER_HOUR_MAX: usize = 12;

pub struct Steady {
    tracks: BTreeMap<Subject, Track>,
    votes_opened: VecDeque<Instant>,
}

struct Track {
    concern: Concern,
    first_seen: Instant,
    /// When a sight last failed to show that it is over.
    last_possible: Instant,
    is_open: bool,
}

/// How long after its first sight a concern is opened if it is seen, and how long it must be gone to be over.
fn patience(subject: &Subject) -> [Duration; 2] {
    let seconds = match subject {
        Subject::Halt | Subject::Vouch => [10, 3],
        Subject::Disk => [0, 300],
        // Each use of an archive that succeeds clears its error for a moment.
        Subject::Archive => [10, 20],
        Subject::Vote(_) => [3, 3],
    };
    seconds.map(Duration::from_secs)
}

impl Steady {
    /// With those that an earlier process left open.
    pub fn new(open: impl Iterator<Item = (Subject, Concern)>, now: Instant) -> Self {
        let track = |concern| Track { concern, first_seen: now, last_possible: now, is_open: true };
        let tracks = open.map(|(subject, concern)| (subject, track(concern))).collect();
        Self { tracks, votes_opened: VecDeque::new() }
    }

    pub fn handle_sight(&mut self, sight: Sight, now: Instant) {
        self.tracks.retain(|subject, track| {
            if !sight.shows_no(subject) && (track.is_open || sight.concerns.contains_key(subject)) {
                track.last_possible = now;
            }
            now - track.last_possible < patience(subject)[1]
        });
        self.votes_opened.retain(|&at| now - at < Duration::from_hours(1));
        for (subject, concern) in sight.concerns {
            let (is_vote, [wait, _]) = (matches!(subject, Subject::Vote(_)), patience(&subject));
            let mut track = match self.tracks.remove(&subject) {
                Some(old) => Track { concern, ..old },
                None => Track { concern, first_seen: now, last_possible: now, is_open: false },
            };
            let has_room = !is_vote || self.votes_opened.len() < VOTES_PER_HOUR_MAX;
            if !track.is_open && has_room && now - track.first_seen >= wait {
                track.is_open = true;
                self.votes_opened.extend(is_vote.then_some(now));
            }
            self.tracks.insert(subject, track);
        }
    }

    pub fn open(&self) -> Concerns {
        let open = self.tracks.iter().filter(|(_, track)| track.is_open);
        open.map(|(subject, track)| (subject.clone(), track.concern.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which the set of open concerns changes, and its sizes. `None` is a node that knows nothing.
    fn changes(seconds: u64, seen: impl Fn(u64) -> Option<Vec<Subject>>) -> Vec<(u64, usize)> {
        let (start, concern) = (Instant::now(), Concern { what: "".into(), next_step: "".into() });
        let mut steady = Steady::new([].into_iter(), start);
        let look = |second| {
            let (seen, before) = (seen(second), steady.open());
            let concerns = seen.iter().flatten().map(|it| (it.clone(), concern.clone())).collect();
            let sight = Sight { concerns, is_current: seen.is_some(), ..Sight::default() };
            steady.handle_sight(sight, start + Duration::from_secs(second));
            (steady.open() != before).then(|| (second, steady.open().len()))
        };
        (0..seconds).filter_map(look).collect()
    }

    #[test]
    fn a_short_halt_is_not_told_and_a_long_one_lasts_until_the_world_is_seen_to_move() {
        let seen = |second| match second {
            0..8 | 20..40 => Some(vec![Subject::Halt]),
            40..100 => None,
            _ => Some(vec![]),
        };
        assert_eq!(changes(200, seen), [(30, 1), (102, 0)]);
    }

    #[test]
    fn a_disk_that_fails_now_and_then_is_told_once() {
        let seen = |second| {
            Some(Vec::from_iter((second % 100 == 0 && second < 900).then_some(Subject::Disk)))
        };
        assert_eq!(changes(2000, seen), [(0, 1), (1100, 0)]);
    }

    /// journal/bugs/refused-notice-hid-halts.md
    #[test]
    #[should_panic(expected = "the other seat's vote is not told")]
    fn known_issue_a_seat_that_keeps_changing_its_vote_holds_up_no_other_seat_s() {
        let seen = |second: u64| {
            let vote = if second < 200 { (second / 10).to_string() } else { "another's".into() };
            Some(vec![Subject::Vote(vote)])
        };
        let open_count = changes(600, seen).last().unwrap().1;
        assert_eq!(open_count, 1, "the other seat's vote is not told");
    }

    #[test]
    fn a_seat_that_keeps_changing_its_vote_floods_nobody_and_holds_up_no_halt() {
        let seen = |second: u64| {
            let vote = Subject::Vote((second / 10).to_string());
            Some(if second < 3000 { vec![vote] } else { vec![vote, Subject::Halt] })
        };
        let changes = changes(3500, seen);
        assert_eq!((changes.len(), changes.last()), (2 * VOTES_PER_HOUR_MAX + 1, Some(&(3010, 1))));
    }
}
