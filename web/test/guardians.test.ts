// Recovery by guardians, in real Chromium against real witness processes.

import type { BrowserContextOptions } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { claimRecovery, fingerprint, Key, lookUpGuard, readRequest, type Client } from "../src/client/index.ts";
import { earn } from "./patron.ts";
import { DESKTOP, PHONE, type Player } from "./player.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();
const DEVICES: [string, BrowserContextOptions][] = [
  ["desktop", DESKTOP],
  ["phone", PHONE],
];
const SHORTEST = "10 seconds";
const WARNING = "Somebody is recovering your citizen";

async function friend(name: string): Promise<Client> {
  const bot = await stage.world.join(name);
  onTestFinished(() => bot.close());
  await earn(bot, { good: "wood", amount: 1 });
  return bot;
}

const guardOf = (citizen: number) => lookUpGuard(stage.world, citizen);
const tookOver = (citizen: number) => expect.poll(async () => (await guardOf(citizen)).guardians.needed).not.toBe(0);

async function add(player: Player, citizen: number): Promise<void> {
  await player.page.getByLabel("A friend's citizen number").fill(`${citizen}`);
  await player.press("Add");
}

const fitsTheScreen = ({ page }: Player) =>
  page.evaluate(() =>
    [...document.querySelectorAll(".body, .welcome, .alert")].every((it) => it.scrollWidth <= it.clientWidth),
  );

test.each(DEVICES)(
  "on a %s, a player names guardians, loses the browser and gets the citizen back",
  async (name, device) => {
    const [ada, bram, cora] = await Promise.all([
      stage.enter("Ada", undefined, device),
      friend("<b>Bram"),
      friend("Cora"),
    ]);
    const { citizen, secret } = await stage.keyOf(ada);
    await ada.press("Keys");
    await ada.press("Guardians");
    const idler = await stage.world.join("Idler");
    idler.close();
    await add(ada, idler.citizen);
    await ada.sees("must first earn something");
    for (const guardian of [bram, cora]) {
      await add(ada, guardian.citizen);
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
      await found.page.getByLabel("Your citizen's number").fill(`${id}`);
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

test.each(DEVICES)(
  "on a %s, an owner cancels a hostile recovery after a halt that outlasts the delay",
  async (name, device) => {
    const [ada, eve, thief] = [
      ...(await Promise.all([stage.enter("Ada", undefined, device), friend("Eve")])),
      new Key(),
    ];
    const twin = await stage.twinOf(ada);
    const { citizen } = twin;
    const delay_ticks = 32;
    await twin.act({ type: "name_guardians", citizens: [eve.citizen], needed: 1, delay_ticks });
    await ada.sees("Your guardians are being changed");
    await ada.press("That was me");
    await tookOver(citizen);

    const approved = await eve.act({ type: "approve_recovery", ward: citizen, key: thief.public });
    await ada.sees(WARNING);
    await stage.halt(ada);
    await ada.sees(fingerprint(thief.public));
    await ada.shoot(`hostile-${name}`);
    expect(await fitsTheScreen(ada)).toBe(true);
    const { founded_at_ms, tick_ms } = stage.world.founding.record;
    const overdue = approved.tick + delay_ticks + 20;
    await expect.poll(() => (Date.now() - founded_at_ms) / tick_ms).toBeGreaterThan(overdue);
    await stage.dev.control("heal");
    await eve.next(({ tick }) => tick > overdue);
    const stealing = claimRecovery(stage.world, citizen, thief);
    await ada.press("Cancel it");
    await ada.page.getByText(WARNING).waitFor({ state: "detached" });
    expect(await stealing).toBe(null);
    expect(await guardOf(citizen)).toMatchObject({ recoveries: [], guardians: { needed: 1 } });
  },
);
