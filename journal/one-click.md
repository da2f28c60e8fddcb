# One click

**Decision.** After a click the page keeps as many strokes on their way as there is stamina for, starts work while it still walks up, and
goes on to the next thing of the same kind. It rests before a blow could make the citizen faint.
**Reason.** Stamina gives everyone one stroke a tick, but only a player who never waits for a receipt, or for the next click, gets it.
The page now gets 97 to 100 strokes in 100 ticks, also with 800 ms to the witness and back.

## The problem

A script took 4 actions a tick from 8 tiles away. The page sent one, waited for its receipt, and stopped when the tree was spent. The rules
now bound the script. That alone would not be fair: a receipt comes about 400 ms into a tick, so on a slow line the next action misses
the next tick, and a page that waits gets one stroke in two or three.

## Figures

`npx tsx bench/work.ts` in `web/`: one click by a newcomer in a dev world, and then 100 ticks. One run each. A script can get 100.

| Target | Round trip | Strokes | Faints |
| --- | --- | --- | --- |
| quarry | loopback | 100 | 0 |
| hare | loopback | 100 | 0 |
| quarry | 800 ms | 99 | 0 |
| hare | 800 ms | 97 | 0 |
| wolf, five levels too high | 800 ms | 32 | 0 |

Against the wolf the limit is health: the page counts on the hardest blow for each stroke that is on its way. A script that takes risks
gets more there, and so does one that chooses better targets.

## Walking by keyboard

The rules have no verb for stopping, and a move to where one stands fails, so a long walk cannot be cut short reliably. A held key
therefore sends a short walk in each tick: two tiles for each tick that the last one took to apply. On loopback the certified position went
on for 2 to 4 tiles after the key was let go. Predicting would hide that, but would show a place that no witness has signed.
