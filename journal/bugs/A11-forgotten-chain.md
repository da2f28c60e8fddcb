# A11: the command line and the libraries forgot the chain of hand-overs

**Partly fixed.** The page, the command line and a Rust `Bot` keep the chain by themselves. A TypeScript or Python bot, or a program on `hollowmere-client` alone, keeps it only if it asks to.

**How it showed.** After `join`, and after a `watch` that Ctrl-C ended, no file held the chain. The next run knew only the founders, so whoever had the keys
of a past committee could have shown it a forged branch. A Rust `Bot` could not be given a saved chain at all.

**Cause.** The command line wrote the chain only as it ended in good order, and only if a citizen file had been there at its start.
`Bot::rejoin` fetched the founding record itself, and connected at once.

**Fix.** Every command saves the chain when an event or an answer has lengthened it, under a lock and on top of what the file holds. `join` and `act grant`
write it beside the new citizen file. It also goes to `~/.local/state/hollowmere/`, where a `Bot` keeps one too. For a home that does not last, `Bot::chain` gives the chain, and `Bot::rejoin_with_chain`
learns it before any witness is heard. With `hollowmere-client` alone, `Founding::learn` always did that.
Python's `World.open(…, chain=FILE)` keeps the hand-overs. TypeScript has the `handover` event and `world.learn`, which the page uses.

**Cost.** The players' commands and a `Bot` now write to the user's home. A `Bot` that cannot does not say so. Any other program that saves no chain is still a new client at each start.

**Attack.** A `Bot` kept nothing unless its program did, and `Bot::join` could not be given a chain. It now keeps its own. By reading, a `grant` that was interrupted or only signed left its file without a chain, which is mended too.

**Tests.** `players_keep_the_chain_however_their_commands_end` in `crates/hollowmere/tests/operators/succession.rs`.
In Python: `test_a_later_run_does_not_go_back_to_the_founders`, whose case without a file is expected to fail.
