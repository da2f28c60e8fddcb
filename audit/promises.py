"""One check for each promise. It yields (kept, what is wrong if not) for every case. A check with no case fails."""

from collections import Counter, defaultdict
from math import inf
from struct import pack, unpack

import game
import market
import signatures
from protocol import (FINAL_REFUSALS, FIRST_NOMINATOR, FIRST_PLEDGER, FIRST_VOTER, HANDOVER, HANDOVER_TICKS, HTTP_STATUS, LIFE_TICKS, SKIP_TICKS,
                      Goodbye, H, Invalid, Refusal, SeatChange, Status, Update, boundary, card_bytes, decode, first_header, read_reply, scene_entries, sized, world_id)

PY_ECC_SAMPLE = 3
ALLOWANCE_S, ALLOWANCE_AFTER_A_HARMED_DISK_S = 10, 20  # without their share for the state's size, which is small here
LONG_LIFE_S = 40
LEADER_LOST_S, HEIR_LOST_TOO_S = 0.8, 1.1  # docs/witnesses/timeouts.md, where a hop counts as at least 100 ms
TWINS_SHOWN_S = 10  # "within seconds"
RECALL_TICKS, JOINS_AT_ONCE = 128, 256
HELD_S = 1.3  # a door's one and a half ticks, and 0.4 s for the way there and back
CAP_LAG_TICKS = 2  # docs/reference/amendments.md: "within a tick or two of its first tick"
SILENCE_S = 1.3  # after which a good client looks for another witness


def attempt(where, verify, *arguments):
    try:
        verify(*arguments)
        return True, ""
    except Invalid as error:
        return False, f"{where}: {error}"


def certified(e):
    """Every tick that a client is shown has a certificate by a quorum of its committee, and all hand-overs form one chain."""
    yield attempt("the founding record", signatures.verify_founding, e.founding)
    chain = signatures.Chain(e.founding)
    for handover, event in e.handovers.items():
        yield attempt(f"a hand-over from node {event['node']}", chain.learn, handover)
    sample = list(e.certificates)[::len(e.certificates) // PY_ECC_SAMPLE + 1]
    for library, certificates in ((signatures.by_arkworks, e.certificates), (signatures.by_py_ecc, sample)):
        for certificate in certificates:
            where = f"tick {certificate.header.tick} from node {e.certificates[certificate]['node']}"
            yield attempt(where, chain.verify, certificate, library)


def proved(e):
    """Every answer decodes, and its proofs lead to its certificate's roots."""
    yield from ((False, complaint) for complaint in e.invalid)
    yield from [(True, "")] * (e.answers - len(e.invalid))


def no_fork(e):
    """Each tick has one state hash, and they form one chain from the founding record."""
    headers = defaultdict(set, {0: {first_header(e.founding)}})
    for certificate in e.certificates:
        headers[certificate.header.tick].add(certificate.header)
    for tick, its in headers.items():
        yield len(its) == 1, f"tick {tick} has {len(its)} state hashes"
        for before in headers.get(tick - 1, ()):
            yield all(h.previous == before.state_hash() for h in its), f"tick {tick} does not follow from the one before"


def halts(e):
    """Without a quorum that remembers its votes, certification stops."""
    for began, ended in e.spans("halted"):
        ticks = [tick for tick, at in e.first_seen.items() if boundary(e.founding, tick) > began and at < ended]
        yield not ticks, f"ticks {ticks} fell due and were certified in the halt from {began:.3f}"


def never_early(e):
    """No tick is certified before it is due by a quorum's clocks, whatever the other clocks say."""
    for tick, at in e.first_seen.items():
        yield not tick or at >= e.due(tick), f"tick {tick} was seen at {at:.3f}, {e.due(tick) - at:.3f} s before it was due"


def in_order(e):
    """Each client gets every tick once, in order, across all its connections. A gap needs its leave, and is at least 16 ticks long."""
    for before, hello, update, event in e.steps:
        tick = update.certificate.header.tick
        yield tick == before + 1 or tick >= skips_at(before, hello), f"{event['client']} got tick {tick} after {before}"


def skips_at(after, hello):
    """The least newest tick at which a stream skips."""
    return max(after + 1, hello["skip_from"]) + SKIP_TICKS


def never_lost(e):
    """A killed node's own log has what it showed, and in the end every node has all of history, also if it was wiped."""
    for disk in e.events["disk"]:
        yield disk["code"] == 0, f"node {disk['node']} showed tick {disk['tick']}, but its log says: {disk['output']}"
    last = e.events["end"][0]["tick"] if e.events["end"] else max(e.first_seen)
    for node in e.starts.keys() - {event["node"] for event in e.events["left"]}:
        missing = [tick for tick in range(1, last + 1) if tick not in e.history[node]]
        yield not missing, f"node {node} did not give {len(missing)} ticks: {missing[:5]}"


def catches_up_first(e):
    """A node that comes back never answers as of a tick older than one that clients had seen before it started."""
    for claim in e.claims:
        seen = e.seen_before_start(claim.node, claim.asked)
        yield claim.tick >= seen, (f"node {claim.node} at {claim.at:.3f} gave tick {claim.tick} as its newest in {claim.how}, "
                                   f"but started after tick {seen} was seen")
    for action, event in e.pending:
        fate, tick = e.fate(action)
        yield not fate or tick > e.seen_before_start(event["node"], event["asked"]), (
            f"node {event['node']} at {event['at']:.3f} called an action pending that was {fate} in tick {tick}, before it started")
    for action_id, reason, event in e.refusals:
        if reason in ("too_early", "unauthorised") and (action := e.actions.get(action_id)):
            true_until = action.expiry - LIFE_TICKS if reason == "too_early" else min(e.uses[action.citizen, action.key].values(), default=inf)
            yield true_until > e.seen_before_start(event["node"], event["asked"]), (
                f"node {event['node']} at {event['at']:.3f} refused an action as {reason}, which ended with tick {true_until}, before it started")


def commands_behind(e, action, tick):
    """`hollowmere amend` signs these, so the record has the commands and not the bytes. Returns those that can have made the action."""
    def fits(vote):
        key = bytes.fromhex(e.founding["witnesses"][vote["node"]]["ed25519"])
        verb = pack("<BIQI", 0xff, vote["version"], vote["first_tick"], vote["cap"])
        build = b"\0" + action.verb[-8:].ljust(8) if vote["version"] else b""
        return (action.citizen, action.key, action.verb) == (FIRST_VOTER + vote["node"], key, verb + build) and vote["at"] < e.first_seen[tick]
    commands = [vote for vote in e.events["vote"] if fits(vote)] if action.citizen >= FIRST_VOTER else seat_commands_behind(e, action, tick)
    return commands if action.is_signed(world_id(e.founding)) else []


def is_pledge_to_an_upgrade(e, action):
    """By docs/reference/upgrades.md, each founder's witness signs these by itself, for the upgrades that its world was founded without."""
    seat, founders = action.citizen - FIRST_PLEDGER, e.founding["witnesses"]
    verbs = (b"\xffHMSHARE1" + pack("<BQII", 1, 0xc02ec6 + upgrade << 40, 0, 0) for upgrade in range(2, 256))
    return (seat in range(len(founders)) and action.key.hex() == founders[seat]["ed25519"] and action.verb in verbs
            and action.is_signed(world_id(e.founding)))


def cards(e):
    """By node."""
    return dict(enumerate(e.founding["witnesses"])) | {event["node"]: event["card"] for event in e.events["newcomer"]}


def seat_commands_behind(e, action, tick):
    """A nomination comes from `hollowmere nominate`, and an acceptance from running a newcomer. A nomination names an epoch, which `seats_by_the_rule` judges."""
    def fits(event, citizen, rest):
        key = bytes.fromhex(cards(e)[event["node"]]["ed25519"])
        return (action.citizen, action.key) == (citizen, key) and rest and event["at"] < e.first_seen[tick]

    def is_its_choice(choice):
        if not choice:
            return action.verb[9:] == WITHDRAW_ALL
        card = H("card", card_bytes(cards(e)[choice["newcomer"]]))
        return action.verb[9:] == pack("<xxH", choice["seat"]) + card + sized(choice["address"].encode()) + sized(choice["url"].encode())
    return ([event for event in e.events["nomination"] if fits(event, FIRST_NOMINATOR + event["seat"], is_its_choice(event["choice"]))]
            + [event for event in e.events["newcomer"] if fits(event, HANDOVER, action.verb[1:] == acceptance_of(event["card"]))])


WITHDRAW_ALL = b"\x02\x00"


def acceptance_of(card):
    return sized(card["name"].encode()) + bytes.fromhex(card["bls"] + card["possession"])


def seats_key(e, changes, citizen, tick):
    """The one key that may vote, nominate or accept under this id in this tick."""
    if citizen == HANDOVER:
        holders = [change.card for change in changes if change.first_tick - HANDOVER_TICKS <= tick < change.first_tick]
    else:
        seat = citizen - (FIRST_VOTER if citizen >= FIRST_VOTER else FIRST_NOMINATOR)
        holders = e.founding["witnesses"][seat:seat + 1] + [change.card for change in changes if change.seat == seat and change.first_tick <= tick]
    return bytes.fromhex(holders[-1]["ed25519"]) if holders else None


def at_most_once(e):
    """Only actions that were truly signed apply, by their citizen's key, within their life, and each number or operator's command once."""
    numbers, owners, votes, (changes, _) = set(), {}, Counter(), successions(e)
    for tick, (inputs, receipts) in sorted(e.ticks.items()):
        applied = {receipt.action for its in receipts.values() for receipt in its}
        for action in inputs:
            name, commands = f"action {action.id().hex()} in tick {tick}", commands_behind(e, action, tick) if action.citizen >= FIRST_NOMINATOR else []
            yield action in e.signed and not e.signed[action]["forged"] or commands or is_pledge_to_an_upgrade(e, action), f"nobody signed {name}"
            if action.id() in applied:
                yield tick in action.life() and action.number() not in numbers, f"{name} applied outside its life, or under a used number"
                owner = owners.setdefault(action.citizen, action.key) if action.citizen < FIRST_NOMINATOR else seats_key(e, changes, action.citizen, tick)
                yield owner == action.key, f"{name} applied under another's key"
                numbers.add(action.number())
                if commands and action.citizen != HANDOVER:  # A newcomer repeats its consent until it hears of its seat.
                    votes[action.citizen, action.verb] += 1
                    yield votes[action.citizen, action.verb] <= len(commands), f"{name} is a second vote from one command"


def one_fate(e):
    """Every action is applied or rejected, and every receipt and fate that a client got is the one in history."""
    for action, event in e.signed.items():
        yield event["forged"] or e.fate(action)[0], f"action {action.id().hex()} has no fate"
    for citizen, tick, receipts in e.receipts:
        if tick in e.ticks:
            yield receipts == e.ticks[tick][1].get(citizen, []), f"citizen {citizen} got other receipts than tick {tick} has"
    for action, *told in e.fates:
        if told[1] in e.ticks:
            yield tuple(told) == e.fate(action), f"action {action.id().hex()} was {told}, but by history {e.fate(action)}"


def effects_once(e):
    """The bag in every proved record is the sum of its citizen's receipts until then, and so is what a vault is said to hold."""
    bags, vaults, records = defaultdict(Counter), Counter(), defaultdict(list)
    for citizen, tick, record in e.records:
        records[tick].append((citizen, record))
    for tick in range(max(e.ticks, default=0) + 1):
        for citizen, receipts in e.ticks.get(tick, ([], {}))[1].items():
            for outcome in (receipt.outcome for receipt in receipts):
                bags[citizen].update(gained := game.gains(outcome))
                if outcome[0] in (9, 10):
                    _, good, _, holds = unpack("<xIBQQ", outcome)
                    vaults[citizen, good] -= gained[good]
                    yield holds == vaults[citizen, good], f"citizen {citizen} has {holds} in its vault in tick {tick}, but receipts for {vaults[citizen, good]}"
        for citizen, record in records[tick]:
            has, owed = game.bag(record), {good: amount for good, amount in bags[citizen].items() if amount}
            yield has == owed, f"citizen {citizen} has {has} in tick {tick}, but receipts for {owed}"


def deals(e):
    """Each tick and good that had any, with its (citizen, deal)."""
    for tick, (_, receipts) in sorted(e.ticks.items()):
        its = [(citizen, deal) for citizen, its in receipts.items() for receipt in its if (deal := game.Deal.read(receipt.outcome))]
        for good in sorted({deal.good for _, deal in its}):
            yield tick, good, [(citizen, deal) for citizen, deal in its if deal.good == good]


def one_price(e):
    """In a tick, all of a good changes hands at one price, the one that the rules give."""
    books = defaultdict(market.Book)
    for tick, good, its in deals(e):
        _, price, _ = books[good].run(its)
        for citizen, deal in its:
            if deal.tag == game.TRADED and (deal.filled or deal.coins):
                yield price and deal.coins == deal.filled * price, (
                    f"in tick {tick} citizen {citizen} traded {deal.filled} of good {good} for {deal.coins} coins, but the price was {price}")


def goods_are_conserved(e):
    """The market makes and loses nothing: buyers get what sellers give, waiting orders collect exactly their due, and every proved book agrees."""
    books, shown = defaultdict(market.Book), defaultdict(lambda: [(0, market.Book().shown())])
    for tick, good, its in deals(e):
        is_collected, _, is_matched = books[good].run(its)
        yield is_collected, f"in tick {tick} an order for good {good} collected other than its due"
        yield is_matched, f"in tick {tick} the orders for good {good} were not filled as they match"
        shown[good].append((tick, books[good].shown()))
    for good, tick, book in e.books:
        if tick in e.ticks:
            owed = next(it for since, it in reversed(shown[good]) if since <= tick)
            yield book == owed, f"in tick {tick} the book of good {good} is {book}, but by the receipts {owed}"


def seeded(e):
    """A tick has a seed exactly if it has actions, and the seed is the signature of that tick by a witness of its committee."""
    chain = signatures.Chain(e.founding)
    for handover in e.handovers:
        attempt("", chain.learn, handover)  # `certified` complains of a bad one
    for tick, (inputs, _) in e.ticks.items():
        yield bool(inputs) == bool(seed := e.seeds.get(tick)), f"tick {tick} has {len(inputs)} actions and {'a' if seed else 'no'} seed"
        if seed:
            yield attempt(f"tick {tick}", chain.verify_seed, tick, seed)


def pages_are_complete(e):
    """A page of a tick's actions has all that history has as applied in its range, and nothing else."""
    for tick, first, last, receipts, event in e.pages_of_actions:
        if tick in e.ticks:
            yield receipts == {citizen: its for citizen, its in e.ticks[tick][1].items() if first <= citizen <= last}, (
                f"node {event['node']} at {event['at']:.3f} gave other actions of citizens {first} to {last} than tick {tick} has")


def decided_in(e, action, reason):
    """The tick whose certificate makes the refusal true, if there is one."""
    return action.expiry if reason == "expired" else e.used_in(action)


def true_refusals(e):
    """A final refusal is true by history, of a tick that was due and is certified, so that its action can never apply afterwards."""
    for action_id, reason, event in e.refusals:
        if reason not in FINAL_REFUSALS:
            continue
        is_true, action = False, e.actions.get(action_id)
        if action and reason == "forged":
            is_true = e.signed[action]["forged"]
        elif action and reason in ("expired", "number_used") and (tick := decided_in(e, action, reason)) is not None:
            is_true = (not tick or tick in e.first_seen) and e.due(tick) <= event["at"]
        yield is_true, f"node {event['node']} at {event['at']:.3f} refused {action_id and action_id.hex()} as {reason}"


def recalls(e):
    """A client that skips is given the newest tick in full, and its recalls bring exactly the receipts that history has in the gap."""
    recalled = defaultdict(list)
    for citizen, recall, tick, receipts, event in e.recalled:
        where = f"node {event['node']} at {event['at']:.3f} recalled tick {tick} for {event['client']}"
        yield recall and recall["first"] <= tick <= min(recall["last"], recall["first"] + RECALL_TICKS - 1), f"{where}, which is out of the range"
        if recall:
            yield not e.receipts_in(citizen, recall["first"], tick - 1), f"{where}, and passed over receipts since {recall['first']}"
        recalled[citizen] += [(tick, receipt) for receipt in receipts]
    for before, hello, update, event in e.steps:
        if (tick := update.certificate.header.tick) > before + 1 and (citizen := hello["citizen"]) is not None:
            where = f"{event['client']}, which skipped from {before} to {tick} at node {event['node']},"
            yield update.record and update.surroundings, f"{where} got no record or no surroundings"
            learnt, held = [it for it in recalled[citizen] if before < it[0] < tick], e.receipts_in(citizen, before + 1, tick - 1)
            yield learnt == held, f"{where} learnt {len(learnt)} receipts of the gap, where history has {len(held)}"


def windows_are_true(e):
    """Every proved record marks exactly the numbers that have had a receipt, so that two records prove what a gap holds."""
    numbers, records = defaultdict(int), defaultdict(set)
    for citizen, tick, record in e.records:
        if record:
            records[tick].add((citizen, record))
    for tick, (_, receipts) in sorted(e.ticks.items()):
        for citizen, its in receipts.items():
            for receipt in its:
                if citizen < FIRST_NOMINATOR:
                    numbers[citizen, receipt.key] |= 1 << receipt.sequence
        for citizen, record in records[tick]:
            for key, window in game.Citizen.read(record).windows.items():
                yield window == game.window(numbers[citizen, key]), f"in tick {tick} the window of citizen {citizen} is not what its receipts make it"


def under_the_cap(e):
    """No certified tick holds more work than the cap: the founding record's, or an amendment's from two ticks after its first."""
    _, caps, _ = amendments(e)
    for tick, work in e.work.items():
        cap = max(caps[t] for t in range(max(tick - CAP_LAG_TICKS, 0), tick + 1))
        yield work <= cap, f"tick {tick} holds {work} units, and the cap is {cap}"


def floods(e):
    """Each flood's ticks, and the work that the flooders sent meanwhile."""
    for flood in e.events["flood"]:
        ticks = [tick for tick in e.work if flood["began"] < boundary(e.founding, tick) < flood["at"]]
        yield ticks, sum(action.work() for action, event in e.signed.items()
                         if flood["began"] < event["at"] < flood["at"] and event["client"].startswith("flooder"))


def works_when_overloaded(e):
    """Sent more than the cap, the world still certifies ticks that are over half full, and refuses the rest as `busy`."""
    _, caps, _ = amendments(e)
    for ticks, _ in floods(e):
        yield any(2 * e.work[tick] > caps[tick] for tick in ticks), f"none of the flood's ticks {ticks[:1]} to {ticks[-1:]} was half full"
        yield any(reason == "busy" for _, reason, _ in e.refusals), "nothing was refused as busy, so there was no overload"


def fair_door(e):
    """While a flood is the only fault, no witness tells a player with a network of its own that it is `busy`."""
    for span in e.events["only_a_flood"]:
        busy = {(action_id, event["node"]) for action_id, reason, event in e.refusals if reason == "busy" and span["began"] < event["at"] < span["at"]}
        for sent in e.events["sent"]:
            if span["began"] < sent["at"] < span["at"] and sent["node"] < len(e.founding["witnesses"]):
                yield (bytes.fromhex(sent["action"]), sent["node"]) not in busy, f"node {sent['node']} refused a player's {sent['action']} as busy"


def door_answers(e):
    """While a flood is the only fault, each action that a witness's door holds gets into a tick, or is refused within 1.3 s."""
    included, refused_at = {action.id() for inputs, _ in e.ticks.values() for action in inputs}, {}
    for action_id, _, event in e.refusals:
        refused_at.setdefault(action_id, event["at"])
    for span in e.events["only_a_flood"]:
        for action, sent in e.signed.items():
            if span["began"] < sent["at"] < span["at"] - 2 and sent["client"].startswith("flooder") and action.id() not in included:
                node, waited = e.hello_of[sent["client"]]["node"], refused_at.get(action.id(), inf) - sent["at"]
                if node < len(e.founding["witnesses"]):
                    yield waited <= HELD_S or waited < inf and waited - e.own_stall(sent["at"], sent["at"] + waited) <= HELD_S, (
                        f"node {node} left the action that was sent at {sent['at']:.3f} without an answer for {waited:.2f} s")


def joins_by_site(e):
    """One door lets in at most 256 joins from one address at once, sends the rest elsewhere, and still lets in another address."""
    for story in e.events["school"]:
        school, newcomer = ([action for action, event in e.signed.items() if event["client"] == story[who]] for who in ("school", "newcomer"))
        joined, ids = sum(e.fate(action)[0] == "applied" for action in school), {action.id() for action in school}
        yield 0 < joined <= JOINS_AT_ONCE, f"{joined} joined from one address"
        yield any(action_id in ids and reason == "join_elsewhere" for action_id, reason, _ in e.refusals), "none was sent elsewhere"
        yield e.fate(newcomer[0])[0] == "applied", "a newcomer from another address did not get in"


def typed(e):
    """Every offence gets the refusal or goodbye of the protocol, every error has its reason's form, and no stream ends without a goodbye."""
    for offence in e.events["offence"]:
        replies = [decode(read_reply, bytes.fromhex(frame)) for frame in offence["frames"]]
        last, owed = replies[-1] if replies else None, offence["owed"]
        if "action" in owed:
            is_kept = last == Refusal(owed["action"] and bytes.fromhex(owed["action"]), owed["reason"], owed["is_final"])
        else:
            is_kept = last == Goodbye(owed["reason"]) and offence["is_closed"]
        got = last if isinstance(last, (Refusal, Goodbye)) else "nothing"
        yield is_kept, f"node {offence['node']} at {offence['at']:.3f} answered {offence['what']} with {got}, and not with {owed['reason']}"
    turned_away = [oddity | oddity["error"] | {"owed": "busy"} for oddity in e.events["oddity"] if oddity["error"]]
    ended = [oddity for oddity in e.events["oddity"] if oddity["is_closed"]]
    for oddity in ended:
        last = [decode(read_reply, bytes.fromhex(frame)) for frame in oddity["frames"][-1:]]
        yield last and isinstance(last[0], Goodbye) and last[0].reason in oddity["may_say"], (
            f"node {oddity['node']} at {oddity['at']:.3f} hung up on {oddity['what']} without its goodbye")
    for _ in e.events["hogged"]:
        yield any(oddity["may_say"] == ["busy"] for oddity in ended + turned_away), "no stream of too many was refused"
    for event in e.events["offence_by_post"] + e.errors + turned_away:
        reason = event["answer"].get("error")
        form = event["status"], event["answer"].get("final"), type(event["answer"].get("message"))
        is_final = reason in FINAL_REFUSALS or reason == "unknown_parameter"  # the protocol is silent, but no node ever takes a query
        yield reason == event.get("owed", reason) and form == (HTTP_STATUS.get(reason), is_final, str), (
            f"node {event['node']} at {event['at']:.3f} answered {event.get('path') or event['owed']} with {event['status']} {event['answer']}")
    outages = e.outages()
    for hello, _, end in e.hellos():
        if end["by"] == "node" and not end["submitted"]:  # a client's own write may lose it the goodbye
            frames = e.connections.get((hello["client"], hello["asked"]))
            is_excused = any(began < end["at"] and hello["asked"] < ended for began, ended in outages[hello["node"]])
            yield is_excused or frames and isinstance(frames[-1][1], Goodbye), f"node {hello['node']} at {end['at']:.3f} hung up on {hello['client']}"


def recalls_in_time(e):
    """No node that goes on streaming leaves a recall without an answer for 10 s."""
    yield from ((True, "") for _ in e.recalled)
    yield from ((False, f"node {event['node']} did not answer {event['client']} from {event['began']:.3f}") for event in e.events["recall_given_up"])


def replays(e):
    """`hollowmere replay` reaches the state hash that clients saw, from running nodes and from the disks after all were killed."""
    hashes = {certificate.header.tick: certificate.header.state_hash().hex() for certificate in e.certificates}
    for replay in e.events["replay"]:
        yield replay["code"] == 0 and hashes[replay["tick"]] in replay["output"], f"from {replay['source']}: {replay['output']}"


def recovers(e):
    """After each fault every node gets ready again with no help, and none ends by itself."""
    yield from ((True, "") for _ in e.events["story"])
    yield from ((False, event["what"]) for event in e.events["stuck"])
    yield from ((False, f"node {event['node']} ended with {event['code']}") for event in e.events["crash"])


def on_time(e):
    """With a healthy quorum, each tick reaches a client within 2 s of its boundary."""
    for tick, delay in e.delays().items():
        yield 0 <= delay <= 2, f"tick {tick} came {delay:.3f} s after its boundary"


def in_allowance(e):
    """All are ready and on the clock 10 s after a fault's end, or 20 s if a disk was harmed."""
    harms = [event["at"] for event in e.events["fault"] if event["fault"] in ("wipe", "roll back", "damage")]
    for story in e.events["story"]:
        allowance = ALLOWANCE_AFTER_A_HARMED_DISK_S if any(story["began"] <= at <= story["mended"] for at in harms) else ALLOWANCE_S
        took = story["at"] - story["mended"]
        yield took <= allowance, f"after {story['name']} all were ready in {took:.1f} s"


def gets_through(e):
    """An honest action with a long life, sent again until it has a fate, does not expire."""
    for action, event in e.signed.items():
        if not event["forged"] and boundary(e.founding, action.expiry) - event["at"] > LONG_LIFE_S:
            yield e.fate(action)[0] != "expired", f"action {action.id().hex()}, signed at {event['at']:.3f}, expired"


def first_try(e):
    """After a fault, each node gets ready for players, and then gets an action applied that is sent once, unless the next fault comes first."""
    for knock in e.events["knock"]:
        action = e.actions.get(bytes.fromhex(knock["action"] or ""))
        fate = e.fate(action)[0] if action else "never sent, since the node was not ready"
        is_disturbed = (any(knock["began"] < fault["at"] < knock["at"] for fault in e.events["fault"])
                        or any(flood["began"] < knock["at"] and knock["began"] < flood["at"] for flood in e.events["flood"]))
        if fate == "applied" or not is_disturbed:
            yield fate == "applied", f"after {knock['after']}, the one action at node {knock['node']} was {fate}"


def never_back(e):
    """A node never gives an older tick as its newest than it had given before it was asked."""
    for node in e.starts:
        claims = [claim for claim in e.claims if claim.node == node]
        answered, newest = sorted(claims, key=lambda claim: -claim.at), None
        for claim in sorted(claims, key=lambda claim: claim.asked):
            while answered and answered[-1].at < claim.asked:
                earlier = answered.pop()
                if not newest or earlier.tick > newest.tick:
                    newest = earlier
            if newest:
                yield claim.tick >= newest.tick, (f"node {node} at {claim.at:.3f} gave tick {claim.tick} in {claim.how}, "
                                                  f"after {newest.tick} at {newest.at:.3f} in {newest.how}")


def final_is_certified(e):
    """Only the six final reasons are called final, and none rests on a tick that a halt has kept from being certified."""
    for reason, is_final, event in e.finalities:
        yield is_final == (reason in FINAL_REFUSALS), f"node {event['node']} at {event['at']:.3f} gave {reason} with final = {is_final}"
    halted = e.spans("halted")
    for action_id, reason, event in e.refusals:
        if reason in ("expired", "number_used") and (action := e.actions.get(action_id)) and (tick := decided_in(e, action, reason)):
            yield not any(began < boundary(e.founding, tick) and began < event["at"] < ended for began, ended in halted), (
                f"node {event['node']} at {event['at']:.3f}, in a halt, refused {action_id.hex()} as {reason} by tick {tick}")


def in_sight(e):
    """Surroundings are centred on the citizen or area that is followed, and come with every tick that is under six ticks old."""
    for citizen, tick, view, record, event in e.views:
        where = f"node {event['node']} at {event['at']:.3f} gave citizen {citizen} tick {tick}"
        if view is None:
            age = event["at"] - boundary(e.founding, tick)
            yield event["at"] >= boundary(e.founding, tick + 6), f"{where} without surroundings, {age:.2f} s after its boundary"
        else:
            yield record and view[0] == game.area_of(record), f"{where} with a centre where its record does not put it"
    for area, tick, centre, event in e.area_views:
        is_kept = centre == area if centre else event["at"] >= boundary(e.founding, tick + 6)
        yield is_kept, f"node {event['node']} at {event['at']:.3f} gave tick {tick} of area {area} with the centre {centre}"


def sees_itself(e):
    """The centre lists the citizen exactly as its record has it, unless by the rule it rests, or its speech has faded."""
    for citizen, tick, view, record, event in e.views:
        if view and record:
            listed = {key % 256: sight for key, sight in scene_entries(view[1]).items() if key // 256 == citizen}
            yield listed == game.Citizen.read(record).sights(citizen, tick), (
                f"node {event['node']} at {event['at']:.3f} gave citizen {citizen} tick {tick}, with its parts {sorted(listed)} not as in its record")
    for citizen, tick, record in e.records:
        if record:
            yield game.Citizen.read(record).is_by_the_rules(game.area_of(record)), f"in tick {tick} the area or sights of citizen {citizen} break the rules"


def greets(e):
    """A hello gets a Status and then the tick that it asked for, or the newest if it may skip. And a good client is sent away only as not ready or for want of history."""
    for (client, _), frames in e.connections.items():
        hello, replies = frames[0][0], [reply for _, reply, _ in frames if not isinstance(reply, Refusal)]
        where = f"node {hello['node']}, to the hello of {client} at {hello['at']:.3f},"
        ticks = [reply.certificate.header.tick for reply in replies if isinstance(reply, Update)]
        if ticks and not isinstance(replies[0], Status):
            yield False, f"{where} gave no Status"
        elif ticks:
            if hello["after"] is None or replies[0].newest >= skips_at(hello["after"], hello):
                is_kept = ticks[0] >= replies[0].newest
            else:
                is_kept = ticks[0] == hello["after"] + 1 or ticks[0] >= skips_at(hello["after"], hello)
            yield is_kept, f"{where} began at tick {ticks[0]}"
        for reply in replies:
            if isinstance(reply, Goodbye):
                yield reply.reason in ("not_ready", "no_history") and reply is replies[-1], f"{where} said {reply.reason}, or went on after it"
    outages = e.outages()
    for hello, answer, end in e.hellos():
        # A client that gave up is a matter of time, for `keeps_talking`. One whose own write failed may have lost the goodbye.
        if end["by"] == "node" and not end["submitted"]:
            is_excused = any(began < end["at"] and hello["asked"] < ended for began, ended in outages[hello["node"]])
            yield answer or is_excused, f"node {hello['node']} hung up on the hello of {hello['client']} at {hello['at']:.3f}"


def keeps_talking(e):
    """No hello waits and no stream is silent for 1.3 s, even in a halt, unless its node is paused."""
    pauses = defaultdict(list)
    for event in e.events["fault"]:
        if event["fault"] == "pause":
            pauses[event["node"]].append([event["at"], float("inf")])
        elif event["fault"] in ("resume", "kill") and (its := pauses[event["node"]]):
            its[-1][1] = min(its[-1][1], event["at"])
    closed = {(event["client"], event["asked"]): [event["at"]] for event in e.events["closed"]}
    waits = [(hello, "left a hello unanswered", hello["at"], (answer or end)["at"]) for hello, answer, end in e.hellos()]
    for connection, frames in e.connections.items():
        times = [event["at"] for _, _, event in frames] + closed.get(connection, [])
        waits += [(frames[0][0], "was silent", a, b) for a, b in zip(times, times[1:])]
    for hello, what, a, b in waits:
        if not any(began < b and a < ended for began, ended in pauses[hello["node"]]):
            our_own_stall = e.own_stall(a, b) if b - a > SILENCE_S else 0
            yield b - a - our_own_stall <= SILENCE_S, f"node {hello['node']} {what} for {b - a:.2f} s from {a:.3f}, to {hello['client']}"


def replaced_in_time(e):
    """When the leader is lost no tick takes over 0.8 s, or 1.1 s if those next in line are lost with it."""
    for loss, delay, due in e.after_a_lost_leader():
        limit = LEADER_LOST_S if len(loss["nodes"]) == 1 else HEIR_LOST_TOO_S
        yield delay - e.own_stall(due, due + delay) <= limit, f"after the {loss['how']} of {loss['nodes']} at {loss['at']:.3f}, a tick took {delay:.3f} s"


def twins_are_noticed(e):
    """Two processes on one key both say so within 10 s."""
    for event in e.events["twins_shown"]:
        yield event["at"] - event["began"] <= TWINS_SHOWN_S, f"the twins said so after {event['at'] - event['began']:.1f} s"


def amendments(e):
    """By the counted votes: each tick's record of the amendment, each tick's cap, and the effects that quorums had."""
    votes, pending, effects, founded = {}, None, set(), e.founding["tick_work"]
    version, cap, records, caps = e.founding["rules_version"], founded, {0: b""}, {0: founded}
    for tick in range(1, max(e.ticks, default=0) + 1):
        inputs, receipts = e.ticks.get(tick, ([], {}))
        if pending and pending[1] <= tick:
            (version, _, cap), pending = pending, None
        records[tick], caps[tick] = records[tick - 1], cap
        if not (counted := {receipt.action for citizen, its in receipts.items() if citizen >= FIRST_VOTER for receipt in its}):
            continue
        votes |= {action.citizen: (*unpack("<xIQI", action.verb[:17]), action.verb[17:]) for action in inputs if action.id() in counted}
        (new_version, first_tick, new_cap, _), count = Counter(votes.values()).most_common(1)[0]
        if count < e.founding["quorum"]:
            continue
        is_change = (new_version or new_cap) and (not new_version or new_version > version) and (not new_cap or founded // 4 <= new_cap <= 8 * founded)
        if is_change and first_tick > tick + e.founding["notice_ticks"]:
            pending = new_version or version, first_tick, new_cap or cap
            records[tick] = pack("<BIIQII", 0xff, version, *pending, cap)
            effects.add("adopted")
        elif (new_version, first_tick, new_cap) == (0, 0, 0) and pending:
            pending, records[tick] = None, pack("<BIIQII", 0xff, version, version, tick, cap, cap)
            effects.add("called off")
        elif is_change:
            effects.add("too late")
    return records, caps, effects


def notice_is_kept(e):
    """Every proved record of the amendment is what the counted votes make it: adopted by a quorum with notice, or called off by one."""
    records, caps, effects = amendments(e)
    for tick, record in e.amendments:
        if tick in records:
            yield record == records[tick], f"in tick {tick} the amendment is '{record.hex()}', but by the votes '{records[tick].hex()}'"
    if any(vote["version"] for vote in e.events["vote"]):
        yield len(effects) == 3, f"the story's quorums were only {sorted(effects)}"
    for cap in {vote["cap"] for vote in e.events["vote"]} - {0}:
        yield cap in caps.values(), f"the cap of {cap} that all voted for never came into force"


def queries_are_refused(e):
    """A request with a query gets 400 and `unknown_parameter`, and never an answer that ignores it."""
    for event in e.queries:
        yield (event["status"], event["answer"].get("error")) == (400, "unknown_parameter"), (
            f"node {event['node']} answered {event['path']} with {event['status']}")


def successions(e):
    """By docs/reference/succession.md, from the inputs alone: each change, and for each nomination or acceptance (tick, action, whether it counts)."""
    committee, sequences, motions, changes, verdicts, ready = list(e.founding["witnesses"]), {}, {}, [], [], None
    for tick, (inputs, _) in sorted(e.ticks.items()):
        if changes and changes[-1].first_tick == tick:
            committee[changes[-1].seat] = changes[-1].card
            sequences.pop(changes[-1].seat, None)
            motions = {(voter, seat): it for (voter, seat), it in motions.items() if changes[-1].seat not in (voter, seat)}
        epoch = sum(change.first_tick <= tick for change in changes)
        for action in (action for action in inputs if FIRST_NOMINATOR <= action.citizen <= HANDOVER):  # sorted, so acceptances come last
            if action.citizen < HANDOVER:
                voter, vote = action.citizen - FIRST_NOMINATOR, action.verb[9:]
                counts = (tick in action.life() and action.key.hex() == committee[voter]["ed25519"] and action.sequence > sequences.get(voter, -1)
                          and action.verb[:9] == pack("<BQ", 0xfe, epoch))
                if counts:
                    sequences[voter] = action.sequence
                    if vote == WITHDRAW_ALL:
                        motions = {key: it for key, it in motions.items() if key[0] != voter}
                    else:  # The stories only replace seats, one at a time.
                        motions[voter, unpack("<xxH", vote[:4])[0]] = vote[2:]
            else:
                card = next((card for card in cards(e).values() if card["ed25519"] == action.key.hex()), None)
                elected = [it for it, count in Counter(motions.values()).items() if count >= e.founding["quorum"] and card and it[2:34] == H("card", card_bytes(card))]
                counts = bool(elected) and tick in action.life()
                if counts and epoch == len(changes):
                    ready = elected[0][:2] + card_bytes(card) + pack("<I", e.founding["tick_work"]) + elected[0][34:]
            verdicts.append((tick, action, counts))
        if ready and (not changes or tick >= changes[-1].first_tick + 32):
            changes.append(decode(SeatChange.read, pack("<BQQ", 0xff, epoch + 1, tick + HANDOVER_TICKS) + ready))
            ready = None
    return changes, verdicts


def seats_by_the_rule(e):
    """A seat changes hands only by a quorum's standing nominations and the newcomer's acceptance, 200 ticks later, and exactly as nominated."""
    changes, verdicts = successions(e)
    for tick, action, counts in verdicts:
        has_receipt = any(receipt.action == action.id() for receipt in e.ticks[tick][1].get(action.citizen, []))
        yield has_receipt == counts, f"action {action.id().hex()} of {action.citizen} in tick {tick} " + ("did not count" if counts else "counted")
    for handover, event in e.handovers.items():
        yield handover.verify() in changes, f"node {event['node']} at {event['at']:.3f} gave a hand-over that history does not bear out"
    yield len(changes) == len(e.events["newcomer"]), f"{len(e.events['newcomer'])} newcomers were elected, and {len(changes)} got a seat"


def one_committee(e):
    """Each tick names the one epoch that history gives it. From the switch on the newcomer's key signs for the seat, and the retired key never."""
    changes, _ = successions(e)
    for certificate, event in e.certificates.items():
        tick, epoch = certificate.header.tick, certificate.header.epoch
        yield epoch == sum(change.first_tick <= tick for change in changes), f"node {event['node']} gave tick {tick} in epoch {epoch}"
    committee = list(e.founding["witnesses"])
    for change in changes:
        committee[change.seat] = change.card
        chain, its = signatures.Chain(e.founding), signatures.Committee(None, change.first_tick, list(committee))
        signed = [it for it in e.certificates if it.header.epoch == change.epoch and int.from_bytes(it.signers, "little") >> change.seat & 1]
        yield signed, f"the newcomer of epoch {change.epoch} signed nothing"
        for certificate in signed:
            yield attempt(f"tick {certificate.header.tick}", chain.verify_signers, certificate, its, signatures.by_arkworks)


def chain_is_served(e):
    """A node's list of hand-overs has the committee of every tick that it had given before it was asked, or that was seen before it started."""
    changes, _ = successions(e)
    for node in e.starts:
        claims = [claim for claim in e.claims if claim.node == node]
        given = [min((claim.at for claim in claims if claim.tick >= change.first_tick), default=inf) for change in changes]
        for listed, event in e.chains:
            if event["node"] == node:
                seen = e.seen_before_start(node, event["asked"])
                owed = sum(at < event["asked"] or change.first_tick <= seen for at, change in zip(given, changes))
                yield len(listed) >= owed, f"node {node} at {event['at']:.3f} listed {len(listed)} hand-overs, and owed {owed}"


def verify_finds_it(e):
    """After a switch, `hollowmere verify` finds the last tick shown on a killed node's disk, given its log and then its archive."""
    for disk in e.events["whole_disk"]:
        yield disk["code"] == 0, f"node {disk['node']} showed tick {disk['tick']}, but `verify` says: {disk['output']}"


UNTIMED = [certified, proved, no_fork, halts, in_order, never_lost, catches_up_first, at_most_once, one_fate, effects_once,
           true_refusals, replays, recovers, greets, never_early, final_is_certified, under_the_cap, recalls, windows_are_true, typed, sees_itself,
           seeded, one_price, goods_are_conserved, pages_are_complete, first_try]
TIMED = [on_time, in_allowance, gets_through, never_back, in_sight, keeps_talking, recalls_in_time, notice_is_kept]
ALL = UNTIMED + TIMED + [replaced_in_time, twins_are_noticed, queries_are_refused]
ALL_FLOODED = UNTIMED + TIMED + [works_when_overloaded, fair_door, door_answers, joins_by_site]
ALL_SEATS = UNTIMED + [check for check in TIMED if check != notice_is_kept] + [seats_by_the_rule, one_committee, chain_is_served, verify_finds_it]
UNTIMED_FLOODED = [check for check in UNTIMED if check not in (halts, recalls, one_price)] + [works_when_overloaded]  # too brief for a halt, a gap or a trade


def judge(promise, evidence):
    """Returns the number of cases, and the complaints."""
    cases = list(promise(evidence))
    return len(cases), [complaint for kept, complaint in cases if not kept] if cases else ["the record has no case of this"]
