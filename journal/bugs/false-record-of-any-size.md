# One source could take over a gigabyte with a false record of any tick

**Fixed.** A source must prove how large a tick is before it may send more than one message of it.

**Who found it.** A reader of the fix of [H13](H13-false-record.md).

**How it showed.** A cheat answered a request for an empty tick with 170 messages of 3 MiB. The node fetched and copied all 510 MiB before it checked one byte.

**Cause.** An outline with its outcomes was held only to the size of the largest record that any world can have.

**Fix.** The first message holds the certificate and the outline, which prove the length of the inputs. Both are checked before a second message is asked for.
That length bounds the number of actions, and an outcome has at most 256 bytes. A source that announces more has lied. A node that asks for no outcomes takes one message.

**Cost.** A tick with over 3 MiB of outcomes has its certificate checked once more. For a tick that is truly large, false outcomes can still have about twice the bytes of its inputs, and take three times that in memory.

**Tests.** `a_source_gets_to_send_no_more_than_the_certified_inputs_allow` and `a_false_record_costs_a_witness_that_fills_a_hole_little_more_than_its_bytes`.
`a_tick_of_the_shortest_actions_with_the_longest_outcomes_is_fetched` guards the honest extreme.
