# Sharing stops at a tick whose record is destroyed

**Open.** If no node has the record of some tick, its chapter cannot be coded, and neither can any later one. Nothing is lost, but every seat's archive grows at the full rate from there on.
`status` says that the next chapter stays whole, and `SharingStuck` fires. The test `the_chapters_after_a_destroyed_tick_are_shared` is expected to fail.

**Cause.** Each manifest names the one before, so that a pledge of 256 bytes can name all of them.

**Why a seat cannot just skip the chapter.** No certified state says that a record is destroyed. A seat that skipped a chapter, and one that later found the record, would have different manifests for ever.

**A fix** would let a quorum vote that one chapter stays whole, and give that chapter an empty manifest.
