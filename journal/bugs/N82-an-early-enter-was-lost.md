# N82: an Enter that came just as the chat appeared was lost

**Fixed.**

**How it showed.** Found while reading the page for causes of chance failures, and shown in Chromium by pressing Enter before the chat's first frame. The chat box did not get the focus, so the words after it would have walked the citizen.
The test "a held key keeps walking, typing does not walk, and the minimap takes clicks" presses Enter as soon as it has joined, and could have failed so. It was never seen to.

**Cause.** The chat began to listen for Enter only after the next frame was painted. On a busy device, key presses overtake that.

**Fix.** It listens from the moment that it is put into the page.

**Cost.** None.

**Attack.** A second reader only read the fix and its test, and found no gap. The chat did have [another race](N92-a-scroll-after-the-chat.md).

**Tests.** "Enter leads to the chat from the moment that it is shown" in `web/test/page.test.ts`.
