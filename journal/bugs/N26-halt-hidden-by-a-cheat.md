# N26: the lab took a halt behind a cheat for a running world

**Fixed.** The fault was in the lab's checker, and no client or witness has changed.

**How it showed.** In seed 41105, and in its workload under the seed 41100, a bot went from tick 132 to tick 163, and the checker called that a broken promise.

**Cause.** One witness of five was deaf, so the quorum needed the cheat `skip`, which kept the certificates to itself. For 20 s no honest witness had tick 131. The bot was with the honest one that was furthest ahead.
That one then got 33 certificates at once, and its stream [skipped](../../docs/reference/protocol.md#skipping), as it may after a halt. But the observers had been shown each tick in time at the cheat's own port, so the checker saw no halt.

**Fix.** A tick also counts as a halt, for this one excuse, if no healthy quorum was connected and only `skip` or `bury` cheats showed it within 2 s.

**Cost.** The excuse `skip_after_a_halt` covers that case too. A skip beside a healthy quorum, or beside one honest witness that had the ticks in time, is still a breach.

**Attack.** A second reader only read the change, and accepts it. The excuse grows only where no healthy quorum is connected, so where the same tick might lawfully have been late for all, and observers watch every witness.

**Tests.** `a_skip_is_excused_if_only_a_cheat_that_the_quorum_needs_had_the_ticks_in_time` in `crates/lab/src/check/tests.rs`, and `crates/lab/tests/long-regressions/only-a-cheat-has-the-certificates.toml`.
