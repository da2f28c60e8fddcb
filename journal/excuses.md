# Excuses

**Decision.** The checker grants only the excuses that [docs/lab.md](../docs/lab.md#excuses) lists, and counts each in every report. An overdue recovery
or a panic fails every command. Seeds excuse late ticks only on links over 300 ms, and by 1 s for each spoiled term late in a row.
**Reason.** An outside review found 14 excuses, several of them unwritten, and one hid the first step of a fork. An excuse that is counted shows when it
grows, and one that is listed can be argued with.

## What changed

| Was | Is |
| --- | --- |
| An overdue recovery failed only a seed. | It fails `trial`, `check` and `sim`. |
| A trial never noticed a panic, since a witness survives one by starting again from its disk. `check` forgot a simulated run's panics, and `sim FILE` a stall after the last blackout. The review had missed these three. | All fail the run. A run on many machines does not gather logs, so its panics still go unseen. |
| Any panic that said `StorageFull` | Only the ordering engine's, in a run with `disk_full` |
| No attestation was looked for on disk if any disk in the run was corrupted. | Each is looked for, and a miss passes only on the corrupted disk itself. |
| A certificate could be 100 ms early. | Only on many machines. Elsewhere observers and witnesses share one clock. |
| Full disks did not count as a lost quorum. | They do. |
| Any cheat could sign a false hash or lie to a client, for 3 s after its fault. | Only the cheats that are meant to, and a false hash only for 1 s. |
| Any lateness on links over 250 ms | Over 300 ms, and seeds now draw links up to that as quick ones. |
| Any lateness, without bound, after four faulty leaders in a row, dead ones included | 1 s for each [spoiled term](../crates/lab/src/sim/spoiled.rs) from the fourth in a row, or the second for `spoil` and `usurp` |

With the stricter checks and the old draws, the 245 seeds below 300 that have at most 7 witnesses passed, and so did the 48 frozen ones. So none of the leniency that was removed there had been needed by them.

## Seeds that draw the review's cheats

We expected the protocol of 8346270 to fail many of the new seeds. Of about 900 it failed two, each by one tick of under 2.3 s: 1067 (`hoard` with full lanes) and 1465 (`mutate` on links of 290 ms).
None showed the halts of `frame` or `frame_fork`, although a story of 36 s shows each with seven witnesses. We think that there are two reasons. Half of the seeds have four witnesses, against whom both attacks do next to nothing. And
lateness is judged only beside a healthy quorum, which a third of cheats and any other fault do not leave. A lasting cheat now goes on for 10 s after all else has healed; that was not measured on the old protocol.
**Seeds that pass say little about an aimed cheat.** Use the stories in `crates/lab/tests/cheats.rs` and `hollowmere-lab leaders` for those.

## A cheat that mutates

A table of each message's fields would be stale at the next change of protocol, and borsh's schemas do not cover the engine's encoding. So [`mutate`](../crates/lab/src/cheats/mutate.rs) edits bytes, takes runs of differing
bytes from other messages of the same kind, and keeps what decodes. It needed no change when the choice of leaders was rewritten. Our first version aimed most edits at a message's first 160 bytes, and in its story never
signed two hashes for a tick, since attestations come last in a report.

## Skipped ticks

A client that is far behind now goes to the newest tick, so "every tick is the one after the last" had to give way. Any skip could have been allowed, since the fates are still checked. But then a client that lost ticks whenever its witness died would pass.
So a skip needs a cause in the 10 s before it, and each of the three causes is counted. The rule errs towards passing in one place: honest doors that were busy excuse every bot's skip, also at another witness.

## What a simulated second costs

Of a run with 64 witnesses, about 30% is Ed25519 and about 25% is BLS, by a profile. Both are called from inside the crates that ship, so a memo of checks that all simulated witnesses share would
need a way around verification there. We left it.

## An independent check

Somebody who wrote none of this read the checker at 679a4a3, and every fault test that had changed since 7101467. The excuses that are not named here were accepted as they stood.

| Excuse | Verdict |
| --- | --- |
| Spoiled terms | Narrowed. A second was also granted for a cheat's bid that lost to an honest leader, for a proposal that became final, for a cheat that was dead or paused, and for `censor`, which a quorum can follow. |
| A cheat, a full disk or a bad build is not up for a wiped witness | Needed, since the world may halt for a lost log and the lab may not consent. Narrowed: `lie_to_clients` and `bad_snapshot` vote honestly, and the allowance had stood still during the very ambush that tests a download. Now counted. |
| A restart soon after a corruption | Needed for the same reason. Narrowed: it stands still like a rollback's allowance, but is no longer than a restart's. Now counted. |
| A consent for a sound disk after any cheat | Was not listed. Narrowed to the four cheats that sign votes past their log, and counted. |
| `check` passed a trial whose witness had ended by itself | Was not listed. Now fails. |
| 60 s after the last blackout | Was not listed. Kept, since the blackout is outside the timed run. |
| A forgotten vote on a corrupted disk | Kept. The checker cannot tell whether the damage was at the log's very end, where alone it can go unnoticed. |

| Changed test | Verdict |
| --- | --- |
| The seeds' draws | Mended. Where the wiped are drawn apart, the closing deaths came 10 s after all were healthy, also if nobody was wiped; and so they did after a heavy or lasting cheat. That also ends a lasting cheat and the calm phase up to 10 s sooner in those seeds. The rest is as strict: permanent faults are as frequent as before, and the 3 s before a consent come out of the allowance. |
| Steps of the clock | As strict. Steps of up to 8 s still hit anybody. A quorum that is further ahead is not tested, and was not before. |
| The fuzz target's founded log | Mended. No witness with a lost log met the cheat any more. One does again, and may halt but not fork or panic. |
| Admission | Mended: nothing tested that an answer to another start's roll call is ignored. The rest is stricter. |
| `Patience`, and penalties on a clock that is set back | Mended: nothing tested that the back-off ends with a final view, or that penalties end. |
| The rule against censorship | As strict for the new rule, which complains where the old one refused. |
| `Serving` | **Less strict.** 21 greedy peers could draw 4.2 MB in each 600 ms, and may now draw 12.9 MB on average. That follows from equal shares of half a link, so the old limit would fail. |
| The frozen seeds | The same 48, unchanged since they were frozen. But [four fixes have no test that fails without them](simulator-bugs.md#which-frozen-seeds-still-reach-their-bugs), and 17 seeds were not checked. |
| The checker's test of forgetting, the audit's consents, the sockets' twin, the lab's wrong clock | As strict or stricter. |

## A second independent check

Somebody who wrote none of it read every test, cheat, workload and rule of the lab's judges that changed from f1e431d to cb71861, and three older changes.

| Change | Verdict |
| --- | --- |
| The lab's cap under `frame`, `frame_fork`, `hoard` and `dawdle` | **Wrongly looser, mended.** In the stories a lane had held 2,454 of the longest actions, and now all lanes together held 597. An even share holds the old quota again, unless `flood` or `stuff` comes too. |
| The lab's cap under `flood` | **Wrongly looser, mended.** With an even share of one old quota, a fifth fewer actions reached a tick than at f1e431d, in each of four seeds. The share is now a third larger, and the story counts them. We first asked for two quotas in one tick, which failed at either share: f1e431d reached that only as the backlog drained after the fault. A flooder also uses its own door, which sends at most half a link, so in a world of 64 witnesses and over about 300,000 slots it is still weaker (by arithmetic). |
| The checker's excuse for a skip in an overload | **Wrongly looser, mended.** A cheat's own "busy" excused every bot. The other causes of a skip follow from the design. |
| The clients' tests of failover | **Wrongly looser, mended.** Their town had begun to let any skip pass, also when a witness died or lied. |
| A stream that catches up over its address's rate; a greedy follower | **Wrongly looser, mended.** The first ran at ten times its rate. The second had lost its bound on requests in progress. |
| `usurpers_cost_only_time_and_only_while_they_last` | **Wrongly looser, mended.** It passed any late tick, and needs no more than the usual excuse. |
| The throttle's test, replaced by `lab/tests/work.rs` | Mended: the step is to three times the cap, as it was to three times the capacity. The rest is stricter. Only a stuffer's own door may say "busy". |
| A tick that loses its quorum within the second that a spoiled term excuses; a restart just after signing unlogged votes | Looser, and right: the judge had asked for what no witness can give. Neither excuses a run without such a cheat, and both are counted. |
| The story and the seeds of `stuff` | Looser by design: its actions are dearer, but the cap of a small world is 256 units for each witness. `work.rs` plays it against the full cap, scaled. |
| Full lanes of 4 MB, not 6; a hoarder's settling, 200 ms later; overdue ticks; joins and their copies; a damaged action's refusal; a full door's delay; scenes that fade; an action's life of 20 ticks; the first link that is kept | Looser by design. Tests that need the old life, or every tick, ask for it. |
| Seeds at the peak | Stricter in load. Those seeds, under one in fifty and none of them frozen, lose their hostile bots and churn. |
| `Serving` | As strict as at 7101467: under 4.2 MB in each 600 ms. `cuts/backlog.rs` shows that this is too little from 22 witnesses on, in a test that fails and is ignored. |
| Whom `Wants` asks, at 453cc15 | As strict. No unit test covers that commit's shorter wait after a restart. |
| The audit's `typed`, which first demanded that `unknown_parameter` is not final | As strict: it now demands the opposite, and the same request can never succeed. |
| Claimants of a tick, snapshots, history, fuzz targets, `mutate`, the town's count of waiting actions, the judge of players' recovery | As strict or stricter. |
| The 50 frozen seeds, and the 18 workloads that were given to us | The files are unchanged. We found no commit that undid another. |
