# Small logs after a long halt

**Open,** and not traced. Release 6df7ebea passed this trial, and 0.2.0 failed it twice. Found by a tester (model).

**How to show it.** Put the logs of three witnesses of four on a tmpfs of 16 MB each, and fill those just after the first ticks. Make room after 10.5 minutes. The world resumes, and near tick 1,070 the three fall back to `opening`.

**A guess.** The overdue ticks come at about 150 a second, and the founding module is sent again for every few of them, which would fill such a log anew.

**No test.** It takes twelve minutes and mounts.
