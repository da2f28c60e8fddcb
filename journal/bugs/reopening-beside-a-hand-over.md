# A reopening beside a hand-over is slow, and can need a second one

**Open.** A second reader found no fork in any of these. None has a test that is expected to fail.

- A reopening gives the next epoch no generation. After wipes at a hand-over's switch the world resumed only after two reopenings, in 24 to 29 s. All four such simulations had late ticks, and two missed a witness's allowance.
- A witness that is down across a whole hand-over after a reopening counted as lost until it rejoined, since `is_whole_before` looked only at the first generation's log. This is fixed: `a_witness_that_is_down_across_a_hand_over_in_a_reopened_world_keeps_its_log`.
- A start on a log folder that is empty for the moment, and that learns of a reopening, made the true disk count as old. This is [fixed](unmounted-log-counts-as-lost.md).
- An earlier epoch's reopening, shown late, ends a signer's stop. This is [fixed](old-reopening-ends-a-stop.md).
