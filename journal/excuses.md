# Excuses

**Decision.** The checker grants only the excuses that [docs/internals/lab.md](../docs/internals/lab.md#excuses) lists, and counts each in every report. An overdue recovery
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

## Against the brief

An independent reader held each excuse against the brief's own words. None was removed. "Row" means one of [the known issues](../docs/known-issues.md) at that reading. Those that do not follow and had none have got one since.

| Excuse | Verdict | Reason |
| --- | --- | --- |
| `slow_without_healthy_quorum` | Follows in part; no row | The brief asks for 2 s only with a healthy quorum, but the allowances, which count a witness as unhealthy for 10 s or more after its fault has ended, are the project's own. |
| `slow_while_a_lost_log_waits` | Follows in part; no row | A witness that may not vote yet is fairly called unhealthy, but here the design decides for how long, beyond the stated allowance. |
| `tick_not_timed` | Does not follow; no row | The brief says "each tick", so this is a gap in measuring, with no known bug behind it. |
| `early_within_clock_error` | Follows | The brief sets no earliest time for a certificate, and 100 ms is within 2 s of the boundary. |
| `early_by_a_quorums_clocks` | Follows in part; row T9 | A certificate over 2 s early passes only if wrong clocks make a quorum unhealthy, and T9 lists the standstill afterwards, but not the early ticks. |
| `certified_as_quorum_was_lost` | Follows in part; no row | Signatures under way cannot be recalled, but the 500 ms for ticks that fall due after a split has begun are the lab's own margin. |
| `certified_across_a_leaky_split` | Follows | A split that votes can cross is not the brief's partition, though the checker does not test that a quorum's votes could cross it. |
| `forgotten_vote` | Follows | The promise is about certified state hashes, not ordering votes, and two certificates for one tick still fail the run. |
| `attested_beyond_a_reopening` | Follows | A tick is saved only with a certificate, and no quorum shared this signature. |
| `halted_without_a_safe_reopening` | Follows only for the halt; rows "last copies" and "uncounted reopenings" | Progress may halt, but a saved tick "never disappears" and every action gets a fate, and no row names the actions left without one. |
| `lost_log_after_cheating` | Follows | The brief promises nothing about a cheat's own log. |
| `signed_just_after_cheating` | Follows | The witness is still a cheat for that second, and a false certificate still fails the run. |
| `lie_seen_after_cheating` | Follows | The client refuses the lie, so it still sees only certified states. |
| `recovery_postponed`, `recovery_while_a_lost_log_waits` | Follows | The brief sets no time for catching up. |
| `recovery_not_judged` | Follows in part; no row | The brief sets no time, but does require catching up, and a run that ends too soon passes a witness that never would. |
| `hostile_action_without_fate` | Does not follow; no row | The brief says "each submitted action", and nothing here checks that a hostile one which did not apply is reported as rejected. |
| `skip_after_a_halt`, `skip_after_its_own_stall` | Follows | The brief asks for increasing tick order, not for every tick. |
| `skip_after_an_overload` | Follows | The order still increases, and the rows "players after a rush" and "starved gateways" list such skips all the same. |
| `view_not_replayed` | Follows | The client has verified the view against a certified hash, and that hash is compared with the replay. |
| `not_synced_on_a_corrupted_disk` | Follows | The brief promises that a saved tick lasts, not that each disk keeps it. |
| `tick_on_one_disk_only` | Follows | The tick has not disappeared, and the row "last copies" lists what one more loss would do. |
| `late_on_slow_links` | Does not follow; no row | The brief plans for round trips of 200 ms but puts no such limit on its 2 s, and above 300 ms this excuses any delay from any cause, which `limits.md` lists only as a limit. |
| `late_for_spoiled_terms` | Does not follow; row T7 | A healthy quorum is connected and the tick takes over 2 s. |
| `may_fork` (a setting that is neither in the table of excuses nor counted) | Does not follow; rows "unseen restores" and "uncounted reopenings" | The brief allows no fork, and these seeds pass every broken promise, failing only on a panic or on a key that signs against a certificate that it holds. |

Two of those have been mended since. A bot follows each hostile action that bears its name in the receipts of its own stream. Asking `/v1/fate` for each would have added a hundred ticks' proofs an action to every workload, and the simulator has no HTTP.
And `may_fork` passes only a fork that an operator risked, and counts it as `forked_on_the_operators_word`.
