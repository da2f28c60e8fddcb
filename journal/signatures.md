# Signatures, certificates and hashes

**Problem.** Every witness checks 18,000 signatures a tick, and every player checks one certificate a tick, perhaps on a phone. All must
agree on which signatures are valid, or a crafted one splits the vote.

The figures are from a study made before this code, whose programs are not in this repository: one core of a shared Xeon with AVX-512 IFMA, the best of three
medians. Other work on that machine added up to 90% in some runs.

## Actions: which Ed25519

| µs a signature | Alone | In a batch of 512 | ZIP-215's 196 cases |
| --- | --- | --- | --- |
| **commonware-cryptography-curve25519** | 22 | 5.9 | all agree |
| the same without IFMA | 47 | 23 | all agree |
| commonware-cryptography | 47 | 19; 14 with the key's point at hand | all agree |
| ed25519-zebra | 47 | 18 | all agree |
| ed25519-dalek | 47 | 19 | **alone and in a batch differ on 54** |
| solana-ed25519 | 37 | 17 | rejects all |
| aws-lc-rs | 40 | no batches | accepts 8 |

A door checks one action and a witness a batch, so the two verdicts must be the same. That rules out the usual library. The chosen one is marked alpha,
so it is pinned, only `protocol::keys` calls it, and a test holds it against ed25519-zebra. The price of ZIP-215 is that anybody can sign for a key of
small order, so those are [refused as citizens' keys](exactly-once.md#keys-that-come-and-go).

## Certificates: one BLS aggregate

| 43 of 64 | Bytes of signature | Sign, ms | Add the shares, ms | Verify, ms | In Node, ms |
| --- | --- | --- | --- | --- | --- |
| A list of Ed25519 signatures; not built | 2,752 | | | | |
| BLS with signatures in G2 | 96 | 0.41 | 1.51 | 1.24 | 34 |
| **BLS with signatures in G1** | 48 | 0.18 | 0.74 | 1.11 | 34 |

By arithmetic the list is 37 kbit/s to each player, more than the median player now gets in all. A threshold signature would need a key ceremony
among strangers, and would not say who signed. What the aggregate costs is a proof of possession on [each card](founding.md), and a browser's
[2 s to check 64 of them](browser.md#checking).

## Hashes

For 64 bytes BLAKE3 took 64 ns and SHA-256 108, and for 4 KB 1,140 against 2,860. In JavaScript BLAKE3 was four times as quick. SHA-256 won only on small
inputs, sixteen at a time with AVX-512. Kinds of node are kept apart by BLAKE3's key, since a prefix byte would make two blocks of one.

## A wrong guess

The study found a cache of keys' points not worth having. That is true only with IFMA. On a processor without it `box-peak` collapsed, and batches now go to
the third row there: see [half-a-core.md](half-a-core.md#a-processor-without-ifma).
