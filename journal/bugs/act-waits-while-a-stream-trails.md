# While a stream trailed, `act` did not return an applied fate

**Fixed** in all three libraries, at gateways that have upgraded.

- **Found by** an independent test of the gateway's fixes. d66bea8a skipped such a player's ticks instead, and let its actions expire.
- **How it showed.** On a full link, Python and TypeScript bots had their receipts after 5 s. But `act` returned only when the load ended, after up to 24 s. By their code, so did `join` once it had applied, and Rust's `Bot`.
- **Cause.** The libraries promise that the citizen's record shows an action once `act` has returned. A [trailing](../trailing.md) update had no record.
- **Fix.** A client whose update lacks the record sends the new request `Record`, and the next trailing update proves it. Rust's `Player` reports a fate without the record, so there only `Bot` asks. Python's `Bot.act` no longer waits for a view.
- **Not chosen.** To return without the record breaks the promise. To add it unasked would make released clients that name entities leave an honest witness. A lookup would give a record that is newer than the client's tick.
- **Result.** In the trial that showed it, one run each on a busy machine: `act` took up to 22 s before, and up to 6 s now.
- **Cost.** A trailing TypeScript or Python client sends one frame in every second tick, and gets its record with the proof. A tick can now have a record and no surroundings.
  A witness can leave what is named out of an old tick that has a record, as it could of one that has none.
- **What remains.** `rejoin` and `watch` begin with a current tick and its surroundings, so they wait until the link has room for those.
- **Tests.** `players_who_wait_for_the_link_get_the_record_for_which_act_waits`, `a_trailing_client_asks_once_for_its_record…`, "while the stream trails…" in `web/test/client.test.ts`, and `python/tests/test_trailing.py`. None runs Rust's `Bot` on a full link.
