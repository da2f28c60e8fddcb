# A vote on sharing followed the hot key, and not the owner

- **Found by** an independent review of the code, and in part by a second reading of seats.
- **It showed** in three ways. A rotation or a renumbering dropped a vote to stop deleting, and the old cold ballot then counted again. An adoption kept a thief's vote to share. Beside a cold key, `share_history = true` tried for ever and said nothing.
- **Cause.** The vote shares a record with the pledge, which rightly belongs to one key in one seat. The setting votes with the hot key, and raced the adoption at a founding.
- **Fix.** [The corrected counting](../counting.md) moves the vote and its number with the owner, and a new cold key deletes a vote to share. A new seat's witness adopts its cold key only after its setting has voted.
  Later the setting cannot vote, since a stolen hot key must not be able to choose deleting. The witness then stops trying, and its log and `status` name the command.
- **Cost.** An operator whose seat adopts a cold key after a notice votes to share again.
- **Tests.** `each_vote_outlasts_just_the_changes_that_keep_its_owner_and_none_counts_twice` in `governance/tests/governance/owners.rs` takes five kinds of statement through eight kinds of change. `founders_who_have_cold_keys_still_vote_…` runs real witnesses.
