# Small logs after a long halt

**Open,** and only partly traced. Release 6df7ebea passed this trial, and 0.2.0 failed it twice. One later build failed it on a very busy machine, and a still later one passed it on an idle one. Found by a tester (model).

**How to show it.** Put the logs of three witnesses of four on a tmpfs of 16 MB each, and fill those just after the first ticks. Make room after 10.5 minutes. The world resumes, and near tick 1,070 the three fall back to `opening`.

**The likely cause.** In the run that passed, a world without players had filled two thirds of each log within 9 s: 5.6 MB of lanes and 2.5 MB of history, for a module of 0.3 MB.
`crates/witness/src/upload.rs` hands the founding module's upload to the next seat every 6 ticks. Overdue ticks come at about 150 a second, so each turn sends the same chunks again. That also explains a module that is stored many times after a late start.

**A fix,** not tried: send only while the newest tick is near the clock. A witness with a wrong clock would then waste its turns.

**No test.** It takes twelve minutes and mounts.
