// Hand-overs that come by another way than the stream.

import { decode, fromHex, type Hex } from "./borsh.ts";
import { getJson } from "./http.ts";
import type { Founding } from "./protocol/founding.ts";
import { Handover } from "./protocol/layouts.ts";

export function learn(founding: Founding, handovers: Hex[]): void {
  for (const handover of handovers) founding.learn(decode(Handover, fromHex(handover)));
}

export async function learnFrom(founding: Founding, url: string): Promise<void> {
  const handovers = (await getJson(`${url}/v1/handovers`)).map(({ proof }: { proof: Hex }) => proof);
  learn(founding, handovers);
}
