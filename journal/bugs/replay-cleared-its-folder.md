# `replay --work` deleted whatever lay in the place of its state

**Fixed.** Found by going through every place that removes a file.

**How it showed.** `replay --work .` removed a folder named `replayed` with all that it held, such as an archive, without a word.

**Cause.** A replay that found no sound state in `WORK/replayed` took all of that folder for the remains of an interrupted run.

**Fix.** It removes only the files of which a state is made, by their names.

**Cost.** None.

**Test.** `a_replay_deletes_no_other_file_in_the_place_of_its_state`.
