# A seat that copied in a full archive's files became one, in silence

**Fixed.** The note names its key, and another key's note does not count in an archive that this seat owns. `status` names a full archive. Found by a tester (model).

**How it showed.** A seat copied in a leaver's files, as the reference advises, and never deleted a whole chapter again.

**Cause.** The note was empty, and was obeyed wherever it lay.

**Fix.** Ignoring every other key's note would delete a full archive after a rotation of its key that forgot the setting. So a key that takes over an archive takes over its note. A copy that overwrites the owner's note too looks just like that, and errs towards keeping.

**Cost.** The note has 32 bytes more, which 0.2.0 ignores. Its own empty note counts for anybody, until its witness upgrades.

**Tests.** `the_note_of_a_full_archive_counts_for_its_heir_and_not_for_one_who_copies_it_in` in `crates/history/tests/history/fragments/stories.rs`. Seen failing without the fix.
