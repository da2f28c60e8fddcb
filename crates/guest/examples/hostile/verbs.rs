//! The low five bits of a verb of the hostile game. With any price, none is a verb of the engine's.

pub const STATIC_COUNTER: u8 = 1;
pub const ENDLESS_LOOP: u8 = 2;
pub const RECURSION: u8 = 3;
pub const HUGE_ALLOCATION: u8 = 4;
pub const PANICKING_DESTRUCTOR: u8 = 5;
pub const LEAKED_ADDRESS: u8 = 6;
pub const UNWRITTEN_MEMORY: u8 = 7;
pub const NAN_BITS: u8 = 8;
pub const ENDLESS_READS: u8 = 9;
pub const GROWTH: u8 = 10;
pub const ENDLESS_TIMER: u8 = 11;
pub const ENDLESS_SETTLEMENT: u8 = 16;
pub const GROWING_SETTLEMENT: u8 = 17;
pub const ENDLESS_HINT: u8 = 18;
/// No bug. It makes an entity for one tick, and counts those that the last tick made.
pub const WHOLE_LEDGER: u8 = 19;
/// No bug. It takes a little more than the first memory.
#[allow(dead_code, reason = "the tests on real witnesses leave it out")]
pub const MODEST_GROWTH: u8 = 20;
