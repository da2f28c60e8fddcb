//! The world's state: an immutable value, how a tick makes the next one, and how it gets to a disk
//! and to a peer. This crate knows no network and no clock. `docs/state.md` is the longer story.
//!
//! A [`World`] is two persistent trees, so undo is a drop, a pin is a clone, and a checkpoint or a
//! repair is a comparison of two trees. Records are in memory. Pages are on disk and are checked
//! against their hash on every read, so a bad disk can stop a tick but never change one.

pub mod amendment;
mod aside;
mod ballot;
mod cache;
pub mod catch_up;
mod checkpoint;
mod describe;
mod disk;
mod divergence;
mod draft;
mod entity;
mod execute;
mod first;
mod instability;
mod load;
mod page;
mod play;
mod scenes;
mod space;
mod spread;
mod store;
pub mod succession;
mod threads;
mod tree;
mod turns;
mod world;

pub use aside::unreadable_prefix;
pub use ballot::{Ballot, Choice};
pub use describe::Describer;
pub use disk::{Disk, Folder};
pub use divergence::{Divergence, EntityDifference, FieldDifference};
pub use execute::{Execute, ExecuteError, Executed, Executor, this_program};
pub use first::found;
pub use instability::{Instability, UnstableAction, UnstableField, Writes};
pub use page::{Damaged, NewPages, PageName};
pub use play::{Play, Storage, call};
pub use scenes::{SceneDeltas, last_look};
pub use store::{Opened, Pace, Store};
pub use threads::Threads;
pub use world::{Snapshot, World};
