# A password in the address list was shown to anybody

**Fixed.**

**How it showed.** With `https://NAME:PASSWORD@HOST` in `addresses.txt`, `GET /v1/status` listed that URL. `GET /v1/index` did the same for `indexes`. Errors and `--help` quoted such URLs too.

**Cause.** Only the URLs under `follow` were filtered, where the node put its list together.

**Fix.** The routes that publish URLs leave out any with a password. A command's error hides passwords where it is printed, and `--help` does not show those two variables.

**Cost.** Players do not learn of such a URL. Operators who ran 93ed34e with one must change the password.

**Tests.** `a_follower_passes_a_web_firewall_with_a_password_that_nothing_shows`, which also searches the metrics, the reports and a log at `trace`.
