//! Real relays on real links, in front of a witness whose ticks come when a test says so.

mod doors;
mod feed;
mod followers;
mod history;
mod rig;
#[path = "../../../gateway/tests/stage/mod.rs"]
mod stage;
mod updates;
