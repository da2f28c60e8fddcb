// Every structure of docs/reference/protocol.md, under the names it has there.

import * as b from "../borsh.ts";

const Hash = b.hex(32);

export const Card = b.struct({ name: b.string, ed25519: b.hex(32), bls: b.hex(96), possession: b.hex(48) });
export type Card = b.Of<typeof Card>;

export const FoundingRecord = b.struct({
  name: b.string,
  founded_at_ms: b.u64,
  tick_ms: b.u32,
  rules_version: b.u32,
  quorum: b.u16,
  tick_work: b.u32,
  notice_ticks: b.u32,
  witnesses: b.list(Card),
  leaders: b.list(b.u16),
  world: b.struct({
    seed: b.mapped(b.bigU64, String, BigInt),
    citizens: b.u32,
    citizen_slots: b.u32,
    entities: b.u32,
    state_mb: b.u32,
    areas_per_side: b.u32,
    joins_per_tick: b.u32,
  }),
  game: b.string,
  game_params: b.string,
  first_state: b.struct({ entities: Hash, scenes: Hash }),
});
export type FoundingRecord = b.Of<typeof FoundingRecord>;

export const Header = b.struct({
  world: Hash,
  tick: b.u64,
  epoch: b.u64,
  previous: Hash,
  inputs: Hash,
  receipts: Hash,
  entities: Hash,
  scenes: Hash,
});
export type Header = b.Of<typeof Header>;

/** Decoded, it has the same form as in the API's JSON. */
export const Certificate = b.struct({
  header: Header,
  signers: b.mapped(b.bytes, b.toHex, b.fromHex),
  signature: b.hex(48),
});
export type Certificate = b.Of<typeof Certificate>;

export const Proof = b.struct({ present: b.bytes, hashes: b.list(b.fixed(32)) });
export type Proof = b.Of<typeof Proof>;

export const Receipt = b.struct({ action: Hash, key: b.hex(32), sequence: b.bigU64, outcome: b.bytes });
export type Receipt = b.Of<typeof Receipt>;

export const ReceiptsProof = b.struct({ receipts: b.list(Receipt), proof: Proof });
export type ReceiptsProof = b.Of<typeof ReceiptsProof>;

export const EntityProof = b.struct({ record: b.bytes, pages: b.fixed(32), proof: Proof });
export type EntityProof = b.Of<typeof EntityProof>;

export const SeatChange = b.struct({
  epoch: b.u64,
  first_tick: b.u64,
  seat: b.u16,
  card: Card,
  tick_work: b.u32,
  address: b.string,
  url: b.string,
});
export type SeatChange = b.Of<typeof SeatChange>;

const Arrival = b.struct({ card: Card, address: b.string, url: b.string });
/** Its `seat` is always `NO_SEAT`, which tells it from a `SeatChange`. */
export const SizeChange = b.struct({
  epoch: b.u64,
  first_tick: b.u64,
  seat: b.u16,
  tick_work: b.u32,
  resize: b.union({ add: { arrivals: b.list(Arrival) }, remove: { seats: b.list(b.u16) }, slots: { added: b.u32 } }),
});
export type SizeChange = b.Of<typeof SizeChange>;
export const NO_SEAT = 0xffff;

export const Handover = b.struct({ certificate: Certificate, entity: EntityProof });
export type Handover = b.Of<typeof Handover>;

export const PageProof = b.struct({ entity: EntityProof, hashes: b.list(b.fixed(32)), page: b.bytes });
export type PageProof = b.Of<typeof PageProof>;

export const Unseen = b.struct({
  siblings: b.list(b.struct({ hash: b.fixed(32), count: b.u32, length: b.u32 })),
  rest: b.bytes,
});
export type Unseen = b.Of<typeof Unseen>;

export const SceneProof = b.struct({ thinning: b.u8, scene: b.bytes, unseen: b.option(Unseen), proof: Proof });
export type SceneProof = b.Of<typeof SceneProof>;

export const FateProof = b.struct({
  certificate: Certificate,
  ticks: b.list(b.struct({ header: Header, receipts: ReceiptsProof })),
});
export type FateProof = b.Of<typeof FateProof>;

export const Area = b.struct({ x: b.u8, y: b.u8 });
export type Area = b.Of<typeof Area>;

export const ActionBody = b.struct({
  world: b.hex(4),
  citizen: b.u32,
  key: b.hex(32),
  sequence: b.bigU64,
  expiry: b.u64,
  verb: b.bytes,
});
export type ActionBody = b.Of<typeof ActionBody>;

export const Action = b.struct({ body: ActionBody, signature: b.fixed(64) });
export type Action = b.Of<typeof Action>;

export const Follow = b.union({ ticks: {}, area: { area: Area }, citizen: { citizen: b.u32 } });
export type Follow = b.Of<typeof Follow>;

export const Name = b.struct({ entity: b.u32, page: b.option(b.u32) });
export type Name = b.Of<typeof Name>;

export const HashChanges = b.struct({ count: b.u16, changed: b.list(b.struct({ place: b.u16, hash: b.fixed(32) })) });
export type HashChanges = b.Of<typeof HashChanges>;

export const Request = b.union({
  hello: {
    version: b.u16,
    world: Hash,
    follow: Follow,
    resume: b.option(b.struct({ after: b.u64, centre: b.option(Area) })),
    skip_from: b.bigU64,
  },
  submit: { action: Action },
  recall: { from: b.u64, through: b.u64 },
  ping: { number: b.bigU64 },
  knows: { committee: Hash },
  name: { names: b.list(Name) },
  record: {},
  lean: {},
  filler: {},
  inquire: { citizen: b.u32 },
  search: { citizen: b.u32, from: b.u64, through: b.u64, every_tick: b.bool },
  full: { after: b.u64 },
});
export type Request = b.Of<typeof Request>;

export const Reason = b.oneOf([
  "malformed",
  "oversized",
  "other_world",
  "forged",
  "expired",
  "number_used",
  "too_early",
  "unauthorised",
  "over_allowance",
  "duplicate",
  "busy",
  "not_ready",
  "join_elsewhere",
  "slot_taken",
]);
export type Reason = b.Of<typeof Reason>;

const Goodbye = b.oneOf([
  "version",
  "other_world",
  "bad_hello",
  "oversized",
  "not_ready",
  "busy",
  "no_history",
  "too_fast",
  "forged",
  "malformed",
]);

const SceneChange = b.union({
  delta: { bytes: b.bytes },
  whole: { bytes: b.bytes },
  lean_delta: { bytes: b.bytes },
  lean_whole: { bytes: b.bytes },
});
export type SceneChange = b.Of<typeof SceneChange>;

export const Reply = b.union({
  status: { newest: b.u64 },
  update: {
    certificate: Certificate,
    receipts: b.option(ReceiptsProof),
    record: b.option(EntityProof),
    surroundings: b.option(
      b.struct({ centre: Area, thinning: b.u8, scenes: b.list(SceneChange), unseen: b.list(Unseen), proof: Proof }),
    ),
  },
  refusal: { action: b.option(Hash), reason: Reason, is_final: b.bool },
  goodbye: { reason: Goodbye },
  recalled: { certificate: Certificate, receipts: ReceiptsProof },
  pong: { number: b.bigU64 },
  handover: { handover: Handover },
  packed: { bytes: b.bytes },
  wait: { ahead: b.u32, estimate_s: b.option(b.u32), return_ms: b.u32 },
  crowded: {},
  named: {
    names: b.option(b.list(Name)),
    entities: b.list(b.struct({ id: b.u32, record: b.bytes, pages: b.fixed(32), page_hashes: b.option(HashChanges) })),
    pages: b.list(b.bytes),
    present: b.bytes,
    siblings: HashChanges,
  },
  filler: {},
  standing: { certificate: Certificate, record: EntityProof },
  found: { ticks: b.list(b.struct({ certificate: Certificate, receipts: ReceiptsProof })) },
  full: { tick: b.u64, signers: b.mapped(b.bytes, b.toHex, b.fromHex), signature: b.hex(48) },
});
export type Reply = b.Of<typeof Reply>;
export type Update = Extract<Reply, { type: "update" }>;
export type Fullness = Extract<Reply, { type: "full" }>;
export type Named = Extract<Reply, { type: "named" }>;
export type Recalled = Extract<Reply, { type: "found" }>["ticks"][number];
