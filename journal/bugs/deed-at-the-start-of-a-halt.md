# `act write` fails if a halt begins just after it starts

**Open.** Found by a tester (model), in three rounds of three, with a command that began 0.1 s before two of four witnesses were killed. Nothing is sent or lost.

`act` waits out a halt for its first tick. A social deed's lookups come after that tick, and are not tried again when the halt has ended. They should wait as the tick does.
No fix has been tried, and there is no test yet.
