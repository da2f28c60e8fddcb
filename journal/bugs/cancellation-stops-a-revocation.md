# `cancel_recovery` kept a revocation from being signed anew

**Fixed in TypeScript and Python: of the verbs of recovery, only the claim counts as adding a key.** The others stay urgent, and are otherwise signed anew as a game's verbs are.

A tester (model) called `revoke_key` and `cancel_recovery` together after a sleep, and the revocation expired in a healthy world. Both libraries went by a verb's first byte, which these verbs share with `add_key`.

The tests "a revocation is signed anew though a recovery was cancelled behind it", in both, were seen failing without the fix.
