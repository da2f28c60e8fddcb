# The cost of a peer

**Decision.** Acknowledgements are not held, although they are half of all sends between witnesses. Holding them for 150 ms made either votes on a full link or batches after an outage late. 104119f6 has that design.
In one pair of runs it took the links' thread to 0.62 of its processor time, and whole witnesses to 0.92.
Rules against overload were built too. They end the halt on full links and mend N74, but four fault tests fail with them, so they are only in 0255d9a4.

All trials had modelled links of 200 ms, IFMA and a busy virtual machine, and `perf` sampled six of their witnesses. Each figure is one run.

## Where the time went

At 85da0921 a witness of `box-peak` took 218 ms a tick. The links' thread had 23% of that, or 0.8 ms for each peer. Execution had 14%, signatures 13%, and clearing new memory 11%, which ends after the first 25 s.
Most of the rest is flat: polling the orderer, the engine and the replica, and waking threads. With 32 witnesses at 3,000 actions a second, 93ed34e took 5.66 cores and 85da0921 took 5.98, the latter under a dearer kind of profile.
So the links had used up what execution had gained.

A trace of all sends among 20 witnesses gave these messages for each peer and tick:

| Batches | Claims | Votes | Preview and attestation | Passed-on quorums | Pings and pongs | All |
| --- | --- | --- | --- | --- | --- | --- |
| 2.2 | 1 | 2 | 2 | 1 | 0.2 | 8.4 |

Claims leave with the closing batch, so the floor is about 7.4 sends.

| 20 witnesses, 1,000 actions a second, 3 cores | 85da0921 | With held acknowledgements |
| --- | --- | --- |
| Sends for each peer and tick | 16.2 | 10.6 |
| The links' thread: ms and wake-ups a tick | 25.3; 225 | 15.7; 125 |
| The runtime's two workers: the same | 28.6; 194 | 28.0; 227 |
| Cores of all witnesses | 1.95 | 1.79 |
| Wait p99, ms | 1,377 | 1,337 |

That build was a draft of 0255d9a4. It also rested 2 ms between turns, read only streams with news, and kept no copies for parity on short paths. Those ship, and were not measured apart.
Nor were a cheaper reading of claims, or sending the leader's copy of a batch first, which by arithmetic shortens an average lane's lead by 10 ms at the target's load.

## Holding acknowledgements

[An earlier try](transport.md#what-the-links-cost) saved nothing and left messages behind. Its likely cause is the first of these four obstacles:

- The window took a held acknowledgement for a queue. It now uses QUIC's samples, from which the hold is subtracted. Their average would not do: it hides a queue that drains in each tick.
- `quinn` asks for no longer a hold than the round trip, so near peers gained nothing. Each end now announces the hold as its least delay.
- A narrow window opened less often, and votes took 282 ms beside a TCP flow, against 224. A vote now passes a full window after 25 ms.
- One vote on a full link of 4 Mbit/s took over 150 ms. Part of a message is now acknowledged after 25 ms.

We also asked for gaps to be reported at once. `votes_pass_two_streams_that_are_both_full` then failed in about a tenth of its runs, against none in 100 before. Without that it fails in none of 320, and we do not know why.
Sooner acknowledgements after a vote, more probes beyond the window and a hold of 25 ms did not help.

But without prompt reports, outages of 50 ms delayed 5% of the batches, where the lab's model has 2%, and `the_model_delays_as_many_messages_as_the_links_that_ship` failed. No setting passed both tests, so the hold was taken out.

With real packets, seven witnesses on 8 cores carried 3,300 actions a second at 1% loss, and then two died. No tick was late. These are the waits' p99 in ms, before and after the deaths:

| 85da0921 | Held acknowledgements | The same, on cores shared with a test suite | With the rules of 0255d9a4 |
| --- | --- | --- | --- |
| 1,158 and 1,220; 1,164 and 1,227 | 1,174 and 1,170 | 1,317 and 1,289; 1,276 and 1,245 | 1,194 and 1,501 |

The shared runs have no counterpart with 85da0921. The 1,501 ms were not traced.

## What was taken out again

| In 0255d9a4 | Result |
| --- | --- |
| Repeats of reports, quorums, probes and claims are spaced by the growth of the round trip. A door admits three quarters of what most peers' claims show to arrive. | The rush on links of 0.5 Mbit/s no longer halts the world. It has 18 late ticks, the worst of 6.9 s. |
| Open votes are repeated with the quorums | All 30 seeds of N74's test pass. |
| A wanted cut comes with only the ancestors that the asker lacks. Today 25 peers send 16 cuts each. | Such answers were up to a quarter of the bytes in that rush. The fix has only a unit test. |
| Readers of votes and reports rest until a quorum can be complete | No gain among 20, since the timers wake as often. Not measured among 64. |
| A lane's lead covers all but the worst of 64 lags, not of 16 | Not measured. Without its margin, today's rule misses 2 closing batches in 17. |

These tests fail with that commit:

- `twins_on_both_sides_of_a_split_make_no_fork`. Doors refuse players after the heal. Making the limit ignore peers that catch up, and rise sooner, cut the refusals from 142 to 23, which is not enough.
- `a_download_goes_on_soon_after_all_its_requests_were_lost`, which meets [a stall in copying history](bugs/peers-copy-stalls-after-a-storm.md).
- `without_a_fault_nobody_moves_although_actions_miss_their_tick` and `a_pause_keeps_its_limits_with_other_seeds`. Neither was traced.

It was a mistake to put all five into one build. The next try should take the repeated votes alone, and then the spacing without the door's limit.

## Overload by processor

We gave 32 witnesses 2 cores, about half of what they need. 85da0921 had 27 late ticks, and the draft, which also logged every send, had 65. So those rules do not help there.
The trace shows the feedback. Once ticks take a second, each peer also gets 1.6 probes, as many answers, a ping and a pong in every tick, which nearly doubles the messages.
Each report of claims grows with the batches that are not final, to 12 kB. Refusing actions removes none of the first, so probes and pings must ride with reports.

## A day's empty ticks

144,000 ticks need as many certificates. At 2 ms to check each, that is five minutes of one core. At most 96 are closed ahead, so they also need 1,500 rounds of four hops: ten minutes. One minute needs one certificate for a run of ticks.
