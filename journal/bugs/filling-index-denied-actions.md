# An honest index denied actions while it filled

**Fixed.** Found by reading.

**Cause.** An index fills backwards, for hours on a busy world. Meanwhile it answered "no places" for an action that it had not reached, and only `covered` showed why.
After a restart it also listed a citizen's ticks from both sides of the gap, so a reader's next page began beyond the gap.

**Fix.** A list of ticks ends where `covered` does. An empty answer becomes `not_ready` until the index spans its hours. A lookup by id waits up to 2 s for the node's newest tick.

**Not chosen.** Refusing every list of under ten ticks would hide most citizens' pasts for the whole rebuild. A counter of actions in each account would also expose a dishonest index, but changes the rules.

**Cost.** An index whose disk is full, or whose history has a hole, lists no ticks beyond that. It still finds the actions that it holds.

**Test.** `while_it_lacks_ticks_it_skips_none_and_denies_no_action`.
