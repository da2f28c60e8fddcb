// What an error says of a gateway.

/** A gateway chooses a part of the text. */
const TROUBLE_LENGTH_MAX = 1_000;

function withoutPassword(word: string): string {
  const at = word.lastIndexOf("@");
  const before = word.slice(0, Math.max(at, 0));
  if (!before.includes(":")) return word;
  return `${before.includes("://") ? before.slice(0, before.indexOf("://") + 3) : ""}***${word.slice(at)}`;
}

/** It parses no URL, since the misspelt ones get quoted most. */
export const withoutPasswords = (text: string): string =>
  text.replace(/:\/\/[^/\n]*@/g, "://***@").replace(/[^\s"]+/g, withoutPassword);

/** When each address of a name has failed, Node's error has no message of its own. */
const reasonOf = (error: unknown): string =>
  error instanceof AggregateError ? error.errors.map(reasonOf).join(", ") : (error as Error).message;

export const troubleAt = (url: string, error: unknown): string =>
  withoutPasswords(`${url}: ${reasonOf(error)}`).slice(0, TROUBLE_LENGTH_MAX);
