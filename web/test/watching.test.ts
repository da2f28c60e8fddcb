// A link that watches a place or a citizen, in a real browser against real witnesses.

import { expect, onTestFinished, test } from "vitest";
import type { Player } from "./player.ts";
import { Stage } from "./stage.ts";

const stage = new Stage();

const card = (visitor: Player) => visitor.page.getByLabel("Watching");
const hears = (visitor: Player, text: string) => visitor.page.locator("#map").getByText(text).waitFor();

async function joinAs(name: string) {
  const citizen = await stage.world.join(name);
  onTestFinished(() => citizen.close());
  return citizen;
}

test("a link follows a citizen to another part of the map, and only ever asks for areas", async () => {
  const bram = await joinAs("<b>Bram</b>");
  const { url, proxy } = await stage.behindProxy();
  const follows = new Set<string>();
  proxy.onHello = ({ follow }) => follows.add(follow.type);
  const visitor = await stage.open(`${url}#watch/citizen/${bram.citizen}`);
  await card(visitor).getByText("Watching <b>Bram</b>").waitFor();

  expect((await bram.act({ type: "travel", area: { x: 0, y: 0 } })).outcome?.type).not.toBe("failed");
  await card(visitor).getByText("in area 0, 0").waitFor();
  await bram.act({ type: "say", text: "Far from home" });
  await hears(visitor, "Far from home");
  expect([...follows]).toEqual(["area"]);
  expect(await visitor.page.getByLabel("Your name").count()).toBe(0);
});

test("a link shows a place, also to somebody who has a citizen, who can then play on", async () => {
  const cleo = await joinAs("Cleo");
  await cleo.act({ type: "travel", area: { x: 1, y: 0 } });
  await cleo.walkTo({ x: 48, y: 16 });
  const ada = await stage.enter("Ada");
  await ada.page.goto(`${stage.url}#watch/1/0`);
  await card(ada).getByText("in area 1, 0").waitFor();
  await cleo.act({ type: "say", text: "Anybody here?" });
  await hears(ada, "Anybody here?");
  await ada.shoot("watching");
  expect(await ada.page.getByLabel("Your citizen").count()).toBe(0);

  await ada.press("Play");
  await ada.page.getByLabel("Your citizen").getByText("Ada").waitFor();
});

test("a link to no place or no citizen says so, and shows the world all the same", async () => {
  const visitor = await stage.open(`${stage.url}#watch/999/0`);
  await visitor.sees("That area is off the map");
  await visitor.seesTicks(1);
  await visitor.page.goto(`${stage.url}#watch/citizen/9000000`);
  await visitor.sees("No citizen has the id 9000000");
});

test("a name passes for a handle neither before a spectator nor in an offer", async () => {
  const [real, fake] = [await joinAs("Edda"), await joinAs("@edda")];
  await real.act({ type: "claim_handle", handle: "edda" });
  const visitor = await stage.open(`${stage.url}#watch/citizen/${real.citizen}`);
  const title = card(visitor).getByRole("heading");
  await title.getByText(/edda/i).waitFor();
  expect.soft(await title.locator(".handle").allTextContents()).toEqual(["@edda"]);
  await visitor.page.goto(`${stage.url}#watch/citizen/${fake.citizen}`);
  await card(visitor).locator("bdi", { hasText: "@edda" }).waitFor();
  expect.soft(await title.textContent()).toContain(`@edda#${fake.citizen}`);

  const ada = await stage.enter("Ada");
  await fake.walkTo((await stage.recordOf(ada)).walk.to, 2);
  const terms = { gives: [], wants: [{ good: "coin" as const, amount: 5 }] };
  await fake.act({ type: "offer", to: (await stage.keyOf(ada)).citizen, terms });
  expect(await ada.page.locator(".offered > span").textContent()).toBe(`@edda#${fake.citizen} offers you a trade`);
});
