# An applied pledge was proved displaced

- **Found by** an independent test of history.
- **It showed** when an operator voted on sharing just before its witness first pledged. `/v1/fate` proved the pledge displaced by the vote, although both had receipts.
- **Cause.** Votes and pledges are numbered apart under one id and one key, and both began at 0. A fate relies on a key using each number once. Nominations and adoptions of cold keys met in the same way.
- **Fix.** The commands and the setting number a vote by the newest tick, which is above the count of any witness's own actions. Histories of older builds have such pairs, so under a seat's ids another's receipt now settles nothing: an action there applies or expires. That is one rule, in the gateway, the commands and all three clients.
- **Not chosen:** a top bit in pledges' numbers. That changes the rules, and an old follower would diverge at every pledge. A first fix changed only the gateway's search, so a lying gateway could still prove the false fate.
- **Cost.** A seat's action that was really displaced waits for its expiry, up to 100 ticks. So does the loser of two commands that vote for one seat at once. A client takes an older gateway's proof of such a displacement for a lie. Older clients still accept it.
- **Tests.** The case "another's receipt under a seat's number" of `vectors/protocol.json`, in every client. `an_applied_pledge_is_not_proved_displaced_by_a_vote_with_its_number` and `a_counted_nomination_is_not_proved_displaced_…` in `gateway/tests/limits.rs`, and `no_vote_takes_a_number_of_the_witnesss_own_…` in `governance/tests/governance/owners.rs`.
