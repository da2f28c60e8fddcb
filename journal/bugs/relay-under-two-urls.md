# Two URLs of one relay broke its link several times a second

**Fixed.** URLs whose offers name the same key share one link. Found by a tester (model).

**How it showed.** Both URLs in `relays` led to one relay. The witness made 130 links in 40 s, and 12% of the relay's lookups got 503.

**Cause.** Each URL was dialled by itself. A relay closes its old link for a new one, and the witness dialled that again. Sentries have the same code.

**Cost.** `status` calls both URLs linked, and does not say that they are one relay.

**Test.** `two_urls_of_one_node_share_its_link` in `crates/hollowmere/src/remote/links.rs`. Seen failing without the fix.
