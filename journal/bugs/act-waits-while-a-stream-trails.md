# While a stream trails, `act` does not return an applied fate

**Open.** Found by an independent test of the gateway's fixes. d66bea8a skipped such a player's ticks instead, and let its actions expire.

**How it showed.** On a full link, Python and TypeScript bots had their receipts after 5 s. But `act` returned only when the load ended, after up to 24 s.

**Cause.** Both libraries promise that the citizen's record shows an action once `act` has returned. A [trailing](../trailing.md) update has no record.

**What was weighed.** Nothing was built.

- To return without the record breaks that promise.
- The gateway cannot simply add the record. By their code, the released Python client refuses a record without surroundings, and both refuse one without what is named.
- The libraries could look the record up. That needs room on the same full link.

**Test.** `players_who_wait_for_the_link_get_the_record_for_which_act_waits`, in `crates/gateway/tests/full_link.rs`, is expected to fail.
