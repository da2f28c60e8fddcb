# N92: a chat that scrolled just as it was removed threw an error

**Fixed.**

**How it showed.** Found in the attack on [N78](N78-a-tick-after-logging-out.md), and shown in Chromium by scrolling the chat and logging out within one frame. The page threw `Cannot destructure property 'scrollHeight'`.
A player would not have noticed, but the tests of the page fail on any uncaught error. None was seen to fail so.

**Cause.** A browser reports a scroll in the next frame, even if the element has left the page by then. The handler took the list to be there.

**Fix.** It does nothing once the list has gone.

**Cost.** None.

**Tests.** "a chat that scrolls as the player logs out breaks nothing" in `web/test/logouts.test.ts`.
