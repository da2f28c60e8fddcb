// What the citizen has learnt, what that opens next, and the way through the quests.

import { CREATURES, ITEMS, LEVEL_MAX, QUESTS, RECIPES, REGIONS, RESOURCES, SKILLS } from "../../client/index.ts";
import { namesOf, xpFor, type Skill } from "../../client/index.ts";
import type { IconName } from "../art/icons.ts";
import { levelOf, skillFor } from "../quests.ts";
import { capital, figure, nameOf } from "../words.ts";
import { Icon, Meter, type Props } from "./parts.tsx";

const ICONS: Record<Skill, IconName> = {
  woodcraft: "wood",
  mining: "ore",
  herbalism: "herb",
  crafting: "craft",
  combat: "sword",
};

/** By rising level. */
function unlocksOf(skill: Skill): { level: number; title: string }[] {
  const resources = Object.values(RESOURCES).filter((row) => row.skill === skill);
  const gear = Object.values(ITEMS).flatMap(({ gear, title }) =>
    gear && skill === "combat" && skillFor(gear) === skill ? { level: gear.level, title } : [],
  );
  const recipes = Object.values(RECIPES).flatMap(({ level, makes }) =>
    skill === "crafting" ? { level, title: ITEMS[makes].title } : [],
  );
  return [...resources, ...gear, ...recipes].sort((one, other) => one.level - other.level);
}

export function Skills({ game }: Props) {
  const me = game.me!;
  const quests = Object.values(QUESTS).filter(({ since }) => since <= game.rulesVersion);
  return (
    <>
      <ul class="rows">
        {SKILLS.map((skill) => {
          const [xp, level] = [me.career.xp[skill], levelOf(me, skill)];
          const next = unlocksOf(skill).find((unlock) => unlock.level > level);
          const share = level < LEVEL_MAX ? (xp - xpFor(level)) / (xpFor(level + 1) - xpFor(level)) : 1;
          return (
            <li aria-label={skill}>
              <Icon name={ICONS[skill]} />
              <div>
                <b>{capital(skill)}</b>{" "}
                <small>{next && `level ${next.level} opens: ${next.title.toLowerCase()}`}</small>
                <Meter kind="progress" share={share}>
                  {level < LEVEL_MAX ? `${figure(xpFor(level + 1) - xp)} experience to the next level` : "Mastered"}
                </Meter>
              </div>
              <b class="level">{level}</b>
            </li>
          );
        })}
      </ul>
      <h3>Beasts that take a group</h3>
      <ul class="rows">
        {namesOf(CREATURES)
          .filter((kind) => CREATURES[kind].party > 1)
          .map((kind) => {
            const { title, party, level, drops } = CREATURES[kind];
            const home = Object.values(REGIONS).find(({ lair }) => lair === kind);
            return (
              <li>
                <Icon name={drops} />
                <div>
                  <b>{title}</b> <small>{home?.title}</small>
                  <p class="quiet">
                    Takes {party} fighters at once, each of combat level {level}. Drops: {nameOf(drops)}.
                  </p>
                </div>
              </li>
            );
          })}
      </ul>
      <h3>
        Quests: {me.career.quest} of {quests.length} done
      </h3>
      <ol class="quests" reversed>
        {quests
          .slice(0, me.career.quest + 1)
          .map(({ title, text }, at) => (
            <li>
              <b>
                {at < me.career.quest ? "✓" : "Now:"} {title}.
              </b>{" "}
              <small>{text}</small>
            </li>
          ))
          .reverse()}
      </ol>
    </>
  );
}
