# A finished recovery raised no alarm in a browser that had last run 0.2.0

**Fixed: the page trusts a citizen's keys only at the sign-in that brings the citizen to this browser.**

Found by a tester (model). The page trusted all owners whenever it had no note of them, and 0.2.0 wrote none. A missing note now means that only this browser's own keys and passkeys are known.

The cost: after the upgrade, a player is asked once about each key that another device made.

`a strange owner's key is reported on storage that 0.2.0 wrote` was seen failing.
