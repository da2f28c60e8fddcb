# A newcomer at a follower could not join while the witnesses were full

**Fixed** in all three clients.

- **Found by** an independent test of the votes and clients.
- **How it showed.** All witnesses were full, and a follower had room. A newcomer there saw no line, and failed after 24 s.
- **Cause.** A follower takes no joins. The client sent a join only to a witness that it could move to, and each of them told it to wait.
- **Fix.** A join needs no place. If the own gateway has refused one and a rival says `Wait`, a courier takes it to the next gateway. The stream stays at the follower.
- **Cost.** Two more connections for such a newcomer, or one for every third gateway in a larger world. If all of those meet doors that refuse it, the join expires as before.
- **Test.** `a_newcomer_at_a_follower_joins_although_all_witnesses_are_full` in `crates/client/src/policy/tests/traces/stories.rs`. The other two clients repeat its trace.
