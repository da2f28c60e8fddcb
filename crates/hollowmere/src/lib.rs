//! The `hollowmere` program, as a library so that the lab runs the code that ships.
//!
//! [`Program`] runs witnesses of any other game. Nothing here injects faults or cheats.

// First, so that its macros reach all the others.
#[macro_use]
mod output;

pub mod admin;
pub mod ballot_file;
pub mod candidate;
pub mod ceremony;
pub mod chain;
pub mod commands;
pub mod dev;
pub mod files;
pub mod follower;
mod holding;
pub mod logging;
pub mod memory;
pub mod node;
pub mod page;
pub mod playing;
mod process;
mod program;
mod rehearsal;
pub mod relay;
pub mod remote;
pub mod replay;
mod seating;
mod stand_ins;

pub use process::{exit, finish};
pub use program::{FoundingRules, Program, SHARED_CODE, SpawnBots, main, share_code_if_told};
