// docs/reference/protocol.md, section 2.

import { blake3 } from "@noble/hashes/blake3.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { encode, fromHex, list, toHex, toUtf8, type Hex } from "../borsh.ts";
import { ActionBody, FoundingRecord, Header, Receipt } from "./layouts.ts";

export const EMPTY: Uint8Array = new Uint8Array(32);
export const isEmpty = (hash: Uint8Array) => hash.every((byte) => byte === 0);

export function keyed(name: string): (data: Uint8Array) => Uint8Array {
  const key = new Uint8Array(32);
  key.set(toUtf8(`hollowmere/${name}`));
  return (data) => blake3(data, { key });
}

const H = {
  world: keyed("world"),
  committee: keyed("committee"),
  header: keyed("header"),
  action: keyed("action"),
  inputs: keyed("inputs"),
  node: keyed("node"),
  receipts: keyed("receipts"),
  page: keyed("page"),
  pages: keyed("pages"),
  entity: keyed("entity"),
  scene: keyed("scene"),
  sights: keyed("sights"),
  split: keyed("split"),
  pair: keyed("probe/pair"),
};

export const worldId = (record: FoundingRecord): Hex => toHex(H.world(encode(FoundingRecord, record)));
export const committeeId = (before: Hex, change: Uint8Array): Hex =>
  toHex(H.committee(concatBytes(fromHex(before), change)));
export const stateHash = (header: Header): Hex => toHex(H.header(encode(Header, header)));
export const actionId = (body: ActionBody): Hex => toHex(H.action(encode(ActionBody, body)));
export const NO_INPUTS: Hex = toHex(H.inputs(new Uint8Array(5)));

export const nodeHash = (children: Uint8Array[]) =>
  children.every(isEmpty) ? EMPTY : H.node(concatBytes(...children));

export const receiptsHash = (receipts: Receipt[]) =>
  receipts.length === 0 ? EMPTY : H.receipts(encode(list(Receipt), receipts));

export const pageHash = H.page;

export function pagesHash(hashes: Uint8Array[]): Uint8Array {
  const joined = new Uint8Array(32 * hashes.length);
  hashes.forEach((hash, number) => joined.set(hash, 32 * number));
  return hashes.length === 0 ? EMPTY : H.pages(joined);
}

export const entityHash = (record: Uint8Array, pages: Uint8Array) =>
  record.length === 0 && isEmpty(pages) ? EMPTY : H.entity(concatBytes(pages, record));

export const sceneHash = (citizens: Uint8Array, fixtures: Uint8Array) =>
  isEmpty(citizens) && isEmpty(fixtures) ? EMPTY : H.scene(concatBytes(citizens, fixtures));

export const leafHash = H.sights;

export function splitHash(...children: { hash: Uint8Array; count: number; length: number }[]): Uint8Array {
  const bytes = new Uint8Array(80);
  const view = new DataView(bytes.buffer);
  children.forEach(({ hash, count, length }, side) => {
    bytes.set(hash, 40 * side);
    view.setUint32(40 * side + 32, count, true);
    view.setUint32(40 * side + 36, length, true);
  });
  return H.split(bytes);
}
export const pairHash = (one: Hex, other: Hex): Hex => toHex(H.pair(fromHex([one, other].sort().join(""))));
