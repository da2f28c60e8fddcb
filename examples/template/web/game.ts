// The game's bytes, as src/layouts.rs has them. All types follow from these layouts.

import { b, defineGame, type FoundingRecord } from "hollowmere/engine";

const Area = b.struct({ x: b.u8, y: b.u8 });
const player = { name: b.string, apples: b.u32 };
const Score = b.struct({ citizen: b.u32, player: b.struct(player) });
const Body = b.union({ player, tree: { is_ripe: b.bool }, board: { best: b.list(Score) } });

export const game = defineGame({
  name: "my-game",
  verb: b.union({ walk: { to: Area }, plant: {}, pick: { tree: b.u32 } }, { walk: 0x00, plant: 0x01, pick: 0x02 }),
  outcome: b.union({ done: {}, planted: { tree: b.u32 }, picked: { apples: b.u32 }, refused: { why: b.string } }),
  body: Body,
  sight: Body,
});

export const boardId = ({ world }: FoundingRecord) => world.citizen_slots;
