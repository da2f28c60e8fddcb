# N2: a join that expired in a halt blamed the newcomer's network

**Fixed.** The network is blamed only if every door that was tried refused, and the libraries send an expired join again.

**How it showed.** A TypeScript `world.join` that was begun in a halt expired, and threw "The witnesses take no more newcomers from your network", though 15 of 256 joins were used.
The plots `join_in_a_halt` and `dead_and_wiped` of `audit/users` each showed it once.

**Cause.** In a halt a client goes round all addresses, and a follower's door answers every join with `join_elsewhere`. One such refusal, which a cheat can give too, was remembered
as the reason for a later expiry. The Rust client had the same rule, and the Python client named the network after every expiry.

**Fix.** All three clients note which doors they tried and which of those refused, and name the network only if these are the same. Otherwise the Rust client says that the join expired.
TypeScript and Python sign a new join for the same id, which is safe since the expiry is proved, and give up at the third expiry.

**Cost.** Where witnesses lose joins in silence, the libraries give up after 72 s, where it was 24 s. One door that does so hides the others' true refusals from the message.

**Attack.** Only read. A join is signed again only after a proved expiry, with the same key and id, and still ends only in an account that is that key's alone. No way to a second citizen or a lost key was found.

**Tests.** The last three of `web/test/joining.test.ts`, of which two also run the command line,
and `test_a_lost_join_is_sent_again_and_the_network_is_blamed_only_if_every_door_refuses` in `python/tests/test_cheats.py`.
