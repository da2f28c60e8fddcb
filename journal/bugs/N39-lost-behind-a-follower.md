# N39: a follower's players lost what a dying source had admitted

**Fixed.** When a source fails or restarts, the follower sends what that has just admitted to another.

**How it showed.** `a_follower_with_only_the_founding_record…` failed once on starved cores, with 1,854 of 1,861 actions applied. In eight more starved runs with a trace none expired,
but in one, 19 actions applied in the last four ticks of their lives. They were sent as the players came back to the restarted follower, in the second in which the test killed a witness, and applied 11 s later.
That the seven expired in the same way is inferred, not proved. The follower itself was away for only 2 s.

**Cause.** A witness keeps an admitted action in memory until its next batch, so a kill loses it. Its own players see their connections close, and send again at once.
A follower's players see nothing, and the follower took "admitted" for delivered. After a stall a client bears up to 16 misses before it sends again, which is most of an action's life.

**Fix.** The follower keeps what each source has admitted until that source answers a probe that left a second later. If a request fails first, all of it is sent again, to the sources that are up.
On real processes, with a witness killed 1.2 s after a pause of the follower, the slowest action took 8.0 to 8.3 s in each of three rounds before the fix, and 0.7 to 0.8 s with it. The test that failed is unchanged.
In eight starved runs of it with the fix, every action applied with at least 12 of its 20 ticks left.

**Cost.** A follower holds about a second of its players' actions. A source that merely answers too slowly has up to that much sent twice, and the copies drop out in execution.
A source that says `not_ready` counts as failed too, since it may have been killed between two requests. That case was found by reading, and its test is `also_if_that_source_is_starting_again_when_it_is_next_asked`.

**A restart between two requests.** A source that was ready again by the next request, within 2 s, was not noticed. That was found by reading too.
Now each process draws a number, and gives it with `/v1/peer/hops` to a follower that asks for it. An action is safe only once the process to which it was sent has outlived it by a second (`follower/admitted.rs`). The restart of an older release, which gives no number, can still go unseen.
A source that has just admitted actions is probed four times a second, in place of once in 2 s. An action that leaves before a process's first answer is sent twice.
This was shown with pretend sources only.

**Attack.** A second reader gave the forwarder pretend sources that admit anything, and fail or stall at every twentieth request. Beside an honest source that cost under a fifth more traffic, and the honest one got no action twice.
But with no honest source in reach the actions went round without end, 87 times each in 14 s. Now an action is sent again twice at most.

**Tests.** `what_a_source_admits_is_sent_again_if_it_restarts_between_two_requests`, `what_a_source_admits_just_before_it_dies_goes_to_another` and `a_source_that_admits_anything_and_fails_in_turn_gets_few_copies` in `crates/hollowmere/src/follower.rs`.
The source's side is `a_source_names_its_run_only_to_a_follower_that_asks_for_it` in `crates/gateway/tests/readers.rs`.
