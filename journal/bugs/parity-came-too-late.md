# Beside a quick download, a vote's parity came too late

**Who found it.** The project's CI, in `loss_does_not_slow_a_download_and_votes_pass_it`, which had passed many times.

**How it showed.** At 1% loss and 100 ms a hop, the slowest hundredth of the votes took 218 ms, where 130 are allowed. That takes 8 late votes of 800. Six further runs had 0 to 6.

**Cause.** There were two.

- Parity left 5 ms after its group began, and a lone packet's repeats after 5, 25 and 60 ms. In 5 ms a download can send 200 packets, and QUIC takes a packet that is over 128 behind for a duplicate. So a lost vote waited a round trip for its resend, and held up the votes behind it.
- The tests' network was seeded, but QUIC drew its own chance from the system: skipped packet numbers and changes of keys. So each run of each test of the links took another course.

**Fix.** Parity leaves at its time, or once 40 packets have followed the first of its group. A burst has at most 48, so it is never 128 behind. The links take their chance from their caller: the system's in a witness, and the seed's in a test. The six runs then had no late vote.

**Cost.** Beside a quick download a vote's repeats leave together, so one short outage can take them all. The later ones were useless there before. The bytes are the same, unless a group ends early.

**Tests.** `no_lost_vote_waits_for_a_resend_beside_a_quick_download` failed with each of six draws of QUIC's chance before the fix, and passes with each. `a_seed_decides_the_whole_course` holds the second half. The test that failed is unchanged.
