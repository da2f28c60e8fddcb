# The doors at the record's load

## The question for many machines

In the record night, ticks took 0.4 s while the typical action waited 810 ms for its tick, and a tenth were refused. Three things can hold a door back: the cap that the brakes ask for, the lane's share of it, and what a leader leaves out of its cut.
One machine cannot tell which did, since its phantoms have equal lanes, equal distances and no brake. So 64 witnesses on the night's map take the night's actions for a minute, without relays and with fewer players, and each logs its lane's figures at every cut.
A second run on the same machines has a far larger cap, which shows what the cap alone costs.
