//! Everything that tests Hollowmere and must never ship: bots, faults, cheats and the checker.

pub mod attacks;
pub mod bench;
pub mod bots;
pub mod cheats;
pub mod check;
pub mod faults;
pub mod fuzz;
pub mod html;
pub mod packets;
pub mod run;
pub mod schedule;
pub mod sim;
pub mod soak;
pub mod tap;
pub mod trial;
pub mod warnings;
pub mod workload;
