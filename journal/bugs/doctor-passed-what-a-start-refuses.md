# `doctor` passed two settings that a start refuses

**Fixed.** Found by an independent test of the operator's tools. d66bea8a has it only for a mark that cannot be read.

**How it showed.** With an unreadable mark, one in a folder of mode 755, or a bucket's prefix such as `~ada`, `doctor` said to start the witness, and the start failed.

**Cause.** The two refusals were added to the start alone.

**Fix.** `doctor` calls the same two checks.

**Cost.** None.

**Tests.** The tests of both refusals, in `node/mark.rs` and `bucket.rs`, now ask the checks too.
