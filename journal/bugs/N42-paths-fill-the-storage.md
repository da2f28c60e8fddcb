# N42: links could still fill the page's storage

**Fixed.** A host now has two entries for remembered sources in all.

**How it showed.** Found by reading, and then in Chromium. Each of `/game//index.html`, `/game///index.html` and so on left a new entry in local storage, and most hosts of static files serve the page under all of them.
The server that a link names chooses up to 128 addresses of 512 characters for that entry, which JSON can make six times as long. By arithmetic, 14 links fill the storage in a world of 64 witnesses, and then no key can be replaced, as in A2.

**Cause.** The fix of A2 made all queries share one entry, but named the entry after the path, which a link also chooses.

**Fix.** One entry serves addresses with a query, and one those without. Each holds its path and query, and counts only for those. All other such entries are removed when the page opens.

**Cost.** Two copies of the page on one host share these entries, so while the host is down only the one that was opened last can be reloaded. An entry of an older page is not used.

**Attack.** A second reader only read the change, and found nothing.

**Tests.** "nor can links that spell the page's path in many ways" in `web/test/keys.test.ts`.
