import { CanvasSource, Texture } from "pixi.js";
import { BELOW, paint, type Picture } from "../art/pen.ts";

/** Pixels for each unit of the pen. */
export const SHARPNESS = devicePixelRatio > 1.3 ? 2 : 1.25;

const textures = new Map<string, Texture>();

/** Paints a picture the first time that its name is asked for. The texture is anchored at its feet. */
export function textureOf(name: string, picture: () => Picture): Texture {
  let texture = textures.get(name);
  if (!texture) {
    const made = picture();
    const source = new CanvasSource({ resource: paint(made, SHARPNESS), resolution: SHARPNESS });
    texture = new Texture({ source, defaultAnchor: { x: 0.5, y: made.height / (made.height + BELOW) } });
    textures.set(name, texture);
  }
  return texture;
}
