# What a kill left of a fragment stayed for good

**Fixed.** Found by reading.

**Cause.** A file is written as `NAME#1` and then renamed. Such drafts were swept from the folders of segments, but not from those under `fragments/`, so each kill during a write could waste a fragment's room.

**Fix.** The fragments' scrub removes drafts that are over an hour old.

**Cost.** One more listing of each chapter's folder in each pass.

**Test.** `what_a_kill_has_left_of_a_fragment_is_removed`.
