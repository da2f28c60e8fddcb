# Small faults of the page

**Fixed, but for the last two rows.** A tester (model) met them while playing.

| What showed | Now |
| --- | --- |
| Lines that were said just before a reload were folded as a flood | All fresh speech was stamped with the page's first tick, and so was a din. A line now has the tick in which it was said |
| A request's link showed a plain welcome screen, and a request with words after it was refused | The screen says what the link is, and the words are passed over |
| "No witness can answer" outlasted a halt, and "Nothing was added" a success | The first goes after 8 live ticks, and the second with the next try |
| Without a handle there was no list to unmute from, and lists had no names | **Friends** has the list, with names |
| Waiting orders lay out of view | The market's header counts them, and scrolls there |
| A rejected line lost its text | The rejection quotes it |
| The explorer did not find `@ada`, and witnesses seemed to sign in a halt | Both are mended |
| The dock's labels ran together at 320 px | Each button takes the width of its label |
| On a phone, the quest's arrow can point at what lies under a card | Unchanged: a tap on the arrow does the same as one on its target |
| On a phone, a halt's alert pushes the purse under an open panel | Unchanged: the strip above a panel has room for only one of them |

`web/test/details.test.ts` and the last test of `floods.test.ts` were seen failing without these fixes.
