// Scenes, their deltas and the rule for crowds (docs/reference/protocol.md, section 5).

import { concatBytes } from "@noble/hashes/utils.js";
import { check } from "../borsh.ts";
import { sceneHash } from "./hashes.ts";
import type { Area, Header, SceneProof, Unseen } from "./layouts.ts";
import { areaIndex, verifyScenes } from "./proofs.ts";
import * as trie from "./trie.ts";
import { eachEntry, isFixture, keyOf, leavesOf, NO_TRIE, select, sideOf, sumOf, type Size, type Trie } from "./trie.ts";

/** More than a player is ever shown. */
const isTooLarge = ({ count, length }: Size) => count > 12_000 || length > 700_000;
const BYTES_PER_TICK = 150_000;
const BURST_BYTES = 300_000;
const HOLD_TICKS = 200;

/** What the updates so far allow of thinning. Immutable. */
export class Meter {
  constructor(
    readonly debt = 0,
    /** For each thinning, the first tick in which it is no longer allowed. */
    readonly until: readonly number[] = Array(trie.ID_BITS + 1).fill(0),
  ) {}

  /** `wider` would be shown with one bit less of thinning. */
  allows(tick: number, thinning: number, wider: Size): boolean {
    const isHeld = this.until.slice(thinning).some((until) => tick < until);
    return thinning === 0 || isTooLarge(wider) || (wider.length > BYTES_PER_TICK && isHeld);
  }

  after(tick: number, thinning: number, wider: Size, deltaBytes: number): Meter {
    const [debt, until] = [Math.max(0, this.debt + deltaBytes - BYTES_PER_TICK), [...this.until]];
    if (debt > BURST_BYTES) until[Math.min(thinning + 1, trie.ID_BITS)] = tick + HOLD_TICKS;
    if (isTooLarge(wider)) until[thinning] = tick + HOLD_TICKS;
    return new Meter(Math.min(debt, BURST_BYTES), until);
  }
}

/** Passes every fixture, and the citizens whose ids end in the same `thinning` bits as the viewer's. */
export interface Filter {
  readonly viewer: number;
  readonly thinning: number;
}

function testOf({ viewer, thinning }: Filter): (key: number) => boolean {
  const own = keyOf(viewer, 0);
  return (key) => isFixture(key) || (key ^ own) >>> (31 - thinning) === 0;
}

const entriesIn = (node: Trie) => concatBytes(...leavesOf(node).map(({ bytes }) => bytes));

/** What a filter passes of one area. Immutable. */
export class Scene {
  constructor(
    readonly filter: Filter,
    /** The node of the area's trie at the depth of the filter's thinning. */
    readonly citizens = NO_TRIE,
    readonly fixtures = NO_TRIE,
  ) {
    check(filter.thinning <= trie.ID_BITS, "a crowd is thinned by more bits than an id has");
  }

  get leaves(): trie.Leaf[] {
    return leavesOf(this.fixtures, leavesOf(this.citizens));
  }

  apply(delta: Uint8Array): Scene {
    if (delta.length === 0) return this;
    const { filter } = this;
    const passes = testOf(filter);
    eachEntry(delta, (key) => check(passes(key), "a thinned crowd has one too many"));
    const [citizens, fixtures] = trie.cutAt(delta, 31);
    return new Scene(
      filter,
      trie.apply(this.citizens, filter.thinning, citizens),
      trie.apply(this.fixtures, 0, fixtures),
    );
  }

  /** The part of it that is left when the same viewer's crowd is thinned further. */
  thinned(filter: Filter): Scene {
    let [node, depth] = [this.citizens, this.filter.thinning];
    if (filter.thinning === depth) return this;
    while (depth < filter.thinning && "children" in node)
      node = node.children[sideOf(keyOf(filter.viewer, 0), depth++)]!;
    if (depth < filter.thinning) node = trie.apply(NO_TRIE, filter.thinning, select(entriesIn(node), testOf(filter)));
    return new Scene(filter, node, this.fixtures);
  }
}

/** The hashes of the whole scenes, still to be proved, their citizens, and how many one bit less would show. */
export function census(filter: Filter, scenes: Scene[], unseen: Unseen[]) {
  const { viewer, thinning } = filter;
  check(!isTooLarge(sumOf(...scenes.map(({ citizens }) => citizens))), "a crowd is not thinned enough");
  check(unseen.length === (thinning === 0 ? 0 : scenes.length), "the unseen are not accounted for");
  let [count, wider] = [0, sumOf()];
  const hashes = scenes.map(({ citizens, fixtures }, place) => {
    const siblings = unseen[place]?.siblings ?? [];
    const rest = unseen[place]?.rest ?? new Uint8Array();
    const reached = siblings.length;
    check(reached <= thinning, "the unseen have too many siblings");
    const [isShown, isUnder] = [testOf(filter), testOf({ viewer, thinning: reached })];
    eachEntry(rest, (key) => check(isUnder(key) && !isShown(key), "a citizen is passed off as unseen"));
    let node: trie.Summary = citizens;
    if (reached < thinning) {
      const leaf = (node = trie.apply(trie.apply(NO_TRIE, reached, entriesIn(citizens)), reached, rest));
      wider = sumOf(wider, trie.sizeOf(select(entriesIn(leaf), testOf({ viewer, thinning: thinning - 1 }))));
    } else if (thinning > 0) {
      wider = sumOf(wider, citizens, siblings.at(-1)!);
    }
    for (let depth = reached - 1; depth >= 0; depth--) {
      node =
        sideOf(keyOf(viewer, 0), depth) === 0
          ? trie.splitOf(node, siblings[depth]!)
          : trie.splitOf(siblings[depth]!, node);
    }
    count += node.count;
    return sceneHash(node.hash, fixtures.hash);
  });
  return { hashes, count, wider };
}

export function verifyScene(header: Header, area: Area, viewer: number, proof: SceneProof): Scene {
  const filter = { viewer, thinning: proof.thinning };
  const scene = new Scene(filter).apply(proof.scene);
  const { hashes, wider } = census(filter, [scene], proof.unseen ? [proof.unseen] : []);
  verifyScenes(header, [[areaIndex(area), hashes[0]!]], proof.proof);
  check(new Meter().allows(header.tick, proof.thinning, wider), "a crowd is thinned further than the rule allows");
  return scene;
}

/** The areas within one step of the centre that are on the map, in the order in which they are proved. */
export function areasAround(centre: Area, areasPerSide: number): Area[] {
  const steps = [-1, 0, 1];
  return steps
    .flatMap((dx) => steps.map((dy) => ({ x: centre.x + dx, y: centre.y + dy })))
    .filter(({ x, y }) => Math.min(x, y) >= 0 && Math.max(x, y) < areasPerSide)
    .sort((one, other) => areaIndex(one) - areaIndex(other));
}
