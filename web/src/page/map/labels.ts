// Words over the map. They are ordinary elements, so they stay sharp, and are only ever filled through `textContent`.

import type { Tile } from "../../client/index.ts";

type Kind = "name" | "name own" | "name handle" | "name danger" | "speech" | "hint" | "health";

interface Label {
  element: HTMLElement;
  text: string;
  isUsed: boolean;
}

export class Labels {
  readonly element = document.createElement("div");
  readonly #labels = new Map<string, Label>();
  /** Boxes by the middle of their lower edge. */
  #taken: (Tile & { width: number; height: number })[] = [];

  #floatCount = 0;

  constructor() {
    this.element.className = "labels";
  }

  /** Shows a label above a point for this frame, unless an earlier one is in its way. */
  put(kind: Kind, id: number, text: string, { x, y }: Tile): boolean {
    const key = `${kind} ${id}`;
    let label = this.#labels.get(key);
    // Guessed, not measured: asking the browser would lay out the page once for each label.
    const letters = text.length * 6.6 + 14;
    const [width, height] =
      kind === "speech" ? [Math.min(190, letters), 14 + 16 * Math.ceil(letters / 180)] : [letters, 17];
    const isBlocked = this.#taken.some(
      (other) =>
        Math.abs(other.x - x) < (other.width + width) / 2 && y > other.y - other.height && y - height < other.y,
    );
    if (isBlocked && kind !== "health") return false;
    if (!label) {
      label = { element: document.createElement("div"), text: "", isUsed: true };
      label.element.className = `label ${kind}`;
      this.element.append(label.element);
      this.#labels.set(key, label);
    }
    if (label.text !== text && kind === "health") label.element.style.setProperty("--share", text);
    else if (label.text !== text) label.element.textContent = text;
    Object.assign(label, { text, isUsed: true });
    label.element.style.transform = `translate(${Math.round(x)}px, ${Math.round(y)}px) translate(-50%, -100%)`;
    if (kind !== "health") this.keepClear({ x, y }, width, height);
    return true;
  }

  keepClear(point: Tile, width: number, height: number): void {
    this.#taken.push({ ...point, width, height });
  }

  /** Removes those that were not put in this frame. */
  sweep(): void {
    for (const [key, label] of this.#labels) {
      if (!label.isUsed) {
        label.element.remove();
        this.#labels.delete(key);
      }
      label.isUsed = false;
    }
    this.#taken = [];
  }

  /** A few words that rise and fade by themselves. */
  float(text: string, tone: "good" | "bad", { x, y }: Tile, icon?: string): void {
    const element = document.createElement("div");
    element.className = `float ${tone}`;
    element.textContent = text;
    if (icon) element.append(Object.assign(new Image(), { src: icon }));
    // Those of one tick would cover each other, so they take turns at three places.
    Object.assign(element.style, { left: `${x + [0, 46, -46][this.#floatCount++ % 3]!}px`, top: `${y}px` });
    this.element.append(element);
    setTimeout(() => element.remove(), 1400);
  }
}
