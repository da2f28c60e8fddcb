# N67: a tab that was waiting for its first tick kept a key that was to be forgotten

**Fixed.** Logging out reloads such a tab too.

**How it showed.** Found by reading, and shown in Chromium. A second tab was opened in a halt, and the player chose **Log out and forget key** in the first.
When the world moved again, the second tab played as the citizen. On a shared computer, the next person could have saved the owner's key from it.

**Cause.** A tab looked at another tab's change only while it showed a citizen, and did not look again when its first tick came.

**Fix.** A tab that is coming back as a citizen reloads as one that plays does.

**Cost.** None.

**Attack.** A second reader held a tab up after it had read its key and before it began to listen. That tab missed the logout, and played on. It now compares its key with the saved one as it begins to listen.

**Tests.** "logging out also ends a tab that is still waiting for its first tick" and "logging out also ends a tab that has read its key and is still opening" in `web/test/logouts.test.ts`.
