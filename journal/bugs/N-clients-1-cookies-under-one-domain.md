# N-clients-1: a witness's cookies can lock a browser out of others under its domain

**Open.** It needs witnesses whose URLs share a host or a registered domain, such as `ada.example.org` and `bram.example.org`. Nothing is lost, and no answer is false.

**How it showed.** Suspected after [N43](N43-cookies-lock-python-out.md), and then shown in Chromium. A cheat set 20 KB of cookies as a stream was opened. The browser could then open no stream to an honest witness on another port of that host.
By reading, the same holds for other hosts under the domain, and for loading the page from them. It lasts until the cookies are deleted. A player who deletes all of a site's data for that deletes the page's keys too.

**Cause.** A browser keeps the cookies of a WebSocket's handshake and sends them with the next, and any host may set them for its whole domain. A gateway takes 16 KiB of headers, and nginx 8 KiB in one line.

**What was tried.** No fix was built. A page cannot open a WebSocket without cookies, or delete those that are `HttpOnly`. A browser keeps hundreds of KB of them for a domain, and to accept that much before a request is known would undo a gateway's bound on memory.
An answer with `Clear-Site-Data` would not pass nginx's own limit, and the cheat could set them again. The guide now asks each operator for a domain of their own, which independent operators need anyway.

**Cost.** None.

**Tests.** "one witness's cookies do not lock the browser out of others under the same domain" in `web/test/browser.test.ts` is expected to fail.
