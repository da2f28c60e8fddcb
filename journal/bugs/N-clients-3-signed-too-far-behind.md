# N-clients-3: an action that is signed while its client is over 96 ticks behind expires

**Open.** The fate that is reported is true, and the caller may act again.

**How it showed.** In the plot `nemesis4` of `audit/users`, with the seed 237374 and on starved cores, a TypeScript client was still verifying tick 382 of a backlog when the world was past 490. An action that it signed then had the expiry 478, and expired in a healthy world.

**Cause.** A client counts an action's expiry on from its newest tick, and lets its wall clock add only so much that the expiry stays within 96 ticks of that. A clock that is ahead would otherwise make every action too early.
From one old tick it cannot tell a backlog from such a clock. By reading, all three clients do the same.

**What was tried.** Nothing yet. A client could put off signing while its ticks are that old and come faster than the world makes them.

**Cost.** None so far. A caller can avoid it by acting only while its client is `live`.

**Tests.** "an action that is signed while we are over 96 ticks behind has its life before it" in `web/test/client.test.ts` is expected to fail.
