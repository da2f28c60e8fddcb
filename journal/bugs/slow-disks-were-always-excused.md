# The checker excused any slow disk

**Fixed.** Found by a tester (model), who saw a world fall to 4% in time while the lab reported no late tick.

**Cause.** Any fault made a witness unhealthy, and without a healthy quorum no tick is late. The simulator had no stolen cores at all, and its gateways always had cores of their own.

**Fix.** A witness whose only trouble is a `slow_disk` of up to 200 ms, or `stolen_cores` of up to 50%, is healthy. The simulator has both that fault and `shares_cores`, and the seeds from 950,000,000 draw them beside a dead third.
40 such seeds passed, and so did the 26 of the soak's two hundred that have a slow disk.

**Not excused less:** the players' waits. No second counts as settled while such a fault is in force.

**Cost.** None in the product. A simulated task asks once more at each turn whether its core runs.

**Tests.** `a_disk_or_a_host_within_the_bounds_excuses_no_late_tick` and `seeds_with_poor_hosts_pass`.
