# With a third dead, idle doors refused

**Mostly fixed.** Healthy doors refuse 24 to 4,000 actions where they refused 16,000 to 150,000. The doors of witnesses that stall still refuse.

**Found by** a run on 64 machines with 21 dead, whose doors said `busy` for 18 s on machines that used one core of four. A tester (model) traced it.

**Cause.** Three rules multiplied. All asked for no more than the slowest survivor executes. That figure was cut again by the uncertified work, although those ticks only waited for votes. And each dead lane kept room for a batch, which is a third of the least cap.

**Fix.** Uncertified work brakes only a witness's own cap. A survivor brakes the figure that it tells its peers, by the work that it has yet to execute. The absent lanes' room is asked for on top.
A door that is held back below the least cap now demands by the share that it really has. Dropping the second brake altogether was tried earlier, and made four ticks late.

Seven witnesses took 30,000 actions a second. Two were dead, and two lost 75% of each core. The builds ran on different machines of one kind, and the new one had a draft of [the next change](../one-queue.md).

| | Three healthy doors refused, from 5 s after the deaths | The two stalled ones | In time | Slowest tick, ms | `vcpu_wait_s` |
| --- | --- | --- | --- | --- | --- |
| 50e60266 | 16,214; 88,805; 149,907 | 144,000 to 166,000 | 32%; 23%; 20% | 1,825; 2,334; 1,695 | 1.9; 7.5; 8.0 |
| 0aac53d2 | 24; 3,988; 176 | 132,000 to 146,000 | 25%; 39%; 35% | 2,055; 2,025; 2,061 | 16.6; 0.7; 1.4 |

The cap stayed at 48,000 or more, so what healthy doors still refuse has another cause, which is not traced.

**Cost.** More work gets in, and the median tick took 1,386 to 1,590 ms where it took 1,304 to 1,389. One tick passed 2 s in each run, against one in three runs.
Cheats who say that they are catching up raise the cap by up to a twelfth of the founding cap, and never beyond the world's.

**Tests.** `the_living_get_all_the_work_that_they_bear_and_no_more` and `doors_that_are_held_back_keep_no_such_room_either`. Neither was run without the fix. Only the trial above shows that the brakes no longer multiply.
