# A follower used only the first URL of each seat

**Fixed.** Followers, newcomers, the commands that vote, `retire`, `holders` and `doctor` use both. Found by a tester (model).

**How it showed.** With the first relay of every seat down and every second one serving, a follower stopped.

**Cause.** Each of them picked the first URL by itself.

**Cost.** A follower of the list keeps up to twice as many links.

**Tests.** `a_follower_uses_the_second_url_of_a_seat_whose_first_is_down` in `crates/hollowmere/tests/disks/sentry.rs`. Seen failing without the fix.
