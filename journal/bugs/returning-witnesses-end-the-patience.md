# Returning witnesses ended a bare quorum's patience too soon

**Fixed.** Found by a tester (model), in a run's records.

**How it showed.** At full size, 21 dead witnesses started again, and the first of them voted 8 s later. Meanwhile a view with 42 votes was given up 1.5 s after its boundary, and the leader was replaced three times in 4.4 s.

**Cause.** A quorum counted as bare only while no other witness was heard.

**Fix.** `ordering/src/turnout.rs` counts a peer from the view after it says that it votes. Each whole report of batches already said whether its sender had caught up, and now says so only once the engine runs too.

| Option | |
| --- | --- |
| Count a peer as soon as it says that it votes | Built first. The view that was waiting was then given up at once, although a witness that lost its log may not vote in it |
| Count those who voted in the last view | Not built. A cheating leader could keep its proposal from a third, and get 2 s for each tick |

**Cost.** None in format. A leader that fails just as the dead return is replaced up to 2 s later, as it is while they are dead.

**Test.** `witnesses_that_return_do_not_end_the_patience_with_a_slow_member`. Its workload was seen failing on 119c0249 with all three seeds.
Its first two forms failed with the fix too, and were wrong. In one the returning witnesses did vote, slowly. In the other the slow member was silent for 1.8 s, and the patience is only for those who are heard.
