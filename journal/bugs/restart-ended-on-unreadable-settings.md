# A witness that restarted itself ended if it could not read its settings

**Fixed.** Reading the settings is part of the start that is made again. Found by a tester (model).

**How it showed.** A disk took writes again while its reads still failed. The new process exited with status 1, and nobody was there to start it.

**Cause.** The retry needed the folders from the settings, so those were read outside it.

**Cost.** While they cannot be read, the start is repeated every second.

**Tests.** `a_start_that_nobody_watches_is_made_again_if_it_cannot_read_the_settings` in `crates/hollowmere/tests/disks/full.rs`. Seen failing without the fix.
