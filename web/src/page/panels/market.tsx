import { useState } from "preact/hooks";
import { bookId, GOODS, ITEMS, limitFor, ORDERS_MAX, spare, type Good, type Level } from "../../client/index.ts";
import { count, figure, nameOf } from "../words.ts";
import {
  ActButton,
  Bound,
  GoodPicker,
  isCount,
  NumberField,
  ProvedAt,
  useName,
  Waiting,
  type Props,
} from "./parts.tsx";

const PRICES_SHOWN = 5;

export function Market({ game }: Props) {
  const me = game.me!;
  const [good, setGood] = useState<Good>("wood");
  const [price, setPrice] = useState(5);
  const [amount, setAmount] = useState(1);
  const id = bookId(game.record, good);
  useName(game, id);
  const found = game.tick!.entities.get(id);
  const book = found?.type === "book" ? found : undefined;
  const { orders } = me.dealings;
  const canOrder = isCount(price) && isCount(amount) && orders.length < ORDERS_MAX;
  const [bid, ask] = canOrder ? [limitFor("buy", price), limitFor("sell", price)] : [];
  const order = { type: "trade", good, price, amount } as const;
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
        <NumberField label="Amount" value={amount} set={setAmount} />
        <NumberField label="Price each" value={price} set={setPrice} />
        <ActButton game={game} verb={{ ...order, side: "buy" }} disabled={!bid || spare(me, "coin") < bid * amount}>
          Buy
        </ActButton>
        <ActButton game={game} verb={{ ...order, side: "sell" }} disabled={!ask || spare(me, good) < amount}>
          Sell
        </ActButton>
      </div>
      <p class="quiet">
        All who trade in a tick get one price{book?.last_price ? `, last ${figure(book.last_price)}` : ""}. What finds
        no match waits here.
        {bid && ask && bid !== ask && ` Prices go in steps: you would buy at ${figure(bid)} or sell at ${figure(ask)}.`}
        {orders.length === ORDERS_MAX && ` You have all the ${ORDERS_MAX} orders that you may.`}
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
