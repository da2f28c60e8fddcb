# `dev` and the tests lost their UDP ports

**Fixed.**

**Who found it.** An independent test of the test suite.

**How it showed.** Now and then a witness of a dev world could not listen, and ended. The world never started, and the test waited until its time ran out.

**Cause.** A port was reserved by a TCP socket alone, in the range from which the kernel serves every program's outgoing UDP sockets.

**Fix.** `dev/ports.rs` takes ports from 10000 to 19999, below that range, and claims each by an abstract socket, which other worlds respect. In all three languages, a test fails at once, with the logs, when one of its witnesses ends unasked.

**Cost.** None. A program that binds that very port on purpose can still take it.

**Test.** Those in `crates/hollowmere/src/dev/ports.rs`.
