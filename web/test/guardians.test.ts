// A lost browser and its guardians, in real Chromium against real witness processes.

import { expect, test } from "vitest";
import { fingerprint, readRequest } from "../src/client/index.ts";
import { DEVICES, fitsTheScreen, friend } from "./guarded.ts";
import type { Player } from "./player.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();
const SHORTEST = "10 seconds";

async function add(player: Player, citizen: number | string): Promise<void> {
  await player.page.getByLabel("A friend's handle or number").fill(`${citizen}`);
  await player.press("Add");
}

test.each(DEVICES)(
  "on a %s, a player names guardians, loses the browser and gets the citizen back",
  async (name, device) => {
    const [ada, bram, cora] = await Promise.all([
      stage.enter("Ada", undefined, device),
      friend(stage, "<b>Bram"),
      friend(stage, "Cora"),
    ]);
    const { citizen, secret } = await stage.keyOf(ada);
    await cora.act({ type: "claim_handle", handle: `cora_${name}` });
    await ada.press("Keys");
    await ada.press("Guardians");
    const idler = await stage.world.join("Idler");
    idler.close();
    await add(ada, idler.citizen);
    await ada.sees("must first earn something");
    for (const guardian of [bram, cora]) {
      await add(ada, guardian.me.handle ?? guardian.citizen);
      await ada.page.getByLabel(`Guardian ${guardian.citizen}`).getByText(guardian.me.name).waitFor();
    }
    await ada.page.getByLabel("Your time to cancel").selectOption({ label: SHORTEST });
    await ada.press("Name these guardians");
    await ada.sees("You will have");
    await ada.shoot(`guardians-${name}`);
    expect([await fitsTheScreen(ada), await ada.page.locator(".alert").count()]).toEqual([true, 0]);
    await ada.page.context().close();

    const found = await stage.open(undefined, { ...device, permissions: ["clipboard-read", "clipboard-write"] });
    await found.press("I have played before");
    const ask = async (id: number) => {
      await found.page.getByLabel("Your handle or number").fill(`${id}`);
      await found.press("Ask");
    };
    await found.press("Ask my guardians");
    await ask(bram.citizen);
    await found.sees("has no guardians");
    await ask(citizen);
    await found.press("Copy request");
    await found.sees("Copied");
    const link = await found.page.evaluate(() => navigator.clipboard.readText());
    const { key } = readRequest(link)!;
    await found.sees("0 of 2 guardians have approved");
    await found.sees(fingerprint(key));
    await found.shoot(`request-${name}`);
    expect(await fitsTheScreen(found)).toBe(true);

    const helper = await stage.open(`${stage.url}#key/${bram.citizen}-${bram.key!.secret}`, device);
    await helper.press("Sign in");
    await helper.page.getByLabel("Your citizen", { exact: true }).waitFor();
    await helper.page.goto(link);
    await helper.sees(fingerprint(key));
    expect(await helper.page.getByRole("button", { name: "Approve" }).isDisabled()).toBe(true);
    await helper.page.getByLabel("I have spoken to my friend").check();
    await helper.shoot(`approve-${name}`);
    await helper.press("Approve");
    await helper.sees("So far 1 of the 2 needed have");
    await found.sees("1 of 2 guardians have approved");

    // The request outlasts the page.
    await found.page.reload();
    await cora.act({ type: "approve_recovery", ward: citizen, key });
    await found.press("Take my citizen back");
    await found.page.locator("[data-citizen]").getByText(`${citizen}`).waitFor();
    await found.press("Revoke");
    const live = async () => (await stage.recordOf(found)).keys.filter((it) => it.revoked_at === null);
    await expect.poll(live).toMatchObject([{ public: key, owner: true }]);
    expect((await stage.keyOf(found)).secret).not.toBe(secret);
    await found.page.reload();
    await found.say("I am back");
    await found.hears("I am back");
  },
);
