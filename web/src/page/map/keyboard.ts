import type { Tile } from "../../client/index.ts";

/** By `code`, so that WASD is the same four keys on every layout. */
const WAYS: Record<string, Tile> = {
  KeyW: { x: 0, y: -1 },
  KeyA: { x: -1, y: 0 },
  KeyS: { x: 0, y: 1 },
  KeyD: { x: 1, y: 0 },
  ArrowUp: { x: 0, y: -1 },
  ArrowLeft: { x: -1, y: 0 },
  ArrowDown: { x: 0, y: 1 },
  ArrowRight: { x: 1, y: 0 },
};

/** Reports the way in which the held keys point whenever they change, or null for none. */
export function listenToKeys(steer: (way: Tile | null) => void): void {
  const held = new Set<string>();
  const report = () => {
    const sum = (axis: "x" | "y") => Math.sign([...held].reduce((total, code) => total + WAYS[code]![axis], 0));
    steer(sum("x") || sum("y") ? { x: sum("x"), y: sum("y") } : null);
  };
  addEventListener("keydown", ({ code, target, repeat, ctrlKey, metaKey, altKey }) => {
    const isTyping = (target as Element).matches("input, select, textarea");
    if (!WAYS[code] || isTyping || repeat || ctrlKey || metaKey || altKey) return;
    held.add(code);
    report();
  });
  addEventListener("keyup", ({ code }) => held.delete(code) && report());
  // A key that is let go in another window is never reported.
  addEventListener("blur", () => (held.clear(), report()));
}
