# Shared history

**Decision.** Old chapters are Reed-Solomon coded, so that any quarter of the seats restore them, and each seat keeps one fragment.
One rule decides every deletion: no pledge may name the copy, and the pledges in a certified state must outlast 21 cheats and 14 more seats.
**Reason.** At 139 TB a year no volunteer would take a seat. With one rule there is one safety argument, which a model checker can test on the shipped function.
[docs/reference/shared-history.md](../docs/reference/shared-history.md) is the manual.

## The problem

Every witness kept 147 bytes for each action: 380 GB a day at 30,000 actions a second. Signatures are 64 of those bytes, so [packing](packing.md) cannot gain much over two times.

## Options

| How to store it, with 64 seats | A seat's year at peak | Seats that may be lost beside 21 cheats |
| --- | ---: | ---: |
| whole and packed | 80 TB | 42 |
| four copies, by lot | 5 TB | none: the cheats alone hold all copies of about 50 chapters a year |
| any 22 fragments, 43 pledges | 3.7 TB | 0 |
| **any 16 fragments, 51 pledges of one or 43 of two** | **5.1 TB** | **14** |

These are calculated. A prototype coded 16 of 128 at 458 MB/s with `reed-solomon-simd`, and `commonware-coding` was as fast. We took the first, which promises the same parity in every version.

| Question | Chosen | Lost, and why |
| --- | --- | --- |
| When may a copy go? | One rule for whole chapters, second fragments and old codes: withdraw it, then delete it on a state that leaves the slack | A threshold for each kind. When the number of seats goes up and down, two seats can each drop the code that the other relies on |
| How old must a chapter be? | Three days in ticks, and a pace on the monotonic clock | Three days of the process's own running time. A witness that restarts every other day would never delete |
| How does a world choose? | A vote in the state. Founders' witnesses cast it in the first ticks | A field in the founding record, which released clients would refuse |
| What does a block's proof lead to? | A root for each pack, through a root for each stripe | Stripe roots in the manifest: 480 KB for a chapter at peak. One flat tree: a peer that rebuilds a block could not prove it |
| Who is asked for blocks? | Anybody, for any fragment that it has | The pledged holder. That needs a state, and finds no leaver |
| A change in the number of seats | Recode with every fourth seat | One code of 1,024 fragments, which hashes 64 to 256 times the data, and still needs a new one when the world shrinks |

## What attacks on the rules found

Two reviews, both by models, read the rules before any world had deleted anything. All of this was wrong in the first draft:

- A pledge with any higher sequence number counted, so a held-back one could undo a withdrawal. It is a compare-and-swap now, with a nonce for each start.
- The listing that cleared an error ran just before the evidence was gathered, so the rule against errors almost never applied.
- A seat whose ticks gave another manifest than the majority's repaired from the majority, and then deleted the only right copy.
- Taking over the others' progress bypassed the pace. A full archive that started once without its setting would have deleted years in one round.
- A note copied in from a cheat's archive made an honest seat the 22nd to claim that all history was deleted.
- Stopping took a quorum, so 21 cheats and one dead seat could keep deletion going.
- Nothing read a chapter back from the peers before its whole copy went.

One finding is [still open](bugs/sharing-stops-at-a-destroyed-tick.md). The first run with processes found another bug: requests for fragments began like the question for a peer's newest tick.

## The model

It has three honest seats, one or two cheats and a slack of one. Its three worlds have 17,489, 159,380 and 51,480 states: stale pledges with halts and hand-overs, delayed pledges with restarts, and two codes with a changing committee.
No world combines all of these. It finds each of seven planted mistakes. The arithmetic for 64 seats is tested apart, for every mix of single and double holders.

## What coding costs

`measure FOLDER 97 45000 1` of ceaecdf8, which also has a cheaper packer, in turn on one core of a busy virtual machine, in ns an action with 64 seats:

| | Verifying and packing a chapter again | Coding it |
| --- | --- | --- |
| At first | 1,027, 939, 935 | 837, 638, 745 |
| With the new encoder | 1,166, 768, 810 | 356, 277, 277 |

The encoder alone, by `measure FOLDER 48 18000 1` in turn with 6df7ebea's on a machine with a load average of several hundred, took 439, 416 and 428 ns an action, against 1,539, 1,550 and 1,527.

In a profile, about half of the coding was restoring every stripe from parity as a test, and a sixth was copying the pack byte by byte. The test guards against a bug that all seats share, and the code is linear, so the first stripe of each pack is enough.
All seats must test the same stripe: if each took another, only four would fail, and the rest could still delete. A fault of one machine gives a root that nobody else counts.

Most of the first column is rebuilding each tick's receipts, and its gain is within the noise. Trusting the checksum would save about 0.6 µs. But a bit that flipped before the checksum was made would then give a false manifest, which needs an operator, where now the tick is fetched again.

## Trials

`audit/run sharing`, with 16 witnesses and 1,300 bots on three cores of a busy machine: 1,000 actions a second, modelled round trips of 20 ms, chapters of 50 ticks, and the upper crates at opt-level 1. All three runs came before the change below.

| Also on those cores | Wait p99, before and after half the seats lose their fragments | |
| --- | --- | --- |
| 16 other witnesses | 128 late ticks | The script failed before it destroyed anything |
| nothing | 2.6 s | Too short: no segment had gone yet, so nothing was destroyed |
| a compiler, at the lowest priority | 3.7 s and 6.4 s | A seat kept 1/7.3 of the plain bytes. Both decoders gave every tick from the other half, and old receipts took 148 to 384 ms. Repair had not ended after about 35 s, perhaps because it too runs at the lowest priority |

**Two wrong guesses.** We thought that coding was too cheap to matter, but every long wait of the second run came just after a chapter's end, when all seats coded at once. They now take turns.
Thinking that through showed that a pledge of a manifest which others lack counts for no chapter at all there, so a chapter is now pledged only when it is a day and a half old. Neither change has been timed, and no world of 64 processes has shared its history yet.
