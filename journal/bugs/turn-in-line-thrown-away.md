# A newcomer at the front of the line went to its back

**Fixed** in all three libraries, and so in the command line and the page.

- **Found by** an independent test of the clients. The third row was then found by reading.
- **How it showed.** In a full world Ada was first in line, and Bob came 25 s later. One place came free. Bob got in, and Ada still waited 30 s later.

| Cause | Fix | Test |
| --- | --- | --- |
| Each drawn id got a stream of its own, only to show whether it was vacant. A turn belongs to an address and a citizen, so each draw waited through the whole line | The id is first looked up over HTTP, which needs no place. Only a verified proof counts, from any tick, since no id becomes vacant again | `a_newcomer_opens_no_stream_for_an_id_that_is_taken`, and `no stream is opened for an id that is taken` in TypeScript and Python |
| A first tick that was old by a clock that is ahead closed the link that had just got the place | A client in line [fetches the hand-overs](waiter-learns-no-hand-overs.md), asks for a proof of the present, and judges its first tick by that | `a clock that is ahead costs no turn in line`, in all three |
| The page closed the stream through which it had joined, and opened another to play | It plays on the same one | `a newcomer plays on the stream through which it joined` |
| TypeScript and Python sent an expired join again on a new stream. Rust reports the expiry | A stream that has waited in line is kept, unless its door refused the join | `a newcomer whose join expires keeps the place for which it has waited`, in both |
| A stream follows one id for good. So a newcomer waited again if its id was taken meanwhile, or its join for one door's own slot expired | Once one of its streams has waited, the next says that it resumes from that one's last tick. So it passes the line, like any player who changes witness | `a newcomer whose id is taken while it waits keeps its place`, in all three. As an expected failure it counted streams, and now it counts waits |

- **What remains.** If the gateway's reserve is used up, such a newcomer waits once more, as all do who resume.
- **What this fix missed.** The second row held only until the first hand-over. [A halt](halt-wipes-the-line.md) and [the welcome screen](page-waits-behind-itself.md) also cost turns. Those entries say what remains of each.
- **Cost.** One HTTP request for each draw, and one proof for a client that is put in line. In Rust, two silent witnesses can add 6 s to a draw. `hollowmere-client` now always depends on `serde_json`.
