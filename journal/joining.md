# Joining

**Decision.** Each door counts joins by site (an IPv4 address or an IPv6 /48), voters bound the joins of each lane, and the rules bound none.
There is no proof of work. A newcomer who earned nothing gives its slot back by staying away for 28 days.
**Reason.** A laptop outworks a phone by more than a wait of 10 s can absorb, so the address is the only evidence that separates them, weak as it is.
And a bound that all joins share needs a rule for who wins it, which an attacker can play. A bound for each door and lane needs none:
a join that a door lets in applies, and every other gets a reason.

**Problem.** At f1e431d a tick took the first 500 joins by lot, and a lot followed from the id. An attacker who chose ids kept 18 of 20 newcomers out,
without a word to them, and took 833 slots a second for ever: a million in 20 minutes. A join that lost stood in that tick's public inputs, so anyone could then take its id.

The aim: one attacker with a /48 and all 64 doors stays under 0.38 joins a second (a million in 30 days), while 200 phones behind one address join within 10 s, and
honest newcomers together reach 833 a second.

## Proof of work

One core of a busy Xeon, best of several runs. The laptop is taken as 8 such cores, and the browser has one, which flatters a phone.

| | Native | Chromium 156, `@noble/hashes` | A price that holds the laptop to 0.38 a second | The browser then needs |
| --- | --- | --- | --- | --- |
| BLAKE3, blocks of 64 bytes | 97 million/s (SIMD) | 4.1 million/s | 2.0 billion hashes | 500 s |
| scrypt, 4 MiB | 103/s | 69/s | 2,200 hashes | 31 s, and each check costs a door 10 ms |

A price that rises with the world's rate of joins rises for the phone too, and also in an honest launch. A price that rises with a site's own joins is a count by site with extra steps:
behind one address, the laptop outbids 200 phones. So no work is asked.

## Counting by site

Doors share nothing, so whatever one door gives a site, the attacker gets 64 times.

| Design | One /48 in a month | Sites that fill the world at once | |
| --- | --- | --- | --- |
| 256 at once at each door | 16,384 and the refill | 61 | Too few: the lab's attacker with 72 addresses would do it. |
| 8 at once at each door | 512 and the refill | 1,950 | A school that knows one witness cannot join. |
| A home door for each site | 256 and the refill | 3,900 | The home door may be down or cheat, and a newcomer must find it. |
| The site's hash in the join, counted in certified state | 256 and the refill | 3,900 | It publishes every player's address for ever: IPv4 is small enough to try every one. |
| **8 a week as of right, and up to 256 out of the door's reserve** | 18,560, which is 0.007 a second | 1,700 | Chosen. A drained reserve leaves each site its 8 at each door. |

The share is 512/n, so the figures for a botnet hardly depend on the number of witnesses. The reserves hold an eighth of the slots and refill in a month: a launch of a million,
a tenth of them 200 to an address, needs 100,000 of them. With a month's patience, 280 sites fill the world. Counts live in memory, so a restart gives the attacker 256 more at that door:
restarting every witness every day would give it half the slots in a month.

A door's pace is 32 joins a tick at 64 witnesses, and 250 at four. A site must leave as much of the pace as it has used lately, up to a tick's worth. That one comparison does the work of a fair
queue: light sites pass heavy ones, and nothing is held. The first version saved up only one tick of pace, so that heavy sites got half of it in each tick. The 200 phones then needed 28 ticks
at one door of 64 with the attacker always first. Saving up two ticks makes it 15, which is 9 s and too close, so a refusal for pace is `join_elsewhere` too, and real clients spread over other doors.

## Cheating doors

The rules' bound had to go, but the first plan then left a cheat only its lane's share of work: 1,500 joins a tick. Voters now hold each lane to twice a door's pace. Joins beyond that wait in the lane, and are not dropped.

| At 64 witnesses | Joins a tick | A million slots in |
| --- | --- | --- |
| one cheat, at f1e431d | 500, and nobody else joins | 20 minutes |
| one cheat | 64 | 2.6 hours |
| 21 cheats | 1,344 | 7 minutes |

A player cannot see a join before it has applied, and so cannot take its id. **A witness can**, since it sees all lanes. So three quarters of the slots now belong to one lane each ([H23](bugs/H23-sniped-joins.md)), and the table holds only for the rest. These were not built:

| Option | Why not |
| --- | --- |
| Each lane may carry joins only for its own 64th of the ids, with none in common | It ends sniping, and leaves a third of the witnesses only a third of the slots. But a join could then not be taken to another witness, so each one sent to a dead or cheating door would expire. |
| The id follows from the key | A table of keys for all ids takes minutes to make. With a recent hash mixed in, trying a million known keys takes 10 ms. |
| A taken id leads on to 16 others | A snipe costs 16 slots and not one, and every client must follow its citizen to another id. |
| The door stamps the join with its lane, and the rules pick the slot from that lane's part | This would do it all. It changes the bytes of every action and of history. |

**Copies could block a lane.** At first a join that had been paid for went into the lane again, free, once a second. A citizen can have its own join dropped in every tick, by using up its allowance at another door.
So one site's 256 joins brought up to 150 copies a tick for a minute, where voters take 64, and all of that lane's actions waited behind them. A door must admit no more than voters allow, so a join now enters a lane once
(`copies_of_joins_that_never_apply_stay_within_what_voters_let_a_lane_bring`). If the lane loses it in a restart, the client takes it to another door, or signs another when it expires.

## Slots that come back

Lapsing is no defence, since one `gather` makes a Sybil permanent. It is for visitors who look once, and for what careless scripts leave behind. Nothing is swept: a join replaces the lapsed record.
A bag that equals the gift does not prove that nothing was earned, since goods may wait in an order book, so the record has a flag. The period is `4 * citizen_slots` ticks and never under an action's life.
That needs no new parameter, gives small worlds their slots back sooner, and lets a test see a real lapse in 10 s.

## Measured

`hollowmere-lab attack` at 79bc298: four witness processes with default limits, on loopback and a busy machine, one run each. Attack 3 sends 20,000 joins a second over 1,000 connections to every door.
Its joins are counted as all admissions less the honest players' actions.

| Attack | The attacker's joins | Newcomers within 10 s | The slowest |
| --- | --- | --- | --- |
| 3, from a /48, for 120 s | 1,067 of 2.4 million (by design 4 x 256, and then 512 a week) | 20 of 20 | 0.6 s |
| 3, `--school`: 200 phones on one address set out as it begins | 1,024 | 200 of 200 | 0.8 s |
| 3, `--from botnet`: 1,000 networks, for 20 s | 35,800 | 20 of 20 | 0.7 s |
| 3, `--from shared`: from the phones' own address | 1,024 | **10 of 20**: none from that address | |
| 1, with travel into the crowd | | 20 of 20 | 1.4 s |
| 12 | | 20 of 20 | 1.6 s |

Behind one address nothing tells the attacker from its neighbours, and 0.38 joins a second cannot be shared so that a phone gets one in 10 s. They must use another network, or wait for the refill.

The month is a test of the doors' logic on a pretend clock (`gateway/src/joins.rs`). In the simulator, `bench/workloads/launch.toml` joins 833 a second for 30 s beside 3,000 other actions,
with no refusal and a wait p99.9 of 1,334 ms, logins included.
With 64 witnesses and `gateway_skew = 1` for 6 s, the popular doors sent 774 joins elsewhere. All applied, and the p99.9 was 1,257 ms.

## Attacks on lapsing that failed

A review read the source for these. A slot opens more than 100 ticks after its last action, by when every action that applied has expired, joins included, so none applies twice and no proof of a fate changes.
Whatever writes a page, holds an order or owns a plot counts as earning, and only the holder of an order is ever paid, so a newcomer inherits nothing.
