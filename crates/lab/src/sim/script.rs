//! An adversary who decides which links are up, for the attacks that no drawn partition lines up.

use std::ops::Range;

/// One process: a witness, or the twin of one that equivocates.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct End {
    /// A founder's seat, or the number of a newcomer's machine.
    pub witness: usize,
    pub is_twin: bool,
}

/// The fault log knows nothing of a script, so the checker counts the ticks that it holds up as late.
#[derive(Clone)]
pub struct Script {
    /// When it is in force, in milliseconds since the founding. It then replaces the twins' sides.
    pub span_ms: Range<u64>,
    /// Whether a message gets from the first to the second, if it is sent so long after the founding.
    pub is_up: fn(End, End, u64) -> bool,
}
