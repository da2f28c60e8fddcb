# After a long outage, fates came many minutes late

**Fixed** in all three clients. All actions that are sought in one gap share one walk through its ticks.

- **Found by** an independent test of the clients.
- **How it showed.** A bot acted once a tick through 75 s without its network, and another key of its citizen acted near the end. With round trips of 50 ms, 19 calls in Python and 41 in TypeScript still waited 410 s later.
- **Cause.** After so late an action the record proves nothing about numbers, so every waiting action is sought. The search with the earliest tick went first. So one action's second pass, tick by tick, ended before the next action's first pass did, and each expiry walked up to 101 ticks alone.
- **Fix.** A gap's second passes wait for its first ones. Earlier gaps still go first, so a witness cannot put a fate off by skipping again. 100 expiries take at most 200 recalls, where they took 5,150.
- **Cost.** The oldest action's fate can come later, by one round trip for each other expiry.
- **Test.** `actions_of_many_expiries_share_one_walk_through_a_gap` in `crates/client/src/gaps.rs`, and its namesakes in `python/tests/test_gaps.py` and `web/test/gaps.test.ts`.
