// The page in real Chromium, while its witnesses die, split or lie.

import { describe, expect, onTestFinished, test } from "vitest";
import { concatBytes } from "@noble/hashes/utils.js";
import { encode, toHex, toUtf8, u32 } from "../src/client/borsh.ts";
import { distance, Land, Outcome, Sight } from "../src/client/index.ts";
import type { Update } from "../src/client/protocol/layouts.ts";
import { areasAround } from "../src/client/protocol/scenes.ts";
import { keyOf, select } from "../src/client/protocol/trie.ts";
import { ANY_WORLD, hostPage, startProxy } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

test("their witness is killed, and play goes on", async () => {
  const [ada, bram] = [await stage.enter("Ada"), await stage.enter("Bram")];
  const shown = await ada.noteTicks();
  for (const [player, other] of [
    [ada, bram],
    [bram, ada],
  ] as const) {
    const via = async () => (await player.page.locator(".via").textContent())!.replace("via ", "");
    await player.press("Witnesses");
    const theirs = await via();
    await player.pressInRow(theirs, "Stop");
    await player.sees("stopped");
    const round = await player.tick();
    await player.say(`Are you there, at ${round}?`);
    await other.hears(`Are you there, at ${round}?`);
    await other.say(`I am, at ${round}`);
    await player.hears(`I am, at ${round}`);
    expect(await via()).not.toBe(theirs);
    await player.pressInRow(theirs, "Start");
    await player.page.getByText("stopped", { exact: true }).waitFor({ state: "detached" });
  }
  await stage.expectTrueTicks(await shown());
});

describe("a witness that lies is dropped, and its lie is never shown", () => {
  /** Adds one entry to the delta of the player's own area. An entry without a sight takes its entity out. */
  function doctorScene({ surroundings }: Update, key: number, sight: Uint8Array): void {
    if (!surroundings) return;
    const { centre, scenes } = surroundings;
    const place = areasAround(centre, stage.world.founding.record.world.areas_per_side).findIndex(
      (area) => distance(area, centre) === 0,
    );
    const { bytes } = scenes[place]!;
    const entry = concatBytes(encode(u32, key), Uint8Array.of(sight.length), sight);
    scenes[place]!.bytes = concatBytes(
      select(bytes, (other) => other < key),
      entry,
      select(bytes, (other) => other > key),
    );
  }
  const forgedSpeech = (at: number) => encode(Sight, { type: "speech", at, text: "FORGED" });
  const lies: [string, string, (update: Update, citizen: number, neighbour: number) => void][] = [
    [
      "a tampered certificate",
      "the certificate is forged",
      ({ certificate }) => (certificate.header.inputs = "ab".repeat(32)),
    ],
    [
      "a tampered receipt",
      "the receipts are not the certified ones",
      ({ receipts }) =>
        receipts?.receipts.forEach(
          (each) => (each.outcome = encode(Outcome, { type: "gathered", good: "coin", amount: 99, harm: null })),
        ),
    ],
    [
      "a tampered scene",
      "the surroundings are not the certified ones",
      (update, citizen) => doctorScene(update, keyOf(citizen, 2), forgedSpeech(update.certificate.header.tick)),
    ],
    [
      "a scene with an entity left out",
      "the surroundings are not the certified ones",
      (update, _, neighbour) => doctorScene(update, keyOf(neighbour, 128), new Uint8Array()),
    ],
  ];

  /** The page knows two witnesses. The honest one is shut until the test opens it, so the liar cannot be missed. */
  async function enterThroughLiar() {
    const [liar, honest] = [
      await startProxy(stage.dev.witnesses[0]!.url),
      await startProxy(stage.dev.witnesses[1]!.url),
    ];
    honest.isShut = true;
    const host = await hostPage({ world: stage.dev.id, witnesses: [liar.url, honest.url] });
    onTestFinished(() => [liar, honest, host].forEach((server) => server.close()));
    return { ada: await stage.enter("Ada", `${host.url}/game/`), liar, honest };
  }

  test.each(lies)("%s", async (_, reason, doctor) => {
    const { ada, liar, honest } = await enterThroughLiar();
    const citizen = await ada.citizen();
    const { value: things } = await stage.world.scene(new Land(stage.world.founding.record.world).middle);
    const neighbour = things.find(({ type }) => type === "creature")!.id;
    const shown = await ada.noteTicks();
    await ada.say(`Before, from ${citizen}`);
    await ada.hears(`Before, from ${citizen}`);

    liar.doctorUpdate = (update) => doctor(update, citizen, neighbour);
    await ada.say(`The truth, from ${citizen}`);
    await ada.sees(`${new URL(liar.url).host} was caught lying, and dropped: ${reason}`);
    expect(await ada.page.locator("body").textContent()).not.toMatch(/FORGED|99 coins/);

    honest.isShut = false;
    await ada.hears(`The truth, from ${citizen}`);
    await ada.sees(`via ${new URL(honest.url).host}`);
    expect(await ada.page.locator("body").textContent()).not.toMatch(/FORGED|99 coins/);
    await stage.expectTrueTicks(await shown());
  });

  test("a tampered lookup", async () => {
    const { ada, liar, honest } = await enterThroughLiar();
    const hex = (text: string) => toHex(toUtf8(text));
    liar.doctorAnswer = (answer) => (answer.proof = answer.proof?.replace(hex("Ada"), hex("Eve")));
    await ada.press("Proofs");
    await ada.page.getByText("Your citizen").click();
    const lookAgain = () => ada.press("Find").then(() => ada.page.locator("body").textContent());
    await expect.poll(lookAgain).toContain("dropped: the record is not the certified one");
    expect(await lookAgain()).not.toContain("Eve");
    honest.isShut = false;
    await expect
      .poll(() => lookAgain().then(() => ada.page.locator(".result h3").textContent({ timeout: 5_000 })))
      .toMatch(/^\d+: Ada$/);
  });
});

test("a page that is opened before any witness is up waits for them", async () => {
  const witnesses = stage.dev.witnesses.map(({ id }) => id);
  await stage.dev.control("stop", { witnesses });
  const ada = await stage.open();
  await ada.sees("Still trying");
  await stage.dev.control("start", { witnesses });
  await ada.join("Ada");
});

test("a link that names one witness is enough to find the others", async () => {
  const host = await hostPage(ANY_WORLD);
  onTestFinished(host.close);
  const ada = await stage.enter(
    "Ada",
    `${host.url}/game/?world=${stage.dev.id}&witness=${stage.dev.witnesses[2]!.url}`,
  );
  await stage.dev.control("stop", { witnesses: [2] });
  await ada.say("Found another");
  await ada.hears("Found another");
});
