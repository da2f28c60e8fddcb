# An export deleted its tables when its oldest file was moved away

**Fixed.** Found by an independent test of history, on the unchanged program.

**How it showed.** The oldest file of each table was moved to other storage. The next `replay --export` removed all other files without a word, and then refused to run.

**Cause.** `Export::open` counted ticks from 0 up to the first missing file, and took everything after it for the remains of a kill. With a count of 0 it also wrote over `world.txt` before comparing it, so another world's tables went too.

**Fix.** An export removes nothing. It goes on after the newest file of `ticks`, and names the ticks that it lacks. A kill can leave only files that are named after the next tick, and the next run's rename replaces those. Any later file makes it refuse.
We first meant to refuse every gap, but moving old files away is what people do with tables that grow for ever.

The same reading found that a replay deleted an export or a source that lay in `WORK/replayed`, where it keeps its state. It now refuses that.

**Cost.** To have a file written again, all later ones must be removed by hand.

**Tests.** `an_export_loses_no_file_when_others_were_moved_away` and `a_replay_deletes_no_export_or_source_in_the_place_of_its_state`.
An older test planted a stray file under a name that no kill can leave, and expected it to go. It now plants the name that a kill does leave.
