# Succession inside a witness

**Decision.** Each epoch is a small founding, with its own engine, log, lanes, roll call and table of peers. Its first cut follows from the hand-over alone, so it starts 200 ticks early and runs beside the old one.
**Reason.** Every argument that the protocol already has then holds unchanged within an epoch, and only three facts cross between two: whether the log is whole, that the last tick is final, and that it is saved.
Nothing has to be set up at the switch, so no tick is late, and a bare quorum that includes the newcomer is enough.
[witness-protocol.md](../docs/witness-protocol.md#hand-overs) has the rules and the argument, and [hand-over-chain](hand-over-chain.md) the side of clients.

## The problem

Keys were fixed for ever, so the 22nd operator to quit ended the world. Naming a new committee in certified state is the easy part. The hard part is that a witness with an empty log may not vote
until the world has moved without it ([forgetting](forgetting.md)), and at a switch every log of the new epoch is empty. With a third down, the world cannot move without the newcomer either.

## Options

None of the losers was built. Each lost on paper, for the reason given.

| Option | Why not |
| --- | --- |
| One engine for ever, in which a seat's key changes at some view | The state knows ticks, and not views. A term can be nullified without any cut, so honest witnesses can pass any view without having learned of the change. Quorums that differ in one seat share only 21 keys. |
| One engine, with both keys valid for a while | The seat then counts as faulty, so 21 cheats are one too many. |
| A new engine that starts from the old one's last cut, with the same lanes | It can start only when that cut is final, which puts opening a log, a roll call and the newcomer's links on the path of a tick. One lane has two owners. A wiped witness needs a cut of an ended epoch, which no peer has kept. |
| The newcomer's readiness as a fresh nonce in the state, apart from its consent | One more action and one more state to call off. A newcomer can begin its log when it makes its key, as a founder does, and then needs no nonce. Its one acceptance is both. |
| A newcomer that catches up over witnesses' links | Links would have to admit a key that has no seat and may never get one. A follower does the same over the public port, and existed already. The price: accepting does not prove that its links will work. |
| One signer and one table of peers for both epochs | The leaver and the newcomer share a seat for 232 ticks. A leaked key could have its successor muted, and its reports would count for ticks that are not its own. |
| The epoch as a parameter of every send and delivery | Cleaner than a prefix that the founders' messages lack. But the prefix left each byte of a world without hand-overs as it was, and every wrapper in the lab with it. |

**What the choice costs.** Reports, pings and empty claims are sent twice for 232 ticks. Lanes forget their demands, so the first cut has even shares. Every epoch begins with the first in the line of leaders, even if
that one is long dead. The order of seats' changes is strictly one at a time, so 21 replacements take at least 42 minutes.

## The gate that is easy to miss

The new epoch could vote early: its first view only chooses a leader, and closes no tick. But take a witness that votes there, loses its disk, and is taken back by the old epoch, which is still moving.
Either its new log counts as whole, and it votes twice. Or it counts as lost, and a world that ran well with a bare quorum halts at the switch. With no vote before the old epoch's last tick is final, a nonce in any
cut of the old epoch proves that the key has not voted in the new. With a living first leader the gate costs nothing, since that tick is final three hops after its boundary, and the next boundary is six hops after it.

## The model

`crates/ordering/src/epochs/model.rs` has four seats, a cheat, a leaver, a newcomer and one lost disk. It asks the shipped `Admission`, and restates the other rules. In every state it also cuts the power everywhere, silences the cheat,
and checks that the honest finish alone.

| Rule | What the checker finds |
| --- | --- |
| as shipped | nothing, in 293,064 states |
| the old committee's last tick is one too high; or the notice is shorter than ordering runs ahead | the old committee makes the new one's first tick final |
| every new log is whole; or votes come before the old epoch is final | a key votes twice |
| every new log is lost | a halt: nobody is admitted |
| the leaver goes at its own last certificate; or the first tick is attested before the last is saved | a halt: only the leaver had that certificate |

It leaves out views, cuts' contents, old disks, consent, and how data is fetched. The first version had the loss of power as a move, and began before the acceptance. It did not finish in five minutes.

## Results

One simulated run each, with 100 actions a second and 200 ms a round trip. A living seat changes hands, and every promise is kept.

| Witnesses | A usual tick | The new committee's first | The next | Wait, p99 |
| --- | --- | --- | --- | --- |
| 7, all up | 427 ms | 426 ms | 428 ms | 1,134 ms |
| 64, of which 21 are dead, the first in the line of leaders among them | 434 ms | 972 ms | 479 ms | 1,166 ms |

## What went wrong

- **The first version asked for hand-overs whenever it was not serving.** That put requests into every start of every world. It now asks only when no newer certificate comes.
- **A test's cheat was met by luck.** `a_download_gets_past_false_short_and_slow_pieces` failed because its cheat was never asked. I blamed those extra requests, and it failed without them too. So small a download asks three of six peers, by a lot that
  the clock seeds. The story is now played with the cheat in four places.
- **A rotated card could not keep its name.** An address list goes by names, and during a rotation the two keys need two addresses. So a name never comes back.
- **Things that go by seat kept turning up:** the operator's consent was checked against the seat's newest card, which a leaver does not have, and a leaver could spend its newcomer's budget for requests.
- **The leaver shut its door and kept its players**, who waited up to 2.8 s in the simulator. It now sends them away first (72fd5bb).
