# The courier of a join missed the slot's own door

**Fixed** in all three clients.

- **Found by** an independent test of [the fix for newcomers at a follower](join-at-a-follower-in-a-full-world.md).
- **How it showed.** Seven witnesses were full, a follower had room, and the common slots were taken. Eight of eight newcomers failed after 50 s, though 1,500 slots were free.
- **Cause.** Only one witness can take a join for a higher slot. That one was dialled first and said `Wait`, so it was last in turn, and the join's two couriers went to others.
- **Fix.** The first courier of a join goes to the client's first gateway, which for such a slot is its owner. In the same trial, newcomers now join within 2 s.
- **Cost.** For a common slot, that courier is wasted if the first gateway is down.
- **Test.** `a_join_for_a_full_doors_own_slot_reaches_that_door`, whose trace the other two clients repeat.
