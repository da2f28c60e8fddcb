# In a far world, a cheat that claimed nothing kept the long term's cut empty

**Fixed** for the first long term. Such a world still [moves only once in 32 terms](T2-long-terms.md).

**Who found it.** A second reader of T2's fix. A unit test then showed it.

**How it showed.** Where near cheats skip pings, only the term after 32 failed ones is long enough for far witnesses. An honest bid in that term left out a batch that a quorum held, since one cheat did not claim it. Ticks would be certified, and every action expire.

**Cause.** Two limits were chosen apart. After 16 failed terms [voters fetch nothing](N34-logs-fill-in-a-halt.md), so a bid names only what all claim.

**Fix.** Voters also fetch in the first term that is sure to be long enough. `is_fetching_after` in `crates/ordering/src/pace.rs` has the whole rule.

**Cost.** Cheats have 17 terms in which to leave batches, where they had 16. If they make this term fail by a fetch, the far world waits for the 64th, whose cut they can still keep empty.

**Tests.** `a_cheat_that_claims_nothing_does_not_keep_the_first_long_terms_cut_empty` in `crates/ordering/src/orderer/cheats/honest_terms.rs` failed without the fix. No simulated cheat tells these lies, so no whole world was run beside one.
