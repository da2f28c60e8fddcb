# A newcomer was told that it had no seat, just after `status` showed it

**Fixed.** The test that grows a world to 16 seats failed so at times.

**Cause, by reading.** `status` shows the committee that must sign next. A command that votes took the committee of the last tick that was due by its clock, which for up to a tick is the old one.
It also judged before any certificate had shown its chain of hand-overs to be whole, so ports that took over 3 s had the same effect. The failed run's output does not tell these apart.

**Fix.** The command first gets a certified tick, and takes the committee of the next. If the seats change meanwhile it asks again by itself.

**Cost.** One more request. A key without a seat is told so only once the world answers.

**A wrong lead.** That run's log showed a newcomer going to and fro between `CatchingUp` and `Joining`. It was the lab's cheat, before its first tick, and it casts no vote in the test.

**Test.** `a_newcomer_votes_although_by_its_clock_it_has_no_seat_yet`.
