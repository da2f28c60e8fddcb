# H13: a false record took 40 times its size in memory

**Fixed.**

**How it showed.** A follower with four honest sources and one cheat grew from 83 MB to 3,827 MB while it filled a hole. The cheat had sent a record of 96 MB, whose outcomes were all absent.

**Cause.** A record was decoded whole before anything was checked. An absent outcome is one byte on the wire and 32 in memory. Nor was a piece held to its 3 MiB.

**Fix.** A record whose count of outcomes is not that of its inputs is refused before the outcomes are decoded, whether it comes from a peer, a log or somebody's archive. A longer piece is a lie.

**Cost.** None. A false record still takes about three times its size. That size [was bounded later](false-record-of-any-size.md).

**Attack.** Only read. No honest answer holds a piece that is too long, and the log, the archive and the fetch all decode by the new way.

**Tests.** `a_false_record_costs_a_witness_that_fills_a_hole_little_more_than_its_bytes`.
