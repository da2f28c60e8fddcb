// Handles, friends, mute lists and letters, as Hollowmere includes them (docs/reference/rules.md).

import type { Member as AnyMember, Society } from "../social/social.ts";
import { directoryBelowSlots, HANDLE_RULE } from "../social/handles.ts";
import type { World } from "../stock.ts";
import type { Citizen, Failure, Outcome, Verb } from "./layouts.ts";

/** The first version of the rules that has these verbs. */
export const SOCIAL_VERSION = 5;
const BOOK_IDS = 256;

export type Member = AnyMember<Citizen>;

const VERBS: Verb["type"][] = ["claim_handle", "befriend", "mute", "subscribe", "letter", "visit"];

/** These verbs borrow older verbs' failures, so that a client of version 0.1.0 can follow the same citizen. */
const REFUSALS: Partial<Record<Failure, string>> = {
  malformed: `This world has yet to vote for version ${SOCIAL_VERSION} of the rules.`,
  bad_text: HANDLE_RULE,
  unskilled: "Only an owner's key can choose a handle.",
  plot_taken: "That handle is reserved or taken, or looks like one that is.",
  has_other_plot: "This citizen has a handle already.",
  not_enough: "Choose a handle first.",
  no_such_target: "That is no other citizen with a handle.",
  exhausted: "There is no room for more.",
};

/** Why one of these verbs failed, as a sentence. Null if it did not, and for any other verb. */
export function refusalOf(verb: Verb, outcome: Outcome | undefined): string | null {
  if (outcome?.type !== "failed" || !VERBS.includes(verb.type)) return null;
  if (verb.type === "letter" && outcome.failure === "bad_text") return "The letter is empty.";
  return REFUSALS[outcome.failure] ?? `That failed: ${outcome.failure}.`;
}

export function societyOf(world: World): Society<Citizen> {
  const sizes = world.founding.record.world;
  return {
    world: world.founding.id,
    directory: directoryBelowSlots(sizes, sizes.citizen_slots + sizes.entities - sizes.citizens + BOOK_IDS),
    async entries(id, since) {
      const { value, ...proved } = await world.entity(id, since);
      return { ...proved, value: value?.type === "handles" ? value.entries : [] };
    },
    async member(id, since) {
      const { value: record, ...proved } = await world.entity(id, since);
      if (record?.type !== "citizen" || record.handle === undefined) return { ...proved, value: null };
      return { ...proved, value: { record, handle: record.handle, firstPage: 2 * record.vaults } };
    },
    async page(id, number, since) {
      const { value } = await world.page(id, number, since);
      if (value.type === "lists" || value.type === "box") return value;
      throw new Error(`Page ${number} of citizen ${id} is no list and no mailbox.`);
    },
  };
}
