# Four web tests have failed on a busy machine

**Open.** None was traced, and none was changed. Each failed in one of two runs of the suite. Other trials ran beside the suite.

- `a newcomer whom a door sends elsewhere joins at another`: the citizen was made, so the open door took the join, but the client was on the closed door's witness afterwards. A rival or a courier can carry an action without a move, which would explain it.
- `a click sends no claim while another tab's claim is on its way`: both tabs sent `finish`. A tab learns of the other's action through local storage, which may reach another process late. The second `finish` names its quest, so it fails and changes nothing.
- `a join does not end in a citizen that a witness owns too` did not end in 240 s. That is the second time, so trace this one first: either the lying proxy or the client can hang.
- After `logging out also ends a tab that is still waiting for its first tick`, the browser did not close its pages in 240 s.

In that second run, Python's `test_a_second_witness_cannot_turn_the_citizen_s_record_back` also waited 240 s for a tick from its second proxy.
