# A migration began where an earlier one was cut off

**Fixed** by upgrade 4. In a tick whose rules lack the migration that the state's place belongs to, the engine puts that place back to the first entity. So no place outlives its migration.

- **Found by** a tester (model), on four witnesses of 0.2.0.
- **It showed** when version 2 was rolled back in the middle of its migration. The migration of version 3 then skipped 6,100 of 14,000 entities, and logged nothing.
- **Cause.** The state keeps a version and an id. The engine looked for the first migration from that version on, and gave it the id whichever it was.
- **Why not only compare the versions,** as first proposed. A repaired module of the same number would still resume after a rollback, and skip the entities that the broken one had changed, or that the old rules had written since.
  Beginning again at every new module lost too: an unrelated patch would visit entities twice.
- **Until a world has the upgrade,** `amend` and `try-module` refuse a module whose migration would begin at such a place. A rollback is still allowed, since it skips nothing by itself. `cold submit` has only the module's hash, so a ballot is checked when it is made.
  `status` shows a migration that is under way or cut off.
- **Cost.** One more read of a record in each tick. Entities that a migration has already skipped need a new version's migration.
- **Tests.** `from_upgrade_4_a_migration_visits_every_entity_whatever_was_cut_off_before_it`, and `no_migration_may_begin_at_anothers_place_…` for the refusal.
- **A tester got past the first refusal.** It judged only the migration that ran at the vote, and a queued one that the module lacked was under way by its first tick. While a migration runs, a module must now have every one from there to its own last. That also refuses some that would do no harm, until the migration ends or the world has the upgrade. The new case in `candidate.rs` was not run without the fix. The tester's script failed before it, and passes with it.
- **Tests.** `from_upgrade_4_a_migration_visits_every_entity_whatever_was_cut_off_before_it`, and `no_migration_may_begin_at_anothers_place_…` for the refusal. Both were seen to fail with the fix undone.
