# A restart no longer guesses whether its disk was restored

**Decision.** A witness is sure, vouched, unsure or lost, by one pure function of the evidence. An unsure one signs only what more than a third, all sure, have signed.
Nothing on the disk and no number of answers raises a standing: only the nonce, the mark in memory, or an operator's word does. [docs/internals/restarts.md](../docs/internals/restarts.md) has the rules.
**Reason.** A restored image cannot be told from a power cut, so any rule that resumes unattended after every power cut also forks after some restore.
The price is that operators vouch after a power cut everywhere, unless they have given a standing word.

## The problem

The earlier rules ([forgetting.md](forgetting.md), [rejoin.md](rejoin.md)) trusted whole logs once everybody had answered a roll call, and each fork that was found added a detector:
file times, a stamp dated 1991, a count of starts beside the key, copies of the mark, the state, the archive. `Admission` had 26 fields, 12 of them booleans, and a log could be of eight kinds.
Four real processes still forked, with no cheat, and mostly with no witness noticing:

| How | Why the detectors missed it |
| --- | --- |
| every signer returns to an image or an untouched old folder | nothing on the disk differs from a power cut |
| one false vouch | a vouch made a witness *sure*, and it then admitted other restored logs |
| a read of the state or the archive fails for 1 s, or one listing fails | the error was read as "no evidence" |
| a move back within ten minutes | the old mark was fresh |

## Options

| Option | Result |
| --- | --- |
| More detectors | Cannot close the first row. A `chown` already counted as a restore, while an image went unnoticed. |
| Only rejoin by the nonce, and wait in every halt | Safe, but 22 reboots at once would need operators. |
| **Seconding** | Up to 42 reboots need nobody. A seconded vote takes one more hop, and only until its witness has rejoined. |
| A vouch makes a witness sure | Fewer vouches (22, not 43), but one false word then admits every other restored log. |

## Smaller choices

- **A sure witness still waits for its nonce while the world moves.** Voting at once would save about 2 s, but a twin would sign before it was noticed.
  It also means that a restored key seconds only in a halt, so most restores never count towards the bound.
- **A lost witness does not write its mark.** The first plan recorded "lost" there. One passing read error would then have lasted until a reopening, although the log was whole again a second later.
- **An unread state or archive holds back new words, but not a fresh mark or seconding.** A mark proves more than either could, and an outage of a bucket must not turn a kill into a halt. Unsure already means "may be old".
- **Endorsing is the founding's vouch.** "Before the first tick no copy can lack a vote" goes by the wall clock, which a restored machine may have wrong. So `found endorse` leaves a vouched mark,
  whose age counts in the machine's uptime from the moment at which the first tick is due.
- **The two standing words are one setting.** "Never restored" is of no use if the key may have run elsewhere, so it includes "never moves".
- **A missing seal seals nothing.** It used to pass, so that a lost note cost nothing, and that let an old mark pass too. A read-only key folder now makes each start count as a reboot.
- **Backers show only the votes of their present start.** The engine repeats the one vote without which a view cannot end, so the log's older votes are not needed.
- **Peers no longer show a witness its forgotten votes.** That needed writing votes into the engine's journal, and protected nothing against a cheat. Only a finalization is still written there.

## Wrong guesses

- **"A nonce in one epoch shows that the next has not begun."** Not after a reopening, whose base may lie before a last tick that was already final.
- **"Endorsing is always a true word."** Repeated long after the founding, on a restored folder, it made a fresh mark. It now vouches for nothing ten minutes after the first tick was due.
- **The watch for twins began once a witness had caught up.** With that, and a late `unsure` in the status, slow machines signed 10.9 s after a power cut, where 10 s are allowed. It now begins when a quorum is heard.
- **Batches were fetched for only 32 ticks beyond the last certificate.** No certificate comes while witnesses are stopped, so members never reached a base 73 ticks ahead, and the draft offered to give those ticks up.

## What is left

A move back within ten minutes without `move-out`, and a snapshot that includes memory, look to the witness and to its stale peers exactly like a pause. Each such key counts as a cheat.
