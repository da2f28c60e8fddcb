# Players who stayed at a late gateway

**Fixed.** A client that has had ten timely ticks asks another gateway once a tick is 2 to 3 s late, and a gateway's first `Crowded` pays for three connections. Neither waits for the budget, which refusals use up too.

**Who found it.** We did, in the reports of [the record night](../record-night.md) and of a run of 64 witnesses in which 7 were steadily 1.1 to 3.8 s late, and kept most of their players.

**How it showed.** From the night's 76th second to its 99th, the slowest 1% of the players were 7 to 12 ticks behind, and had each tick 4.2 to 6.4 s after its boundary. A stream that [trails](../trailing.md) is 7 ticks behind, which is about 4.9 s.
The report did not say at which gateways those players were, so that they trailed is an inference.

**Cause.** One `busy` refusal paused a client's budget of connections for 24 to 48 s, and the night had 9.3 million. In that pause a client looked elsewhere only after falling 5.4 s further behind, which is more than trailing costs.
It also ignored `Crowded`. A slow witness's door refuses more than others, so the pause held players just where they were worst off.

**Fix.** `doubt_at` and `may_doubt_at` in `policy/links/dialling.rs`, and the same in TypeScript and Python. A gateway that was left is still never sought again.

**Cost.** When the whole world falls 2 s behind, a client that would have rested asks once, and again only after ten timely ticks. A gateway can make each of its own players open three connections.
Players still rest where ticks are 1.3 to 2 s late and the gateway does not ask them to leave.

**Tests.** `a_refusal_keeps_no_client_at_a_gateway_that_falls_behind_and_a_slow_world_is_asked_once` and `a_refusal_keeps_no_client_at_a_gateway_that_asks_it_to_leave_and_that_pays_for_three_tries`, in `policy/tests.rs`. Both were seen failing without their fix: the client opened nothing in 21 s.
