# A8: the page said that a retracted offer was accepted, claimed a quest twice, and mixed up an id's holders

**Partly fixed.** The page says and does only what the ticks that it has seen prove. But the next holder of a lapsed id can add the old holder's public key, and then passes for it, except with a citizen file that `join` wrote.

**How it showed.** "Your offer was accepted" appeared for an offer that had been taken back while the page was away. With two pages open for one citizen, both claimed a finished quest,
and the second claim could hand over the goods for the next one unasked. The explorer listed what a lapsed citizen had done under the id's new holder, and under the new holder's name.

**Cause.** The page looked for a retraction only in the tick that brought the changed record. Each page claimed by itself, and `claim` names no quest. An index lists actions by id, whoever held it.

**Fix.** An acceptance is announced only if no tick since the last record was skipped, and none had a retraction or a new offer. A page claims a quest by itself only if all the actions that finished it were its own,
which is true of at most one page. Otherwise it shows a button. A citizen's past ends with its join. While no join is listed, an action by a key that the account does not hold is marked as a former key's or a former holder's,
and an old action is shown without a name if there has been time for a lapse since.
`look me`, `look around` and `watch` went by the id alone. They now fail unless the record holds the file's key, live. A file that `join` wrote says so, and its key counts only if it has used a number,
which a stranger who adds the key cannot bring about. A running Rust `Bot` ends with `Stranger` once the account no longer lists its key.

**What was tried.** That check needs to know that the key has acted. It does not help a key from `grant` or `replace-key`, an older file, the page, or a library's `rejoin`, which is given only an id and a secret.
A record does not say when its holder joined. Closing this for all needs that, or a key's consent to being added. Either changes the protocol, and was not made.

**Cost.** An offer that was accepted during a gap is not announced. A quest that was finished by a bot, in a gap or just before a reload takes one click.
A key that joined, and was revoked, forgotten and added again, works only after `has_joined` is taken out of its file.

**Attack.** With a real lapse, the next holder added the old key, and `look me` showed that citizen as one's own. A running `Bot` took the next holder's record for `me` even without that. Both led to the checks above.

**Tests.** Both tests of `web/test/offers.test.ts`, and "a citizen's past ends with its join…" in `explorer.test.ts`.
`the_next_holder_of_an_id_is_not_shown_as_oneself`, and `crates/hollowmere/tests/operators/lapsing.rs`. Expected to fail there: `the_next_holder_of_an_id_cannot_adopt_a_key_that_never_acted`.
