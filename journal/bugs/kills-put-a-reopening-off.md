# Kills in a halt put a reopening off beyond a restored witness's allowance

**Open.** Seeds 1000000000060 and 1000000000336 found it, among the first 340 that lose folders separately. Nothing is lost.

**How it showed.** Of four witnesses one is lost, one restored, one vouched and one sure, so only a reopening can end the halt. All are killed 7 s after the last has returned. The restored one signs again 2.4 s after its allowance.

Seed 270109316 misses by 1.4 s in the same way: faults spoil a first reopening, and the operators wait 9 s before the second.

**Cause.** The ceremony takes 4.8 s, of which 1.5 s are the operators' wait for a steady draft. The rest is the lab's operators. They wait 9 s in any halt that a vouch might still end, since none knows whether another can vouch, and each restart begins that wait anew.

**What was weighed.** No change to the witness helps before the operators stop, and it cannot know who will vouch. A shorter wait or a longer allowance would only ease the test, so neither was made.
The only slack in the witness is its pause of 1 s between two generations, in which the old one's files are closed. Without it the miss would still be 1.4 s.

**Test.** `a_restored_witness_signs_within_its_allowance_although_kills_put_the_reopening_off` in `crates/lab/tests/known_issues.rs` is expected to fail.
