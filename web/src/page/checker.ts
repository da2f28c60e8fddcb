import type { Fate, Hex, Verb } from "../client/index.ts";
import { startRelay } from "./relay.ts";
import type { Answer, Call, Calls, Hello, News, Signed } from "./worker.ts";

/** In place of the library's words, which name the last witness's address and status. */
export const UNANSWERED = "No witness can answer that just now. The world may be halted, or this device offline.";

/** The page's end of the worker. */
export class Checker {
  /** Until then a stream would wait, and its witness would be taken for silent. */
  readonly relayed: Promise<void>;
  readonly #worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
  readonly #waiting = new Map<number, (answer: Answer) => void>();
  /** By the number of each call of `act` that has no answer yet. */
  readonly #signing = new Map<number, (signed: Hex) => void>();
  #calls = 0;

  constructor(handleNews: (news: News) => void) {
    let handleRelay: (started: Promise<void>) => void;
    this.relayed = new Promise((resolve) => (handleRelay = resolve));
    this.#worker.onmessage = ({ data }: MessageEvent<News | Answer | Signed | Hello>) => {
      if (data.type === "hello") return handleRelay(startRelay(data.streams));
      if (data.type === "signed") return this.#handleSigned(data);
      if (data.type !== "answer") return handleNews(data);
      this.#waiting.get(data.number)?.(data);
      this.#waiting.delete(data.number);
      this.#signing.delete(data.number);
    };
  }

  #handleSigned({ number, signed, waits }: Signed): void {
    this.#signing.get(number)?.(signed);
    if (waits) void this.call("answerSigned", number);
  }

  call<Name extends keyof Calls>(name: Name, ...args: Parameters<Calls[Name]>): ReturnType<Calls[Name]> {
    const call: Call = { number: this.#calls++, name, args };
    this.#worker.postMessage(call);
    return new Promise<unknown>((resolve, reject) => {
      this.#waiting.set(call.number, ({ value, error }) =>
        error === undefined
          ? resolve(value)
          : reject(new Error(error.startsWith("No witness could prove it") ? UNANSWERED : error)),
      );
    }) as ReturnType<Calls[Name]>;
  }

  act(verb: Verb, onSigned: (signed: Hex) => void): Promise<Fate> {
    this.#signing.set(this.#calls, onSigned);
    return this.call("act", verb, this.#calls);
  }
}
