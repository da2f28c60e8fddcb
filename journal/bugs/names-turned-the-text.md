# A name turned the text around it

**Fixed.** Found by reading the threat model against the page.

**How it could show.** A name or a speech with an override of direction, or in a script that runs from right to left, garbled the rest of its line in the explorer, in a label or in a notice.

**Cause.** Those places put the bare text into a sentence. The others used `<bdi>`, which a text can end early with a character that closes an isolate.

**Fix.** `web/src/page/direction.ts` replaces the nine characters that open or close an embedding, an override or an isolate. In a sentence it also isolates any text that could run leftwards.

**Cost.** Those nine are shown as U+FFFD. Hebrew and Arabic need none of them.

**Test.** `web/test/direction.test.ts`. It tests a function that did not exist before, and draws nothing.
