// When to connect, to whom, and when to send an action: the state machine of docs/reference/client-policy.md, which has the
// reasons too. It mirrors crates/client/src/policy/, and must repeat the traces in vectors/policy.jsonl exactly.

import { Links } from "./links.ts";
import { Sender } from "./sender.ts";
import { NEVER, TIMELY_MS, type Input, type Output, type Settings } from "./types.ts";

export type { Input, Output, Why } from "./types.ts";

export class Policy {
  readonly #sender: Sender;
  readonly #links: Links;

  /** Dials at the first timeout. */
  constructor(settings: Settings, now: number) {
    this.#sender = new Sender(settings.tick_ms);
    this.#links = new Links(settings, this.#sender, now);
  }

  handle(input: Input, now: number): void {
    const [links, sender] = [this.#links, this.#sender];
    const isNews = input.type === "tick" && input.tick > links.newest;
    // These four come whether or not frames lie unread, so they must judge no witness.
    if (input.type === "act") {
      const { action, is_urgent, life_ms, first_tick } = input;
      const maySend = links.own !== null && first_tick <= links.newest + 1;
      if (sender.add(action, is_urgent, life_ms, first_tick, maySend, now)) links.submit(action);
      return;
    }
    if (input.type === "settled") return sender.settle(input.action, input.is_expired, now);
    if ("gateway" in input) return input.type === "add" ? links.add(input.gateway) : links.choice.remove(input.gateway);

    if (input.type === "timeout") links.handleAge(input.age_ms, now);
    if (input.type === "unhelpful") links.complain();
    if (isNews) {
      const { hasReceipt } = sender;
      sender.busy.handleNews(input.tick);
      const sinceLastMs = links.handleNews(input.tick, input.age_ms, input.is_bare, now);
      const blame = sender.handleTick(sinceLastMs, input.age_ms, input.receipts, now);
      if (blame || (hasReceipt && !links.isMoving(now))) links.setBlame(blame);
      if (hasReceipt) links.handleReceipt();
      if (input.age_ms < TIMELY_MS) links.handleTimely(now);
    }
    if ("link" in input) links.handle(input, isNews, now);
    if (input.type === "full") sender.busy.handleProof(input.tick);
    links.steer(now);
    const { hasJoined } = links;
    links.hasJoined = false;
    if (hasJoined) sender.handleMove(links.leftFor === "far");
    // When wary we leave at the first `busy`, so we need the proof before that.
    const isWary = hasJoined && sender.isWary && links.leftFor !== "far";
    // Not right after an answer, or a cheat could keep us checking old proofs.
    const isDue = (isNews || input.type === "refused") && sender.busy.isRecent(now);
    const after = isWary || isDue ? sender.busy.wantedAfter : null;
    if (after !== null) links.askFull(after);
    if ((hasJoined || isNews) && links.own && !links.isMoving(now))
      for (const action of sender.release(links.newest, now)) links.submit(action);
  }

  pollOutput(): Output | undefined {
    return this.#links.outputs.shift();
  }

  /** When the next timeout is due, if the last input was at `now`. */
  wakeAt(now: number): number {
    return Math.min(this.#links.wakeAt(now), NEVER);
  }

  /** The own link, once it has answered. */
  get own(): number | undefined {
    return this.#links.own?.id;
  }

  isSilent(now: number): boolean {
    return this.#links.isSilent(now);
  }

  /** Whether the own door has lately said `busy`, so that actions may be held back. */
  isBusy(now: number): boolean {
    return this.#sender.busy.isRecent(now);
  }

  /** Whether as many other witnesses as a halt calls for have had their turn since the newest tick. */
  get hasAskedAround(): boolean {
    return this.#links.opinions + 1 >= this.#links.gatewaysFor(4);
  }

  /** The gateways that have said since the newest tick that they have no newer one, or are not ready. */
  get stalled(): ReadonlySet<number> {
    return this.#links.stalled;
  }

  /** Takes the seat that a gateway names. Gateways of one seat are one opinion on whether the world is late. */
  handleSeat(gateway: number, seat: number | null): void {
    this.#links.seats.set(gateway, seat);
  }

  /** Gateways of one seat count once. */
  opinionsAmong(gateways: ReadonlySet<number>): number {
    return this.#links.opinionsAmong(gateways);
  }

  /** The gateway in whose line we have our best place. */
  get bestLine(): number | null {
    return this.#links.line.best;
  }

  /** Whether we have a place in line, and the gateways have since said that they are not ready. */
  get isLineHalted(): boolean {
    return this.#links.isLineHalted;
  }
}
