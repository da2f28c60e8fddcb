# N31: a witness with a full disk called its log whole, though its mark was ahead

**Fixed.**

**How it showed.** By reading, and then in unit tests. A witness is restored from an image without a reboot, and its disk is full. Between its attempts to start it answered roll calls with a whole log.
If the other signers of a tick were restored and rebooted, its mark is all that tells this from a loss of power, so they would resume and fork. No run went as far as that. It also answered every call of a flood.

**Cause.** These answers are made from the disk by other code than those of a running witness. That code knew neither the mark nor the limit on answers, and a full disk cannot record that a log is old.

**Fix.** It compares the log with the mark as a start does. An old log is not called whole, and there is no answer while the mark holds a vote to finalize beyond the log. Each peer gets an answer at most every 100 ms.

**Cost.** Whoever must hear everybody waits until that witness has room on its disk, or for a consent that does without it.

**Attack.** A second reader only read it, and found nothing.

**Tests.** `a_witness_whose_disk_is_full_answers_by_its_mark_too` in `crates/ordering/src/rejoin.rs`, and `a_witness_whose_disk_is_full_gives_a_flood_of_roll_calls_ten_answers_a_second` in `crates/witness/src/driver/signing.rs`.
