# One somewhat slow disk stopped a bare quorum

**Fixed** for syncs of up to about 200 ms, and a slower disk no longer leaves a queue behind. [The design](../votes-wait-for-the-disk.md) has the options and figures.

**Found by** a run on 64 machines, and traced by a tester (a model). When 21 witnesses died, ticks took 5 s on machines that were mostly idle.

**Cause.** A view cost up to eight syncs in a row, where two guard a vote. An engine on a slow disk fell ever further behind, and the deaths made the world wait for all that it had queued. The checker excuses a witness with a slow disk, so no trial had shown it.

**Fix.** The engine goes on, and what it says waits for the disk. A slow disk gets fewer early writes.

**Tests.** `crates/lab/tests/bare_quorum.rs` times the ticks itself. Its two stories were seen failing on the released lab, with their first seed. A first form of them, with 150 ms and with a disk that recovered fully, passed there too, and was replaced.

| One disk's syncs, simulated | Slowest tick before | After |
| --- | ---: | ---: |
| 150 ms | 1,478 ms | 881 ms |
| 200 ms | 8,588 ms | 1,463 ms |
| 300 ms | 19,960 ms | 1,858 ms |
| 400 ms | 21,074 ms | 5,194 ms |
| 1 s, and 100 ms from just before the deaths | 9,540 ms | 731 ms |

`beside_a_disk_that_hangs_the_engine_goes_on_and_nothing_that_it_signs_leaves` and `a_finalization_that_is_not_on_the_disk_is_not_reported` guard "disk first". Each was seen failing with its rule of the outlet taken out.

**Again at 739da85c,** with syncs of 150 ms: 99.6, 99.6 and 99.9% in time, no refusal, and no tick over 1.3 s (`vcpu_wait_s` 41, 30 and 4).
