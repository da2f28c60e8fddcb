# N16: a leaver's newest ticks never reached its archive

**Fixed.**

**How it showed.** After a hand-over, only the leaver had the world's first ticks, in a log file that it had not sealed. Its archive had no tick.
The guide has the others copy the leaver's archive, so no step of it could pass those ticks on. `holders` rightly kept waiting.

**Cause.** A log file is sealed when it is full, or at the next start. A retired witness appended nothing more, and without its key it never starts again.

**Fix.** Since [N13](N13-retired-witness-served-no-history.md) a retired witness opens its history anew, which seals that file. That takes a few seconds and a working archive,
and `retire` erases the key without waiting for either. So `holders`, which needs no key and no running witness, copies the log's ticks into the archive before it asks for the archive to be passed on.
If that fails, it says so and tries again.

**Cost.** While too few hold all history, `holders` reads the log once, and may write some ticks to the archive that another segment has already.

**Attack.** Read only: no tick is lost, but a log file that cannot be read is passed over without a word, and is not tried again.

**Tests.** `a_leavers_log_reaches_its_archive_also_once_it_is_stopped_and_has_no_key`, on real processes, and the plot `leaver_with_a_short_history` of `audit/users`.
