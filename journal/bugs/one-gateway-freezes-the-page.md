# One gateway froze the page

**Fixed for a page that has a core.** The frame that carries the page's streams closes a socket that is 2,048 frames ahead of the worker. Found by a tester (model).

**How it showed.** A proxy sent valid one-byte `Filler` frames in place of ticks. At 30,000 a second, on three shared cores, the page said "Connecting" for all 40 s and opened no other stream (4 of 4). The Node, Python and Rust clients left a flood of 200,000 within 3.4 s.

**Cause,** inferred and not profiled. `web/src/page/relay-frame.js` posted a message for each frame, without a bound. The worker's orders to dial and to close waited on the thread that this saturated.

**Fix.** The worker tells the frame of every 128 frames that it has read. Those messages wait behind a flood just as its orders do, so a flood closes its own socket.

**Cost.** A tab that wakes to a backlog of over 2,048 frames may connect again. It first reads those, so it goes on from the last tick among them.

**Tests.** "a gateway's flood of tiny frames does not queue up without bound" in `web/test/relay-frame.test.ts` was the expected failure. In Chromium, "a gateway's flood of tiny frames does not keep the page from another" in `web/test/flooded-page.test.ts` sends 200,000 a second. With the earlier page it had not joined after 90 s, and now the whole test took 18 s.

## What remains

That test failed once in the whole suite, at a load of about 350 on 32 cores. With the browser, its world and the cheat on one core, the page joined in all 9 tries that ended, after 6 to 30 s. With several on each core of the busy machine, none of 6 had joined after 150 s.
The likely cause, not profiled: Chromium goes on reading a closed socket until the cheat's goodbye, which is behind megabytes of frames, and the client dials the cheat again. Removing the frame would end its sockets at once.

The test's flood and limits are unchanged. It now runs beside no other test on a real clock, so it no longer shows this.
