# Followers in a ring stayed ready while no witness took actions

**Fixed.** A follower takes actions only while a lane is at most 16 hops away.

**Who found it.** The author of [the fix for a newcomer's sentry](newcomers-sentry-drops-actions.md).

**How it showed.** Two followers named a witness and each other. When the witness took no more actions, both still said `ready`, and accepted actions that then expired.

**Cause.** A source said only whether it takes actions, and not on whose word. So each follower rested on the other.

**Fix.** After each probe, a follower asks `/v1/peer/hops` how far the source is from a lane, and counts itself one further than its nearest. In a ring without a witness the numbers rise to 16, and all shut.
While its number rises, a follower probes every 50 ms. A list of the followers on the way would end a ring sooner, but a liar could put an honest follower's name on it, and so shut that one out.

**Cost.** A probe is two requests, and a source that is a follower is probed four times a second. The 17th follower in a chain takes no actions.
A ring needs up to 16 probes to shut.

**Tests.** `followers_in_a_ring_take_no_actions_once_their_witness_takes_none` in `crates/hollowmere/src/follower.rs`, and those of `follower/ways.rs`.

**Learning late.** An idle follower asked every source every 2 s, and asking all four times a second would have made eight times the requests. But one open witness is enough to keep its door open.
So it asks that one every 500 ms, and the others once it fails: `an_idle_follower_shuts_within_a_tick_of_its_witnesses`. A source that does not answer the question about hops is no way.

**Silence.** We had let silence shut nothing, since "without any source the follower loses its lease". But a door stays open without a lease, until 64 ticks are overdue. So a sentry accepted actions for 37 to 43 s after its witness had died,
and dropped each after three rounds of tries: 8 of 8 and 24 of 24 expired although the witness was back in time. We had blamed what the witness admitted before its death, which always applied.
Now a silence of 2 s is no way, nothing is sent while no source is up, and the door shuts while 50,000 actions wait. A first patch kept the door open and dropped what exceeded its bound, which is the same bug at a larger size.
The test is `a_sentry_shuts_when_its_witness_dies_and_what_it_took_until_then_applies`.
