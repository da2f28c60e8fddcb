# A8: the page said that a retracted offer was accepted, claimed a quest twice, and mixed up an id's holders

**Partly fixed.** The page says and does only what the ticks that it has seen prove. But the next holder of a lapsed id can add the old holder's public key, and then passes for it in `rejoin`, at a sign-in by code or file, and with a citizen file that `join` did not write.

**How it showed.** "Your offer was accepted" appeared for an offer that had been taken back while the page was away. With two pages open for one citizen, both claimed a finished quest,
and the second claim could hand over the goods for the next one unasked. The explorer listed what a lapsed citizen had done under the id's new holder, and under the new holder's name.

**Cause.** The page looked for a retraction only in the tick that brought the changed record. Each page claimed by itself, and `claim` names no quest. An index lists actions by id, whoever held it.

**Fix.** An acceptance is announced only if no tick since the last record was skipped, and none had a retraction or a new offer. A page claims a quest by itself only if all the actions that finished it were its own,
which is true of at most one page. Otherwise it shows a button. A citizen's past ends with its join. While no join is listed, an action by a key that the account does not hold is marked as a former key's or a former holder's,
and an old action is shown without a name if there has been time for a lapse since.
`look me`, `look around` and `watch` went by the id alone. They now fail unless the record holds the file's key, live. A file that `join` wrote says so, and its key counts only if it has used a number,
which a stranger who adds the key cannot bring about. A running Rust `Bot` ends with `Stranger` once the account no longer lists its key. The page stores the citizen's keys with its own, and plays only while one of them has used a number.

**What was tried.** That check needs to know that the key has acted. It does not help a key from `grant` or `replace-key`, an older file, a sign-in, or a library's `rejoin`, which is given only an id and a secret.
A record does not say when its holder joined. Closing this for all needs that, or a key's consent to being added. Either changes the protocol, and was not made.

**Cost.** An offer that was accepted during a gap is not announced. A quest that was finished by a bot, in a gap or just before a reload takes one click.
A key that joined, and was revoked, forgotten and added again, works only after `has_joined` is taken out of its file. On the page, a key that never acted must be brought again once all its fellows have left the account.

**Attack.** With a real lapse, the next holder added the old key, and `look me` showed that citizen as one's own. The page played such a citizen too. A running `Bot` took the next holder's record for `me` even without that. Both led to the checks above. And a claim that another page's had displaced was sent again, for the next quest, which is mended. By reading, a click on the button while another page's claim is on its way is still a second claim.

By reading, the page also refuses a rightful replacement key that has never acted, once all its fellow keys have left the account. The secret stays stored. No test shows that case.

**Tests.** Both tests of `web/test/offers.test.ts`, and "a citizen's past ends with its join…" in `explorer.test.ts`.
`the_next_holder_of_an_id_is_not_shown_as_oneself`, and `crates/hollowmere/tests/operators/lapsing.rs`. Expected to fail: `the_next_holder_of_an_id_cannot_adopt_a_key_that_never_acted`, and "rejoin does not take a lapsed id's new holder for the old…" in `web/test/client.test.ts`.
