//! Everything that tests Hollowmere and must never ship: bots, faults, cheats and the checker.

pub mod run;
pub mod schedule;
pub mod workload;
