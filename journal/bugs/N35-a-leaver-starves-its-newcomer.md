# N35: from the second hand-over on, a leaver could keep its newcomer from catching up

**Fixed.** What waits for a peer counts against its key.

**How it showed.** By reading, and then in a test of the links. While 32 MiB of answers waited for a leaver, the witness dropped an answer of 16 KiB to its newcomer.
A leaver that asks every witness for history and reads slowly so keeps all large answers from the newcomer, for as long as the old epoch lasts. If the new quorum needs the newcomer, that epoch never ends.

**Cause.** [H12](H12-slow-readers.md)'s bound was kept by seat, with even and odd epochs apart. But a leaver is answered in any epoch in which it has had its seat, and names the epoch itself. So one that had been there for two epochs could fill both.

**Fix.** The count is kept with each key in the roster of links.

**Cost.** None. A cheat also no longer gets twice the bound by asking in two epochs.

**Attack.** Only read, and nothing found: a message for an epoch in which no key has the seat is not counted, but is not sent either.

**Tests.** `answers_that_wait_for_a_leaver_take_no_room_from_its_newcomer` in `crates/network/src/sockets/tests.rs`.
