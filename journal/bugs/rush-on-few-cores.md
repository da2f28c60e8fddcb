# On too few cores, ticks are late as a rush begins

**Open.** The world refuses what it cannot carry, every action gets its fate, and waits are back at their old level about 15 s after the rush.

The [new brake](../one-controller.md#results) has shortened this, and that entry has today's figures. The rest of this page is of 6df7ebea.

**Who found it.** A trial of [the cost of a peer](../cost-of-a-peer.md#overload-by-processor), in which 32 witnesses shared 2 cores.

**How it shows.** Thirteen real witnesses shared one core of a busy machine, with round trips of 200 ms. 1,000 players sent 300 actions a second, then 3,500 for 20 s, and then 300 again. This is one run:

| | Certified a second | Median and slowest tick, ms | Median wait, ms |
| --- | --- | --- | --- |
| Before | 300 | 659; 816 | 1,256 |
| In the rush | 2,313 | 1,827; 3,028 | 10,160 |
| The next 15 s | 300 | 1,243; 2,207 | 2,432 |
| The 15 s after those | 300 | 661; 730 | 1,197 |

Doors said `busy` 28,000 times, 14 ticks were late, and no other promise was broken. An earlier run was much the same until 15 s after the rush. It then had ticks of up to 8.6 s, while other work stalled the machine's disk.

**Cause,** inferred. A machine that has timed only light ticks [vouches for half of the cap](T3-cap-of-the-dead.md), and three ticks are admitted before the first heavy one is timed. Clients then send the rush's actions again for their life of 12 s.

**What was tried.** No fix. A lower first figure would refuse players at every step in the load on sound machines. Probes and pings still grow once ticks are late.

**Test.** `a_rush_makes_no_tick_late_on_far_too_few_cores` in `crates/lab/tests/known_issues.rs` is expected to fail. It is a model: 13 simulated machines, made slower until they miss.
With each of five seeds, ticks take under 0.5 s before the rush, and then 16 to 18 are late. The simulator charges nothing for probes and pings, so it does not show their part.
