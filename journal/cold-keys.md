# A cold key

**Decision.** A seat's cold key is a record in the state, adopted by the hot key after a notice. It signs ordinary actions, once for every 80 ticks of a ballot's life.
It can replace its own card once in 30 days.
**Reason.** Cards, world ids, doors and the life of an action stay as they are, and no tick checks a further signature. The options below were reasoned, not measured.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| Where the key is named | On the card, which changes the world id, and leaves out running worlds | In the state |
| An action lives for a minute | An inner signature with its own life, which a cheat could make each tick check | 1,800 signatures for a day, with one sequence number |
| A thief adopts first | Adoption at once, by which a thief could evict the owner | A notice that any other word begins again. The witness calls off what its settings do not name, so the worst case is a stalemate, which a quorum ends |
| A thief uses up the sequence numbers | Rising numbers | Exactly the next one. An adoption also deletes the hot key's ballots |
| A cheat rotates for ever | Only letting voted changes go first: clients would still check 620 more hand-overs a day | Once in 30 days |
| A rotation spoils ballots that name the epoch | Signing again | A ballot outlasts mere rotations |

## A thief who has the links

Peers talk to the first process that shows a key. So after one restart of the owner's witness, a thief's copy can have the seat's links, and the owner's call-off went into a lane that nobody heard.
The first plan was only to post it to the other witnesses' doors. That was not enough, for two reasons:

- A witness without links gets no ticks, so it never saw the announcement. After 16 ticks' time without a current state, it now asks one public port for the proved record, and draws another each time.
- A door's allowance is the seat's, and the thief can spend it on valid votes. A word on the cold key now has an allowance of its own, as a revocation has.
  The thief can spend that only on words that count, and each of those begins its own notice again. So a word that is about to expire does not get it.
