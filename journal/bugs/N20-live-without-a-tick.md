# N20: the TypeScript client said `live` after 12 s without a tick

**Partly fixed.** With the fix, `nemesis4` still showed it once each with the seeds 280137 and 237374, on busy cores. That was not traced, and has no test yet.

**How it showed.** In the plot `nemesis` of `audit/users`, with the seed 412447, most witnesses were killed or paused. One client went on saying `live` for 12 s.

**Cause.** It gave up that word only once it had asked three other witnesses, and slow or silent ones took 4 s each.

**Fix.** After 7 s it says `halted` or `unreachable`, whomever it has asked. The Rust client goes by the clock alone, and the Python client reports no health.

**Cost.** It may say `halted` while its own witness is merely cut off, until it has found another. It already did once its budget of connections was spent.

**Attack.** By reading, a tab whose timers are throttled never reported its health at all. It now does. The 7 s also leave out a sleep of the client's own. Neither has a test.

**Tests.** "a client is not live after 9 s without a tick, however slowly the other witnesses answer" in `web/test/client.test.ts`.
