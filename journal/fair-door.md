# A fair door

**Decision.** An action waits at the door unchecked, in one queue that is fair by network, address, connection and citizen, and its signature is checked when its turn comes.
What does not fit the lane waits for the next tick's room, for 900 ms at most. **Reason.** Fairness needs to know the whole demand, and only a door that holds actions for a tick does.
Checking last makes a refusal cost 3 µs, makes a forgery cost its sender a turn, and gives batches for nothing. An action that meets no contention is checked at once, as before.

## The problem

A door admitted whoever came first. With a lane of 2,000 actions, 2,100 free keys that fired just as it reopened kept honest actions out for the whole 20 s of the attack.
Every signature was checked before anything else, so 250 connections of forgeries took the wait p99 of a one-core witness to 10 s, and nobody was cut off.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A limit for each address | It must allow 200 phones, so 72 addresses get 14,400 phones' worth, and a /48 has 65,536 addresses. |
| Answer at once, by the fair level of the last tick | After a quiet tick there is no level, so a burst in every other tick takes everything. |
| Answer at once, while a network has less than what is still free | Each network in turn takes half of the rest, so 15 of them leave nothing. Coming first decides again. |
| Check on arrival, and push out the greediest before the seal | It pays for checks that it then throws away, and forgeries need a second mechanism. |
| **Hold unchecked, and check in turn** | While somebody keeps the lane full, honest actions wait one tick longer. |

Releasing the room evenly over the tick would win most of that tick back. It was left out: a lane learns that it needs a larger share from finding its door full.

**Connections come before citizens** in the tree. An unchecked action's citizen is only a claim, so a forger could name a thousand citizens, or stand in its victim's line.
For the same reason nothing is spent or remembered before the check: a forged copy must not make the real action a duplicate.
A connection is closed after 16 forgeries. Its address is not blamed, since 199 others may be behind it.

## What it costs

`cargo test --release -p hollowmere-gateway --test door -- --ignored --nocapture`, with IFMA: the quickest of nine runs on a busy machine, for actions from 4,096 networks. The socket's part is not included.

| An action that is | µs |
| --- | --- |
| admitted alone | 24.6 |
| admitted in a batch of 64 | 13.9 |
| queued, and refused after its wait | 3.0 |

I had expected batches to cost a quarter, from the figure for the check alone. Through the door they cost a little over half.
Up to 1,000 actions a second are checked by the task that read them, which covers the peak at 64 witnesses. Beyond that a thread of the door's own takes over.
Were readers always to check, an overload would queue in the sockets, where nothing is fair and nobody sees it.

## Under attack

`hollowmere-lab attack NAME --only-attacked` at c05dc3c, one run each, on loopback and a machine with three times more work than cores. The attacker has a /48.

| | Honest wait p50; p99, ms | Honest refusals |
| --- | --- | --- |
| `forgeries` | 511; 918 | none |
| `flood` | 515; 957 | none |
| `burst` | 948; 1,588 | none |

## What it cannot do

N hostile networks leave a shared address 1/(N+1) of the lane. In one `flood --from scattered --only-attacked` (72 networks), the busy machine had braked the world to about 6,500 actions a second.
Players with their own address had a p99 of 1,957 ms, and the 200 behind one address, who were not allowed to move, did not get through.
Weighting a network by its connections would have passed that run, and fails against the same attacker with 250 connections on each address: it then looks exactly like 72 more carriers.
So the remedy is the one that the world has anyway: those 200 spread over its witnesses.

A review read the source for ways to hold up a citizen by forging in its name, and found none: the citizen is the last level of the path, below the forger's own connection, and only a checked action is remembered or charged.
