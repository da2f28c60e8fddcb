# Hostile players

**Decision.** Each known attack by players is a lab command, [`hollowmere-lab attack`](../docs/internals/lab.md#hostile-players), that runs against the shipped program with its default
parameters and limits, while 300 shipped clients play. An attack is defined by its aim, and its means are rewritten against each new defence by somebody who wrote none of it.
**Reason.** Trials lifted the gateway's limits for their bots, so they never met what one laptop with free keys could do. And an attack that stays as it was first written only proves
that one script was stopped. On c797413, 7 of the 11 attacks are withstood. Three grew every witness by more than 1 GB, which [has been mended since](memory.md), and one missed the wait once.

## Before and after

One run each, with `--only-attacked`, on a shared machine of 32 cores whose load was 25 to 50. Memory, counts and who got in are sound there. **Waits are not**: the gateway's threads
yield to all others, so any other work on the machine lengthens them. "Before" is f1e431d under the first forms of the attacks (a093e26), and "after" is c797413 under the stronger
forms below. The limits are a wait p99 of 2.6 s, growth under 1 GB, and 20 of 20 newcomers within 10 s.

| Attack | Growth before, MB | After | Wait p99 before, s | After | Newcomers before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1 `crowd` | **1,978** | **1,471** | 0.7 | 0.8 | 20; **0** with 250,000 citizens | 20 |
| 1b `chatter` | **1,418** | 913 | 2.3 | 0.9 | 20 | 20 |
| 2 `never-read` | **2,741** | 864 | 0.7 | 0.8 | | |
| 2b `in-and-out` | **4,044** | 794 | 1.3 | 1.0 | | |
| 3 `joins` | 258 | 78 | 0.6 | 0.6 | **0** | 20 |
| 4 `burst` | **2,429** | **1,223** | 2.1 | 1.4 | | |
| 5 `forgeries` | 40 | 145 | **3.0** | **3.1** | | |
| 5b `flood` | **1,345** | 690 | 1.0 | 0.9 | | |
| 5c `fragments` | 33 | 75 | 0.7 | 0.7 | | |
| 10 `junk` | **1,112** | **1,620** | 0.9 | **2.7** | | |
| 12 `idle` | 176 | 253 | 0.6 | 0.9 | **1** | 20 |

- With `--pin`, `forgeries` gave 0.6 s, and 1.7 s when players could move. Both its 3.1 s and its 0.6 s stand until a quiet machine decides. `junk` gave 1.6 s with `--pin`.
- The memory that is left is not the gateway's: the three witnesses that hold none of the attack's connections grow nearly as much in `never-read` and `in-and-out`. Legal ticks
  take it ([work](work.md)). Over 50 s, `junk` reached 1,831 MB, so the growth is slow after the first 20 s, and it wrote 31 MB a second to each disk, of which [only the archive's part lasts](memory.md#the-disk).
- `in-and-out` drew 1,261 MB a second from the old gateway, and draws 88 from the new. `joins` gets about 1,000 slots, and is then refused 20,000 times a second.
- `fragments` cost the old gateway 4.1 cores and the new one 1.8; `forgeries` cost 3.6 and now 2.5.
- Being free to move changed one verdict on f1e431d: `forgeries` gave 1.1 s. A second run of `idle` there let 13 newcomers in within 10 s.

At de30169, after [memory was bounded](memory.md), [all eleven were withstood](../bench/results/attacks/2027-01-02-de30169.json) in one run with `--pin --only-attacked`: the wait p99 was at most 1,285 ms, and the growth at most 799 MB.

## How each attack was made stronger

| Defence | The attack's answer |
| --- | --- |
| Budgets for each address | An IPv6 /48, with a new /64 for every connection. Also the honest players' own address, and 72 or 1,000 IPv4 networks. |
| Forgers and senders of endless fragments are cut off | Thousands of connections that send at once, and come back after 100 ms. |
| A player is shown at most 12,000 citizens | `chatter`: 11,800 citizens, who are too few to be thinned, all speak in every tick. |
| Slow readers are displaced | 4,000 of them, who notice that without reading, and come back. |
| An action's price follows from its tag and length | Junk of exactly 320 bytes under the cheapest tag. |
| No lot decides who joins | Random ids at every door, 20,000 a second, whatever the answer. |
| A full gateway makes room | Idle streams that each watch an area, so that each also costs an update. |

## What that found

| Hole | Evidence | Now |
| --- | --- | --- |
| Legal load grows every witness, whatever the gateway does | 2.4 GB in `burst` | [0.6 GB](memory.md) |
| The rule for crowds bounded an update's size, but not the rate of updates | by reading: 19 Mbit/s for each player | crowds are also thinned by their traffic |
| That thinning came one bit a tick, and began again at each reconnection | `chatter`: residents' p99 9.6 s, later without end | scenes commit to their bytes; 1.2 s |
| An address in debt gave each connection an equal part, also those that wanted nothing | `chatter`: p99 8.1 s behind the shared address, 1.4 s elsewhere | its rate goes to those who wait |
| A whole scene was copied before its bytes were paid for | by reading | paid for first |
| 200 players behind one address get what one of the attacker's addresses gets | `flood --from scattered --only-attacked`: over 1% of their actions got no receipt, in 3 runs of 3. Free to move, p99 4.8 s at a load of 100, and 1.9 s pinned. `idle` and `forgeries` did the like with `--from botnet`. | **open**, in the threat model |
| A script behind a shared address keeps its neighbours from connecting or joining | `idle --from shared --connections 1100`: 9 of that address's 10 newcomers stayed out. `joins --from shared`: all 10. | **open**, in the threat model |
| A reader that is cut off in the middle of a frame gets no reason | `never-read`: 645 times | **open**; a goodbye cannot follow half a frame |

## The lab's own choices, and wrong guesses

- **The attacker writes WebSocket frames by hand**, since a library will not send an endless message, and would hold every large update in the lab's memory. Actions and hellos still
  come from the protocol crate. An attack does not count as having acted if over 1% of its frames are refused as malformed, so a change of the protocol cannot disarm it unnoticed.
- **Honest players go through a small proxy**, which gives them their addresses, so the client is the one that ships. At first each address had listeners of its own. Beside 18,200
  idle streams that left the lab almost no file descriptors, and a failure to read `/proc` would have been reported as a witness that had ended.
- **The world is founded by the attacked program's own commands**, so a changed default reaches the attacks by itself.
- **Growth counts from before the crowd gathers**, and for all four witnesses. Counting only the attacked one, from when the attack proper begins, would have hidden the largest hole.
- We expected 215,000 citizens to pass the old limit of 32 MiB on an update, as they did in the review. They did not, probably because founding citizens have short names. 250,000 did.
- We expected `burst` to starve the old doors. The old quota was too large for any attacker to fill, so the burst was all admitted, and showed as memory instead.

**Not tried:** the HTTP routes, recalls and resumes from old ticks, the TypeScript client, a real phone's line, and doors with the small shares that they have among 64 witnesses.
