# A11: the command line and the libraries forgot the chain of hand-overs

**Fixed.** The page, the command line and all three libraries keep the chain by themselves, wherever there is a place for it.

**How it showed.** After `join`, and after a `watch` that Ctrl-C ended, no file held the chain. The next run knew only the founders, so whoever had the keys
of a past committee could have shown it a forged branch. A Rust `Bot` could not be given a saved chain at all.

**Cause.** The command line wrote the chain only as it ended in good order, and only if a citizen file had been there at its start.
`Bot::rejoin` fetched the founding record itself, and connected at once.

**Fix.** Every command saves the chain when an event or an answer has lengthened it, under a lock and on top of what the file holds. `join` and `act grant`
write it beside the new citizen file. It also goes to `~/.local/state/hollowmere/`.
A Rust `Player`, and `World.open` in TypeScript and Python, read the folder `WORLD.chain` there before they believe any tick, and add a file for each new hand-over. In a browser the library uses local storage.
For a home that does not last there are `Bot::rejoin_with_chain`, Python's `chain=FILE` and TypeScript's `world.learn`. Rust's `Client` does no I/O, and a web worker has no local storage: their callers keep the chain, as the page does.

**Cost.** The commands and libraries write to the user's home, and warn if they cannot. A kept chain that is damaged or is a second one stops the program, which names the folder.

**Attack.** A `Bot` kept nothing unless its program did, and `Bot::join` could not be given a chain. It now keeps its own. By reading, a `grant` that was interrupted or only signed left its file without a chain, which is mended too.
For a user without a home, or in a browser that forbids storage, `World.open` in TypeScript failed, and Python made a folder named `~` in the working directory. Both now warn and go on. A damaged file and a folder that cannot be written were only read.

**Tests.** `players_keep_the_chain_however_their_commands_end` in `crates/hollowmere/tests/operators/succession.rs`.
In Python: `test_a_later_run_does_not_go_back_to_the_founders`, and its twin in `web/test/kept.test.ts`. Beside each is one for a user without a home.
