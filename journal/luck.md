# No tick is certified by trying again

**Decision.** A witness's first result for a tick is its vote. Executing the tick again is an inquiry into that result, and never a second vote.
One odd result is forgiven as a flipped bit, if another then comes 16 times in a row. With two odd results the witness stops, and names the tick, the action and the field.
**Reason.** Retrying a split vote turned rules that toss a coin into a history that did not replay, and told the operators that all was well.
A witness cannot see why two results differ. It can see that a bit flips once, and that bad rules keep on differing.
**What remains.** A quorum can still agree at its first try. That is found afterwards if anybody dissented, and `replay` gets past the tick. So [no new world has such rules](bugs/new-worlds-on-native-rules.md).

## The problem

A game took the first item of a hash set of two. On four witnesses, ten such actions were all certified: a witness executed a split tick again every 2 s, and previewed
whatever came out, until three agreed. The fourth repaired itself. All 25 replays of that world failed. The retry was there for a good reason, since with 43 witnesses up, one flipped bit splits the vote.

## Options

The figures are calculated, for a tick with two results, of which one has the chance p.

| Option | A coin toss | A flipped bit in a bare quorum | Why not |
| --- | --- | --- | --- |
| Execute again and preview the result (93ed34e) | certified after 1.6 tries with 4 witnesses, and 123 with 64 | heals | the bug |
| Never execute again | halts, until a restart tosses again | halts | needs an operator, and names nothing |
| Stop at the second result | halts | halts | needs an operator |
| Best of three | a quarter of the witnesses change sides, and a restart tosses again | heals | a second vote in disguise |
| Sync every first result before its preview | halts, until a disk is wiped | halts | one more sync in every tick |
| **One odd result, and 16 equal ones in a row** | a witness changes sides in 1 of 65,536 splits, and otherwise stops | heals | built |

Sixteen executions take 1.6 s where one takes 100 ms, as at the peak. Each further one would halve a coin's chance, and delay the end of a long halt by 100 ms.

## The rule

[`stability/`](../crates/witness/src/replica/stability/mod.rs) lists the six occasions for an inquiry. Three needed thought.

**Restarts.** A restart forgets the first result, so it is a second try. Two defences are needed.

- Only the tick after the newest certified one can be stuck. So after a start or download, that one tick is previewed only after a whole inquiry, if it has actions and is a minute late. This needs nothing from the disk, and so holds after a wipe, a restore or the deletion of a report.
- Some rules are steady within a process and differ in the next, such as those that walk a `static` hash map. No inquiry sees that. So once a split has lasted 3 s, the witness writes its result and the hash of its program to `split-vote.json`. If the same program later gets another result, it stops. A fixed build has another hash, and is free.
  A bit that stays flipped in memory looks just the same, and a restart must go on curing it. So the witness first hashes its state anew, and writes no note if that is damaged.

**Dissent.** A witness that hears of another result for a certified tick executes that tick 8 more times: a review. A preview costs its sender nothing, so each seat can cause one review in 1,000 ticks,
and a review rests four times as long as it works. So 21 cheats add at most 17% to the executions, and never take more than a fifth of the time. One budget for all seats would have let them use up an honest dissent's turn.

**Stopping.** The witness previews nothing more, but goes on ordering, executing and keeping history. Once the world stands still, it writes a checkpoint: a fixed build may be unable to compute a lucky tick, and must find a later state.
`unstable-TICK.json` keeps the same program stopped after a restart.

## What it guarantees, and what not

| p | Agreed at the first try: 4 witnesses | 64 | Nobody dissents: 4 | 64 | A witness changes over to that result, at most |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 62% | 0.8% | 12% | 10^-19 | 0.0015% |
| 0.67 | 71% | 55% | 21% | 10^-11 | 0.16% |
| 0.9 | 95% | 100% | 66% | 0.1% | 19% |
| 0.99 | 99.9% | 100% | 96% | 53% | 85% |

- The last column is p^16, once for each tick. After a restart with its files it is 0. Without them it is at most twice that once the halt is a minute old, and before then such a restart is a second try. A unit test sums all sequences of results to check these bounds.
- So **rules that rarely differ are taken for flipped bits**, and no rule that heals a flipped bit can avoid it. What gets certified that way is the usual result, which a replay reproduces at once. The witness still logs an error, and counts a divergence if its first result was the odd one.
- **Agreement at the first try cannot be prevented** without executing every tick many times. After a dissent on a coin toss, each of the others stops with a chance of 99.6%, and the dissenter with 99.99%. A few more ticks are certified meanwhile.
  `dev` executes twice, which brings the tosses that nobody notices from 12% down to about 1%.
- Cheats who still have their turn can cut a review short, by dissenting from the next tick. The honest dissenter's own inquiry and alert do not depend on them. A dissent that comes more than two ticks after the certificate causes no review.
- Rules that differ only between processes get a second try from a restart before the note is written, from a note that is lost or torn, or from a new build that fixes nothing. If a quorum agrees on them at once, a review finds nothing, and the dissenters report a divergence. The same goes for rules that differ between machines.
- Such a tick may never replay. `replay` tries 1,000 times within one process, or 64 if all results are equal.

## Wrong guesses

- **Doubt first held back the signature, and not the preview.** That looked like the safer place. But a witness's peers sign on the strength of its preview. Had it then refused to sign, more than a third could have been left with signatures of a hash that no fixed build gives, and the world would have been dead for good.
  Now doubt holds back the preview, and a stopped witness still signs the ticks that it had previewed, except for an uncertified one that it found unstable. This was caught by reading, before any run.
  It can still happen if that tick's quorum is completed at that very moment, or by cheats. The fixed build must then give the signed result for that tick.
- **The inquiry after a start seemed to be enough**, and needed no file and no name for a build. It misses the `static` hash map.
- **The inquiry after a start seemed cheap enough for every halt.** Two of the simulator's regressions failed: in `two-gateways-replay-a-halt`, ticks were on time again after 10 s in place of 4.1 s. Now the files alone guard a halt's first minute.
- **A report that could not be read was passed over.** One failed read then [freed the build that it had stopped](bugs/faultcheck-unreadable-report.md).
- **The entity that differs seemed to name the action.** It need not be the actor's. The report now plays the tick action by action, applies each 24 times, and names the first whose writes vary.
  For rules that differ only between processes, it names the first action whose outcome differs, or else the first that wrote a differing entity, which may be innocent, [as the report says](bugs/innocent-action-named.md).

## Tests

`witness/src/replica/tests/luck.rs` has a story for each occasion, and `hollowmere/tests/unstable_replay.rs` for the replay. `examples/beacons/tests/unstable.rs` runs real hash sets on four processes, through restarts and on to a fixed build.
The costs above were not measured at full size.
