//! Views, and the terms that they fall into.

use commonware_consensus::types::{self, Round};
use hollowmere_protocol::Epoch;

/// A leader stays until it fails, or for about a week.
pub(super) const TERM_VIEWS: u32 = 1_000_000;

hollowmere_protocol::ordinal! {
    /// The number of a round of the engine's voting, on one cut.
    View
}

impl From<types::View> for View {
    fn from(view: types::View) -> Self {
        Self(view.get())
    }
}

impl From<View> for types::View {
    fn from(view: View) -> Self {
        Self::new(view.0)
    }
}

pub fn round(epoch: Epoch, view: View) -> Round {
    Round::new(types::Epoch::new(epoch.0), view.into())
}

/// Counts from 1. The founding's view 0 is alone in term 0.
pub fn term_of(view: View) -> u64 {
    view.0.div_ceil(TERM_VIEWS.into())
}

/// Any view will do, also one from a vote that nobody has checked.
pub fn next_term(view: View) -> View {
    View(term_of(view).saturating_mul(TERM_VIEWS.into())).saturating_add(1)
}

pub fn first_of_term(view: View) -> View {
    view - view.since(View(1)) % u64::from(TERM_VIEWS)
}
