# N10: one cheat could have a quorum nominate its own card

**Fixed.** The guide's `nominate` names the card's hash, and no other card gets the vote.

**How it showed.** A newcomer published `erik.card.json` in the shared folder. A cheat made a key under the same name, and put its card in that file's place. The guide's step counted an honest operator's vote for the cheat's card.
With a quorum of those the cheat can accept at once, which cannot be called off, and so gain a seat at every hand-over.

**Cause.** The guide said to have the card from the newcomer in person, but its command read the card from the folder in which nothing is trusted. `nominate` showed the hash only after the vote was counted.

**Fix.** `nominate --hash` takes the 64 digits that the newcomer's `init` printed, and refuses any other card before it votes. The guide's step uses it.
The flag may be left out for a card that did come in person.

**Cost.** Operators get one more value from the newcomer.

**Attack.** The program refused a hash that was empty, short or not hexadecimal, so an unset variable does not turn the check off. By reading, the hash covers the whole card, and the card is read only once.
It first took 16 digits, which a cheat that can try about 2^64 cards could match. `init` and the founding now print the whole hash, and `--hash` takes no less.

**Tests.** `a_card_that_was_swapped_in_the_shared_folder_is_not_nominated`, in `crates/hollowmere/tests/operators/succession.rs`.
Of a short hash: `a_flag_that_cannot_be_right_is_refused_with_its_reason`, in `tests/players`.
