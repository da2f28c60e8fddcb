# N52: an action that is signed while its client is over 96 ticks behind expires

**Partly fixed.** It still expires if the client stays that far behind for 6 s, if it is a change of keys, or in the Rust library. The fate that is reported is true, and the caller may act again.

**How it showed.** In the plot `nemesis4` of `audit/users`, with the seed 237374 and on starved cores, a TypeScript client was still verifying tick 382 of a backlog when the world was past 490. An action that it signed then had the expiry 478, and expired in a healthy world. A device that acts on waking from a minute's sleep met the same.

**Cause.** A client counts an action's expiry on from its newest tick, and lets its wall clock add only so much that the expiry stays within 96 ticks of that. A clock that is ahead would otherwise make every action too early.
From one old tick it cannot tell a backlog from such a clock.

**Fix.** The least age at which a tick has ever come bounds how far the clock is ahead. A TypeScript or Python client whose newest tick is 76 ticks older than that waits up to 10 ticks to catch up, and only then signs, once.
The action's life still counts from the call. A lag that outlasts the wait is taken for the clock's error, and holds up no later action.

**What remains.** A client that needs longer, as the starved one above probably did, signs as before: it could otherwise apply an action after the life that its caller chose.
A change of keys does not wait, since it may be the world that is behind, and a thief would act meanwhile.
Rust's `act` returns the signed action at once, and `perform` was left like it. Its callers can wait for `Health::Live`; `hollowmere act` catches up first.

**Cost.** One wait of up to 6 s when a clock is set ahead by over 46 s, or while the world makes up for a halt as long as that.

**Attack.** A second reader saw that Python callers who gave up within the 6 s began the wait anew each time, and so never signed after a step of the clock. The wait is now the client's, as `test_callers_that_give_up_sooner_do_not_put_off_the_signing_for_ever` shows.

**Tests.** In `web/test/client.test.ts`: "an action that is signed while we are over 96 ticks behind…" and the three after it. The next, "…though we stay over 96 ticks behind for 7 s", is expected to fail.
`test_an_action_that_is_called_far_behind…` in `python/tests/test_links.py`.
