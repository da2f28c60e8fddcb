# Six random simulations that fail on time

**Open.** They were found among about 2,400 seeds from 8200000, with at most 20 witnesses. None forks, loses a certified tick or answers wrongly. All but 8200811 also fail with d66bea8a.
A second reader traced them. Each is an expected failure in `crates/lab/tests/known_issues.rs`.

| Seed | What fails | Cause |
| --- | --- | --- |
| 8200425 | The world nearly stands still for 65 s | One witness lost its log, so the quorum needs one of four disks that take 1.3 s. Terms keep failing. We guess that their deadlines do not grow enough. |
| 8201218 | A tick takes 2,040 ms | [T7](T7-spoiled-terms.md), with one spoiled term at round trips of 243 ms. |
| 8201089 | Players are 7 ticks behind, 11 s after a halt | Probably [N79](N79-behind-after-a-halt-beside-the-dead.md). No player was traced. |
| 8200953 | The world never resumes | Two of four logs are lost, and a third is a leaver's, which is not counted. The lab's careful operators stop and never approve. `reopener.rs` and `health.rs` both forget to leave out leavers. With the documented waivers the world reopens after 38 s, and needs one more vouch at the hand-over. |
| 8200058 | A tick takes 2,296 ms | Two of the lab's operators stop just as the last vouch resumes the world. `is_hopeless` counts a dead witness as both gone and lost. |
| 8200811 | A restored witness signs 1.2 s late | The lab's operators wait 9 s before they reopen, and that counts against its allowance. |

## A storm

Of the 1,000 storms from 8200000, one failed: `sim --storms --seeds 8200735` recovers only after 14.9 s. It was not traced, and has no test.

## Another failure

The test of the world that 93ed34e stored failed once on two overloaded cores, and passed when it was run again. A follower that was about 300 ticks behind had lost its index's older coverage. That was not traced, and has no failing test.
