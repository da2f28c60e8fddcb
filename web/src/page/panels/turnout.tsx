// Who pulls their weight, by the word of the player's own witness. Nothing here is proved.

import { useEffect, useState } from "preact/hooks";
import { getJson } from "../../client/http.ts";
import { figure } from "../words.ts";
import type { Props } from "./parts.tsx";

const REFRESH_MS = 10_000;

interface Row {
  name: string;
  ticks_signed: number;
  ticks_missed: number;
  terms_failed: number;
}

const isRow = (row: Partial<Row> | null): row is Row =>
  [row?.ticks_signed, row?.ticks_missed, row?.terms_failed].every(Number.isSafeInteger);

/** Shows nothing at a follower, which does not count. */
export function Turnout({ game }: Props) {
  const { url } = game;
  const [told, setTold] = useState<{ by: string; rows: Row[] } | null>(null);
  useEffect(() => {
    if (!url) return;
    const ask = () =>
      getJson(`${url}/v1/turnout`)
        .then((rows: Row[]) => setTold({ by: url, rows: rows.filter(isRow) }))
        .catch(() => {});
    void ask();
    const timer = setInterval(ask, REFRESH_MS);
    return () => clearInterval(timer);
  }, [url]);
  if (!told) return null;

  const rows = game.cardsAt().flatMap((card) => told.rows.find(({ name }) => name === card.name) ?? []);
  return (
    <>
      <h3>Who pulls their weight</h3>
      <p class="quiet">
        As {game.witnessName(told.by)} has counted since it started. This device cannot check these figures.
      </p>
      <ul class="rows" aria-label="Turnout">
        {rows
          .sort((one, other) => other.ticks_missed - one.ticks_missed)
          .map((row) => (
            <li key={row.name}>
              <div>
                <b>{row.name}</b>
                <br />
                <small>
                  {figure(row.ticks_signed)} ticks in time · {figure(row.ticks_missed)} missed ·{" "}
                  {figure(row.terms_failed)} failed as leader
                </small>
              </div>
            </li>
          ))}
      </ul>
    </>
  );
}
