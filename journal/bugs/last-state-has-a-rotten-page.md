# One flipped bit in the last state halts the world

**Fixed.** An independent test of the disks found it at d66bea8a.

**How it showed.** Three witnesses had lost their states, and the fourth had one flipped bit in `pages`. The three downloaded for ever, although all history was whole and they could have replayed it.

**Cause.** A download gives up once nobody has served it for a minute. Each round of 5 s fetched the snapshot's top again, and that counted as being served.

**Fix.** Only blocks and pages count.

**Cost.** The three wait for that minute, and then replay all history.

**Test.** `a_download_is_in_vain_if_the_only_holder_gives_nothing_but_the_top_in_each_round` in `crates/witness/src/snapshot/rounds.rs`.
