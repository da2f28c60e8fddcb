# N1: nobody could join through a follower that was set up by the guide

**Fixed.** A follower without an address list names the URLs that it follows.

**How it showed.** The plot `join_at_a_follower` of `audit/users` starts `witness --follow URL`, and gives newcomers only that follower's URL. With no fault at all, the command line and both libraries failed to join,
and said that the witnesses take no more newcomers from the player's network.

**Cause.** A follower refuses every join as `join_elsewhere`, and a client then tries the `gateways` of its `/v1/status`. Those came only from `addresses.txt` and from hand-overs, and the guide's follower has no list.

**Fix.** If no list gives it a URL, a node recommends those under `follow`, except any with a user or a password in it.
A follower of a private URL or of another follower knows no witness that a player can reach, so the guide tells its operator to give it the list.

**Cost.** Such a follower's sources are public, and its players may move to them.

**Attack.** Only read. The URLs are advice that a client verifies like any other, so they can bring no false answer. A user and password stay private, and [so does a path now](secret-in-a-followed-path.md).

**Tests.** `a_player_who_knows_only_a_follower_can_join`, in `crates/hollowmere/tests/operators/tools.rs`. The plot passes too.
