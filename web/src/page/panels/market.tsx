import { useState } from "preact/hooks";
import { bookId, GOODS, ITEMS, limitFor, ORDERS_MAX, PRICE_MAX, spare } from "../../client/index.ts";
import type { Citizen, Good, Level, Lot, Order } from "../../client/index.ts";
import { count, figure, nameOf, some } from "../words.ts";
import { NumberField, Refusal, useNumber } from "./fields.tsx";
import { ActButton, Bound, GoodPicker, ProvedAt, useName, Waiting, type Props } from "./parts.tsx";

const PRICES_SHOWN = 5;
const ORDERS = "own-orders";

/** For the panel's header, since the orders themselves may lie below its edge. */
export function OrderCount({ game }: Props) {
  const { length } = game.me!.dealings.orders;
  if (length === 0) return null;
  return (
    <button class="link" onClick={() => document.getElementById(ORDERS)!.scrollIntoView({ block: "nearest" })}>
      {some(length, "order")} waiting
    </button>
  );
}

export function Market({ game }: Props) {
  const me = game.me!;
  const [good, setGood] = useState<Good>("wood");
  const [price, amount] = [useNumber(5, 1, PRICE_MAX), useNumber(1)];
  const setPrice = (value: number) => price.set(`${value}`);
  const id = bookId(game.record, good);
  useName(game, id);
  const found = game.tick!.entities.get(id);
  const book = found?.type === "book" ? found : undefined;
  const { orders } = me.dealings;
  const plans = (["buy", "sell"] as const).map((side) => planOf(me, side, good, price.value, amount.value));
  return (
    <>
      <GoodPicker
        goods={GOODS.slice(1).filter((kind) => ITEMS[kind].since <= game.rulesVersion)}
        chosen={good}
        choose={setGood}
        held={(kind) => spare(me, kind)}
      />
      <div class="book">
        <Side title={`Buyers of ${nameOf(good)}`} levels={book?.bids ?? []} choose={setPrice} />
        <Side title={`Sellers of ${nameOf(good)}`} levels={book?.asks ?? []} choose={setPrice} />
      </div>
      {found === undefined ? <Waiting /> : <ProvedAt certified={game.tick!} />}
      <div class="row">
        <NumberField label="Amount" draft={amount} />
        <NumberField label="Price each" draft={price} />
        {plans.map(({ label, verb, total, obstacle }) => (
          <ActButton game={game} verb={verb} disabled={!total || Boolean(obstacle)}>
            {label}
          </ActButton>
        ))}
      </div>
      <Refusal of="amount" draft={amount} />
      <Refusal of="price" draft={price} />
      <ul class="plans">
        {plans.map(({ label, total, obstacle }) => (
          <li aria-label={label}>
            {total} <span class="error">{obstacle}</span>
          </li>
        ))}
      </ul>
      <p class="quiet">
        All who trade in a tick get one price{book?.last_price ? `, last ${figure(book.last_price)}` : ""}. What finds
        no match waits here.
      </p>
      <Bound game={game} goods={["coin", good]} />
      <ul class="rows" id={ORDERS} aria-label="Your orders">
        {orders.map((own) => (
          <Resting game={game} order={own} key={own.number} />
        ))}
      </ul>
    </>
  );
}

/** What has been filled stays with the order until that is closed. */
function Resting({ game, order: { number, side, good, amount, price } }: Props & { order: Order }) {
  const { filled = 0, coins = 0 } = game.orders.known.get(number) ?? {};
  // Orders at one price share what is filled, and a fraction is rounded by lot.
  const about = Number.isInteger(filled) && Number.isInteger(coins) ? "" : "about ";
  const [goods, paid] = [count(Math.round(filled), good), count(Math.round(coins), "coin")];
  return (
    <li>
      <div>
        {side === "buy" ? "Buying" : "Selling"} {count(amount, good)} at {figure(price)}
        {filled > 0 && (
          <div>
            <small>
              {side === "buy" ? "Bought" : "Sold"} {about}
              {goods} for {paid} so far. You get the {side === "buy" ? "goods" : "coins"} when the rest is filled, or
              you cancel.
            </small>
          </div>
        )}
      </div>
      <ActButton game={game} verb={{ type: "cancel", order: number }}>
        Cancel
      </ActButton>
    </li>
  );
}

/** What an order comes to, and why it cannot be placed. It has no total while a field is refused. */
function planOf(me: Citizen, side: Order["side"], good: Good, price: number | null, amount: number | null) {
  const [label, bound] = side === "buy" ? ["Buy", "most"] : ["Sell", "least"];
  const verb = { type: "trade", good, price: price ?? 0, amount: amount ?? 0, side } as const;
  const limit = price && limitFor(side, price);
  if (!limit || !amount) return { label, verb };
  const stake: Lot = side === "buy" ? { good: "coin", amount: limit * amount } : { good, amount };
  const step = limit === price ? "" : ` (prices go in steps: ${figure(limit)} each)`;
  const obstacle =
    me.dealings.orders.length >= ORDERS_MAX
      ? `You have all the ${ORDERS_MAX} orders that you may.`
      : spare(me, stake.good) < stake.amount && `You can spare ${count(spare(me, stake.good), stake.good)}.`;
  const total = `${label} ${count(amount, good)} for at ${bound} ${count(limit * amount, "coin")}${step}.`;
  return { label, verb, total, obstacle };
}

function Side({ title, levels, choose }: { title: string; levels: Level[]; choose(price: number): void }) {
  const best = levels.slice(0, PRICES_SHOWN);
  const most = Math.max(...best.map(({ open }) => open));
  return (
    <div role="group" aria-label={title}>
      <h3>{title}</h3>
      {best.map(({ price, open }) => (
        <button style={{ "--share": open / most }} title="Use this price" onClick={() => choose(price)}>
          {figure(open)} at <b>{figure(price)}</b> <small>each</small>
        </button>
      ))}
      {best.length === 0 && <p class="quiet">None</p>}
    </div>
  );
}
