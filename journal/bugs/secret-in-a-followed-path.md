# A follower published a secret in the path of a URL that it follows

**Fixed.** Of the URLs under `follow`, only those that are just a scheme, a host and a port are told to players.

**Who found it.** A reader of [the fix that began to publish them](N1-no-join-at-a-follower.md).

**How it showed.** A follower of `https://HOST/SECRET` without an address list named that URL in `GET /v1/status`.

**Cause.** The filter named the one part known to be private, the password, and let all others pass.

**Fix.** It names the parts that may pass. URLs in the address list, in `indexes` and in nominations keep their paths, since operators write those to be published.

**Cost.** A follower whose sources all have a path needs `addresses.txt`, or new players cannot join from it. It warns of that at its start. A secret host name is still published, unless the follower has the list.

**Test.** `a_player_who_knows_only_a_follower_can_join`, in `crates/hollowmere/tests/operators/tools.rs`.
