# N8: a fetch asked nobody for 12 s after its link was back

**Fixed.** The flaw is old, but since the fix of [S1](S1-skipped-ticks.md) every download waits for such a fetch.

**How it showed.** In seed 1026, peers refused the requests of two wiped witnesses for 30 s. Both had the snapshot 4 s after that fault, and signed only 16 s after it, of 10 allowed.

**Cause.** Requests that were dropped after 30 s shrank the window to two, while younger ones, as lost as they, still filled it.
So the timeouts that should try the link again sent nothing, until the last lost request was gone. With that mended, one witness was still late:
it tried just before its peers' penalty ended, and then backed off for 6 s.

**Fix.** Each timeout sends one request, however full the window is. The backoff ends at three times the patience: 3 s on a quick link, and 6 s as before on a slow one.

**Cost.** A fetch that gets no answer sends one request every 3 s, instead of at most one every 6 s.

**Attack.** A second reader tried whether the extra requests choke a thin link. Twelve peak ticks, fetched at 4 to 10 Mbit/s, cost the same bytes with and without the fix.
At 3 Mbit/s and less, far under what such ticks need, neither fetch ended in 600 s.

**Tests.** The workload `regressions/lost-asks-fill-a-window-that-has-shrunk.toml`, which is that seed's. The two witnesses now sign 6 and 7.5 s after the fault.
