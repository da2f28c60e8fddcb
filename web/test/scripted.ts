// A world whose every tick and witness is under the test's control, with real signatures and proofs, for the cases that
// real witnesses cannot be made to produce on cue. It has one citizen, on a map of one area.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { decode, encode, toHex, u32 } from "../src/client/borsh.ts";
import {
  EntityRecord,
  Founding,
  GOODS,
  goodsOf,
  Key,
  Outcome,
  Sight,
  World,
  type Citizen,
  type Goods,
} from "../src/client/index.ts";
import { attestation, POSSESSION_TAG, SIGNATURE_TAG } from "../src/client/protocol/founding.ts";
import {
  actionId,
  EMPTY,
  entityHash,
  nodeHash,
  receiptsHash,
  leafHash,
  sceneHash,
  stateHash,
} from "../src/client/protocol/hashes.ts";
import {
  Reply,
  Request,
  SeatChange,
  type ActionBody,
  type Handover,
  type Reason,
  type Update,
} from "../src/client/protocol/layouts.ts";
import { PresentProof, probeBytes } from "../src/client/protocol/present.ts";
import { rootOf } from "../src/client/protocol/proofs.ts";
import { maySkip } from "../src/client/protocol/verifier.ts";
import type { Connect, SocketHandlers } from "../src/client/socket.ts";

const bls = bls12_381.shortSignatures;
const secretOf = (number: number) => new Uint8Array(32).with(31, number);
/** Witnesses 0, 1 and 2 have the secrets 1, 2 and 3, so their sum signs for all of them. */
const QUORUM = { secret: secretOf(6), signers: "07" };

const witnesses = [1, 2, 3, 4].map((number) => {
  const key = bls.getPublicKey(secretOf(number)).toBytes();
  const possession = bls.sign(bls.hash(key, POSSESSION_TAG), secretOf(number)).toHex();
  return { name: `w${number}`, ed25519: toHex(ed25519.getPublicKey(secretOf(number))), bls: toHex(key), possession };
});

export const FOUNDING = new Founding({
  name: "scripted",
  founded_at_ms: 1_800_000_000_000,
  tick_ms: 600,
  rules_version: 1,
  quorum: 3,
  tick_work: 96_000,
  notice_ticks: 1,
  witnesses,
  leaders: [0, 1, 2, 3],
  world: { seed: "1", citizens: 1, citizen_slots: 1, entities: 1, state_mb: 0, areas_per_side: 1, joins_per_tick: 1 },
  game: "hollowmere",
  game_params: "",
  first_state: { entities: toHex(EMPTY), scenes: toHex(EMPTY) },
});

export const KEY = new Key("07".repeat(32));
const walk = { to: { x: 16, y: 16 }, from_dx: 0, from_dy: 0, started: 0 };

function recordAfter(applied: ActionBody[], plot: number | null, changes: Partial<Citizen>): Uint8Array {
  const used = new Uint8Array(64);
  const highest = applied.reduce((most, { sequence }) => (sequence > most ? sequence : most), 0n);
  for (const { sequence } of applied.filter(({ sequence }) => highest - sequence < 512n))
    used[Number(sequence % 512n) >> 3]! |= 1 << Number(sequence % 8n);
  return encode(EntityRecord, {
    type: "citizen",
    name: "Ada",
    walk,
    speech: null,
    healed_at: 0,
    bag: Object.fromEntries(GOODS.map((good) => [good, 0])) as Goods,
    plot,
    vaults: 0,
    offer: null,
    dealings: { bound: goodsOf({}), packed_house: 0, next_order: 0, orders: [] },
    career: {
      rested_at: 0,
      strokes: 0,
      xp: { woodcraft: 0, mining: 0, herbalism: 0, crafting: 0, combat: 0 },
      gear: { tool: null, weapon: null, armour: null },
      quest: 0,
      progress: 0,
    },
    allowance: { spent: 0, at: 0 },
    has_earned: true,
    keys: [{ public: KEY.public, owner: true, revoked_at: null, window: { highest, used: toHex(used) } }],
    ...changes,
  });
}

const SIGHT = encode(Sight, { type: "citizen", walk });
const SCENE = concatBytes(encode(u32, 0), Uint8Array.of(SIGHT.length), SIGHT);

/** A tree with only its first leaf. */
function lone(leaf: Uint8Array, depth: number) {
  for (let level = 0; level < depth; level++) leaf = nodeHash([leaf, EMPTY, EMPTY, EMPTY]);
  return { root: toHex(leaf), proof: { present: new Uint8Array(Math.ceil((3 * depth) / 8)), hashes: [] } };
}

/** Gives seat 3, which never signs, a new name and address. */
export function handover(first_tick: number, url: string, founding = FOUNDING): Handover {
  const card = { ...witnesses[3]!, name: "newcomer", ed25519: toHex(secretOf(9)) };
  const change = { epoch: 1, first_tick, seat: 3, card, tick_work: 96_000, address: "", url };
  const record = concatBytes(Uint8Array.of(0xff), encode(SeatChange, change));
  const { proof } = lone(EMPTY, 12);
  const entities = rootOf(proof, 12, [[2 ** 24 - 258, entityHash(record, EMPTY)]])!;
  const header = { ...founding.firstHeader(), tick: 1, entities };
  const signature = bls.sign(bls.hash(attestation(header), SIGNATURE_TAG), QUORUM.secret).toHex();
  return { certificate: { header, signers: QUORUM.signers, signature }, entity: { record, pages: EMPTY, proof } };
}

/** The word of these seats that they have signed no tick after `signed`. */
export function presentProof(
  challenge: string,
  signed: number,
  seats = [0, 1, 2],
  { id, epoch } = FOUNDING.committees[0]!,
) {
  const sign = (seat: number) => ed25519.sign(probeBytes(id, challenge, signed), secretOf(seat + 1));
  return { path: [], epoch, answers: seats.map((seat) => ({ seat, signed, signature: sign(seat) })) };
}

export interface Witness {
  url: string;
  is:
    "honest" | "dead" | "silent" | "censoring" | "bare" | "busy" | "hiding" | "quiet" | "forgetful" | "unsure" | "full";
  /** Its link is full, so it sends each tick seven ticks late, and without surroundings. */
  trails?: boolean;
  /** Its link is so full that a stream gets no tick. */
  starves?: boolean;
  /** It refuses inquiries, as 0.2.0 does. */
  isOld?: boolean;
  /** It takes questions about fates, and answers none. */
  isDeaf?: boolean;
  /** How long it takes to answer one, if not as long as the others. */
  answerMs?: number;
  /** It says so before it answers a hello. */
  isCrowded?: boolean;
  /** What it says of every action. */
  refusal?: Reason;
  /** It changes the header of this tick. */
  forges?: number;
  /** It has no tick after this one. */
  stuckAt: number;
  /** How long it takes to answer a ping. */
  pongMs: number;
  /** It also answers at once, with a number that it guessed. */
  guesses?: boolean;
  /** It sends these after each status. */
  handovers?: Handover[];
}

interface Link {
  witness: Witness;
  handlers: SocketHandlers;
  next?: number;
  skipFrom?: bigint;
  wantsRecord?: boolean;
  hasScene?: boolean;
}

export class ScriptedWorld {
  readonly witnesses: Witness[] = [0, 1, 2, 3].map((id) => ({
    url: `http://w${id}`,
    is: "honest",
    stuckAt: Infinity,
    pongMs: 10,
  }));
  readonly world = new World(
    new Founding(FOUNDING.record),
    this.witnesses.map(({ url }) => url),
  );
  readonly links = new Set<Link>();
  /** What the next tick will hold. */
  waiting: ActionBody[] = [];
  /** What the next header will name. */
  epoch = 0;
  /** The citizen's, which another can take without a receipt for it. */
  plot: number | null = 7;
  /** To the citizen's record. */
  changes: Partial<Citizen> = {};
  isVacant = false;
  /** After a connection's first scene. */
  sendsDeltas = false;
  knocks = 0;
  fillers = 0;
  connects = 0;
  recalls = 0;
  recallMs = 10;
  /** What every action comes to. */
  outcome = encode(Outcome, { type: "said" });
  readonly applied: ActionBody[] = [];
  readonly #updates = new Map<number, Update>();

  constructor(public newest: number) {}

  certify(): void {
    const tick = ++this.newest;
    const receipts = this.waiting.splice(0).flatMap((body) => {
      if (body.expiry < tick || this.applied.some(({ sequence }) => sequence === body.sequence)) return [];
      this.applied.push(body);
      return {
        action: actionId(body),
        key: body.key,
        sequence: body.sequence,
        outcome: this.outcome,
      };
    });
    const record = this.isVacant ? new Uint8Array() : recordAfter(this.applied, this.plot, this.changes);
    const trees = [
      lone(receiptsHash(receipts), 12),
      lone(this.isVacant ? EMPTY : entityHash(record, EMPTY), 12),
      lone(sceneHash(leafHash(SCENE), EMPTY), 8),
    ] as const;
    const before = this.#updates.get(tick - 1)?.certificate.header;
    const header = {
      ...FOUNDING.firstHeader(),
      tick,
      epoch: this.epoch,
      previous: before ? stateHash(before) : toHex(EMPTY),
      receipts: trees[0].root,
      entities: trees[1].root,
      scenes: trees[2].root,
    };
    const signature = bls.sign(bls.hash(attestation(header), SIGNATURE_TAG), QUORUM.secret).toHex();
    this.#updates.set(tick, {
      type: "update",
      certificate: { header, signers: QUORUM.signers, signature },
      receipts: { receipts, proof: trees[0].proof },
      record: { record, pages: EMPTY, proof: trees[1].proof },
      surroundings: this.isVacant
        ? null
        : {
            centre: { x: 0, y: 0 },
            thinning: 0,
            scenes: [{ type: "whole", bytes: SCENE }],
            unseen: [],
            proof: trees[2].proof,
          },
    });
  }

  /** Every witness, or only this one, tells each of its players what it has. */
  serve(only?: Witness): void {
    for (const link of [...this.links]) if (!only || link.witness === only) this.#serve(link);
  }

  /** Stands in for `fetch`. These witnesses answer only a request for a proof of the present. */
  fetch = async (_: string, { body }: { body: Uint8Array }) =>
    new Response(encode(PresentProof, presentProof(toHex(body), this.newest)));

  connect: Connect = (url, handlers) => {
    const link: Link = { witness: this.witnesses.find((witness) => witness.url === url)!, handlers };
    this.links.add(link);
    this.connects++;
    setTimeout(() => (link.witness.is === "dead" ? this.#serve(link) : this.links.has(link) && handlers.opened()), 10);
    return {
      close: () => this.links.delete(link),
      send: (frame) => {
        const request = decode(Request, frame);
        if (request.type === "submit") return this.#knock(link, request.action.body);
        if (request.type === "recall") return this.#recall(link, request);
        if (request.type === "search") return this.#search(link, request);
        if (request.type === "inquire" && !link.witness.isOld) {
          const { certificate, record } = this.#updates.get(Math.min(this.newest, link.witness.stuckAt))!;
          return this.#answer(link, { type: "standing", certificate, record: record! });
        }
        if (request.type === "ping") return this.#pong(link, request.number);
        if (request.type === "record") return void (link.wantsRecord = !link.witness.isDeaf);
        if (request.type === "filler") return void this.fillers++;
        // As a gateway of the release before lean scenes does.
        if (request.type === "lean" || request.type === "inquire" || request.type === "full") {
          const refusal = encode(Reply, { type: "refusal", action: null, reason: "malformed", is_final: true });
          return void setTimeout(() => this.links.has(link) && handlers.frame(refusal), 5);
        }
        if (request.type === "knows" || request.type === "name") return;
        if (link.witness.is === "unsure" && !request.resume) {
          const goodbye = encode(Reply, { type: "goodbye", reason: "not_ready" });
          return void setTimeout(() => this.links.has(link) && handlers.frame(goodbye), 10);
        }
        const say = (reply: Reply) => setTimeout(() => this.links.has(link) && handlers.frame(encode(Reply, reply)), 5);
        if (link.witness.is === "full") return void say({ type: "wait", ahead: 7, estimate_s: 30, return_ms: 4_000 });
        if (link.witness.isCrowded) say({ type: "crowded" });
        link.next = request.resume ? request.resume.after + 1 : Math.min(this.newest, link.witness.stuckAt);
        link.skipFrom = request.skip_from;
        setTimeout(() => this.#serve(link), 10);
      },
    };
  };

  #pong(link: Link, number: bigint): void {
    const send = (number: bigint) =>
      this.links.has(link) && link.handlers.frame(encode(Reply, { type: "pong", number }));
    if (link.witness.guesses) setTimeout(() => send(0n));
    if (link.witness.is !== "silent") setTimeout(() => send(number), link.witness.pongMs);
  }

  #recall(link: Link, { from, through }: { from: number; through: number }): void {
    this.recalls++;
    let tick = link.witness.is === "hiding" ? through : from;
    while (tick < through && this.#updates.get(tick)!.receipts!.receipts.length === 0) tick++;
    const { certificate, receipts } = this.#updates.get(tick)!;
    this.#answer(link, { type: "recalled", certificate, receipts: receipts! });
  }

  #search(link: Link, { from, through, every_tick }: Extract<Request, { type: "search" }>): void {
    const updates = Array.from({ length: Math.min(128, through - from + 1) }, (_, at) => this.#updates.get(from + at)!);
    const ticks = updates
      .filter((it) => every_tick || it === updates.at(-1) || it.receipts!.receipts.length > 0)
      .map(({ certificate, receipts }) => ({ certificate, receipts: receipts! }));
    const forged = ticks.find(({ certificate }) => certificate.header.tick === link.witness.forges);
    if (forged)
      forged.certificate = { ...forged.certificate, header: { ...forged.certificate.header, inputs: "ab".repeat(32) } };
    this.#answer(link, { type: "found", ticks });
  }

  #answer(link: Link, reply: Reply): void {
    if (link.witness.is === "silent" || link.witness.isDeaf) return;
    const delayMs = link.witness.answerMs ?? this.recallMs;
    setTimeout(() => this.links.has(link) && link.handlers.frame(encode(Reply, reply)), delayMs);
  }

  #knock(link: Link, body: ActionBody): void {
    this.knocks++;
    const reason = link.witness.is === "busy" ? "busy" : link.witness.refusal;
    if (!reason && ["honest", "hiding"].includes(link.witness.is)) this.waiting.push(body);
    if (!reason) return;
    const refusal = encode(Reply, { type: "refusal", action: actionId(body), reason, is_final: false });
    setTimeout(() => this.links.has(link) && link.handlers.frame(refusal), 10);
  }

  #serve(link: Link): void {
    const { witness, handlers } = link;
    if (witness.is === "dead" && this.links.delete(link)) handlers.closed();
    if (witness.is === "silent" || link.next === undefined) return;
    const send = (reply: Reply) => this.links.has(link) && handlers.frame(encode(Reply, reply));
    const newest = Math.min(this.newest, witness.stuckAt);
    send({ type: "status", newest });
    for (const handover of witness.handovers ?? []) send({ type: "handover", handover });
    if (witness.starves) return;
    if (maySkip(link.next, link.skipFrom!, newest)) link.next = newest;
    while (link.next <= newest - (witness.trails ? 7 : 0)) {
      const update = this.#updates.get(link.next++)!;
      const { certificate } = update;
      const header = { ...certificate.header, inputs: "ab".repeat(32) };
      if (witness.forges === header.tick) send({ ...update, certificate: { ...certificate, header } });
      else if (witness.trails) {
        const record = link.wantsRecord ? update.record : null;
        link.wantsRecord = false;
        send({ ...update, record, surroundings: null });
      } else if (this.sendsDeltas) {
        const scenes = link.hasScene
          ? [{ type: "delta" as const, bytes: new Uint8Array() }]
          : update.surroundings!.scenes;
        link.hasScene = true;
        send({ ...update, surroundings: { ...update.surroundings!, scenes } });
      } else if (witness.is === "quiet") send({ ...update, record: null });
      else
        send(
          witness.is === "bare" || (witness.is === "forgetful" && link.next <= newest - 6)
            ? { ...update, record: null, surroundings: null }
            : update,
        );
    }
  }
}
