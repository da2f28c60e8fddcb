// Giving and trading face to face.

import { useEffect, useState } from "preact/hooks";
import { distance, GOODS, ITEMS, OFFER_LOTS_MAX, OFFER_TICKS, REACH, spare, walkPosition } from "../../client/index.ts";
import type { Good, Lot, Offer, Terms } from "../../client/index.ts";
import "../style/barter.css";
import { duration, figure, lotsInWords, nameOf } from "../words.ts";
import { draftOf, NumberInput, Refusal, wholeNumberIn } from "./fields.tsx";
import { Who } from "./names.tsx";
import { ActButton, Amount, Bound, type Props } from "./parts.tsx";

const OFFERS_SHOWN = 2;
/** New terms cannot be accepted at once, so that none can be slipped under a finger that is on its way. */
const READING_MS = 2_000;

/** A lot as the player is typing it. */
type LotDraft = { good: Good; text: string };

/** In the order of the goods, as the rules want them. An amount that is refused counts as 0. */
const lotsOf = (drafts: LotDraft[]): Lot[] =>
  drafts
    .map(({ good, text }) => ({ good, amount: wholeNumberIn(text) ?? 0 }))
    .sort((one, other) => GOODS.indexOf(one.good) - GOODS.indexOf(other.good));

const isOpenTo = (offer: Offer | null | undefined, id: number, now: number) => offer?.to === id && now <= offer.until;

/** Whether the player has accepted this very offer in vain. It stands, but its maker had put some of the goods away. */
const wasUncovered = ({ deeds }: Props["game"], maker: number, { terms, until }: Offer) =>
  deeds.own.some(
    ({ verb, fate }) =>
      verb.type === "accept" &&
      verb.from === maker &&
      JSON.stringify(verb.terms) === JSON.stringify(terms) &&
      fate?.outcome?.type === "failed" &&
      fate.outcome.failure === "no_such_offer" &&
      fate.tick > until - OFFER_TICKS,
  );

/** Points to offers from those in sight. */
export function Offers({ game }: Props) {
  const makers = [];
  for (const thing of game.things.values()) {
    if (thing.type !== "citizen" || !isOpenTo(thing.offer, game.saved.citizen!, game.now)) continue;
    if (wasUncovered(game, thing.id, thing.offer!)) continue;
    const isShown = game.panel === "person" && game.person?.id === thing.id;
    if (!isShown && !game.hearing.isMuted(thing.id) && !game.hearing.floods.isFlooding(thing.id)) makers.push(thing);
  }
  return (
    <>
      {makers.slice(0, OFFERS_SHOWN).map((maker) => (
        <aside class="card offered" key={maker.id}>
          <span>
            <Who who={maker} /> offers you {maker.offer!.terms.wants.length > 0 ? "a trade" : "a present"}
          </span>
          <button class="button" onClick={() => game.showPerson(maker)}>
            See offer
          </button>
        </aside>
      ))}
    </>
  );
}

export function Barter({ game, id }: Props & { id: number }) {
  const me = game.me!;
  const [giving, setGiving] = useState<LotDraft[]>([]);
  const [wanting, setWanting] = useState<LotDraft[]>([]);
  const [gives, wants] = [lotsOf(giving), lotsOf(wanting)];
  const seen = game.things.get(id);
  const other = seen?.type === "citizen" ? seen : undefined;
  const isNear = other && distance(walkPosition(other.walk, game.now), walkPosition(me.walk, game.now)) <= REACH;
  const canPay = (lots: Lot[]) => lots.every(({ good, amount }) => spare(me, good) >= amount);
  const isSound = gives.length + wants.length > 0 && [...gives, ...wants].every(({ amount }) => amount > 0);
  const standing = me.offer && game.now <= me.offer.until ? me.offer : null;
  const theirs = isOpenTo(other?.offer, game.saved.citizen!, game.now) ? other!.offer!.terms : null;
  return (
    <>
      {theirs && (
        <TheirOffer
          key={JSON.stringify(theirs)}
          {...{ game, id }}
          terms={theirs}
          isPossible={Boolean(isNear) && canPay(theirs.wants)}
        />
      )}
      {theirs && wasUncovered(game, id, other!.offer!) && (
        <p class="error">When you accepted, their bag no longer had all that they offer.</p>
      )}
      {isOpenTo(me.offer, id, game.now) ? (
        <section class="terms" aria-label="Your offer">
          <h3>Waiting for them to accept</h3>
          <Lots title="You give" lots={me.offer!.terms.gives} />
          <Lots title="You get" lots={me.offer!.terms.wants} />
          <ActButton game={game} verb={{ type: "retract" }}>
            Take it back
          </ActButton>
          <Shortfall game={game} lots={me.offer!.terms.gives} />
          <small>It expires in {duration((me.offer!.until - game.now) * game.record.tick_ms)}.</small>
        </section>
      ) : (
        <section class="terms" aria-label="Make an offer">
          <Basket
            title="You give"
            goods={GOODS.filter((good) => spare(me, good) > 0)}
            most={(good) => spare(me, good)}
            lots={giving}
            set={setGiving}
          />
          <Basket
            title="You get"
            goods={GOODS.filter((good) => ITEMS[good].since <= game.rulesVersion)}
            lots={wanting}
            set={setWanting}
          />
          <ActButton
            game={game}
            verb={{ type: "offer", to: id, terms: { gives, wants } }}
            disabled={!isNear || !isSound || !canPay(gives)}
          >
            {standing ? "Replace my offer" : gives.length > 0 && wants.length === 0 ? "Give" : "Offer"}
          </ActButton>
          <Shortfall game={game} lots={gives} />
          {standing && (
            <small>
              You can have one offer at a time. This one takes back your offer to citizen {standing.to}:{" "}
              {lotsInWords(standing.terms.gives)} for {lotsInWords(standing.terms.wants)}.
            </small>
          )}
        </section>
      )}
      {!isNear && <p class="quiet">Come within {REACH} tiles to give or trade.</p>}
      <Bound game={game} goods={GOODS} />
    </>
  );
}

function TheirOffer({ game, id, terms, isPossible }: Props & { id: number; terms: Terms; isPossible: boolean }) {
  const [isRead, setRead] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setRead(true), READING_MS);
    return () => clearTimeout(timer);
  }, []);
  return (
    <section class="terms theirs" aria-label="Their offer">
      <h3>Their offer</h3>
      <Lots title="You get" lots={terms.gives} />
      <Lots title="You give" lots={terms.wants} />
      <ActButton game={game} verb={{ type: "accept", from: id, terms }} disabled={!isRead || !isPossible}>
        Accept
      </ActButton>
      <Shortfall game={game} lots={terms.wants} />
      <small>Exactly this happens, or nothing does.</small>
    </section>
  );
}

function Shortfall({ game, lots }: Props & { lots: Lot[] }) {
  const short = lots.filter(({ good, amount }) => spare(game.me!, good) < amount);
  if (short.length === 0) return null;
  const held = short.map(({ good }) => ({ good, amount: spare(game.me!, good) }));
  return (
    <p class="error">
      This takes {lotsInWords(short)}, and you can spare only {lotsInWords(held)}.
    </p>
  );
}

const Lots = ({ title, lots }: { title: string; lots: Lot[] }) => (
  <div class="lots">
    <b>{title}</b>
    {lots.length > 0 ? lots.map((lot) => <Amount {...lot} />) : "nothing"}
  </div>
);

/**
 * The last row's select adds a lot, and stays as that lot's select. So the keys that go on typing a good's name change
 * that lot, and add no others.
 */
function Basket(props: {
  title: string;
  goods: readonly Good[];
  most?: (good: Good) => number;
  lots: LotDraft[];
  set(lots: LotDraft[]): void;
}) {
  const { title, most, lots, set } = props;
  const others = props.goods.filter((good) => !lots.some((lot) => lot.good === good));
  const rows = lots.length < OFFER_LOTS_MAX && others.length > 0 ? [...lots, null] : lots;
  const put = (at: number, lot: LotDraft) => set(lots.toSpliced(at, 1, lot));
  const amountOf = (lot: LotDraft, at: number) => draftOf(lot.text, (text) => put(at, { ...lot, text }));
  return (
    <div class="basket">
      <b>{title}</b>
      {rows.map((lot, at) => (
        <div class="lot" key={at}>
          <select
            aria-label={lot ? `${title}, good ${at + 1}` : title}
            value={lot?.good ?? ""}
            onChange={(event) => put(at, { good: event.currentTarget.value as Good, text: lot?.text ?? "1" })}
          >
            <option value="" disabled>
              Add…
            </option>
            {GOODS.filter((good) => good === lot?.good || others.includes(good)).map((good) => (
              <option value={good} key={good}>
                {most ? `${nameOf(good)} (${figure(most(good))} to spare)` : nameOf(good)}
              </option>
            ))}
          </select>
          {lot && <NumberInput label={`${title}: ${lot.good}`} draft={amountOf(lot, at)} />}
          {lot && (
            <button class="close" aria-label={`Remove ${lot.good}`} onClick={() => set(lots.toSpliced(at, 1))}>
              ×
            </button>
          )}
        </div>
      ))}
      {lots.map((lot, at) => (
        <Refusal of={`amount of ${nameOf(lot.good)}`} draft={amountOf(lot, at)} />
      ))}
      {rows.length === 0 && <small>You have nothing to spare yet.</small>}
    </div>
  );
}
