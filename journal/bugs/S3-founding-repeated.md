# S3: repeating the founding after a lost disk forked the world

**Fixed.** No command begins a log for a key that it read from a file.

**How it showed.** Two operators of four lost their disks, restored their keys, and repeated the guide's `endorse` and `seal` steps. Nothing warned them.
Beside a third witness that had been down for 12 ticks, they certified other ticks at once, and a citizen with a verified receipt no longer existed. Nobody cheated.
A second founding with keys that had run before also passed `endorse`, and gave a world that could never start.

**Cause.** `found endorse` began an empty log that counted as whole, which says that the key has never voted. Its two guards looked for `founding.json` and the state's label, and both had been on the lost disk.

**Fix.** `node::fresh::create` draws a key and begins its log in one step, and `init` and `dev` have no other way to a log. `endorse` begins none.
It refuses unless the log folder holds that very log, whole and unused, and its message says what to do after a lost disk. `dev` draws new keys after an interrupted founding.
The lab still begins logs for its made-up keys, each time for a new world or a new key.
A copy of the unused log that is put back later is an old disk like any other, which is S2.

**Cost.** A founder who chooses another log folder must move the log there. A founder who loses the log before endorsing, or founds a second world, needs a new key.
Keys from an earlier build's `init` that have not endorsed yet must be made again.

**Attack.** A second reader restored two of four folders from copies taken after `init` and after `endorse`, with a reboot, and repeated the ceremony beside a stale third. The world waited, and did not fork.
`init` was killed at 120 moments: it left no card without a log, and a second `init` refused the leftover key. The fix held.

**Tests.** In `crates/hollowmere/tests/operators/mishaps.rs`: `operators_who_repeat_the_ceremony_after_a_lost_disk_make_no_fork` and `only_a_new_key_gets_a_log_and_only_that_log_is_endorsed_with`.
The attack's is `backups_from_before_the_first_tick_wait_for_the_witness_that_has_the_newest_ticks`.
