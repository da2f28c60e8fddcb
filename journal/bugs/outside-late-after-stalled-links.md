# In one flood, the world stood still for 9 s after short stalls of its links

**Not reproduced.** No answer was wrong. It was seen once, at d66bea8a, and not traced.

`audit/run users far_and_full --seed 136445 --loss 1 --load 100` floods four witnesses to their cap, on round trips of 200 ms. The runner, which carries all links, stalled for 0.1 to 0.45 s about once a second, on a busy machine.
One witness fell behind and began to download. The other three then certified nothing for 9 s, although the stalls had ended and a third of the cores were idle. They logged "a cut omits a batch that a quorum has long held" of the laggard's lane.

**Tries to repeat it.** Nine simulated floods had 1% loss, twelve stalls of all links, and a witness that slept for 14 s. None had a late tick, and the slowest took 1.9 s.
Today's runner has neither `--loss` nor `--load`. Without them, on four cores that were all busy, the slowest tick took 1.0 s with the build from before [the links told their backlogs](batches-full-links.md).
With the later one it took 1.0 s in one run, and 4.8 s in another, in which other work slowed the machine so much that the founding took 11 s. That was not traced either.

**Test.** `a_flooded_world_does_not_stand_still_after_short_stalls_of_its_links` in `crates/lab/tests/known_issues.rs` has 1% loss, eight stalls, and a witness that sleeps for 12 s. With five seeds, no tick took over 1.6 s.
Nothing was mended, and the simulator does not run the real links' congestion control.
