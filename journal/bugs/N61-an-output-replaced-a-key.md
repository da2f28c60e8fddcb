# N61: `verify --save` and `found assemble --out` overwrote keys

**Fixed.**

**How it showed.** In the plot `wrong_files` of `audit/users`, either command was given the name of a witness's key or of a citizen's file. It replaced the file, and exited with 0. A citizen's key has no other copy.

**Cause.** Both truncated whatever was there, unless it was a link. The other commands that write where the user says already refused.

**Fix.** They replace only an empty file, or JSON that has none but the fields which they are about to write.

**Cost.** A file that an interrupted run has left torn must be removed by hand.

**Attack.** A second reader reran the plot, in which no file was lost, and read the other places where the program and the three clients write, rename or remove a file. None had the mistake.

**Tests.** `a_slip_in_the_name_of_an_output_destroys_no_key` in `crates/hollowmere/tests/replay.rs`.
