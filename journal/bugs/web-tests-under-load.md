# Web tests that have failed on a busy machine

**Open.** Those in the list were not traced or changed. Each failed in one of three runs of the suite. Other trials ran beside the suite.

- `a newcomer whom a door sends elsewhere joins at another`: the citizen was made, so the open door took the join, but the client was on the closed door's witness afterwards. A rival or a courier can carry an action without a move, which would explain it.
- `a click sends no claim while another tab's claim is on its way`: both tabs sent `finish`. A tab learns of the other's action through local storage, which may reach another process late. The second `finish` names its quest, so it fails and changes nothing.
- `nothing covers the citizen, the arrow or the purse at the fourth quest`: on a phone, a notice covered the arrow.
- After `logging out also ends a tab that is still waiting for its first tick`, the browser did not close its pages in 240 s.

In that second run, Python's `test_a_second_witness_cannot_turn_the_citizen_s_record_back` also waited 240 s for a tick from its second proxy, and did so again later. By reading, that proxy made the mistake that is described below, and it was mended likewise. Its hang was not reproduced, and it has passed four runs since.

**One was traced.** `a join does not end in a citizen that a witness owns too` hung in 4 of 8 runs side by side. Its proxy took the record out of ticks that had no proof of receipts, which is a lie that the client can prove. The client rightly dropped its only witness, and waited.
The proxy now sends those ticks with their receipts, so the attack is the one that the test means. It then passed in 10 of 10.
