# The record night again

## The questions for many machines

One machine cannot show whether the mended doors and brake let 190,000 actions a second through on unequal hosts, whether players leave a witness that trails, or what relays add with 250,000 players and 120,000 spectators.
[`night-peak`](../bench/workloads/night-peak.toml) is the night up to its peak, on as many machines. It runs first, with each leader's, lane's and relay's figures logged, to find what still stands in the way. `full-night` then runs once on the final program, and is replayed.

That run collapsed at the relays, and one machine did not repeat it. Two things differed from the first night: a filter on a relay's readings of its uplink, and more load let through.
[`night-eighth`](../bench/workloads/night-eighth.toml) is the smallest cluster whose real links have overflowed like that. It runs on the night's program, and then without the filter.
