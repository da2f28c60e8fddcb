# Ordinary machines

**Decision.** Nothing around a witness may stop it or mislead its operator: not its log's reader, a signal, a stray file, an editor or a proxy.
Each kind of fault is handled in one place, so that a new command or setting inherits the fix.
What can be read safely is read. What cannot, such as `~` in a path, is refused with its cause, and never guessed at.
The reason: of 24 faults that other servers' users have reported, 93ed34e had 12. None forked a world, but several kept a witness down.
The tests are in `crates/hollowmere/tests/deployments`. Thirteen fail with the program of 93ed34e; the other opens a world that it stored.

## Closed output

Seven commands panicked when piped into `head`.

| Option | |
| --- | --- |
| Restore SIGPIPE, or exit in a panic hook | Not built. A command that prints before it writes would end half done, and SIGPIPE would also end a witness whose log reader has gone. |
| Check every write | Not built. The next new command would forget. |
| **Shadow `print!`, `println!` and `eprintln!` in the crate** | The work is finished and the exit status is true. Any other failure, such as a full disk, fails the command at its end. |

## A stalled log reader

A full pipe stopped signing and `/health`. Now one thread writes, behind a queue of 8,192 lines, and further lines are dropped and counted.
The queue is our own, of some 50 lines, because the panic hook and the re-execution after a disk error must flush it with a time limit and learn whether it moves.
The panic hook now stops the signing and writes its note before it prints. The cost: a kill loses the lines that were still queued.

## Foreign files in a log

The storage library refuses a whole folder for one name that is not hex. The witness then re-executed itself every second, and named no file.

| Option | |
| --- | --- |
| List the folders ourselves | Not built. The library's scan also syncs the folder, so we would copy its rules for durability. |
| Refuse to start, and name the file | Safe, but a `.DS_Store` would keep a witness down until somebody looks. |
| **Move them to `foreign/` at the start** | Nothing is deleted. A name that stands for a missing log file, such as `0000000000000001.gz`, is still refused, since it may hold votes. |

## A shortage of threads

Libraries panic when they are refused a thread, and every panic counted as a bug that blocks later starts. A panic that quotes EAGAIN, ENOMEM, EMFILE or ENFILE now ends the process without a note.

**Wrong guess:** that this was all. The test, which tries every limit from 1 to 16, found a second way. A refused thread made the gateway's runtime drop its half-built pool inside the witness's runtime,
and that panic names no shortage. The runtime is now built on a plain thread.

## A witness that signs nothing

With its log's writes hung, a witness said `signing` for as long as it was watched, 100 s. The phase is now `stalled` once 10 s and 8 certified ticks have passed without its own attestation.
Time alone would accuse it before the first tick, and ticks alone in the rush after a halt. A witness that is always slower than the certificate is also `stalled`, as its peers see it too.

**Wrong guess:** the first test delayed `fdatasync`, and nothing happened. The lanes' log writes with `pwritev2` and `RWF_DSYNC`.

[A hung state disk](bugs/operators-hung-state-disk.md) has a report of its own.

## The key

A group may read the key only if the file is read-only or another user's, as mounted secrets are. To allow any group of the process would expose a carelessly copied key where all users share one group.

Linux ignores `LimitCORE=0` when it pipes a dump to a handler. The witness makes itself undumpable, but only under that hard limit: doing so always would also hide
`/proc/PID/fd` from the same user, and the lab and the audit read it.

## A mark folder that only the witness is told of

`found endorse` leaves the founding's word in the `mark_folder`. Founders who gave `--mark-folder` only to `hollowmere witness`, which was enough under 93ed34e, were all unsure, and their world waited for vouches.
A witness whose folder has no mark now moves one there from the default folder, if that bears the present seal. It trusts nothing that a start with the default folder would not have trusted.
Keeping the word beside the key was rejected, since a snapshot of the file system would bring it back.

A first start under another user, or over ten minutes after the first tick was due, still needs a vouch. That is [by design](restarts.md#wrong-guesses): a late start cannot be told from a restored folder.

## Building without our lock file

Commonware's crates accept later versions of each other, and 2026.10.0 does not compile with the macros of 2026.12.0. All 20 are now pinned.
The indirect ones are named under `cfg(any())`, which Cargo resolves and never builds, so no feature changes. `.ci/outside` fails on a crate that is not pinned, even while it still compiles.
It builds without the optimiser: 16 minutes of processor time on idle cores, and then 66 s for the two worlds.

## Two builds together

In CI the two builds of `two_builds_run_together_…` differ only in their hash. It was run once with two real ones: `EARLIER_BUILD` named the program of d66bea8a, beside one with the fixes of [the second reading](bugs/second-reading-of-seats.md).
Four witnesses ran on loopback under 20 players. Three were upgraded in turn, and ticks went on in each absence, twice on the signatures of both builds. It passed in 30 s.
Those two builds send the same messages, so the run says nothing of an upgrade that changes them.

## A stored world

`vectors/stored/93ed34e.tar.xz` has four witnesses, a follower with an index, and a citizen, after an amendment and a hand-over. It takes 0.7 MB; with a first state of 1 MB it took 1.8 MB.
The test sets the clock back to the day of the recording, or years of overdue ticks would come first. It starts each node alone before it starts all, so that no peer can supply what failed to open.
An unpacked log has new change times, so the test stands for an upgrade with a reboot, and not for one with the marks kept.
