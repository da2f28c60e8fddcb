# Some halts wait for operators, although faults should cost only time

**Open.** A review of the documents found the promise beside the guides that demand vouches and reopenings.

**How it shows.** After a power cut of all witnesses, a stop of all for over ten minutes, or a founding that late, the world stands until operators vouch for their logs.
If fewer than a quorum have their logs, it stands until they reopen it. Nothing is lost.

**Cause.** A witness knows that its log is its newest by a mark in memory, which a reboot destroys. Without it, a true disk and a restored one [look the same](../unseen-restores.md#the-argument).

**What was tried.** [Seconding](../restarts.md) lets up to 42 of 64 reboot with no operator. For more, the standing word `never-restored` is the rule that resumes without asking.
It forks the world when the disks were in fact restored: `restores_under_a_standing_word_make_no_fork` shows that. Any rule that resumes the one run forks the other, so the word is off by default.

**Test.** `a_reboot_of_all_needs_no_operator` in `crates/lab/tests/lost_disks.rs` is expected to fail.
