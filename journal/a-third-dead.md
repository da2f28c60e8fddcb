# A third dead, at full size

## The questions

1. The engine no longer waits for its disk. On 64 rented machines, what still makes ticks late, refuses actions or opens connections when 21 die, and when they return? Only real hosts steal cores, and one machine cannot carry 30,000 actions a second for 64 witnesses.
2. With the fixes that follow from that, does `full-third-dead` meet its limits twice, and do the dead return without a late tick?
3. Do relays on machines of their own now recover after all have stalled? [One machine could not show that.](a-late-relay.md)
