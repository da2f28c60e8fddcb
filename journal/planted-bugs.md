# Planted bugs

Ten thousand passing seeds mean little unless a seed can fail. `cargo xtask planted [BUG…]` plants eighteen bugs, one at a time, and
runs the simulator's seeds from 1 upwards until one fails. **All are caught**, and CI [checks that on every run](test-suite.md#planted-bugs-in-ci). For a while [two were not](#a-second-hunt).

## How

Features or `cfg`s would put the bugs into the source that ships. A patch for each would cost eighteen builds of two minutes, and
break whenever a neighbouring line moved. So [`bugs.rs`](../crates/xtask/src/bugs.rs) names a short text and its replacement for each.
All go into one copy under `target/`, each behind a switch in the environment. A text that no longer fits stops the command, by name.

A seed counts only if it passes without the bug, and not if it merely has a late tick or a slow recovery. Seeds with more
than ten witnesses are skipped.

## Results

At `91ae1f6`, except for the timeouts, which were planted anew and run alone just after. The build took seven minutes and the hunt three, on 8 shared cores. Seed numbers move when the code does.

| Bug | First seed | Seen as |
| --- | ---: | --- |
| a quorum one too small (42 of 64) | 15 | a tick that a player saw is not in the history |
| signs before the inputs are final | 14 | two hashes signed for one tick |
| signs without comparing previews | 1 | two hashes signed for one tick |
| sends an attestation before its sync | 2 | the attestation is not on the disk |
| never syncs its lanes and votes | 1 | two votes in one view |
| never syncs history | 5 | a tick that a player saw is not in the history |
| votes at once after a start, also a wipe | 1 | two votes in one view |
| votes for a tick before its boundary | 114 | a certificate before its boundary |
| timeouts never grow | 6 | actions without a fate |
| does not check a batch's signatures | 2 | a certified action that its key did not sign |
| no sequence window | 1 | a number used twice |
| actions never expire | 1 | an expired action applied |
| citizens take turns in hash-map order | 1 | a replay gives another hash |
| a client does not check scenes | 11 | a bot was shown false scenes |
| a client does not check receipts | 169 | a bot was told a fate that the history denies |
| a snapshot's entities are not checked | 53 | an honest witness served scenes that were not the certified ones |

A later one, that the old committee signs one tick too many, is caught by seed 1015: see [succession](succession.md#what-the-simulator-and-the-trials-found).

## What it found

- **The simulator's replay never checked players' signatures**, though `hollowmere replay` does. A witness that let forged actions into
  a tick passed some 480 seeds. With the check, seed 2 catches it.
- **Sending before the sync needed a check of its own.** A witness that forgets an attestation computes the same hash again, so we
  expected nothing outside to change, and did not try without. The simulator now looks at the synced bytes of the drive as each
  attestation leaves, except in seeds that corrupt disks. It fired in none of 187 seeds without a bug.
- The first hunt also missed the early vote, by our own mistake: it took "certified before its boundary" for a late tick.

## Bugs that did nothing

For a while none of 1,000 seeds caught the unchecked snapshot, nor did two workloads written for it. We had removed the comparison of a piece with its hash,
but the download compares again to see what is left to do, and so fetched the false piece anew. The planted bug now also takes the piece for done. Besides, the
`bad_snapshot` cheat now forges well-formed entities, and every 16th seed wipes a witness while others cheat so, which chance seldom lined up.

The same happened to the timeouts once they also followed the measured distance: stopping one of two ways to grow them went unnoticed. Now the bug stops both.
And once junk cost a flooder its lane's allowance, its forged batch was never looked at, so that now goes first.

Two bugs needed over a hundred seeds, so a few hundred are the least that is worth running.

## A second hunt

At `3650234`, with a new bug: a tick is shown before its record is synced. Fifteen were caught, and two were not in 1,000 seeds.

- **The early showing** changes nothing outside, since the tick comes back from the peers. The simulator now looks at the drive when a tick is shown (`80d04f2`), and seed 2 catches it.
  The first form of that check failed 10 of 299 seeds without a bug. The three that we read were restarts that showed what the killed process had written but not synced, which the real runtime syncs at its start.
- **The unchecked snapshot** looked like a gap in the seeds. Of the 63 seeds with an ambush, 27 download nothing or are too large for the hunt, and 12 meet a false answer, which is refused for another reason.
  We guessed that the bug hid because a downloaded state is no longer shown at once, but planting that too did not help.
  It was [a missing check](simulator.md#checks-that-looked-away), and seed 37 now catches it. Showing a downloaded state at once became the eighteenth bug, which seed 2 catches.

At `40e2976` all eighteen are caught.

Since the fix of [T5](bugs/T5-lost-packets.md), its waits for lost packets outlast any link that a seed draws, and none of 10,000 seeds caught `timeouts-never-grow`. That bug now takes those waits out too, and the seed 1691 catches it, as it did before.

## A lie that another check gave away

Once every update proved its citizen's record, no seed caught `client-trusts-scenes` any more. The lying gateway changed an entity to get its false scenes, so the record's proof failed first, and the planted client left in time.
That cheat now serves the true entities beside the false scenes.

## A seed that never ended

With `old-committee-signs-one-tick-too-many` planted, one of the seeds 1321 to 1324 was still checking signatures after ten minutes, and held up the hunt. It passes without that bug, which seed 1015 had long caught.
The hunt now ends a run once a lower seed has caught its bug.
