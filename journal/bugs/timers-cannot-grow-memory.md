# `wake` and `migrate` could never grow their memory

**Fixed** in the guest's allocator, whose first growth now asks for 4 pages at least, and no longer for 16. A game gets that when its module is built again.

- **Found by** a tester (model).
- **It showed** when a timer reserved 300 kB. It ran out of fuel every 100 ticks for ever, and so did a migration and a second try, against the game API's word.
- **Cause.** Growing by 16 pages costs 2,097,152 fuel, and those calls have 1,572,864. They can pay the fee for growing only once, so asking for just what is needed would fail at the next small block.
- **Cost.** A settlement that needs over 256 KiB more pays for one more growth, 1.3 million fuel. One that needs less saves 0.8 million.
- **Test.** `a_call_with_the_fuel_of_a_timer_can_grow_its_memory`.
