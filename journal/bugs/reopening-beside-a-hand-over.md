# A reopening beside a hand-over is slow, and can need a second one

**Fixed,** but for a base that is one of the last two ticks of a notice. A second reader found no fork in the faults of this list.

- A reopening gives the next epoch no generation. After wipes at a hand-over's switch the world resumed only after two reopenings, in 24 to 29 s. All four such simulations had late ticks, and two missed a witness's allowance.
  An independent record of requests showed that it is enough to lose the logs anywhere in the notice: those members are lost again at the switch.
  This is fixed for a base over 128 ticks before the epoch's last. No tick after the base was certified, or the reopening has forked the world already. So no earlier generation made the last tick final, and nobody has voted in the next epoch.
  A nonce in a final cut shows the same for the new generation, so a member now sends one whenever a hand-over waits, and is then sure in the next epoch too. That costs one empty batch.
  [A later fix](#late-in-a-notice) covers later bases.
- A witness that is down across a whole hand-over after a reopening counted as lost until it rejoined, since `is_whole_before` looked only at the first generation's log. This is fixed: `a_witness_that_is_down_across_a_hand_over_in_a_reopened_world_keeps_its_log`.
- A start on a log folder that is empty for the moment, and that learns of a reopening, made the true disk count as old. This is [fixed](unmounted-log-counts-as-lost.md).
- An earlier epoch's reopening, shown late, ends a signer's stop. This is [fixed](old-reopening-ends-a-stop.md).

## Late in a notice

**Cause.** Those who stay voted in the next epoch once the old one's last tick was final, and ordering can run 128 ticks ahead of the certificates. So a wiped member might really have voted there.
Besides, the nonce came too late if the switch was overdue, since the new generation's first cuts end the epoch.

**Fix.** Nobody votes in an epoch until all earlier ticks but the last are certified. No tick after a base was certified, so any base but the last two shows the next epoch to be untouched.
A member concludes that as it enters, and needs no nonce. It counts as a sure mark, so a twin or a logged vote tells against it.

**Cost.** Nothing while ticks are certified within a tick's length. Otherwise the next epoch's ordering begins once the certificates have caught up.

**A wrong guess.** We first bore the risk that older builds vote sooner. An independent test then made keys that had run d66bea8a finalize two cuts in one view, on real processes.
So 6df7ebea kept the margin of 128 ticks until the corrected counting showed that every seat had upgraded. Later builds have no link with those older ones, and no margin.

**What is left.** After a base among the last two ticks, a wiped member may have voted. To wait for the last certificate too would leave one tick, and cost every switch a hop.
A whole fix needs a statement that also begins a generation of the next epoch, which a quorum of that committee would have to sign. That is what the second reopening is.

**Tests.** `a_world_that_was_reopened_late_in_a_notice_needs_no_second_reopening` and the next in `crates/lab/tests/known_issues.rs`, and the last three in `crates/ordering/src/rejoin/tests.rs`.
Expected to fail: `nor_does_one_whose_logs_were_lost_in_the_last_two_ticks`.
