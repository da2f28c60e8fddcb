# One gate for every change to what a tick computes

**Decision.** Such changes are numbered, and a world takes them in order. A seat pledges to the world's next one if its build has it, and the upgrade begins in the tick after the last seat's pledge.
**Reason.** [The switch of counting](counting.md) already worked so, but with a mark, a record, a link version, a folder format and a task of its own. Each later change would have needed all of those again.
Every one of its bytes turned out to be the case `n = 1` of a general rule, so no stored hash changes. [docs/reference/upgrades.md](../docs/reference/upgrades.md) has the rule.
**What it does not solve:** a follower of 6df7ebea cannot be made to stop.

## The options

They were weighed by reading. Only the chosen ones were built.

| How a seat says what it has | Why it lost |
| --- | --- |
| A new action, or a new field of a pledge | 6df7ebea would record another state, from the first such word on. |
| The build's number in the nonce's low bytes | 6df7ebea draws those 40 bits at random where history is shared. A second mark and a number leave too few to tell two processes apart. |
| The build's number in the top bytes, and "at least `n`" | 6df7ebea knows only the mark of upgrade 1. In a world with the first counting it would miss the switch that newer builds make. |
| A holding with a reserved code | A pledge has room for only four holdings. |
| **The mark of the world's next upgrade** | A world that is `k` upgrades behind needs `k` rounds of pledges, of about 5 s each. |

| How older builds are stopped | |
| --- | --- |
| Write a version of the rules that they lack | 6df7ebea would then say `install a newer build` in every role. But players' clients read that record too, as `world.rules()`. |
| Have the seats adopt a real amendment | That needs the cold keys. |
| Raise the folders' format when the gate opens, as 6df7ebea did | A seat could go back between its pledge and that moment. A second rule had to withhold pledges while any seat that had pledged was not linked with a new build, so a seat that was merely down held the switch up. |
| **Raise it at the first start, and refuse their links and consents** | An operator cannot go back by one build if that has an upgrade more. |

The gate itself needs no knowledge of an upgrade. So a build that lacks one still computes the tick that writes the record, and stops cleanly before the next. 6df7ebea does not write that record, and nothing in a state could stop it sooner.

**New worlds** stay at upgrade 1 in their first state, and take the others by pledges. Founders with different builds then still compute one founding record, and every new world exercises the gate. The price is that a founder who never starts holds later upgrades up until it is removed.

**The record keeps every upgrade's first tick,** and not only the newest. Voters must begin a new rule 128 ticks after its upgrade, and two upgrades can follow each other within a few ticks.

## Guards that were withdrawn

Both guarded only against 93ed34e and d66bea8a, and went with their tests. Those builds speak only `hollowmere/1`, so they get no link to this one, and they refuse a folder on which it has started.
They can still link with 6df7ebea, which is why the changelog has every witness come through that release first, outside a change of seats.

| Guard | Against what | Its test |
| --- | --- | --- |
| The margin of 128 ticks before an epoch | Those builds voted in the next epoch sooner. | `a_seat_that_may_have_run_an_older_build_may_have_voted_128_ticks_sooner`. Three expected failures that the margin caused now pass. |
| No pledge while a seat that had pledged was unlinked | That seat could return with one of those builds, and split the vote. | `the_counting_stays_while_a_seat_that_has_said_that_it_upgraded_cannot_show_it`. In its place, `a_folder_serves_one_process_one_world_one_key_and_one_purpose` shows that a start raises the format, and that a higher one is refused. |

No test runs an older build, so only the trial below showed one refusing its folders.
A seat can still go back on empty folders, so the second guard [has returned in a narrower form](bugs/upgrade-on-a-stale-pledge.md).

## Tests

`crates/lab/tests/upgrades.rs` restarts simulated witnesses under load into a build whose extra upgrade changes every tick's hash. This build then replays that history: it gets every hash up to the gate, and stops there.
`crates/governance/tests/governance/upgrades.rs` has the order and the newcomers, and `crates/network/tests/links/calls.rs` the links.

**By hand,** four real witnesses of 6df7ebea carried 100 bots with 100 actions a second. One went over to this build, and then all four, one at a time, to a build with a second upgrade that writes each tick's number into the state. That build differed from this one in five lines.

| Who | What happened |
| --- | --- |
| The witnesses, with three builds side by side | None diverged. `status` named the seats that were awaited. The upgrade began with tick 82, within 2 s of the last restart. |
| `replay` | 6df7ebea got every hash before the gate, and called tick 81 bad. This build stopped before tick 82 with `install a newer build`. The newest got all 175 ticks. |
| Followers | This build's stopped after tick 81 with the same words. That of 6df7ebea diverged and repaired itself tick after tick. |
| 6df7ebea as a witness afterwards | It refused its folders. On empty ones it got no link and no state. Its own `status` gave the reason for one peer, and `too many links` for the others, since both ends keep dialling. |
