// A page of a tick's applied actions (docs/reference/protocol.md, "Looking back").

import * as b from "../borsh.ts";
import { actionId, receiptsHash } from "./hashes.ts";
import { ActionBody, Proof, type Header, type Receipt } from "./layouts.ts";
import { ID_DEPTH, rootOf, type Leaf } from "./proofs.ts";

export const LAST_ID = 4 ** ID_DEPTH - 1;
const PAGE_ACTIONS = 50;

export const ActionsProof = b.struct({
  through: b.u32,
  actions: b.list(b.struct({ body: ActionBody, outcome: b.bytes })),
  proof: Proof,
});
export type ActionsProof = b.Of<typeof ActionsProof>;

/** Checks that `page` has all applied actions of the citizens from `from` to its own end, and does not end early. */
export function verifyActions(header: Header, from: number, through: number, page: ActionsProof): void {
  const isFull = page.through < through && page.actions.length >= PAGE_ACTIONS;
  b.check(isFull || page.through === through, "the page of actions is cut short");
  const owners: [id: number, receipts: Receipt[]][] = [[from, []]];
  const receiptsOf = (id: number) => {
    if (owners.at(-1)![0] !== id) owners.push([id, []]);
    return owners.at(-1)![1];
  };
  for (const { body, outcome } of page.actions)
    receiptsOf(body.citizen).push({ action: actionId(body), key: body.key, sequence: body.sequence, outcome });
  receiptsOf(page.through);
  const leaves = owners.map(([id, receipts]): Leaf => [id, receiptsHash(receipts)]);
  b.check(rootOf(page.proof, ID_DEPTH, leaves, true) === header.receipts, "the actions are not the certified ones");
}
