# Random simulations that fail on time

**Open.** They were found among about 3,100 fresh seeds. None forks, loses a certified tick or answers wrongly.
A single seed may pass by luck when any timing changes, so each expected failure in `crates/lab/tests/known_issues.rs` plays its schedule with further seeds.

| Seed | Fails with so many seeds of 10 | What fails | Cause |
| --- | --- | --- | --- |
| 8200425 | 8 | The world nearly stands still for 65 s | One witness lost its log, so the quorum needs one of four disks that take 1.3 s. See below. |
| 8200953 | 10 | The world never resumes | Two of four logs are lost, and a third is a leaver's, which is not counted. The lab's careful operators stop and never approve so risky a draft, and its checker expects them to: both forget to leave out leavers. With the documented waivers the world reopens. |
| 1128177334 | 9 | Half of the players are 34 ticks behind, 10 s after a halt | The halt falls into the notice of a growth from four to nine. We infer that clients try the five newcomers in turn, 2.2 s apart, and those serve nobody yet. No player was traced. |
| 8201089 | 4 | Players are 7 ticks behind, 11 s after a halt | Probably [N79](N79-behind-after-a-halt-beside-the-dead.md). No player was traced. |
| 8200058 | 3 | A tick takes 2.3 s | Two of the lab's operators stop just as the last vouch resumes the world. `is_hopeless` counts a dead witness as both gone and lost. |
| 8201218 | 1 | A tick takes 2,040 ms | [T7](T7-spoiled-terms.md), at round trips of 243 ms. It fails too seldom for a test of its own. |

Seed 8200811, in which a restored witness signed 1.2 s late, failed only beside work that was shelved. The storm 8200735 was [a stopped newcomer](newcomer-stopped-in-the-notice.md).

## Seed 8200425

The hop is measured to the nearest quorum that answers pings, and the lost witness answers. So the deadlines stay those of a hop of 100 ms, and grow only after eight failed terms.

We let a lost witness say in its pongs that it casts no vote. The hop then rose to 1.4 s and two terms made cuts final, but later ones missed their deadlines by a little: a view takes more syncs in a row than the hop allows for.
The world resumed no sooner, so that was taken out again. It is in the commit "Keep a lane alive through a fault of any length". A fix must also weigh a sync more heavily, which lengthens the deadlines of every world with slow disks.

In both runs witnesses also logged a split vote, though all had one build. We did not trace that.
