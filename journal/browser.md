# The world in a browser

A world with no referee means something only if the player's own device does the checking, and can do so while it draws a crowd.
All figures are from one 32-core machine without a GPU, shared with builds and trials (load average 80 to 210).

## A second opinion

The TypeScript client was written from `docs/reference/protocol.md` and `docs/reference/rules.md`, without reading the Rust. On its first run it agreed with
all the vectors but one, and that was its own mistake: it took a verb of 257 bytes, which the document forbids. Its first run against
real witnesses passed too. The vectors have only four witnesses, so a bitmap of two bytes was tried apart, in a world of ten.

## Checking

Plain noble in a worker, one pairing for every tick. In a crowd of 1,000, checking a tick took 27 and 30 ms at the median of two runs, and
44 ms at worst (timed in Node; 8 KB an update, 70 KB for the first). That is 5% of a tick, but two frames, hence the worker.

Headers chain, so a backlog could be checked with one pairing. We did not build that: the page names the signers of every tick, and those
of an unchecked certificate would be hearsay. So a backlog is read at about 30 ticks a second. After a halt of 104 s the page was live
12 s after the witnesses were started, their own start included. For a night's backlog that is hopeless, so the page alone may jump to the newest
tick, and never while an action is pending, because a rejection is read from every tick of its life.

A founding record of 64 witnesses costs 2.0 to 2.5 s of processor on each load, for 64 proofs of possession. That is the slowest thing left.

## A crowd of 1,000

This is how the page first drew. [drawing-the-map](drawing-the-map.md) says what replaced PixiJS, and why.

`web/bench/crowd.ts` joins 1,000 citizens to a dev world and keeps them all on one desktop screen, each acting as often as at peak. Two
runs of 15 s, each in a new world, in headless Chromium:

| | frames a second | slowest frame | click to "pending", worst | to "certified", median; worst |
| --- | --- | --- | --- | --- |
| 1280 x 800, PixiJS on a 2D canvas | 31, 30 | 67, 67 ms | 35, 23 ms | 415, 394; 688, 699 ms |
| the same on WebGL, emulated by the processor | 8, 6 | 200, 233 ms | 45, 37 ms | 578, 522; 816, 783 ms |
| 390 x 780, 2D canvas, processor slowed 4 times | 13, 9 | 183, 233 ms | 66, 129 ms | 534, 589; 754, 909 ms |

Emulated WebGL is four to five times slower than a plain canvas, so the page uses WebGL only when there is a GPU behind it. **No real GPU
or phone was measured.** The last row is choppy, though it still answers. Citizens share 48 looks, and only the 16 nearest names and 5
speeches are shown, as ordinary text elements. The first screenshot of the crowd showed what no figure did: the player was buried under
others and their speech. Now it is drawn in front, and labels keep clear of it.

## Smooth motion without guessing

The usual ways are to predict, which shows uncertified state, or to draw a tick in the past, which adds 600 ms to every click. Neither is needed.
A walk certified in tick n fixes where its citizen stands when tick n + 1 begins, because a new move starts from there. So the map plays
from n towards n + 1, a quarter of a tick behind to absorb jitter, and stops there if no tick comes. A click at once gets a dashed amber
ring and a pending line, and changes nothing else.

## Slow witness, or halted world?

A witness's `Status` costs nothing to fake, so this client never acts on it. When ticks are late it asks up to three others for their newest
*certificate*. A newer one proves that ours is behind; none, and it says "no quorum" (3.8 s after the stop, in one run). It waits
2.5 s on silence where the Rust client waits 1.3 s, for the sake of phones. That number is a guess.

## What went wrong

- **A witness could have cost a player their key.** A first update without the citizen's record looked like a vacant id, the page offered to join
  afresh, and joining overwrote the key. Found by reading, not by a test. Now such an update is passed over (with a test), and the
  browser keeps the keys of its earlier citizens.
- **The page gave up if no witness answered at its first try.** On the busy machine it once never got to its welcome; we infer that the
  witnesses were still starting. It now keeps trying, with a test.
- **Two fault tests were wrong** (3e6d1e5, 60b3bfa). The cases of a lying witness shared a chat phrase. And they assumed that the page stays
  with its first witness, while on a starved machine it left the liar before the lie. Now the honest witness is shut until the lie is
  caught. A review by someone else found that the new tests had lost two cases (one lookup going past a liar, and finding witnesses from
  one address), and both are back. With the client's signature and root checks switched off, all five lying cases fail.
- **The newcomer's test failed now and then.** To walk towards a far tree it clicked on the map without looking. A click on a free plot opens
  the Build panel, and the test's own press of Build then closed it. The panel was open at that point in 1 of 53 runs.
  It now clicks only on what the page names, with the picture held still in between.
  Reading the rest for races found one that players could meet: a lookup that no witness could answer yet was never made again.
