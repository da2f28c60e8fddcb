//! How far a witness may trust its own log, as one pure function of the evidence.
//!
//! A disk that was restored from an image looks exactly like one that lost power. So nothing on the
//! disk can raise a witness's standing, and nor can any number of answers from peers.
//! `docs/internals/restarts.md` has the same table as [`Evidence::standing`], and the argument for it.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize, de::IntoDeserializer};

/// Each standing allows all that the one before it does.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// The log is known to lack something, so the witness signs nothing.
    Lost,
    /// The log may be a backup, so the witness signs only what more than a third, all sure, have signed.
    #[default]
    Unsure,
    /// The operator says that the log is no backup, so the witness signs freely and answers probes.
    Vouched,
    /// The log holds all that matters of what the key has signed, so the witness also backs the unsure.
    Sure,
}

impl Standing {
    /// Whether others may rely on what the witness says that its key has signed.
    pub fn is_counted(self) -> bool {
        self >= Self::Vouched
    }
}

/// What an operator has promised for every start. A false promise counts as a cheat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StandingWord {
    #[default]
    None,
    /// "This key never runs on another machine or another log."
    KeyNeverMoves,
    /// The same, and "this disk is never restored from a backup or a snapshot."
    NeverRestored,
}

impl std::str::FromStr for StandingWord {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl std::fmt::Display for StandingWord {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum LogIs {
    /// Nothing shows a flaw, which is true of a backup too.
    Whole,
    /// The mark, the state, the archive or a finalization shows that the key has gone further.
    Old,
    /// Absent, damaged or unreadable.
    #[default]
    Missing,
}

/// What the [mark](crate::Mark) recorded, if it is the one that the key last ran with.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded,
)]
pub enum MarkSays {
    /// There is no such mark, as after a reboot, or the witness was unsure.
    #[default]
    Nothing,
    Sure,
    Vouched,
    /// Sure or vouched, but so long ago that the key may have run elsewhere since.
    Stale,
}

/// All that decides a witness's standing in one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Evidence {
    /// The world has moved past this start's nonce, in this epoch or an earlier one.
    pub has_rejoined: bool,
    pub log: LogIs,
    pub mark: MarkSays,
    /// The log of the epoch before, which lies on the same disk, is old.
    pub is_previous_old: bool,
    /// Another process had the key before this one began to vote.
    pub has_met_twin: bool,
    /// The state or the archive could not be read, and may yet show the log to be old.
    pub is_unread: bool,
    /// The operator has vouched for this start.
    pub is_vouched: bool,
    pub standing_word: StandingWord,
}

impl Evidence {
    /// The first row that matches decides.
    pub fn standing(&self) -> Standing {
        use {Standing::*, StandingWord::*};
        match self {
            Self { has_rejoined: true, .. } => Sure,
            Self { log: LogIs::Old | LogIs::Missing, .. } => Lost,
            Self { mark: MarkSays::Sure, has_met_twin: false, .. } => Sure,
            Self { is_previous_old: true, .. } => Lost,
            Self { mark: MarkSays::Vouched, has_met_twin: false, .. } => Vouched,
            Self { is_unread: true, .. } => Unsure,
            Self { is_vouched: true, .. } => Vouched,
            Self { has_met_twin: true, .. } => Unsure,
            Self { mark: MarkSays::Stale, standing_word: KeyNeverMoves, .. } => Vouched,
            Self { standing_word: NeverRestored, .. } => Vouched,
            Self { .. } => Unsure,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All evidence of a witness that has not rejoined.
    fn all() -> Vec<Evidence> {
        use {LogIs::*, MarkSays::*, StandingWord::*};
        let mut all = Vec::new();
        for log in [Whole, Old, Missing] {
            for mark in [Nothing, Sure, Vouched, Stale] {
                for standing_word in [None, KeyNeverMoves, NeverRestored] {
                    all.extend((0..16).map(|bits| Evidence {
                        has_rejoined: false,
                        log,
                        mark,
                        is_previous_old: bits & 1 != 0,
                        has_met_twin: bits & 2 != 0,
                        is_unread: bits & 4 != 0,
                        is_vouched: bits & 8 != 0,
                        standing_word,
                    }));
                }
            }
        }
        all
    }

    #[test]
    fn only_rejoining_or_a_fresh_sure_mark_makes_a_witness_sure() {
        for it in all() {
            let is_proof =
                (it.log, it.mark, it.has_met_twin) == (LogIs::Whole, MarkSays::Sure, false);
            assert_eq!(it.standing() == Standing::Sure, is_proof, "{it:?}");
            assert_eq!(Evidence { has_rejoined: true, ..it }.standing(), Standing::Sure);
        }
    }

    #[test]
    fn no_word_helps_a_lost_log_and_no_new_one_counts_while_evidence_is_unread() {
        for it in all() {
            assert!(it.log == LogIs::Whole || it.standing() == Standing::Lost, "{it:?}");
            let is_in_doubt = it.is_unread && it.mark != MarkSays::Vouched || it.is_previous_old;
            assert!(!is_in_doubt || it.standing() != Standing::Vouched, "{it:?}");
        }
    }

    #[test]
    fn the_first_standing_word_covers_a_long_stop_and_the_second_a_reboot_too() {
        use {Standing::*, StandingWord::*};
        let after = |mark, has_met_twin| {
            let evidence = Evidence { log: LogIs::Whole, mark, has_met_twin, ..<_>::default() };
            [None, KeyNeverMoves, NeverRestored]
                .map(|standing_word| Evidence { standing_word, ..evidence }.standing())
        };
        assert_eq!(after(MarkSays::Vouched, false), [Vouched; 3]);
        assert_eq!(after(MarkSays::Stale, false), [Unsure, Vouched, Vouched]);
        assert_eq!(after(MarkSays::Nothing, false), [Unsure, Unsure, Vouched]);
        assert_eq!(after(MarkSays::Sure, true), [Unsure; 3], "a twin shows both words to be false");
    }
}
