# One gateway freezes the page

**Open.** The page's streams pass through one frame, which posts a message for each frame of a socket, without a bound. Found by a tester (model).

**How to show it.** Connect the page to a proxy that sends valid one-byte `Filler` frames in place of ticks. At 30,000 a second, on three shared cores, it said "Connecting" for all 40 s and opened no other stream (4 of 4). At 8,000 it moved in 3 s. The Node, Python and Rust clients left a flood of 200,000 within 3.4 s.

**Cause,** inferred and not profiled. The worker's orders to dial and to close wait on the thread that `web/src/page/relay-frame.js` saturates.

**A fix.** Let the worker acknowledge frames, and close a socket that is too far ahead. The bound must pass an honest backlog in a tab that has slept.

**Test,** expected to fail: "a gateway's flood of tiny frames does not queue up without bound" in `web/test/relay-frame.test.ts`. It shows the inferred cause, and runs no browser.
