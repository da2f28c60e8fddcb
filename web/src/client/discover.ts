// Asks the addresses that a caller gave for the founding record.

import { shuffled } from "./gateways.ts";
import { getJson, IS_NODE } from "./http.ts";

/** While an address has given no answer, the next is asked too after this time. */
const HEAD_START_MS = 250;

interface Found {
  record: unknown;
  gateways: unknown[];
}

async function discover(url: string): Promise<Found> {
  const founding = getJson(`${url}/v1/founding`);
  // Node looks up only two names at a time, so two requests to a dead name would hold up all others.
  if (IS_NODE) await founding;
  const [record, status] = await Promise.all([founding, getJson(`${url}/v1/status`)]);
  return { record, gateways: shuffled(status.gateways) };
}

/**
 * Each address with its answer, in their order, since a caller without the world's id trusts the first that has one.
 * They are asked side by side, so that silent ones cost one timeout together.
 */
export function* discoverEach(urls: string[]): Generator<[url: string, answer: Promise<Found>]> {
  const answers: Promise<Found>[] = [];
  const askNext = () => {
    if (answers.length === urls.length) return;
    answers.push(discover(urls[answers.length]!));
    // The caller may never come to it.
    answers.at(-1)!.catch(() => {});
  };
  const timer = setInterval(askNext, HEAD_START_MS);
  try {
    for (const [place, url] of urls.entries()) {
      if (place === answers.length) askNext();
      yield [url, answers[place]!];
    }
  } finally {
    clearInterval(timer);
  }
}
