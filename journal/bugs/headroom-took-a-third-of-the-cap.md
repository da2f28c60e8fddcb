# The lanes' headroom took a third of a tight cap

**Fixed.** Once the cap has been short for 8 cuts in a row, a lane's headroom is a twelfth of an even share, so all reserves together take at most a twelfth of the cap. The old headroom returns when it fits again. Deleting it, as was proposed, failed an existing test beside greedy lanes.

**Found by** a reader of the overload path (a model). With 700 units of load under a cap of 960, 5 to 7% of the actions were never certified.

**Cause.** A lane demanded its peak and eight times its square root. The cap counts demands, and meets the small ones first. So small lanes kept their reserve while large ones refused real work, and the brake took that for a lack of load.

## Options

Actions of 18,000 a tick that their door did not take, in the closed loop of `lanes/tests.rs` with 64 uneven lanes. The switch is in 95330acc.

| Headroom | Load is 85% of the cap | 96% | 21 lanes take all they can (the test allows 18) |
| --- | ---: | ---: | ---: |
| 8 square roots, as it was | 1,932 | 3,077 | 0 |
| None | 69 | 955 | 287 |
| 3 square roots | 68 | 1,740 | 53 |
| An eighth of the peak | 201 | 1,600 | 38 |
| A sixth of the peak | 330 | 1,852 | 13 |
| A sixteenth of an even share | 69 | 1,198 | 31 |
| A twelfth of an even share | 69 | 1,322 | 7 |

No cut can tell a greedy lane from a busy one, so some reserve must stay. Its harm is its part of the cap, and so that is what to bound.

With 13 simulated witnesses, 1,000 players and that cap of 960, one seed:

| | In time | Never certified | Refused as `busy` |
| --- | ---: | ---: | ---: |
| As it was | 92.6% | 1,353 | 4,339 |
| None | 97.3% | 439 | 1,842 |
| A twelfth, always | 97.3% | 499 | 1,869 |
| **A twelfth, once the shortage stands** | 96.8% | 678 | 2,653 |

Beside four cheats who stuff their lanes, under a cap of 1,400, the last rule took the actions in time from 94.8 to 98.2%, and those never certified from 843 to 101.

**Two rules that failed.** A twelfth at all times broke three tests of `players.rs`. As 400 players set out at once, the busiest of four lanes refused part of a rush that the cap had room for.
Switching at the first short cut changed nothing, apparently because the cap is short for a moment at every start. The first second's slowest 1% then waited up to 2,280 ms over 40 seeds, against 1,790 before. With 8 cuts it is 1,960, the same as with the old headroom on this build.

The twelfth is also the least headroom under an ample cap, or a large cap that became tight would raise a small lane's. And the square roots count a peak only up to an even share. Both were added after [a test of floods](a-flooders-door.md) had failed, and the figures here are from before them.

**It does not cure `box-peak`,** where the limit for cores binds. With a twelfth at all times, that certified 6,612, 6,621 and 6,617 of 7,500 a second, in turn with 6,831, 6,148 and 5,927 before. The final rule was not run there.

**What the headroom had hidden.** A full door demands an even share, but its peak faded by an eighth before the next batch was sealed. The even share now outlasts that.
Keeping the whole of a full door's wish from fading was worse: 278 in place of 69, since lanes that were barely full then grew by a quarter.

**Cost.** Beside 21 greedy lanes, a few actions of 18,000 wait for the next tick, where none did. Voters accept any demand, so both builds work side by side.

**Test.** `under_a_tight_cap_no_lane_keeps_room_in_reserve_that_a_busier_one_needs`. It was seen failing with the old rule.
