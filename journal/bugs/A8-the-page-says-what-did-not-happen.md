# A8: the page said that a retracted offer was accepted, claimed a quest twice, and mixed up an id's holders

**Fixed.** The page says and does only what the ticks that it has seen prove.

**How it showed.** "Your offer was accepted" appeared for an offer that had been taken back while the page was away. With two pages open for one citizen, both claimed a finished quest,
and the second claim could hand over the goods for the next one unasked. The explorer listed what a lapsed citizen had done under the id's new holder, and under the new holder's name.

**Cause.** The page looked for a retraction only in the tick that brought the changed record. Each page claimed by itself, and `claim` names no quest. An index lists actions by id, whoever held it.

**Fix.** An acceptance is announced only if no tick since the last record was skipped, and none had a retraction or a new offer. A page claims a quest by itself only if all the actions that finished it were its own,
which is true of at most one page. Otherwise it shows a button. A citizen's past ends with its join. While no join is listed, an action by a key that the account does not hold is marked as a former key's or a former holder's,
and an old action is shown without a name if there has been time for a lapse since.

**Cost.** An offer that was accepted during a gap is not announced. A quest that was finished by a bot, in a gap or just before a reload takes one click.

**Tests.** Both tests of `web/test/offers.test.ts`, and "a citizen's past ends with its join…" in `explorer.test.ts`.
