// An owner against its own guardian, in real Chromium against real witness processes.

import { expect, test } from "vitest";
import { claimRecovery, fingerprint, Key, lookUpGuard } from "../src/client/index.ts";
import { DEVICES, fitsTheScreen, friend } from "./guarded.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();
const WARNING = "Somebody is recovering your citizen";

const guardOf = (citizen: number) => lookUpGuard(stage.world, citizen);
const tookOver = (citizen: number) => expect.poll(async () => (await guardOf(citizen)).guardians.needed).not.toBe(0);

test.each(DEVICES)(
  "on a %s, an owner cancels a hostile recovery after a halt that outlasts the delay",
  async (name, device) => {
    const [ada, eve, thief] = [
      ...(await Promise.all([stage.enter("Ada", undefined, device), friend(stage, "Eve")])),
      new Key(),
    ];
    const twin = await stage.twinOf(ada);
    const { citizen } = twin;
    // A day, in ticks.
    await twin.act({ type: "name_guardians", citizens: [eve.citizen], needed: 1, delay_ticks: 144_000 });
    await ada.press("Call the change off");
    await twin.next(({ me }) => me?.keys.length === 1);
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
