// A proof of the present (docs/reference/protocol.md, section 9).

import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { check, encode, fixed, fromHex, hex, list, struct, toUtf8, u16, u64, type Hex, type Of } from "../borsh.ts";
import type { Founding } from "./founding.ts";
import { pairHash } from "./hashes.ts";
import { quorumOf } from "./seats.ts";

const PATH_MAX = 256;

export const PresentProof = struct({
  path: list(hex(32)),
  epoch: u64,
  answers: list(struct({ seat: u16, signed: u64, signature: fixed(64) })),
});

export const probeBytes = (committee: Hex, root: Hex, signed: number) =>
  concatBytes(Uint8Array.of(0x30), toUtf8("hollowmere/probe"), fromHex(committee + root), encode(u64, signed));

/** The tick beyond which none was certified when the challenge was drawn. */
export function verifyPresent(
  founding: Founding,
  challenge: Hex,
  { path, epoch, answers }: Of<typeof PresentProof>,
): number {
  const [committee, next] = founding.committees.slice(epoch);
  check(committee, "the proof's committee is not known");
  check(path.length <= PATH_MAX && answers.length === quorumOf(committee.cards), "the proof is not a quorum's");
  const root = path.reduce(pairHash, challenge);
  for (const [at, { seat, signed, signature }] of answers.entries()) {
    const card = committee.cards[seat];
    check(card && seat > (answers[at - 1]?.seat ?? -1), "the proof is not a quorum's");
    const message = probeBytes(committee.id, root, signed);
    check(ed25519.verify(signature, message, fromHex(card.ed25519), { zip215: true }), "the proof is forged");
  }
  const newest = Math.max((committee.change?.first_tick ?? 1) - 1, ...answers.map(({ signed }) => signed));
  check(newest + 1 < (next?.change!.first_tick ?? Infinity), "the proof's committee has handed over");
  return newest;
}

/** The newest tick that more witnesses name in a verified proof than can be cheats. The world has come that far. */
export function reachedBy({ committees }: Founding, { epoch, answers }: Of<typeof PresentProof>): number {
  const { cards } = committees[epoch]!;
  return answers.map(({ signed }) => signed).sort((one, other) => other - one)[cards.length - quorumOf(cards)]!;
}
