# What a second reader found in seats, cold keys and shared history

Three features were written side by side, and each changed what the others assumed. A reader who had written none of them found most of these by reading. No release had them.

| Fault | State |
| --- | --- |
| A leaver's cold key could seat its own successor alone. That counted as a rotation, so the leaver kept the seat's vote. | Fixed: a rotation's consent must name the seat's cold key. |
| Answers to a seat that a removal had renumbered went to its old number. If the quorum needed that witness, a halt was for good. | Fixed, in `network/src/ask.rs`. |
| History took a certificate's length from the founders' number. Beyond the next multiple of eight seats, heavy ticks could not be fetched. | Fixed. Two tests failed before. |
| A join could overwrite an entity that had only pages, in a slot that was added later. | Fixed. |
| A note that was copied in from a cheat's archive made a witness take all ticks for coded, and mend none. | Fixed: it counts only as far as certified pledges allow. |
| A thief of the hot key could use up the sequence numbers of the votes on sharing. | Fixed. An adoption after a notice also deletes the thief's vote. |
| A founder with both `cold_key` and `share_history` adopted the key first, after which its hot key's vote to share never counted. | Fixed: the adoption waits for that vote. The test is `founders_who_have_cold_keys_still_vote_…`. |
| The owner's call-off of a thief's cold key goes only into the seat's own lane, which the thief may hold. | Fixed: [it goes to all doors](../cold-keys.md#a-thief-who-has-the-links). The test is `the_owner_calls_off_a_thiefs_cold_key_…`. |
| A reopening checks old ticks' attestations by the present seat numbers, so it takes a renumbered witness for a forger. | Fixed: notices and forgers are kept by key, and each committee gives a key its own seat. That also covers a notice that was asked for by the old numbers, and read by the new. The test is `a_tick_from_before_a_removal_is_certified_again_…`. |
| The slack of shared history is checked when a vote for a removal is cast, and the vote stands for 30 days. | Fixed: [the state counts the pledges](../growing.md#removals-and-shared-history) in the tick that would accept it. The test is `a_removal_waits_while_…`. |
| Gateways and links size their budgets at the start, for the number of seats then. | Fixed. Gateways follow it (`a_running_gateway_takes_up_the_limits_…`). The rate of calls follows each hand-over, and a witness opens all 32 sockets at its start. The tests are `the_rate_of_calls_from_one_address_grows_…` and `one_of_four_founders_listens_…`. |
| Two of the lab's excuses, for early ticks and forgotten votes, use the founders' bounds. They are too lenient in a resized world. | Fixed: each goes by its own tick's or vote's committee. They were also too strict, the other way round. The tests are in `lab/src/check/resized.rs`. |
| A newcomer logged that the world was halted at a switch that was on time, since its ordering had seen no cut for the whole notice. | Fixed: an epoch stands still only once its first tick is late. The test is `a_newcomer_speaks_of_a_halt_only_…`. |
| The libraries accept any id that could become a slot, where they refused all beyond the founding record's. Only the command line asks the chain. | Fixed: each library ends once it has a current tick, if the newest committee has no such slot. Rust's `Player` also ends at once for an id that can never be one. [The tests](../game-kit.md#the-first-attempts-ten-bugs). |

The compiler found every use of the founders' quorum, since those methods were removed. It could not find `witnesses.len()`, nor a seat's number that was kept across an epoch. A seat that carries its epoch in its type would have prevented two of these.

Only a quorum of a tick's own committee can certify it again. So if every certificate of a tick from just before a large removal is lost, those who stay may be too few, whatever their seats.
