# N64: witnesses that had forgotten a hand-over never heard of it from the successor

**Fixed.** A witness asks a caller that it does not know for the next hand-over.

**How it showed.** In the outside check's plots `all_but_the_successor_wiped` and `all_but_the_successor_restored`, a leaver had gone by the guide. The three founders who stayed were then wiped, or restored from copies from before the nomination.
The successor ran, had all history and kept calling them, but they stayed in epoch 0 for good. On the restored, `status` advised a consent without the leaver, which with the newest tick that they knew would have forked the world.

**Cause.** A witness asked for the chain only those whom it knew: its links and its listed URLs. The successor's address is in the hand-over, and its calls were refused, since its key was on no known card.

**Fix.** A refused caller already sends a beacon ahead of its next handshake. If that names an unknown card, the peer now answers with its newest epoch, and the caller sends the hand-over that follows it.
That proves itself, so the caller need not be trusted. The peer asks again until the chain ends, and the link opens.

**Cost.** One more exchange ahead of a handshake that would have failed. Anybody who reaches the witnesses' port can have a hand-over of 16 KB checked, but all together at most 10 false ones a second.
A flood of those slows the successor down. If the successor is down, or lacks their addresses, it is an absent witness like any other, and `follow` still helps.

**Attack.** A second reader broke it twice, and mended both. The links open before the log is read, so a caller with an old committee's keys could give a second chain to a witness that had lost only its state folder. Now callers are asked only once both folders are read.
And a successor taught only up to its own card, since a linked caller calls no more. Now one call teaches the whole chain. If that call breaks off just then, the rest waits for a later successor's.
By reading only: a stranger holds 16 KB and a handshake's slot for at most the 3 s that it had before, and a caller with the older build is refused as it was. A witness with neither folder believes [old keys](../../docs/internals/threat-model.md#old-keys) as it did over a link.

**Tests.** `a_successors_calls_teach_the_hand_overs_that_lead_to_it` and `a_stranger_teaches_only_what_a_quorum_has_signed` in `crates/network/tests/successors.rs`, with `a_successor_teaches_the_hand_overs_after_its_own_too`. `a_caller_cannot_get_ahead_of_the_chain_in_the_log` in `crates/witness/tests/chain.rs`.
In both plots the three now reach epoch 1 by themselves. Three lost logs of four still need a consent that names the newest tick, and with that the world resumed in 0.5 s.
