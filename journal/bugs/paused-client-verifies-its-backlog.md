# A paused TypeScript client verifies its whole backlog

**Fixed.** A client that finds a backlog in its own socket drops the connection and resumes, so that a gateway skips. No answer was wrong.

**Who found it.** Two independent tests, on real processes: one of the clients, after a pause, and one that checked a record of clients' requests against the promises, after a long halt.

**How it showed.** A Node bot was paused for 120 s. On waking it verified all 200 ticks in its socket, and was live after 23 s on busy cores. Its own timers stood still for 19 s. Once, 420 ticks behind, an action that it signed on waking expired.

After a halt of 315 s, on busy cores, a client verified 560 ticks one by one, and was live 39 s after the Python client. An action expired. After a halt of 36 s the page said "Catching up" for 20 s.

**Cause,** by reading. Only the gateway skips, and the kernel's buffers hold minutes of small updates, so the gateway never sees that the stream is behind. The same holds after a halt, when it writes each overdue tick as it is certified.

**What was tried.** Commit 4284fd27, reverted, proves runs of old ticks by their hash chain for all clients, as for `everyTick`. After a pause of 120 s, the finder's bot was current in 1.0 s, against 9.1 s without it (one run each, side by side). It showed all 199 old ticks, stayed with its witness, and all its 45 actions were applied. The case of the halt was not rerun.

It was reverted because "a link that lags makes no client skip that the other has kept close" failed with it, in all ten cases. So did both cases of its own test of a backlog. There was no time to find out why.

Taking away the condition on `everyTick` is not enough. By reading, the commit also had to deal with these:

- A tick that the chain proves names no `signers`, which programs are promised and the page shows. The commit checks them when they are first read.
- A `Named` reply comes before each update, and would end every run.
- With a clock that is ahead, every current tick would wait 30 ms for a run.
- A listener that throws loses the rest of a run, and the witness then seems to have left ticks out. That may happen with `everyTick` today.

**The fix** needs none of that. If 16 ticks in a row each lay ready when the last had been verified, and the next is over 40 ticks old, the stream gives the connection up. Its next hello spares no tick.
Age alone would not do: a clock that is ahead makes every tick look old, and an honest witness sends up to 40 old ticks to spare a client a skip. A hello that spares none brings under 16, so the rule cannot loop on one backlog.
It costs one connection, and the client goes on at another witness. `everyTick` is as it was. The Rust and Python clients verify a tick in about a millisecond, and are unchanged.

**Test.** "a client that wakes skips the old ticks that wait in its socket" in `web/test/client.test.ts` failed before, and passes now.
