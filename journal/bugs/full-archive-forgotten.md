# A full archive deleted history if its setting was lost before the vote to share

**Fixed.** Found by an independent test of history, on the unchanged program.

**How it showed.** A witness ran with `full_archive = true`, and was restarted without it. When the world later voted to share, it deleted its whole copies like the others.

**Cause.** The note that outlives the setting was written only after the world had chosen. It was also read only once, so a note on a disk that was mounted after the start went unseen.

**Fix.** A witness with the setting writes the note at its start, and again if it finds it gone. Every witness reads the note in each round, before it deletes.

**Cost.** One more small read a minute.

**Tests.** `a_full_archive_keeps_everything_if_its_setting_is_lost_before_the_world_chooses` and `…_if_its_note_shows_only_after_the_start`.
