# N93: cookies could still unpin the page, at a host that answers them with 404 or a page of its own

**Fixed.**

**How it showed.** Found in the attack on [N84](N84-a-firewall-unpinned-the-page.md), and shown in Chromium with a host that answers a request with a cookie with 404, or with 200 and HTML, as some web firewalls do.
With a cookie for the path of `world.json` alone, the page offered the world that a link named.

**Cause.** Those answers meant that there is no such file, and only a 403 made the page ask again without cookies.

**Fix.** It asks again without cookies whenever a file seems to be missing, and takes the file if it then comes.
Except after a 403, a second request that fails leaves the first answer standing, so that the page still loads at a host that wants a login. A cheat that set the cookie and also made that request fail still unpinned the page, so the rule was replaced: [a missing file lets no link choose a world](../what-the-page-stores.md).

**Cost.** One more request for each missing file: at most three as the page loads, and none where there is a `world.json`.

**Attack.** Only its author tried it. The page still loaded at hosts that say 403, 404 or 200 for a missing file, and at hosts that refuse or hang up on every request without a cookie.

**Tests.** "nor does a firewall that answers them with a page of its own and status 404" and "… 200" in `web/test/hosts.test.ts`.
