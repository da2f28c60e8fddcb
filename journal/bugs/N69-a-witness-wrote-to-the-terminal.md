# N69: a witness could write what it liked to a player's terminal

**Fixed.** No control character from a witness's address list or lookup reaches the terminal through the players' commands.

**How it showed.** Found by reading. A witness named an address, or a kind of fate, that held a carriage return, an escape sequence and "Tick 5: deposited".
The command printed it as it came, on standard error, where it wipes the line and looks like a verified receipt. The exit status and standard output stayed true.

**Cause.** Names, speech and a witness's error messages were escaped. Addresses were not, and a URL parser lets control characters pass. Nor was the parser's error, which quotes an unknown word.

**Fix.** A named or saved address with a control character is passed over, and such characters in a lookup's failure become spaces.

**Cost.** None.

**Attack.** A second reader went through what the commands print. The error for a file, such as a founding record that was saved from a witness, still quoted its unknown fields as they came.
No command's last error now has a control character, but for line ends.
A third undid each of the three parts. The last one hid the lack of the second from its test, which now forges a line end too.

**Tests.** `a_witness_cannot_write_to_the_terminal` and `nor_can_it_through_a_record_that_was_saved_from_it` in `crates/hollowmere/tests/players/stale.rs`.
