# Random simulations that fail on time

**Partly fixed.** They were found among about 3,100 fresh seeds. None forks, loses a certified tick or answers wrongly.
A single seed may pass by luck when any timing changes, so each test in `crates/lab/tests/known_issues.rs` plays its schedule with further seeds.

| Seed | Failed with so many seeds of 10 | What failed | Cause | Now |
| --- | --- | --- | --- | --- |
| 8200425 | 8 | The world nearly stands still for 65 s | One witness lost its log, so the quorum needs one of four disks that take 1.3 s. | [fixed](#seed-8200425) |
| 8200953 | 10 | The world never resumes | Two of four logs are lost, and a third is a leaver's, which was not counted. So the draft claimed a risk that careful operators refuse. | [fixed](#seed-8200953) |
| 1128177334 | 9 | Half of the players are 34 ticks behind, 10 s after a halt | In the notice of a growth from four to nine, clients tried the five newcomers in a row, 2 s apart. | [fixed](#seeds-1128177334-and-8201089) |
| 8201089 | 4 | Players are 7 ticks behind, 11 s after a halt | Three players of 400 stayed at a busy gateway, since both witnesses that they pinged were a little slow. | [rarer, but open](#seeds-1128177334-and-8201089) |
| 8200058 | 3 | A tick takes 2.3 s | The lab's operators counted a dead witness as both gone and lost, and stopped a world that was resuming. | [fixed in the lab](seed-6610218.md) |
| 8201218 | 1 | A tick takes 2,040 ms | [T7](T7-spoiled-terms.md), at round trips of 243 ms. It fails too seldom for a test of its own. | open |

Seed 8200811, in which a restored witness signed 1.2 s late, failed only beside work that was shelved. The storm 8200735 was [a stopped newcomer](newcomer-stopped-in-the-notice.md).

## A later thousand

After [the fix for dead peers' offers](slow-after-two-storms.md), 1,018 of 1,020 fresh seeds passed, in newly founded worlds of up to ten witnesses (`--seeds 1000000069100000..1000000069101100 --witnesses-max 10`). Neither failure has a test yet.

- **1000000069100160:** players are 41 ticks behind for 2 s longer than allowed. It was not traced, and passes at 85c30fe4, perhaps by luck.
- **1000000069100706:** the checker says that witness 4 "lost its log to no fault". It was killed after it had signed a reopening and before that was complete, and returned as no member, so it counted as lost.
  [The guide](../../docs/reopening.md) warns against that restart. Two more logs were lost just then, and the world stayed halted. No tick was lost. Either the checker should know this case, or such a witness should be able to enter.

## Seed 8200425

The hop was measured to the nearest quorum that answers pings, and the lost witness answers. A slow witness also left its own disk out. So the deadlines stayed those of a hop of 100 ms, and grew only after eight failed terms.

A lost witness now says in its pongs that it casts no vote, and each witness counts its own sync like a peer's. An earlier try did only the first, and gained nothing: the slow witnesses still gave each term up.
The lost witness now signs 0.04 s after its allowance, and not 47 s. Of the next eight seeds, two still miss, by 14 and 16 s.

**Cost.** Longer deadlines, only while the quorum needs a slow disk.

The rest went when [the engine stopped waiting for its syncs](../votes-wait-for-the-disk.md). `the_world_keeps_moving_if_its_quorum_needs_a_disk_that_takes_over_a_second` had been expected to fail, and now passes with all its 20 seeds.

## Seed 8200953

Through a whole notice, a draft's counted members had to suffice in the next committee too. But that one certifies nothing before the old one's last tick, and [casts no vote](reopening-beside-a-hand-over.md#late-in-a-notice) before the last but one is certified.
So it is now tallied only for a base among those two ticks. That costs nothing. `a_leaver_is_counted_unless_the_next_committee_may_have_voted` in `crates/witness/src/reopening/tests.rs` pins the boundary.

## Seeds 1128177334 and 8201089

Both rules are in all three clients. If a newcomer is not ready, all newcomers go to the back of the order, since they wait for the same switch. If only a newcomer can serve, and another is not ready, the client may need one more turn through the rest.

The second and last witness that a client pings after a halt may be slower by an eighth of the client's lag. That adds no connection, but can add a stream to a world that is behind everywhere.
Seed 8201089 now passes, but its schedule still fails with some of 80 seeds, so `no_player_stays_behind_after_a_halt_with_slow_disks` is expected to fail.
