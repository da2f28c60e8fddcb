# Witnesses that cheat

**Problem.** The promises must hold while 21 of 64 witnesses use their real keys against them. The cheats have to run in trials and in the
simulator alike, must never be in the program that ships, and are worthless if they are so crude that peers just ignore them.

## Options

| | |
| --- | --- |
| Switches inside the witness | Can do anything, but would ship |
| A hostile witness written apart | A second implementation of ordering, to be kept in step. It cannot turn honest again when its fault ends |
| **The honest witness, with its ears, mouth and port wrapped** | Built (`lab::cheats`). It stays plausible for free |

Where it could be, a cheat is made of what the honest witness is *given*, so that its own engine stays in step with what its peers hear. A censor is deaf to
half of the lanes while an accomplice leads, so it proposes and votes for cuts without them in good faith. A rusher's clock is 550 ms ahead.
Only equivocation, withholding and false hashes rewrite what is sent. Cheats collude without talking: each derives the same halves, the same
rival cut and the same false hash. A workload without cheats has no wrapper at all, so benchmarks do not pay for it.

Each cheat logs what it did. `crates/lab/tests/cheats.rs` insists on that and on an effect that others can see: a replaced leader, two
signatures in the tap, evidence on a disk, a lie that a client caught.

**Twins** are two honest copies on one key; odd seeds use them in place of `equivocate`. The first design started the copy when the fault began.
In the test it never signed anything twice: a witness that has just started must be vouched for before it votes, and its side was too small. That is
right, and tests nothing. Now twins are born together, and one only listens until they are parted.

## Results

The machine was shared throughout.

| Run | Result |
| --- | --- |
| Each cheat alone, all at once, and twins across a split; 2 of 7, simulated | every promise, no late tick |
| Seeds 20001 to 20899, up to 16 witnesses, at cf8ec7b | 866 passed, 3 failed: see below |
| The eight in turn as in `box-cheats`, but 2 of 7, 200 bots and hostile players; simulated | wait p99 2.2 s. **One late tick**, 2,525 ms, under `equivocate` |
| The same as real processes, while the load on 32 cores rose to 400 | wait p99 5.0 s, and every promise but the 2 s: **71 late ticks**. One is the same tick as above, at 2,513 ms, where both cheats led in turn. The rest began at 87 s, and may be the machine's: ticks took 690 ms before any cheat |
| `box-cheats` with 100 bots, 21 of 64, simulated | stopped for time during the last cheat, so never judged. Until then no witness had reported a lost quorum |

**`box-cheats` itself failed its only run**, at 78a7014: 188 late ticks, and 140 charges against honest witnesses. Nothing forked, was lost or applied twice.
The machine was busy: the 64 witnesses got 11 to 17 cores between them, and ticks were late at 49 s already, with no cheat in force.
The charges that the report lists are false scenes from 4 s after `lie_to_clients` ended. The bots read their frames up to 29 s late (22 s at the 99th
percentile), so those were probably sent during the fault, but that is not proved. The long run of late ticks begins with `wrong_hash`, which makes each witness
check up to 21 shares one by one: by arithmetic, 2.5 more cores in all. It needs a quiet machine before it says anything about the code.

On a quiet machine it was the flood, and not `wrong_hash`: see [floods.md](floods.md). `box-cheats` now meets its limits.

## What they found

- **Two equivocating leaders in a row break the 2 s** (seed 20256: 2,317 ms). A dead leader costs a hop, but one whose two cuts both miss the quorum
  costs the whole timeout for notarizing. The guess had been that it takes four bad leaders in a row.
- **Cheats can unseat an honest leader.** With 21 of 64 it happened once under `equivocate` and once under `withhold`. The cause was not traced; fetching
  the forked or withheld batches within the timeout is the suspect.
- **The checker blamed an honest witness** (seed 20248). It had lied while told to, and a stalled reader read the lie four seconds later. A lie
  is now dated from that reader's stall (008db73). The first guess was wrong: that the cheat kept its lie on show in a halted world. It could, so that was mended too.
- Seed 20116 has no cheat: after a pause of 88 s, one of four needed 12.5 s to sign again, against an allowance of 10 s.

## What they do not do

The flood fills a link only where the workload caps it. Otherwise it is 160 KB/s of junk to each peer, beside bad signatures, costly requests and a
full lane. A liar shows all its clients the same lie. And no cheat times its messages against the timeouts, or attacks the roll call.
