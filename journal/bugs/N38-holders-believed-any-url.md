# N38: `holders` took whoever answered at a URL for a witness

**Fixed.** A holder now signs its answer with its witness's key.

**How it showed.** Found by reading, and then on real processes. With two lines of `addresses.txt` that led to one witness of four, `hollowmere holders` said "2 witnesses hold all history… Yours may go."
The guide makes that list from a shared folder in which "nothing is trusted", and a line in it takes precedence over the URL in a newcomer's hand-over.
So one cheat could speak for more than a third of the seats, and have a leaver delete the only copy of old ticks.

**Cause.** The count of S5 rests on "more than a third, so one is honest", but it counted URLs. A link between witnesses proves the key at its other end, and a public port does not.

**Fix.** `POST /v1/peer/holding` takes a random challenge. The witness signs it together with the tick up to which it holds all history.
`holders` counts the distinct seats of the newest committee whose keys signed. A false line can now only make a leaver wait.

**Cost.** One new route, and a signature for each request to it. A witness with an older build is not counted, nor is one whose public URL leads to a follower.

**Attack.** The route first answered one request at a time, and since N17 each answer takes a second or two. Sixteen strangers at each witness then kept `holders` at "0 of the 2" for the minute that it was given.
Now all who wait share one listing of the archive. The route also ignored a query, which it now refuses like the others. By reading, the gateway's limits on connections, messages and memory cover it, and so does `deploy/nginx.conf`.

**Tests.** `whoever_wrote_two_lines_of_the_address_list_is_not_two_holders` and `strangers_who_ask_the_same_keep_no_leaver_from_its_answer` in `crates/hollowmere/tests/operators/succession.rs`.
