# N13: a retired witness served no history

**Fixed.**

**How it showed.** After a hand-over, the check with the shipped clients asked every running node for all history. The retired leaver gave 0 ticks, though its disk had them.
Had it been the last holder of old ticks, nobody could have read them without its operator.

**Cause.** Retiring ended the witness's run, which closed its history together with its state, its logs and its links.

**Fix.** A retired witness opens its history again, and nothing else. It answers the history topic, which `replay` and followers use, and `/v1/ticks/{tick}`, for the ticks that it holds.
Any other tick, and all that needs a state or speaks of the present, is `not_ready` as before. Its log also goes on to its archive, so that the archive can be handed over whole.

**Cost.** History is away for a second as the witness retires. A retired witness mends nothing, and witnesses do not fetch from it, so the guide still has its archive copied.
It cannot be restarted once its key is erased: `replay` then reads its folders.

**Attack.** By reading, a retired witness runs nothing that signs, and a challenge to it times out. One that is stopped at once [kept ticks in its log alone](N16-leavers-log-never-archived.md).
The check's judge demanded the world's newest tick of a leaver. It now demands every tick up to the leaver's own newest, if a certified hand-over has taken its seat.

**Tests.** `a_retired_witness_serves_its_history_and_nothing_of_the_present`, on real processes, and the plot `old_disks_and_an_old_seat` of `audit/users`.
