# Greedy readers starved followers, and had leaves hashed for free

**Fixed,** but for strangers who pose as followers.

**Who found it.** Readers of the fixes of [H21](H21-followers-locked-out.md) and [H6](H6-ground-leaves.md).

**How it showed.** Beside 20 networks that read old history, a follower got a 21st of `follower_mb_per_s`, which is less than the peak needs. Honest replays were enough for that.
And a stranger who sent true fingerprints got short answers, and so paid nothing at the gateway. It could use up the budget from which a wiped witness downloads.

**Cause.** All readers shared one rate by network, although only a follower has a pace to keep. A snapshot was charged by its answer alone.

**Fix.** A question about a snapshot costs at the gateway at least four times its length, as it does at the store. So a download pays for its requests too.

**Tried and undone.** In 8ecb72c7, questions about the newest 256 ticks were a class of their own, with half of the rate. A follower beside 20 readers then got its half.
But an independent test showed that one reader got the other half, so four followers that needed two thirds fell up to 39 ticks behind. That takes only plain use, and is worse.
A heavier class would let one network that poses as a follower starve all downloads.

**The fix of the share.** All readers of ticks before the newest 256 together count as one network. Every network that follows or downloads a state keeps a share of its own. So a follower beside 20 readers gets half, and four followers beside one reader get four fifths.
The cost falls on replays and on followers that are far behind: beside N networks that follow or pose as followers, they have 1/(N+1) together where each had nearly that much. Whatever the others do not use is still theirs.

**What remains.** Anybody may follow, so no class can tell a true follower from a network that asks the same questions.
These costs were read again and left, since each is shared by network or has a bound: answers that wait in `memory_mb`, a network's 8 old ticks in history's queue, and one listing of the archive a second.
A leaver deletes its copy on the word of such a listing, so an older one must not stand in for it.

**Tests.** `a_reader_pays_for_the_leaves_that_it_has_hashed_however_short_the_answer` in `crates/gateway/tests/readers.rs`.
`readers_of_old_ticks_leave_followers_half_of_the_rate` there was the expected failure, and is unchanged. `one_reader_of_old_ticks_gets_no_more_than_each_of_four_followers` guards against the try that was undone.
