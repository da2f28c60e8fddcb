# Why witnesses fall behind

## The question for many machines

At the record's load, witnesses on busy hosts fall behind and stay away for 30 to 60 s ([the tables](where-the-time-goes.md#what-stands-in-the-way)). One machine has no starved hosts, and its phantoms never ask for a batch.
What does such a witness receive, and what keeps it behind: its links' windows, copies of batches, history, or its cores? Sixteen witnesses showed the fault, so they are enough to ask.

A rehearsal of the night on the same machines collapsed: relays fell behind idle witnesses during a rush of logins. It did not on one machine, with little load. What does such a relay wait for? Eight witnesses with a relay each showed it.
