# A module that refused the world's parameters could come into force

**Fixed** by upgrade 4. The first tick of a new module or version asks its `check`, and keeps the old rules if that refuses, as for any invalid module.

- **Found** by reading, and noted in [the design of votes for modules](../module-votes.md).
- **It showed** only with votes that `amend` did not cast, since that command asks `check`. Such a module may fail every action.
- **Cause.** The first tick looked only at the module's validity, its game and its versions.
- **Cost.** A few calls of `check` around that tick, and one for each `status` during the notice, which now warns of such a module.
- **Test.** `from_upgrade_4_a_module_that_refuses_the_worlds_parameters_does_not_begin`.
