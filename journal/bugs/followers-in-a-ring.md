# Followers in a ring stayed ready while no witness took actions

**Fixed,** but for the first seconds, and for rings with an older release. A follower takes actions only while a lane is at most 16 hops away.

**Who found it.** The author of [the fix for a newcomer's sentry](newcomers-sentry-drops-actions.md).

**How it showed.** Two followers named a witness and each other. When the witness took no more actions, both still said `ready`, and accepted actions that then expired.

**Cause.** A source said only whether it takes actions, and not on whose word. So each follower rested on the other.

**Fix.** After each probe, a follower asks `/v1/peer/hops` how far the source is from a lane, and counts itself one further than its nearest. In a ring without a witness the numbers rise to 16, and all shut.
While its number rises, a follower probes every 50 ms. A list of the followers on the way would end a ring sooner, but a liar could put an honest follower's name on it, and so shut that one out.

**Cost.** A probe is two requests, and a source that is a follower is probed four times a second. The 17th follower in a chain takes no actions.
A follower still needs up to 2 s to notice that its witness has shut, and a ring then needs up to 16 probes more. A follower of an older release passes for a witness.

**Tests.** `followers_in_a_ring_take_no_actions_once_their_witness_takes_none` in `crates/hollowmere/src/follower.rs`, and those of `follower/ways.rs`.

**Open.** A follower learns only by asking. Since [N39](N39-lost-behind-a-follower.md) it asks a source that it is feeding four times a second, but an idle one still every 2 s.
No more was built. Asking every source that often would make eight times the requests, and only a request that the source holds open would close the gap. An older follower's answers are the same bytes as an older witness's.
`an_idle_follower_shuts_within_a_tick_of_its_witness` and `a_ring_with_an_older_follower_in_it_takes_no_actions_without_a_witness` are expected to fail. No test shows the seconds in which [a source that was cut off](follower-fed-a-cut-off-source.md) is still fed.
