# A replay from one archive of a sharing world could fail at its end

**Fixed.** The developer of other fixes to shared history noticed it.

**How it showed.** Without `--to`, `replay --from ARCHIVE` failed with "tick N is missing" while the end of the newest coded chapter was only in that witness's log.

**Cause.** The replay took its last tick from the manifests. One seat's fragments give none of their ticks.

**Fix.** If the fragments do not give the tick after the last whole one, the replay ends with that whole one, and says which ticks it left out and how to get them. `--to` still fails for a tick that cannot be read.

**Cost.** One more read. Such a replay now succeeds although later ticks are known to exist, as does one from any archive whose log is not named.

**Test.** `a_replay_from_one_seats_archive_ends_with_its_last_whole_tick` in `crates/hollowmere/tests/replay.rs`.
