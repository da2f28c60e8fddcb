// An owner against its own guardian, in real Chromium against real witness processes.

import { expect, onTestFinished, test } from "vitest";
import { fingerprint, Key, liveKey, lookUpGuard } from "../src/client/index.ts";
import { DEVICES, fitsTheScreen, friend } from "./guarded.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();
const WARNING = "Somebody is recovering your citizen";

const guardOf = (citizen: number) => lookUpGuard(stage.world, citizen);
const now = () =>
  Math.floor((Date.now() - stage.world.founding.record.founded_at_ms) / stage.world.founding.record.tick_ms);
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

    const stealer = stage.world.play(citizen, { key: thief });
    onTestFinished(() => stealer.close());
    await stealer.next();

    const approved = await eve.act({ type: "approve_recovery", ward: citizen, key: thief.public });
    await stage.split();
    const halted = now();
    await ada.sees("No quorum: the world has stopped");
    await ada.sees(WARNING);
    await ada.sees(fingerprint(thief.public));
    await ada.shoot(`hostile-${name}`);
    expect(await fitsTheScreen(ada)).toBe(true);
    await expect.poll(now).toBeGreaterThan(approved.tick + delay_ticks + 20);
    // The thief claims up to the last tick that the halt must have saved, however slow this machine is.
    const savedTicks = delay_ticks - (halted - approved.tick) - 2;
    const stealing = stealer.act({ type: "claim_recovery" }, { lifeTicks: savedTicks });
    await stage.dev.control("heal");
    expect((await stealing).type).toBe("expired");
    expect(liveKey(stealer.me, thief.public)).toBeUndefined();

    await ada.press("Cancel it");
    await ada.page.getByText(WARNING).waitFor({ state: "detached" });
    expect((await stealer.act({ type: "claim_recovery" }, { lifeTicks: 5 })).type).toBe("expired");
    expect(await guardOf(citizen)).toMatchObject({ recoveries: [], guardians: { needed: 1 } });
  },
);
