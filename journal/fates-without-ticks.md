# Fates without ticks

**Decision.** Questions about fates are answered beside the stream, with an eighth of the link ahead of all surroundings. Two new requests need neither a stream nor a place:
`Inquire` proves the citizen's newest record, and `Search` proves many ticks in one answer. **Why.** A fate came only through the stream, so whatever held the stream up held the fate up too:
a full link, a skip that waited, a line. A record and a few receipts are about 3 kB, where a skip is 14 to 150 kB.

## The problem

Four witnesses with full links gave returning players [no tick and no fate for 75 s](bugs/no-fate-on-a-full-link.md). A player in line had no way to learn one.
A search cost a round trip for each tick with receipts, and for each tick at all in its second pass. At 300 ms that is 30 s for one action's life.

## Options

| Option | Verdict |
| --- | --- |
| Clients ask `/v1/fate` for overdue actions | No. One request reads up to 101 ticks for one action, which [already failed](bugs/fates-never-come-after-a-skip.md) at 250 actions. The Rust client and the simulator have no HTTP. |
| A skip without surroundings | No. Every released client refuses one, and it does nothing in line. |
| The gateway replays the missed ticks in place of the skip | Kept, for up to 128 ticks, since it helps clients of 0.2.0. It costs the whole gap, and does nothing in line. |
| Ask before each hello in line | No. A waiter returns only every 2 to 60 s, and an action that is still alive needs a later look. |
| A record now, and then the search that follows a skip | **Chosen.** The clients already prove fates from the record after a gap. An unused number needs no old tick. |
| Answers in the first queue | No. Three addresses could then keep every returning player and newcomer from its surroundings. They have an eighth ahead of the round, and otherwise come after newcomers. |
| A search that streams its ticks | No. It needs a rule for the answers in flight when a question is replaced. One answer for each question needs none. |

## How it works out

- Most searches end within a second, with one `Recall`. Only a slower one sends `Inquire`, whose answer also shows that the gateway knows `Search`. So the clients need no second way for gateways of 0.2.0.
- Ticks ahead of the stream are sought apart from skipped ones in Rust and TypeScript, since only those are reported as recalled, once each.
- In line the client opens a side link every 4 s while actions are open, and closes it when nothing is sought. That at most doubles a waiter's connections. Keeping it open would hold a file for each waiter.
- Headers chain, so an answer of 128 consecutive ticks takes one check of a certificate.

## Wrong guesses

- Eight reads ahead, dropped with each answer. History and relays serve ticks in sweeps, and a relay has eight on their way, so such a reader falls behind each sweep. A search has 32, and keeps them for the next question.
- A starved stream that had caught up with memory took a turn's ticket, and waited a round to trail. By then its next tick was history again, and it stayed 17 ticks behind. It now trails at once.
- A side link only for a client without a witness. On real processes the fates then took 26 s: the own connection had died unseen, every rival said `Wait`, and the policy keeps a silent witness until it has a better one.
  A client that has had no tick for 4 s and is told to wait elsewhere now opens one too.

## What it costs

- A fate can now come before its tick. The client then has a record that shows it.
- Those who ask can take an eighth of a full link from the rounds, shared among networks.
- Replaying a gap reads history where a skip read none, though only on a link that made the skip wait six ticks.
- A gateway that is late costs its player [2.5 to 4 s](bugs/a-late-gateway-holds-fates-back.md), and then the next is asked.
- Searches need no place, so [strangers can fill a relay's link to its witness](bugs/searches-fill-a-relays-link.md) with them.
