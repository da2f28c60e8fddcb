// What keeps a citizen when this browser's storage is lost.

import { passkeyObstacle } from "../passkeys.ts";
import { OnceButton, type Props } from "./parts.tsx";

export function PasskeySection({ game, isOwner }: Props & { isOwner: boolean }) {
  const { passkeys } = game;
  const obstacle = passkeyObstacle();
  return (
    <>
      <h3>If you lose this browser</h3>
      {passkeys.isCovered ? (
        <p class="proved">✓ A passkey brings your citizen back, at {location.hostname} only.</p>
      ) : (
        <p class="quiet">
          {obstacle ?? `A passkey brings your citizen back on any device that has it, at ${location.hostname} only.`}
        </p>
      )}
      {passkeys.isCovered && (
        <p class="quiet">
          {passkeys.isDeviceBound && "This passkey is not synced, so it is lost with the device that holds it. "}
          Save a key file too, in case this address goes away.
        </p>
      )}
      {passkeys.isUnchecked && (
        <p>
          Your passkey has not been tried yet.{" "}
          <button class="link" onClick={() => passkeys.check().catch((error) => game.complain(error))}>
            Try my passkey
          </button>
        </p>
      )}
      <OnceButton
        disabled={!isOwner || Boolean(obstacle)}
        isPlain={passkeys.isCovered}
        isPending={() => passkeys.isAdding}
        act={() => passkeys.add()}
      >
        {passkeys.isCovered ? "Add another passkey" : "Add a passkey"}
      </OnceButton>
      <p class="quiet">
        {game.isStoragePersistent
          ? "This browser has agreed to keep your key until you clear the site's data."
          : "This browser has not agreed to keep your key, and may delete it after a long absence or on a full disk."}
      </p>
    </>
  );
}

export function PasskeySignIn({ game, check }: Props & { check(signIn: Promise<unknown>): void }) {
  const obstacle = passkeyObstacle();
  if (obstacle) return <p class="quiet">{obstacle}</p>;
  return (
    <button type="button" class="button plain" onClick={() => check(game.passkeys.restore())}>
      Use a passkey
    </button>
  );
}
