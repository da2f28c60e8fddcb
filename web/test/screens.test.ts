// Every panel on a small phone and a small laptop, for a newcomer and for a citizen who has all that one can.

import type { Locator } from "playwright-core";
import { describe, expect, test } from "vitest";
import { GOODS, ITEMS, ORDERS_MAX, SLOTS } from "../src/client/index.ts";
import { TILE } from "../src/page/art/pen.ts";
import { firstClear } from "../src/page/map/clearing.ts";
import type { Player } from "./player.ts";
import { Stage } from "./stage.ts";

const SCREENS = {
  phone: { viewport: { width: 375, height: 553 }, isMobile: true, hasTouch: true, reducedMotion: "reduce" },
  laptop: { viewport: { width: 1366, height: 657 }, reducedMotion: "reduce" },
} as const;
const PANELS = [
  "Bag",
  "Craft",
  "Skills",
  "Market",
  "Bank",
  "Build",
  "Travel",
  "Friends",
  "Proofs",
  "Keys",
  "Witnesses",
];

const stage = new Stage();

/** Earning this much would take days, so the record is edited on its way from the worker to the page. */
async function reloadWith({ page }: Player, edit: string): Promise<void> {
  await page.addInitScript(`{
    const { set } = Object.getOwnPropertyDescriptor(Worker.prototype, "onmessage");
    Object.defineProperty(Worker.prototype, "onmessage", { set(handle) {
      set.call(this, (event) => {
        const { tick } = event.data, me = tick?.me;
        if (me) { ${edit} }
        handle(event);
      });
    } });
  }`);
  await page.reload();
  await page.getByLabel("Your citizen").waitFor();
}

const gear = SLOTS.map((slot) => [slot, { good: GOODS.findLast((it) => ITEMS[it].gear?.slot === slot), uses: 1 }]);
const orders = GOODS.slice(-ORDERS_MAX).map((good, number) => ({
  number,
  good,
  side: "sell",
  price: 20_000,
  amount: 1_234_567,
  pool: 0,
}));
const FULL = `
  for (const good in me.bag) me.bag[good] = 1234567;
  for (const skill in me.career.xp) me.career.xp[skill] = 700000;
  Object.assign(me.career, { quest: 30, gear: ${JSON.stringify(Object.fromEntries(gear))} });
  me.dealings.orders = ${JSON.stringify(orders)};
  for (const digit of "1234567") me.keys.push({ ...me.keys[0], owner: false, public: digit.repeat(64) });
  // They are the player's own, and raise no alarm.
  const world = Object.keys(localStorage).find((name) => /^hollowmere:[0-9a-f]{64}$/.test(name));
  localStorage[world + ":owners:" + event.data.citizen] = JSON.stringify(me.keys.map((key) => key.public));`;

/** Each control that a finger cannot reach by scrolling up and down, and all that spills sideways. */
const faultsIn = (part: Locator): Promise<string[]> =>
  part.evaluate((root) => {
    const faults: string[] = [];
    for (const it of [root, ...root.querySelectorAll<HTMLElement>(".body, button, li, .quoted li > div")])
      if (it.scrollWidth > it.clientWidth + 1) faults.push(`too wide: ${it.className} ${it.textContent!.slice(0, 30)}`);
    for (const control of root.querySelectorAll<HTMLElement>("button, input, select, a, summary")) {
      if (!control.checkVisibility()) continue;
      control.scrollIntoView({ block: "center" });
      const { left, right, top, bottom } = control.getClientRects()[0]!;
      const isHit = (y: number) => control.contains(document.elementFromPoint((left + right) / 2, y));
      if (!isHit(top + 3) || !isHit(bottom - 3))
        faults.push(`out of reach: ${control.ariaLabel ?? control.textContent}`);
    }
    return faults;
  });

/** A function in the page that gives the top of the arrow's head, if that is drawn. */
const arrowFinder = ({ page }: Player) =>
  page.evaluateHandle(() => () => {
    const canvas = document.querySelector<HTMLCanvasElement>("#map canvas")!;
    const { data, width } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
    // The arrow is the only thing of its colour that is 12 pixels wide.
    const pixels = new Uint32Array(data.buffer);
    const at = pixels.findIndex(
      (_, i) => pixels[i] === 0xff5ed7ff && pixels.subarray(i, i + 12).every((it) => it === 0xff5ed7ff),
    );
    return at < 0 ? null : new DOMRect(at % width, Math.floor(at / width), 12, 8);
  });

test("under the arrow is its tree, also where the arrow had to leave that", async () => {
  const ada = await stage.enter("Ada", stage.url, SCREENS.laptop);
  await reloadWith(
    ada,
    `me.career.quest = 1;
    tick.things &&= tick.things.filter((it) => it.kind !== "tree" || Math.abs(it.tile.x - me.walk.to.x) > 16);`,
  );
  const findArrow = await arrowFinder(ada);
  async function underArrow(): Promise<string> {
    const arrow = await findArrow.evaluate((find) => find()?.toJSON());
    if (arrow) await ada.page.mouse.move(arrow.x + 10, arrow.y + 15);
    return (await ada.page.locator(".hint").allTextContents()).join();
  }
  await expect.poll(underArrow).toContain("Gather wood");
});

test("what the arrow points at takes the click, though another thing shares its tile", async () => {
  const ada = await stage.enter("Ada", stage.url, SCREENS.laptop);
  // One tree, with a quarry on its tile that comes first among the things. An id shifts its picture by a few pixels,
  // and with these no edge of the quarry sticks out.
  await reloadWith(
    ada,
    `me.career.quest = 1;
    const [tile, of] = [{ x: me.walk.to.x + 3, y: me.walk.to.y }, (kind) => tick.things.find((it) => it.kind === kind)];
    tick.things &&= [
      ...tick.things.filter((it) => it.type === "citizen"),
      { ...of("tree"), id: 1e7 + 1, kind: "quarry", tile },
      { ...of("tree"), id: 1e7, tile },
    ];`,
  );
  const findArrow = await arrowFinder(ada);
  await expect.poll(() => findArrow.evaluate((find) => find() !== null)).toBe(true);
  const arrow = await findArrow.evaluate((find) => find()!.toJSON());
  const named = new Set<string>();
  for (let y = arrow.y; y < arrow.y + 160; y += 10) {
    await ada.clickIf(arrow.x + 10, y, (hint) => !named.add(hint.split(" · ")[0]!));
  }
  expect([...named].filter(Boolean)).toEqual(["Gather wood"]);
});

test("the arrow's point stays clear of a notice, wherever under it the goal is", () => {
  const notice = { left: 99, top: 300, right: 276, bottom: 323 } as DOMRect;
  // A sprite is drawn 8 units below its place.
  for (let y = 290; y < 323; y++)
    expect(firstClear({ x: 160, y }, { x: 187, y: 276 }, 40, [notice]).y + (8 * 40) / TILE).toBeLessThan(notice.top);
});

describe.each(Object.entries(SCREENS))("on a %s", (screen, device) => {
  test.each(["empty", "full"])("every control of every panel can be reached when it is %s", async (filling) => {
    const ada = await stage.open(stage.url, device);
    await ada.press("I have played before");
    await ada.shoot(`${screen}-welcome`);
    expect.soft(await faultsIn(ada.page.locator(".welcome"))).toEqual([]);
    await ada.join(filling === "full" ? "W".repeat(24) : "Ada");
    if (filling === "full") {
      await ada.press("Bank");
      await ada.press("Deposit");
      await ada.press("Keys");
      await ada.press("Add a second key");
      await ada.sees("Play at");
      await reloadWith(ada, FULL);
    }
    async function check(name: string): Promise<void> {
      const panel = ada.page.getByRole("region", { name, exact: true });
      await panel.waitFor();
      await panel.getByText("Fetching the proof").waitFor({ state: "detached" });
      await ada.shoot(`${screen}-${filling}-${name}`);
      expect.soft(await faultsIn(panel), name).toEqual([]);
      await ada.press("Close");
    }
    for (const name of PANELS) {
      await ada.press(name);
      await check(name);
    }
    const other = await stage.world.join("W".repeat(24));
    const twin = await stage.twinOf(ada);
    await other.walkTo(twin.position, 2);
    const wants = GOODS.slice(0, filling === "full" ? 4 : 1).map((good) => ({ good, amount: 4_000_000_000 }));
    await other.act({ type: "offer", to: twin.citizen, terms: { gives: [], wants } }).finally(() => other.close());
    await ada.press("See offer");
    await check("Citizen");
  });

  test("the screens for friends have room for the widest handles and letters", async () => {
    const [own, other] = ["m", "w"].map((letter) => `${letter.repeat(19)}${screen[0]}`) as [string, string];
    const [ada, bot] = [await stage.enter("Ada", stage.url, device), await stage.world.join("W".repeat(24))];
    await bot.act({ type: "claim_handle", handle: other }).finally(() => bot.close());
    async function check(name: string, shown: string): Promise<void> {
      const panel = ada.page.locator(".panel");
      await panel.getByText(shown).first().waitFor();
      await ada.shoot(`${screen}-wide-${name}`);
      expect.soft(await faultsIn(panel), name).toEqual([]);
    }
    await ada.press("Friends");
    await ada.page.getByLabel("Your handle").fill(own);
    await ada.press("Check");
    await check("claim", "for good");
    await ada.press(`Be @${own} for good`);
    await ada.sees("You are @");
    await ada.page.getByLabel("Handle to find").fill(other);
    await ada.press("Find");
    await check("found", "Add friend");
    await ada.press(`@${other}`);
    await check("person", "Subscribe to their list");
    await ada.press("Write");
    await ada.page.getByLabel("Your letter").fill("W".repeat(182));
    await ada.press("Send");
    await check("letters", "just now");
  });

  test("nothing covers the citizen, the arrow or the purse at the fourth quest", async () => {
    const ada = await stage.enter("Ada", stage.url, device);
    await reloadWith(ada, `me.career.quest = 3; tick.outcomes.push({ type: "rewarded", quest: "sawdust" });`);
    await ada.sees("Save my key");
    await ada.seesTicks(3);
    await ada.shoot(`${screen}-fourth-quest`);
    const covered = await ada.page.evaluate(
      async (findArrow) => {
        // A notice may have come since the map was last drawn. Preact asks for frames too, but takes no time from them.
        const request = window.requestAnimationFrame.bind(window);
        await new Promise(
          (resolve) =>
            (window.requestAnimationFrame = (draw) => request((now) => (draw(now), draw.length && resolve(null)))),
        );
        const arrow = findArrow();
        if (!arrow) return ["there is no arrow"];
        const purse = document.querySelector(".purse")!;
        const parts = {
          arrow,
          citizen: new DOMRect(innerWidth / 2 - 15, innerHeight / 2 - 45, 30, 55),
          purse: purse.getBoundingClientRect(),
        };
        return [...document.querySelectorAll(".bar, .card, .dock, .chat, .notices li")].flatMap((cover) => {
          const { left, right, top, bottom } = cover.getBoundingClientRect();
          return Object.entries(parts)
            .filter(([name]) => cover !== purse || name !== "purse")
            .filter(([, it]) => it.left < right && left < it.right && it.top < bottom && top < it.bottom)
            .map(([name]) => `${cover.className || "a notice"} covers the ${name}`);
        });
      },
      await arrowFinder(ada),
    );
    expect(covered).toEqual([]);
    expect(await faultsIn(ada.page.locator(".tip"))).toEqual([]);
  });
});

test.each([
  ["upright", SCREENS.phone.viewport],
  ["on its side", { width: 667, height: 375 }],
])(
  "on a phone that is %s, tips, notices and results leave the chat, the quest and the dock free",
  async (way, viewport) => {
    const ada = await stage.enter("Ada", stage.url, { ...SCREENS.phone, viewport });
    await reloadWith(ada, `me.career.quest = 3; tick.outcomes.push({ type: "rewarded", quest: "sawdust" });`);
    await ada.sees("Save my key");
    // With the page's clock stopped, a result stays.
    await ada.page.evaluate("{ const now = performance.now(); performance.now = () => now; }");
    await ada.say("Can you see this?");
    await ada.hears("Can you see this?");
    const faultsAmong = (...selectors: string[]) =>
      ada.page.evaluate((selectors) => {
        const parts = selectors.map((name) => ({ name, box: document.querySelector(name)?.getBoundingClientRect() }));
        const meet = (one: DOMRect, other: DOMRect) =>
          one.left < other.right && other.left < one.right && one.top < other.bottom && other.top < one.bottom;
        return parts.flatMap(({ name, box }, at) =>
          box?.height
            ? parts
                .slice(at + 1)
                .flatMap((other) => (other.box && meet(box, other.box) ? `${name} meets ${other.name}` : []))
            : `${name} is hidden`,
        );
      }, selectors);
    await ada.shoot(`phone-${way}-tip`);
    expect.soft(await faultsAmong(".tip", ".chat ol", ".chat input", ".quest", ".dock", ".deeds li")).toEqual([]);
    expect.soft(await faultsAmong(".tip", ".chat ol", ".quest", ".notices li:last-child")).toEqual([]);
    await ada.press("Market");
    await ada.page.locator(".panel").waitFor();
    await ada.shoot(`phone-${way}-panel`);
    expect(await faultsAmong(".panel", ".dock", ".notices li:last-child", ".deeds li")).toEqual([]);
  },
);
