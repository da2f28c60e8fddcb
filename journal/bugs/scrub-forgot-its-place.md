# A restart lost the scrub's place, and the rot that it had found

**Fixed.** Found by an independent reading of the limits and the journal, and shown in simulated time.

**How it showed.** A pass over an old archive takes months, so a node that restarted often could leave a segment unread for good. One that was killed after it had found rot told leavers again that it held those ticks.

**Cause.** Both facts lived only in memory. Each pass began at the start of a random chapter. Rot changes no stamp, so the segment's saved proof counted again.

**Fix.** Three notes beside the log keep the place of the segments' scrub, that of the fragments' scrub, and the damaged segments. The last is read before the first listing, until which no leaver is told of any segment.
Without a note, a scrub begins at a random chapter as before.

**Cost.** One more sync of the log's disk every 10 s for each running scrub, and one for each change of the damage. A kill between finding rot and that sync still forgets it until the next read.

**Tests.** `the_scrub_goes_on_where_it_was_before_a_restart` and `rot_that_was_found_is_not_forgotten_at_a_kill`. The fragments' scrub shares the code, and has no test of its own.
