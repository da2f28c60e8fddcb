// What a hand-over does to the seats and to the citizens' slots (docs/reference/protocol.md, "Hand-overs").

import { check, decode, u16 } from "../borsh.ts";
import { NO_SEAT, SeatChange, SizeChange, type Card, type FoundingRecord } from "./layouts.ts";

/** The game's ids end here, and the slots that were added lie just below. */
export const IDS_MAX = 2 ** 24 - 1024;

export interface Seating {
  /** By seat. */
  readonly cards: Card[];
  /** How many slots for citizens the world has beyond the founding record's. */
  readonly addedSlots: number;
  /** Those who had no seat in the epoch before. */
  readonly newcomers: { card: Card; url: string }[];
}

export const quorumOf = (cards: readonly Card[]): number => cards.length - Math.floor((cards.length - 1) / 3);

export const addedSlotsMax = ({ citizens, citizen_slots, entities }: FoundingRecord["world"]): number =>
  Math.max(IDS_MAX - (citizen_slots + entities - citizens), 0) >> 1;

/** Takes the record without its first byte. */
export const decodeChange = (bytes: Uint8Array): SeatChange | SizeChange =>
  decode(u16, bytes.subarray(16, 18)) === NO_SEAT ? decode(SizeChange, bytes) : decode(SeatChange, bytes);

export function seatingAfter(
  { cards, addedSlots }: Seating,
  change: SeatChange | SizeChange,
  world: FoundingRecord["world"],
): Seating {
  let after: Seating = { cards, addedSlots, newcomers: [] };
  if (!("resize" in change)) {
    check(change.seat < cards.length, "the hand-over names no seat");
    after = { ...after, cards: cards.with(change.seat, change.card), newcomers: [change] };
  } else if (change.resize.type === "slots") {
    const { added } = change.resize;
    check(addedSlots < added && added <= addedSlotsMax(world), "the number of slots is out of range");
    after = { ...after, addedSlots: added };
  } else {
    const { resize } = change;
    if (resize.type === "remove") after = { ...after, cards: without(cards, resize.seats) };
    else
      after = { ...after, cards: [...cards, ...resize.arrivals.map(({ card }) => card)], newcomers: resize.arrivals };
    const count = after.cards.length;
    check(count !== cards.length && count >= 4 && count <= 256, "the number of seats is out of range");
  }
  const keys = [...cards, ...after.newcomers.map(({ card }) => card)].map(({ ed25519 }) => ed25519);
  check(new Set(keys).size === keys.length, "a key appears twice");
  return after;
}

/** The holders of the highest seats move into the gaps. */
function without(cards: Card[], seats: number[]): Card[] {
  const areSound = seats.every((seat, at) => seat < cards.length && seat > (seats[at - 1] ?? -1));
  check(areSound, "the hand-over names no seat");
  const count = cards.length - seats.length;
  const movers = cards.filter((_, seat) => seat >= count && !seats.includes(seat));
  return cards.slice(0, count).map((card, seat) => (seats.includes(seat) ? movers.shift()! : card));
}
