# A sentry without an address list stranded its players

**Fixed.** A sentry asks its witness for the gateways every minute, as a relay does. Found by a tester (model).

**How it showed.** A sentry that was set up by the guide named no gateway. With its witness stopped, its players were told that the world had halted.

**Cause.** Gateways came from `addresses.txt` or `follow`, and such a sentry has neither.

**Cost.** A sentry's link has the new topic `gateways`. A witness of 0.2.0 does not answer it, and is asked every second. A sentry that starts while its witness is down knows none until that is back.

**Tests.** `a_sentry_without_a_list_names_the_gateways_of_its_witness_also_while_that_is_down` in `crates/hollowmere/tests/disks/sentry.rs`. Seen failing without the fix.
