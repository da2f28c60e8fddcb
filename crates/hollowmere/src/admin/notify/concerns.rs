//! What one report shows of the things that need an operator, in the operator's words.

use hollowmere_protocol::Tick;
use hollowmere_witness::{PhaseLabel, Standing};
use serde::{Deserialize, Serialize};

use super::Concerns;
use crate::{
    admin::{Report, explain, stands_still},
    commands::advice,
};

/// The most urgent first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Halt,
    Vouch,
    /// That of the log or of the state.
    Disk,
    Archive,
    /// With what the vote would do, as in "a vote to ...".
    Vote(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Concern {
    pub what: String,
    pub next_step: String,
}

#[derive(Default)]
pub struct Sight {
    pub concerns: Concerns,
    /// Whether the node sees the world move. One that opens its disks or catches up cannot say that anything is over.
    pub is_current: bool,
    /// Whether the node knows that it needs no vouch, which can be so in a halt too.
    pub needs_no_vouch: bool,
}

impl Sight {
    /// `has_restarted` says that a disk's error has ended the node's work since the last report.
    pub fn of(report: &Report, has_restarted: bool, motions: Vec<String>) -> Self {
        use PhaseLabel::{Following, LeftOut, Retired, Signing, Stalled};
        let status = &report.status;
        let is_current = matches!(status.phase, Signing | Following | Stalled | LeftOut | Retired);
        let mut concerns = Concerns::new();
        let mut add = |subject, what: String, next_step: &str| {
            concerns.insert(subject, Concern { what, next_step: next_step.into() });
        };

        let step = advice::next_step(report);
        if report.due > Tick(0) && (step.is_some() || stands_still(status)) {
            let (phase, meaning) = explain(&status.phase);
            let what =
                format!("No tick has come since {}. This node is {phase}: {meaning}", status.saved);
            add(Subject::Halt, what, step.as_deref().unwrap_or("run `hollowmere status`"));
        }
        if let Some(step) = step.filter(|step| step.contains(advice::VOUCH)) {
            add(
                Subject::Vouch,
                "The world waits for your word that this log is no backup".into(),
                &step,
            );
        }

        let disk_error = match status.phase {
            _ if has_restarted => Some("this node started again after a disk's error".into()),
            Stalled => status.disk_error().or(Some(explain(&status.phase).1.into())),
            _ => status.disk_error(),
        };
        if let Some(error) = disk_error {
            let step = "read the node's log and the kernel's, and then make room, mount the disk or replace it";
            add(Subject::Disk, format!("A disk fails: {error}"), step);
        }
        if let Some(error) = &report.archive_error {
            let step =
                "mend that before the log's disk fills, and delete nothing from the log folder";
            add(Subject::Archive, format!("The archive fails: {error}"), step);
        }

        // The votes in an old state may have ended long ago.
        if is_current && status.witness.is_some() {
            let proposals = report.witnesses.iter().filter_map(|row| row.vote);
            let amendments = proposals.filter(|&it| Some(it) != report.coming).map(|it| {
                (format!("adopt {it:.16} from tick {}", it.amendment.first_tick), "amend")
            });
            for (aim, command) in amendments.chain(motions.into_iter().map(|it| (it, "nominate"))) {
                let step = format!(
                    "if you agree, vote with `hollowmere {command}`; `hollowmere status` has the count"
                );
                add(Subject::Vote(aim.clone()), format!("A vote is open to {aim}"), &step);
            }
        }
        let needs_no_vouch = status.standing.is_some_and(|it| it != Standing::Unsure);
        Self { concerns, is_current, needs_no_vouch }
    }

    pub fn shows_no(&self, subject: &Subject) -> bool {
        let is_known = self.is_current || *subject == Subject::Vouch && self.needs_no_vouch;
        is_known && !self.concerns.contains_key(subject)
    }
}

impl Subject {
    /// For programs.
    pub fn event(&self) -> &'static str {
        match self {
            Self::Halt => "halt",
            Self::Vouch => "vouch",
            Self::Disk => "disk",
            Self::Archive => "archive",
            Self::Vote(_) => "vote",
        }
    }

    pub fn ending(&self) -> String {
        match self {
            Self::Halt => "The halt is over".into(),
            Self::Vouch => "Your vouch is no longer needed".into(),
            Self::Disk => "The disk works again".into(),
            Self::Archive => "The archive works again".into(),
            Self::Vote(aim) => {
                format!("The vote to {aim} has ended; `hollowmere status` shows what is adopted")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_witness::Status;

    fn sight(phase: PhaseLabel, due: u64, has_restarted: bool) -> Sight {
        let status = Status { phase, ..Status::default() };
        Sight::of(
            &Report { status, due: Tick(due), ..Report::default() },
            has_restarted,
            Vec::new(),
        )
    }

    #[test]
    fn a_world_that_has_not_begun_is_not_halted_and_a_node_that_opens_ends_nothing() {
        assert!(sight(PhaseLabel::NoQuorum, 9, false).concerns.contains_key(&Subject::Halt));
        assert!(sight(PhaseLabel::NoQuorum, 0, false).concerns.is_empty());
        let opening = sight(PhaseLabel::Opening, 9, true);
        assert_eq!(Vec::from_iter(opening.concerns.keys()), [&Subject::Disk]);
        assert!(!opening.shows_no(&Subject::Halt));
        assert!(sight(PhaseLabel::Following, 9, false).shows_no(&Subject::Halt));
    }
}
