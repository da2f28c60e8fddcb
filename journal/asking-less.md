# A witness that asks for too much

**Decision.** A witness that is over four ticks behind a moving world asks for no batches until it draws level, since history brings those ticks.
**Reason.** Peers grant an asker 58 MB/s in all, which is the whole of a 500 Mbit/s link. The copies made new batches late, which were then asked for too, without end.
Three more rules on the asking side stay in ceaecdf8: peers now hold their answers back on a strained link (`uplink.rs`), and with that this one rule passes the test.
**What it does not solve:** signing within 10 s of a minute's pause at the target ([T8](bugs/T8-slow-recoveries.md)).

## The problem

In `full-city` at d66bea8a, on 64 machines, six of the sixteen witnesses that came back never signed while the load ran. They received 45,000 datagrams a second, where 7,800 are usual, and their downloads got nothing for a minute, since batches go first.
Three witnesses fell into that state 10 s after they had caught up. So it needs no restart, only a moment in which batches are late.

A sweep asks 4 to 43 peers for each missing batch, every 280 ms. That was made for liars who claim a batch and keep it. But claims are urgent and overtake batches, so on a full link every batch looks withheld.

## Options

Sixteen simulated witnesses have the target's load and links at about 1:100, with 200 ms and 0.3% loss, and four lose power for 15 s. Peers' budgets are not scaled, so this is harsher than the real case.

| Each row adds to the last | Seeds | Sign within 10 s | Afterwards |
| --- | --- | --- | --- |
| Before | 1 | 0 of 4 | |
| No asking from 8 ticks behind. A peer rests for 1 s after a late batch | 1 | 2 of 4 | 1.1 MB/s of copies are sent to a link of 0.6 |
| It rests until a batch is on time, or its link is quiet | 3 | 6 of 12 | one burst of 5 MB as the witness comes within 8 ticks, and later ones |
| No asking from 4 ticks behind until level, and no second sweep while answers come | 3 | 12 of 12, in 3.7 to 6.2 s | a burst of 1 MB every 3 or 4 s, in two seeds to the end of our trace |
| One copy while most peers' batches were late in the last 3 s | 3 | the same | no copies from 12 s after the return |

The second row's wrong guess was that a busy lane sends a batch every second. Behind a long queue they arrive seconds apart. The fourth row passes every limit, and only a count of bytes by kind showed that the witness was still unwell.
We did not measure each rule alone then.

Those rows are of d66bea8a, whose peers answered every request within their budgets. On 6df7ebea, whose peers do not, the same workload is [`a-quarter-returns-on-narrow-links`](../crates/lab/tests/regressions/a-quarter-returns-on-narrow-links.toml):

| | Seeds | Sign within 10 s |
| --- | --- | --- |
| 6df7ebea | 1 | 0 of 4 |
| **No asking from 4 ticks behind until level**, with four seals a tick and the download's rule below | 3 | 12 of 12 |

The rules that were left out also covered a witness that is level and whose batches come late. We did not count the copies in that case again.

With seven real witnesses on one busy machine and modelled links, `fifth-catch-up` (in ceaecdf8) took 25.7 s to sign after its minute's pause, and 10.2 s with the second row, in one run each. The second build was less optimized. The inputs alone need about 8.5 s of that link.

| Not built | Why |
| --- | --- |
| One budget for all needless copies | Cheats could send copies unasked, and so stop the fetching |
| A budget for each peer's copies, from `link_mbit_s` | It trusts the operator's figure, and a storm could go on at the budget's rate |
| A sweep's pause that doubles | It slows the recovery from lost messages, and from liars |

## The download

Five of the six had chosen to download, when four ticks in a row had taken over 163 ms. The rule charged the replay for the ticks that pass meanwhile, and the download for none, and it left out the final checkpoint, which took 8 s.
It now compares the time for one tick, and counts 8 µs an action for the download. At the target that is 360 ms.

## Reading ahead

Replaying their own history, the quicker witnesses executed a tick in about 75 ms, but got through one only every 125 ms. One task read each record and then its pages. It now reads the pages of three ticks at once. That gain has not been measured.
