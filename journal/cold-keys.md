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
