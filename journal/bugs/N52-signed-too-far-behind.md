# N52: an action that is signed while its client is over 96 ticks behind expires

**Fixed.** A client that is far behind counts an action's life from a tick that a proof of the present shows the world to have reached.

**How it showed.** In the plot `nemesis4` of `audit/users`, with the seed 237374 and on starved cores, a TypeScript client was still verifying tick 382 of a backlog when the world was past 490. An action that it signed then had the expiry 478, and expired in a healthy world. A device that acts on waking from a minute's sleep met the same.

**Cause.** A client counts an action's expiry on from its newest tick, and lets its wall clock add only so much that the expiry stays within 96 ticks of that. A clock that is ahead would otherwise make every action too early.
From one old tick it cannot tell a backlog from such a clock.

**Fix.** The least age at which a tick has ever come bounds how far the clock is ahead. A TypeScript or Python client whose newest tick is 76 ticks older than that waits up to 10 ticks to catch up, and only then signs.
The action's life still counts from the call. A lag that outlasts the wait is taken for the clock's error, and holds up no later action.
If an action is proved to have expired while both clocks give it three ticks or more, those two clients and Rust's `perform` sign its verb anew for the rest. That covers a longer lag, and a change of keys, which does not wait.
A join is left to its caller, and no action is repeated once a later one was called for, which it could undo. A revocation (`revoke_key`, `replace_key`) can undo only the adding of a key, so only such a call stops it: at first a mere move did, and the leaked key stayed live. Rust's `perform` allows no later call.

**The proof.** A client that stays behind cannot tell that from a clock that is ahead, and if it signed by that clock, a witness could apply the action long after the life that its caller chose.
But over a third of the answers in [a proof of the present](../the-present.md) include an honest one, so the newest tick that so many name has been reached. All three clients count from there.
Without any proof, as in the first round trip after falling behind, an action can still expire. Its fate is true, and all calls but Rust's `act` sign it anew.

**Cost.** One wait of up to 6 s when a clock is set ahead by over 46 s, or while the world makes up for a halt as long as that. Of several actions that expire so, only the last is signed anew.

**Attack.** A second reader saw that Python callers who gave up within the 6 s began the wait anew each time, and so never signed after a step of the clock. The wait is now the client's, as `test_callers_that_give_up_sooner_do_not_put_off_the_signing_for_ever` shows.
A third ran 150 random stories of calls, cancels and steps of the clock, and no call was left unsigned.
A fourth looked for one call that applies twice. Each client signs anew only on the proof that it would have reported, which waits for the search of skipped ticks, and `hollowmere act` does not sign anew. In 24 random stories of lags, skips and lying witnesses, TypeScript signed anew 59 times, and every fate was true.
One slip is mended: TypeScript and Python asked three ticks of the wall clock alone, so after it was set back an action could get a second life in the last moment of its life.

**Tests.** In `web/test/client.test.ts`: "an action that is signed while we are over 96 ticks behind…" and the eight after it. "…though we stay over 96 ticks behind for all of its life" was an expected failure. Also `an_action_that_is_signed_far_behind_counts_its_life_from_the_proved_present`.
The last five of `python/tests/test_links.py`, and `what_is_performed_far_behind_and_expires_is_signed_anew` in `crates/gateway/tests/liars.rs`.
Of the order: "an action is not signed anew behind one that was called later" and "…is signed anew though other actions followed", in TypeScript and Python.

**Open.** "all of several actions apply that were signed far behind, before any proof of the present" is expected to fail. To sign them all anew would keep their order only once every later one is proved to have expired too, and that was not built. Each fate is true, and the caller can act again.
