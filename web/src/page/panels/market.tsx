import { useState } from "preact/hooks";
import { bookId, GOODS, ITEMS, limitFor, ORDERS_MAX, PRICE_MAX, spare } from "../../client/index.ts";
import type { Good, Level, Order } from "../../client/index.ts";
import { count, figure, nameOf } from "../words.ts";
import { NumberField, Refusal, useNumber } from "./fields.tsx";
import { ActButton, Bound, GoodPicker, ProvedAt, useName, Waiting, type Props } from "./parts.tsx";

const PRICES_SHOWN = 5;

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
  const order = { good, price: price.value, amount: amount.value };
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
      </div>
      <Refusal of="amount" draft={amount} />
      <Refusal of="price" draft={price} />
      <ul class="rows">
        <Placing game={game} side="buy" {...order} />
        <Placing game={game} side="sell" {...order} />
      </ul>
      <p class="quiet">
        All who trade in a tick get one price{book?.last_price ? `, last ${figure(book.last_price)}` : ""}. What finds
        no match waits here.
      </p>
      <Bound game={game} goods={["coin", good]} />
      <ul class="rows" aria-label="Your orders">
        {orders.map((own) => {
          const filled = game.orders.known.get(own.number)?.filled;
          return (
            <li key={own.number}>
              <div>
                {own.side === "buy" ? "Buying" : "Selling"} {count(own.amount, own.good)} at {figure(own.price)}{" "}
                {filled ? <small>{Math.floor((100 * filled) / own.amount)}% filled</small> : null}
              </div>
              <ActButton game={game} verb={{ type: "cancel", order: own.number }}>
                Cancel
              </ActButton>
            </li>
          );
        })}
      </ul>
    </>
  );
}

type PlacingProps = Props & Pick<Order, "side" | "good"> & { price: number | null; amount: number | null };

/** Says what the order comes to, and why it cannot be placed. */
function Placing({ game, side, good, price, amount }: PlacingProps) {
  const [me, isBuying] = [game.me!, side === "buy"];
  const limit = price && limitFor(side, price);
  const total = limit && amount && limit * amount;
  const stake = isBuying ? { good: "coin" as const, amount: total ?? 0 } : { good, amount: amount ?? 0 };
  const obstacle =
    me.dealings.orders.length >= ORDERS_MAX
      ? `You have all the ${ORDERS_MAX} orders that you may.`
      : spare(me, stake.good) < stake.amount && `You can spare ${count(spare(me, stake.good), stake.good)}.`;
  return (
    <li aria-label={isBuying ? "Buying" : "Selling"}>
      <div>
        {total ? `${count(amount, good)} for at ${isBuying ? "most" : "least"} ${count(total, "coin")}` : "…"}{" "}
        {limit && limit !== price && <small>Prices go in steps, so at {figure(limit)} each. </small>}
        {obstacle && <small class="error">{obstacle}</small>}
      </div>
      <ActButton
        game={game}
        verb={{ type: "trade", good, price: price ?? 0, amount: amount ?? 0, side }}
        disabled={!total || Boolean(obstacle)}
      >
        {isBuying ? "Buy" : "Sell"}
      </ActButton>
    </li>
  );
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
