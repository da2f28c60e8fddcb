//! A witness.

pub mod snapshot;
