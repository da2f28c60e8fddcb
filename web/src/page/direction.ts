// A stranger's name or words must not turn the text around them.

/** Embeddings, overrides and isolates. One that is left open, or that closes the page's own, reaches past the text. */
const TURNS = /[\u202a-\u202e\u2066-\u2069]/g;
/** No character before Hebrew is written from right to left. */
const MAY_RUN_LEFTWARDS = /[^\0-\u058f]/;

/** For the inside of a `<bdi>`. */
export const withoutTurns = (text: string): string => text.replace(TURNS, "\ufffd");

/** For the middle of a sentence. */
export const isolated = (text: string): string =>
  MAY_RUN_LEFTWARDS.test(text) ? `\u2068${withoutTurns(text)}\u2069` : text;
