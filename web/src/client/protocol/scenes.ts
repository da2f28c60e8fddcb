// Scenes, their deltas and the rule for crowds (docs/protocol.md, section 5).

import { check } from "../borsh.ts";
import { sceneHash } from "./hashes.ts";
import type { Area, Header, SceneProof, Unseen } from "./layouts.ts";
import { areaIndex, verifyScenes } from "./proofs.ts";
import * as trie from "./trie.ts";
import { entityOf, entriesOf, isCitizen, isFixture, leavesOf, NO_TRIE, sideOf, type Trie } from "./trie.ts";

/** The most citizens that a player is shown. */
export const CROWD_MAX = 12_000;
/** A crowd of up to this many is never thinned. */
export const CROWD_WHOLE = 10_000;

/** Passes every fixture, and the citizens whose ids end in the same `thinning` bits as the viewer's. */
export interface Filter {
  readonly viewer: number;
  readonly thinning: number;
}

const passes = ({ viewer, thinning }: Filter, key: number) =>
  isFixture(key) || (entityOf(key) ^ viewer) % 2 ** thinning === 0;

const entriesIn = (node: Trie) => leavesOf(node).flatMap(({ bytes }) => entriesOf(bytes));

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
    const changes = entriesOf(delta);
    check(
      changes.every(({ key }) => passes(filter, key)),
      "a thinned crowd has one too many",
    );
    return new Scene(
      filter,
      trie.apply(
        this.citizens,
        filter.thinning,
        changes.filter(({ key }) => !isFixture(key)),
      ),
      trie.apply(
        this.fixtures,
        0,
        changes.filter(({ key }) => isFixture(key)),
      ),
    );
  }

  /** The part of it that is left when the same viewer's crowd is thinned further. */
  thinned(filter: Filter): Scene {
    let [node, depth] = [this.citizens, this.filter.thinning];
    check(filter.thinning >= depth, "a change came for citizens who were never sent");
    if (filter.thinning === depth) return this;
    while (depth < filter.thinning && "children" in node) node = node.children[sideOf(filter.viewer, depth++)]!;
    if (depth < filter.thinning) {
      node = trie.apply(
        NO_TRIE,
        filter.thinning,
        entriesIn(node).filter(({ key }) => passes(filter, key)),
      );
    }
    return new Scene(filter, node, this.fixtures);
  }
}

/** The hashes of the whole scenes, still to be proved, and their citizens. Checks that the rule allows the filter. */
export function census(filter: Filter, scenes: Scene[], unseen: Unseen[]): { hashes: Uint8Array[]; count: number } {
  const { viewer, thinning } = filter;
  check(scenes.reduce((sum, { citizens }) => sum + citizens.count, 0) <= CROWD_MAX, "a crowd is not thinned enough");
  check(unseen.length === (thinning === 0 ? 0 : scenes.length), "the unseen are not accounted for");
  let [count, widerCount] = [0, 0];
  const hashes = scenes.map(({ citizens, fixtures }, place) => {
    const siblings = unseen[place]?.siblings ?? [];
    const rest = entriesOf(unseen[place]?.rest ?? new Uint8Array());
    const reached = siblings.length;
    const isUnseen = (key: number) => !passes(filter, key) && passes({ viewer, thinning: reached }, key);
    check(reached <= thinning && rest.every(({ key }) => isUnseen(key)), "a citizen is passed off as unseen");
    let node: trie.Summary = citizens;
    if (reached < thinning) {
      const leaf = (node = trie.apply(trie.apply(NO_TRIE, reached, entriesIn(citizens)), reached, rest));
      const wider = { viewer, thinning: thinning - 1 };
      widerCount += entriesIn(leaf).filter(({ key }) => isCitizen(key) && passes(wider, key)).length;
    } else {
      widerCount += citizens.count + (siblings.at(-1)?.count ?? 0);
    }
    for (let depth = reached - 1; depth >= 0; depth--) {
      node = sideOf(viewer, depth) === 0 ? trie.splitOf(node, siblings[depth]!) : trie.splitOf(siblings[depth]!, node);
    }
    count += node.count;
    return sceneHash(node.hash, fixtures.hash);
  });
  check(thinning === 0 || widerCount > CROWD_WHOLE, "a crowd is thinned further than the rule allows");
  return { hashes, count };
}

export function verifyScene(header: Header, area: Area, viewer: number, proof: SceneProof): Scene {
  const filter = { viewer, thinning: proof.thinning };
  const scene = new Scene(filter).apply(proof.scene);
  const { hashes } = census(filter, [scene], proof.unseen ? [proof.unseen] : []);
  verifyScenes(header, [[areaIndex(area), hashes[0]!]], proof.proof);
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
