import { useState } from "preact/hooks";
import { bookId, GOODS, type Good, type Order } from "../../client/index.ts";
import { count, figure } from "../words.ts";
import { lastDeedTick } from "./goods.tsx";
import { ActButton, GoodPicker, isCount, NumberField, ProvedAt, useLookup, Waiting, type Props } from "./parts.tsx";

const PRICES_SHOWN = 5;
const REFRESH_TICKS = 3;

export function Market({ game }: Props) {
  const { bag } = game.me!;
  const [good, setGood] = useState<Good>("wood");
  const [price, setPrice] = useState(5);
  const [amount, setAmount] = useState(1);
  const since = lastDeedTick(game);
  const { found, trouble } = useLookup(good, `${since} ${Math.floor(game.now / REFRESH_TICKS)}`, () =>
    game.checker.call("entity", bookId(game.record, good), Math.max(since, game.now - REFRESH_TICKS)),
  );
  const { bids, asks }: Record<"bids" | "asks", Order[]> =
    found?.value?.type === "book" ? found.value : { bids: [], asks: [] };
  const isValid = isCount(price) && isCount(amount);
  const order = { type: "trade", good, price, amount } as const;
  return (
    <>
      <GoodPicker goods={GOODS.slice(1)} chosen={good} choose={setGood} held={(kind) => figure(bag[kind])} />
      <div class="book">
        <Side title={`Buyers of ${good}`} orders={bids} choose={setPrice} />
        <Side title={`Sellers of ${good}`} orders={asks} choose={setPrice} />
      </div>
      {found ? <ProvedAt certified={found.certified} /> : <Waiting trouble={trouble} />}
      <div class="row">
        <NumberField label="Amount" value={amount} set={setAmount} />
        <NumberField label="Price each" value={price} set={setPrice} />
        <ActButton game={game} verb={{ ...order, side: "buy" }} disabled={!isValid || bag.coin < price * amount}>
          Buy
        </ActButton>
        <ActButton game={game} verb={{ ...order, side: "sell" }} disabled={!isValid || bag[good] < amount}>
          Sell
        </ActButton>
      </div>
      <p class="quiet">Pick a price above, or name your own. What finds no match waits here until it does.</p>
      <ul class="rows">
        {[...bids, ...asks]
          .filter(({ citizen }) => citizen === game.saved.citizen)
          .map((own) => (
            <li key={own.number}>
              <div>
                {bids.includes(own) ? "Buying" : "Selling"} {count(own.amount, good)} at {figure(own.price)}
              </div>
              <ActButton game={game} verb={{ type: "cancel", good, order: own.number }}>
                Cancel
              </ActButton>
            </li>
          ))}
      </ul>
    </>
  );
}

function Side({ title, orders, choose }: { title: string; orders: Order[]; choose(price: number): void }) {
  const amounts = new Map<number, number>();
  for (const { price, amount } of orders) amounts.set(price, (amounts.get(price) ?? 0) + amount);
  const best = [...amounts].slice(0, PRICES_SHOWN);
  const most = Math.max(...best.map(([, amount]) => amount));
  return (
    <div role="group" aria-label={title}>
      <h3>{title}</h3>
      {best.map(([price, amount]) => (
        <button style={{ "--share": amount / most }} title="Use this price" onClick={() => choose(price)}>
          {figure(amount)} at <b>{figure(price)}</b> <small>each</small>
        </button>
      ))}
      {best.length === 0 && <p class="quiet">None</p>}
    </div>
  );
}
