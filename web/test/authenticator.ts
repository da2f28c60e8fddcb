// Chromium's virtual authenticator, as a player's passkey manager.

import type { Player } from "./player.ts";

/** Passkeys need a host name, and Chromium takes every name under `localhost` for loopback. */
export const named = (url: string, name = "localhost") => url.replace("127.0.0.1", name);

export async function attachAuthenticator({ page }: Player, features: { hasPrf?: boolean; isSynced?: boolean } = {}) {
  const { hasPrf = true, isSynced = true } = features;
  const session = await page.context().newCDPSession(page);
  await session.send("WebAuthn.enable");
  const { authenticatorId } = await session.send("WebAuthn.addVirtualAuthenticator", {
    options: {
      protocol: "ctap2",
      ctap2Version: "ctap2_1",
      transport: "internal",
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
      hasPrf,
      defaultBackupEligibility: isSynced,
      defaultBackupState: isSynced,
    },
  });
  return {
    count: async () => (await session.send("WebAuthn.getCredentials", { authenticatorId })).credentials.length,
    /**
     * Leaves nothing but the passkeys. Chromium cannot copy a passkey's PRF secret to another virtual authenticator, so
     * this stands for a new device.
     */
    async loseBrowser(): Promise<void> {
      const url = page.url();
      await page.goto("about:blank");
      await session.send("Storage.clearDataForOrigin", { origin: new URL(url).origin, storageTypes: "all" });
      await page.goto(url);
      await page.getByLabel("Your name").waitFor();
    },
  };
}
