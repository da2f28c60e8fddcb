# N72: a client whose clock is ahead never said that it is live

**Fixed.** A quorum's [proof of the present](../the-present.md) tells a clock that is ahead from witnesses that keep the client behind.

**How it showed.** In the plot `users_clocks` of `audit/users`, with the seed 676437 and the user's clock 5, 30 or 120 s ahead, the TypeScript client said `catching_up` for as long as it ran.
By reading, the Rust client did the same from about 2 s on, and Python has no `health`. The page then walked on a click but not for a held key.

**Cause.** `health` went by the newest tick's age, and the only present that a client knew was that of its own clock.

**Fix.** While ticks come at the world's pace and are all old, the TypeScript client and Rust's `Player` ask their witness for that proof every 5 s, and are live while they keep up with it.
A rule that goes by the ticks' pace alone was rejected: it would call a client live that is kept 30 s behind.

**Cost.** Such a client says `catching_up` for its first two or three ticks.

**Tests.** "a client whose clock is ahead is live while every tick comes on time" in `web/test/client.test.ts`, and its twin after it.
`a_proof_of_the_present_tells_a_clock_that_is_ahead_from_a_witness_that_is_behind` in `crates/gateway/tests/failover.rs`.
