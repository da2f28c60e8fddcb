# An applied pledge was proved displaced

- **Found by** an independent test of history.
- **It showed** when an operator voted on sharing just before its witness first pledged. `/v1/fate` proved the pledge displaced by the vote, although both had receipts.
- **Cause.** Votes and pledges are numbered apart under one id and one key, and both began at 0. A fate relies on a key using each number once. Nominations and adoptions of cold keys met in the same way.
- **Fix.** The commands and the setting number a vote by the newest tick, which is above the count of any witness's own actions. For histories that have such pairs, the gateway looks for an action's own receipt through its whole life before it calls an action under a reserved id displaced.
  Rust's `Fate::in_tick` also prefers an action's own receipt within a tick, as the other two clients did.
- **Not chosen:** a top bit in pledges' numbers. That changes the rules, and an old follower would diverge at every pledge.
- **Cost.** A witness's action that was really displaced stays `pending` until its expiry. A lying gateway can still prove the false fate for a pair that an old build made.
- **Tests.** `an_applied_pledge_is_not_proved_displaced_by_a_vote_with_its_number` and `a_counted_nomination_is_not_proved_displaced_…` in `gateway/tests/limits.rs`, and `no_vote_takes_a_number_of_the_witnesss_own_…` in `state/tests/succession/owners.rs`.
