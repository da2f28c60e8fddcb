// A gateway floods the page, in real Chromium. The page needs a core for that, so `cargo xtask test` runs this file
// beside no other test on a real clock.

import { expect, onTestFinished, test } from "vitest";
import { hostPage, startFlooder, startProxy } from "./servers.ts";
import { Stage } from "./stage.ts";

const stage = new Stage("dev");

test("a gateway's flood of tiny frames does not keep the page from another", async () => {
  const honest = await startProxy(stage.dev.witnesses[0]!.url);
  honest.isMute = true;
  let hasFlooded = false;
  const cheat = await startFlooder(200_000, () => (hasFlooded = true));
  const host = await hostPage({ world: stage.dev.id, witnesses: [honest.url, cheat.url] });
  onTestFinished(() => [honest, cheat, host].forEach(({ close }) => close()));
  const ada = await stage.open(`${host.url}/game/`);
  await expect.poll(() => hasFlooded).toBe(true);
  honest.dropStreams();
  honest.isMute = false;
  await ada.join("Ada");
});
