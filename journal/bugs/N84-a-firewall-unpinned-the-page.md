# N84: cookies could still unpin the page, at a host that refuses them with 403

**Fixed.**

**How it showed.** Found in the attack on [N70](N70-cookies-unpinned-the-page.md), and shown in Chromium with a host that answers 403 to a request with a cookie, as a web firewall does to one that it dislikes.
With a cookie for the path of `world.json` alone, which any host under the domain can set, the page offered the world that a link named.

**Cause.** Status 403 still meant that there is no such file, since some hosts of static files say so.

**Fix.** After a 403 the page asks once more without cookies, and only that answer counts.

**Cost.** One more request where a host says 403 for a missing file. If such a host also wants a password, it now needs a `world.json`.

**Attack.** A second reader found that a firewall which answers with 404, or with a page of its own, [still unpinned the page](N93-a-firewall-s-own-page.md). The page still loads at hosts that say 403, 404 or 200 for a missing file.

**Tests.** "nor do cookies that its host's firewall refuses as it would a missing file" in `web/test/hosts.test.ts`.
