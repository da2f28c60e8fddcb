// Every picture in the game is drawn with this pen. Units are 64 to a tile, and (0, 0) is where a thing stands.

export const TILE = 64;

export class Pen {
  constructor(readonly context: CanvasRenderingContext2D) {
    context.lineCap = context.lineJoin = "round";
  }

  oval(colour: string, x: number, y: number, radiusX: number, radiusY = radiusX, turn = 0): void {
    this.context.fillStyle = colour;
    this.context.beginPath();
    this.context.ellipse(x, y, radiusX, radiusY, turn, 0, 2 * Math.PI);
    this.context.fill();
  }

  box(colour: string, x: number, y: number, width: number, height: number, radius = 2): void {
    this.context.fillStyle = colour;
    this.context.beginPath();
    this.context.roundRect(x, y, width, height, radius);
    this.context.fill();
  }

  /** Fills an SVG path and rounds its corners a little. */
  shape(colour: string, path: string): void {
    this.context.fillStyle = colour;
    this.context.fill(new Path2D(path));
    this.line(colour, 1.5, path);
  }

  line(colour: string, width: number, path: string): void {
    this.context.strokeStyle = colour;
    this.context.lineWidth = width;
    this.context.stroke(new Path2D(path));
  }

  turned(x: number, y: number, angle: number, draw: () => void): void {
    this.moved(x, y, 1, () => (this.context.rotate(angle), draw()));
  }

  moved(x: number, y: number, scale: number, draw: () => void): void {
    this.context.save();
    this.context.translate(x, y);
    this.context.scale(scale, Math.abs(scale));
    draw();
    this.context.restore();
  }
}

export interface Picture {
  /** How far it reaches to either side, and above its feet. */
  reach: number;
  height: number;
  /** Half the width of its shadow on the ground, if it casts one. */
  shadow?: number;
  /** It lies on the ground, and gets no rim. */
  isFlat?: boolean;
  draw(pen: Pen): void;
}

/** Room below the feet, for the shadow. */
export const BELOW = 16;

function blank(picture: Picture, scale: number): HTMLCanvasElement {
  const canvas = document.createElement("canvas");
  canvas.width = Math.ceil(2 * picture.reach * scale);
  canvas.height = Math.ceil((picture.height + BELOW) * scale);
  return canvas;
}

/** Asking to read often keeps a canvas off the GPU, where each small one costs a round trip. */
export const contextOf = (canvas: HTMLCanvasElement) => canvas.getContext("2d", { willReadFrequently: true })!;

/** Draws a picture with a dark rim around the whole of it, which keeps it readable on any ground. */
export function paint(picture: Picture, scale: number): HTMLCanvasElement {
  const place = (context: CanvasRenderingContext2D) =>
    context.setTransform(scale, 0, 0, scale, picture.reach * scale, picture.height * scale);

  const figure = blank(picture, scale);
  place(contextOf(figure));
  picture.draw(new Pen(contextOf(figure)));
  if (picture.isFlat) return figure;

  const canvas = blank(picture, scale);
  const context = contextOf(canvas);
  for (let step = 0; step < 8; step++) {
    const angle = (step * Math.PI) / 4;
    context.drawImage(figure, 1.5 * scale * Math.cos(angle), 1.5 * scale * Math.sin(angle));
  }
  context.globalCompositeOperation = "source-in";
  context.fillStyle = "#263530";
  context.fillRect(0, 0, canvas.width, canvas.height);
  context.globalCompositeOperation = "source-over";
  context.drawImage(figure, 0, 0);

  if (picture.shadow) {
    context.globalCompositeOperation = "destination-over";
    place(context);
    new Pen(context).oval("#14342a44", 0, 1, picture.shadow, Math.min(14, picture.shadow * 0.42));
  }
  return canvas;
}

/** A repeatable number in [0, 1) for decoration. It never decides anything in the game. */
export function scatter(x: number, y = 0, salt = 0): number {
  let hash = Math.imul(x, 0x27d4eb2d) ^ Math.imul(y, 0x165667b1) ^ Math.imul(salt + 1, 0x9e3779b1);
  hash = Math.imul(hash ^ (hash >>> 15), 0x85ebca6b);
  hash = Math.imul(hash ^ (hash >>> 13), 0xc2b2ae35);
  return ((hash ^ (hash >>> 16)) >>> 0) / 2 ** 32;
}

export function pick<T>(choices: readonly T[], number: number, salt: number): T {
  return choices[Math.floor(scatter(number, 0, salt) * choices.length)]!;
}

/** Mixes a colour of the form `#rrggbb` with this share of white, or if the share is negative, of black. */
export function shade(colour: string, share: number): string {
  const mix = (hex: string) => Math.round(parseInt(hex, 16) * (1 - Math.abs(share)) + 255 * Math.max(0, share));
  return colour.replace(/\w\w/g, (hex) => mix(hex).toString(16).padStart(2, "0"));
}
