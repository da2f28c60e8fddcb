// A passkey as an owner's key, which outlives this browser's storage.
//
// Witnesses check only Ed25519, so the passkey signs nothing. WebAuthn's `prf` extension gives the same 32 secret bytes
// wherever the passkey is used, and those are the key's seed. The passkey's user handle says whose key that is. A passkey
// belongs to the page's host name, so that no other witness's page can ask for it (journal/passkeys.md).

import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import * as b from "../client/borsh.ts";
import { liveKey, safeUntilOf, type Hex } from "../client/index.ts";
import type { Game } from "./game.ts";
import { USELESS_PASSKEY } from "./words.ts";

const LIVE_KEYS_MAX = 8;
const WORLD_BYTES = 16;
/** In the flags of an authenticator's data: the passkey may be copied to the player's other devices. */
const [FLAGS_AT, BACKUP_ELIGIBLE] = [32, 0x08];
/** EdDSA, ES256 and RS256. No signature is ever checked, so any will do. */
const ALGORITHMS = [-8, -7, -257];

/** Not secret. With the same handle as an earlier passkey, a new one would overwrite that, hence the nonce. */
const UserHandle = b.struct({ world: b.hex(WORLD_BYTES), citizen: b.u32, safeUntil: b.u64, nonce: b.hex(16) });

const LACKS_PRF =
  "That passkey cannot hold a key: this browser or passkey manager lacks the PRF extension. Nothing was added. " +
  "Try another passkey manager, or save a key file.";
const UNSTEADY =
  "That passkey gave another secret when it was read back, so it could not restore your citizen. Nothing was added. " +
  "Try another browser or passkey manager, or save a key file.";
const NOT_ADDED = `The passkey was not added. ${USELESS_PASSKEY}.`;
/** In this tab's own storage, from the first prompt until the key is asked for, with which `Deeds` takes over. */
const MAKING = "hollowmere:making-passkey";
const NONE_CHOSEN =
  "No passkey was used. A passkey works only at the address where it was made. " +
  "Go there, or sign in here with a code or a key file.";

/** Why passkeys cannot work at this address or in this browser. */
export function passkeyObstacle(): string | undefined {
  if (!isSecureContext) return "Passkeys need an https address.";
  if (!("PublicKeyCredential" in window)) return "This browser has no passkeys.";
  if (["127.0.0.1", "[::1]"].includes(location.hostname))
    return `Passkeys need a host name: use localhost in place of ${location.hostname}.`;
  return /^[\d.]+$|^\[/.test(location.hostname)
    ? "Passkeys need a host name, and this address is a number."
    : undefined;
}

/** Null if the player cancelled. Browsers say the same if there is no passkey to choose. */
const prompted = (asking: Promise<Credential | null>) =>
  asking.catch((error: Error) =>
    error.name === "NotAllowedError" ? null : Promise.reject(error),
  ) as Promise<PublicKeyCredential | null>;

function secretOf(passkey: PublicKeyCredential): Hex | undefined {
  const first = passkey.getClientExtensionResults().prf?.results?.first as ArrayBuffer | undefined;
  return first && b.toHex(new Uint8Array(first));
}

/** Asks the passkey manager to drop a passkey that restores nothing. Not all browsers can, and some never answer. */
function discard({ id }: PublicKeyCredential): void {
  const signals = PublicKeyCredential as { signalUnknownCredential?(which: object): Promise<void> };
  signals.signalUnknownCredential?.({ rpId: location.hostname, credentialId: id }).catch(() => {});
}

function holderOf(passkey: PublicKeyCredential): b.Of<typeof UserHandle> | undefined {
  try {
    return b.decode(UserHandle, new Uint8Array((passkey.response as AuthenticatorAssertionResponse).userHandle!));
  } catch {
    // Another program on this host made it.
    return undefined;
  }
}

export class Passkeys {
  isAdding = false;
  /** Whether the passkey that this page made cannot leave its device. */
  isDeviceBound = false;

  constructor(readonly game: Game) {}

  /** Whether this browser knows the key to be a passkey's. A record does not say. */
  holds(key: Hex): boolean {
    return Boolean(this.game.saved.passkeys?.includes(key));
  }

  /** Whether the newest record shows as an owner the key of a passkey that was read back. */
  get isCovered(): boolean {
    return this.#hasOwnerAmong(this.game.saved.checkedPasskeys);
  }

  /** Whether the only passkeys are ones that the page of 0.2.0 made, which read none back. */
  get isUnchecked(): boolean {
    return !this.isCovered && this.#hasOwnerAmong(this.game.saved.passkeys);
  }

  #hasOwnerAmong(keys: Hex[] = []): boolean {
    const { me } = this.game;
    return Boolean(me && keys.some((key) => liveKey(me, key)?.owner));
  }

  /** Says so if a reload came between the making of a passkey and the action that adds it. */
  reportCutShort(): void {
    if (sessionStorage.getItem(MAKING) === this.game.id) this.game.complain(NOT_ADDED);
    sessionStorage.removeItem(MAKING);
  }

  /** Makes a passkey, and has the key in use add the passkey's as an owner. That secret is not stored here. */
  async add(): Promise<void> {
    this.isAdding = true;
    this.game.trouble = null;
    this.game.changed();
    await this.#add().catch((error) => this.game.complain(error));
    sessionStorage.removeItem(MAKING);
    this.isAdding = false;
    this.game.changed();
  }

  async #add(): Promise<void> {
    const { game } = this;
    const [me, citizen] = [game.me!, game.saved.citizen!];
    if (me.keys.filter((key) => key.revoked_at === null).length >= LIVE_KEYS_MAX)
      throw new Error(`A citizen may have ${LIVE_KEYS_MAX} keys. Revoke one first.`);
    const safeUntil = safeUntilOf(me, game.record.world.citizen_slots);
    const passkey = await this.#create(citizen, `${me.name} (citizen ${citizen})`, safeUntil);
    if (!passkey) throw new Error("No passkey was made.");
    sessionStorage.setItem(MAKING, game.id);
    let key: Hex;
    try {
      key = await this.#keyOf(await this.#readBack(passkey));
      if (game.saved.citizen !== citizen) throw new Error(NOT_ADDED);
    } catch (error) {
      discard(passkey);
      throw error;
    }
    this.#note(key);
    sessionStorage.removeItem(MAKING);
    const fate = await game.deeds.act({ type: "add_key", key, owner: true });
    if (fate?.outcome?.type === "keys_changed") {
      // Not every manager has this call.
      const data = (passkey.response as Partial<AuthenticatorAttestationResponse>).getAuthenticatorData?.();
      this.isDeviceBound = Boolean(data && !(new Uint8Array(data)[FLAGS_AT]! & BACKUP_ELIGIBLE));
      game.notify("Your passkey can now bring your citizen back");
    } else if (fate) {
      discard(passkey);
      // A rejection says this by itself.
      if (fate.type === "applied") throw new Error(NOT_ADDED);
    }
  }

  /** The secret, once the passkey has given the same twice. Some authenticators give none while it is being made. */
  async #readBack(passkey: PublicKeyCredential): Promise<Hex> {
    if (!secretOf(passkey) && !passkey.getClientExtensionResults().prf?.enabled) throw new Error(LACKS_PRF);
    const use = async () => {
      const used = await this.#ask(passkey);
      if (!used) throw new Error(NOT_ADDED);
      return secretOf(used) ?? Promise.reject(new Error(LACKS_PRF));
    };
    const secret = secretOf(passkey) ?? (await use());
    if (secret !== (await use())) throw new Error(UNSTEADY);
    return secret;
  }

  async #keyOf(secret: Hex): Promise<Hex> {
    return (await this.game.checker.call("newKey", secret)).public;
  }

  /** For a key that its passkey has given back. */
  #note(key: Hex): void {
    for (const list of ["passkeys", "checkedPasskeys"] as const) this.game.extend(list, [key]);
  }

  /** Reads back the passkey that the player chooses. */
  async check(): Promise<void> {
    const key = await this.#keyOf((await this.#choose()).secret);
    if (!this.#hasOwnerAmong([key]))
      throw new Error("That passkey does not restore this citizen. Add another, or save a key file.");
    this.#note(key);
  }

  /** Signs in with the key of the passkey that the player chooses. */
  async restore(): Promise<void> {
    const { citizen, secret, safeUntil } = await this.#choose();
    this.#note(await this.#keyOf(secret));
    await this.game.adopt(citizen, [{ secret, safeUntil }]);
  }

  async #choose(): Promise<b.Of<typeof UserHandle> & { secret: Hex }> {
    const { game } = this;
    const passkey = await this.#ask();
    if (!passkey) throw new Error(NONE_CHOSEN);
    const [holder, secret] = [holderOf(passkey), secretOf(passkey)];
    if (!holder || !game.id.startsWith(holder.world)) throw new Error("That passkey is not for this world.");
    if (!secret)
      throw new Error(
        "This browser cannot read the key in that passkey: it lacks the PRF extension. Try another browser.",
      );
    return { ...holder, secret };
  }

  /** The input is frozen: with another, every passkey would give another key. */
  get #extensions(): AuthenticationExtensionsClientInputs {
    const first = concatBytes(b.toUtf8("hollowmere/passkey"), b.fromHex(this.game.id));
    return { prf: { eval: { first: new Uint8Array(first) } } };
  }

  #create(citizen: number, name: string, safeUntil: number): Promise<PublicKeyCredential | null> {
    const [world, nonce] = [this.game.id.slice(0, 2 * WORLD_BYTES), b.toHex(randomBytes(16))];
    const id = b.encode(UserHandle, { world, citizen, safeUntil, nonce });
    return prompted(
      navigator.credentials.create({
        publicKey: {
          rp: { name: "Hollowmere" },
          user: { id, name, displayName: name },
          challenge: new Uint8Array(randomBytes(32)),
          pubKeyCredParams: ALGORITHMS.map((alg) => ({ type: "public-key", alg })),
          // A security key gives another secret without verification, so both calls require it.
          authenticatorSelection: { residentKey: "required", userVerification: "required" },
          extensions: this.#extensions,
        },
      }),
    );
  }

  #ask(only?: PublicKeyCredential): Promise<PublicKeyCredential | null> {
    return prompted(
      navigator.credentials.get({
        publicKey: {
          challenge: new Uint8Array(randomBytes(32)),
          allowCredentials: only ? [{ type: "public-key", id: only.rawId }] : [],
          userVerification: "required",
          extensions: this.#extensions,
        },
      }),
    );
  }
}
