# An action's bytes, from its batch to the archive

**Decision.** A busy world's ticks are packed from memory, and not from the log's files. A file is removed once its frames' heads and the hashes of its stored entries are as this run remembers them.
Both logs still write through the page cache, and pools of signatures keep their size.
**Reason.** Each file was read and hashed twice, and each pack was unpacked twice. Those steps are gone from the profile, with every sync and both reads of the archive still there.
**Result.** By their own functions, 0.23 of 1.9 µs an action, where the aim was 1.0, and [0.1 of the signatures' 4.0](release-profile.md#the-signature-library-alone). It costs up to 96 MiB of memory, and the open file's size.

## The count

How often a witness goes over an action's 130 to 150 bytes, outside the links, the signature's check and execution.

| | Before | Now | Floor | |
| --- | ---: | ---: | ---: | --- |
| Unpacked | 3 | 2 | 2 | the batch; the pack, as a test before it is stored; ~~the pack, before a file goes~~ |
| Packed or encoded | 2 | 2 | 2 | the record; the pack |
| Walked through | 2 | 1 | 1 | the batch's actions; ~~the record, to find its outcomes~~ |
| Hashed | 7 | 4, and the pack twice | 4 | the batch; its log entry; the frame; the test of the pack; ~~the file twice, and the second unpacking~~ |
| Copied | 2 | 2 | 0 | into the write-ahead log's buffer; the pack into an aligned one |
| Written | 3 | 3 | 3 | both logs; the pack |
| Read | 4 | 2 | 2 | the pack after its write, and before a file goes; ~~the file twice~~ |

## Runs

A shortened `box-record` with 15 s profiled, on a virtual AMD EPYC of 32 cores that also ran compilers. Signatures are the yardstick, since they changed by only 3%.
**No run had the final code:** the three new ones also had 4725ecbe, which is reverted. The first two of them were starved, and had 12 and 22 late ticks.

| µs an action | Signatures | Logs | History | Other | Unpacking batches | Ordering |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 3ed6f90e, quiet | 4.03 | 0.51 | 0.44 | 0.40 | 0.18 | 0.21 |
| Two other builds with the old code, busy | 3.98, 4.29 | 0.34, 0.44 | 0.42, 0.48 | 0.31, 0.43 | 0.16, 0.19 | 0.22, 0.24 |
| New | 3.85, 3.00, 3.41 | 0.23, 0.24, 0.35 | 0.32, 0.24, 0.46 | 0.27, 0.21, 0.23 | 0.16, 0.11, 0.14 | 0.37, 0.25, 0.16 |

The changes were not run one by one. These figures are those of their own functions in the profiles.

| Change | Before | After |
| --- | --- | --- |
| Fingerprints in place of unpacking before a file goes | 0.11 | about 0.02 |
| Frames stay in memory: no read of the file, no checksum, no split | 0.13 | 0.04, for the archive's reads |
| A citizen's first key in a pack takes one small map, and not two large ones | 0.04 | 0.02 or less |
| A batch is unpacked from a plain slice | 0.10 | 0.07 |

In the third run, history spent 0.16 on page faults, as the heap grew to hold the frames and a pack. The allocator keeps that memory, so this should happen once. No longer run has shown that.

## What failed

**Writes that leave the page cache (`RWF_DONTCACHE`), in 4725ecbe.** The kernel's clearing of fresh pages was 0.22 µs of the logs' 0.51 on the quiet machine, whose host takes free pages back, and 0.08 and 0.11 on the busy one.
With the change it was 0.03 and 0.08 in two runs, but the logs still took 0.35 in the third. There a third of the ticks waited 12 to 218 ms between certificate and disk, where the quiet run's waited at most about 5. Others' writes may explain that.
But a script with the same calls agreed: in six runs a record of 2.2 MB took 1.1 to 4.6 ms longer, and saved no processor time. Only on pages that the host had taken back did the script gain, with 90 to 115 ns an action against 340.
It deserves a comparison on a quiet machine, above all for the write-ahead log, whose script lost no time if each write began on a page's boundary.

**Larger pools.** Medians of 150 turns on each of three cores, in µs a signature:

| 512 | 1,024 | 2,048 | 3,072 | 4,095 | 6,142 | 8,190 |
| --- | --- | --- | --- | --- | --- | --- |
| 4.48 to 4.49 | 3.78 to 3.85 | 3.47 to 3.52 | 3.38 to 3.43 | 3.29 to 3.36 | 3.21 to 3.32 | 3.19 to 3.27 |

At the record's load nearly all pools have about 3,000 already. Twice that saves 4%, but without IFMA a vote could then wait 100 ms for a free thread.
To check a lane's early and middle batches together would merge more equal keys, for an estimated 0.1 µs, and would double the burst before the boundary. Neither was built. A witness checks its own lane only at the door.

**[The allocator's options](allocator.md#mimallocs-options)** gained nothing.

## A test that passed by luck

`a_reader_of_old_ticks_has_each_unpacked_by_few_of_many_peers` allows 29 large reads, and had 31 once the tasks ran in another order. Eight seeds gave 25 to 32.
Requests for one pack that came together each read its tables. Now only the first does, and those seeds give 21 to 26 with the test unchanged. Until a pack's tables are cached, a read of it that hangs holds up the others of that pack.

## What stands in the way

- **The kernel's writes,** 0.2 to 0.4 µs. In the script, `O_DIRECT` took 60 to 85 ns an action in writes of 400 kB, and 15 in writes of 14 MB. The runtime's storage has no such write, and files would have to end on a block.
- **Packing and its test,** 0.22 µs, spread over the loop with no hot spot.
- **Waking threads,** about 0.1 µs, and claims and votes, 0.2, which follow the number of witnesses and not the bytes.

## Tests

Each was seen to fail with a part of its check taken out: `a_packed_log_file_goes_only_while_its_tables_and_each_entry_are_as_they_were_written` without either hash,
`a_packed_log_file_does_not_go_unread_once_its_name_leads_to_other_ticks` without the heads or the length, and `numbers_of_every_length_are_rebuilt` with a wrong mask.
