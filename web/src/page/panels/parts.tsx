// Small pieces that the panels share.

import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import type { Certified, Good, Name, Verb } from "../../client/index.ts";
import { iconUrl, type IconName } from "../art/icons.ts";
import type { Game } from "../game.ts";
import { compact, count, figure, nameOf } from "../words.ts";

const LOOK_AGAIN_MS = 2_000;

export type Props = { game: Game };

export const Icon = ({ name }: { name: IconName }) => <img class="icon" src={iconUrl(name)} alt="" />;

export const Amount = ({ good, amount, isShort }: { good: Good; amount: number; isShort?: boolean }) => (
  <span class={isShort ? "amount short" : "amount"}>
    <Icon name={good} />
    {count(amount, good)}
  </span>
);

export const Meter = (props: { kind: string; share: number; title?: string; children?: ComponentChildren }) => (
  <span class={`meter ${props.kind}`} title={props.title} style={{ "--share": props.share }}>
    {props.children}
  </span>
);

interface OnceProps {
  /** Asked at the click as well, since two clicks can come before the button is drawn again. */
  isPending(): boolean;
  act(): unknown;
  disabled?: boolean;
  isPlain?: boolean;
  children: ComponentChildren;
}

/** Takes no click while its last is pending, nor the second of a double click, which a quick fate can come before. */
export function OnceButton({ isPending, act, isPlain, ...props }: OnceProps) {
  const isWaiting = isPending();
  return (
    <button
      type="button"
      class={isWaiting ? "button pending" : isPlain ? "button plain" : "button"}
      aria-disabled={isWaiting}
      onClick={({ detail }) => detail !== 2 && !isPending() && act()}
      {...props}
    />
  );
}

/** Sends a verb, or several copies, and is pending until each has a fate. */
export function ActButton({
  game,
  verb,
  times = 1,
  ...props
}: Props & Omit<OnceProps, "isPending" | "act"> & { verb: Verb; times?: number }) {
  const act = () => Array.from({ length: times }, () => game.act(verb));
  return <OnceButton isPending={() => game.deeds.isPending(verb)} act={act} {...props} />;
}

export function GoodPicker(props: {
  goods: readonly Good[];
  chosen: Good;
  choose(good: Good): void;
  held(good: Good): number;
}) {
  return (
    <div class="picker">
      {props.goods.map((good) => (
        <button
          aria-label={good}
          title={count(props.held(good), good)}
          aria-pressed={good === props.chosen}
          onClick={() => props.choose(good)}
        >
          <Icon name={good} />
          <span>{nameOf(good)}</span>
          <small>{compact(props.held(good))}</small>
        </button>
      ))}
    </div>
  );
}

/** Says why some of these goods in the bag cannot be parted with. */
export function Bound({ game, goods }: Props & { goods: readonly Good[] }) {
  const { bag, dealings } = game.me!;
  const bound = goods.filter((good) => bag[good] > 0 && dealings.bound[good] > 0);
  if (bound.length === 0) return null;
  return (
    <p class="quiet">
      Your welcome gifts ({bound.map((good) => count(dealings.bound[good], good)).join(", ")}) are for your own use, so
      only what your bag holds beyond that counts here.
      {bound.some((good) => bag[good] < dealings.bound[good]) &&
        " This holds while the gifts are in your vault too: withdraw them, and you can trade what you have earned."}
    </p>
  );
}

export const ProvedAt = ({ certified }: { certified: Certified }) => (
  <p class="proved">
    ✓ Proved as of tick {figure(certified.tick)}, signed by {certified.signers.length}
  </p>
);

/** Has each tick prove this entity or page, for as long as the panel shows it. */
export function useName(game: Game, name: Name): void {
  useLayoutEffect(() => {
    game.name("panel", [name]);
    return () => game.name("panel", []);
  }, [JSON.stringify(name)]);
}

/**
 * Looks `subject` up, and again whenever `round` changes or the last try failed: the witnesses may only be a tick
 * behind. An answer for another subject is never shown.
 */
export function useLookup<T>(
  subject: string,
  round: unknown,
  lookUp: () => Promise<T>,
): { found?: T; trouble?: string } {
  const [state, setState] = useState<{ subject: string; found?: T; trouble?: string }>();
  const [isBusy, setBusy] = useState(false);
  const [asked, setAsked] = useState<{ subject: string; round: unknown }>();
  useEffect(() => {
    if (isBusy || (asked?.subject === subject && asked.round === round)) return;
    setBusy(true);
    setAsked({ subject, round });
    lookUp()
      .then(
        (found) => setState({ subject, found }),
        (error: Error) => setState({ subject, trouble: error.message }),
      )
      .finally(() => setBusy(false));
  });
  useEffect(() => {
    if (state?.trouble === undefined) return;
    const timer = setTimeout(() => setAsked(undefined), LOOK_AGAIN_MS);
    return () => clearTimeout(timer);
  }, [state]);
  return state?.subject === subject ? state : {};
}

export const Waiting = ({ trouble }: { trouble?: string }) => (
  <p class={trouble ? "error" : "quiet"}>{trouble ?? "Fetching the proof…"}</p>
);

export const toJson = (value: unknown) =>
  JSON.stringify(
    value,
    (_, field) =>
      typeof field === "bigint" ? String(field) : field instanceof Uint8Array ? `${field.length} bytes` : field,
    2,
  );

export function download(name: string, value: unknown): void {
  const href = URL.createObjectURL(new Blob([`${toJson(value)}\n`], { type: "application/json" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
