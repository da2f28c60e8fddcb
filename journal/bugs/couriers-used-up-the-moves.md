# Couriers used up the tries for leaving censors

**Fixed.** Found by `a_halt_that_used_up_the_connections_does_not_leave_players_with_censors`, once [the pace](late-ticks-bring-connections.md) had changed the order in which its players met the witnesses.

**How it showed.** After a halt, one player met all four censors of 13 in a row, and stayed at the last for 33 s. 25 of its actions expired.

**Cause.** The budget keeps a try for each possible cheat. But a courier follows each move from a censor, and was paid from the same count, so those tries lasted for half of the run.

**Fix.** A receipt after a courier gives one try back. Where nothing gets through, nothing is given back.

**Test.** That one, unchanged. It failed with the pace alone.

**Cost.** In a world where every action is 1.5 s late, a late receipt passes for a courier's: 130 players moved 511 times, where they had moved 429 times.
