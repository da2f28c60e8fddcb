# On a full link or in line, a returning player got no tick and no fate

**Fixed.** Fates no longer wait for the stream: [the design](../fates-without-ticks.md). A starved stream also gets the ticks that it has missed.

- **Found by** a tester (model), on four witnesses whose links were full.
- **How it showed.** Six players acted, and lost their connections for 30 s. For 75 s after their return they got no tick and no fate, though all six actions had applied. Players whom the gateways put in line got none either.
- **Causes.** A skip needs a turn, and a stream that waited for one could not trail. A recall was served only once its stream had the newest tick. Each tick from history needed a ticket of its own, behind long updates. A player in line had no way to ask at all.
- **Fix.** Recalls are answered beside the stream, with their own share of the link. `Inquire` and `Search` need no stream, and all three clients use them. A starved stream's missed ticks have that share too, and replace a skip that has waited six ticks, up to 128 of them. Clients of 0.2.0 gain from all but the new requests.
- **Result.** The tester's script has all fates 4 s after the return, and 3 s in line. The Python client of 0.2.0 has them after 7 s, unless it stands in line.
- **Cost.** See the design.
- **Tests.** `crates/gateway/tests/fates.rs`, `web/test/fates.test.ts`, and the last four of `python/tests/test_links.py`. For the gateway, `a_player_whose_skip_waits_for_the_link_gets_the_ticks_that_it_missed` and the two after it in `crates/gateway/tests/full_link.rs`.
  Those of the clients failed with inquiries switched off, but for the three about moves, gateways of 0.2.0 and a witness that answers no search. The gateway's three failed with its part undone.
