# What a second reader found in seats, cold keys and shared history

Three features were written side by side, and each changed what the others assumed. A reader who had written none of them found most of these by reading. No release had them.

| Fault | State |
| --- | --- |
| A leaver's cold key could seat its own successor alone. That counted as a rotation, so the leaver kept the seat's vote. | Fixed: a rotation's consent must name the seat's cold key. |
| Answers to a seat that a removal had renumbered went to its old number. If the quorum needed that witness, a halt was for good. | Fixed, in `network/src/ask.rs`. |
| History took a certificate's length from the founders' number. Beyond the next multiple of eight seats, heavy ticks could not be fetched. | Fixed. Two tests failed before. |
| A join could overwrite an entity that had only pages, in a slot that was added later. | Fixed. |
| A note that was copied in from a cheat's archive made a witness take all ticks for coded, and mend none. | Fixed: it counts only as far as certified pledges allow. |
| A thief of the hot key could use up the sequence numbers of the votes on sharing. | Fixed. An adoption [now deletes](votes-on-sharing-lose-their-owner.md) the thief's vote to share too. |
| The owner's call-off of a thief's cold key goes only into the seat's own lane, which the thief may hold. | [Fixed](thief-with-the-links.md). |
| A reopening checks old ticks' attestations by the present seat numbers, so it takes a renumbered witness for a forger. | **Open.** Map seats by card in `reopening/ceremony.rs`. |
| The slack of shared history is checked when a vote for a removal is cast, and the vote stands for 30 days. | [Fixed](removal-to-dead-seats.md). |
| Gateways and links size their budgets at the start, for the number of seats then. | [Fixed](gateway-limits-after-growth.md) for gateways. The rate of calls follows too, and so do [a witness's UDP sockets](sockets-after-growth.md). |
| Two of the lab's excuses, for early ticks and forgotten votes, use the founders' bounds. They are too lenient in a resized world. | **Open.** |
| The libraries accept any id that could become a slot, where they refused all beyond the founding record's. Only the command line asks the chain. | [Fixed](ids-that-are-no-slot.md). |

The compiler found every use of the founders' quorum, since those methods were removed. It could not find `witnesses.len()`, nor a seat's number that was kept across an epoch. A seat that carries its epoch in its type would have prevented two of these.
