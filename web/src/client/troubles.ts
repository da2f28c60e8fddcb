// What an error says of a gateway.

/** It parses no URL, since the misspelt ones get quoted most. */
export const withoutPasswords = (text: string): string =>
  text
    .replace(/:\/\/[^/\n]*@/g, "://***@")
    .replace(/[^\s"]+/g, (word) => word.replace(/^(?=[^:]*:.*@)(.*?:\/\/)?.*@/, "$1***@"));

/** When each address of a name has failed, Node's error has no message of its own. */
const reasonOf = (error: unknown): string =>
  error instanceof AggregateError ? error.errors.map(reasonOf).join(", ") : (error as Error).message;

export const troubleAt = (url: string, error: unknown): string => withoutPasswords(`${url}: ${reasonOf(error)}`);
