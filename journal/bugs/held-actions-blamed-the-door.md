# After an overload, clients blamed doors for actions that they held back themselves

**Partly fixed:** fewer couriers go, but clients still leave honest doors. Found by a tester (model). It came with [the proof of a full world](../a-proof-of-fullness.md), and was in no release.

**How it showed.** 24 Python players sent 1.5 times the cap to four honest witnesses for 12 s. In the next 20 s they opened 39 and 29 connections, and left 3 and 8 doors as `swallowing`. The earlier client opened 0 and 2.

**Cause.** An action that had missed a tick stayed overdue while the client held it back for the proof. So couriers went out with nothing to carry, and once the proof lapsed the old misses blamed the door.

**Fix.** While the world is proved full, an action that is held back has no misses and is not overdue. All three clients have that rule.

**Cost.** A cheat that swallowed an action before the world was full is left a few ticks later. In the tester's one trial of this rule, 203 and 255 actions expired, against 180 and 209.

**Test.** `an_action_that_the_client_holds_back_for_a_proof_counts_against_no_door`, seen failing without the fix. Its first form passed there too, since its proof lapsed too soon. The recorded traces hold the other two clients to it.

## What remains

We ran the tester's script on 337477a5, on a busy machine, once with each client. It counts the 20 s after each of two overloads.

| Python client | Connections | Doors left as `swallowing` | Expired |
| --- | --- | --- | --- |
| Without the fix | 24; 17 | 2; 8 | 284; 255 |
| With it | 12; 7 | 12; 7 | 209; 327 |

The script calls that a pass, since it goes by connections. The moves are not traced, and no test shows them.
