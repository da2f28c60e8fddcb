# A bot whose key was revoked walked for ever

**Fixed in all three libraries: after a move has expired, a walk goes on only if the record shows its key as live.**

A tester (model) revoked a bot's key, and the bot signed a new move every 12 s. Each expiry was taken for a halt. The walk now ends with an error, once the first move has expired.

The tests "a walk ends once its key is revoked", in TypeScript, Python and Rust, were seen failing without the fix.
