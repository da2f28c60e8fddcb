# A2: the page lost or overwrote a citizen's only key

**Fixed.** Each secret has an entry of its own, which is on the disk before the key is announced.

**How it showed.** A double click on "Replace this key", or one click in each of two tabs during a halt, left the citizen with a key whose secret was nowhere. A pending join wrote over
the citizen that another tab had chosen. A double click on "Play as citizen" marked a key as saved that had no copy. A link to anybody's server filled the storage, so that no key could be replaced.
While fixing these we found two more: a browser that was killed just after a replacement had lost the new key, and a join was sent even if its id could not be stored.

**Cause.** All secrets lived in fields of one stored value, which each tab read, changed and wrote back. Chromium writes local storage to the disk some seconds later.
The addresses that a link led to were stored unchecked, under a new name for each link.

**Fix.** `web/src/page/keyring.ts` stores one entry for each citizen and key, in local storage and, with strict durability, in IndexedDB. A `join` or `replace_key` is sent only after both writes,
and not at all if one fails. The old value only says which key is in use, and the page goes over to whichever of its keys the record proves live. An entry is deleted only by "Log out and forget key",
or once a record shows that key revoked and its successor live. Addresses are bounded in length, all links share one entry, and the entries of earlier links are removed.

**Cost.** The stored format changed. The page takes over the keys of the old one, but an older page sees only the key in use. A browser without IndexedDB cannot join or sign in.
While the page's host is down, only the last link that was opened still works.

**Attack.** A second reader went through two tabs, a full or blocked store, a kill at each write and the old format, by reading, and found no way to lose a key. A link could still keep one from being replaced:
on a host without `world.json` it can lead to a forged world, and three such links filled local storage with hand-overs. A key that does not fit now takes the room of other worlds' chains, longest first.
Such a chain leaves a digest, and its world [opens only once the same chain is back](../what-the-page-stores.md). The test is "nor can links to forged worlds…".

**Tests.** All of `web/test/keys.test.ts`, in Chromium. Both clicks of a double click come in one task of the page, so they do not depend on timing. One test kills the browser with `SIGKILL`.
