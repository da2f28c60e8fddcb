//! What `docs/reference/modules.md` promises. Run `cargo xtask modules` first, which builds the two games.

mod amendments;
mod hollowmere;
mod hostile;
mod market;
mod random;
mod story;
mod tape;
mod validity;
