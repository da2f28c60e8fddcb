import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { isValidText, SPEECH_BYTES_MAX } from "../../client/index.ts";
import { withoutTurns } from "../direction.ts";
import type { Line } from "../floods.ts";
import { nextStep } from "../quests.ts";
import { plainText } from "../words.ts";
import { FoldedCount } from "./folded.tsx";
import { Who } from "./names.tsx";
import type { Props } from "./parts.tsx";

export function Chat({ game }: Props) {
  const [text, setText] = useState("");
  const input = useRef<HTMLInputElement>(null);
  const line = plainText(text);
  const isValid = isValidText(line, SPEECH_BYTES_MAX);
  const bytes = new TextEncoder().encode(line).length;
  const say = (event: Event) => {
    event.preventDefault();
    if (line && !isValid) return;
    if (isValid) void game.act({ type: "say", text: line });
    setText("");
    // Gives the keys back to walking.
    input.current!.blur();
  };
  // Before the next frame, or an early Enter would be lost, and the words after it would walk.
  useLayoutEffect(() => {
    const focus = (event: KeyboardEvent) => {
      if (event.key !== "Enter" || event.target !== document.body) return;
      event.preventDefault();
      input.current!.focus();
    };
    addEventListener("keydown", focus);
    return () => removeEventListener("keydown", focus);
  }, []);
  return (
    <form class="chat" onSubmit={say}>
      <FoldedCount game={game} />
      <Log game={game} />
      {bytes > SPEECH_BYTES_MAX && (
        <p class="alert" role="alert">
          Too long: {bytes} bytes, and a line holds {SPEECH_BYTES_MAX}. Many letters take two or more.
        </p>
      )}
      <input
        ref={input}
        aria-label="Say something"
        aria-invalid={Boolean(line) && !isValid}
        class={nextStep(game)?.panel === "chat" ? "lit" : ""}
        placeholder="Say something…"
        enterkeyhint="send"
        value={text}
        onInput={(event) => setText(event.currentTarget.value)}
        onKeyDown={(event) => event.key === "Escape" && event.currentTarget.blur()}
      />
    </form>
  );
}

/** Follows the newest line. While the reader has scrolled back, its lines are held as they were. */
function Log({ game }: Props) {
  const list = useRef<HTMLOListElement>(null);
  const [held, hold] = useState<Line[] | null>(null);
  const { hearing } = game;
  const lines = (held ?? hearing.lines).filter(({ id }) => !hearing.isMuted(id));
  useLayoutEffect(() => {
    if (!held) list.current!.scrollTop = list.current!.scrollHeight;
  }, [lines.at(-1), lines.length, held]);
  const handleScroll = () => {
    // A scroll is reported in the next frame, by which the chat may have gone.
    if (!list.current) return;
    const { scrollHeight, scrollTop, clientHeight } = list.current;
    hold(scrollHeight - scrollTop - clientHeight < 8 ? null : (held ?? hearing.lines));
  };
  return (
    <>
      <ol ref={list} aria-label="Chat" onScroll={handleScroll}>
        {lines.map((line) => (
          <li key={line} class={line.id === game.saved.citizen ? "own" : ""}>
            <button type="button" title={`Citizen ${line.id}`} onClick={() => game.showPerson(line)}>
              <Who game={game} who={line} />
            </button>{" "}
            <bdi>{withoutTurns(line.text)}</bdi>
          </li>
        ))}
      </ol>
      {held && (
        <button type="button" class="newest" onClick={() => hold(null)}>
          ↓ Newest
        </button>
      )}
    </>
  );
}
