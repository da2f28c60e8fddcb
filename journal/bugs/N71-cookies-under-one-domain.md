# N71: a witness's cookies can lock a browser out of others under its domain

**Partly fixed.** A page that was loaded before still loads, and can play through witnesses under other domains. Streams to those under the cheat's domain stay shut. It needs witnesses whose URLs share a host or a registered domain, such as `ada.example.org` and `bram.example.org`. Nothing is lost, and no answer is false.

**How it showed.** Suspected after [N43](N43-cookies-lock-python-out.md), and then shown in Chromium. A cheat set 20 KB of cookies as a stream was opened. The browser could then open no stream to an honest witness on another port of that host.
Nor could it load the page from there. By reading, the same holds for other hosts under the domain. It lasts until the cookies are deleted. A player who deletes all of a site's data for that deletes the page's keys too.

**Cause.** A browser keeps the cookies of a WebSocket's handshake and sends them with the next, and any host may set them for its whole domain. A gateway takes 16 KiB of headers, and nginx 8 KiB in one line.

**Fix.** The page's stored copy also stands in when its host answers 400 or 431. The guide asks each operator for a domain of their own, which independent operators need anyway.

**What was tried.** For the streams, three ways in Chromium. A higher limit: the browser sent 721 KB of cookies, and to accept that before a request is known would undo the bounds on memory of gateway and proxy.
A worker from a `data:` URL still sent cookies that are `SameSite=None`, and a `credentialless` frame shares what the cheat sets in it. A sandboxed frame sent none, perhaps only since that browser blocks third parties' cookies.
That is the way left to try. It was not built: every stream would have to pass from the checker's worker through the page to such a frame.

**Cost.** None.

**Attack.** A second reader found that such cookies could also [unpin the page](N70-cookies-unpinned-the-page.md).

**Tests.** "a reload works though cookies make the page's host refuse every request" passes. "one witness's cookies do not lock the browser out of others under the same domain" in `web/test/browser.test.ts` is expected to fail.
