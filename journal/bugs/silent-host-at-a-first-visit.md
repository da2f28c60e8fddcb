# The page gave up on a host that was silent once

**Fixed: on a first visit the page keeps asking its host for `world.json`, as it keeps asking the witnesses.**

Found by CI on a starved machine. In `dropped-key.test.ts`, a new browser showed no **Sign in** button for 90 s. The page gave its host 10 s, and then waited for a press of **Try again**.
That is the likely cause, and is not proved: the run kept no picture of the page, and the failure did not repeat. It is the only step of the page's start that we found to have a time limit and no retry.

`a key's link is offered once a host that was silent at the first visit answers` was seen failing. The fix costs one request every 3 s while the host is silent.

In the same run, `key-news.test.ts` failed in its set-up, where a witness that had just started took over 5 s to give the founding record. `World.open` rightly reports that. The tests' stage now tries again for 90 s.
