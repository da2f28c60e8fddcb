# N83: after logging out, another tab played on until its reload, and a late sign-in undid it

**Fixed.**

**How it showed.** Found in the attack on [N78](N78-a-tick-after-logging-out.md), and shown in Chromium with the reload held up. A second tab still showed the citizen, with all its buttons.
And a sign-in that was being checked when the player logged out went on afterwards, and saved its key as the one in use, so that the reload would have come back logged in.
By reading, the first could have failed "logging out also ends a tab that is still waiting for its first tick", had a tick come before that tab's reload.

**Cause.** Only the tab in which the button was pressed entered the phase `leaving`, and work that was under way could leave that phase again.

**Fix.** A tab that learns of the change from the storage enters `leaving` too. In that phase no sign-in goes on, and no key is taken into use.

**Cost.** When one tab changes its citizen or key, the others show no citizen until they have reloaded.

**Attack.** A second reader tried, in Chromium, three key replacements with three tabs open, a join in a second tab, a logout that the storage refuses, and forgetting a key while it is being replaced. No key was lost, no tab was stuck, and nothing threw.
By reading, a tab that is opening or renewing its key in the instant that another forgets that key could store it again. That was later shown, and is [fixed](page-keys-and-fates.md).

**Tests.** "nor does its other tab" and "nor does a sign-in that was still being checked bring it back" in `web/test/logouts.test.ts`.
