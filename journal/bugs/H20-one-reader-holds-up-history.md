# H20: one reader of history held up everybody's old ticks and fates

**Fixed.** Old ticks are rebuilt in the order in which they were asked for, and nobody has many in that queue.

**How it showed.** One address asked for tick 1, tick 2 and so on, with a few requests always open. Everybody else's request for a tick over 256 ticks old
waited until that reader got there: 76 s instead of 4 ms with six hours of empty history, and 85 minutes for each busy day.

**Cause.** History rebuilt wanted ticks in sweeps from low to high, and a sweep also took ticks that had been wanted only a moment ago. So one sweep could be all of history.

**Fix.** Only the newest 256 ticks are swept. Older ones go by their first request. The gateway lets an address have 4 of those in history's queue, and a network 8,
since its rate alone would let it put a thousand ticks ahead of another's one.

**Cost.** Players behind one address who all want ticks over 256 ticks old take turns, and may have a tick rebuilt more than once.

**Attack.** A second reader only read the code, for a turn that a stalled stream or a closed connection could keep, and for a way to get ahead in the queue. None was found. Each further network still puts 8 ticks ahead of everybody.

**Tests.** `an_old_tick_does_not_wait_for_a_reader_who_goes_through_all_of_history` in `crates/history/tests/history`, and
`one_address_puts_only_a_few_old_ticks_ahead_of_another_s` in `crates/gateway/tests/limits.rs`.
