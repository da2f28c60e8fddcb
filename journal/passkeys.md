# Passkeys

**Decision.** A passkey's PRF output is the seed of one more owner key, which an ordinary `add_key` announces. The passkey's user handle names the citizen.
A passkey belongs to the page's host name. Where PRF is missing, the page adds nothing and says so.
**Reason.** The witnesses need no change and store no secret, and no other witness's page can ask for the key.

## The problem

Clearing site data ended a citizen, unless the player had saved a file. A phone joined by a link of 113 characters.

## Where the secret lives

| Option | Verdict |
| --- | --- |
| **The `prf` extension** | Kept. The input is `hollowmere/passkey` and the world's id. Both calls require user verification, since a security key gives another output without it. |
| Witnesses check the passkey's own signature | Not built. It needs P-256 and WebAuthn's envelope in every witness and client, and a prompt for each action or a session key all the same. |
| The secret as the user handle | Not built. It would work with every passkey, but WebAuthn does not treat that field as a secret. A fallback that is silently weaker is worse than a refusal. |
| The `largeBlob` extension | Not built. It needs a second prompt to write, and would be a second path for the same job. |
| The owner's key, encrypted, in the state | Not built. It needs a new verb, and gains nothing over a derived key. |

The user handle is 16 bytes of the world's id, the citizen (`u32`), `safe_until` (`u64`) and 16 random bytes. Without the last, a second passkey would overwrite the first in the manager, whose key would stay an owner that nobody holds.

## Which address

One domain for a whole community was suggested, so that a passkey works on every witness's page. Any page that may ask for the passkey gets the owner's key, so up to a third of those pages could steal it.
The host name is therefore the limit. A community that wants one address [hosts the page](../docs/reference/page.md#hosting-it-yourself) there. The price is that a passkey dies with its address, so the page still asks for a key file.

## After a restore

The device plays with the passkey's key itself, through the same sign-in as a key file. Adding a fresh key for each restore would keep devices apart, but a citizen has 8 keys, so the seventh restore would fail when it is needed. It would protect nothing, since any owner's key can revoke all others.

## The QR code

It holds the second key's link, which cannot change keys, because a scanned link stays in a phone's history. It is hidden until asked for, since players share their screens. The package `qr` draws it, and the test reads a screenshot with another, `jsqr`.

## Not tested

Only Chromium's virtual authenticator was used. Its credentials are exported without their PRF secret, so the test's new device is the same authenticator after all site data was cleared. It gives the output as the passkey is made, so the second prompt that some security keys need never ran. No real manager's syncing was tried.
