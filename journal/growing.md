# Growing and shrinking

**Decision.** A hand-over replaces one seat, adds a whole group, removes a whole set, or adds slots. Each seat keeps many motions standing, and the state carries out the elected ones in turn.
A committee grows to at most three times its quorum, and a removal also needs a quorum of those who stay. `Founding` no longer knows any quorum.
**Reason.** [Each epoch is already a small founding](succession.md), so its size can be its own. What is new is which committees may follow which:
only one that a quorum has seen whole, and that can sign its first tick. Four founders reach 64 in four votes.

## The problem

The number of seats was fixed at the founding, so a community needed 64 operators on its first day. An operator's second nomination replaced the first without a word,
and all lapsed at the next change, so ten dead seats took ten rounds of 43 people. A full world refused newcomers while every metric was well.

## Options

None of the losers was built. Each lost on paper.

| Option | Why not |
| --- | --- |
| One seat more or less in each hand-over | From 4 to 64 is 60 notices, or 2.3 hours, and each newcomer raises the quorum for the next. That is about 1,400 votes, where four groups take 56 commands. |
| Elect all 60 at once, and seat whoever is ready | Twenty of the 60 may cheat, and they are ready first. Four founders and five of them are a committee of nine with a cheating majority. |
| An election that stays won when the committee grows | Three founders would go on choosing for a committee of 45. Withdrawing then needs a rule of its own, and each that we tried let cheats keep an election alive that no honest witness supported. |
| Any growth in one step | A newcomer is [unsure](restarts.md) until the world has moved, and seconds only what more than a third of its committee have signed. At 4 to 16 that takes six sure witnesses, and there are four. |
| The same, with a nonce in the consent that makes the newcomer sure | One reboot of the newcomers' host in the notice would still halt the world. Sixty newcomers would also fetch every tick from four witnesses. |
| Removed seats stay as gaps | The engine, lanes, cuts and bitmaps all count from 0 to the size. |
| Seats close ranks | Simplest to specify, but one removal renumbers nearly everybody. Now only the highest move, into the gaps. |
| One new record for all changes | Released clients would break at the first replacement. Replacements keep their bytes, so 21 of them take 49 minutes, but no more votes. |
| Slots by amendment | Lanes decide who may carry a join without any state, and clients would need a lookup. All of them have the chain. |
| A larger `citizen_slots` | The game's entities begin at that id. Added slots are the highest ids. |

`EpochFounding` is the record with one committee. Ordering's variables kept their names and changed their type, and the compiler found each call that had used the founders' quorum.
It does not forbid reading the record's own `witnesses` and `quorum`, which the founding ceremony needs.

## What else went by seat

Read from the source, before any test: the roster, the accounts of askers, whom a long download asks, the table of peers (a late answer from seat 15 would have made a row in a committee of 7),
word of a twin, a reopening's own signature and its bar, `status.witness`, and the door's lane for joins. A vote names its epoch, since seat 5 may mean another holder by the time that it lands.

A quorum's reports in an epoch that had not begun let a restarted witness serve. With one seat changed that was nearly harmless. With 5 of the next 7 beside 11 of the present 16, it is not.

## What the tests found

- The first stories, 4 to 9 and 7 to 4 with a third of each committee dead, passed at once.
- Seed 1000000022 failed by the checker's new part. Two of five lost power in the old committee's last ticks, and it blamed the healthy four who stay for a first tick that they could not yet sign.
  A committee now owes ticks only once the one before has had a healthy quorum.
- Clients of 93ed34e took the new record for a lie: `watch` said that the world had halted, and `join` said nothing in 80 s. A resized world now refuses version 1 of the stream by name. The first fix refused version 2, on the unchecked guess that those clients spoke it.
- In `box-growth`, one player skipped 45 ticks after seats 3 to 23 were killed, and opened 25 connections. Clients had put newcomers at the end of their order, by seat, so all 21 dead ones came in a row.
  Each now gets a place by the client's luck. Over all 1,000 lucks, the run of dead ones is then 1.4 long on average and 5 at most. The trial, and a second one that kept every promise with this change, ran on the work that ceaecdf8 shelved.
- The test of slots first found 101 of 101 open. With one slot a citizen lapses after 100 ticks, which is less than a notice.

## What remains

- **A small past committee stays a weak point.** Three of four founders' keys can sign a second chain for ever, which [stops clients](../docs/internals/threat-model.md#old-keys), although the world of 64 bears 21 cheats.
  That is the price of trusting the founding record alone. Founders should change and erase their keys after a growth.
- After a large growth, [lookups and logins wait](bugs/logins-wait-at-a-growth.md) until rebooted newcomers have rejoined.
- Each newcomer logs once that the world is halted, at a switch that is on time.
- A gateway's default limits follow the size only at its next start. A change of size refills each door's reserve of joins.
- The model adds and removes one seat. Larger steps and renumbering are left to the simulator.
