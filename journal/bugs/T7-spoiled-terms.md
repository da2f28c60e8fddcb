# T7: leaders that spoil their terms make ticks late

**Open.** [Hurried terms](../cheats-under-load.md#changes-of-leader) have since cut a spoiled term from 7.9 hops to under 6. The figures below are from before.

**How it showed.** Three spoilers in a row gave a tick of 2,065 ms on 64 real processes. With 21 at random, 19 of 200 simulated changes of leader had a late tick, and 69 at 0.1% loss.

**Cause.** Each spoiled term costs 7 to 10 hops, and a spoiler may be drawn again at every turn. No protocol can rule that out wholly, since 21 cheats can force any agreement to 22 rounds, and only luck shortens that.

**What was tried.** The longer waits of [T5](T5-lost-packets.md) do not help. By `hollowmere-lab leaders spoil --at-random --counts 5 --witnesses 16 --loss-percent 0.1`, 8 of 40 changes had a late tick before them, and 10 after.
Three ways to rank spoilers last were weighed, and none was built.

- Certificates show only a leader that was notarized. An heir or a deputy spoils its term by giving its bid to a few, and so is never notarized.
- To blame the heir of every failed term lets cheats bar honest witnesses. A cheating leader can make its heir bid twice, and a cheat that shows its ticket to a few makes an honest deputy fail.
- If each witness keeps its own list, one that has restarted draws another leader than the rest, which is how [H4](H4-different-deputies.md) halted a world.

A sound rule would have final cuts bar a failed heir together with the leader before it, of whom one is faulty. That was not built either. It leaves the deputies out, and cuts would have to carry a list that every witness holds before it can rank a bid.
Nor would it mend the first test below. Its log shows two failed terms, the leader's and then the heir's first view, and no cut is final between them. The first cut that could carry the bar is the one that is late.

Shorter deadlines were built, by taking hops off those for a proposal, a notarization and a finalization, the heir's first ones included. Each figure is one simulated run, on round trips of 280 ms.

| Hops taken off | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Slowest tick of the two tests below, ms | 2,695; 2,626 | 2,261; 2,197 | 2,116; 2,059 | 1,319; 1,285 |

Only the last passes, and it leaves an heir just the two hops that it needs if nothing is lost or late. With 3% loss in bursts and a dead seat of seven, it replaced an honest leader twice in two minutes, where today's deadlines replace none. So it was not kept.

**What remains.** Until a view is final again, a leader and its failed heir already rank last. Without lost packets, two spoiled terms take 1,950 ms, so a late tick needs a third spoiler, and nothing that is certified marks that one beforehand.
With the leader among the cheats, the chance of that is 20/63 x 19/62, or 9.7%, and 19 of 200 were measured. For 5 of 16 it is 5.7%, and the same command without loss gave 4 of 100, with 2,743 ms at worst.
Once an honest witness leads, it does so for a million views, which is a week, or until it fails. In six runs of 40 s no spoiler got another turn. So a memory could only help at later changes of leader, and only against cheats who had shown themselves before.
On longer round trips one spoiler can be enough: in the seed 8100936, at 281 ms, a `mutate` leader spoiled a view and died, its term took 9 hops and the next one with its draw 6, and so a tick took 2,088 ms.
Nothing plain makes a spoiled term cheaper: its deadlines are those that an honest leader needs if one packet is lost.

**Tests.** `leaders_in_a_row_that_spoil_their_terms_make_no_tick_late` in `crates/lab/tests/known_issues.rs` is expected to fail. So is `nor_do_two_such_leaders_on_long_round_trips`, whose slowest tick takes about 2,630 ms with each of eight seeds.

One spoiler has no failing test. The one that was cut from seed 8100936 searched 300 seeds for a late tick, and found none once other changes had shifted their courses. Nothing was done to mend it, so we take it to be rare and not gone. With the leader made to cheat, the slowest tick of 48 runs took 1,573 ms.
