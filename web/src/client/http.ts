// HTTP to a gateway. No redirect is followed, since a witness could aim one at the player's own network.

import { fetchInNode } from "./node.ts";

const TIMEOUT_MS = 5_000;
/** Of an answer once it is decompressed. Only a scene, with every sight in words, can be longer than a reply. */
const [ANSWER_BYTES_MAX, SCENE_BYTES_MAX] = [4 << 20, 16 << 20];

export const IS_NODE = Boolean(globalThis.process?.versions?.node);
/** Web firewalls refuse a request without these, on the stream too. A browser sends its own. */
export const HEADERS: Record<string, string> = IS_NODE ? { "user-agent": "hollowmere-js", accept: "*/*" } : {};

/** A failure that may pass in a moment. */
export class Behind extends Error {}

/** A POST if there is a body, and otherwise a GET. */
export async function request(url: string, body?: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
  const question = { method: body ? "POST" : "GET", body, signal: AbortSignal.timeout(TIMEOUT_MS), headers: HEADERS };
  try {
    return await bodyOf(
      url,
      await (IS_NODE ? fetchInNode(url, question) : fetch(url, { ...question, redirect: "manual" })),
    );
  } catch (error) {
    // In the middle of a body, Node says only "aborted".
    throw question.signal.aborted ? new Error(`it gave no answer in ${TIMEOUT_MS / 1000} s`) : error;
  }
}

async function bodyOf(url: string, response: Response): Promise<Uint8Array> {
  if (response.status !== 200) {
    const target = response.headers.get("location");
    const trouble = `it answered ${response.status}${target ? `, and redirects to ${JSON.stringify(target)}` : ""}`;
    throw new (response.status === 503 ? Behind : Error)(trouble);
  }
  const bytesMax = /\/v1\/scenes\/[\d/]+$/.test(url) ? SCENE_BYTES_MAX : ANSWER_BYTES_MAX;
  const [reader, pieces] = [response.body!.getReader(), [] as Uint8Array<ArrayBuffer>[]];
  for (let piece, length = 0; (piece = (await reader.read()).value); pieces.push(piece)) {
    length += piece.length;
    if (length <= bytesMax) continue;
    await reader.cancel();
    throw new Error("it gave too long an answer");
  }
  return new Uint8Array(await new Blob(pieces).arrayBuffer());
}

export const getJson = async (url: string): Promise<any> => JSON.parse(new TextDecoder().decode(await request(url)));
