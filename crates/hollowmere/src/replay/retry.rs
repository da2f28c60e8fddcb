//! Gets a replay past a tick that nondeterministic rules got certified, when a quorum agreed at its
//! first try. Trying again is safe here: the certificate has already said which result counts.

use hollowmere_protocol::Header;
use hollowmere_state::{ExecuteError, Executed};

/// A build that gives one wrong result this often simply computes something else.
const EQUAL_TRIES_MAX: usize = 64;
/// A result that is rarer than this would hardly have come to a whole quorum at once.
const TRIES_MAX: usize = 1_000;

pub struct Tries {
    /// The certified result if there was one, and otherwise the first.
    pub best: Executed,
    /// A different result, which proves that the rules are not deterministic.
    pub other: Option<Executed>,
}

pub fn until_certified(
    certified: &Header,
    execute: impl Fn() -> Result<Executed, ExecuteError>,
) -> Result<Tries, ExecuteError> {
    let mut tries = Tries { best: execute()?, other: None };
    for count in 1..TRIES_MAX {
        if tries.best.header == *certified || (count >= EQUAL_TRIES_MAX && tries.other.is_none()) {
            break;
        }
        let again = execute()?;
        if again.header == *certified {
            tries = Tries { best: again, other: Some(tries.best) };
        } else if again.header != tries.best.header {
            tries.other = Some(again);
        }
    }
    Ok(tries)
}
