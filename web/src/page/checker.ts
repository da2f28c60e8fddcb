import type { Answer, Call, Calls, News } from "./worker.ts";

/** The page's end of the worker. */
export class Checker {
  readonly #worker = new Worker(new URL("./worker.ts", import.meta.url), { type: "module" });
  readonly #waiting = new Map<number, (answer: Answer) => void>();
  #calls = 0;

  constructor(handleNews: (news: News) => void) {
    this.#worker.onmessage = ({ data }: MessageEvent<News | Answer>) => {
      if (data.type !== "answer") return handleNews(data);
      this.#waiting.get(data.number)?.(data);
      this.#waiting.delete(data.number);
    };
  }

  call<Name extends keyof Calls>(name: Name, ...args: Parameters<Calls[Name]>): ReturnType<Calls[Name]> {
    const call: Call = { number: this.#calls++, name, args };
    this.#worker.postMessage(call);
    return new Promise<unknown>((resolve, reject) => {
      this.#waiting.set(call.number, ({ value, error }) =>
        error === undefined ? resolve(value) : reject(new Error(error)),
      );
    }) as ReturnType<Calls[Name]>;
  }
}
