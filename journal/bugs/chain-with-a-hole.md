# A kept chain with a hole, or behind a dangling link, was taken for none

**Fixed** in all three clients. They refuse such a chain.

- **Found by** an independent test of the clients.
- **How it showed.** With file `1` gone and `2` there, or with `WORLD.chain` a link to an absent volume, clients opened with no hand-over. So they trusted the founders again.
- **Cause.** The first file that was not found counted as the chain's end.
- **Fix.** The folder's listing says where the chain ends, and every file up to there must be read. A folder counts as absent only if no link on the way to it dangles. If the folder is deleted under a running Rust client, that now writes the whole chain at the next hand-over, as the others do, and so leaves no hole.
- **Cost.** A user whose state folder is a dangling link must mend it, or set `XDG_STATE_HOME`. The loss of a chain's last files still cannot be seen.
- **Test.** `a_chain_with_a_hole_is_refused` and `a_chain_behind_a_dangling_link_is_refused` in `crates/client/src/kept.rs`, and the like in `python/tests/test_kept.py` and `web/test/kept.test.ts`.
