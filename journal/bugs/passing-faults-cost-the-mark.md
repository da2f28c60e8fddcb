# Passing faults cost a witness its mark

**Fixed,** but for [a founding](founding-needs-vouches.md).

**Who found it.** Independent tests of the disks, of the operators' steps and of what the libraries and the system promise.

**How it showed.** A disk that was full for over ten minutes, a `chown` of the key folder, or a tmpfs that another program had filled made a witness unsure. If that hit a quorum, the world needed vouches.

**Cause.** The mark was renewed only by a driver that ran. The seal was a time of change, which `chown` moves. Each write of the mark made a new file, which needs room.

**Fix.** A process that was counted keeps its mark fresh while it waits for its disk, unless a twin may have shown itself. The seal is a time of birth. The mark is two padded files that change places.

**Cost.** 32 KiB of memory. After going back to d66bea8a, the first start counts as a reboot, since that build cannot read the new seal.

**Test.** `a_running_witness_waits_for_its_unmounted_log_disk_and_keeps_its_mark_fresh`, `a_seal_outlasts_a_change_of_its_mode_or_owner_but_not_a_restore_by_a_hard_link` and `a_mark_needs_no_new_room_as_it_grows`.
