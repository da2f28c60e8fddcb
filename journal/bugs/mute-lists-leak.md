# Muted citizens showed after a reload, in other tabs and to spectators

**Fixed: whom lists hide is stored, and every tab follows what is stored.** It costs about 6 bytes of storage for each hidden citizen.

A tester (model) saw a listed spammer's lines and letters after each reload, and for as long as the lookup of the lists failed. The lists were only in memory, and other tabs did not read a new mute.
A browser's first visit still shows listed citizens until its first lookup. Hiding everybody until then would let a failed lookup silence the chat.

The last test of `web/test/mail.test.ts` was seen failing on the page of 0.2.0.
