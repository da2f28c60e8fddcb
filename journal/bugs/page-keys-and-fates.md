# The page left keys behind, saved dying ones, hid fates, and acted twice on a double click

**Fixed.** The decisions are in [what the page stores](../what-the-page-stores.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a second key's link, "forget key" left the owner's | A sign-in used the key that was brought, and only the key in use was forgotten | The best key is used, and all keys of the citizen are forgotten |
| A backup held the key that was being replaced | Only one tab knew of the replacement, and the button did not ask | The new key's entry says until which tick it is awaited |
| A sign-in in one tab stored a key that another had just forgotten | Every change of an entry could also create it | A change needs the entry to exist, within one transaction |
| An id that a page without a keyring had saved was played though a witness owned it too | It had no mark of being only drawn | The player is asked once, if the citizen has a live key that the browser does not hold |
| A second key was lost with its panel | It lived in the panel's state | It is stored before it is announced |
| A reload hid an action's fate, and a rejection named no action | Actions lived in memory | They are stored once signed |
| A second tab said that a deposit was not done, though it was | The first tab signed it anew and removed the entry, all between two of the second's lookups | A tab follows each write of an entry, and takes back a rejection that it has shown |
| After a log-out, a pending action was looked up for ever and never reported | A fate waited for a record, and an onlooker gets none | Only a page that follows a record waits for it |
| A double click bought twice, or destroyed gear | A pending button took clicks | It takes none, nor the second of a double click |
| Enter bought again | The button kept the focus | A pointer's click gives it up |
| The vault was stale, and Proofs listed another citizen's actions | Both went by this tab's actions | The first goes by the record, and the second by citizen |
| On a small screen only wood could be traded | A grid row that scrolls shrinks to nothing | Rows keep their height |
| Cards covered the arrow and the citizen | The arrow knew only the screen's edges | It avoids cards, and the tip lies at the bottom |

The test of every panel found two more: a long name pushed "See offer" under the minimap, and amounts of seven digits ran into each other in the list of goods.

**Tests.** `storage.test.ts`, `forgetting.test.ts`, `deeds.test.ts`, `rejections.test.ts`, `claims.test.ts`, `devices.test.ts` and `screens.test.ts` in `web/test/`. `fixtures/storage-93ed34e.json` was recorded from the page of 93ed34e.

**A pending key across the upgrade: fixed.** The page of 0.1.0 did not mark a key whose replacement was pending, so "forget key" deleted it if the record did not list it yet.
Now every unlisted key of the citizen is awaited, for 200 ticks from the first current tick at which a page finds it. The cost is that a dead key from a rejected replacement under 0.1.0 shuts "Save key file" for two minutes, once.
The test is "nor can a key whose replacement the page of 93ed34e left pending" in `forgetting.test.ts`.

**A wait that never ended: fixed.** Found by reading. After a replacement whose rejection was only looked up, or after two replacements, every later page without a record kept "Save key file" shut, as in a halt. Nothing was lost by that.
A page without a record cannot tell that the awaited tick has passed, so the first that has one now notes that in the key's entry. The key is kept.
The test is "also after a replacement that was rejected while no tab was open" in `forgetting.test.ts`.
