# One judge of the folders

**Decision.** Every source of evidence about a restart is read into one value, and one pure function, `Evidence::judge`, turns that into a verdict for voting, reopening, archiving and `status`.
A waiver of a certified tick names that tick. A run of the driver uses only the folders that it began on, and a node notes its mount points beside its key.
**Reason.** Two judges saw different parts of seven kinds of note, and each fix added a note. The tick beside the key reached only one of them, so old copies forked a reopening.
The archive went by its path, so 4,000 saved ticks ended beneath a mount point. The simulator had neither tags nor mounts, and could find neither bug.

## What there is now

| Before | Now |
| --- | --- |
| `Known`, `Tags::presence`, `Facts::check_base` and the start of signing each weighed some evidence | `judge.rs`. `Known` only keeps certificates. |
| Three notes of followed ticks, in three formats, rewritten at each tick, and a queue of segments that waited for them | One stamp in each of two folders, written once: where that folder ended when a lost witness began to write to it |
| An archive could be swapped under a run, which then told archives apart by their tags and their ticks | The run ends, and the next one judges the new folder like any other |
| Mounts were guessed from device numbers, and forgotten at a restart | `.last-run.mounts` |
| Any waiver covered the tick beside the key | Only `--waive TICK` does |
| That tick was noted once a second, once the witness had rejoined | It is noted as each tick is saved, from the first attestation of a run |

The stamp follows from one rule: *a lost witness adds no evidence and destroys none.* It needs no upper end, since it is removed when the world moves on with the witness.

## Options

None of the losers was built. They were judged by reading, against the existing tests.

| Option | Why not |
| --- | --- |
| One ledger beside the key, with the newest *certificate* and the ids of three folders | Every member must sign a reopening, so one member's tick already binds all. A certificate would spread through notices, and then could not be waived. The two files that exist say the same, and need no migration. |
| Put the followed ticks into that ledger too | A key folder may be read-only, or go back with the log. A note in a folder speaks only of that folder, and goes back only with it. |
| A list in each folder of the logs that have written there | A log that has rejoined must tell against its predecessor too, so only "this log has signed nothing" matters. That is the stamp. |
| A new tag at each start, to recognise old copies without ticks | Every restore of a backup would then hold up vouches, and need `give-up-folders`. |
| Never change the tag | A mount point that was once used would pass for the disk. |
| Never adopt an archive without a command | A witness whose archive was deleted would fill its log's disk unattended. |
| Open each folder by handle | The storage libraries take paths. A check before each call to the archive costs one `stat` and one hop between threads. |
| Start the program afresh for another archive, as for another log | That waits until the log's disk takes writes, and an archive that was away is what fills that disk. |
| Sync the tick beside the key before each attestation | It would close the last gap, and put a second disk on the path of every tick. |

## Tests

- `judge/tests.rs` goes through all 900 ways in which the four folders can be true, empty, old, once used or unreadable, or the state and the archive followed.
- The simulator's `misplace` puts those behind any path, at a start or during a run. Its operators give up every folder, approve every risk and give false words, but name no tick. The simulator tells the witness which disks are bare, so the reading of real mounts is tested only on real processes, in `tests/disks/mounts.rs`.

Both bugs were planted by hand, one at a time:

| Planted | The story in `lab/tests/wrong_folders.rs` | Seeds |
| --- | --- | --- |
| The ceremony ignores the tick beside the key | "tick 26 has two certificates" | None of the first draws found it, in 16 seeds and in an unfinished run of 100. Some signer nearly always kept a folder with late ticks. So every fourth seed now spares no signer, and two of the three such seeds that were tried fork. |
| Nothing guards the archive | "tick 15 of 135 is on no disk" | None of 16, and then 11 of about 60, from 2000000001007 on |

Without planted bugs, two of the first 720 seeds failed in the checker itself. It looked for a shown tick in an archive that it had taken away in the same moment, and now looks there too.

## Going back to 6df7ebea

That release accepts folders of format 2, which this build at first wrote too. We ran its program on folders that this build had used.
After an ordinary run, and after `give-up-folders`, all four witnesses resumed and replayed. But it cannot read the new stamp of a lost witness. When that witness's true log returned, 6df7ebea took it for an old one, and a halt that either build alone ends at once went on.
Nothing was lost or forked. The folders now have format 3, so that it refuses them. The cost is that no witness can go back without empty folders for its log and state.

## What is left

- The note beside the key can lack the last tick. If no member of an uncounted reopening has that tick in any form, it is certified anew. [A second note](bugs/attested-tick-forgotten-at-a-reboot.md) now covers a halt.
- A witness started on an old copy of its log beneath a bare mount point, and a short absence escaped the checks. [Folders are now held open](held-folders.md).
- Nothing is known of the mounts before a node's first start on this build. We thought that an archive beneath a bare mount point would then stay empty. An independent test showed segments there.
- The same test found [two more ways past the note of mounts](bugs/mounts-that-the-note-misses.md), and no fork.
- The first seeds found [a halt](bugs/members-stranded-by-their-disks.md), which is no fork and no loss.

## Given-up folders that passed later

A folder that replaces one that was given up takes the key's tag, since the true disk may still return in the same halt. It was meant to get a new tag once the world moved on, and never did: by then all tags agreed. Remembering the doubt in memory would not outlast a restart. The folder now notes the tag that it borrowed, and a borrowed tag is replaced when the world moves on. Nothing needs removing afterwards, since the note names a tag that is no longer in use.
