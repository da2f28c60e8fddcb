import type { Tile } from "../../client/index.ts";

interface Handlers {
  hover(point: Tile | null): void;
  click(point: Tile): void;
  zoom(factor: number): void;
}

/** A mouse hovers, clicks and zooms with its wheel. Fingers tap and pinch. */
export function listenToPointers(canvas: HTMLCanvasElement, { hover, click, zoom }: Handlers): void {
  const down = new Map<number, Tile>();
  let hasPinched = false;
  const pointOf = ({ offsetX: x, offsetY: y }: MouseEvent) => ({ x, y });
  const spread = () => {
    const [one, other] = down.values();
    return one && other ? Math.hypot(one.x - other.x, one.y - other.y) : 0;
  };

  canvas.addEventListener("pointerdown", (event) => {
    if (event.isPrimary) down.clear();
    down.set(event.pointerId, pointOf(event));
    hasPinched = down.size > 1;
  });
  canvas.addEventListener("pointermove", (event) => {
    if (event.pointerType === "mouse") return hover(pointOf(event));
    const before = spread();
    if (down.has(event.pointerId)) down.set(event.pointerId, pointOf(event));
    if (before > 0) zoom(spread() / before);
  });
  canvas.addEventListener("pointerup", (event) => {
    if (down.delete(event.pointerId) && !hasPinched && event.button === 0) click(pointOf(event));
  });
  canvas.addEventListener("pointerleave", () => hover(null));
  canvas.addEventListener("wheel", (event) => zoom(Math.exp(-event.deltaY / 600)), { passive: true });
}
