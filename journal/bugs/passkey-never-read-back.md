# A passkey that restored nothing was called saved

**Fixed: a passkey counts only after it has given the same secret twice.** That costs one more prompt.

A tester (model) made Chromium give another secret at each use. The page took the first, showed its tick mark and let the only key be forgotten.
Passkeys that the page of 0.2.0 made still sign in, and count after **Try my passkey**.

Three smaller faults went with it. A reload while a passkey was being added left it in the manager with no word: the page now says that it restores nothing, but does not remove it, since another tab may yet add its key.
The page waited for ever for `signalUnknownCredential`, which is only a hint. And it failed on a manager without `getAuthenticatorData`, which has no test.

The tests of an unsteady passkey, of one from 0.2.0 and of a reload, in `web/test/custody.test.ts`, were seen failing on the page of 0.2.0. The last stopped there at the missing second prompt.
