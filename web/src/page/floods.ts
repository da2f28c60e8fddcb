// Decides which lines of chat are folded away, so that a script cannot drown a conversation.
//
// Citizens cost nothing to make, and a script can vary its words and its pace, so there are three rules. Folded lines are
// kept apart from the others and can push none of those out. Folding hides text in this page and changes nothing else.
// journal/folding-floods.md has the scripts that each rule stops.

export const LINES_KEPT = 200;
/** Pace: a citizen may say so many lines at once, and earns another in so many ticks. */
const [BURST_LINES, TICKS_A_LINE] = [6, 5];
/** Echo: copies of a text beyond these are folded, unless it is as short as a greeting. */
const [COPIES_MAX, ECHO_LETTERS_MIN] = [2, 12];
/** Din: more lines than these in so many ticks cannot be read. */
const [DIN_LINES, DIN_TICKS] = [12, 10];
/** A din may turn out to be a few flooders, so its lines are judged anew in each of so many ticks. */
const JUDGED_TICKS = 20;
/** How long copies are counted, a flooder's earlier lines are folded too, and a flood is reported. */
const MEMORY_TICKS = 100;

export interface Line {
  /** The speaker. */
  id: number;
  at: number;
  name: string;
  handle?: string;
  text: string;
}

interface Speaker {
  /** The tick by which all its lines are paid for. */
  restedAt: number;
  /** It went over the pace, and has not rested since. */
  isFlooding: boolean;
  /** Its newest line. */
  last: Line;
  /** How many of its lines are folded for good. */
  folded: number;
}

/** Case, accents, spacing and punctuation make no new text. */
const gistOf = (text: string) =>
  text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[^\p{L}\p{N}]/gu, "");

/** The ticks that are part of a stretch with too many of these lines. */
function ticksOfDin(lines: Line[]): Set<number> {
  const counts = new Map<number, number>();
  for (const { at } of lines) counts.set(at, (counts.get(at) ?? 0) + 1);
  const stretches = [...counts.keys()].map((end) => Array.from({ length: DIN_TICKS }, (_, back) => end - back));
  return new Set(
    stretches.filter((ticks) => ticks.reduce((sum, at) => sum + (counts.get(at) ?? 0), 0) > DIN_LINES).flat(),
  );
}

export class Floods {
  /** Oldest first. */
  shown: Line[] = [];
  /** Lines that are old enough to stay shown, whatever din follows. */
  #settled: Line[] = [];
  /** Lines of the last ticks that passed the rules of pace and echo. */
  #recent: Line[] = [];
  #dinned = new Set<Line>();
  readonly #speakers = new Map<number, Speaker>();
  readonly #copies = new Map<string, { count: number; at: number }>();
  readonly #folded = new WeakSet<Line>();

  /** No line of a trusted citizen is folded. What a citizen said before it was muted makes no din. */
  constructor(
    readonly isTrusted: (citizen: number) => boolean,
    readonly isMuted: (citizen: number) => boolean,
  ) {}

  /** Takes each tick, with the lines that are new in it. */
  hear(now: number, lines: Line[]): void {
    this.#forget(now);
    for (const line of lines) this.#admit(line, now);
    const flooders = new Set(lines.map(({ id }) => id).filter((id) => this.isFlooding(id)));
    const isKept = (line: Line) => !flooders.has(line.id) || now - line.at > MEMORY_TICKS || this.#fold(line);
    [this.#settled, this.#recent] = [this.#settled.filter(isKept), this.#recent.filter(isKept)];
    const din = this.#findDin();
    for (const line of din) if (now - line.at >= JUDGED_TICKS) this.#fold(line);
    this.#dinned = new Set(din.filter((line) => !this.#folded.has(line)));
    this.shown = [...this.#settled, ...this.#recent.filter((line) => !this.#isHidden(line))].slice(-LINES_KEPT);
  }

  isFlooding(citizen: number): boolean {
    return Boolean(this.#speakers.get(citizen)?.isFlooding) && !this.isTrusted(citizen);
  }

  /** Whether the citizen's newest line is folded. */
  hides(citizen: number): boolean {
    const last = this.#speakers.get(citizen)?.last;
    return Boolean(last && this.#isHidden(last));
  }

  /** The citizens who have spoken lately and have folded lines, each with its newest line. The quietest come first. */
  get report(): { last: Line; count: number }[] {
    const dinned = new Map<number, number>();
    for (const { id } of this.#dinned) dinned.set(id, (dinned.get(id) ?? 0) + 1);
    return [...this.#speakers]
      .map(([id, { last, folded }]) => ({ last, count: folded + (dinned.get(id) ?? 0) }))
      .filter(({ last, count }) => count > 0 && !this.isTrusted(last.id))
      .sort((one, other) => one.count - other.count);
  }

  #isHidden(line: Line): boolean {
    return this.#folded.has(line) || this.#dinned.has(line);
  }

  #forget(now: number): void {
    // A line that has been judged still counts towards the din of those after it.
    const isOld = (line: Line) => now - line.at >= JUDGED_TICKS + DIN_TICKS;
    const leaving = this.#recent.filter((line) => isOld(line) && !this.#isHidden(line));
    this.#settled = [...this.#settled, ...leaving].slice(-LINES_KEPT);
    this.#recent = this.#recent.filter((line) => !isOld(line));
    for (const [id, { last }] of this.#speakers) if (now - last.at > MEMORY_TICKS) this.#speakers.delete(id);
    for (const [gist, { at }] of this.#copies) if (now - at > MEMORY_TICKS) this.#copies.delete(gist);
  }

  #admit(line: Line, now: number): void {
    const speaker = this.#speakers.get(line.id) ?? { restedAt: now, isFlooding: false, last: line, folded: 0 };
    const [owed, allowed] = [Math.max(0, speaker.restedAt - now), BURST_LINES * TICKS_A_LINE];
    speaker.isFlooding = owed + TICKS_A_LINE > allowed || (speaker.isFlooding && owed > 0);
    speaker.restedAt = now + Math.min(allowed, owed + TICKS_A_LINE);
    speaker.last = line;
    this.#speakers.set(line.id, speaker);

    const gist = gistOf(line.text);
    const count = (this.#copies.get(gist)?.count ?? 0) + 1;
    if (gist.length >= ECHO_LETTERS_MIN) this.#copies.set(gist, { count, at: now });
    if (count > COPIES_MAX && !this.isTrusted(line.id)) this.#fold(line);
    else this.#recent.push(line);
  }

  /** Those who were heard outside a din stay, unless they are a din by themselves. */
  #findDin(): Line[] {
    const others = this.#recent.filter(({ id }) => !this.isTrusted(id) && !this.isMuted(id));
    const ofAll = ticksOfDin(others);
    const outside = others.filter((line) => !ofAll.has(line.at) && !this.#folded.has(line));
    const heard = new Set([...this.#settled, ...outside].map(({ id }) => id));
    const ofHeard = ticksOfDin(others.filter(({ id }) => heard.has(id)));
    return others.filter(({ id, at }) => (heard.has(id) ? ofHeard : ofAll).has(at));
  }

  /** Returns false, for the filter that drops the line. */
  #fold(line: Line): false {
    const speaker = this.#speakers.get(line.id);
    if (speaker && !this.#folded.has(line)) speaker.folded++;
    this.#folded.add(line);
    return false;
  }
}
