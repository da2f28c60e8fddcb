# A paused TypeScript client verifies its whole backlog

**Open.** No answer is wrong.

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** A Node bot was paused for 120 s. On waking it verified all 200 ticks in its socket, and was live after 23 s on busy cores. Its own timers stood still for 19 s. Once, 420 ticks behind, an action that it signed on waking expired.

**Cause,** by reading. Only the gateway skips, and the kernel's buffers hold minutes of small updates, so the gateway never sees that the stream is behind.

**What was tried.** Nothing yet. A client that wakes far behind could drop its connection and resume, so that the gateway skips.

**Test.** "a client that wakes skips the old ticks that wait in its socket" in `web/test/client.test.ts` is expected to fail.
