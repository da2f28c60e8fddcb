# Whoever recovered a citizen could hide behind a second key

**Fixed: an owner's page warns of every live key that came from elsewhere.**

Found by a tester (model). The taker granted itself a second key and revoked its own owner's key. The page looked at owners' keys alone, and said nothing.
The revoked key would be no sure sign, since a record drops it after 100 ticks.

The cost: a second key that the player grants on another device takes one press of **That key is mine**. On a small phone the warning covers part of an open panel until then.
A first version showed one warning for each key, and seven of them covered the dock in `screens.test.ts`. They now come one at a time, owners' keys first. That test's seven forged keys are now noted as the player's own, with its assertions unchanged.

`a second key from elsewhere is reported, unless it was there at the sign-in` was seen failing.
