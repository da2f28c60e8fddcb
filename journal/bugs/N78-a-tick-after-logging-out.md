# N78: a tick that came between logging out and the reload broke the page

**Fixed.** The page stops playing as soon as the player logs out.

**How it showed.** CI failed once in "logging out ends every tab, and a key is forgotten only once it has been saved", with one uncaught error in the page, whose text was not kept.
24 more runs passed. With the reload held up, every tick threw `Cannot read properties of undefined (reading 'until')`.

**Cause.** Logging out removed the saved citizen and asked for a reload, but the page went on playing until that came. A tick in between was drawn for a citizen without an id, to whom every absent offer seemed to be made.
By reading, a tick could also have stored a key again while it was being forgotten.

**Fix.** Logging out first enters the phase `leaving`, in which there is no citizen and ticks are dropped. If the browser's storage refuses the change, the page plays on and says so, as before.

**Cost.** None.

**Attack.** A second reader held up the reloads and found [two more ways to play on](N83-logged-out-and-playing-on.md): in another tab, and through a sign-in that was under way. By reading, the map, errands, quests and orders all stop without a citizen.
A third found that [the chat could still throw](N92-a-scroll-after-the-chat.md) as it was removed.

**Tests.** "a page that has logged out plays no more, however long its reload takes" in `web/test/logouts.test.ts`. The test that first failed is unchanged.
