// The panels in which a citizen handles its own goods: the bag, crafting, the bank and building.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { CLAIM_COINS, distance, GOODS, MATERIALS, RECIPES, walkPosition } from "../../client/index.ts";
import { craftable, ITEMS, MAKE_ALL, mendCoins, namesOf, SLOTS } from "../../client/index.ts";
import { DAY_TICKS, isFree, spare } from "../../client/index.ts";
import type { Good, Plot, Thing } from "../../client/index.ts";
import { paint } from "../art/pen.ts";
import { freePlot, house, HOUSE_STAGES, houseStage } from "../art/scenery.ts";
import { exactly } from "../amendments.ts";
import { levelOf, nextStep, skillFor } from "../quests.ts";
import { count, figure, nameOf } from "../words.ts";
import { NumberField, Refusal, useNumber } from "./fields.tsx";
import { ActButton, Amount, Bound, GoodPicker, Icon, Meter, ProvedAt, useName, Waiting, type Props } from "./parts.tsx";

/** Well within a burst of the allowance, which is 16 actions. */
const BUILDS_AT_ONCE = 10;

/** What a good does, or else what it goes into. */
function useOf(good: Good): string {
  const { gear, heals, builds } = ITEMS[good];
  if (gear?.slot === "tool") return `gather ${25 * gear.power}% more`;
  if (gear) return gear.slot === "weapon" ? `hit ${gear.power} harder` : `take ${gear.power} less from each blow`;
  if (heals) return `saves you from fainting, with ${heals} health`;
  if (good === "coin") return "for mending, forging, salves, land and trade";
  const into = Object.values(RECIPES).find(({ takes }) => good in takes)?.makes;
  return [into && `for ${nameOf(into)}`, builds && `builds ${builds}`].filter(Boolean).join(", ");
}

const entriesOf = <K extends string, V>(table: Partial<Record<K, V>>) => Object.entries(table) as [K, V][];

/** Putting a piece on throws away what was in its slot, so the button says so. */
function PutOn({ game, good }: Props & { good: Good }) {
  const [me, { gear }] = [game.me!, ITEMS[good]];
  if (!gear || !me.bag[good]) return null;
  const isAble = levelOf(me, skillFor(gear)) >= gear.level;
  const old = me.career.gear[gear.slot];
  return (
    <ActButton game={game} verb={exactly(game, { type: "equip", good })} disabled={!isAble}>
      {!isAble ? `Needs ${skillFor(gear)} ${gear.level}` : old ? `Replace ${gear.slot}` : "Put on"}
    </ActButton>
  );
}

export function Bag({ game }: Props) {
  const { bag, career } = game.me!;
  const held = GOODS.filter((good) => good === "coin" || bag[good] > 0);
  const [spare, worn] = [held.filter((good) => ITEMS[good].gear), SLOTS.flatMap((slot) => career.gear[slot] ?? [])];
  return (
    <>
      <h3>Gear</h3>
      {worn.length + spare.length === 0 && <p class="quiet">You have none yet. Make some under Craft.</p>}
      <ul class="rows">
        {worn.map((piece) => {
          const [{ title, gear }, coins] = [ITEMS[piece.good], mendCoins(piece)];
          return (
            <li aria-label={gear!.slot}>
              <Icon name={piece.good} />
              <div>
                <b>{title}</b> <small>{useOf(piece.good)}</small>
                <Meter kind="progress" share={piece.uses / gear!.uses}>
                  {piece.uses ? `${figure(piece.uses)} ${piece.uses === 1 ? "use" : "uses"} left` : "Broken"}
                </Meter>
              </div>
              {coins > 0 && (
                <ActButton game={game} verb={{ type: "mend", slot: gear!.slot }} disabled={bag.coin < coins}>
                  Mend for {figure(coins)}
                </ActButton>
              )}
            </li>
          );
        })}
        {spare.map((good) => (
          <li aria-label={`spare ${good}`} key={good}>
            <Icon name={good} />
            <div>
              <b>{count(bag[good], good)}</b> <small>{useOf(good)}</small>
            </div>
            <PutOn game={game} good={good} />
          </li>
        ))}
      </ul>
      {spare.length > 0 && <p class="quiet">Gear cannot be taken off again, and what it replaces is thrown away.</p>}
      <h3>Goods</h3>
      <ul class="bag">
        {held
          .filter((good) => !ITEMS[good].gear)
          .map((good) => (
            <li>
              <Icon name={good} />
              <b>{count(bag[good], good)}</b>
              <small>{useOf(good)}</small>
            </li>
          ))}
      </ul>
    </>
  );
}

export function Craft({ game }: Props) {
  const me = game.me!;
  const [level, wanted] = [levelOf(me, "crafting"), nextStep(game)?.recipe];
  const list = useRef<HTMLUListElement>(null);
  useEffect(() => void list.current!.querySelector(".wanted")?.scrollIntoView({ block: "nearest" }), []);
  const recipes = namesOf(RECIPES).sort((one, other) => RECIPES[one].level - RECIPES[other].level);
  return (
    <ul class="rows" ref={list}>
      {recipes.map((recipe) => {
        const { takes, makes, since, level: least } = RECIPES[recipe];
        const lock =
          since > game.rulesVersion
            ? `once the witnesses adopt rules ${since}`
            : level < least && `at crafting level ${least}`;
        const times = lock ? 0 : craftable(me, recipe);
        return (
          <li aria-label={recipe} key={recipe} class={lock ? "locked" : recipe === wanted ? "wanted" : ""}>
            <Icon name={makes} />
            <div>
              <b>{ITEMS[makes].title}</b> <small>{lock || useOf(makes)}</small>
              <div>
                {entriesOf<Good, number>(takes).map(([good, amount]) => (
                  <Amount good={good} amount={amount} isShort={me.bag[good] < amount} />
                ))}
              </div>
            </div>
            {times > 1 && (
              <ActButton game={game} verb={{ type: "craft", recipe, times: Math.min(times, MAKE_ALL) }} isPlain>
                All {figure(times)}
              </ActButton>
            )}
            {!lock && (
              <ActButton game={game} verb={{ type: "craft", recipe, times: 1 }} disabled={times === 0}>
                Make
              </ActButton>
            )}
          </li>
        );
      })}
    </ul>
  );
}

export function Bank({ game }: Props) {
  const { bag, vaults } = game.me!;
  const [good, setGood] = useState<Good>("coin");
  const [amount, vault] = [useNumber(10), useNumber(0, 0, Math.max(0, vaults - 1))];
  const name = { entity: game.saved.citizen!, page: 2 * (vault.value ?? 0) };
  useName(game, name);
  const found = vaults === 0 ? null : game.tick!.pages.get(name.entity)?.get(name.page);
  const holds = found?.type === "vault" ? found.holds : undefined;
  const verb = { vault: vault.value ?? 0, good, amount: amount.value ?? 0 };
  const isValid = vault.value !== null && amount.value !== null;
  const gift = game.me!.dealings.bound[good];
  return (
    <>
      <p class="quiet">What is in your vault is safe when you faint.</p>
      {vaults > 1 && <NumberField label={`Vault (0 to ${vaults - 1})`} draft={vault} />}
      <Refusal of="vault" draft={vault} />
      {vault.value !== null && (
        <>
          <h3>In the vault</h3>
          <div class="vault">
            {GOODS.map((kind) => (holds?.[kind] ? <Amount good={kind} amount={holds[kind]} /> : null))}
            {found === undefined ? <Waiting /> : !GOODS.some((kind) => holds?.[kind]) && "Nothing yet."}
          </div>
          {found && <ProvedAt certified={game.tick!} />}
        </>
      )}
      <h3>In your bag</h3>
      <GoodPicker
        goods={GOODS.filter((kind) => kind === good || bag[kind] || holds?.[kind])}
        chosen={good}
        choose={setGood}
        held={(kind) => bag[kind]}
      />
      <div class="row">
        <NumberField label={`Amount of ${nameOf(good)}`} draft={amount} />
        <ActButton game={game} verb={{ type: "deposit", ...verb }} disabled={!isValid || bag[good] < verb.amount}>
          Deposit
        </ActButton>
        <ActButton
          game={game}
          verb={{ type: "withdraw", ...verb }}
          disabled={!isValid || (holds?.[good] ?? 0) < verb.amount}
        >
          Withdraw
        </ActButton>
      </div>
      <Refusal of="amount" draft={amount} />
      {isValid && verb.amount > Math.max(bag[good], holds?.[good] ?? 0) && found !== undefined && (
        <p class="error">Neither your bag nor this vault holds {count(verb.amount, good)}.</p>
      )}
      {gift > 0 && (
        <p class="quiet">
          A deposit takes what you earned first. You can trade only what your bag holds beyond your welcome gift of{" "}
          {count(gift, good)}.
        </p>
      )}
    </>
  );
}

export function Build({ game }: Props) {
  const { plot } = game.me!;
  return plot === null ? <Claim game={game} /> : <Home game={game} id={plot} />;
}

function Claim({ game }: Props) {
  const { bag, walk, dealings } = game.me!;
  const isShort = spare(game.me!, "coin") < CLAIM_COINS;
  const picture = useMemo(() => paint(freePlot, 3).toDataURL(), []);
  // Measured from where the walk ends, so that a click on a plot chooses it.
  const [plot] = [...game.things.values()]
    .filter((thing): thing is Thing & Plot => thing.type === "plot" && isFree(thing, game.now))
    .sort((one, other) => distance(one.tile, walk.to) - distance(other.tile, walk.to));
  const material = entriesOf(MATERIALS).find(([good]) => bag[good] > 0)?.[0];
  const isClaiming = game.errands.current?.material !== undefined;
  const claim = () => game.errands.workOn(plot!, material);
  return (
    <>
      <img class="drawing" src={picture} alt="" />
      <p>
        A plot costs <Amount good="coin" amount={CLAIM_COINS} isShort={isShort} />
        and one piece of wood, stone, plank or brick. It is yours for as long as you keep building: each point pays for
        a day, up to 90 ahead.
      </p>
      {dealings.packed_house > 0 && (
        <p>
          Your old plot went to another. Your house of size {figure(dealings.packed_house)} will go up again on the new
          one.
        </p>
      )}
      <Bound game={game} goods={["coin"]} />
      <p class="quiet">
        {plot
          ? `The nearest free plot is ${distance(plot.tile, walkPosition(walk, game.now))} tiles away.`
          : "There is no free plot in sight. Travel further out."}
      </p>
      <button class={isClaiming ? "button pending" : "button"} disabled={!plot || !material || isShort} onClick={claim}>
        Walk there and claim it
      </button>
    </>
  );
}

function Home({ game, id }: Props & { id: number }) {
  useName(game, id);
  const plot = game.things.get(id) ?? game.tick!.entities.get(id);
  const stage = plot?.type === "plot" ? houseStage(plot.size) : 0;
  const picture = useMemo(() => paint(house(stage, id), 3).toDataURL(), [id, stage]);
  if (plot?.type !== "plot") return <Waiting />;
  const next = HOUSE_STAGES[stage + 1];
  const days = Math.ceil((plot.held_until - game.now) / DAY_TICKS);
  return (
    <>
      <img class="drawing" src={picture} alt="" />
      <p>
        Your {HOUSE_STAGES[stage]!.name} at {plot.tile.x}, {plot.tile.y} has size <b>{figure(plot.size)}</b>.{" "}
        {next && `At ${next.from} it becomes a ${next.name}.`} You can add to it from anywhere.
      </p>
      <p class={days > 3 ? "quiet" : "error"}>
        {days > 0
          ? `The plot is yours for ${days === 1 ? "less than a day" : `${days} more days`}.`
          : "Anyone may claim the plot now, though you would keep the house."}{" "}
        Each point that you build of earned materials adds a day, up to 90.
      </p>
      <ul class="rows">
        {entriesOf(MATERIALS).map(([material, adds]) => (
          <li aria-label={material}>
            <Icon name={material} />
            <div>
              <b>{ITEMS[material].title}</b> <small>you have {figure(game.me!.bag[material])}</small>
            </div>
            {game.me!.bag[material] > 1 && (
              <ActButton
                game={game}
                verb={{ type: "build", plot: id, material }}
                times={Math.min(BUILDS_AT_ONCE, game.me!.bag[material])}
                isPlain
              >
                Use {Math.min(BUILDS_AT_ONCE, game.me!.bag[material])}
              </ActButton>
            )}
            <ActButton game={game} verb={{ type: "build", plot: id, material }} disabled={!game.me!.bag[material]}>
              Build +{adds}
            </ActButton>
          </li>
        ))}
      </ul>
    </>
  );
}
