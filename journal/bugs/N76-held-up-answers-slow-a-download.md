# N76: after answers that were held up, a download can wait twice for 6 s

**Fixed.** Nothing was lost, no answer was wrong, and the download ended by itself. It was what [N55](N55-slow-download-after-a-storm.md) left.

**How it showed.** In the storm 8300206 a witness is in a download as the storm ends and another dies, so that the quorum needs it. The world stood still for 12.9 s, where 10 are allowed.

**Cause.** Three answers with records had been held up for 11 s, and came at the storm's end. That became the usual delay, so each further timeout took its longest, 6 s. The first was for a request that the storm had lost.
One prompt answer later, the next three requests went to the dead peer: it is trusted for 20 s, and only the one request after a timeout avoids a peer that is not heard. That cost the second 6 s. The state itself had been fetched within 0.4 s of the storm's end.

**Fix.** A peer's silence beyond 1.8 s now counts as its delay, if that is longer. So the heard are asked first, and a follower's seldom heard sources still get requests once the others owe enough.

**Tests.** `so_does_one_whose_next_requests_go_to_a_peer_that_has_died` in `crates/lab/tests/storms.rs` plays that storm. It passes since the rules for restarts changed the storm's course, although nothing was mended.
`no_other_request_goes_to_a_peer_that_has_just_died` in `crates/network/src/fetcher.rs` failed before the fix.
