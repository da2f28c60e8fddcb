# An unreadable report let unstable rules sign again

**Fixed.** The tests are in `witness/src/driver/workers/recall.rs`.

**Cause.** A start passed over an `unstable-TICK.json` or `split-vote.json` that it could not read or parse. It also took a program that could not hash itself for another build.
Either gave unstable rules a second try. And a report that an operator had renamed to `unstable-6.json.bak` kept the witness stopped, with a message that named a file which was gone.

**Fix.** A failed read is a disk's error, so the witness starts again until the file reads or is removed, and its log names the file. So is a torn `unstable-TICK.json`, whose name shows that some build had stopped.
A torn `split-vote.json` is passed over unless [its copy mends it](findings-had-one-copy.md), since sound rules write those too. The price is that a bad sector under an old note keeps one witness out until its operator removes the note.
