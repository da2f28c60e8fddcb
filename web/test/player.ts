// A person at a real Chromium. It only clicks, types and reads what is on the page.

import { chromium, type Browser, type BrowserContextOptions, type Page } from "playwright-core";

export const DESKTOP = { viewport: { width: 1280, height: 800 } };
export const PHONE = { viewport: { width: 390, height: 780 }, isMobile: true, hasTouch: true };

const executablePath = process.env.CHROMIUM ?? "/usr/bin/chromium";

export const launch = (...args: string[]) => chromium.launch({ executablePath, args });

/** A browser that keeps its storage in a folder. `kill` leaves it no time to write anything more. */
export async function launchWithDisk(folder: string) {
  const context = await chromium.launchPersistentContext(folder, { executablePath, ...DESKTOP });
  const session = await context.browser()!.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  let isAlive = true;
  const closed = new Promise<void>((resolve) => context.on("close", () => ((isAlive = false), resolve())));
  function kill(): Promise<void> {
    // The browser leads a process group of its own.
    if (isAlive) process.kill(-processInfo.find(({ type }) => type === "browser")!.id, "SIGKILL");
    isAlive = false;
    return closed;
  }
  return { context, kill };
}

export class Player {
  readonly errors: Error[] = [];

  constructor(readonly page: Page) {
    page.setDefaultTimeout(90_000);
    page.on("pageerror", (error) => this.errors.push(error));
  }

  /** With storage of its own, like another device. */
  static async open(browser: Browser, url: string, device: BrowserContextOptions = DESKTOP): Promise<Player> {
    const player = new Player(await (await browser.newContext(device)).newPage());
    await player.page.goto(url);
    return player;
  }

  async openTab(url: string): Promise<Player> {
    const tab = new Player(await this.page.context().newPage());
    await tab.page.goto(url);
    return tab;
  }

  async join(name: string): Promise<this> {
    await this.page.getByLabel("Your name").fill(name);
    await this.press("Enter");
    await this.page.getByLabel("Your citizen").waitFor();
    return this;
  }

  press(name: string): Promise<void> {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  /** Does the slow half of a press, which waits until the button can be clicked. Returns the other half. */
  async aimAt(name: string): Promise<() => Promise<void>> {
    const button = this.page.getByRole("button", { name, exact: true });
    await button.click({ trial: true });
    return () => button.dispatchEvent("click");
  }

  pressInRow(row: string, name: string): Promise<void> {
    return this.page.getByRole("listitem", { name: row, exact: true }).getByRole("button", { name }).click();
  }

  /**
   * Points at the map, and clicks if what the page names there passes the test ("" is bare ground). The picture is held
   * still from the look to the click, or on a slow machine the click would hit whatever had moved there since.
   */
  async clickIf(x: number, y: number, test: (named: string) => boolean): Promise<boolean> {
    const { page } = this;
    await page.mouse.move(x, y);
    const held = await page.evaluateHandle(async () => {
      const [request, waiting] = [window.requestAnimationFrame.bind(window), [] as FrameRequestCallback[]];
      window.requestAnimationFrame = (draw) => (waiting.push(draw), 0);
      await new Promise(request);
      return { release: () => waiting.forEach((window.requestAnimationFrame = request)) };
    });
    const isOnMap = await page.evaluate(({ x, y }) => document.elementFromPoint(x, y)?.tagName === "CANVAS", { x, y });
    const isWanted = isOnMap && test((await page.locator(".hint").allTextContents()).join());
    if (isWanted) await page.mouse.down().then(() => page.mouse.up());
    await held.evaluate(({ release }) => release());
    return isWanted;
  }

  /** With the bank open. */
  async deposit(coins: number): Promise<void> {
    await this.page.getByLabel("Amount of coin").fill(`${coins}`);
    await this.press("Deposit");
  }

  async say(text: string): Promise<void> {
    await this.page.getByLabel("Say something").fill(text);
    await this.page.keyboard.press("Enter");
  }

  hears(text: string): Promise<void> {
    return this.page.getByLabel("Chat").getByText(text, { exact: true }).waitFor({ state: "attached" });
  }

  sees(text: string | RegExp): Promise<void> {
    return this.page.getByText(text).first().waitFor();
  }

  async citizen(): Promise<number> {
    await this.press("Keys");
    const id = Number(await this.page.locator("[data-citizen]").textContent());
    await this.press("Close");
    return id;
  }

  /** With the keys open. */
  maySaveKey(): Promise<boolean> {
    return this.page.getByRole("button", { name: "Save key file" }).isEnabled();
  }

  async carries(good: string): Promise<number> {
    const [amount = "0"] = await this.page.locator(`[data-good=${good}]`).allTextContents();
    return Number(amount.replaceAll(",", ""));
  }

  async tick(): Promise<number> {
    return Number(await this.page.locator("[data-tick]").getAttribute("data-tick"));
  }

  async seesTicks(count: number): Promise<void> {
    const last = (await this.tick()) + count;
    await this.page.waitForFunction(
      (last) => Number(document.querySelector<HTMLElement>("[data-tick]")?.dataset.tick) >= last,
      last,
    );
  }

  rejections(): Promise<string[]> {
    return this.page.getByLabel("Rejected actions").getByRole("listitem").allTextContents();
  }

  /** How many signed actions the browser keeps for want of their fates. */
  storedActions(): Promise<number> {
    return this.page.evaluate(() => Object.keys(localStorage).filter((name) => name.includes(":action:")).length);
  }

  /** Leaves no room in local storage. */
  fillStorage(): Promise<void> {
    return this.page.evaluate(() => {
      for (let [filler, step] = ["", 2 ** 23]; step >= 1; step /= 2) {
        try {
          localStorage.setItem("filler", filler + "x".repeat(step));
          filler += "x".repeat(step);
        } catch {
          // The next step is half as long.
        }
      }
    });
  }

  /** From now on, notes each tick and state hash that the page displays. */
  async noteTicks(): Promise<() => Promise<[tick: number, hash: string][]>> {
    const noted = await this.page.locator("[data-tick]").evaluateHandle((element: HTMLElement) => {
      const shown: [number, string][] = [];
      new MutationObserver(() => shown.push([Number(element.dataset.tick), element.dataset.hash!])).observe(element, {
        attributes: true,
      });
      return shown;
    });
    return () => noted.jsonValue();
  }

  /** From now on, notes all the text that the page displays, however briefly. */
  async noteText(): Promise<() => Promise<string>> {
    const noted = await this.page.evaluateHandle(() => {
      const shown = new Set([document.body.textContent]);
      const changes = { childList: true, characterData: true, subtree: true };
      new MutationObserver(() => shown.add(document.body.textContent)).observe(document.body, changes);
      return shown;
    });
    return () => noted.evaluate((shown) => [...shown].join("\n"));
  }

  /** Saves a picture of the page, if the variable `SHOTS` names a folder. */
  async shoot(name: string): Promise<void> {
    if (process.env.SHOTS)
      await this.page.screenshot({ path: `${process.env.SHOTS}/${name}.png`, animations: "disabled" });
  }

  /** Presses a button that saves a file. */
  async save(button: string, path: string): Promise<string> {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.press(button)]);
    await download.saveAs(path);
    return path;
  }
}
