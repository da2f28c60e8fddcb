# Lanes

What a leader may name, probation and the reports of holdings have since been replaced: see [censorship](censorship.md).

## The problem

18,000 actions a tick are 2.2 MB. A leader that sent them to 63 others would need 1.1 s of a 1 Gbit/s
link for every 600 ms tick. And each hop between a player and the cut adds 100 ms to the number that matters.

## Options

| Option | Hops before the proposal | Worst wait on paper |
| --- | --- | --- |
| Forward to the leader, who sends blocks | 1, but it cannot carry the load | |
| Lanes; a batch is named once 43 have acknowledged it | 2 (3 if the owner gathers the receipts) | 1.2 to 1.3 s |
| **Lanes; the leader names what it holds, and voters fetch what they lack** | 1 | 1.1 s |

The last has a weakness that the second lacks: an owner can give a batch to the leader alone, and cost
every voter a round trip. So both are in the code. A lane starts optimistic, and once 22 voters have
had to ask the leader for its batches it is **on probation**: named only when a quorum holds the batch, or may.
Probation starts at 4 s and doubles, because after a healed split every honest lane looks guilty once.
Holdings are reported once a tick, so probation costs that lane's players one or two ticks, not one hop.

We built the second too (`517a370`): every voter tells the leader at once what it has checked, and lanes seal early enough for both hops.
With 16 witnesses on one machine at 7,500 uneven actions a second (`sixteen-withhold`), two runs each, in ms:

| | Wait p50 | Wait p99 | While 5 withhold: wait p99 | and the worst tick |
| --- | --- | --- | --- | --- |
| optimistic | 877, 874 | **1,163, 1,150** | 2,899, 2,888 | 773, 774 |
| acknowledged | 1,094, 1,095 | 1,307, 1,308 | 4,136, 4,156 | **476, 466** |

Acknowledging keeps ticks perfectly even under attack, and costs every player 150 ms at p99 all the time. We had expected it to win the third column too.

## Timing the last batch

Only the last batch before a boundary matters. We considered a fixed lead (wrong on any other network),
pings (blind to clock error, and to the time that checks take) and a leader that waits for stragglers (any
lane can then delay every tick). Instead the leader measures each lane from the *owner's* clock at sealing
to its *own* clock once the batch is checked, and sends the figure back with its proposal.

It advises the second worst of the last 16, at most 40 ms over the median. The worst of 16 would let one
stall add its whole length to ten seconds of waits. A closing batch that misses holds only the last
120 ms of actions, since two earlier batches took the rest, so an occasional miss hardly moves the p99.

On 4-core machines at 30,000 actions/s the closing batches took 112 ms to spread and 9 ms to check (p50).

## Bounds

- A lane puts at most its **quota** into a tick. It is in the founding record, by default the citizen
  slots divided by the witnesses, since it must be both several times an even share (players do not
  spread evenly) and small enough that 21 lanes full of junk do not make a tick late.
- Unasked batches are checked only within an allowance that refills by a quota a tick. Forks and bad
  signatures use it up too.
- A batch that a cut names, or that 22 peers hold, is fetched regardless. Without that, an owner could
  exhaust the *leader's* allowance, give a batch to everybody else, and have each honest leader in turn
  deposed for censoring it. We found this on paper, while writing the rule against censorship.

## A wrong guess

The design had every batch carry its sender's holdings. That is 2.5 KB on top of a batch that is often
smaller, three times a tick, for a figure that is needed only to judge delays of two ticks. One report a
tick is enough, and a lane with no actions then sends nothing.

## Overload

We had thought that quotas were the answer to overload. They are not: a quota must be several times an even share, so all lanes together admit far more than a machine can execute.
At 90,000 actions/s on 4 cores (`half-surge`, `78a7014`) nobody was told "busy" in time, ticks fell 40 s behind, and players then ran from witness to witness.

So each witness also keeps a limit of its own. When two or more ticks are ordered and not certified, twice running, it admits three quarters of what it last did; otherwise an eighth
more. It needs no agreement, as all see the same backlog. We did not key it on lateness by the clock, since a change of leader would then shut every door just when players retry.

With it, `load-steps` (32 witnesses of 4 cores, 531a103) had no late tick up to 90,000 actions/s offered. The wait's p99 was 1,244 ms at 30,000, 1,383 at 60,000
and 2,320 in the last, unmeasured step. That step had 60,000 online, not 120,000, and `half-surge` itself was not run again. With 120,000 online, [`full-surge` collapsed](full-size.md#the-surge), and the rule was [changed](overload.md).
