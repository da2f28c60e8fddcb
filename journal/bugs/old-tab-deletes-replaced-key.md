# An open tab of 0.2.0 deleted the key that a new tab replaced

**Fixed: the new key's entry holds the old secret too, from before the action is sent.**

Found by a tester (model), who lost a letter for good that way. The page of 0.2.0 deletes a key once it sees it replaced, and the new page only amended an entry that was still there.
The keyring now lists a replaced key whose own entry is gone, and writes that entry anew before the next replacement. A second entry under another name would have outlived a **Log out and forget key** in the old tab.

It costs about 170 bytes for each replacement. A replacement that the old tab makes itself still deletes the key, as 0.2.0 always did.

`a replaced key outlives its entry, which an open tab of 0.2.0 deletes` was seen failing.
