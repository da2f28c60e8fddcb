# `try-module` reported no bug for a migration that fails

**Fixed.** After the ticks that it compares, `try-module` runs the module's migrations to their end on one copy of the state, and says how many entities each reached. A migration needs its own earlier ticks, which the comparison must not have.

- **Found by** a tester (model).
- **It showed** with a `migrate` that traps from the 400th of 2,000 entities on. The report had no bug, and 5,120 entities that differed: the same 256, twenty times.
- **Cause.** Each tried tick starts from the certified state, so the migration's place was always 0.
- **Fix.** The compared ticks run no new migration. `rehearsal/migration.rs` then runs ticks without actions, in which timers fire too, and their failed calls count as bugs. It uses its own list of committees, since the copy runs ahead of the world.
- **Cost.** One tick for about 256 entities, or for 8 whose calls fail. New pages stay in memory, so after each GiB the run goes on from the first state, and a second migration may then meet the form from before the first.
- **Test.** `a_migration_is_rehearsed_to_its_end_and_shown_while_it_runs`, on real witnesses.
