# N79: beside dead witnesses, a few players stay behind for over 10 s after a halt

**Open, and [shown again](players-are-back-later.md).** No tick is late, and no answer is wrong. It was seen only in the simulator.

**How it showed.** In the seed 8205139 two witnesses of seven are dead, and losses of power, full disks and a pause halt the world for 15 s.
Of 400 players, 20 were still about 30 ticks behind 12 s after the last fault, where 4 are allowed after 10 s, and waits were 3.7 s. Two of the next five seeds miss too, on the same workload.

**Cause.** The halt uses up the clients' budgets of connections, and [its end pays for one](N18-slow-at-two-gateways.md). 137 players ended it at the witness that came back last, which was then too busy to let them catch up.
Most left it within 3 s. Each of the 20 who stayed had spent that connection on a dead witness, and waited until it was far enough behind to skip. [N75](N75-sent-away-with-a-spent-budget.md) is the like for players who have no witness.
That gateway stayed busy because the simulated one answers all that a player sent before it left: for seconds, four in five of its writes went to closed connections. A real socket should fail sooner, but that was not measured.

**What was tried.** With a simulated gateway that gives up a closed connection at its next write, this seed passes. But 2 of 10 seeds then still have players who are 10 and 15 ticks behind in the first second that counts.
So the simulator makes the miss longer, and is not its only cause. It was left as it is.
With [the new policy](../client-policy.md), streams skip the halt's backlog, and 2 seeds of 20 still fail, each for one second. In the one that we traced, a door had more than its share of the players, and refused them for 7 s.

**Tests.** `players_are_back_within_ten_seconds_of_a_halt_beside_dead_witnesses` in `crates/lab/tests/known_issues.rs` was expected to fail. Since [four seals a tick](../slowest-waits.md) and [the change to a lane's room](T11-eased-tests.md), all of its ten seeds pass, and it now demands that.
The second change fits the door that refused for 7 s, but nobody traced it. At the old rate of 2 in 20, ten seeds pass by luck one time in three.
