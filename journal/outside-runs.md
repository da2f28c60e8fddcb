# Runs of the outside check

The newest reports, and those that a document cites, are in `audit/users/reports/`. Commit `85da0921` has all earlier ones.
Each report is named by its time, plot and seed, and gives the program and a verdict for each promise that the run tried.

## With lost packets: d66bea8a and after, 2027-01-08

These runs led up to ceaecdf8, which has their reports and an entry for each fault that they found. "Now" means that commit.

No plot showed a fork, a false fate, a stale answer or a lost tick. Two faults of the product were found: a state that was set aside in a halt, now fixed, and an exit on a flapping disk.

All seeds are new. Each plot lost 1% of the datagrams between nodes and of the users' TCP packets, had round trips of 100 ms between nodes, and 100 actions a second beside the users'. `lost_fragments` 837148 and `sharing_ends` had 20 ms and 50 actions.
Most runs shared three cores, so their times say little. *Vouches* means that P26, P76 and P77 broke only by a wait that the documents predict.

| Plot | Seed | Commit | Result |
| --- | --- | --- | --- |
| `calm`, `named_entities` | 932451, 276621 | d66bea8a | kept. `--doctor` caught 32 of 32, and 35 of 35 |
| `removal`, `growth`, `cold_rotation` | 606632, 841130, 508453 | d66bea8a | kept |
| `archived_states`, `cut_off_follower`, `key_files`, `full_disks` | 753452, 835059, 414803, 225147 | d66bea8a | kept |
| `faults_in_a_flood` | 218254 | d66bea8a | kept, on free cores. The slowest tick took 0.46 s |
| `shared_storms`, one storm | 473756 | d66bea8a | kept. The slowest tick took 1.79 s |
| `sentries`, `power_cuts`, `signers_restored_and_rebooted` | 106651, 327619, 977686 | d66bea8a | vouches |
| `nemesis_seats` | 487018 | d66bea8a | vouches, once in 11 storms. **P11, P16:** one tick of 735 took 2.18 s, just after a halt and on full cores |
| `lost_fragments` | 709204 | d66bea8a | ended unjudged: the plot took a node's number for its seat's, and missed fragments that were there |
| `lost_fragments` | 837148 | d66bea8a | every seat and the follower lost their disks, and no tick was lost. Repair took up to 33 s. **P11, P16:** 44 ticks of 566 were late, up to 3.92 s, with 17 nodes on three cores. Its P8 is the judge's fault, see below |
| `conversion` | 144018 | d66bea8a | nothing lost in 16 kills, but the plot was wrong: it gave the release 90 s for 10,000 overdue ticks, and two passes of 75 s only 150 s |
| `conversion`, rewritten | 262528 | d66bea8a | kept: kills as the pack was written, before any removal, amid the removals and after them |
| `full_gateways` | 695318 | d66bea8a | **P44**, by 2 ms: when its witness was killed, a TypeScript client gave the next witness's first tick just before `live` |
| `far_and_full`, at 200 ms | 136445 | d66bea8a | **P11, P16:** ten late ticks, up to 10.9 s, see below |
| `motions`, `disks_from_before_a_switch` | 49676, 661309 | 4688f767 | kept |
| `removal_in_storms` | 964192 | 4688f767 | vouches |
| `nemesis_machines` | 118635 | 4688f767 | **P70:** the exit on a flapping disk |
| `sharing_ends` | 440374 | 4688f767 | **P11, P16:** two late ticks, up to 2.39 s, on full cores. Its P117 is the plot's fault: it looked only in archives for ticks that were in logs |
| `sharing_ends`, which now replays each disk alone | 110604 | 4688f767 | every seat had all history again. **P11, P16:** 18 late ticks, up to 2.63 s, on full cores |
| `calm`, `cut_off_witness`, `liars` | 619338, 646570, 950382 | 4688f767 | kept. These, and the runs just above and below, had the clients of a403d36e |
| `named_entities`, one storm | 749372 | 4688f767 | vouches. `--doctor` missed one of 35, since it dropped the last ticks of a short life and so made no silence. It now drops 11 s of a spell of `live`, and all 35 are caught in the same record |
| `cold_rotation` | 344637 | a403d36e | kept |
| `removal` | 267266 | a403d36e | **P11, P16:** three of its first ticks took up to 3.64 s, while two runs started their users on three cores |
| `calm`, with `--doctor` | 208548, 529160 | a403d36e | kept |

**The late ticks of `far_and_full` are not explained.** As the flood began, the runner, which carries all links, stalled several times for up to 0.45 s. One witness fell behind and downloaded, and the world stood still for 9 s after the runner had recovered.
Two controls at 4688f767, whose runners did not stall, had no late tick: the slowest took 0.78 s with 1% loss (976478), and 0.68 s without (322536). Nor had a lab trial of four witnesses with `--real-packets` on that network, at 32,000 actions a second: 1.13 s.
They differ in the program too, so they do not undo that run.

**Downloads starve on full cores.** Four wiped seats of 16 signed after 5 s on free cores, 11 s with the loss, and up to 45 s on full ones.

**The old forks**, on four real witnesses of d66bea8a, without loss:

| Story | Result |
| --- | --- |
| three move, and all reboot into their old folders | the world waits |
| two move back within ten minutes, after `move-out` | waits |
| the same without `move-out` | **forks**, as the known issues say |
| one false vouch beside a restored log | waits |
| all signers are restored, and one cannot read its later state or archive for 1 s, or list its log once | waits, in all three |
| two false standing words, and one of the two cannot read its later archive for 8 s | waits |
| the same with its state | **forked**. Waits at a403d36e |
| after a fork by false words, a follower without its state starts before its sources answer | it stops with evidence |

`replay --export` of 10,330 ticks was killed six times and went on. Its three tables equalled those of one whole export.

**Changes to the judge.**

- A quorum is now counted only among the keys of that tick's committee, and a halt is followed across faults until a quorum can have formed. That makes P5, P19 and P20 stricter. `--doctor` has a record for it.
- `named_are_true` is new, with three doctored records.
- `at_most_once` took a seat's first vote on sharing and its first pledge for one number. They are numbered apart, as fragment-format.md says, and are now counted apart.
- With `--loss`, storms also have spells in which a node loses 5% to 60%. Such a node does not count towards a healthy quorum.

**A second reading of 840c163a.** The Python test of a second witness stayed as strict: no assertion changed, and with both proxies it fails on a client that turns its record back.
Its hang was not cured, and showed in two runs of five. The client was 16 ticks behind, so the real witness skipped the one tick that the proxy would pass on. Once the proxy forbade that skip, 21 runs of 21 passed.
Neither form of the test notices if `client.py` loses its comparison of `record_tick`.

**Not run:** the whole suite at once, a browser, 64 witnesses, and the plots that the table lacks. P96 to P100, P105, P107, P111, P112, P119 and P126 to P128 were not checked.

## The clients of 3dae2bfd, with program `59b8a7e2b23e8b5f`, 2027-01-08

33 runs of 29 plots, with new seeds. The program was built shortly before that commit. Up to eight ran at once beside the audit on 8 cores, which was too many.
No run showed a fork, a false fate, a stale answer, a lost key or a crash, and every replay held. `--doctor` caught all 31 falsifications in `cut_off_witness`. In `calm`, whose TypeScript bots had only 17 to 25 ticks, it missed the two of `health`.

| Broken | Where | What is known |
| --- | --- | --- |
| P11, P16 | `faults_in_a_flood` | Ticks of 2.75 and 2.15 s after a wipe, and four changes of leader in 5 s. The cores were all busy. The cause is open |
| P11, P16 | `nemesis`, `full_gateways` | One tick each, of 2.47 and 2.08 s, while seven runs started their users |
| P26, P76, P77 | `nemesis`, `nemesis4`, `nemesis_machines`, `signers_wiped_and_restored`, a storm of `upgrade` | Waits for vouches, each as the documents predict |
| P54 | `nemesis`, `nemesis4`, `released_commands` | After a halt, a TypeScript bot on busy cores took only 2 to 14 ticks a second. `long_halts`, beside fewer runs, did not show it |
| P54 | `follower_loses_its_disk` | A bot had no tick for 9 s. It was on the follower's links, which the plot cut for 8 s |
| P7 and others | `released_commands` | Two paused users vanished, one with SIGHUP recorded. Users now have sessions of their own, and a second run kept every promise |
| P44 | `liars` | The proxies did not pass proofs of the present. They do now, and a second run kept every promise |

`old_answers` also ran again, once its proxy passed those proofs. `nemesis4` ran again on less busy cores, and met no halt as long, so that run explains nothing.
`front_run_joins` does not count: its proxy cannot rewrite packed updates, so the TypeScript bot found a lie and never joined.

## 6cfe7e88 (program `501dde47e994a4fe`), 2027-01-03

One run each of 78 plots, of which 57 kept every promise. Fourteen ran at once beside the audit, on 26 cores, and all had their folders on a real disk. No plot, judge or limit has changed.
The seeds are new, but for the first two. `nemesis`, `nemesis4` and `nemesis4_seats` had `--minutes 4`. The 19 plots that the check of efdab8e left out are among them.
No run showed a fork, a false fate, a stale answer, a lost key, a late tick or a crash. `calm --doctor` caught all 31 falsifications.
The slowest healthy tick took 0.37 s, no runner stood still for over 0.42 s, and a bare sync took 0.06 s at most. So this says nothing of a slow disk.

**`retire` no longer fails** (P69): `retire_is_slow` and `bad_copies_beside_a_leaver` kept every promise with the seeds that showed it.

**What is broken**, by the saved list. The README's known issues describe each.

- **P26, P76, P77: waits for vouches and consents**, in 18 runs. That is the price of S2's guard and of lost logs.
- **P26, P73: with every log lost, nothing ends the halt** (N65). That also breaks P1, P3, P7, P40, P45, P49, P76, P77 and P83.
- **P26, P53: after all clocks were ahead**, the world stands still (T9). That also breaks P40, P45, P49 and P54.
- **P44: `health` with a clock that is ahead** (N72).

The fork after whole disk images (S2) and the lag of `everyTick` after a long halt (N81) are still open. The plots that show them were not run.

**The audit** passed every check in its four worlds, with new seeds and on the disk: [plain](../audit/reports/2027-01-03-053627-6cfe7e88-plain.md), [flooded](../audit/reports/2027-01-03-053629-6cfe7e88-flooded.md), [handed](../audit/reports/2027-01-03-053630-6cfe7e88-handed.md) and [shaken](../audit/reports/2027-01-03-053631-6cfe7e88-shaken.md).

**Not run**, for lack of time: `an_old_mark_tells`, `disks_lost_again`, `far_and_full`, `flood`, `flood_and_slow`, `full_disks`, `images_again`, `images_at_a_switch`, `nemesis4_far`, `nemesis_machines`, `nemesis_seats`, `old_successor_at_a_switch`, `one_signer_tells`, `pinned_memory`, `power_cuts`, `signers_imaged`, `signers_imaged_but_archives`, `signers_logs_imaged`, `twins_both_vote`.

| Plot | Seed | Verdict | |
| --- | --- | --- | --- |
| `retire_is_slow` | 987637 | kept | its earlier seed; `retire` now exits with 0 |
| `bad_copies_beside_a_leaver` | 139894 | kept | its earlier seed |
| `nemesis4` | 787470 | kept |  |
| `nemesis4_seats` | 805189 | **broken:** P26 P76 P77 | needed its operators |
| `long_pauses` | 737482 | kept |  |
| `long_halts` | 672179 | kept |  |
| `one_old_disk` | 209338 | kept |  |
| `all_but_one_wiped` | 715400 | kept |  |
| `clocks_ahead` | 661332 | kept |  |
| `old_disk_and_old_clock` | 829404 | kept |  |
| `paused_users` | 652781 | kept |  |
| `down_across_switches` | 198224 | kept |  |
| `bad_memory_in_a_name` | 439423 | kept |  |
| `disks_from_before_a_switch` | 288683 | kept |  |
| `two_switches_with_kills` | 436371 | kept |  |
| `all_but_the_successor_restored` | 692795 | **broken:** P26 P76 P77 | needed its operators |
| `needed_successor_wiped` | 731389 | **broken:** P26 P76 P77 | needed its operators |
| `amendment_at_a_switch` | 808152 | kept |  |
| `join_at_a_follower` | 338450 | kept |  |
| `held_questions` | 638913 | kept |  |
| `another_world` | 741549 | kept |  |
| `log_outs` | 944184 | kept |  |
| `two_tabs` | 691979 | kept |  |
| `old_disks` | 408185 | kept |  |
| `founding_again` | 306387 | **broken:** P26 P76 P77 | needed its operators |
| `cut_off_follower` | 779551 | kept |  |
| `front_run_joins` | 103958 | kept |  |
| `nemesis` | 768160 | **broken:** P26 P76 P77 | needed its operators |
| `page` | 358710 | kept |  |
| `leaver_by_the_guide` | 226122 | kept |  |
| `key_files` | 651239 | kept |  |
| `wrong_files` | 454219 | kept |  |
| `hostile_nomination` | 9582 | kept |  |
| `signers_restored_and_rebooted` | 170270 | **broken:** P26 P76 P77 | needed its operators |
| `signers_wiped_and_restored` | 940803 | **broken:** P26 P76 P77 | needed its operators |
| `one_failed_sync` | 121603 | kept |  |
| `twins` | 137645 | kept |  |
| `asked_at_once` | 219431 | kept |  |
| `liars` | 805062 | kept |  |
| `old_disks_rebooted` | 570473 | **broken:** P26 P76 P77 | needed its operators |
| `leaver_returns_late` | 589921 | kept |  |
| `disk_errors` | 874566 | kept |  |
| `states_lost` | 903950 | kept |  |
| `cut_off_witness` | 878546 | kept |  |
| `act_again` | 727537 | kept |  |
| `replace_key_again` | 183232 | kept |  |
| `two_commands_at_once` | 744231 | kept |  |
| `old_answers` | 371741 | kept |  |
| `two_programs_one_key` | 214232 | kept |  |
| `bots_catch_up` | 436159 | kept |  |
| `join_in_a_halt` | 296652 | kept |  |
| `operators_tools` | 717646 | kept |  |
| `long_halt_then_a_swap` | 105282 | kept |  |
| `dead_and_wiped` | 990892 | **broken:** P26 P76 P77 | needed its operators |
| `three_wiped` | 285287 | **broken:** P26 P76 P77 | waits for one consent |
| `false_snapshots` | 755175 | kept |  |
| `false_history` | 598469 | kept |  |
| `foresight` | 133572 | kept |  |
| `bad_memory` | 279958 | kept |  |
| `users_clocks` | 325806 | **broken:** P44 | N72 |
| `leaver_with_a_short_history` | 456105 | kept |  |
| `old_disks_and_an_old_seat` | 991682 | **broken:** P26 P76 P77 | needed its operators |
| `old_disks_at_a_switch` | 875064 | **broken:** P26 P76 P77 | needed its operators |
| `successor_wiped` | 826694 | kept |  |
| `two_chains` | 974323 | kept |  |
| `old_committee_goes_on` | 847173 | kept |  |
| `every_log_lost` | 978622 | **broken:** P1 P3 P7 P26 P40 P45 P49 P73 P76 P77 P83 | **a halt for good** (N65) |
| `all_but_the_successor_wiped` | 261921 | **broken:** P26 P76 P77 | needed its operators |
| `three_old_disks_rebooted` | 780347 | **broken:** P26 P76 P77 | needed its operators |
| `founding_again_from_init` | 729488 | **broken:** P26 P76 P77 | needed its operators |
| `signers_restored` | 796931 | **broken:** P26 P76 P77 | needed its operators |
| `five_signers_wiped_and_restored` | 393115 | **broken:** P26 P76 P77 | needed its operators |
| `follower_loses_its_disk` | 167665 | kept |  |
| `record_destroyed_in_a_halt` | 564962 | kept |  |
| `outage_beside_a_dead_one` | 397790 | **broken:** P26 P76 P77 | needed its operators |
| `all_clocks_ahead` | 908106 | **broken:** P26 P40 P45 P49 P53 P54 | T9 |
| `keys_on_a_bad_disk` | 508462 | kept |  |
| `calm` | 713349 | kept | with `--doctor` |

## efdab8e (program `19adfb3b856036af`), 2027-01-03

New seeds, and about eight runs at once on twelve cores: 89 runs of 78 plots, of which 46 kept every promise. No judge or limit has changed.
`images_again` and `disks_lost_again` had `--minutes 5`. `nemesis4_far`, `nemesis_machines` and the control of `nemesis` had 4.
Apart from S2, no run showed a fork, a false fate, a stale answer, a lost key or a crash. `calm --doctor` caught all 31 falsifications.

**What is broken**, by the saved list. The README's known issues do not describe the first two.

- **P69, new: `retire` can fail while it waits**, with "cannot read the hand-overs in data/state/files: No such file or directory". It seems to list the running witness's state folder, and then miss a checkpoint that the witness has just removed.
  That showed by itself once, and `retire_is_slow` shows it on purpose. The key stays, and the command works when it is given again.
- **P40, P45, P54: after a halt of 11 minutes, TypeScript with `everyTick` lags for 40 s**, since it goes through about 28 overdue ticks a second, and one `act` took as long. 9a37ac1 had that too. The world itself missed the plot's 10 s to be on the clock (as in N73).
- **P2 to P4, P22, P24 and all that rests on them: a fork** when every signer's whole disk is restored from an image (S2). One mark, copied log or lost log prevented it in all seven cases.
- **P26, P76, P77: waits for vouches and consents**, in 24 runs. That is the price of S2's guard and of lost logs.
- **P26, P73: with every log lost, nothing ends the halt** (N65). **P26, P53: after all clocks were ahead**, the world stands still (T9). **P44: `health` with a clock that is ahead** (N72). Each breaks the same further promises as at 2d59c6e.
- **P11, P16: late ticks** of up to 19 s, in 16 runs, most likely by the disk. Other work shared it, a bare sync took up to 0.84 s, and where we compared, unrelated worlds were slow in the same seconds. Two of the runs of that time also broke P75, as the table says.
  So the later runs had their folders in memory, and none of those 44 had a late tick. 9 of them are controls, which repeat a failed run once with its seed. They do not undo that run, and they say nothing of timing on a real disk.

**Changes to plots.**

- `signers_imaged`, `one_signer_tells` and `an_old_mark_tells` now put each signer's key, notes and data on ext4, and restore a copy of its blocks. So the notes no longer give the restore away.
- In `twins`, a process that says `forgot` in its turn now gets its operator's consent. The rounds and the demand are as before. The twin then signed 180 ticks that needed it, the original 160, and nothing forked. Without a consent it cannot vote in those rounds.
- `log_outs` and `retire_is_slow` are new.

**The audit** passed every check in its four worlds with new seeds, in memory. An earlier run on the disk had the default seed 1 by mistake. There the flooded world passed, and the others missed limits of time: `in_allowance` and `replaced_in_time` (plain), `on_time` (handed) and `keeps_talking` (shaken). [Its reports](../audit/reports) have all eight.

**Not run:** `nemesis4`, `nemesis4_seats`, `long_pauses`, `long_halts`, `one_old_disk`, `all_but_one_wiped`, `clocks_ahead`, `old_disk_and_old_clock`, `paused_users`, `down_across_switches`, `bad_memory_in_a_name`, `disks_from_before_a_switch`, `two_switches_with_kills`, `all_but_the_successor_restored`, `needed_successor_wiped`, `amendment_at_a_switch`, `join_at_a_follower`, `held_questions`, `another_world`.

| Plot | Seed | Folders | Verdict | |
| --- | --- | --- | --- | --- |
| `twins_both_vote` | 955157 | disk | kept |  |
| `power_cuts` | 101006 | disk | **broken:** P11 P16 | late ticks |
| `flood` | 347254 | disk | kept |  |
| `images_again` | 933026 | disk | **broken:** P26 P76 P77 | needed its operators |
| `nemesis_seats` | 408776 | disk | **broken:** P26 P76 P77 | needed its operators |
| `disks_lost_again` | 224128 | disk | **broken:** P26 P76 P77 | needed its operators |
| `leaver_with_a_short_history` | 182786 | disk | kept |  |
| `page` | 417354 | disk | kept |  |
| `signers_imaged` | 409925 | disk | **broken:** 40 promises | **a fork** (S2) |
| `twins` | 762754 | disk | kept |  |
| `an_old_mark_tells` | 800153 | disk | **broken:** P11 P16 P26 P40 P45 P54 P76 P77 | no fork; late ticks; a slow TypeScript bot |
| `log_outs` | 107950 | disk | no promise broken; the plot failed | a mistake in the new plot, which waited for a button that is not shown |
| `old_disks` | 180505 | disk | **broken:** P11 P16 | late ticks |
| `flood_and_slow` | 397414 | disk | **broken:** P11 P16 | late ticks |
| `log_outs` | 254491 | disk | kept |  |
| `founding_again` | 87910 | disk | **broken:** P26 P76 P77 | needed its operators |
| `key_files` | 114151 | disk | kept |  |
| `two_tabs` | 434411 | disk | kept |  |
| `far_and_full` | 930532 | disk | kept |  |
| `nemesis` | 632623 | disk | **broken:** P11 P16 | late ticks |
| `full_disks` | 455830 | disk | **broken:** P11 P16 | late ticks |
| `pinned_memory` | 531189 | disk | **broken:** P11 P16 | late ticks |
| `nemesis4_far` | 678974 | disk | **broken:** P26 P76 P77 | needed its operators |
| `images_at_a_switch` | 379944 | disk | **broken:** P26 P76 P77 | needed its operators |
| `calm` | 565461 | disk | kept |  |
| `one_signer_tells` | 868096 | disk | kept |  |
| `signers_logs_imaged` | 164178 | disk | **broken:** P26 P76 P77 | needed its operators |
| `signers_imaged_but_archives` | 684649 | disk | **broken:** P26 P76 P77 | needed its operators |
| `old_disks_rebooted` | 334509 | disk | **broken:** P26 P76 P77 | needed its operators |
| `flood_and_slow` | 397414 | memory | kept | a control |
| `founding_again_from_init` | 373533 | disk | **broken:** P26 P76 P77 | needed its operators |
| `signers_restored_and_rebooted` | 308493 | disk | **broken:** P26 P76 P77 | needed its operators |
| `signers_wiped_and_restored` | 646907 | disk | **broken:** P26 P76 P77 | needed its operators |
| `leaver_by_the_guide` | 549995 | disk | kept |  |
| `liars` | 267635 | disk | **broken:** P11 P16 | late ticks |
| `old_disks` | 180505 | memory | kept | a control |
| `replace_key_again` | 982916 | disk | kept |  |
| `three_old_disks_rebooted` | 351457 | disk | **broken:** P26 P76 P77 | needed its operators |
| `old_disks_and_an_old_seat` | 924211 | disk | **broken:** P11 P16 P26 P75 P76 P77 | late ticks; a start took 25 s, so the operators acted too early |
| `wrong_files` | 129146 | disk | **broken:** P11 P16 | late ticks |
| `nemesis` | 632623 | memory | kept | a control |
| `keys_on_a_bad_disk` | 528854 | disk | **broken:** P11 P16 | late ticks |
| `signers_restored` | 112255 | disk | **broken:** P11 P16 P26 P76 P77 | needed its operators; late ticks |
| `five_signers_wiped_and_restored` | 858756 | disk | **broken:** P26 P75 P76 P77 | the vouches ended the halt, but the world was not on the clock in 20 s |
| `leaver_returns_late` | 221976 | disk | **broken:** P11 P16 | late ticks |
| `hostile_nomination` | 150154 | disk | **broken:** P11 P16 | late ticks |
| `bad_copies_beside_a_leaver` | 139894 | disk | **broken:** P11 P16 P26 P76 P77 | late ticks; **`retire` fails**, and ends the plot |
| `old_disks_at_a_switch` | 994553 | disk | **broken:** P11 P16 P26 P76 P77 | needed its operators; late ticks |
| `pinned_memory` | 531189 | memory | kept | a control |
| `full_disks` | 455830 | memory | kept | a control |
| `power_cuts` | 101006 | memory | kept | a control |
| `nemesis_machines` | 370639 | memory | kept |  |
| `retire_is_slow` | 818803 | memory | kept | its first form, in which no checkpoint was old enough to be removed |
| `bad_copies_beside_a_leaver` | 139894 | memory | kept | a control |
| `old_disks_and_an_old_seat` | 924211 | memory | **broken:** P26 P76 P77 | a control; needed its operators |
| `five_signers_wiped_and_restored` | 858756 | memory | **broken:** P26 P76 P77 | a control; needed its operators |
| `retire_is_slow` | 987637 | memory | **broken:** P69 | **`retire` fails** |
| `all_but_the_successor_wiped` | 700443 | memory | **broken:** P26 P76 P77 | needed its operators |
| `every_log_lost` | 549688 | memory | **broken:** 11 promises | **a halt for good** (N65) |
| `one_failed_sync` | 952179 | memory | kept |  |
| `successor_wiped` | 997041 | memory | kept |  |
| `two_commands_at_once` | 580049 | memory | kept |  |
| `act_again` | 162027 | memory | kept |  |
| `front_run_joins` | 658419 | memory | kept |  |
| `old_answers` | 149562 | memory | kept |  |
| `cut_off_witness` | 378849 | memory | kept |  |
| `asked_at_once` | 99142 | memory | kept |  |
| `two_programs_one_key` | 898343 | memory | kept |  |
| `false_history` | 888388 | memory | kept |  |
| `false_snapshots` | 241693 | memory | kept |  |
| `users_clocks` | 94770 | memory | **broken:** P44 | N72 |
| `all_clocks_ahead` | 796528 | memory | **broken:** P26 P40 P45 P49 P53 P54 | T9 |
| `operators_tools` | 310430 | memory | kept |  |
| `three_wiped` | 653537 | memory | **broken:** P26 P76 P77 | waits for one consent |
| `dead_and_wiped` | 249193 | memory | **broken:** P26 P76 P77 | needed its operators |
| `cut_off_follower` | 834328 | memory | kept |  |
| `disk_errors` | 399478 | memory | kept |  |
| `old_successor_at_a_switch` | 398155 | memory | **broken:** P26 P76 P77 | needed its operators |
| `long_halt_then_a_swap` | 129170 | memory | kept |  |
| `join_in_a_halt` | 423661 | memory | kept |  |
| `bots_catch_up` | 1066 | memory | kept |  |
| `old_committee_goes_on` | 497095 | memory | kept |  |
| `outage_beside_a_dead_one` | 203029 | memory | **broken:** P26 P76 P77 | needed its operators |
| `two_chains` | 322064 | memory | kept |  |
| `bad_memory` | 994143 | memory | kept |  |
| `follower_loses_its_disk` | 264736 | memory | kept |  |
| `foresight` | 459874 | memory | kept |  |
| `record_destroyed_in_a_halt` | 419782 | memory | kept |  |
| `states_lost` | 439646 | memory | kept |  |

## 2d59c6e (program `0a8cb0c9dde665e6`), 2027-01-03

New seeds, one run of each plot, and about eleven at once on fourteen shared cores: 80 runs, of which 52 kept every promise. `nemesis`, `nemesis4` and `nemesis_machines` had `--minutes 4`. No judge or plot has changed.
None of them showed a fork, a false fate, a stale answer, a lost key, a late tick or a crash. The slowest healthy tick took 0.60 s, and no runner stood still for over 0.41 s.
The forks beside later states and archives, the overwritten keys and the halt beside a lone successor, which 9a37ac1 had, did not show.

**What is broken**, by the saved list. The README's known issues describe each.

- **P2 to P4, P22, P24: a fork** when every signer's whole disk is restored from an image (S2). Only a trial beside the plots showed it, see below.
- **P26, P76, P77: waits for vouches and consents**, in 24 runs. That is the price of S2's guard and of lost logs. The guide's commands ended each.
- **P26, P73: with every log lost, nothing ends the halt** (N65). No witness then serves history and waiting actions get no fate, which also breaks P1, P3, P7, P40, P45, P49, P76, P77 and P83. The follower has every tick.
- **P26, P53: after all clocks were ahead**, the world stands still (T9). Calls then hang or expire, which also breaks P40, P45, P49 and P54.
- **P44: TypeScript's `health` stays `catching_up`** if the user's clock is ahead (N72).

**Two plots no longer reach what they aim at.**

- `signers_imaged` did not fork, but S2 is open. The plots' images leave out the key's folder, whose new `.last-run-…` notes give the restore away. So three plots were run once more, with the signers' notes removed at the restore, and these three trials have no report here.
  `signers_imaged` (451673) then **forked**, and confirmed actions were lost. `signers_logs_imaged` (93271) and `signers_imaged_but_archives` (249885) did not, so a later state or archive is noticed without the notes.
- `twins` failed its own demand that the world moves in the twin's turns. The twin saw a vote that its log lacks, said `forgot`, and never signed. P81 was kept, but two processes that both vote were not tried.

**Not run:** `power_cuts`, `full_disks`, the floods and any other plot that the table lacks. `twins_both_vote` 491866 was ended unjudged after four of its ten minutes, for lack of time.
The audit passed every check in its four worlds with new seeds, and in the plain, handed and shaken ones with the seed 580213. [Its reports](../audit/reports) have them.

| Plot | Seed | Verdict | |
| --- | --- | --- | --- |
| `signers_logs_imaged` | 523498 | **broken:** P26 P76 P77 | needed its operators |
| `signers_imaged_but_archives` | 451779 | **broken:** P26 P76 P77 | needed its operators |
| `all_but_the_successor_wiped` | 668604 | **broken:** P26 P76 P77 | needed its operators |
| `all_but_the_successor_restored` | 991067 | **broken:** P26 P76 P77 | needed its operators |
| `two_switches_with_kills` | 462790 | kept |  |
| `nemesis` | 500709 | **broken:** P26 P76 P77 | needed its operators |
| `nemesis4` | 545734 | **broken:** P26 P76 P77 | needed its operators |
| `nemesis_machines` | 588597 | kept |  |
| `wrong_files` | 528517 | kept |  |
| `leaver_by_the_guide` | 913242 | kept |  |
| `old_disks` | 816023 | kept |  |
| `signers_restored_and_rebooted` | 855179 | **broken:** P26 P76 P77 | needed its operators |
| `founding_again` | 445597 | **broken:** P26 P76 P77 | needed its operators |
| `founding_again_from_init` | 620928 | **broken:** P26 P76 P77 | needed its operators |
| `one_failed_sync` | 305843 | kept |  |
| `successor_wiped` | 874605 | kept |  |
| `old_committee_goes_on` | 888864 | kept |  |
| `two_chains` | 548323 | kept |  |
| `long_pauses` | 755071 | kept |  |
| `disk_errors` | 288016 | kept |  |
| `states_lost` | 46439 | kept |  |
| `cut_off_witness` | 713137 | kept |  |
| `cut_off_follower` | 975777 | kept |  |
| `key_files` | 324524 | kept |  |
| `bots_catch_up` | 186088 | kept |  |
| `two_commands_at_once` | 721030 | kept |  |
| `old_disk_and_old_clock` | 592829 | kept |  |
| `act_again` | 795956 | kept |  |
| `replace_key_again` | 667138 | kept |  |
| `bad_memory` | 599647 | kept |  |
| `old_disks_and_an_old_seat` | 304005 | **broken:** P26 P76 P77 | needed its operators |
| `one_signer_tells` | 981911 | **broken:** P26 P76 P77 | needed its operators |
| `nemesis4_seats` | 102708 | **broken:** P26 P76 P77 | needed its operators |
| `old_disks_rebooted` | 994762 | **broken:** P26 P76 P77 | needed its operators |
| `three_old_disks_rebooted` | 565477 | **broken:** P26 P76 P77 | needed its operators |
| `every_log_lost` | 972745 | **broken:** 11 promises | **a halt for good** (N65) |
| `signers_imaged` | 63236 | **broken:** P26 P76 P77 | needed its operators; no fork, but see above |
| `users_clocks` | 589991 | **broken:** P44 | `health` with a clock that is ahead (N72) |
| `keys_on_a_bad_disk` | 142316 | kept |  |
| `clocks_ahead` | 89667 | kept |  |
| `leaver_returns_late` | 269195 | kept |  |
| `all_but_one_wiped` | 625785 | kept |  |
| `hostile_nomination` | 274518 | kept |  |
| `long_halt_then_a_swap` | 411929 | kept |  |
| `record_destroyed_in_a_halt` | 159260 | kept |  |
| `asked_at_once` | 877363 | kept |  |
| `three_wiped` | 932006 | **broken:** P26 P76 P77 | waits for one consent |
| `dead_and_wiped` | 112813 | **broken:** P26 P76 P77 | needed its operators |
| `join_in_a_halt` | 216742 | kept |  |
| `liars` | 59582 | kept |  |
| `operators_tools` | 956968 | kept |  |
| `front_run_joins` | 203432 | kept |  |
| `old_answers` | 435918 | kept |  |
| `held_questions` | 491214 | kept |  |
| `join_at_a_follower` | 443411 | kept |  |
| `signers_wiped_and_restored` | 491794 | **broken:** P26 P76 P77 | needed its operators |
| `outage_beside_a_dead_one` | 961764 | **broken:** P26 P76 P77 | needed its operators |
| `all_clocks_ahead` | 59272 | **broken:** P26 P40 P45 P49 P53 P54 | T9 |
| `two_programs_one_key` | 494002 | kept |  |
| `paused_users` | 681489 | kept |  |
| `follower_loses_its_disk` | 534255 | kept |  |
| `false_snapshots` | 702692 | kept |  |
| `one_old_disk` | 679598 | kept |  |
| `false_history` | 550045 | kept |  |
| `another_world` | 769824 | kept |  |
| `long_halts` | 877768 | kept |  |
| `down_across_switches` | 465884 | kept |  |
| `amendment_at_a_switch` | 537814 | kept |  |
| `disks_from_before_a_switch` | 828538 | kept |  |
| `old_disks_at_a_switch` | 465056 | **broken:** P26 P76 P77 | needed its operators |
| `old_successor_at_a_switch` | 838516 | **broken:** P26 P76 P77 | needed its operators |
| `needed_successor_wiped` | 360793 | **broken:** P26 P76 P77 | needed its operators |
| `bad_copies_beside_a_leaver` | 410559 | kept |  |
| `twins` | 12630 | no promise broken; the plot failed | the twin never voted, see above |
| `page` | 934028 | kept |  |
| `two_tabs` | 840623 | kept |  |
| `signers_restored` | 319150 | **broken:** P26 P76 P77 | needed its operators |
| `five_signers_wiped_and_restored` | 510557 | **broken:** P26 P76 P77 | needed its operators |
| `foresight` | 581313 | kept |  |
| `bad_memory_in_a_name` | 7372 | kept |  |

## 9a37ac1 (program `997935913d44541e`), 2027-01-03

New seeds, and up to twelve runs at once on ten cores: 112 runs of 92 plots, of which 49 kept every promise. The storms and the older plots showed no fork, lost tick, false fate, stale answer or crash. [New plots](#later-plots) did.

**What is broken**, by the saved list:

- **P2 to P4, P22, P24, new: a fork beside a certificate on every signer's own disk.** If only the logs are restored from images, each signer downloads a state that is older than its own, and signs those ticks again.
  If logs and states are, it does the same though its archive has the ticks, and no witness notices. The README's S2 says that no rule can tell this from a loss of power, but none leaves a state or an archive beyond the log.
- **P2 to P4, P22, P24: a fork** when every signer's whole disk is restored from an image (S2). One mark, copied log or lost log prevented it in all seven cases.
- **P25, new: `verify --save` and `found assemble --out` overwrite a witness's key or a citizen file**, and exit with 0.
- **P26, P73, P75, new: a halt that no named step ends.** If only the successor knows of a hand-over, the others stay in the old epoch although it runs. A start with its URL under `follow`, and a consent, end that.
- **P26, P73: with every log lost, nothing ends the halt**, though the follower has every tick. `status` only says `downloading`. The threat model admits it, and the known issues do not.
- **P44, new: TypeScript's `health` stays `catching_up`** if the user's clock is 5 s or more ahead.
- **P54: TypeScript bots catch up slowly** after a long halt, one with `everyTick` at 14 ticks a second. The cores were busy, so it is not shown to be the program's fault.
- **P26, P76, P77: waits for vouches and consents**, the price of S2's guard and of lost logs. **P26, P53:** all clocks were ahead (T9).

**Late ticks (P11, P16) are not shown to be the program's fault.** Other work shared the cores and the disk. Those that the reports list fall into four spells, each in several worlds at once: 01:05 to 01:07, 01:16:35, 01:20 to 01:24, and 01:32.
In the third the runners stood still for up to 18 s. Most plots that it or the last spoiled were run once more for that reason, and all reports are here.

**Changes of the check.** No judge has changed. `old_committee_goes_on` now demands that each command and bot gives the old committee as its reason, and that a new client is served by the copies. Its commands get 60 s for that, where `act` was killed after 15.
Its first two runs expected other words, and then that `act` would wait. `amendment_at_a_switch` first expected the new cap or half of it in `status`, which shows 26,000 of 30,000. It now demands the new rules, and no more than the cap.

| Plot | Seed | Verdict | |
| --- | --- | --- | --- |
| `nemesis4_seats` | 673864 | **broken:** P26 P76 P77 | needed its operators |
| `nemesis` | 352869 | **broken:** P26 P76 P77 | needed its operators |
| `nemesis4` | 915257 | **broken:** P26 P54 P76 P77 | needed its operators; a slow TypeScript bot |
| `nemesis_machines` | 498111 | kept |  |
| `old_disks_and_an_old_seat` | 60599 | **broken:** P26 P54 P76 P77 | needed its operators; a slow TypeScript bot |
| `one_failed_sync` | 570042 | kept |  |
| `founding_again` | 141238 | **broken:** P26 P76 P77 | needed its operators |
| `disks_from_before_a_switch` | 859108 | kept |  |
| `old_disks_at_a_switch` | 111206 | **broken:** P26 P76 P77 | the runner stood still, and looked at the wait too late for `recovers`; needed its operators |
| `old_successor_at_a_switch` | 217257 | **broken:** P26 P54 P76 P77 | needed its operators; a slow TypeScript bot |
| `three_old_disks_rebooted` | 210264 | **broken:** P26 P76 P77 | needed its operators |
| `an_old_mark_tells` | 948087 | **broken:** P11 P16 P26 P40 P45 P54 P76 P77 | needed its operators; late ticks; a slow TypeScript bot |
| `all_but_the_successor_wiped` | 679943 | **broken:** P11 P16 P26 P73 P75 P76 P77 | **a halt that no named step ends.** Its count of hand-overs is a fault of the plot; late ticks |
| `all_but_the_successor_restored` | 98708 | **broken:** P11 P16 P26 P73 P75 P76 P77 | the same; late ticks |
| `old_committee_goes_on` | 277985 | **broken:** P55 P87 | a fault of the plot, see above |
| `wrong_files` | 179189 | **broken:** P25 | **keys overwritten** |
| `keys_on_a_bad_disk` | 524993 | kept |  |
| `signers_logs_imaged` | 239015 | **broken:** 33 promises | **a fork**, beside later states |
| `one_signer_tells` | 421942 | **broken:** P26 P76 P77 | needed its operators |
| `needed_successor_wiped` | 305301 | **broken:** P26 P76 P77 | needed its operators |
| `amendment_at_a_switch` | 48522 | **broken:** P86 | a fault of the plot, see above |
| `images_again` | 211461 | **broken:** P26 P76 P77 | needed its operators |
| `images_at_a_switch` | 658224 | **broken:** P26 P76 P77 | needed its operators |
| `signers_imaged` | 517764 | **broken:** 34 promises | **a fork** (S2) |
| `nemesis4_far` | 641303 | **broken:** P26 P40 P45 P54 P76 P77 | needed its operators; a slow TypeScript bot |
| `founding_again_from_init` | 139324 | **broken:** P26 P76 P77 | needed its operators |
| `hostile_nomination` | 814715 | kept |  |
| `operators_tools` | 407100 | kept |  |
| `front_run_joins` | 192167 | kept |  |
| `replace_key_again` | 51561 | kept |  |
| `act_again` | 748056 | kept |  |
| `old_answers` | 137987 | kept |  |
| `long_halt_then_a_swap` | 26482 | kept |  |
| `disk_errors` | 228286 | kept |  |
| `successor_wiped` | 603559 | **broken:** P11 P16 | late ticks |
| `leaver_returns_late` | 460089 | **broken:** P11 P16 | late ticks |
| `states_lost` | 396184 | kept |  |
| `dead_and_wiped` | 19636 | **broken:** P26 P76 P77 | needed its operators |
| `three_wiped` | 121619 | **broken:** P26 P76 P77 | waits for one consent |
| `all_but_one_wiped` | 111756 | kept |  |
| `clocks_ahead` | 841468 | **broken:** P11 P16 | late ticks |
| `held_questions` | 579779 | kept |  |
| `join_at_a_follower` | 580582 | kept |  |
| `join_in_a_halt` | 962282 | **broken:** P11 P16 | late ticks |
| `signers_restored` | 699087 | **broken:** P26 P76 P77 | needed its operators |
| `five_signers_wiped_and_restored` | 678362 | **broken:** P26 P76 P77 | needed its operators |
| `twins` | 168987 | **broken:** P54 | a slow TypeScript bot |
| `twins_both_vote` | 262349 | kept |  |
| `two_tabs` | 110168 | **broken:** P11 P16 | late ticks |
| `two_programs_one_key` | 54558 | kept |  |
| `follower_loses_its_disk` | 375862 | **broken:** P54 | a slow TypeScript bot |
| `false_snapshots` | 479456 | kept |  |
| `another_world` | 983459 | kept |  |
| `record_destroyed_in_a_halt` | 909656 | kept |  |
| `foresight` | 681558 | kept |  |
| `pinned_memory` | 291455 | **broken:** P11 P16 | late ticks |
| `calm` | 794483 | kept |  |
| `signers_restored_and_rebooted` | 114613 | **broken:** P26 P76 P77 | needed its operators |
| `signers_wiped_and_restored` | 803562 | **broken:** P26 P76 P77 | needed its operators |
| `old_disks` | 688028 | kept |  |
| `signers_imaged_but_archives` | 760028 | **broken:** 38 promises | **a fork**, beside later archives |
| `every_log_lost` | 795106 | **broken:** 11 promises | **a halt for good** |
| `old_committee_goes_on` | 134767 | **broken:** P11 P16 P28 P55 P87 | a fault of the plot, see above; late ticks |
| `amendment_at_a_switch` | 931213 | **broken:** P11 P16 P26 P54 P76 P77 P86 | the same fault, and starved links halted it for 140 s; late ticks; a slow TypeScript bot |
| `old_disks_rebooted` | 75366 | **broken:** P11 P16 P26 P75 P76 P77 | the consent worked in 3 s, but the ticks stayed late; needed its operators; late ticks |
| `bad_copies_beside_a_leaver` | 71394 | **broken:** P11 P16 | starved links: `retire` ran out of time; late ticks |
| `two_switches_with_kills` | 372626 | **broken:** P11 P16 | starved links halted it; late ticks |
| `leaver_by_the_guide` | 722414 | **broken:** P11 P16 P49 P53 P54 | two actions expired; late ticks; a slow TypeScript bot |
| `leaver_with_a_short_history` | 232172 | **broken:** P11 P16 P54 | late ticks; a slow TypeScript bot |
| `disks_lost_again` | 256441 | **broken:** P7 P11 P16 P26 P40 P45 P49 P76 P77 | starts took 27 s, so every step came too early; needed its operators; late ticks |
| `two_chains` | 288536 | **broken:** P11 P16 P55 | one Python bot shunned the copies before it met their chain, and showed nothing false; late ticks |
| `key_files` | 341035 | **broken:** P11 P16 | late ticks |
| `two_commands_at_once` | 875713 | kept |  |
| `cut_off_witness` | 705926 | **broken:** P11 P16 | late ticks |
| `cut_off_follower` | 786347 | **broken:** P11 P16 | late ticks |
| `old_committee_goes_on` | 829699 | kept |  |
| `long_pauses` | 634161 | kept |  |
| `old_disk_and_old_clock` | 945065 | kept |  |
| `bots_catch_up` | 74168 | kept |  |
| `asked_at_once` | 974712 | kept |  |
| `outage_beside_a_dead_one` | 555306 | **broken:** P26 P76 P77 | needed its operators |
| `all_clocks_ahead` | 662424 | **broken:** P26 P40 P45 P49 P53 P54 | T9 |
| `bad_memory` | 396151 | kept |  |
| `bad_memory_in_a_name` | 9142 | kept |  |
| `liars` | 254836 | kept |  |
| `false_history` | 147825 | kept |  |
| `one_old_disk` | 439112 | kept |  |
| `page` | 752361 | kept |  |
| `paused_users` | 163630 | kept |  |
| `users_clocks` | 676437 | **broken:** P44 | `health` with a clock that is ahead |
| `down_across_switches` | 222660 | **broken:** P11 P16 | late ticks |
| `long_halts` | 193629 | **broken:** P54 | a slow TypeScript bot |
| `nemesis4_seats` | 413636 | **broken:** P11 P16 P26 P76 P77 | needed its operators; late ticks |
| `nemesis` | 530153 | **broken:** P11 P16 P26 P76 P77 | needed its operators; late ticks |
| `nemesis4_far` | 261260 | **broken:** P11 P16 P26 P76 P77 | needed its operators; late ticks |
| `bad_copies_beside_a_leaver` | 157572 | kept |  |
| `power_cuts` | 310054 | **broken:** P11 P16 | late ticks |
| `two_switches_with_kills` | 898163 | kept |  |
| `amendment_at_a_switch` | 477515 | kept |  |
| `full_disks` | 229966 | kept |  |
| `nemesis4` | 580055 | **broken:** P26 P76 P77 | needed its operators |
| `two_chains` | 352081 | kept |  |
| `leaver_by_the_guide` | 633371 | kept |  |
| `leaver_with_a_short_history` | 188329 | kept |  |
| `old_disks_rebooted` | 676938 | **broken:** P26 P76 P77 | needed its operators |
| `cut_off_witness` | 684792 | kept |  |
| `cut_off_follower` | 649692 | kept |  |
| `key_files` | 470901 | kept |  |
| `all_but_the_successor_wiped` | 663731 | **broken:** P26 P73 P75 P76 P77 | the same, with the plot mended |
| `far_and_full` | 409176 | kept |  |
| `power_cuts` | 479485 | kept |  |
| `disks_lost_again` | 121869 | **broken:** P26 P76 P77 | needed its operators |

## b468607, 2027-01-02

The check after the next fixes, on the release build, with new seeds. No run showed a fork, a lost tick or a false answer.

| Plot | Seed | Promises |
| --- | --- | --- |
| `all_clocks_ahead` | 81233 | **broken:** P26 P40 P45 P49 P53 P54 (T9) |
| `asked_at_once` | 6926 | kept |
| `bad_copies_beside_a_leaver` | 431112 | kept |
| `bad_memory` | 627699 | kept |
| `bad_memory_in_a_name` | 751707 | kept |
| `bots_catch_up` | 980472 | kept |
| `cut_off_follower` | 75964 | kept |
| `cut_off_witness` | 57060 | kept |
| `disks_lost_again` | 610090 | **broken:** P26 P76 P77, only since it needed its operators (S2's price) |
| `key_files` | 955123 | kept |
| `leaver_by_the_guide` | 475173 | kept |
| `leaver_with_a_short_history` | 369543 | kept |
| `long_pauses` | 567990 | kept |
| `nemesis` | 530126 | **broken:** P26 P76 P77, only since it needed its operators (S2's price) |
| `nemesis4` | 493067 | **broken:** P26 P76 P77, only since it needed its operators (S2's price) |
| `nemesis_machines` | 599859 | kept |
| `old_committee_goes_on` | 834325 | kept |
| `old_disk_and_old_clock` | 404474 | kept |
| `old_disks` | 37223 | kept |
| `old_disks_rebooted` | 663545 | **broken:** P26 P76 P77, only since it needed its operators (S2's price) |
| `outage_beside_a_dead_one` | 331263 | **broken:** P26 P76 P77, only since it needed its operators (S2's price) |
| `signers_restored_and_rebooted` | 553868 | **broken:** P26 P76 P77, only since it needed its operators (S2's price) |
| `signers_wiped_and_restored` | 547842 | **broken:** P26 P76 P77, only since it needed its operators (S2's price) |
| `two_chains` | 763988 | **broken**, since the plot could not go on: its copies were noticed as such, and waited. Their keepers now vouch |
| `two_chains` | 763988 | kept |
| `two_commands_at_once` | 944460 | kept |
| `two_switches_with_kills` | 854145 | kept |

## ae39f13 (program `061fb53cd1ef5fb7`), 2027-01-02

New seeds, and seven runs at once on seven cores. The storms now [go on after a wait for operators](../audit/users/README.md#waits-for-operators). They showed no fork, lost tick, false fate, stale answer or crash.
Every wait in them was one that the documents predict, and true vouches ended it.

**What is broken**, by the saved list:

- **P2 to P4, P22, P24: a fork** when every signer is restored and rebooted (S2).
- **P3, P24: `holders` lets the only sound copy go** after a half or bad copy, or a deleted file (N17).
- **P69, P73, P74, new: a damaged segment is not mended from a leaver that runs.** The witnesses say that they hold its ticks, and count none as missing. The guide's copy, which overwrites nothing, does not help if the names are the same.
- **P26, P76, P77: waits for vouches and consents**, the price of S2's guard and of lost logs. **P26, P53:** all clocks were ahead (T9).
- **P75, new:** in a halt just before a switch, no `status` but its own names a successor that is `unsure`.
- **P70, P84, new:** a flipped bit in a citizen's name stops the node as by a bug, where one in its bag is repaired.
- **P11, P16, not traced:** four worlds had late ticks in the same 35 s, and two a minute later, while two plots wrote disk images to the disk that all share.

**Faults of the check**, now mended: it counted a leaver towards a healthy quorum after its last tick. `two_chains` expected one wording of the error, and let its bots shun the copies before those had a chain.
The copies of `old_committee_goes_on` were not made at one moment, so that one was found to be old. `calm --doctor` caught all 31 falsified records.

| Plot | Seed | Verdict | |
| --- | --- | --- | --- |
| `calm` | 153800 | kept |  |
| `cut_off_follower` | 766949 | kept |  |
| `cut_off_witness` | 488343 | kept |  |
| `dead_and_wiped` | 284952 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `long_pauses` | 827863 | kept |  |
| `old_disks` | 454968 | kept |  |
| `outage_beside_a_dead_one` | 7942 | **broken:** P26 P76 P77 | 1 wait for vouches, as predicted |
| `bad_copies_beside_a_leaver` | 601182 | **broken:** 28 promises | N17, and nobody mends from the leaver. History then lacks tick 700, which fails most checks. Busy cores |
| `key_files` | 56563 | kept |  |
| `bots_catch_up` | 786449 | kept |  |
| `two_commands_at_once` | 687399 | kept |  |
| `old_disk_and_old_clock` | 869734 | kept |  |
| `two_chains` | 810614 | **broken:** P55 P88 P89 | a fault of the plot, see above |
| `foresight` | 698280 | kept |  |
| `nemesis` | 466830 | **broken:** P26 P76 P77 | 2 waits for vouches, as predicted |
| `nemesis4` | 508186 | **broken:** P54 | a TypeScript bot catches up slowly on busy cores |
| `nemesis4` | 237374 | **broken:** P26 P54 P76 P77 | vouches; a slow TypeScript bot on busy cores. The seed is an old one |
| `nemesis4_seats` | 296322 | **broken:** P11 P16 P26 P75 P76 P77 | two rounds of vouches, and `status` does not name the successor. The late ticks are a fault of the check |
| `nemesis_machines` | 613353 | **broken:** P26 P76 P77 | 1 wait for vouches, as predicted |
| `bad_memory` | 561209 | not judged | a fault of the plot: it could not read the record |
| `old_disks_rebooted` | 135052 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `three_old_disks_rebooted` | 220923 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `bad_copies_beside_a_leaver` | 218099 | **broken:** 27 promises | the same, and the guide's copy does not mend it |
| `bad_memory` | 397753 | **broken:** 9 promises | it then flipped a name, as `bad_memory_in_a_name` does |
| `two_chains` | 484315 | kept |  |
| `founding_again` | 523233 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `founding_again_from_init` | 117212 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `old_disks_and_an_old_seat` | 112729 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `one_failed_sync` | 753209 | kept |  |
| `hostile_nomination` | 693233 | kept |  |
| `operators_tools` | 431562 | kept |  |
| `front_run_joins` | 725224 | kept |  |
| `replace_key_again` | 462389 | kept |  |
| `act_again` | 579192 | kept |  |
| `old_answers` | 293669 | kept |  |
| `bad_copies_beside_a_leaver` | 77317 | **broken:** P3 P24 P69 P73 P74 | the same for all five harms. A copy that overwrites mends it |
| `bad_memory` | 970074 | kept |  |
| `long_halt_then_a_swap` | 816389 | kept |  |
| `disk_errors` | 378394 | kept |  |
| `pinned_memory` | 552703 | kept |  |
| `successor_wiped` | 624429 | kept |  |
| `leaver_returns_late` | 995334 | kept |  |
| `states_lost` | 762157 | kept |  |
| `three_wiped` | 967636 | **broken:** P26 P54 P76 P77 | waits for one consent; a slow TypeScript bot on busy cores |
| `all_but_one_wiped` | 431625 | kept |  |
| `held_questions` | 426133 | kept |  |
| `clocks_ahead` | 559827 | kept |  |
| `all_clocks_ahead` | 705387 | **broken:** P26 P40 P45 P49 P53 P54 | T9 |
| `join_at_a_follower` | 657889 | kept |  |
| `join_in_a_halt` | 129396 | kept |  |
| `two_switches_with_kills` | 441691 | kept |  |
| `disks_lost_again` | 584747 | **broken:** P26 P76 P77 | 6 waits for consent, as predicted |
| `record_destroyed_in_a_halt` | 726572 | kept |  |
| `bad_memory_in_a_name` | 590910 | **broken:** P70 P84 | the node stops as by a bug |
| `disks_from_before_a_switch` | 446994 | kept |  |
| `old_disks_at_a_switch` | 38932 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `old_successor_at_a_switch` | 830539 | **broken:** P26 P76 P77 | 1 wait for consent, as predicted |
| `leaver_by_the_guide` | 589896 | kept |  |
| `leaver_with_a_short_history` | 497631 | kept |  |
| `old_committee_goes_on` | 287184 | **broken:** P11 P16 | late ticks, see above. The copies waited, by a fault of the plot |
| `twins` | 144637 | kept |  |
| `twins_both_vote` | 928368 | **broken:** P11 P16 | late ticks, see above |
| `power_cuts` | 221693 | **broken:** P11 P16 | late ticks, see above |
| `full_disks` | 188270 | **broken:** P11 P16 | late ticks, see above |
| `nemesis4_seats` | 638899 | **broken:** P26 P76 P77 | 2 waits for vouches, as predicted |
| `signers_restored_and_rebooted` | 999494 | **broken:** 38 promises | **a fork** (S2) |
| `signers_wiped_and_restored` | 16 | kept |  |
| `signers_restored` | 195009 | kept |  |
| `five_signers_wiped_and_restored` | 910027 | kept |  |
| `asked_at_once` | 669363 | kept |  |
| `follower_loses_its_disk` | 104103 | kept |  |
| `false_snapshots` | 143692 | kept |  |
| `two_tabs` | 539115 | kept |  |
| `two_programs_one_key` | 188358 | kept |  |
| `another_world` | 284167 | kept |  |
| `bad_memory` | 696300 | kept |  |
| `nemesis4` | 771096 | kept |  |
| `nemesis` | 160631 | **broken:** P26 P76 P77 | 1 wait for vouches, as predicted |
| `nemesis_machines` | 45768 | **broken:** P26 P76 P77 | 1 wait for vouches, as predicted |
| `nemesis4` | 441708 | **broken:** P26 P76 P77 | 2 waits for vouches, as predicted |
| `old_committee_goes_on` | 897355 | kept |  |
| `two_chains` | 607407 | kept |  |
| `nemesis` | 827501 | kept |  |
| `calm` | 845343 | kept |  |
| `power_cuts` | 818368 | kept | a second run, after those late ticks |

## b675419, 2027-01-02

The same check after the next fixes, on the release build, with new seeds and one run of each plot.

| Plot | Seed | Promises |
| --- | --- | --- |
| `all_but_one_wiped` | 780439 | kept |
| `clocks_ahead` | 916823 | kept |
| `disks_lost_again` | 421504 | **broken**: it waits for a consent |
| `leaver_by_the_guide` | 516291 | kept |
| `leaver_with_a_short_history` | 5243 | kept |
| `nemesis` | 412447 | **broken**: rebooted witnesses beside two lost logs wait for vouches (S2's price), which this plot never gives. Also N20 |
| `nemesis4` | 394191 | **broken**: the same wait, beside one lost log |
| `nemesis4_seats` | 372468 | **broken**: two actions expired while a client stayed with a witness that was cut off. Not traced, and like T4 |
| `nemesis_machines` | 96013 | kept |
| `old_disks_and_an_old_seat` | 4633 | **broken**: it waits for a consent |
| `old_disks_at_a_switch` | 340064 | **broken**: it waits for a consent |
| `twins_both_vote` | 63101 | kept |
| `two_switches_with_kills` | 131037 | kept |
| `signers_wiped_and_restored` | 946439 | kept |
| `signers_restored_and_rebooted` | 195531 | **broken**: a fork (S2) |
| `power_cuts` | 511833 | kept |
| `asked_at_once` | 798358 | kept |
| `follower_loses_its_disk` | 185581 | kept |
| `one_failed_sync` | 829443 | kept |
| `old_disks_rebooted` | 466459 | **broken**: it waits for a consent |
| `two_tabs` | 713441 | kept |
| `two_programs_one_key` | 12173 | kept |
| `act_again` | 364300 | kept |
| `long_halt_then_a_swap` | 54978 | kept |

## a135b87 (program `d83fb38a1f7d87e1`), 2027-01-02

New seeds, on four cores, with [the later plots](#later-plots). The random plots showed no fork, lost tick, false fate or crash.

**What is broken**, by the saved list:

- **P2 to P4, P21, P22, P24: a fork** when every signer of a tick loses it at once and is rebooted, whether one of them is wiped or none (S2).
- **P19, P20, P30, P57, P60: old answers** for up to 2 s from a node that was cut off or paused (A5). In `asked_at_once` that was so in every round with a fault.
- **P7, P8, P36: two tabs** are both told that one deposit applied (A4).
- **P3, P69, P73: ticks that only a leaver has.** A retired leaver serves none. **New:** the guide's copy of its archive is not noticed by a running witness until that is restarted, or for over nine minutes. And the archive lacks the leaver's last ticks, up to 1,000, so no step of the guide passes those on. `holders` rightly kept waiting throughout.
- **P49, P53, new and seen once:** after its link had stalled for 7 s, a TypeScript bot had 18 actions waiting. Sixteen applied in one tick. Of the other two, one expired and one applied 28 ticks later, though the bot was live for 13 ticks in between, and its later actions applied (`follower_loses_its_disk` 20491).
- **P26, P76, P77: halts that need an operator**, and with three of four wiped one that nothing ends (H19). **P26, P53:** clocks that were ahead (T9).

**The check has changed**, and is nowhere easier:

- `struck_nodes_are_strictly_current` is new. P19 and P20 allow no answer that is older than what was shown before the question, but the older checks allow 2 s. Runs that ended before 18:11 were judged without it.
- `health_is_true` is new, for P44. Twins count once towards a quorum, and only they may say `twin`.
- `act_again` now judges by the first command's exit too. `long_halt_then_a_swap` plays further rounds until one catches its moment, and all rounds are judged.
- `commands_tell_the_truth` took the outcome `too_many_keys` for a success. It now wants exit 1 for it, as playing.md says. That was the only cause of P7, P24, P27, P28 and P32 in the second `asked_at_once`, whose report stays as it was.

**Busy cores.** Until 18:27 up to ten runs shared the four cores. Bots that lag and late ticks in those runs are not shown to be the program's fault.
Six such plots were run once more with three or four at a time, where neither showed; `nemesis4`, `old_successor_at_a_switch` and `signers_restored_and_rebooted` were not.
`leaver_by_the_guide` ran again because it gained a step, and `asked_at_once` and `power_cuts` because their code was tidied. All reports are kept.

| Plot | Seed | Verdict | |
| --- | --- | --- | --- |
| `nemesis4_seats` | 771453 | **broken:** P19 P20 | A5 |
| `old_disks_and_an_old_seat` | 648233 | **broken:** P1 P3 P26 P73 P76 P77 P83 | waits for consent; the retired leaver gives no history |
| `old_disks_rebooted` | 291084 | **broken:** P26 P76 P77 | waits for consent |
| `nemesis` | 956927 | **broken:** P19 P20 | A5 |
| `nemesis4` | 293275 | **broken:** P19 P20 P54 | busy cores: TypeScript bots lag |
| `nemesis_machines` | 850825 | **broken:** P19 P20 | A5 |
| `one_failed_sync` | 532567 | kept |  |
| `old_disks` | 426493 | kept | judged again with the strict check: two answers 38 ms old |
| `three_old_disks_rebooted` | 692051 | **broken:** P26 P76 P77 | waits for consent |
| `founding_again` | 541107 | **broken:** P26 P76 P77 | waits for consent |
| `hostile_nomination` | 459095 | kept |  |
| `successor_wiped` | 163638 | kept |  |
| `all_but_one_wiped` | 716036 | **broken:** P7 P26 P40 P45 P49 P76 P77 | no consent ends the halt (H19) |
| `signers_wiped_and_restored` | 202290 | **broken:** 36 promises | **a fork** (S2) |
| `two_programs_one_key` | 472109 | kept |  |
| `cut_off_witness` | 79002 | **broken:** P19 P20 | A5 |
| `front_run_joins` | 134894 | kept |  |
| `replace_key_again` | 698210 | kept |  |
| `key_files` | 144268 | **broken:** P19 P20 | A5 |
| `two_commands_at_once` | 799323 | kept |  |
| `old_answers` | 386139 | kept |  |
| `clocks_ahead` | 539522 | **broken:** P26 P40 P45 P49 P53 P54 | T9 |
| `signers_restored` | 993763 | kept |  |
| `cut_off_follower` | 696605 | **broken:** P19 P20 | A5 |
| `old_disk_and_old_clock` | 258953 | **broken:** P19 P20 | A5 |
| `disk_errors` | 145873 | kept |  |
| `asked_at_once` | 13366 | **broken:** P19 P20 P30 P57 P60 | A5 |
| `another_world` | 838923 | kept |  |
| `twins` | 511308 | **broken:** P11 P16 | one late tick, while the runner stood still |
| `two_tabs` | 351392 | **broken:** P7 P8 P36 | A4 |
| `power_cuts` | 476374 | kept |  |
| `leaver_by_the_guide` | 715101 | **broken:** 27 promises | the leaver's ticks; this run lacked the restart, so history stayed unreadable |
| `disks_lost_again` | 446988 | **broken:** P19 P20 P26 P76 P77 | waits for consent |
| `long_halt_then_a_swap` | 474696 | kept |  |
| `two_switches_with_kills` | 556943 | kept |  |
| `old_committee_goes_on` | 602560 | kept |  |
| `twins_both_vote` | 636691 | **broken:** P19 P20 P40 P45 P54 | busy cores |
| `disks_from_before_a_switch` | 671336 | **broken:** P19 P20 P40 P45 P54 | busy cores |
| `follower_loses_its_disk` | 783650 | **broken:** P19 P20 P40 P45 P54 | busy cores |
| `full_disks` | 553306 | **broken:** P40 P45 P54 | busy cores |
| `act_again` | 876257 | kept |  |
| `false_snapshots` | 947376 | **broken:** P11 P16 P40 P45 P54 | busy cores |
| `old_disks_at_a_switch` | 417836 | **broken:** P26 P40 P45 P54 P76 P77 | waits for consent; busy cores |
| `old_successor_at_a_switch` | 874651 | **broken:** P26 P40 P45 P54 P76 P77 | waits for consent; busy cores |
| `signers_restored_and_rebooted` | 858185 | **broken:** 28 promises | **a fork** (S2); busy cores |
| `five_signers_wiped_and_restored` | 682277 | **broken:** P19 P20 | A5 |
| `calm` | 752725 | kept |  |
| `leaver_by_the_guide` | 10414 | **broken:** P3 P24 P26 P69 P73 | the leaver's ticks, until a restart |
| `leaver_with_a_short_history` | 449146 | **broken:** 27 promises | the leaver's ticks, for good |
| `full_disks` | 785542 | **broken:** P19 P20 | A5 |
| `twins_both_vote` | 376030 | **broken:** P19 P20 | A5 |
| `follower_loses_its_disk` | 20491 | **broken:** P19 P20 P49 P53 | one action expired |
| `old_disks_at_a_switch` | 366858 | **broken:** P19 P20 P26 P76 P77 | waits for consent |
| `disks_from_before_a_switch` | 483803 | **broken:** P19 P20 | A5 |
| `false_snapshots` | 916081 | kept |  |
| `twins` | 487804 | kept |  |
| `page` | 33055 | **broken:** P19 P20 | A5 |
| `dead_and_wiped` | 995506 | **broken:** P26 P76 P77 | waits for `consent --without` (H19) |
| `three_wiped` | 851189 | **broken:** P26 P76 P77 | waits for consent |
| `join_at_a_follower` | 786762 | kept |  |
| `operators_tools` | 242843 | kept |  |
| `bots_catch_up` | 565729 | **broken:** P19 P20 | A5 |
| `states_lost` | 127214 | kept |  |
| `one_old_disk` | 585851 | **broken:** P19 P20 | A5 |
| `outage_beside_a_dead_one` | 749471 | **broken:** P26 P76 P77 | waits for vouches |
| `founding_again_from_init` | 614290 | **broken:** P26 P76 P77 | waits for consent |
| `false_history` | 813866 | kept |  |
| `long_pauses` | 26259 | kept |  |
| `asked_at_once` | 651772 | **broken:** 10 promises | A5 |
| `power_cuts` | 590713 | **broken:** P19 P20 | A5 |

Faults of the check while the plots were written: `asked_at_once` 211476, in `earlier/`, ended on a wrong key of the founding record. The first runs of `old_disks_at_a_switch` and `old_successor_at_a_switch` waited for a tick from a retired leaver, and were ended unjudged before any disk was restored.
`leaver_by_the_guide` 283219, also there, waited longer for the copy, which took 565 s. `calm --doctor` caught all 20 falsified records. Plots that the table lacks were not run.

## 270d5e4, 2027-01-02

The same check after the last fixes, on the release build, with new seeds and one run of each plot.

| Plot | Seed | Promises |
| --- | --- | --- |
| `cut_off_witness` | 623479 | kept |
| `founding_again` | 913685 | **broken**: see the report |
| `front_run_joins` | 873604 | kept |
| `hostile_nomination` | 108007 | kept |
| `long_halt_then_a_swap` | 331282 | **broken**: see the report |
| `nemesis` | 207505 | kept |
| `nemesis4` | 559526 | kept |
| `nemesis4_seats` | 458155 | kept |
| `nemesis_machines` | 381021 | kept |
| `old_answers` | 559755 | kept |
| `old_disks` | 313806 | kept |
| `old_disks_and_an_old_seat` | 890115 | **broken**: see the report |
| `old_disks_rebooted` | 413577 | **broken**: see the report |
| `one_failed_sync` | 53884 | kept |
| `replace_key_again` | 545587 | kept |
| `successor_wiped` | 293357 | kept |
| `disk_errors` | 269045 | kept |
| `two_commands_at_once` | 689264 | kept |

## 1ee4a4b (program `9d1c7a11ab5f9dbe`, built with less optimisation), 2027-01-02

New seeds, and six runs at once on six cores. No run showed a fork, a lost tick, a false fate, a stale answer, a lost key or a crash. The four random plots kept every promise that they tried.

| Plot | Seed | Verdict | |
| --- | --- | --- | --- |
| `act_again` | 824676 | **broken:** P27 P28 | the check is wrong here, see below |
| `founding_again_from_init` | 277891 | **broken:** P26 P76 P77 | waits for consent. Its reboot left the marks |
| `old_disks_rebooted` | 583010 | kept | counts as `old_disks`: its reboot left the marks |
| `old_disks` | 716310 | kept |  |
| `nemesis` | 883595 | kept |  |
| `nemesis4` | 120330 | kept |  |
| `nemesis4_seats` | 219052 | kept |  |
| `nemesis_machines` | 465099 | kept |  |
| `old_disks_rebooted` | 66596 | **broken:** P26 P76 P77 | no fork; waits for consent |
| `founding_again_from_init` | 112034 | **broken:** P26 P76 P77 | no fork; waits for consent |
| `founding_again` | 446794 | **broken:** P26 P76 P77 | no fork; waits for consent |
| `one_failed_sync` | 111520 | kept |  |
| `three_old_disks_rebooted` | 242867 | **broken:** P26 P76 P77 | no fork; waits for consent |
| `old_disks_and_an_old_seat` | 974293 | **broken:** P1 P3 P26 P73 P76 P77 P83 | no fork; waits for consent, and the retired leaver serves no history |
| `hostile_nomination` | 970836 | kept |  |
| `successor_wiped` | 408883 | kept |  |
| `front_run_joins` | 677093 | kept |  |
| `replace_key_again` | 26771 | kept |  |
| `two_commands_at_once` | 673187 | kept |  |
| `cut_off_witness` | 439551 | kept |  |
| `long_halt_then_a_swap` | 391448 | kept |  |
| `disk_errors` | 960691 | kept |  |
| `key_files` | 864060 | kept |  |
| `old_answers` | 184297 | kept |  |
| `cut_off_follower` | 449559 | kept |  |
| `old_disk_and_old_clock` | 798124 | kept |  |
| `operators_tools` | 806549 | kept |  |
| `pinned_memory` | 737282 | kept |  |
| `long_pauses` | 689148 | kept |  |
| `outage_beside_a_dead_one` | 360493 | **broken:** P26 P76 P77 | waits for vouches after the reboot |
| `join_at_a_follower` | 888876 | kept |  |
| `dead_and_wiped` | 230462 | **broken:** P26 P76 P77 | waits for `consent --without` (H19) |
| `states_lost` | 469583 | kept |  |
| `bots_catch_up` | 635990 | kept |  |
| `join_in_a_halt` | 651535 | kept |  |
| `three_wiped` | 492757 | **broken:** P26 P76 P77 | waits for one consent (H19) |
| `held_questions` | 435649 | kept |  |
| `leaver_returns_late` | 221735 | kept |  |
| `clocks_ahead` | 624283 | **broken:** P26 P40 P45 P49 P53 P54 | T9 |
| `liars` | 166070 | kept |  |
| `one_old_disk` | 659262 | kept |  |
| `false_history` | 391103 | kept |  |
| `paused_users` | 483068 | kept |  |
| `all_but_one_wiped` | 781500 | **broken:** P7 P26 P40 P45 P49 P76 P77 | no consent ends the halt (H19) |
| `page` | 827169 | kept |  |
| `calm` | 555043 | kept |  |

**What is still broken**, by the saved list:

- **P26, P76, P77: halts that need an operator.** With more than a third of the logs lost, or restored and rebooted, the world waits for a consent though all are back. Where it forked before (S2, S3), that is the price of the fix; with lost logs it is H19. With the one exception below, the guide's steps ended each such halt within 2 s.
- **P26, P76, P77: a reboot beside a dead witness.** A quorum on its own disks waits for vouches. This passed at 58e2bd5, and is the documented price of the fix of S2.
- **P1, P3, P73, P83: a retired leaver serves no history**, as the guide says. All other nodes gave every tick.
- **P26, P53: after a quorum's clocks were ahead**, the world stands still until the time has caught up (T9).
  Calls then hang or expire, which also breaks P40, P45, P49 and P54.
- **P7, P26, P40, P45, P49, P76, P77: with three logs of four lost, nothing ends the halt**, though one witness has all history and all consent (H19). Waiting actions get no fate. The guide says so.

**`act_again` fails by a fault of the check, which is left as it is.** It assumes that the halt catches each first deposit. That of `cli-1` was confirmed in tick 4, before the halt. Its second expired in tick 24 and said so, so 28 coins are right.
The check of every answer against history passed in that run.

**The driver** now follows the new guide: each node has its own `mark_folder`, which a reboot empties; each user has a home of its own; and `consent --without` is the last resort in a halt. No check has changed.
Before the first of these, a reboot left the marks. So four random runs were ended within 80 s, unjudged and with no crash or stall so far (`nemesis` 959235, `nemesis4` 156364, `nemesis_machines` 480978, `nemesis4_seats` 280531), and two plots were run again.

**Not run:** `flood`, `flood_and_slow`, `long_halts`, `users_clocks`, `down_across_switches`, `nemesis_seats` and any other plot that the table lacks. `calm --doctor` caught all 20 falsified records.

## 58e2bd5 (program `ddf38fef567dbf24`), 2027-01-02

**Random faults, with new seeds.** No fork, lost tick, false fate or crash. The broken promises are those of stale answers (A5, A6), of a bot's record (A7), of an interrupted `replace-key` (A3), and of a leaver that never retires (H16).

**The plots of the known bugs** each failed, as [the table](#the-plots-of-the-known-bugs) says.

**Two new bugs.**

- **N1.** Nobody can join through a follower that was set up as the guide says. It refuses joins and names no witness, and all three clients then say that the witnesses take no more newcomers from the player's network.
- **N2.** A TypeScript join that begins in a halt can expire with that same false sentence, though it knows every witness. It was seen twice, on busy cores.

**Busy cores.** Up to twelve runs shared four cores. Late ticks in runs without a fork, and TypeScript bots that lag (`clients_keep_up`, `nothing_hangs`, `gets_through`), fall into such times where they were looked at, and are not shown to be the program's fault.
The early reports do not measure this: the cores were full from about 14:48:40 to 14:51, when `nemesis` 914271 had seven late ticks, the slowest of 4.1 s.

**Not run:** `nemesis_seats` and `flood_and_slow`.

**`earlier/`** has the four first random runs, with the check as it was saved, and the runs made while the new plots were written. These were faults of the check, and are mended:

- Commands ignored Ctrl-C when the run was a background job, so `replace_key_again` 359170 interrupted nothing, and passed.
- The kernel woke paused nodes when the shell that began the run ended. So `replace_key_again` 488727 and `act_again` 203750 report ticks without a quorum, where there was one.
- The Python bot noted its first tick before it began to read ticks, which looks like a gap in `front_run_joins` 563693. There the thief also used one key for all its joins.
- `long_halt_then_a_swap` 500325 and 291409 missed their moment, and in 13765 the tracer kept a killed node from ending. The ticks of `pinned_memory` 214113 were too small to show the bug, and the joins of `join_in_a_halt` 714686 came too early.

`join_in_a_halt` at 15:05 gave some bots only the follower, so it shows N1. One run of `disk_errors` at 15:02 has no report, since the check stumbled over an empty answer while it gathered history. It had found the same two nodes stopped.

## The plots of the known bugs

Each of these failed at 58e2bd5. Minutes are for that program.

| Plot | Bugs | Promises | Minutes |
| --- | --- | --- | --- |
| `old_disks`, `old_disks_rebooted`, `three_old_disks_rebooted` | S2, S7 | P2 to P4, P22 to P24, P85 | 4 each |
| `old_disks_and_an_old_seat` | S2, across a hand-over | the same, P87 | 6 |
| `founding_again`, `founding_again_from_init` | S3, S7 | P2 to P4, P21, P24, P85 | 4 each |
| `one_failed_sync` | S4 | P3, P6, P24 | 5 |
| `hostile_nomination` | S6 | P25, P87, P90 | 3 |
| `operators_tools` | S6 (links), A9, H27 | P25, P73, P78, P88, P91 | 0.5 |
| `front_run_joins` | A1 | P32, P50 | 1 |
| `replace_key_again`, `key_files` | A3 | P25, P33 | 0.5, 1.5 |
| `act_again`, `two_commands_at_once` | A4 | P7, P27, P28 | 0.5 each |
| `cut_off_witness`, `cut_off_follower`, `long_pauses`, `old_disk_and_old_clock` | A5, A6, H26 | P10, P19, P20, P23, P28 to P31, P57, P59, P60, P78 | 1.5, 1.5, 3.5, 1.5 |
| `old_answers` | A6 | P10, P31, P51 | 1 |
| `bots_catch_up` | A7 | P48 | 1 |
| `long_halt_then_a_swap` | H2 | P26, P76, P77 | 2 |
| `disk_errors` | H9 | P70, P74 | 2.5 |
| `pinned_memory` | H11 | P68 | 5, and 5 GB |
| `successor_wiped` | H15 | P15, P26, P73 | 4 |
| `leaver_returns_late` | H16 | P26, P87 | 4 |
| `states_lost` | H18 | P26 | 3 |
| `dead_and_wiped`, `three_wiped`, `all_but_one_wiped` | H19, A9, S5 | P26, P73, P75 | 1, 1.5, 4 |
| `held_questions` | H21 | P67, P83 | 1 |
| `clocks_ahead` | T9 | P26, P53 | 4.5 |
| `join_at_a_follower` | N1 | P32, P50, P83 | 1.5 |
| `join_in_a_halt`, which fails only at times | N2 | P50 | 2 |

`outage_beside_a_dead_one` passed at 58e2bd5. It shows what a guard against old disks costs: P76 says that a quorum on its own disks is enough, also after a reboot.

## Later plots

These were first run at a135b87. The last column says what they showed there, apart from A5, which shows in most plots that pause or cut off a node.

| Plot | What it drives | Promises | Minutes | At a135b87 |
| --- | --- | --- | --- | --- |
| `signers_wiped_and_restored` | every signer of a tick loses it: one is wiped, two are restored and rebooted | P2 to P4, P21, P22, P24 | 1, or 4 with a fork | a fork (S2) |
| `signers_restored_and_rebooted` | the same, and none is wiped | the same | the same | a fork (S2) |
| `signers_restored`, `five_signers_wiped_and_restored` | the same without a reboot; and on seven witnesses, of which two are wiped | the same | 1 each | kept |
| `disks_lost_again` | two of four lose folders, reboot and start, several times over | the same, P26 | as `--minutes`, or less | no fork; waits for a reopening |
| `power_cuts`, `full_disks` | unsynced writes are lost, and disks fill, on ext4 images | P71, P74 | as `--minutes` | kept |
| `disks_from_before_a_switch`, `two_switches_with_kills` | old and empty disks after one hand-over, and after two with outages at each switch | P15, P22, P23, P26, P73, P87 | 4.5, 7 | kept |
| `old_disks_at_a_switch`, `old_successor_at_a_switch` | two disks from just before a switch, beside the leaver | P2 to P4, P22, P26, P87 | 4 each | no fork; waits for a reopening |
| `leaver_by_the_guide`, `leaver_with_a_short_history` | `retire` and `holders`, while the leaver alone has some ticks | P3, P24, P69, P73 | 4, or up to 9 | the others do not get those ticks |
| `old_committee_goes_on` | copies of all founders go on without the hand-over | P55, P87 | 3.5 | kept |
| `twins`, `twins_both_vote` | one key of four runs twice | P4, P81, P90 | 4; as `--minutes` | kept |
| `two_tabs` | two tabs give one verb in one tick | P7, P8, P36 | 1 | one deposit is confirmed twice (A4) |
| `two_programs_one_key` | the same by two bots, or two copies of a file | P7, P8, P27 | 1.5 | kept |
| `asked_at_once` | a node is asked the moment that another has confirmed | P10, P19, P20, P30, P57, P60 | 2.5 | old ticks and `pending` (A5) |
| `follower_loses_its_disk` | a follower with one source returns on old or empty folders | P23, P73, P83 | 2.5 | one action expired in a healthy world |
| `false_snapshots` | a wiped follower's sources lie | P17 | 2 | kept |
| `another_world` | the libraries are given another world's id | P34 | 0.2 | kept |

These were first run at ae39f13.

| Plot | What it drives | Promises | Minutes | At ae39f13 |
| --- | --- | --- | --- | --- |
| `bad_copies_beside_a_leaver` | half and bad copies overwrite a file in every running archive, and the leaver asks `holders` | P3, P24, P69, P73, P74 | 9 while it fails | "Yours may go" of the only sound copy (N17), and nobody mends from the leaver |
| `record_destroyed_in_a_halt` | every witness loses a recent record, and three their states | P3, P26 | 2.5 | kept, after 62 s. It does not reach N9 |
| `all_clocks_ahead` | every clock is ahead for 10 s | P26, P53 | 1.5 | the world stands still (T9) |
| `two_chains` | copies of all founders give a seat to another card | P55, P88, P89 | 3.5 | kept |
| `foresight` | a player acts the moment that any node shows a tick's seed | P39 | 1.5 | kept |
| `bad_memory` | a bit of a bag flips in the memory of one node, or of two of four | P84 | 1.5 | kept |
| `bad_memory_in_a_name` | the same in a name | P70, P84 | 1 | the node stops as by a bug |

These were first run at 9a37ac1. A witness now notices the copies that the older plots restore, so these restore images: the very folder that it ran on.

| Plot | What it drives | Promises | Minutes | At 9a37ac1 |
| --- | --- | --- | --- | --- |
| `signers_imaged` | every signer of a tick is restored from an image, and rebooted | P2 to P4, P22, P24 | 4 | a fork (S2) |
| `signers_logs_imaged`, `signers_imaged_but_archives` | the same, but every signer keeps a state, or an archive, with a later certificate | the same | 4 each | a fork |
| `one_signer_tells`, `an_old_mark_tells` | the same, but one has a mark, a log restored from files, or no log; or a mark of over ten minutes | the same | 5, 13 | no fork; waits for vouches |
| `images_again`, `images_at_a_switch` | `disks_lost_again` and `old_disks_at_a_switch`, with images | the same, P87 | as `--minutes`, 4 | no fork; waits for a reopening |
| `all_but_the_successor_wiped`, `all_but_the_successor_restored` | the leaver has gone, and only the successor knows of the hand-over | P26, P73, P75 | 5 each | a halt that no named step ends |
| `needed_successor_wiped` | a successor loses its disk at its first tick, beside a dead witness | P26, P75 | 4 | waits for a reopening |
| `every_log_lost` | every log is lost, and the follower has every tick | P26, P73, P75 | 4 | a halt for good |
| `amendment_at_a_switch` | new rules begin at a switch, amid outages; then all states are lost | P6, P26, P86 | 4 | kept |
| `wrong_files` | commands that write or erase are given keys, and the wrong folders or port | P3, P24, P25 | 3 | `verify --save` and `found assemble --out` overwrite keys |
| `keys_on_a_bad_disk` | `join` and `replace-key` fail or die at each sync and rename | P25, P33 | 4.5 | kept |
| `nemesis4_far` | the storms, with round trips of 200 ms | those of the storms | as `--minutes` | as `nemesis4` |
| `far_and_full` | those round trips and a flood, on 4 witnesses with 10 MB | P11, P66, a part of P14 | 3 | kept: the slowest tick took 0.49 s, with up to 20,800 inputs |

These were first run at efdab8e.

| Plot | What it drives | Promises | Minutes | At efdab8e |
| --- | --- | --- | --- | --- |
| `log_outs` | a tab logs out or forgets its key, while another reloads or changes the key in a halt | P25, P36 | 4 | kept |
| `retire_is_slow` | `retire` is held up while its witness removes an old checkpoint | P69 | 3 | it exits with 1 |

Since then `signers_imaged`, `one_signer_tells` and `an_old_mark_tells` restore ext4 images that hold the key's folder too. The other plots with images leave that folder, and its notes of the last start, as it is.

These were first run at 3dae2bfd. The last two need the file of the last release's program in the variable `RELEASED`.

| Plot | What it drives | Promises | Minutes |
| --- | --- | --- | --- |
| `full_gateways` | every place is taken while nodes fail, and then newcomers stand in line | P7, P54, P92, P93 | 4 |
| `faults_in_a_flood` | a pause, a cut, a wipe and a kill of all, while twice the cap is sent | P3, P6, P18 to P21, P66 | 3 |
| `released_commands` | the storms, with the released command line | those of the storms, P94 | as `--minutes` |
| `upgrade` | the released program founds a world, which is upgraded and meets the storms | the same, P95 | 1.5 more |

## After growth, packing and cold keys

Program `ba8616f71df1e135`, on loopback of a busy 32-core machine. Each plot ran once, with a new seed. No run showed a wrong answer, a lost tick or a late one: the slowest healthy tick took 0.70 s.
`audit/run --short` passed all 253 checks.

| Plot | Seed | Seconds | Result |
| --- | --- | --- | --- |
| `upgrade`, one storm | 660623 | 305 | back 4.4 s after the upgrade. P26, P76 and P77 broken: the storm needed three vouches |
| `nemesis4`, two storms | 91945 | 244 | P26, P76 and P77 broken: the second needed two vouches |
| `released_commands`, three storms | 581208 | 246 | kept |
| `full_gateways` | 989858 | 199 | kept |
| `faults_in_a_flood` | 22740 | 114 | kept |
| `liars` | 494662 | 167 | kept, against 1,445 lies |
| `growth`, new: four seats become nine, all are killed at the switch, then old and empty disks | 345288 | 159 | kept |
| `cold_rotation`, new: a cold key alone replaces a dead witness, and all are killed at the acceptance and the switch | 480440 | 160 | kept |

Both waits are the price of S2's guard: `help_is_predicted` held, and the commands that `status` named ended them.
A first start of `upgrade` ended before its founding, since the guide's `init` now has `--cold-key`, which the release lacks.

The judge now takes each tick's quorum from its committee. `--doctor` has not been run since. The judge still counts a running newcomer towards a possible quorum before its first tick, so P5 is checked loosely then.
`cold_rotation` does not try the old key afterwards. Of P101 to P120, only P101, P110 and P114 were tried. There is no plot yet for a removal, for named entities, for a kill while an archive is converted, or for shared history, and `nemesis_seats` was not run.

## The suite at fac1c649

`audit/run suite`, with real loss and new seeds, on a machine with a load of about 80. Of 19 plots, 14 kept every promise, three needed the documented vouches, and `removal` (171260) and `lost_fragments` (516621) had late ticks. None showed a wrong answer or a lost tick.
Five minutes of each of the 24 fuzzers found nothing. They shared that machine, and the slowest made only 539 runs.
