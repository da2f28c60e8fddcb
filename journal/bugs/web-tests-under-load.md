# Web tests that have failed on a busy machine

**Some failures are not traced.** Four tests each failed in one of three runs of the suite, beside other trials. Two had found faults in the page, and one asserted more than the client promises.

| Test | Cause | Fix |
| --- | --- | --- |
| `nothing covers the citizen, the arrow or the purse at the fourth quest` | Not load, but where the citizen was born. A sprite is drawn 8 units below its place, and the search for a clear spot left that out. With every frame checked, 3 of 14 newcomers had the arrow's point under a notice or a card. | The search counts that depth. `the arrow's point stays clear…` failed before. The test also no longer takes one of Preact's frames for the map's. |
| `a click sends no claim while…` | A tab learns of another's claim through local storage. The worker sends the action before the page has stored it, and Chromium passes it to the other process later still. Before version 3 of the rules, the second claim could finish the next quest. | A tab holds a Web Lock for its quest while it claims. The test runs once without locks and once without storage, and the second failed before. A page that comes over plain http has no locks, and keeps the race. |
| `a newcomer whom a door sends elsewhere joins at another` | It asserted that the client ends at the open door. If that witness stalls with the join in its hands, the client rightly goes back to the other for its ticks. A proxy that fell mute at the join gave just that result. | The open door is now behind a proxy, which is shut until the other has refused, and which must see the join. |

**Not traced.** After `logging out also ends a tab that is still waiting for its first tick`, the clean-up did not end in 240 s. Seven closes in the middle of a logout, on two overloaded cores, each took under 3 s.
The same clean-up also waited for ever for a witness that had failed to start again. That test restarts two, and `dev` could then [lose their UDP ports](dev-loses-its-udp-port.md), which is the likely cause. The clean-up now fails at once with that witness's log.

That check also failed `the index comes back after its follower is killed`, whenever `dev` noticed the kill before the next order. The test now announces its kill, and waits until `dev` has noticed.

`a join that one door refused and another lost is sent again` failed in one of seven runs, and had found [a wrong answer](one-refusal-spoke-for-all.md).

## Actions that wait out a halt

Beside a world of 16 witnesses on the same two cores, the claim's test once failed at its last step, where the quest is to be done.
An action lives for 12 s of wall-clock time, in a halt too. After a longer halt it races the overdue ticks: of four actions that waited 13 s, one expired. Three tests used a halt to keep an action pending, and then needed it to apply.
Their first repair took the action out of the halt, which a second reader found weaker. Now the page signs it by a clock that is 40 s ahead, so it lives for 52 s, and the test hands it to a witness after the halt (`web/test/halts.ts`).

| Test | Now |
| --- | --- |
| `a click sends no claim while…` | In one case the first claim applies after the halt. In two it is lost: the page must report that, and the other tab's click must then finish the quest |
| `what was pending at a reload is reported…` | One action applies before the halt, while the page's stream is mute. Two are lost, and one applies after it. For that one 52 s were too few in 2 of 10 runs on a very busy machine, so the test signs and stores it, with two minutes |
| `two tabs that do the same in one tick…` | The proxy alone holds both actions, and no witness restarts. Equal expiries are not forced. Stopping both tabs' clocks failed to do that in 3 of 9 runs on starved cores, probably since a tab that lags caps its expiry |

`a key that one tab announced…` slept for 1 s, and now waits until its action is stored.

`two tabs act at once…`, `a split halts the world…` and Python's `test_no_tick_or_action_is_lost_or_doubled…` test that an action outlives a short halt.
They test the client's own retries within the usual life, and the witnesses' clocks cannot be held. We tried to play a story again if its halt had been too long. That was taken out, since it passed a loss that had failed before.

A busy machine stretched two things within that life: the start of a witness, and a press, which waits for several frames. Both now come before the action is signed. A killed witness starts behind a split, and a heal ends the halt.
The lives, limits and assertions are the same. These are the seconds from the first action to the last effect, in two runs each, on two cores of a very busy machine beside four busy loops. All runs passed.

| Test | Before | Now |
| --- | --- | --- |
| `two tabs act at once…` | 6.9; 5.7 | 1.1; 1.9 |
| `a split halts the world…` | 2.3; 2.0 | 1.8; 1.9 |
| Python's, which sleeps for 3 s of that | 11.4; 8.4 | 7.4; 6.8 |

The witnesses' recovery after the heal still ran on the real clock, so a machine that was slow enough could fail these tests.
**Tried and taken out** (22a11c5f, 8e728cb3): a world whose ticks last 4.5 s. An action keeps its usual life of 20 ticks and the client its own retries, but that life is 90 s, as long as a web test waits for anything.
The halts were as long as before in ticks: two in the web tests, which waited for them to fall due, and five in Python's. The assertions were the same.
But a client that waited 20 s to send again would have passed them too, so they were weaker. They keep the usual tick, and get [cores of their own](../test-suite.md).
We rejected a longer life at the usual tick, since it ends at 58 s and is not the life that players get, and a postdated action, since the client still stops sending it after 12 s.
The retries across kills in a halt of 8 s are therefore also tested on pretend clocks: `actions outlast a halt in which the witnesses that hold them are killed…` and `test_actions_are_sent_again_within_their_life_after_a_halt…`.

`a newcomer is led…` and `a replacement key that has never acted…` once ran into their limit of 240 s at the same time, with five worlds and browsers on three cores of a machine at a load of 180.
Their logs were not kept, so that is not traced either. Alone they took 37 s and 86 s.

## Tests that passed Node's transport by

When requests [moved to `node:http`](dead-names-under-node.md), three files mocked the client's own transport. `client.test.ts` and `kept.test.ts` now speak HTTP through it, over a pair of streams in memory (`web/test/wire.ts`), and `arguments.test.ts` counts Node's own requests.

## Proxies that spoiled their own tests

`a join does not end in a citizen that a witness owns too` hung in 4 of 8 runs side by side. Its proxy took the record out of ticks that had no proof of receipts, which is a lie that the client can prove. The client rightly dropped its only witness, and waited.
The proxy now sends those ticks with their receipts, so the attack is the one that the test means. It then passed in 10 of 10.

Python's `test_a_second_witness_cannot_turn_the_citizen_s_record_back` was mended likewise, and still hung in 2 of 5 runs. It holds the client over 16 ticks behind. If the client dialled the second proxy then, the real witness skipped the one tick that the proxy was to send.
The proxy now says in its hello that it never skips. The test does not reach the client's rule for a link whose record is older than the other's: it passes without that.

**A recorder that began late.** `test_a_cheat_is_left_and_costs_no_tick_or_action` once saw the ticks from 77 on, and expected 76. It read the client's tick before its recorder's task had begun, and a tick came between the two. The recorder now reads that tick itself, as it begins.
