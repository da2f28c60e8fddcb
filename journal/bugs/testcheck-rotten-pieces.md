# An honest holder of a rotten copy is blamed

**Open.** A piece of a tick's inputs is served without its frame's checksum. If a bit has rotted on the holder's disk, the asker takes the piece for a lie, and distrusts that peer's history and snapshots for 10 minutes.
The holder does not note the rot, and does not try its other copy. Nothing false is accepted, and the fetch goes on with other peers.

The expected failure is `an_honest_holder_of_a_rotten_copy_is_not_blamed` in `crates/history/tests/history/pieces.rs`.

A likely fix: the request names the piece's hash, and the holder checks that before it answers. On a mismatch it reads the whole frame, which finds any rot, and charges the asker for that.
