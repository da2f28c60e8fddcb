# A follower dropped an accepted action when its link had just gone silent

**Fixed.**

- **Found by** an independent test that recorded clients' requests.
- **How it showed.** UDP to a follower's source began to be dropped, while HTTP worked. An action that was posted just then got 202, and expired.
- **Cause.** All tries went to the link before QUIC had given it up, and the follower then forgot the action.
- **Fix.** An action for which no source has answered is offered again after 1.1 s, twice at most.
- **Cost.** While no source answers, a follower makes up to three times as many tries.
- **Test.** `an_action_whose_tries_all_go_unanswered_is_offered_again` in `crates/hollowmere/src/follower.rs`.
