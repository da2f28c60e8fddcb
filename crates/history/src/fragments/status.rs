//! What an operator and a leaver are told of shared history.

use hollowmere_protocol::{Tick, WitnessId, safe_quorum};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharingStatus {
    /// The tick of the state from which these figures come, or 0 before there is one.
    pub tick: Tick,
    /// From which tick on whole chapters may be deleted. `None` after a vote to stop.
    pub deletes_from: Option<Tick>,
    /// Only full archives keep the ticks before this one whole.
    pub whole_from: Tick,
    /// The first tick and the slack of the thinnest chapter that seats have given up, if they have any.
    pub thinnest: Option<(Tick, i32)>,
    pub slack_needed: i32,
    /// The chapters of which this seat lacks a fragment that it should hold.
    pub lacking_chapters: usize,
    /// The seats that have failed this witness's challenges for a day.
    pub failing_seats: Vec<WitnessId>,
    /// By its setting, or by the note in its archive.
    #[serde(default)]
    pub is_full_archive: bool,
    /// Why the next whole chapter stays, if it is old enough to go.
    pub kept_because: Option<String>,
    pub error: Option<String>,
}

impl SharingStatus {
    /// By how many seats the thinnest chapter falls short of its slack.
    pub fn shortfall(&self) -> u64 {
        self.thinnest.map_or(0, |(_, slack)| (self.slack_needed - slack).max(0) as u64)
    }

    /// Whether every shared chapter would still outlast the cheats after these seats were removed. The
    /// fragments of a holder that moves into a gap do not count either.
    pub fn can_spare(&self, removed: &[WitnessId], seat_count: usize) -> bool {
        let rest = seat_count - removed.len();
        let moved = removed.iter().filter(|&&seat| usize::from(seat) < rest).count();
        let cheats = |count| (count - safe_quorum(count)) as i32;
        let cost = (removed.len() + moved) as i32 + cheats(rest) - cheats(seat_count);
        self.thinnest.is_none_or(|(_, slack)| slack >= cost)
    }

    /// For the operator.
    pub fn lines(&self) -> Vec<String> {
        let Self { whole_from, slack_needed, lacking_chapters, failing_seats, .. } = self;
        let thinnest = self.thinnest.map(|(first, slack)| {
            format!("ticks before {whole_from}; the thinnest chapter, from tick {first}, has a slack of {slack} seats, and should have {slack_needed}")
        });
        let lines = [
            thinnest.or(Some("every chapter is still whole".into())),
            match self.deletes_from {
                Some(first) => {
                    (first > self.tick).then(|| format!("nothing is deleted before tick {first}"))
                }
                None => {
                    (self.tick > Tick(0)).then(|| "the world has voted to delete no more".into())
                }
            },
            (*lacking_chapters > 0).then(|| {
                format!("fragments of {lacking_chapters} chapters are still to be made here")
            }),
            (!failing_seats.is_empty())
                .then(|| format!("seats {failing_seats:?} do not give what they have pledged")),
            self.is_full_archive.then(|| {
                "this is a full archive, by `full_archive` or fragments/full-archive.*.note".into()
            }),
            self.kept_because
                .as_ref()
                .map(|why| format!("the next chapter stays whole, since {why}")),
            self.error.clone(),
        ];
        lines.into_iter().flatten().collect()
    }

    /// Whether the pledges in a state of this tick or a later one leave every shared chapter its slack.
    pub fn is_safe_since(&self, tick: Tick) -> bool {
        self.tick >= tick && self.shortfall() == 0 && self.error.is_none()
    }
}
