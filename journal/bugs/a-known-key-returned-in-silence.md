# A key that the page had seen became an owner's in silence

**Fixed.** Found by a tester (model).

**How it showed.** A player replaced a key that had got out, or gave a bot a second key. Its holder then had a guardian approve that very key, and claimed. The page raised no alarm.

**Cause.** The page knew keys, and not their roles. Every key that it held or had been told of counted, also a dead or a lent one.

**Fix.** `web/src/page/owners.ts` knows a key in one role, and forgets one that it sees revoked.

**What remains.** The page cannot notice a key of another device that is revoked and returns while the page is closed. The record is then as it was.

**Cost.** A second key that its player makes an owner's elsewhere asks for one click. The browser's note of keys has entries that end in `:second`.

**Test.** `a key that the browser has seen is reported once it is made an owner's`, in `web/test/alarms.test.ts`. Both cases were seen failing.

## A passkey

A second tester (model) showed the same with a passkey that the page had added and revoked, since every passkey that it knew counted. The note now has an entry `ended:` for such a key.
`a revoked passkey that becomes an owner's key again is reported` in `web/test/passkeys.test.ts` was seen failing.
