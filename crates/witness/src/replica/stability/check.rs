//! The slow steps of an inquiry, which run on a blocking thread, and what they leave for the next start.

use super::tally::Tally;
use hollowmere_protocol::{Founding, Hash, Header, Inputs};
use hollowmere_state::{Execute, Executed, Instability, Rulebook, Threads, World, Writes};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A result, and all that it takes to compute it again.
#[derive(Clone)]
pub struct Case {
    pub parent: World,
    pub parent_header: Header,
    pub inputs: Arc<Inputs>,
    pub first: Arc<Executed>,
}

impl Case {
    pub fn result(&self) -> Header {
        self.first.header
    }
}

pub struct Inquiry {
    pub(super) case: Case,
    /// How many equal results the replica waits for. Nobody waits for a review.
    pub(super) needed: Option<usize>,
    pub(super) tally: Tally,
    pub(super) newest: Header,
    /// A result that is not the first.
    pub(super) other: Option<Arc<Writes>>,
}

impl Inquiry {
    /// `noted` is another result, which an earlier process found stable.
    pub(super) fn new(case: Case, needed: Option<usize>, noted: Option<Arc<Writes>>) -> Self {
        let first = case.result().state_hash();
        let tally = match &noted {
            Some(noted) => Tally::after(noted.header.state_hash(), first),
            None => Tally::new(first),
        };
        Self { newest: case.result(), case, needed, tally, other: noted }
    }
}

pub enum Check {
    /// Execute the tick once more.
    Repeat(Inquiry),
    /// Find the action and the fields in which two results differ.
    Explain(Inquiry),
    /// Prepare the note of a split vote.
    Note(Case),
}

pub enum Checked {
    Repeated(Inquiry),
    /// The tick that had this result could not be executed again.
    Failed(Header),
    Explained(Unstable),
    /// `None` if the state is damaged in memory. A restart then rightly gives another result.
    Noted(Option<SplitVote>),
}

impl Check {
    /// A note hashes the whole state twice, on the threads of `leisure`.
    pub fn run(
        self,
        executor: &dyn Execute,
        rules: (Rulebook, &Founding),
        (threads, leisure): (&Threads, &Threads),
    ) -> Checked {
        match self {
            Self::Repeat(mut inquiry) => {
                let Case { parent, parent_header, inputs, first } = &inquiry.case;
                let Ok(again) = threads.run(|| executor.execute(parent, parent_header, inputs))
                else {
                    return Checked::Failed(first.header);
                };
                if again.header != first.header {
                    inquiry.other.get_or_insert_with(|| Writes::of(&again, inputs).into());
                }
                inquiry.tally.add(again.header.state_hash());
                inquiry.newest = again.header;
                Checked::Repeated(inquiry)
            }
            Self::Explain(Inquiry { case: Case { parent, inputs, first, .. }, other, .. }) => {
                let other = other.expect("unstable rules have given two results");
                let results = [&Writes::of(&first, &inputs), &*other];
                let instability = Instability::between(rules, &parent, &inputs, results);
                Checked::Explained(Unstable { program: executor.program(), instability })
            }
            Self::Note(Case { parent, inputs, first, .. }) => {
                let is_intact = |it: &World| it.derived_again(leisure).roots() == it.roots();
                Checked::Noted((is_intact(&parent) && is_intact(&first.world)).then(|| SplitVote {
                    program: executor.program(),
                    result: Writes::of(&first, &inputs),
                }))
            }
        }
    }
}

/// Proof that a build's rules are unstable. That build signs nothing while the file is there.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unstable {
    pub program: Option<Hash>,
    pub instability: Instability,
}

impl Unstable {
    pub const FILE_PREFIX: &str = "unstable-";

    pub fn file_name(&self) -> String {
        format!("{}{}.json", Self::FILE_PREFIX, self.instability.tick)
    }

    /// For the log and the status.
    pub fn reason(&self) -> String {
        let (instability, file) = (&self.instability, self.file_name());
        format!(
            "the rules are not deterministic: {instability}; see {file}, and install a fixed build"
        )
    }
}

/// What a build computed for a tick whose previews were split. That build signs no other result.
#[derive(Serialize, Deserialize)]
pub struct SplitVote {
    pub program: Option<Hash>,
    pub result: Writes,
}

impl SplitVote {
    pub const FILE_NAME: &str = "split-vote.json";
}

/// What a replica must know before its first result: the findings of this build's earlier processes.
#[derive(Default)]
pub struct Memory {
    pub unstable: Option<Unstable>,
    pub split: Option<Arc<Writes>>,
    pub executes_twice: Twice,
}

/// When a tick is previewed only after executing it twice. With four witnesses that catches rules that toss a coin in 99%
/// of their ticks, where dissent alone catches 87%. It doubles the time to execute, and a module cannot toss a coin. So the
/// program turns it on only for `dev` and for another game's native rules: see `journal/luck.md`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Twice {
    #[default]
    Never,
    /// Until a module is in force.
    UnderNativeRules,
    Always,
}
