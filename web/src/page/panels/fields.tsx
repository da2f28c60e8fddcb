// Fields for numbers.
//
// A panel is drawn again with each tick, so a field's state is the text as typed. The number is read from that text and
// never written back, which would move the caret and drop a leading zero in the middle of an edit.

import { useState } from "preact/hooks";
import { figure } from "../words.ts";

export const AMOUNT_MAX = 2 ** 32 - 1;

/** Digits, which may be grouped by commas as the page itself writes them. Null for any other text. */
export function wholeNumberIn(text: string, least = 1, most = AMOUNT_MAX): number | null {
  const value = /^(\d+|[1-9]\d{0,2}(,\d{3})+)$/.test(text.trim()) ? Number(text.replaceAll(",", "")) : NaN;
  return value >= least && value <= most ? value : null;
}

export interface NumberDraft {
  text: string;
  /** Null while the text is refused. */
  value: number | null;
  least: number;
  most: number;
  set(text: string): void;
}

export function draftOf(text: string, set: (text: string) => void, least = 1, most = AMOUNT_MAX): NumberDraft {
  return { text, set, least, most, value: wholeNumberIn(text, least, most) };
}

export const useNumber = (initial: number, least?: number, most?: number): NumberDraft =>
  draftOf(...useState(`${initial}`), least, most);

type FieldProps = { label: string; draft: NumberDraft };

/** Not of type `number`, which drops letters silently and changes its value under a scrolling wheel. */
export const NumberInput = ({ label, draft }: FieldProps) => (
  <input
    inputMode="numeric"
    autocomplete="off"
    aria-label={label}
    aria-invalid={draft.value === null}
    value={draft.text}
    onInput={(event) => draft.set(event.currentTarget.value)}
  />
);

export const NumberField = (props: FieldProps) => (
  <label class="field">
    {props.label}
    <NumberInput {...props} />
  </label>
);

export const Refusal = ({ of, draft: { value, least, most } }: { of: string; draft: NumberDraft }) =>
  value === null ? (
    <p class="error" role="alert">
      The {of} must be a whole number from {figure(least)} to {figure(most)}.
    </p>
  ) : null;
