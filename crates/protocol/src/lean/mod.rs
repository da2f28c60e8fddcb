//! A scene's changes in a fraction of their bytes, for a player who holds the scene before them.
//!
//! Entries of one kind make a *table*, which is written column by column. A row that changes a held entry is named by that
//! entry's place, and a column says only how its bytes differ from a guess, such as the held bytes. Nothing here knows
//! the game. Like packing, this proves nothing: what [`expand`] returns is verified like any other delta.
//! `docs/reference/protocol.md` specifies the bits, and `journal/lean-updates.md` has the reasons.

mod bits;
mod column;
mod read;
mod tails;
#[cfg(test)]
mod tests;
mod write;

pub use read::expand;
pub use write::shrink;

/// Of the entries that one lean scene stands for. The rule for crowds keeps a scene's citizens well below it.
const ENTRIES_BYTES_MAX: usize = 1 << 20;
/// A table has a column for the sights' length, and at most so many for their first bytes.
const WIDTH_MAX: usize = 31;
/// Of a table's width, and of a column's number.
const COLUMN_BITS: u32 = 5;
