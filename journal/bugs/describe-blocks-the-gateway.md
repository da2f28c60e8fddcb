# A module's `describe` blocked the gateway, and stalled an export

**Fixed.** The rules describe on threads that serve no stream, in slices that the reader has paid for. A loop gets the most fuel once for each answer or exported tick. Testers (models) found both.

**How it showed.** In a world on the stock module, with `threads = 2`, one address read `/v1/scenes/1/1` on 400 connections. A player from another network then waited up to 4.3 s for the door. If a game's `describe` looped, six requests for an area of 1,000 things were enough, and `replay --export` seemed to hang.

**Cause.** Every route but that of a crowd described in place. Each thing had 256 units of fuel of its own, and the reader paid for none. A module could also answer with 1 MiB of JSON that had cost it no fuel.

**Fix.** `Wording` in `crates/state` gives each thing a little fuel, and tries again with more only while that brings words ([the rule](../../docs/reference/modules.md#fuel-for-descriptions)). The gateway's `http/words.rs` pays for each try at a fair rate, and the export runs the same tries in parallel.
Under a mob, each of Hollowmere's 7,035 verbs, outcomes and sights needed 1 unit, its entities 1 to 5, and its pages 6 to 23. The first tries are sized by that.

| Option that lost, by argument | Why |
| --- | --- |
| One allowance for a request, and hex for the rest | A heavy game that has no bug would lose words. In an export, the threads' order would decide which. |
| Charge the fuel afterwards | Each of 1,000 connections could first spend 256 units for every sight. |
| Charge 256 units for each thing beforehand | The stock game's scenes would be served 256 times more slowly. |

**Cost.** Each such answer passes to another thread and back. With `threads = 2` one address gets about 55 scenes of 220 sights a second, or one crowd of 12,000. It got 100 such scenes before, and 900 on native rules, which now pay the same. In a game with a loop, other heavy things of the same answer or tick stay in hex, and the export says so once.

**What remains.** A door asks `may_join` on the thread that read the join, with that action's own 8 units, for the price of one message. A game whose `may_join` uses all of that, about 0.2 ms, lets one address keep such a thread busy. That was read, and not shown.
The other calls outside a tick are bounded and asked by no stranger: `about`, `check` and `parse_verb`, and `hints` for actions that a lane has admitted.

**Tests.** `crates/gateway/tests/words.rs`, whose first test replaces the expected failure. `a_loop_in_describe_costs_each_row_only_a_little_fuel` in the export. All three were seen failing: with describing in place and unpaid, and with 256 units for each row.
With the testers' script the player now waited 0.18 s at most while the reader got 868 scenes in 15 s, and 0.07 s beside the loop (one run each, on a crowded machine).
