import { AS_SEEN_SINCE, asSeen, type Verb } from "../client/index.ts";
import type { Game } from "./game.ts";

/** Ten minutes, so that a failed lookup or a long sleep is never left uncorrected for days. */
const GAP_TICKS_MAX = 1_000;
const RETRY_TICKS = 5;

/**
 * Reports the version of the rules that is in force. An amendment is in the state for the whole notice before its first
 * tick, so looking once in each notice misses none. It can be called off until then, so we look again at that tick.
 */
export function watchRules(game: Game, report: (version: number) => void): void {
  let due = 0;
  game.on("tick", async ({ tick }) => {
    if (tick < due) return;
    due = tick + RETRY_TICKS;
    const rules = await game.checker.call("rules", tick - 1).catch(() => null);
    if (!rules) return;
    const { before, after, firstTick } = rules.value;
    const isInForce = firstTick <= rules.certified.tick + 1;
    due = Math.min(tick + Math.min(game.record.notice_ticks - 1, GAP_TICKS_MAX), isInForce ? Infinity : firstTick);
    report(isInForce ? after : before);
  });
}

/** The verb that names the quest or the piece that the player sees, where the world's rules have it. */
export const exactly = (game: Game, verb: Verb): Verb =>
  (game.rulesVersion >= AS_SEEN_SINCE && game.me && asSeen(verb, game.me)) || verb;
