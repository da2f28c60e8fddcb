# From the certificate to the player

**Decision.** A gateway makes the updates of those who wait for a receipt as soon as the tick is executed, and keeps each in a type that only a certificate of the same header opens.
The surroundings are encoded once for each area, and all who stay there are sent the same bytes. After the certificate, what is left for such a player is one write.
**Reason.** A witness has about 250 ms between executing a tick and its certificate. With 18,000 players on 4 cores, preparing took 14 ms off the median wait and 64 ms off the 99th percentile, in one run each.
Preparing only moves work, and sharing removes some: a gateway of that size had not kept up with the ticks.
Making updates ahead, and sharing them by area, [have been replaced](direct-updates.md).

## The problem

On 64 machines at the peak, delivery took 54 ms at the median, the largest part of the wait above the floor. [`box-follower`](../bench/workloads/box-follower.toml) showed worse. With 18,000 players on 4 cores
the gateway's threads took 2.7 of the cores, and players fell behind until their actions expired. No symbol had more than 12% of the profile. The largest were the kernel's waking of readers, the proofs, copying and allocating.

## Why nothing uncertified leaves

A socket takes only a `Frame`. An update that was made ahead is a `Sealed`, whose fields are private to `frame.rs`, and whose only way to a `Frame` takes a `Certified` and asserts that the headers are equal.
That certificate comes from the ticks that are already synced. Preparing changes nothing in the session, so an update of a tick that is undone is dropped, and the usual path makes the right one.
The gateway therefore need not wait until the inputs are final, which gains another 150 ms. `gateway/tests/prepared.rs` compares both cases with a session that never prepares.

## The options

`box-follower` on 32 AMD cores without IFMA, one run each. The wait is that of the follower's 18,000 players. The first two rows ran on one host, which often kept the machine waiting for a core, and the others on a quieter one.
Other work on hashing, the door and the client also lies between the second row and the third, so that step is not all this design's.

| Design | Wait p50 / p99, ms | Last write after the tick is saved, mean, ms | Cores |
| --- | --- | --- | --- |
| Each update is made after the certificate (69f29ac) | not kept; players skipped ticks, which broke a promise | 366 | 3.9 |
| Each player's whole update is made ahead (ef22b43, with [the follower's shortcut](followers.md)) | 2,478 / never | 634 | 3.4 |
| Surroundings are shared, and nothing is made ahead (3226ee9 without `begin_preparing`) | 1,011 / 1,350 | 319 | 3.2 |
| **Shared, and made ahead for those with a receipt** (3226ee9) | **997 / 1,286** | **241** | 3.0 |
| The same, and a thread sleeps 1 ms before it parks, so that one waking reads several actions | 1,003 / 1,300 | 253 | 2.8 |

The witnesses' own players waited 1,266 to 1,281 ms at the 99th percentile in the last three runs, so differences under 15 ms mean little. The sleep saves 5% of the processor at best, which was not worth a threshold and a hook in the runtime.

- **Idle players are not woken to prepare.** They are most of the audience, nobody waits for their update, and it is only a proof of absence before shared bytes.
- **Streams are woken in the order of their citizens' ids**, changed by a mask in each tick, so that neighbouring proofs find their nodes in the cache. Networks still take turns. This was not measured alone.
- **Only the usual update is prepared.** One with whole or thinned scenes has copies of its own, which must be [paid for first](gateway-budgets.md). So a prepared update holds its two proofs and nothing else,
  and the shared part is at most nine times the tick's deltas, and a proof for each area.
- **One loop that writes to all sockets**, without waking their tasks, [came later](rounds.md).

## Wrong guesses

- **That the door's fair queue is dear.** It allocates a node at each of four levels for every action, so a short queue in front of it was built (f3ff832). But offering and refusing an action through the fair queue
  costs 2.7 µs in all (`measure_what_a_door_spends_on_an_action`), and it was reverted.
- **That the gateway matters in `box-peak`.** Its threads are 5.5% of a witness's processor time there, with 156 players each. Signatures are about 30%, and execution 14%.

## The budget of bytes

10,000 players at the peak take 73 MB a second, so 18,000 take 131. Running streams are sure of only half of `player_mb_per_s`, and at 100 they fell behind whenever many players logged in. The default is now 300.
The bounds on memory and on one address are unchanged. With `--pin --only-attacked` at 3226ee9, `in-and-out` and `never-read` were withstood, and the witness grew by 500 and 563 MB. The other attacks were not run again.
The price is that `in-and-out` now draws 282 MB a second, where it drew 88. So on an uplink under 5 Gbit/s the operator must lower the setting, as was already so under 2 Gbit/s.

## What is left

The kernel's waking of other threads is still the largest symbol, at 13%. On loopback that includes waking the bots, which a real gateway does not pay for. On 64 machines delivery [now takes 32 to 43 ms](full-size.md#three-runs-at-046f48e), and 61 ms with the crowd.
