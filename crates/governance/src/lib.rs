//! What the witnesses decide by vote: the rules, the cap on work, the seats, and whether history is shared.
//!
//! A vote is an ordinary action under a reserved id, and what it leaves is a record under such an id. This
//! crate sees those [`Records`] and nothing else of the state. The engine makes two calls: a door asks
//! [`admits`], and each tick runs [`count`]. The modules have the verbs for those who vote, and the
//! readers for those who report.

pub mod amendment;
mod ballot;
pub mod builds;
pub mod chunks;
pub mod clock;
pub mod cold_keys;
pub mod election;
pub mod modules;
pub mod motion;
pub mod pledges;
pub mod proposal;
mod records;
pub mod removal;
pub mod succession;
pub mod upgrades;

pub use ballot::{Ballot, Choice, last_sequence, next_sequence};
pub use records::{Records, RecordsMut, tagged, untagged};

use hollowmere_protocol::{Action, Epoch, Founding, HANDOVER_ID, Header, Tick};

/// Whether a door should let this action under a reserved id in for `tick`, which follows `records`.
/// No door admits a chunk of a module or a beat, since witnesses put those into their own lanes.
pub fn admits(action: &Action, records: &impl Records, tick: Tick, founding: &Founding) -> bool {
    proposal::Proposal::record_after(action, records, tick, founding).is_some()
        || pledges::Statements::after(action, records, tick, founding).is_some()
        || succession::admits(action, records, tick, founding)
}

/// What a tick's votes gave, beside the records that they wrote.
pub struct Counted {
    /// The tick's own.
    pub epoch: Epoch,
    /// One for each vote. A refused vote has none.
    pub outcomes: Vec<Option<Vec<u8>>>,
}

/// Counts the tick after `parent`. `votes` are its inputs under [reserved ids](amendment::is_reserved), in
/// their order. Without `may_switch` no [upgrade](upgrades) begins after the tick.
pub fn count(
    records: &mut impl RecordsMut,
    parent: &Header,
    votes: &[Action],
    may_switch: bool,
    founding: &Founding,
) -> Counted {
    let tick = parent.tick.next();
    let epoch = succession::begin_tick(records, parent, founding);
    assert_eq!(
        founding.committees.at(tick).epoch(),
        epoch,
        "whoever executes tick {tick} has learned the hand-overs in its certified states"
    );
    let (pledged, votes) =
        votes.split_at(votes.partition_point(|a| a.citizen < pledges::PLEDGERS_END));
    let (seats, amendments) = votes.split_at(votes.partition_point(|a| a.citizen <= HANDOVER_ID));

    let mut outcomes = pledges::count(records, pledged, tick, founding);
    let has_statement = outcomes.iter().any(Option::is_some);
    outcomes.extend(succession::count(records, seats, tick, founding));
    // Beats and chunks lie among the votes on seats, and are none.
    clock::count(records, (seats, &mut outcomes[pledged.len()..]), tick, founding);
    let chunks = (seats, &mut outcomes[pledged.len()..]);
    let votes = (amendments, modules::count_chunks(records, chunks, tick, founding));
    outcomes.extend(amendment::count_votes(records, votes, tick, founding));
    if may_switch {
        upgrades::end_tick(records, has_statement, tick, founding);
    }
    Counted { epoch, outcomes }
}
