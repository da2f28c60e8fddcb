# N11: clients took witnesses that were not ready for absent ones

**Fixed.** A TypeScript client that starts in a halt reports the halt, and a lookup outlasts a moment without a lease.

**How it showed.** Since the fix of A5, every witness answers `not_ready` in a halt. A TypeScript client that was started then reported `unreachable`, so a reloaded page said
"Offline" and "No honest witness answers". A lookup in TypeScript or Python failed at once if it came while no witness had its lease, as just after a short stall.

**Cause.** Both clients treated `not_ready` like a failed connection. Before A5 only a node that was starting said it.

**Fix.** Until its first tick, a TypeScript client that was turned away as `not_ready` in the last 10 s reports `halted`, as the Rust client does.
Lookups ask a witness that is not ready again, like one that is behind: up to four rounds, 300 ms apart.

**Cost.** In a halt, a lookup of the present makes four times as many requests, and takes a second, before it fails.

**Attack.** Only read. A cheat that says `not_ready` can make a client that reaches nobody else report `halted` for `unreachable`, and can cost a lookup three more rounds. Neither shows anything of the world that is false.

**Tests.** "a client that starts in a halt…" in `web/test/client.test.ts`, "a lookup outlasts a moment…" in `liars.test.ts`,
and `test_a_lookup_outlasts_a_moment_in_which_no_witness_is_ready` in `python/tests/test_cheats.py`.
