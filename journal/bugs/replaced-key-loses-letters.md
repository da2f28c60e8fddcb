# The page's "Replace this key" destroyed letters

**Fixed: a replaced key stays, and travels in key files as `past_keys`.** A letter opens only with the keys that its reader had when it was written.

A tester (model) replaced the key between two looks at the mailbox, and got "No key in this browser opens this letter". The page deleted the old key as soon as the new one was live.
It also ignored `past_keys` in the command line's files, and wrote none. It now reads and writes them, but gives none to a second key. [The rule](../last-secrets.md) says what that costs.

"a replaced key still opens its letters", in `web/test/custody.test.ts`, was seen failing on the page of 0.2.0.
