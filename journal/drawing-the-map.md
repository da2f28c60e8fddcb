# Drawing the map

**Decision.** The map is a plain 2D canvas, without PixiJS. Each picture is painted once at the screen's size and copied to whole pixels,
and frames come only as often as the scene needs them.
**Reason.** Without a GPU the cost is in pixels, not in JavaScript. Copying them unscaled halved a frame in a crowd of 2,000 (15 to 18
frames a second became 41 to 52), and drawing less often took an idle page from 0.95 cores to 0.20.

## The problem

A newcomer's page used 1.3 cores while standing still, and showed 17 frames a second among 2,000. It drew 60 frames a second whatever
happened, and scaled and filtered every sprite in each. An endless CSS animation and a timer of 200 ms kept the browser awake as well.

## Figures

`npx tsx bench/crowd.ts` in `web/`, with headless Chromium at 1280 x 800 and no GPU, on a shared 32-core machine (load average 50 to 120).
Cores count all of Chromium's processes. The crowd is on one screen, and acts as often as at the peak. Each cell has two runs, made in turn.
Before is 1659f2b with the bench of b02a458, and after is 5dc719c.

| | Before | After |
| --- | --- | --- |
| idle: cores | 0.95, 0.92 | 0.20, 0.20 |
| idle: frames a second | 59, 59 | 14, 14 |
| crowd, playing: frames a second | 17, 15 | 52, 41 |
| crowd, playing: processor for a frame | 66, 69 ms | 29, 30 ms |
| crowd, playing: the slowest frame | 100, 167 ms | 67, 100 ms |
| crowd, only watching: frames a second | 17, 18 | 34, 31 |
| crowd, phone size, processor slowed 4 times: frames a second | 7, 8 | 13, 16 |
| all of the page's files | 825 kB, sent as they are | 351 kB, sent as 131 kB |

**The slowed phone misses 30 frames a second, and no real phone or GPU was measured.** Even on the desktop, 1% of the frames in a crowd take 50 ms or more.

## How often

| While | A frame every |
| --- | --- |
| the player moves or points, and for a second after | refresh of the display |
| the player works, or another citizen in view walks | 40 ms at most |
| only creatures move | 100 ms at most |
| the player has touched nothing for a minute, and is not working | 300 ms at most |

A frame that would equal the last is not drawn. Of the idle 0.20 cores, checking ticks takes 0.03. Most of the rest is Chromium copying and
compositing the whole canvas, which it does on the processor here.

## What lost

- **Drawing only the squares that changed** (c286fa6, taken out in 5dc719c). We guessed that it would make an idle frame nearly free. It saved
  0.02 cores (0.157 against 0.177, one run each), too little for 50 lines of hashing.
- **Gear on everyone in a crowd.** Not tried: 48 faces in 6 poses and over 100 outfits would overrun the 2,000 pictures that are kept. Above
  200 citizens in view, only the player shows gear. At most 8 who stand still on one tile are drawn.
- **Compressing for each request.** Not tried: anyone could then spend a witness's processor. The bundler writes a gzip copy of each file instead.

The price of painting to size is that the zoom goes in steps, and each step paints the view anew.
