# N63: a batch that looked like an envelope could not be passed on

**Fixed.**

**How it showed.** By reading, and then in a test of the inbox: a message of the founders' epoch that began with eight bytes of `0xff` never arrived.
A batch begins with its owner's signature. A cheat that has once found a nonce with those eight bytes, which takes about 2^64 additions on the curve, can so sign any batch, and hand it to whom it likes inside an envelope for epoch 0.
A cut with that batch could become final while a third of the honest could fetch it from nobody. If the cheats then signed nothing, the world would stay halted. That was not run.

**Cause.** The founders' messages have no envelope, on the ground that no honest one begins with its mark. But honest witnesses pass batches on as they came.

**Fix.** A message of the founders' epoch that begins with the mark gets an envelope too. Receivers always opened those.

**Cost.** None.

**Attack.** A second reader only read the envelope and its callers, and found nothing. The limit on a message's size already allows for an envelope.

**Tests.** `a_message_that_looks_like_an_envelope_reaches_its_own_epoch_as_it_was` in `crates/network/src/inbox.rs` failed without the fix.
