# N70: cookies could unpin the page, so that a link chose its world

**Fixed.**

**How it showed.** Found while reading for [N71](N71-cookies-under-one-domain.md), and shown in Chromium. A cheat under the domain of the page's host set 20 KB of cookies for the path of `world.json` alone.
The page loaded, the host refused that one file with status 431, and the page offered the world that a link named. It would have shown a forger's world as proved. By reading, `v1/status` of a witness that serves the page was open to the same.

**Cause.** The page took every refusal but 429 and those from 500 on to mean that there is no such file.

**Fix.** Only 403, 404, 410 and an HTML page mean that. After any other refusal the page plays the world that it last played by that link, or says that the file could not be read.

**Cost.** A host that answers a missing `world.json` with another status no longer serves the page without one. 403 still counts as missing, since some hosts of static files say so.

**Attack.** A second reader found that a host which answers cookies with 403 [still unpinned the page](N84-a-firewall-unpinned-the-page.md). By reading, other spellings of the path, a password in the link and the world that was last played do not.

**Tests.** "cookies that make its host refuse world.json do not let a link choose the page's world" in `web/test/hosts.test.ts`.
