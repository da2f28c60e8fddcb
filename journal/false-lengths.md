# What a false length may cost

**Decision.** Every borsh value is decoded within a memory budget that follows from the size of its input: 64 bytes for each byte
in `protocol::decode`, and 2 in the rules. Types derive only `BorshDeserializeBounded`, so a plain, unbounded decode of one does not
compile. The reason is that borsh's plain decoder zeroes up to 1 MiB for any byte string on the sender's word, and we had
assumed that it did not.

**Problem.** An outside review found that the five-byte verb `03 00 00 10 00`, a `say` of 1 MiB with no text, made every witness
zero 1 MiB each time that it decoded the verb. The comment on `protocol::decode` claimed that it allocated in proportion to its input.
`witness/tests/false_lengths.rs` counts allocated bytes, and showed the same cost in 14 of 16 decoders, peers' messages among them.

| Option | Verdict |
| --- | --- |
| Check the lengths in `Verb::decode` by hand | Fixes one decoder of 14. |
| A reader that refuses false lengths | Borsh allocates before it asks the reader, which cannot tell a length from another `u32`. |
| `deserialize_with` on each byte string | Exact, but nothing notices a field that was forgotten, and lists of byte strings need wrappers. |
| Borsh's budgeted decoder | Built. The feature is marked unstable, so the version is pinned. |

| | Before | After |
| --- | --- | --- |
| A tick of 18,000 such verbs under unknown keys: bytes allocated for each action | 2,097,623 | 419 |
| The same tick's time, on one thread of a busy machine, in one run | 1,108 ms | 6 ms |
| The most that one input of up to 408 bytes made a decoder allocate | 1,052,628 bytes | 6,476 bytes |

A budget is charged by `size_of`, which differs between machines, so it must never decide whether a true value is accepted. No
value of the rules takes twice its encoding, and the sparsest message, a list of absent pages, takes 32 times its own. The price
of one factor for all messages is that a false length of up to 64 times the input is still allocated before the decode fails.
