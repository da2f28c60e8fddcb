# A retired witness raised false alerts

**Fixed.** Found by an independent test of the alerts under a real Prometheus.

**How it showed.** The guide has a leaver run until others hold its history, which can take months. In a healthy world it paged `TicksStalled` after 2 minutes and `NotSigning` after 10, and warned of `QuorumThin` and `ArchiveFailing`.
Its `status` said that the next loss would halt the world, and that its successor was down.

**Cause.** A retired witness no longer follows the world, but went on reporting it: the founders' committee, beside the links and ticks of the moment in which it retired.

**Fix.** It reports only itself: its phase, its disks and its archive's errors. `NotSigning` counts `retired` as doing its job.

**Cost.** A leaver's dashboard shows no ticks or seats. Its sentries, which get no more ticks, still raise `WorldHalted` until they are stopped.

**Tests.** `a_retired_witness_says_nothing_of_the_world_that_it_no_longer_follows`, and the leaver in `deploy/alerts.test.yml`.
