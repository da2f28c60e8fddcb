# One door's refusal of a join passed for that of all witnesses

**Fixed** in all three libraries, and so in the command line and the page.

- **Found by** `a join that one door refused and another lost is sent again`, which failed in one of seven runs on a busy machine. The other two cases were then found by reading.
- **How it showed.** One door refused a join, and no other answered for 24 s. `join` said that the witnesses take no more newcomers from this network.
- **Cause.** [N2](N2-join-blamed-the-network.md) asked that every door that was tried has refused, however few were tried. Likewise, one `unauthorised` among other refusals became "the game refused this join".
  And a door that sent a join elsewhere only because the slot is another door's counted as refusing the network.
- **Fix.** Each library has one `Doors`, which gathers the answers to all joins of a call. It names a reason only if [enough doors](../../docs/reference/game-clients.md#what-the-engine-says) gave that same reason. For a door's own slot, only that door's `join_elsewhere` counts.
- **Not chosen.** To ask for a refusal from every known address: one dead witness would hide the reason, and a join reaches about nine doors of 64 in its life.
- **What this fix missed.** An independent test of it found that three followers still spoke for witnesses that were not reached. Before its verdict, `join` now asks each door that sent it elsewhere for its status, and forgets those that name no seat. The tests are `followers do not speak for the witnesses`, in all three.
- **Limit.** Doors are counted by address, so a witness with several counts as several. A reason stays advice, which nothing proves.
- **Cost.** A newcomer who reaches too few doors is told "the join expired", in TypeScript and Python after 72 s, where the true reason may have been given after 24 s.
- **Tests.** The three tests of `joinAt` in `web/test/client.test.ts`, `test_one_doors_refusal_is_not_taken_for_that_of_a_door_that_was_not_reached` in Python, and those in `crates/client/src/doors.rs`.
