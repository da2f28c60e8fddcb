# Keys in a browser

**Decision.** A key leaves the page only when the player carries it: as a file, a code, or a link that holds a second, revocable key.
The page answers no other origin, and refuses to run in a frame. A service worker keeps a copy of the page for when its host is down.
**Reason.** Any witness may be a cheat, and each serves the page under its own origin. Whatever lets one origin fetch a key from
another lets every cheating witness fetch it too.

## The problem

A newcomer stopped the witness that had served the page and reloaded: connection refused. Another witness's page asked for a new name,
since browser storage belongs to one origin. Export existed, but nothing prompted it. Two tabs of one citizen also displaced each other's actions.

## Options

| Option | Verdict |
| --- | --- |
| A hidden frame or `postMessage` that hands the key to the other witnesses' pages | Not built. It gives the key to up to 21 cheats without a click, and fails when the first host is down, which is when it is needed. |
| The new page makes a key, and sends the player to the old page to approve it | Not built. No secret moves, but any site can raise that prompt, and one careless click lets it spend the bag. |
| A key derived from a password | Not built. Public keys are public, so passwords could be guessed offline. |
| **A file or a code**, asked for after the third quest | Kept. It is the only one that survives a cleared browser. The page on which it is pasted gets the owner's key. |
| **A link with a second key**, made on the old page | Kept. The secret is in the fragment, which no server is sent, and is taken out of the address at once. It may stay in the browser's history, which is why it is no owner's key. The new page asks before it signs in, or a stranger's link could swap the player's citizen. |
| **A service worker** | Kept. It asks the host first, so it never holds back a new page. Without its host, the page is pinned to the world that it last played. It needs https or localhost. |

## Two tabs

The first idea was to let only the newest tab play. That cannot help two origins, or a page and a bot, that share a key. A displaced
action is proved never to apply, so the page now just sends its verb again. That costs one tick and three lines.

## What went wrong

"Log out and forget key" first forgot every key that the browser had for the citizen, once the key in use had a copy. With a second key in
use, that would have deleted an owner's key that had none. Reading found it, and now only the key in use is forgotten.
