# An honest holder of a rotten copy was blamed

**Fixed.** A piece of a tick's inputs was served without its frame's checksum. If a bit had rotted on the holder's disk, the asker took the piece for a lie, and distrusted that peer's history and snapshots for 10 minutes. Nothing false was accepted.

The request now names the piece's hash. The holder gives the first of its copies that has it, or nothing. That costs it one more hash of each piece that it serves.
It does not note the rot, since the asker may have lied about the hash. The scrub finds it, or the next read of the whole tick.

The test is `an_honest_holder_of_a_rotten_copy_is_not_blamed` in `crates/history/tests/history/pieces.rs`.
