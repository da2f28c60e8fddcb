//! What a witness keeps beside its key, which is there at every start, whichever disks are mounted.

use std::io;

/// One number. Both calls may block.
pub trait KeyNote: Send + Sync {
    fn read(&self) -> io::Result<Option<u64>>;

    /// Atomic, and durable when it returns.
    fn write(&self, number: u64) -> io::Result<()>;
}
