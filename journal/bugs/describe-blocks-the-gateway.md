# A module's `describe` blocks the gateway

**Open.** The rules put answers into words on the threads that serve players, and the reader is not charged for it. Moving the calls to blocking threads would not do alone, since each of those would keep [an instance](limit-on-address-space.md). Found by a tester (model).

**How to show it.** In a world on the stock module, with `threads = 2`, read `/v1/scenes/1/1` on 400 connections from one address. That gets about 100 answers a second. A player from another network then waits up to 4.3 s for the door, and 0.25 s on native rules. If a game's `describe` loops, six requests for an area of 1,000 things are enough.

**Cause.** `crates/gateway/src/http/scenes.rs` writes a scene under 8 KiB in place. Its 220 sights take 5 ms by the module, and 0.2 ms natively. Each sight has fuel of its own, so a request has no bound. The routes for actions, receipts, fates, entities and pages describe in the same way.

**A fix.** A small pool for describing, one allowance of fuel for each request with hex for the rest, and a charge to the visitor.

**Test,** expected to fail: `a_reader_makes_the_rules_describe_on_no_thread_that_serves_players` in `crates/gateway/tests/known_issues.rs`.
