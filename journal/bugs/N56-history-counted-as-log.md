# N56: a trial took history that was filling its bound for a log without one

**Fixed.** The lab was wrong, and not the witness.

**How it showed.** `box-hand-over` failed, since three logs went through 31, 54 and 73 MB. All logs then stayed between 69 and 88 MB.

**Cause.** The judge of growth is meant to leave out history, which keeps 64 MiB of recent ticks, and does so in the simulator. A trial looked for that folder one level too high, and so counted it.

**Fix.** It looks where the witness writes. The judge and its limits are the same.

**Cost.** None.

**Attack.** A second reader agreed that the path was wrong, and that a trial now measures as the simulator does.

**Tests.** `history_does_not_count_towards_the_log` in `crates/lab/src/trial/folders.rs`.
