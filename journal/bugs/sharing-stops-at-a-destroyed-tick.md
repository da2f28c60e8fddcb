# Sharing stops at a tick whose record is destroyed

**Open.** If no node has the record of some tick, its chapter cannot be coded, and neither can any later one. Nothing is lost, but every seat's archive grows at the full rate from there on.
`status` says that the next chapter stays whole, and `SharingStuck` fires. The test `the_chapters_after_a_destroyed_tick_are_shared` is expected to fail.

**Cause.** Each manifest names the one before, so that a pledge of 256 bytes can name all of them.

**Why a seat cannot just skip the chapter.** No certified state says that a record is destroyed. A seat that skipped a chapter, and one that later found the record, would have different manifests for ever.

**What we tried.** In 00ecdcba, a seat that hears from a quorum that a tick is gone gives its chapter a blank manifest, and codes it after all if the tick turns up. That shared the later chapters on 16 real processes.
But an independent test found two new faults. Seats that had coded the chapter before the loss told leavers that they held all history. And a chapter whose blank was filled was deleted without a look at its fragments.
Both are worse than a growing archive, so we took it out. Nor did it help if most seats had coded the chapter.

**A second try,** in 98c1c8f7, brought the blanks back. A seat also remembered each blank that it had held or had seen in a true chain, and neither deleted nor claimed that chapter.
The expected failure passed. But all three new tests failed, in which some of 16 seats code the chapter, and its ticks and fragments are lost afterwards:

| Seats that had coded it | After ten days |
| --- | --- |
| 2 | Such a seat kept its later chapters whole. After a restart its history claimed the destroyed ticks, in 8 of 8 answers |
| 8, or all 16 | Neither of the two seats that we looked at had deleted a chapter |

So seats cannot decide one by one, and we took it out again.

**A fix** would let a quorum vote that one chapter stays whole, and give that chapter an empty manifest.
