// One dev world, one host of the built page and one browser for all the tests of a file.

import type { Browser, BrowserContextOptions } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, onTestFinished, vi } from "vitest";
import { Key, World, type Citizen, type Client, type Hex } from "../src/client/index.ts";
import { startDevWorld, type DevWorld } from "./dev-world.ts";
import { launch, Player } from "./player.ts";
import { hostPage, startProxy } from "./servers.ts";

export class Stage {
  dev!: DevWorld;
  world!: World;
  browser!: Browser;
  url!: string;
  readonly #players: Player[] = [];

  /** Which host serves the page to a player who is given no address, and the flags for `hollowmere dev`. */
  constructor(server: "static" | "dev" = "static", ...flags: string[]) {
    let host: Awaited<ReturnType<typeof hostPage>>;
    beforeAll(async () => {
      const dev = (this.dev = await startDevWorld("--bots", "0", ...flags));
      // `open` gives a witness 5 s, which one that starts on a starved machine can miss.
      const opening = vi.waitFor(() => World.open(dev.url, dev.id), { timeout: 90_000 });
      [this.world, this.browser] = await Promise.all([opening, launch()]);
      host = await hostPage({ world: dev.id, witnesses: dev.witnesses.map(({ url }) => url) });
      this.url = server === "dev" ? dev.url : `${host.url}/game/`;
    });
    afterAll(async () => {
      host?.close();
      await this.browser?.close();
      await this.dev?.stop();
    });
    afterEach(async () => {
      const errors = this.#players.flatMap((player) => player.errors);
      await Promise.all(this.#players.splice(0).map(({ page }) => page.context().close()));
      await this.dev.control("heal");
      await this.dev.control("start", { witnesses: this.dev.witnesses.map(({ id }) => id) });
      await this.dev.allListen();
      expect(errors).toEqual([]);
    });
  }

  async open(url = this.url, device?: BrowserContextOptions): Promise<Player> {
    const player = await Player.open(this.browser, url, device);
    this.#players.push(player);
    return player;
  }

  async enter(name: string, url?: string, device?: BrowserContextOptions): Promise<Player> {
    return (await this.open(url, device)).join(name);
  }

  /** A page whose only witness is a proxy that the test controls. */
  async behindProxy(): Promise<{ url: string; proxy: Awaited<ReturnType<typeof startProxy>> }> {
    const proxy = await startProxy(this.dev.witnesses[0]!.url);
    const host = await hostPage({ world: this.dev.id, witnesses: [proxy.url] });
    onTestFinished(() => [proxy, host].forEach(({ close }) => close()));
    return { url: `${host.url}/game/`, proxy };
  }

  async keyOf({ page }: Player): Promise<{ citizen: number; secret: Hex }> {
    return JSON.parse(await page.evaluate((name) => localStorage.getItem(name)!, `hollowmere:${this.dev.id}`));
  }

  /** The player's citizen on another device. */
  async twinOf(player: Player): Promise<Client> {
    const { citizen, secret } = await this.keyOf(player);
    const twin = this.world.play(citizen, { key: new Key(secret) });
    onTestFinished(() => twin.close());
    await twin.next(({ me }) => me);
    return twin;
  }

  /** As of the tick that the page shows, or a later one. */
  async recordOf(player: Player): Promise<Citizen> {
    const [{ citizen }, tick] = [await this.keyOf(player), await player.tick()];
    const watcher = this.world.play(citizen);
    await watcher.next(({ recordTick }) => recordTick >= tick).finally(() => watcher.close());
    return watcher.me;
  }

  /** What the page displayed only ever went forwards, and is what the witnesses certified. */
  async expectTrueTicks(shown: [number, string][]): Promise<void> {
    expect(shown.length).toBeGreaterThan(1);
    expect(shown.filter(([tick], i) => i > 0 && tick <= shown[i - 1]![0])).toEqual([]);
    for (const [tick, hash] of shown) await expect.poll(async () => (await this.world.tick(tick)).stateHash).toBe(hash);
  }

  split(): Promise<void> {
    return this.dev.control("split", { sides: [[0, 1], [2, 3]] }); // prettier-ignore
  }

  async halt(player: Player): Promise<void> {
    await this.split();
    await player.sees("No quorum: the world has stopped");
  }
}
