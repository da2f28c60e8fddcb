# T7: leaders that spoil their terms make ticks late

**Open.**

**How it showed.** Three spoilers in a row gave a tick of 2,065 ms on 64 real processes. With 21 at random, 19 of 200 simulated changes of leader had a late tick, and 69 at 0.1% loss.

**Cause.** Each spoiled term costs 7 to 10 hops, and a spoiler may be drawn again at every turn. No protocol can rule that out wholly, since 21 cheats can force any agreement to 22 rounds, and only luck shortens that.

**What was tried.** The longer waits of [T5](T5-lost-packets.md) do not help. By `hollowmere-lab leaders spoil --at-random --counts 5 --witnesses 16 --loss-percent 0.1`, 8 of 40 changes had a late tick before them, and 10 after.
Three ways to rank spoilers last were weighed, and none was built.

- Certificates show only a leader that was notarized. An heir or a deputy spoils its term by giving its bid to a few, and so is never notarized.
- To blame the heir of every failed term lets cheats bar honest witnesses. A cheating leader can make its heir bid twice, and a cheat that shows its ticket to a few makes an honest deputy fail.
- If each witness keeps its own list, one that has restarted draws another leader than the rest, which is how [H4](H4-different-deputies.md) halted a world.

A sound rule would have final cuts bar a failed heir together with the leader before it, of whom one is faulty. That leaves the deputies out.
Nor would any such memory lower the rates above, which are those of each cheat's first turn. It would only keep a cheat from taking a second.

**Tests.** `leaders_in_a_row_that_spoil_their_terms_make_no_tick_late` in `crates/lab/tests/known_issues.rs` is expected to fail.
