# A retired witness raised false alerts

**Fixed.** Found by an independent test of the alerts under a real Prometheus.

**How it showed.** The guide has a leaver run until others hold its history, which can take months. In a healthy world it paged `TicksStalled` after 2 minutes and `NotSigning` after 10, and warned of `QuorumThin` and `ArchiveFailing`.
Its `status` said that the next loss would halt the world, and that its successor was down.

**Cause.** A retired witness no longer follows the world, but went on reporting it: the founders' committee, beside the links and ticks of the moment in which it retired.

**Fix.** It reports only itself: its phase, its disks and its archive's errors. `NotSigning` counts `retired` as doing its job.

**Cost.** A leaver's dashboard shows no ticks or seats.

**Its sentries** get no more ticks, and raised `WorldHalted`, `TicksStalled` and `NotSigning`. A sentry that does not follow now asks its witness every 2 s whether it is retired, and then reports as a leaver does.
Its own ticks cannot tell it: a slow leaver lacks its last ones, and in a halt at the switch the leaver is still needed.
A sentry that starts after its witness was stopped for good has nobody to ask, and alerts like any whose witness is down. So does that of an older release's witness.

**Tests.** `a_retired_witness_says_nothing_of_the_world_that_it_no_longer_follows`, `a_sentry_retires_with_its_witness_and_reports_no_halt`, and the leaver in `deploy/alerts.test.yml`.
