// Proofs against the roots in a certified header (docs/reference/protocol.md, section 5). Each takes the leaf's index from the
// caller, who knows what it asked for, and returns only what was proved.

import { check, toHex, type Hex } from "../borsh.ts";
import { EMPTY, entityHash, nodeHash, pageHash, pagesHash, receiptsHash } from "./hashes.ts";
import type { Area, EntityProof, Header, PageProof, Proof, Receipt, ReceiptsProof } from "./layouts.ts";

export const ID_DEPTH = 12;
export const AREA_DEPTH = 8;

export type Leaf = [index: number, hash: Uint8Array];

/**
 * The root that these leaves and siblings lead to, or null if the proof does not fit them.
 * With `isGapless`, it fits only if the tree holds nothing else between the first leaf and the last.
 */
export function rootOf(proof: Proof, depth: number, leaves: Leaf[], isGapless = false): Hex | null {
  if (leaves.some(([index], i) => !Number.isInteger(index) || index <= (leaves[i - 1]?.[0] ?? -1))) return null;
  let known = new Map(leaves);
  let [bits, hashes] = [0, 0];
  let [first, last, hasGap] = [leaves[0]?.[0] ?? 0, leaves.at(-1)?.[0] ?? 0, false];
  const sibling = (index: number) => {
    const isPresent = ((proof.present[bits >> 3] ?? 0) >> (bits & 7)) & 1;
    bits++;
    hasGap ||= isPresent === 1 && first < index && index < last;
    // Reading past the end is caught by the counts below.
    return isPresent ? (proof.hashes[hashes++] ?? EMPTY) : EMPTY;
  };
  for (let level = 0; level < depth; level++) {
    const parents = new Map<number, Uint8Array>();
    for (const index of known.keys()) {
      const parent = Math.floor(index / 4);
      if (parents.has(parent)) continue;
      parents.set(
        parent,
        nodeHash([0, 1, 2, 3].map((child) => known.get(4 * parent + child) ?? sibling(4 * parent + child))),
      );
    }
    [known, first, last] = [parents, Math.floor(first / 4), Math.floor(last / 4)];
  }
  if (isGapless && hasGap) return null;
  const root = known.get(0);
  const isUsedUp = hashes === proof.hashes.length && proof.present.length === Math.ceil(bits / 8);
  const hasSpareBit = (proof.present[bits >> 3] ?? 0) >> (bits & 7) !== 0;
  const listsEmpty = proof.hashes.some((hash) => hash.every((byte) => byte === 0));
  return root && known.size === 1 && isUsedUp && !hasSpareBit && !listsEmpty ? toHex(root) : null;
}

/** All of the citizen's receipts in that tick. */
export function verifyReceipts(header: Header, citizen: number, { receipts, proof }: ReceiptsProof): Receipt[] {
  const root = rootOf(proof, ID_DEPTH, [[citizen, receiptsHash(receipts)]]);
  check(root === header.receipts, "the receipts are not the certified ones");
  return receipts;
}

/** The entity's record, which has no bytes if the id is vacant. */
export function verifyEntity(header: Header, id: number, { record, pages, proof }: EntityProof): Uint8Array {
  const root = rootOf(proof, ID_DEPTH, [[id, entityHash(record, pages)]]);
  check(root === header.entities, "the record is not the certified one");
  return record;
}

export function verifyPage(header: Header, id: number, number: number, proof: PageProof): Uint8Array {
  verifyEntity(header, id, proof.entity);
  const listed = proof.hashes[number];
  check(toHex(pagesHash(proof.hashes)) === toHex(proof.entity.pages), "the pages are not the entity's");
  check(listed && toHex(listed) === toHex(pageHash(proof.page)), "the page is not the certified one");
  return proof.page;
}

export function areaIndex({ x, y }: Area): number {
  let index = 0;
  for (let bit = 0; bit < 8; bit++) index |= (((x >> bit) & 1) << (2 * bit)) | (((y >> bit) & 1) << (2 * bit + 1));
  return index;
}

export function verifyScenes(header: Header, leaves: Leaf[], proof: Proof): void {
  check(rootOf(proof, AREA_DEPTH, leaves) === header.scenes, "the surroundings are not the certified ones");
}
