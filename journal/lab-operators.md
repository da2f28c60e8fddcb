# The lab's operators

**Decision.** Each simulated operator knows only its own disk's past. It vouches when that is true, and reopens only with more than a third counted, plus one
for each faulty key if anybody cheats. A world in which a quorum lost their disks together may halt for good, and is then excused only its missing ticks and fates.
**Reason.** The earlier operator was an oracle: it named the newest tick that any quorum had attested, which no real operator knows. Seeds passed with its help,
and none drew the restores that fork a world.

## When is a vouch true?

| Option | Result |
| --- | --- |
| Never for a disk that any fault has touched (the earlier rule) | Enough while 22 vouches admitted everybody. Now 43 are needed, so the blackout that ends each run would halt every world with over a third of old restores. |
| Once the fault's allowance is over | A witness that failed to rejoin would get a false word from the lab, and the fork would be blamed on the wrong party. |
| Once the operator has seen its witness sure again (chosen) | This is the word's own text. The sighting is recorded beside the signatures, so the checker verifies each vouch. |

An operator cannot know of silent damage, and vouches after it. Such a key counts among the cheats.

## When to reopen

A reopening can hide a bug: if seconding never worked, operators who reopen after 3 s would still bring every world back within its allowance. So they wait 9 s
whenever vouches or seconding might end the halt, and 3 s only when too many logs are lost. The stories that promise no operator run with `operators = "absent"`.

A wrong guess: those 9 s at first began only once enough witnesses were counted. One of the first seeds with restores then missed an allowance by 0.2 s, after the operators had idled for 12 s.
The ceremony itself took 5.1 s on links of 200 ms, of which 1.5 s is the operators' wait for a steady draft, and the first new tick 3 s more.

Another: operators at first followed any stopped peer after 3 s. A cheat that had been left out was still stopped, and a new generation needs 3 s for its first tick, so it made them stop for ever.
They now hurry only after more than a third.

## The model of seconding

It calls the shipped `Evidence::standing` and `Backers`. With four restarts and wipes it found no fork, but took minutes. A wiped key signs nothing, which any key in the model may do,
and three restarts are enough to restore a quorum, so the committed model has those bounds.
