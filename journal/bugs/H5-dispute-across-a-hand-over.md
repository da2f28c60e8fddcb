# H5: a dispute before a hand-over failed an assertion in honest witnesses

**Fixed.** One cheat that the quorum needed could stop honest witnesses for good.

**How it showed.** A cheat kept the previews of one of the old committee's last ticks split, while the new epoch ordered on. It ended the split
while the waiting ticks were being executed again. Two witnesses of four failed "a witness signs only what it has computed from final inputs", and the world halted.

**Cause.** A dispute undoes every executed tick, also those of the next epoch. The old epoch's signer took that news from execution, and told only itself.
The new epoch's signer still took its ticks for executed, and signed one.

**Fix.** No signer takes changes from execution any more. The replica lets all compare, gives every change to every signer, and only then lets any sign.

**Cost.** None.

**Attack.** Only read: `compare` is the one place that disputes, and every signer gets the changes before the one place that signs. Nothing was found.

**Tests.** `a_dispute_before_a_hand_over_undoes_the_next_epochs_ticks_for_its_signer_too`, and the workload `long-regressions/a-dispute-reaches-across-a-hand-over.toml`.
