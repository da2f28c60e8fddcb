# Greedy readers starved followers, and had leaves hashed for free

**Partly fixed.** Readers of old ticks and of states leave followers half of the rate. Networks that pose as followers do not.

**Who found it.** Readers of the fixes of [H21](H21-followers-locked-out.md) and [H6](H6-ground-leaves.md).

**How it showed.** Beside 20 networks that read old history, a follower got a 21st of `follower_mb_per_s`, which is less than the peak needs. Honest replays were enough for that.
And a stranger who sent true fingerprints got short answers, and so paid nothing at the gateway. It could use up the budget from which a wiped witness downloads.

**Cause.** All readers shared one rate by network, although only a follower has a pace to keep. A snapshot was charged by its answer alone.

**Fix.** Questions about the newest 256 ticks are a class of their own, with half of the rate if they need it. A question about a snapshot costs at the gateway at least four times its length, as it does at the store.

**Cost.** Beside followers that want more than half of the rate, all replays and downloads share the other half. So does a follower that is over 256 ticks behind.

**What remains.** Anybody may follow, so a gateway cannot tell a true follower from a network that asks the same questions. Each gets an equal share.
These costs were read again and left, since each is shared by network or has a bound: answers that wait in `memory_mb`, a network's 8 old ticks in history's queue, and one listing of the archive a second.
A leaver deletes its copy on the word of such a listing, so an older one must not stand in for it.

**Tests.** `readers_of_old_ticks_leave_followers_half_of_the_rate` and `a_reader_pays_for_the_leaves_that_it_has_hashed_however_short_the_answer` in `crates/gateway/tests/readers.rs`.
`networks_that_pose_as_followers_leave_a_true_one_half_of_the_rate` there is expected to fail.
