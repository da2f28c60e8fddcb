# The command line played in another game's world

**Fixed.**

- **Found by** an independent test of the clients' record.
- **How it showed.** In a world of Beacons, `hollowmere join` made a citizen. `act deposit 1 coin` then signed bytes that Beacons took for a verb of its own, and blamed "newer rules" for the outcome that it could not read.
- **Cause.** [The libraries check the game](clients-following-what-is-not-there.md), and the command line did not.
- **Fix.** `join`, `look page` and every deed of the game refuse such a world before they sign or ask. `grant`, `revoke` and `replace-key` are the engine's, and still work. Other commands show another game's bytes in hex, and no longer read them as Hollowmere's.
- **Cost.** `hollowmere join` can no longer make a citizen of another game. A join that was interrupted there can still be finished.
- **Test.** `nothing_is_signed_for_another_games_world`, in `crates/hollowmere/tests/players/`.
