//! Shared history: the code, the rules for deleting, and whole worlds of keepers.

mod code;
mod model;
mod rules;
mod stories;
mod world;
