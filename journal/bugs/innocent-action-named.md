# A report of nondeterministic rules could blame an innocent action

**Fixed.**

- **Found by** a review of the journal, by reading.
- **It showed** when no action varied in its 24 repetitions, as under rules that differ rarely or only between processes. The report still said "at citizen 3's action".
- **Cause.** It then names the first action that ends otherwise or writes a differing entity, and worded that guess like a proof.
- **Fix.** The sentence says "perhaps at", and the file has `is_proved`.
- **Cost.** None.
- **Test.** `an_action_that_always_gives_one_result_is_only_suspected_of_a_second` in `state/tests/execute.rs`.
