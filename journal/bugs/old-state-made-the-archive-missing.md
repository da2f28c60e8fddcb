# A state from a backup made the true archive "missing"

**Fixed.** A key's tags now have an order, and one that the key has left behind is not demanded of the archive. Found by a tester (model).

**How it showed.** A state was put back from a backup that was older than a replacement of the archive. After a reboot in a bare quorum no vouch counted, and `status` said to mount the archive's disk, which was there.

**Cause.** The judge demanded every tag of the state of the archive too, also of a state that it had just found not to fit.

**Fix.** The tester's advice was to ignore the tags of such a state. But random tags do not say which side is old: the state may be the only true folder, and its tag the only sign of that. The judge's exhaustive test forbids a vouch then. So the upper half of a new tag is its predecessor's plus one, and only a tag that precedes the key's is ignored.

**Cost.** Two tags with one predecessor differ in 32 random bits, not 64. A stranger's tag passes for an earlier one once in four million times. A change of tags under 0.2.0 has no order, so a backup from before that still needs `give-up-folders`. The format is the same.

**Tests.** `a_state_from_before_the_archive_was_replaced_does_not_make_that_one_missing` in `crates/hollowmere/tests/disks/moving.rs`. Seen failing without the fix.
