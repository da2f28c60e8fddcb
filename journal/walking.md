# Walking by keyboard

**Decision.** The keys move an amber ghost, at once and at a citizen's pace. The page sends the citizen to each tile that the ghost sets out for, and never further.
**Reason.** A citizen moves only with a certified tick, so the page can answer at once only with intent. If no action names a tile beyond the ghost, no delay can carry the citizen past it.

## The problem

A player's first step came 0.4 to 1.3 s after the key, with no sign before it. The citizen went on for up to 2.1 s after the release. The page sent a walk of 2 to 6 tiles in each tick, sized to last until the next one applied.

## Results

`web/bench/walking.ts` presses a key 12 times, for 0.1, 0.7 or 1.9 s, and reads the canvas in each frame. The page of 7b5f6938 and the new one ran in turn, three times each, in headless Chromium on a machine that was heavily loaded. Each cell has the three medians, and the worst press.

| | Round trip | Before | After |
| --- | --- | --- | --- |
| ms from the key to the first sign | 0 | 680, 543, 593; 784 | 23, 16, 24; 66 |
| | 300 ms | 979, 1,054, 849; 1,199 | 38, 25, 16; 108 |
| ms from the key to the citizen's first step | 0 | 680, 543, 593; 784 | 543, 653, 599; 844 |
| | 300 ms | 979, 1,054, 849; 1,199 | 860, 870, 846; 1,205 |
| ms from the release to its last step | 0 | 1,133, 1,045, 1,066; 1,259 | 921, 861, 756; 1,059 |
| | 300 ms | 993, 1,097, 1,124; 1,608 | 1,143, 1,153, 1,194; 1,348 |
| presses of 36 that ended on another tile than the release | 0 | 36 | 0 |
| | 300 ms | 36 | 0 |
| moves for 12 presses | both | 27 to 31 | 42 |

One press of 72 took over 100 ms to show. The time is that of drawing the frame, and a display adds its own. In a trial run before these, one press of 24 ended a tile short.
The old page was always exactly one tile off, which is less than the first report found. It went two tiles for each tick, so it could not stop on the odd tiles that these presses ask for.

The citizen itself starts no sooner, and still arrives about a second after the release. It walks the same way at the same speed, so it ends as late as it began. Only a shorter tick would change that.

## The price

A held key sends two moves in a tick, where it sent one. A move is the cheapest verb, and the allowance is four. Changes of direction no longer send more.

## Options that were not built

| Option | Why not |
| --- | --- |
| Move the figure itself, and correct it later | It would show a place that has no certificate. |
| Send a long walk, and a stop on release | The stop can miss its tick, or be lost in a halt. The citizen then overshoots and walks back. |
| Send the ghost's tile once in a tick | It halves the moves, but by our reckoning the citizen then stands for a tick after its first step. |

## Found on the way

An errand ended as soon as the certified walk led to its goal, although an earlier move was still on its way. A step there and back therefore ended one tile off. An errand now lasts until no move is pending.
