# Small logs after a long halt

**Fixed.** Release 6df7ebea passed this trial, and 0.2.0 failed it twice. Found by a tester (model).

**How it showed.** The logs of three witnesses of four lie on a tmpfs of 16 MB each, which is filled just after the first ticks and freed after 10.5 minutes. The world resumes, and near tick 1,070 the three fall back to `opening`.
A world that first started 9 minutes late also put 8.4 MB into history for a module of 0.3 MB.

**Why it came and went.** The halt must begin before the founding module is uploaded. 119c0249 passed the trial when its disks filled only at tick 38.
A first start 500 s after the founding time needs no such luck. With the same disks, three witnesses then ran out of room between ticks 839 and 867, and the fourth had 12.3 MB of lanes and 2.6 MB of history.

**Cause.** The upload passes to the next seat every 6 ticks. Overdue ticks come at about 150 a second and hold no chunk, so each of their turns sent the same chunks again.

**Fix.** A witness sends only after a tick that it held within 6 ticks of its boundary. The time of saving would not do: rules that execute too slowly would then keep out the module that cures them.

**Cost.** A witness whose clock is over 3.6 s ahead wastes its turns, and so does one that gets its ticks from history.

**Test.** `the_overdue_ticks_of_a_halt_bring_no_copies_of_a_module_that_is_being_uploaded` in `crates/lab/tests/modules.rs`. History had 2,622 chunks for the 1,674 that count without the fix, which failed it, and 1,789 with it.
