# What older fixes left

Many entries in [bugs/](bugs) end with a cost, or with a case that the fix leaves out. Most were only read in the code.
This is the state of those that concern halts, late ticks and abuse, and have no entry of their own. [Suspected wrong answers](suspected-wrong-answers.md) have their own list.

## Tried

The simulated worlds had round trips of 200 ms. Each was run once.

| Residue | Trial | Result |
| --- | --- | --- |
| Clocks that were behind are held there | Four clocks 20 s behind, and three set right | [Shown, and no rule avoids it](bugs/T9-clocks-ahead.md) |
| Slow syncs make ticks late | Every sync of all four takes 50, 150, 300 or 700 ms, for 45 s | [Shown](bugs/slow-disks-and-far-links.md). The slowest tick took 0.7, 2.9, 7.8 and 17 s, and ticks were on time 0.6 s after the fault. Five syncs lie on a tick's path, and each guards a vote. `doctor` complains above 20 ms |
| A cap far above the default lets leaders [starve voters](bugs/T6-starved-voters.md) again | A third of 13 and of 18, at 800,000 and 500,000 units | No late tick: the slowest took 1.6 s. Players waited up to 3.5 s |
| Owners that withhold beside a busy lane, and a lost packet, end an honest term | 4 of 13, 900 actions a second, at 0.3% and 2% loss | No tick over 0.7 s: `withholders_beside_a_busy_lane_and_lost_packets_make_no_tick_late` |
| If every checkpoint has rotted, nobody serves a snapshot | On processes | Not so while one of them runs: `witnesses_whose_checkpoints_have_all_rotted_still_give_a_wiped_one_their_state` |
| Cheats who claim a tick slow its fetch from its only holder | 21 of 63 peers, in 63 fetches | Not so with one holder. [Shown with twelve](bugs/N15-lost-request-keeps-the-only-holder-out.md) |
| A cheat that names a state slows a download from one slow source | Eight delays | At one, the download never ended. [Fixed](bugs/N55-slow-download-after-a-storm.md) |
| While eight reads of an archive hang, it gives no tick | One and two hung segments | Shown. [Fixed for one](bugs/H10-hung-archive.md) |
| The note that bars a start after a bug is not synced | Read | It is, and so is its folder |

These were tried in unit tests, which count terms, bytes and work.

| Residue | Result |
| --- | --- |
| In a halt, cheats can leave 1.5 GB of wasted batches, and then fail honest terms until the 17th | Shown, and open: [N34](bugs/N34-logs-fill-in-a-halt.md) |
| In a far world whose near cheats skip pings, the world moves once in 32 terms | Shown, and open: [T2](bugs/T2-long-terms.md). That term [now carries actions](bugs/long-terms-carried-no-actions.md) |
| Cheats can hold the ordering thread for 0.15 s in each round | Shown, and [fixed](bugs/long-reports-held-the-thread.md). Requests for unknown cuts [had their bound and its test](bugs/N32-unknown-cuts-were-free.md) already |
| 32,000 citizens with 16 keys each hold the cap at 30% | Shown with 34,000, and open: [H14](bugs/H14-costs-beyond-their-bounds.md) |

## Waits that guard data

Each of these waits for a disk or an operator, since the way on could lose a last copy or fork the world.

| Wait | Entry |
| --- | --- |
| In a halt, a node whose state cannot be read stays `opening` | [N23](bugs/N23-unreadable-state-overwritten.md) |
| A history file of which nothing is known claims every tick | [unreadable file](bugs/faultcheck-unreadable-file-claims-all.md) |
| A label that cannot be read keeps its witness out | [unreadable label](bugs/faultcheck-unreadable-label.md) |
| A destroyed record halts the world while a witness that may have it is silent | [errors and absence](errors-and-absence.md) |
| A member that restarts within a reopening costs a round | [reopening](reopening.md) |
| A tick that is certified as it is found unstable needs a build that gives its result | [luck](luck.md) |

## Not tried

No run of this build has shown these, no fix was attempted, and none has a failing test.

| Residue | Entry |
| --- | --- |
| Coding chapters made ticks late on shared cores, before seats took turns. The turns were not timed | [shared history](shared-history.md) |
