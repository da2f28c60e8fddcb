# `replay` gave up on a tick that was still arriving

**Fixed.** Found by the developers.

**Cause.** A whole tick had 30 s to come from a URL, however large it was and however busy its source. After that, `replay` said that no witness gave a true copy.

**Fix.** It gives up only after 30 s in which no true piece has come.

**Cost.** A source that gives one true piece every 30 s can keep a replay slow.

**Test.** `a_reader_waits_for_a_slow_tick_while_its_pieces_come_and_not_for_a_withheld_one`.
