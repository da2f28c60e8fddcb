# An empty `XDG_CACHE_HOME` meant the current folder

**Fixed.** One lookup serves the compiler, `replay` and `try-module`, and takes only an absolute path. Found by a developer (model), by reading.

**How it showed.** With the variable set and empty, `replay` kept its state under the current folder.

**Cause.** The lookup was written three times, and only one copy checked the path.

**Cost.** None.

**Tests.** `an_empty_name_for_the_cache_does_not_mean_the_current_folder` in `crates/hollowmere/tests/replay.rs`. Seen failing without the fix.
