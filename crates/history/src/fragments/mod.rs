//! Old history, shared between the seats: each keeps a fragment of each chapter, and any quarter of
//! them restore it. `docs/reference/shared-history.md` is the manual, and
//! `docs/reference/fragment-format.md` has the bytes.
//!
//! [`rules`] decides what may be deleted, `plan` what should be held, and [`code`] is the erasure code.
//! None of them does I/O. `shelf` has the files, `exchange` serves and reads them without needing any
//! tick or state, and `keeper`, `make` and `watch` are a seat's background work.

pub mod code;
mod exchange;
mod keeper;
mod make;
mod plan;
pub mod rules;
mod shelf;
mod status;
mod watch;

pub use exchange::{Fragments, in_archives};
pub use keeper::{Seat, View};
pub use status::SharingStatus;
