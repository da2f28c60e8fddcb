# H11: one address made a witness hold gigabytes that no limit counted

**Fixed.** A stream now holds only its own part of an old tick.

**How it showed.** Streams asked to recall an old tick, and then always had another frame waiting. Each kept the rebuilt receipts of the
whole tick, 3.4 MB, for as long as it liked. 900 connections took a witness from 0.6 to 3.7 GB, while its metric of memory said 0.

**Cause.** History hands the whole tick to each waiter, and the stream took it out only in a late arm of a biased `select!`.
A waiting frame or a slow write kept that arm from being polled.

**Fix.** A task of its own waits for the tick, and keeps the certificate and one citizen's proof. Nothing that the player does can hold
that task up, and it ends with the stream. The HTTP routes already let go of the tick before they wait for anything.

**Cost.** One task for each old tick that a stream reads.

**Attack.** A second reader only read the code, for another place where a whole tick waits for a player: a stream that changes its wish, a reader of HTTP that stalls, the proof of a fate. None was found.

**Tests.** `a_stream_that_always_has_a_frame_waiting_holds_no_old_tick`, in `crates/gateway/tests/limits.rs`.
