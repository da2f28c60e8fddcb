# N43: one witness's cookies could lock the Python client out of the others

**Fixed.** The client keeps no cookies.

**How it showed.** Found by trying odd HTTP answers on the client. With aiohttp 3.14.0, which the package allows, a cheat set two cookies of 4 KB. The client sent them to an honest witness behind nginx,
which refused every request with status 400, and `World.open` failed. The pinned aiohttp 3.14.5 sends at most 8,190 bytes of cookies, which nginx just accepts.

**Cause.** All witnesses shared the session's default cookie jar. It ignores ports, and it takes `Domain=org` from any host under that name.

**Fix.** The session has a jar that stores nothing. The Rust client and the TypeScript one under Node keep no cookies. A browser shares them only among the hosts of one registered domain: see [N71](N71-cookies-under-one-domain.md).

**Cost.** None: no witness sets a cookie.

**Attack.** A second reader only read the change, and found nothing.

**Tests.** `test_one_witnesss_cookies_do_not_lock_the_client_out_of_the_others` in `python/tests/test_cheats.py`.
