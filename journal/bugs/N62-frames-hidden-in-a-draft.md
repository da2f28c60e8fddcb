# N62: one cheat and a kill could overwrite archived history with junk

**Fixed.**

**How it showed.** By reading, and then in a test of history. A log file ended in a draft, as after a kill between a witness's signature and the certificate. The draft held seven valid actions, such as a cheating witness can put into its lane in every tick.
After the restart four of five saved ticks could not be read from the log, and the archive's segment of all five had been replaced by junk with good checksums. Witnesses that start together name their segments alike, so one loss of power could do that to all of them.

**Cause.** A draft counts as damage. After damage the reader went on from the first valid certificate, "which does not fit in a verb", and trusted the checksums of all frames from there.
But the certificate of tick 0 ends in zeros, and zeros are a valid signature under a key of small order. So it fits into a verb and its signature, and each false frame can end where the next verb begins.
False frames then took the true ones' places, and were sealed under whatever name their ticks gave them.

**Fix.** After damage, every frame of the file must be a whole certified record. So must one that does not follow the tick before it, since a power cut can leave the rest of a longer draft right behind a frame. No frame has tick 0.
A copy of a log now steps over the runtime's header by its length, so that a sound file needs no such checks.

**Cost.** Each record behind damage is verified whenever its file is scanned: at most 1,000 certificates, or about 2 s by estimate. A record behind damage or a gap whose hand-over is unknown counts as damaged too, until a start knows it. A draft has no frame behind it, so a usual restart costs no more.

**Attack.** A second reader found that a start which had lost both copies of the hand-overs sealed a file only up to a gap, and then deleted it with the sound ticks behind that. Such a file is now kept for a later start. `sound_ticks_behind_a_gap_are_kept_while_their_hand_over_is_unknown` failed before.

**Since then.** Only the frame right behind the last sound one was looked at for an unknown epoch. Behind *damage* there is no such frame, so that file was deleted after all. Now any header in the unscanned bytes keeps the file, which is scanned again within 30 s of learning a hand-over, without a restart. An imitated header in a draft can keep one file for each kill. The test is `sound_ticks_behind_damage_come_back_once_their_hand_over_is_learned`.

**Tests.** In `crates/history/tests/history/log.rs`: `frames_that_are_hidden_in_a_draft_take_the_place_of_no_tick_in_the_log_or_the_archive`, `after_damage_a_true_certificate_vouches_for_no_false_frame` and `a_false_frame_that_lies_right_behind_the_last_takes_the_place_of_no_tick`. Each failed without the fix. No whole world was run with such a cheat.
