// A second engine for modules of rules, on V8. It follows docs/reference/modules.md and shares no code with the
// sandbox: it adds its own meter to a module, and gives every call a new instance.
//
// Usage: node second_engine.mjs JOBS.json
// A job is a module and some calls, each with the answers that its ledger gave. Prints how each call ended.

import { readFileSync } from "node:fs";

const NONE = 0xffffffff;
const [I32, I64, F32, F64] = [0x7f, 0x7e, 0x7d, 0x7c];

class Reader {
  at = 0;
  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.bytes = bytes;
  }
  isDone = () => this.at === this.bytes.length;
  byte = () => this.bytes[this.at++];
  /** @param {number} length */
  take = (length) => this.bytes.subarray(this.at, (this.at += length));
  /** Also skips a signed number. */
  leb() {
    let [value, scale, byte] = [0, 1, 0x80];
    for (; byte & 0x80; scale *= 128) value += ((byte = this.byte()) & 0x7f) * scale;
    return value;
  }
  /** @template T @param {() => T} item */
  list(item) {
    return Array.from({ length: this.leb() }, item);
  }
}

/** Good for signed and unsigned numbers that are not negative. @param {number} n @returns {number[]} */
const leb = (n) => (n < 64 ? [n] : [(n % 128) | 0x80, ...leb(Math.floor(n / 128))]);
/** @param {ArrayLike<number>} bytes */
const sized = (bytes) => Buffer.concat([Buffer.from(leb(bytes.length)), Buffer.from(bytes)]);
/** @param {number} code @param {number} first @param {number} last */
const within = (code, first, last) => first <= code && code <= last;

/** Codes after 0xfc are given as 0x100 and up. @param {Reader} reader */
function instruction(reader) {
  const start = reader.at;
  let [code, index] = [reader.byte(), 0];
  if (code === 0xfc) code = 0x100 + reader.leb();
  if (code === 0x0e) reader.list(() => reader.leb());
  if (within(code, 0x02, 0x04) || within(code, 0x0c, 0x0e) || within(code, 0x10, 0x11)) index = reader.leb();
  if (within(code, 0x20, 0x42) || code === 0x10a || code === 0x10b) reader.leb();
  if (within(code, 0x28, 0x3e) || code === 0x11 || code === 0x10a) reader.leb();
  if (code === 0x43 || code === 0x44) reader.take(code === 0x43 ? 4 : 8);
  return { code, index, bytes: reader.bytes.subarray(start, reader.at) };
}

/** The type of an instruction whose NaN is made canonical. @param {number} code */
function floatResult(code) {
  if (within(code, 0x8d, 0x97) || code === 0xb6) return F32;
  if (within(code, 0x9b, 0xa5) || code === 0xbb) return F64;
}

/** @param {{code: number, index: number}} instruction @param {number} importCount */
function cost({ code, index }, importCount) {
  if ([0x01, 0x02, 0x03, 0x05, 0x0b].includes(code)) return 0;
  if ([0x04, 0x0c, 0x0d].includes(code) || within(code, 0x28, 0x3f)) return 4;
  if (code === 0x10) return index < importCount ? 128 : 16;
  if (code === 0x0e || within(code, 0x6d, 0x70) || within(code, 0x7f, 0x82)) return 24;
  if ([0x11, 0x10a, 0x10b].includes(code)) return 40;
  const converts = within(code, 0xa8, 0xab) || within(code, 0xae, 0xbb) || within(code, 0x100, 0x107);
  if (converts || floatResult(code)) return 64;
  return code === 0x40 ? 2 ** 20 : 1;
}

const ENDS_RUN = [0x00, 0x03, 0x04, 0x05, 0x0b, 0x0c, 0x0d, 0x0e, 0x0f];

/**
 * @param {Buffer} body
 * @param {{params: number[], results: number[]}} type
 * @param {number} importCount
 * @param {number} fuel The added global. The next one is the weight of the stack.
 */
function meterFunction(body, type, importCount, fuel) {
  const reader = new Reader(body);
  const groups = reader.list(() => [reader.leb(), reader.byte()]);
  const localCount = groups.reduce((sum, [count]) => sum + count, type.params.length);
  const runs = [[]];
  while (!reader.isDone()) {
    const next = instruction(reader);
    runs.at(-1).push(next);
    if (ENDS_RUN.includes(next.code)) runs.push([]);
  }
  const weight = 16 + localCount + runs.flat().length;

  const [getFuel, setFuel] = [0x23, 0x24].map((code) => [code, ...leb(fuel)]);
  const [getWeight, setWeight] = [0x23, 0x24].map((code) => [code, ...leb(fuel + 1)]);
  const [length, single, double] = [0, 1, 2].map((n) => leb(localCount + n));
  const trapIf = [0x04, 0x40, 0x00, 0x0b];
  const pay = (amount) => [...getFuel, ...amount, 0x7d, ...setFuel, ...getFuel, 0x42, 0, 0x53, ...trapIf];
  const weigh = (operator) => [...getWeight, 0x41, ...leb(weight), operator, ...setWeight];
  const canonical = (local, nan, equal) => [0x22, ...local, ...nan, 0x20, ...local, 0x20, ...local, equal, 0x1b];

  const out = leb(groups.length + 3);
  for (const [count, type] of [...groups, [1, I32], [1, F32], [1, F64]]) out.push(...leb(count), type);
  out.push(...weigh(0x6a), ...getWeight, 0x41, ...leb(98_304), 0x4b, ...trapIf, 0x02, type.results[0] ?? 0x40);
  for (const run of runs) {
    out.push(...pay([0x42, ...leb(run.reduce((sum, next) => sum + cost(next, importCount), 0))]));
    for (const { code, bytes } of run) {
      const operand = [0x20, ...length, 0xad];
      if (code === 0x0f) out.push(...weigh(0x6b));
      if (code === 0x40) out.push(0x22, ...length, ...pay([...operand, 0x42, 16, 0x86]));
      if (code === 0x10a || code === 0x10b) out.push(0x22, ...length, ...pay([...operand, 0x42, 4, 0x80]));
      out.push(...bytes);
      if (floatResult(code) === F32) out.push(...canonical(single, [0x43, 0, 0, 0xc0, 0x7f], 0x5b));
      if (floatResult(code) === F64) out.push(...canonical(double, [0x44, 0, 0, 0, 0, 0, 0, 0xf8, 0x7f], 0x61));
    }
  }
  return sized([...out, ...weigh(0x6b), 0x0b]);
}

/** @param {Buffer} wasm */
function meter(wasm) {
  const reader = new Reader(wasm);
  const out = [reader.take(8)];
  let [types, functions, importCount, fuel] = [[], [], 0, 0];
  while (!reader.isDone()) {
    const [id, section] = [reader.byte(), new Reader(reader.take(reader.leb()))];
    const bytes = () => section.list(() => section.byte());
    const extended = (items) => [...leb(section.leb() + items.length), ...section.take(Infinity), ...items.flat()];
    let content = section.bytes;
    if (id === 1) types = section.list(() => (section.byte(), { params: bytes(), results: bytes() }));
    if (id === 2) importCount = section.leb();
    if (id === 3) functions = section.list(() => types[section.leb()]);
    if (id === 5) {
      const [, hasMaximum, first] = [section.leb(), section.byte(), section.leb()];
      content = [1, 1, first, ...leb(Math.min(hasMaximum ? section.leb() : Infinity, 4096))];
    }
    if (id === 6) {
      fuel = new Reader(content).leb();
      content = extended([[I64, 1, 0x42, 0, 0x0b], [I32, 1, 0x41, 0, 0x0b]]);
    }
    if (id === 7) {
      const name = (text) => sized(Buffer.from(text));
      content = extended([[...name("#fuel"), 3, ...leb(fuel)], [...name("#memory"), 2, 0]]);
    }
    if (id === 10) {
      const body = (_, at) => meterFunction(section.take(section.leb()), functions[at], importCount, fuel);
      content = Buffer.concat([Buffer.from(leb(functions.length)), ...section.list(body)]);
    }
    out.push(Buffer.from([id]), sized(content));
  }
  return new WebAssembly.Module(Buffer.concat(out));
}

/** @param {string} text */
const unhex = (text) => Buffer.from(text, "hex");
/** @param {number[]} numbers */
const words = (...numbers) => Buffer.from(Uint32Array.from(numbers).buffer);
/** @param {string[]} numbers */
const longs = (...numbers) => Buffer.from(BigUint64Array.from(numbers, BigInt).buffer);

/** Ends a call as a trap does. */
class Failure extends Error {}

/** @param {WebAssembly.Module} module @param {any} call As `tape.rs` writes it. */
function run(module, call) {
  const span = (at, length) => {
    const memory = exports["#memory"].buffer;
    if (at + length > memory.byteLength) throw new Failure();
    return Buffer.from(memory, at, length);
  };
  const write = (at, bytes) => bytes.copy(span(at, bytes.length));
  const entityAt = (at) => {
    const raw = span(at, 80);
    const part = (from) => span(raw.readUInt32LE(from), raw.readUInt32LE(from + 4)).toString("hex");
    const until = (n) => ((raw[76] >> n) & 1 ? `${raw.readBigUInt64LE(8 * n)}` : null);
    const area = raw.readUInt32LE(72) === NONE ? null : [raw[72], raw[73]];
    return [area, part(64), [0, 1, 2, 3].map((n) => [part(32 + 8 * n), until(n)])];
  };
  const asked = [];
  const ask = (...question) => {
    const [answer, hasFailed] = call.answers[asked.push(question) - 1] ?? [null, true];
    if (hasFailed) throw new Failure();
    return answer;
  };
  let pending = Buffer.alloc(0);

  const imports = {
    entity(id, to) {
      const entity = ask("entity", id);
      if (!entity) return 0;
      const [area, body, sights] = entity;
      const parts = [body, ...sights.map(([bytes]) => bytes)].map(unhex);
      let end = to + 80;
      const [bodySpan, ...spans] = parts.map(({ length }) => [(end += length) - length, length]);
      const fading = sights.reduce((bits, [, until], n) => bits | ((until !== null) << n), 0);
      const rest = words(...spans.flat(), ...bodySpan, area ? area[0] + 256 * area[1] : NONE, fading);
      return write(to, Buffer.concat([longs(...sights.map(([, until]) => until ?? 0)), rest, ...parts]));
    },
    set_entity: (id, at) => ask("set_entity", id, entityAt(at)),
    page(id, number, to) {
      if (call.entry === 3) throw new Failure();
      const page = ask("page", id, number);
      return page === null ? NONE : write(to, unhex(page));
    },
    set_page: (id, number, at, length) => ask("set_page", id, number, span(at, length).toString("hex", 0, 4097)),
    create: (at) => ask("create", entityAt(at)) ?? NONE,
    wake: (id, tick) => ask("wake", id, `${tick}`),
    in_area: (area) => (pending = words(...ask("in_area", area & 255, (area >> 8) & 255))).length / 4,
    signer(to) {
      const signer = ask("signer");
      return signer ? (write(to, unhex(signer[0])), 1 + signer[1]) : 0;
    },
    take(to) {
      write(to, pending);
      pending = Buffer.alloc(0);
    },
    fail() {
      throw new Failure();
    },
  };
  const unsigned = (n) => (typeof n === "bigint" ? BigInt.asUintN(64, n) : n >>> 0);
  const wrapped = Object.entries(imports).map(([name, own]) => [name, (...all) => own(...all.map(unsigned))]);
  const { exports } = new WebAssembly.Instance(module, { hollowmere1: Object.fromEntries(wrapped) });

  const listed = call.waiting.flatMap(([sequence, citizen, ...parts]) => {
    const [verb, outcome] = parts.map(unhex);
    return [longs(sequence), words(citizen, verb.length + 65_536 * outcome.length), verb, outcome];
  });
  const [params, input] = [Buffer.from(call.params), Buffer.concat([unhex(call.input), ...listed])];
  const head = [unhex(call.seed), longs(...call.longs), words(...call.words, params.length, input.length)];
  if (params.length + input.length <= 408) head.push(params, input);
  else pending = Buffer.concat([params, input]);
  write(exports.inbox.value, Buffer.concat(head));

  const fuel = exports["#fuel"];
  fuel.value = BigInt(call.fuel);
  try {
    const answer = span(exports.run(call.entry) >>> 0, 16);
    const [at, length, word, flags] = [0, 4, 8, 12].map((from) => answer.readUInt32LE(from));
    const bytes = span(at, length).toString("hex");
    return { ending: "done", left: Number(fuel.value), asked, bytes, word, flags };
  } catch (error) {
    if (!(error instanceof Failure || error instanceof WebAssembly.RuntimeError)) throw error;
    return { ending: fuel.value < 0 ? "out of fuel" : "trapped", asked };
  }
}

const results = JSON.parse(readFileSync(process.argv[2], "utf8")).map(({ wasm, calls }) => {
  const module = meter(unhex(wasm));
  return calls.map((call) => run(module, call));
});
console.log(JSON.stringify(results));
