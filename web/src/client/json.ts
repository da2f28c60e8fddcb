// `JSON.stringify` throws on a `bigint`, and writes a `Map` as `{}` and bytes as an object. Results are taught better.

const toText = (field: unknown) => (typeof field === "bigint" ? String(field) : field);

function toJSON(this: object): unknown {
  if (this instanceof Uint8Array) return [...this];
  if (Array.isArray(this) || this instanceof Set) return [...this].map(toText);
  const entries = this instanceof Map ? [...this] : Object.entries(this);
  return Object.fromEntries(entries.map(([name, field]) => [name, toText(field)]));
}

/** Not enumerable, so that a value equals what it did. */
const TO_JSON = { value: toJSON };

/**
 * In JSON, a `bigint` anywhere in the value is then a decimal string, a `Map` an object, and bytes an array. A game's own
 * classes are left alone.
 */
export function savable<T>(value: T): T {
  if (typeof value !== "object" || value === null || "toJSON" in value || !Object.isExtensible(value)) return value;
  if (value instanceof Uint8Array) return Object.defineProperty(value, "toJSON", TO_JSON);
  const isCollection = value instanceof Map || value instanceof Set;
  if (!isCollection && !Array.isArray(value) && Object.getPrototypeOf(value) !== Object.prototype) return value;
  const fields = isCollection ? [...value.values()] : Object.values(value);
  fields.forEach(savable);
  const needsHelp = isCollection || fields.some((field) => typeof field === "bigint");
  return needsHelp ? Object.defineProperty(value, "toJSON", TO_JSON) : value;
}
