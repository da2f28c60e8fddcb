# N52: an action that is signed while its client is over 96 ticks behind expires

**Fixed,** but for Rust's `act` before it has a proof. A client that is far behind counts an action's life from a tick that a proof of the present shows the world to have reached.

**How it showed.** In the plot `nemesis4` of `audit/users`, with the seed 237374 and on starved cores, a TypeScript client was still verifying tick 382 of a backlog when the world was past 490. An action that it signed then had the expiry 478, and expired in a healthy world. A device that acts on waking from a minute's sleep met the same.

**Cause.** A client counts an action's expiry on from its newest tick, and lets its wall clock add only so much that the expiry stays within 96 ticks of that. A clock that is ahead would otherwise make every action too early.
From one old tick it cannot tell a backlog from such a clock.

**Fix.** The least age at which a tick has ever come bounds how far the clock is ahead. A TypeScript or Python client whose newest tick is 76 ticks older than that waits up to 10 ticks to catch up, and only then signs.
The action's life still counts from the call. A lag that outlasts the wait is taken for the clock's error, and holds up no later action.
If an action is proved to have expired while both clocks give it three ticks or more, those two clients and Rust's `perform` sign its verb anew for the rest. That covers a longer lag, and a change of keys, which does not wait.
A join is left to its caller, and no action is repeated behind a later one, which it could undo. A revocation (`revoke_key`, `replace_key`) can undo only the adding of a key, so only such a call stops it: at first a mere move did, and the leaked key stayed live. Rust's `perform` allows no later call.

**Several actions.** At first only the last of several was signed anew. Now an expired action waits until every later one is proved to have expired too, and all are then signed anew in the order of their calls (`calls.ts`, `calls.py`).
If a later one applies, is displaced or is cancelled on its way, the earlier stay expired. A revocation waits for none, and a key is never added anew once a later change of keys was called for.

**The proof.** A client that stays behind cannot tell that from a clock that is ahead, and if it signed by that clock, a witness could apply the action long after the life that its caller chose.
But over a third of the answers in [a proof of the present](../the-present.md) include an honest one, so the newest tick that so many name has been reached. All three clients count from there.
Without any proof, as in the first round trip after falling behind, an action can still expire. Its fate is true, and all calls but Rust's `act` sign it anew.

**Cost.** One wait of up to 6 s when a clock is set ahead by over 46 s, or while the world makes up for a halt as long as that. An action that expired early is reported only once the later ones have their fates, or its own life is over.

**Attack.** A second reader saw that Python callers who gave up within the 6 s began the wait anew each time, and so never signed after a step of the clock. The wait is now the client's, as `test_callers_that_give_up_sooner_do_not_put_off_the_signing_for_ever` shows.
A third ran 150 random stories of calls, cancels and steps of the clock, and no call was left unsigned.
A fourth looked for one call that applies twice. Each client signs anew only on the proof that it would have reported, which waits for the search of skipped ticks, and `hollowmere act` does not sign anew. In 24 random stories of lags, skips and lying witnesses, TypeScript signed anew 59 times, and every fate was true.
One slip is mended: TypeScript and Python asked three ticks of the wall clock alone, so after it was set back an action could get a second life in the last moment of its life.

**Tests.** In `web/test/client.test.ts`: "an action that is signed while we are over 96 ticks behind…" and the eight after it. "…though we stay over 96 ticks behind for all of its life" was an expected failure. Also `an_action_that_is_signed_far_behind_counts_its_life_from_the_proved_present`.
The last five of `python/tests/test_links.py`, and `what_is_performed_far_behind_and_expires_is_signed_anew` in `crates/gateway/tests/liars.rs`.
Of the order: "an action is not signed anew behind one that was called later" and "…is signed anew though other actions followed", in TypeScript and Python.
Of several, which failed before: "all of several actions apply that were signed far behind…" and the two after it, and `test_all_actions_that_were_signed_too_far_behind_are_signed_anew_in_order`.

**Open.** Rust's `act` returns the signed action at once, and its caller knows the fate by that action. So it can neither wait nor sign anew. The fate is true, and the caller can act again.
`an_action_applies_that_is_signed_far_behind_before_any_proof_of_the_present` in `crates/gateway/tests/failover.rs` is expected to fail.

**Tried and undone.** In a8949c41, the Rust client also counted on from the youngest tick that had ever come, and believed that count where the wall clock agreed. The test above then passed.
But two clocks on one crystal drift together. Once both had gained 70 s, an action had no fate after 70 s in a healthy world: `an_action_applies_though_both_clocks_have_gained_over_a_minute_on_the_world` refuses that try.
An allowance for drift was not tried. Nor would the count help after a sleep, in which the monotonic clock stands still.
