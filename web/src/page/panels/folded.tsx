// Who said the lines that the chat has folded away.

import { useState } from "preact/hooks";
import { withoutTurns } from "../direction.ts";
import type { Game } from "../game.ts";
import { figure, some } from "../words.ts";
import { Who } from "./names.tsx";
import type { Props } from "./parts.tsx";

const SPEAKERS_SHOWN = 50;

const reportOf = ({ hearing }: Game) => hearing.floods.report.filter(({ last }) => !hearing.isMuted(last.id));

export function FoldedCount({ game }: Props) {
  const report = reportOf(game);
  if (report.length === 0) return null;
  const lines = report.reduce((sum, { count }) => sum + count, 0);
  return (
    <button type="button" class="folded" onClick={() => game.show("folded")}>
      Folded: {some(lines, "line")} from {some(report.length, "citizen")}
    </button>
  );
}

export function Folded({ game }: Props) {
  // As when the panel was opened, or the rows would move under the pointer.
  const [opened] = useState(() => reportOf(game));
  const { hearing } = game;
  const report = opened.filter(({ last }) => !hearing.isMuted(last.id) && !hearing.isTrusted(last.id));
  const flooders = report.map(({ last }) => last.id).filter((id) => hearing.floods.isFlooding(id));
  return (
    <>
      <p class="quiet">
        The chat folds those who talk faster than people type, repeated lines, and strangers while too much is said to
        read. Anybody can take any name, so trust none of this.
      </p>
      {flooders.length > 0 && (
        <button class="button" onClick={() => game.mark("muted", flooders, true)}>
          Mute the {figure(flooders.length)} who flood
        </button>
      )}
      <ul class="rows quoted" aria-label="Folded citizens">
        {report.slice(0, SPEAKERS_SHOWN).map(({ last, count }) => (
          <li key={last.id}>
            <div>
              <button class="link" onClick={() => game.showPerson(last)}>
                <Who game={game} who={last} />
              </button>{" "}
              <small>
                citizen {last.id} · {some(count, "line")}
              </small>
              <p>
                <bdi>{withoutTurns(last.text)}</bdi>
              </p>
            </div>
            <button class="button plain" onClick={() => game.mark("unfolded", [last.id], true)}>
              Never fold
            </button>
          </li>
        ))}
      </ul>
      {report.length === 0 && <p>Nothing is folded.</p>}
      {report.length > SPEAKERS_SHOWN && <p class="quiet">And {figure(report.length - SPEAKERS_SHOWN)} more.</p>}
    </>
  );
}
