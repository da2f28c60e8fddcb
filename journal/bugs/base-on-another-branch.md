# A certificate did not bind a later base

**Fixed.** An independent test of the fixes for forks showed it on real processes. d66bea8a has it too.

**How it showed.** All were put back, and two of four operators vouched falsely. Nothing was certified, but cuts became final on a second branch, up to tick 56. The members stopped, and were shown the true tick 25.
They signed the base 56 all the same, attested its ticks, and tick 25 got a second certificate. A member that read tick 24 from its archive late signed such a base too.

**Cause.** A member compared its newest certificate with the base only if both were of one tick. For a later base it trusted its results from final inputs, and those can be of another branch once over a third have forgotten.

**Fix.** The ceremony drops all its uncertified results if one of them contradicts the newest certificate. The draft, the signature, the attestations and the new certificates all read those results, so none can follow that branch.

**What remains.** Members that attested the false branch must `reopen stop --waive` before the world can resume from the true tick. `status` names that step on each such member, at every stage of a reopening. Its phase may still be `split_vote`.
To drop those attestations unasked would leave members counted whose word has just proved false, so that was not built.
An unsure witness's held vote still completes quorums in its own engine while its archive is unread. That is how the false cuts became final, and it takes false words from over a third.

**Cost.** A member that drops its results must execute those ticks again.

**Test.** `no_base_is_signed_or_attested_whose_ticks_contradict_an_earlier_certificate` in `crates/witness/src/reopening/tests.rs`. `a_member_that_attested_a_false_branch_is_told_so_at_every_step_until_it_waives` has the way out. Beside them, `attestations_on_a_branch_that_a_certificate_has_outweighed_hold_up_no_reopening` is expected to fail.
