# The command line and the libraries did not read each other's chain

**Fixed.** A user has one kept chain of hand-overs for each world.

- **Found by** a reading of the clients' stored files.
- **How it would show.** A bot started from the founders although the same user's command line had seen them hand over, or the reverse. A quorum of retired keys could then deceive it.
- **Cause.** Each kept a chain of its own in the same folder.
- **Fix.** The command line uses the libraries' `KeptChain`, and takes in the JSON file that earlier versions left there. The copy beside a citizen file stays JSON, since `verify --handovers` reads it.
- **Cost.** A command stops if that chain cannot be read, as a bot does.
- **Test.** `the_world_that_93ed34e_left_plays_on_and_replays`.
