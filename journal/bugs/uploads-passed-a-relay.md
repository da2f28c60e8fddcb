# Strangers' uploads passed a relay, and filled its witness's link

**Fixed.** A relay passes on only known topics, each up to the length that an honest request needs, and at a low rate for each kind.

**Found by** a tester (model).

**How it showed.** Three addresses posted megabytes to `/v1/peer/nothing` at a relay. Its witness received 100 Mbit/s, and the round trip to the other witnesses rose from 2 to 100 ms.

**Cause.** The relay passed on any path under `/v1/peer/` with up to 1 MB, and the witness charged for the bytes only once they had come.

**Fix.** The relay answers an unknown topic itself, and refuses a long request. Each [room](abandoned-lookups-cut-a-relay-off.md) has a rate, which counts paths as well as bodies, and which networks share evenly. In the script the round trip stays at 2 ms.

**Cost.** Requests for history take at most 2 MB a second, those about the present 1, and forwarded actions 2. That is 40 Mbit/s if strangers fill all three. A later topic must be added to `request_bytes_max` to pass a relay.

**Tests.** `only_known_topics_of_an_honest_length_cross_the_link` was seen failing without the fix, and `a_network_holds_only_some_turns_and_long_requests_go_at_their_rooms_rate` with the rate taken out.
