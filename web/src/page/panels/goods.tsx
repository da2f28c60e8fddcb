// The panels in which a citizen handles its own goods: the bag, crafting, the bank and building.

import { useMemo, useState } from "preact/hooks";
import { CLAIM_COINS, distance, GOODS, MATERIALS, RECIPES, walkPosition } from "../../client/index.ts";
import type { Good, Plot, Recipe, Thing } from "../../client/index.ts";
import { paint } from "../art/pen.ts";
import { freePlot, house, HOUSE_STAGES, houseStage } from "../art/scenery.ts";
import type { Game } from "../game.ts";
import { count, figure } from "../words.ts";
import { ActButton, Amount, GoodPicker, Icon, isCount, NumberField, ProvedAt, useLookup, Waiting } from "./parts.tsx";
import type { Props } from "./parts.tsx";

const USES: Partial<Record<Good, string>> = {
  coin: "from hunting and trade",
  wood: "from trees",
  stone: "from cut stone",
  ore: "from dark rocks",
  herb: "from purple plants",
  hide: "from creatures",
  plank: "builds 3",
  brick: "builds 3",
  iron: "for a sword",
  salve: "saves you from fainting",
  tool: "doubles gathering",
  sword: "doubles your blows",
  cloak: "softens each blow by 1",
};

const entriesOf = <K extends string, V>(table: Partial<Record<K, V>>) => Object.entries(table) as [K, V][];

/** The tick of the player's last receipt. A lookup from before it would seem to undo what was just done. */
export const lastDeedTick = (game: Game) => Math.max(0, ...game.deeds.map(({ fate }) => fate?.tick ?? 0));

export function Bag({ game }: Props) {
  const { bag } = game.me!;
  return (
    <ul class="bag">
      {GOODS.map((good) => (
        <li class={bag[good] ? "" : "none"}>
          <Icon name={good} />
          <b>{count(bag[good], good)}</b>
          <small>{USES[good]}</small>
        </li>
      ))}
    </ul>
  );
}

export function Craft({ game }: Props) {
  const { bag } = game.me!;
  return (
    <ul class="rows">
      {entriesOf<Recipe, (typeof RECIPES)[Recipe]>(RECIPES).map(([recipe, { takes, makes, since }]) => (
        <li aria-label={recipe}>
          <Icon name={makes} />
          <div>
            <b class="capital">{recipe.replace("_", " ")}</b>{" "}
            <small>{since > game.rulesVersion ? `once the witnesses adopt rules ${since}` : USES[makes]}</small>
            <div>
              {entriesOf(takes).map(([good, amount]) => (
                <Amount good={good} amount={amount} isShort={bag[good] < amount} />
              ))}
            </div>
          </div>
          <ActButton
            game={game}
            verb={{ type: "craft", recipe, times: 1 }}
            disabled={entriesOf(takes).some(([good, amount]) => bag[good] < amount)}
          >
            Make
          </ActButton>
        </li>
      ))}
    </ul>
  );
}

export function Bank({ game }: Props) {
  const { bag, vaults } = game.me!;
  const [good, setGood] = useState<Good>("coin");
  const [amount, setAmount] = useState(10);
  const [vault, setVault] = useState(0);
  const since = lastDeedTick(game);
  const { found, trouble } = useLookup(`${vault}`, since, async () =>
    vaults === 0 ? null : game.checker.call("page", game.saved.citizen!, 2 * vault, since),
  );
  const holds = found?.value.type === "vault" ? found.value.holds : undefined;
  const verb = { vault, good, amount };
  return (
    <>
      <p class="quiet">What is in your vault is safe when you faint.</p>
      {vaults > 1 && (
        <NumberField
          label={`Vault (0 to ${vaults - 1})`}
          value={vault}
          set={(value) => setVault(Math.min(vaults - 1, Math.max(0, Math.floor(value) || 0)))}
        />
      )}
      <h3>In the vault</h3>
      <div class="vault">
        {GOODS.map((kind) => (holds?.[kind] ? <Amount good={kind} amount={holds[kind]} /> : null))}
        {found === undefined ? <Waiting trouble={trouble} /> : !GOODS.some((kind) => holds?.[kind]) && "Nothing yet."}
      </div>
      {found && <ProvedAt certified={found.certified} />}
      <h3>In your bag</h3>
      <GoodPicker goods={GOODS} chosen={good} choose={setGood} held={(kind) => figure(bag[kind])} />
      <div class="row">
        <NumberField label={`Amount of ${good}`} value={amount} set={setAmount} />
        <ActButton game={game} verb={{ type: "deposit", ...verb }} disabled={!isCount(amount) || bag[good] < amount}>
          Deposit
        </ActButton>
        <ActButton
          game={game}
          verb={{ type: "withdraw", ...verb }}
          disabled={!isCount(amount) || (holds?.[good] ?? 0) < amount}
        >
          Withdraw
        </ActButton>
      </div>
    </>
  );
}

export function Build({ game }: Props) {
  const { plot } = game.me!;
  return plot === null ? <Claim game={game} /> : <Home game={game} id={plot} />;
}

function Claim({ game }: Props) {
  const { bag, walk } = game.me!;
  const picture = useMemo(() => paint(freePlot, 3).toDataURL(), []);
  // Measured from where the walk ends, so that a click on a plot chooses it.
  const [plot] = [...game.things.values()]
    .filter((thing): thing is Thing & Plot => thing.type === "plot" && thing.owner === null)
    .sort((one, other) => distance(one.tile, walk.to) - distance(other.tile, walk.to));
  const material = entriesOf(MATERIALS).find(([good]) => bag[good] > 0)?.[0];
  const isClaiming = game.errands.current?.material !== undefined;
  const claim = () => game.errands.workOn(plot!, material);
  return (
    <>
      <img class="drawing" src={picture} alt="" />
      <p>
        A plot costs <Amount good="coin" amount={CLAIM_COINS} isShort={bag.coin < CLAIM_COINS} />
        and one piece of wood, stone, plank or brick. It is yours for good.
      </p>
      <p class="quiet">
        {plot
          ? `The nearest free plot is ${distance(plot.tile, walkPosition(walk, game.now))} tiles away.`
          : "There is no free plot in sight. Travel further out."}
      </p>
      <button
        class={isClaiming ? "button pending" : "button"}
        disabled={!plot || !material || bag.coin < CLAIM_COINS}
        onClick={claim}
      >
        Walk there and claim it
      </button>
    </>
  );
}

function Home({ game, id }: Props & { id: number }) {
  const since = lastDeedTick(game);
  const seen = game.things.get(id);
  const { found, trouble } = useLookup(`${id}`, seen ? "in sight" : since, () =>
    game.checker.call("entity", id, since),
  );
  const plot = seen ?? found?.value;
  const stage = plot?.type === "plot" ? houseStage(plot.size) : 0;
  const picture = useMemo(() => paint(house(stage, id), 3).toDataURL(), [id, stage]);
  if (plot?.type !== "plot") return <Waiting trouble={trouble} />;
  const next = HOUSE_STAGES[stage + 1];
  return (
    <>
      <img class="drawing" src={picture} alt="" />
      <p>
        Your {HOUSE_STAGES[stage]!.name} at {plot.tile.x}, {plot.tile.y} has size <b>{figure(plot.size)}</b>.{" "}
        {next && `At ${next.from} it becomes a ${next.name}.`} You can add to it from anywhere.
      </p>
      <ul class="rows">
        {entriesOf(MATERIALS).map(([material, adds]) => (
          <li aria-label={material}>
            <Icon name={material} />
            <div>
              <b class="capital">{material}</b> <small>you have {figure(game.me!.bag[material])}</small>
            </div>
            <ActButton game={game} verb={{ type: "build", plot: id, material }} disabled={!game.me!.bag[material]}>
              Build +{adds}
            </ActButton>
          </li>
        ))}
      </ul>
    </>
  );
}
