# A cap that fell needed 20 s to double

**Open.** The fix below brought it back in five ticks, and [was undone](../one-queue.md) with its tests, since it made overloads last. No test shows the bug now.

**Found by** [a run on 64 machines](../doors-at-the-record.md#the-brake-took-execution-for-a-queue). A tester (model) added that the worst tick beside a hidden limit had gone from 633 to 1,442 ms late.

**Cause.** Late ticks cut the cap to 85% of their work until the queue was empty. Nothing then showed whether the limit was still there, so the cap could grow by only 2.5% a tick, and it still overshot.

**Fix.** The cap follows the rate at which ticks get through, and keeps a short queue. Once that has gone, the cap's step doubles with each tick.

**Cost.** Beside a hidden limit, every tick is about 240 ms later than without. A slow leader still lowers the cap while it leads.

**Tests.** `a_cap_that_fell_is_back_within_five_seconds_of_its_cause`, and `the_cap_follows_a_limit_that_shows_only_as_late_ticks`, which now allows 633 ms in place of 1,600. Both were seen failing with the old rule.
`nor_are_they_if_the_whole_delay_comes_at_once` brings back the sudden step, and was seen failing with execution counted as delay.
