# Deeds that name a handle failed in a halt, and letters with a fast clock

**Fixed: `act` makes their lookups after it has a current tick, and judges an answer's age by a proof of the present.** Only without a proof does the clock decide.

A tester (model) ran `act write` and `act befriend` in a halt. Both failed at once, where `act` promises to wait, because their lookups came first.
With a clock that was 4 s ahead, `act write` always blamed the witnesses, because the later of clock and proof counted.

Such a deed now costs a second proof, and a mistyped handle is reported only after a wait in line or in a halt. A witness that holds a proof back can make an answer pass that is older by that time, but none from before the command began.

`a_letter_waits_out_a_halt` and `a_letter_is_sent_from_a_machine_whose_clock_is_ahead` were seen failing on the program of 0.2.0.
In `no_letter_is_sealed_to_the_keys_of_an_old_record`, the liar now passes streams on, or the command would not get as far as its lie.
