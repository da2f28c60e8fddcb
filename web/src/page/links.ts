// The explorer's permanent links: what stands after the `#` in the page's address.

import { useEffect } from "preact/hooks";
import type { Applied } from "../client/index.ts";
import type { Game } from "./game.ts";

const LINK = /^#(tick|action|citizen|entity)\/(\w+)(?:\/(\d{1,15}))?(?:\/(\d{1,8}))?$/;

/** `#tick/TICK[/FIRST_CITIZEN]`, `#action/ID[/TICK/CITIZEN]`, `#citizen/ID` or `#entity/ID`. */
export interface Link {
  kind: "tick" | "action" | "citizen" | "entity";
  subject: string;
  more: number[];
}

export function currentLink(): Link | null {
  const [, kind, subject, ...more] = LINK.exec(location.hash) ?? [];
  return subject ? { kind: kind as Link["kind"], subject, more: more.filter(Boolean).map(Number) } : null;
}

/** With its place, so that it outlives every index. */
export const linkTo = ({ id, tick, citizen }: Pick<Applied, "id" | "tick" | "citizen">) =>
  `#action/${id}/${tick}/${citizen}`;

/** For others. It names the world, so that no server can show them another. */
export function permanent(game: Game, hash: string): string {
  const url = new URL(hash, location.href);
  url.searchParams.set("world", game.id);
  return url.href;
}

/** Opens the explorer on a link, and takes the link out of the address once the explorer is closed. */
export function useLinks(game: Game): void {
  useEffect(() => {
    const follow = () => (currentLink() ? game.show("proofs") : game.changed());
    follow();
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  useEffect(() => {
    if (game.panel !== "proofs" && currentLink()) history.replaceState(null, "", location.pathname + location.search);
  }, [game.panel]);
}
