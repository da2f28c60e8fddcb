# N68: one cheat could make the page say that an honest witness had lied

**Fixed.** The TypeScript client takes no address with a `?` or `#`.

**How it showed.** Found by reading, and shown with the library. A cheat named `https://HONEST/v1/entities/0#` as an index or as another witness.
The client reported a lie at that address, and the page words that as "HONEST was caught lying, and dropped".

**Cause.** The client appends its path to an address. After a `#` that path is never sent, so the honest witness answered another question truthfully, and the answer failed its check.

**Fix.** Such addresses are passed over, like any that is not an HTTP URL.
The other clients need no change: Python's `liars` names the whole address, and the command line calls nobody a liar for a lookup.

**Cost.** None: no such address ever worked.

**Attack.** A second reader, by reading only, tried paths, escaped characters and user names in an address. A path leads to no route, and a failed request is no lie. The page names the host that answered, and indexes pass the same filter. It held.

**Tests.** "a liar cannot have an honest witness called a liar, by naming an address that cuts our question off" in `web/test/explorer.test.ts`.
