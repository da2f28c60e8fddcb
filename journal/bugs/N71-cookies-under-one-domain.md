# N71: a witness's cookies can lock a browser out of others under its domain

**Fixed in Chromium, and at a gateway without a proxy.** A gateway and the shipped nginx serve the page whatever cookies come. The page opens its streams from a frame that has no cookies. In a browser without `credentialless` frames, streams through nginx to witnesses under the cheat's domain may still stay shut. It needs witnesses whose URLs share a host or a registered domain, such as `ada.example.org` and `bram.example.org`. Nothing is lost, and no answer is false.

**How it showed.** Suspected after [N43](N43-cookies-lock-python-out.md), and then shown in Chromium. A cheat set 20 KB of cookies as a stream was opened. The browser could then open no stream to an honest witness on another port of that host.
Nor could it load the page from there. By reading, the same holds for other hosts under the domain. It lasts until the cookies are deleted. A player who deletes all of a site's data for that deletes the page's keys too.

**Cause.** A browser keeps the cookies of a WebSocket's handshake and sends them with the next, and any host may set them for its whole domain. A gateway takes 16 KiB of headers, and nginx 8 KiB in one line.

**Fix.** Streams pass from the worker, over a message port, to a frame that is both sandboxed and `credentialless` (`web/src/page/relay.ts`). The page's stored copy also stands in when its host answers 400 or 431. The guide asks each operator for a domain of their own, which independent operators need anyway.

**What was tried.** For the streams, three ways in Chromium. A higher limit: the browser sent 721 KB of cookies, and to accept that before a request is known would undo the bounds on memory of gateway and proxy.
A worker from a `data:` URL still sent cookies that are `SameSite=None`, and a `credentialless` frame shares what the cheat sets in it. A sandboxed frame sent none, perhaps only since that browser blocks third parties' cookies.
A later trial over https, in Chromium 156 with third parties' cookies allowed, set three cookies through one stream and looked for them on the next:

| Frame | Cookies sent |
| --- | --- |
| sandboxed | `SameSite=None`, and `Partitioned` |
| `credentialless` | those two, and the ordinary one |
| both | none |

**The first visit.** A browser without a stored copy was still locked out of the page. nginx now answers a GET whose headers are too long by asking the witness without them, and discards the rest of the request, so its memory stays bounded.
Such a page comes uncompressed, and on a connection for each file. `Clear-Site-Data` was rejected, since any site could then have a browser's cookies for the operator's whole domain deleted.
No other browser was tried.

**Without nginx.** The gateway's HTTP library answered 431 before any of our code ran. `crates/gateway/src/cookies.rs` now empties each `Cookie` line as it is read, up to 1 MiB in a request, and charges those bytes as it does a body's. It holds none of them.
It stops for good on a connection once a request may have a body, so that it cannot disagree with the library on where the next begins. "a witness without nginx serves its page whatever cookies come" was the expected failure. The cost is one pass over the bytes of each head.

**Cost.** One hidden frame, one inline script that the page's content security policy admits by its hash, and one more copy of each frame's bytes. The time was not measured.

**Attack.** A second reader found that such cookies could also [unpin the page](N70-cookies-unpinned-the-page.md).

**Tests.** `cookies_lock_no_browser_out_of_the_proxy` in `crates/gateway/tests/proxy.rs`. In `web/test/hosts.test.ts`: "a reload works though cookies make the page's host refuse every request" and "one witness's cookies do not lock the page out of others under the same domain".
The second replaces an expected failure that opened bare WebSockets, which no page could have made pass.

The web test of a witness without nginx uses a connection of its own. Once the slow test before it had moved to another file, `fetch` probably reused one that had carried a POST, and got 431.
