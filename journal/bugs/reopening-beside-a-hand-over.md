# A reopening beside a hand-over is slow, and can need a second one

**Open** for a reopening in the last 128 ticks of a notice. A second reader found no fork in any of these.

- A reopening gives the next epoch no generation. After wipes at a hand-over's switch the world resumed only after two reopenings, in 24 to 29 s. All four such simulations had late ticks, and two missed a witness's allowance.
  An independent record of requests showed that it is enough to lose the logs anywhere in the notice: those members are lost again at the switch.
  This is fixed for a base over 128 ticks before the epoch's last. No tick after the base was certified, or the reopening has forked the world already. So no earlier generation made the last tick final, and nobody has voted in the next epoch.
  A nonce in a final cut shows the same for the new generation, so a member now sends one whenever a hand-over waits, and is then sure in the next epoch too. That costs one empty batch.
  With a later base, a wiped member may really have voted in the next epoch. A fix there needs one statement that also begins a generation of that epoch, which a quorum of its committee would have to sign.
  In `crates/lab/tests/known_issues.rs`, `a_world_that_was_reopened_early_in_a_notice_needs_no_second_reopening` passes, and `a_world_that_was_reopened_late_in_a_notice_needs_no_second_reopening` is expected to fail.
- A witness that is down across a whole hand-over after a reopening counted as lost until it rejoined, since `is_whole_before` looked only at the first generation's log. This is fixed: `a_witness_that_is_down_across_a_hand_over_in_a_reopened_world_keeps_its_log`.
- A start on a log folder that is empty for the moment, and that learns of a reopening, made the true disk count as old. This is [fixed](unmounted-log-counts-as-lost.md).
- An earlier epoch's reopening, shown late, ends a signer's stop. This is [fixed](old-reopening-ends-a-stop.md).
