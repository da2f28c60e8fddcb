# The page forgot a citizen's last key

**Fixed by [one rule](../last-secrets.md) for every deletion, which knows the pending actions of all tabs.**

A tester (model) revoked the passkey in a halt and pressed **Log out and forget key**. The page still counted on the passkey, the revocation then applied, and the citizen was lost. `mayForget` read only the last record.
The same function let a second key's device forget the key of an approved recovery, and let a passkey stand in for a key that opens earlier letters. **Give up** deleted a request's key by a lookup that could be seconds old. It now looks again, and keeps a key that has an approval.
Replacing the key of a passkey ended that passkey unasked. The page now asks, and after any replacement asks for a copy.

These were seen failing on the page of 0.2.0: the three tests of a passkey's pending revocation, earlier letters and replacement in `web/test/custody.test.ts`, and "a request's key stays while it can claim" in `alarms.test.ts`.
