# An action's own cost: encoding, sorting, receipts, rules and signatures

**Decision.** An `Action` stays a plain struct, and keeps neither its bytes nor its id. Instead, verbs can be slices of their batch, ids are hashed [in lanes](hashing-in-lanes.md),
and inputs and receipts are built in parts, on threads that the caller lends.
**Why.** An id now costs 70 to 95 ns with its encoding, and a cache miss on this machine 300. Keeping both would make each action 64 B larger and pin 130 B more,
and would break the programs that fill in an action's fields. That design was not built.

Figures are from `protocol/examples/costs.rs` and `rules/examples/crowd.rs`, on a busy virtual AMD EPYC, without a network. Unless marked, the variants ran at once on each of three cores and were timed by
processor time. They share that core's cache, so compare them only with each other.

## Inputs and receipts

| ns for each of 45,000 actions, one thread | Before | Now | 120,000 on 4 threads, wall time, one run |
| --- | --- | --- | --- |
| Decoding a batch | 116, 101, 118 | 53, 70, 80 | |
| An id | 245, 258, 296 | 70, 81, 95 | |
| Sorting the inputs | 250, 303, 309 | 232, 226, 305 | 178 |
| Their root | 81, 80, 92 | 63, 62, 75 | 34 |
| Receipts, with ids and tree | 541, 572, 634 | 256, 309, 297 | 88 |
| The proof of a citizen's receipts | 3,013, 3,639, 3,576 | 1,504, 1,953, 1,795 | |

- Sorting waits for memory, and gains little. On threads, its first pass and the filling of the new list stay serial. Only a list of pointers in place of `[Action]` would remove the copy.
- Receipts lie in parts of about 1,024 that each hold whole blocks of 256 ids, under one small tree. Fixed shards of ids would hash one node at a time in a quiet tick.
- The first tree in parts searched each level for a proof, as the old one did, and took 3,600 ns (alone on a core). Each node now has a link of 4 bytes to its children: 1,070 ns.

## The rules

| A tick, each step on top of the last | The usual mix, 900 actions, ms | Only trades, 1,800 actions, ms | Settling one of those orders, µs |
| --- | --- | --- | --- |
| Before | 2.3, 2.1, 3.5 | 9.0, 7.5, 10.1 | 2.58, 2.11, 2.91 |
| A citizen is decoded in place, and its goods are encoded from a bit mask | 2.0, 2.0, 3.3 | 7.9, 6.7, 8.9 | 2.24, 1.90, 2.57 |
| Each trader is paid once, by rising id | 2.0, 2.0, 3.3 | 7.8, 6.6, 8.9 | 2.19, 1.81, 2.51 |

We expected far more of both. The profile is flat: reading a citizen 9%, its account 15%, splitting records 8%, allocating 10%, and nothing else above 4%. Much of that is waiting for a record's first bytes, since this
program keeps each record in an allocation of its own. Not built: a move that leaves the bag undecoded, which would save about a tenth of the rules' time and write the record's layout twice.

## Signatures

Our own code is under 1% of a profile of checking, and the library already hashes eight messages at once. So little was left to take.

| µs for one signature | Before | Now |
| --- | --- | --- |
| A pool of 3, now checked singly | 35.9, 44.0, 28.4 | 22.4, 24.6, 22.3 |
| A pool of 4, likewise | 18.6, 32.4, 18.8 | 16.7, 24.4, 17.1 |
| Pools of 24, 512 and 2,048, best runs | 6.3, 4.6, 3.9 | the same |
| Without IFMA, 100,000 signers, pools of 2,000, in turn | 24.9, 23.7, 23.9 | 20.6, 19.7, 20.1 |

- The last row forced that code on a processor that has IFMA. Its table of keys' points went from 65,536 places of one key to as many of eight, which is at most 103 MB.
  Two million places of one key would let anyone with free keys fill 430 MB.
- The library for IFMA cannot take a key's point, so it decompresses each key once in every pool.
- A pool of 4,096 by 512 signers costs 2.6 µs a signature against 3.7. A witness cannot wait for a player's next actions, but [a replay can](replay-speed.md).
