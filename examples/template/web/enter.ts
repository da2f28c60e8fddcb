// Comes back as this browser's citizen, or asks for a name and joins.

import { Key, type Client, type Types, type World } from "hollowmere/engine";

export const element = (id: string) => document.getElementById(id) as HTMLInputElement;
/** Throws unless the field holds a whole number. By itself, `Number` would take an empty field for 0. */
export function numberIn(id: string): number {
  const text = element(id).value.trim();
  if (!/^\d+$/.test(text)) throw new Error(`${id} must be a whole number`);
  return Number(text);
}
/** Names and chat are written by strangers, so they are only ever shown as text. */
export const show = (id: string, ...lines: string[]) => void (element(id).textContent = lines.join("\n"));
addEventListener("unhandledrejection", ({ reason }) => show("last", reason.message));
addEventListener("error", ({ message }) => show("last", message));

export async function enter<T extends Types>(world: World<T>): Promise<Client<T>> {
  const place = `citizen:${world.founding.id}`;
  const load = () => JSON.parse(localStorage.getItem(place) ?? "{}");
  async function joinOrRejoin(): Promise<Client<T>> {
    const { secret, citizen, drawn } = load();
    const key = new Key(secret);
    if (citizen !== undefined) return world.rejoin(citizen, key);
    const save = (fields: object) => localStorage.setItem(place, JSON.stringify({ secret: key.secret, ...fields }));
    // The id is saved before the join is sent, so that a reload cannot lose the citizen.
    const me = await world.join(element("name").value, { key, drawn, onDraw: (drawn) => save({ drawn }) });
    save({ citizen: me.citizen });
    return me;
  }

  if (load().citizen !== undefined) return joinOrRejoin();
  element("join").hidden = false;
  await new Promise((resolve) => (element("join").onsubmit = (event) => resolve(event.preventDefault())));
  element("join").hidden = true;
  return joinOrRejoin().catch((error: Error) => (show("last", error.message), enter(world)));
}
