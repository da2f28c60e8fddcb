# A11: the command line and the libraries forgot the chain of hand-overs

**Fixed.** The command line saves the chain as it grows. A program saves it with its key, and hands it back.

**How it showed.** After `join`, and after a `watch` that Ctrl-C ended, no file held the chain. The next run knew only the founders, so whoever had the keys
of a past committee could have shown it a forged branch. A Rust `Bot` could not be given a saved chain at all.

**Cause.** The command line wrote the chain only as it ended in good order, and only if a citizen file had been there at its start.
`Bot::rejoin` fetched the founding record itself, and connected at once.

**Fix.** Every command saves the chain when an event or an answer has lengthened it, under a lock and on top of what the file holds. `join` and `act grant`
write it beside the new citizen file. Without a citizen it goes to `~/.local/state/hollowmere/`. `Bot::chain` gives the chain, and `Bot::rejoin_with_chain`
learns it before any witness is heard. With `hollowmere-client` alone, `Founding::learn` always did that.

**Cost.** `look` and `watch` without a citizen now write to the user's home. A library owns no storage, so a program that saves no chain is still a new client at each start.

**Tests.** `players_keep_the_chain_however_their_commands_end` in `crates/hollowmere/tests/operators/succession.rs`.
