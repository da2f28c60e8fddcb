# Folding floods

**Decision.** The page folds lines by three rules: a citizen's pace, copies of a text, and a din of all strangers together. Folded lines leave the chat and the map, and one counter stands for them.
**Reason.** Citizens are free and a script can vary its words, so no single rule holds, and the player should have nothing to do.

## The problem

A script made 30 citizens under the names of real players, who posted 1,477 lines in 30 s. A real line left the 200 lines of scrollback in 4.3 s.

## What each rule stops

The scripts are those of `web/test/floods.test.ts`. Each runs for 250 ticks or more beside two people who talk, and none pushes out a line of theirs.

| Script | Stopped by | Its lines that stay | Shown for a while, at most |
| --- | --- | --- | --- |
| 30 citizens in every tick, each text new | the din at once, and the pace after 8 ticks | 0 | 0 |
| 1 citizen in every tick, or every third | the pace | 0 | 7, or 13 |
| 30 citizens with a line in 6 ticks | the din | 0 | 10 |
| 1,000 citizens with a line a minute | the din | 0 | 10 |
| a new citizen in every fourth tick, with one text | copies | 2 | 2 |

In Chromium, the first script left all 12 lines of a conversation and none of its own 1,560 (`web/test/spam.test.ts`).

## Options that were not built

| Option | Why not |
| --- | --- |
| Only fold repeated text | A counter in the text defeats it. |
| Fold newcomers | A scene does not say how old a citizen is, and real newcomers are those who most need an answer. |
| A row in the log for each folded run | A phone shows two lines, and one would always be that row. |
| Fold every copy, also the first | A script could then hide any line by repeating it. |

## A wrong guess

A line's fate was at first final after 10 ticks. The browser test lost a line that was said just before the flood: it counted as part of the din, and was judged before the flooders had gone over their pace. Lines are now judged anew for 20 ticks.

Lines of citizens who had since been muted also still counted as a din. After a reload, the spam that came before the mute lists did folded the next real line.

## What it does not stop

- A script that stays under 2 lines a second in all, with new texts from several citizens, is shown.
- While a din of slow citizens lasts, a real stranger is folded with them. If the script's citizens were each heard before it, so is everybody but those whom the player trusts.
- A real crowd that says over 2 lines a second is folded too.
