// The game's bytes, as src/layouts.rs has them.

import { b, defineGame, type Area, type FoundingRecord } from "hollowmere/engine";

const Place = b.struct({ x: b.u8, y: b.u8 });
const oldPlayer = { name: b.string, guild: b.option(b.u32), gold: b.u64 };
const Body = b.union({
  old_player: oldPlayer,
  player: { ...oldPlayer, renown: b.u64 },
  fort: {
    holder: b.option(b.u32),
    siege_ends: b.option(b.u64),
    best_bid: b.u32,
    best_guild: b.option(b.u32),
    seals: b.list(b.hex(32)),
  },
  caravan: { owner: b.u32, to: Place, gold: b.u32 },
  raider: { loot: b.u64 },
  guild: { name: b.string, members: b.u32, gold: b.u64, chat: b.list(b.struct({ from: b.u32, text: b.string })) },
  board: { best: b.list(b.struct({ points: b.u64, citizen: b.u32, name: b.string })) },
});

export const game = defineGame({
  name: "marches",
  verb: b.union(
    {
      go: { to: Place },
      work: {},
      found: { name: b.string },
      enlist: { guild: b.u32 },
      chat: { text: b.string },
      send: { to: Place, gold: b.u32 },
      seal: { hash: b.fixed(32) },
      reveal: { at: Place, gold: b.u32, salt: b.fixed(16) },
      crash: {},
    },
    { go: 0x00, work: 0x01, found: 0x22, enlist: 0x23, chat: 0x24, send: 0x65, seal: 0x26, reveal: 0x27, crash: 0x1f },
  ),
  outcome: b.union({ done: {}, made: { id: b.u32 }, refused: { why: b.string } }),
  body: Body,
  sight: Body,
});

export const REVEAL_TICKS = 10;
export const Sealed = b.struct({ citizen: b.u32, gold: b.u32, salt: b.fixed(16) });
export const boardId = ({ world }: FoundingRecord) => world.citizen_slots;
export const fortId = ({ world }: FoundingRecord, { x, y }: Area) =>
  world.citizen_slots + 2 + y * world.areas_per_side + x;
