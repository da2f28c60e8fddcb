"""One check for each promise. It yields (kept, what is wrong if not) for every case. A check with no case fails."""

from collections import Counter, defaultdict
from struct import pack, unpack

import game
import signatures
from protocol import FINAL_REFUSALS, FIRST_VOTER, Goodbye, Invalid, Refusal, Status, Update, boundary, first_header, scene_entries, world_id

PY_ECC_SAMPLE = 3
ALLOWANCE_S, ALLOWANCE_AFTER_A_HARMED_DISK_S = 10, 20  # without their share for the state's size, which is small here
LONG_LIFE_S = 40
LEADER_LOST_S, HEIR_LOST_TOO_S = 0.8, 1.1  # docs/witness-protocol.md, where a hop counts as at least 100 ms
TWINS_SHOWN_S = 10  # "within seconds"
SILENCE_S = 1.3  # after which a good client looks for another witness


def attempt(where, verify, *arguments):
    try:
        verify(*arguments)
        return True, ""
    except Invalid as error:
        return False, f"{where}: {error}"


def certified(e):
    """Every tick that a client is shown has a quorum's certificate."""
    yield attempt("the founding record", signatures.verify_founding, e.founding)
    sample = list(e.certificates)[::len(e.certificates) // PY_ECC_SAMPLE + 1]
    for library, certificates in ((signatures.by_arkworks, e.certificates), (signatures.by_py_ecc, sample)):
        for certificate in certificates:
            where = f"tick {certificate.header.tick} from node {e.certificates[certificate]['node']}"
            yield attempt(where, signatures.verify_certificate, e.founding, certificate, library)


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
    """Each client gets every tick once, in order, across all its connections."""
    for client, headers in e.streams.items():
        for a, b in zip(headers, headers[1:]):
            yield b.tick == a.tick + 1, f"{client} got tick {b.tick} after {a.tick}"


def never_lost(e):
    """A killed node's own log has what it showed, and in the end every node has all of history, also if it was wiped."""
    for disk in e.events["disk"]:
        yield disk["code"] == 0, f"node {disk['node']} showed tick {disk['tick']}, but its log says: {disk['output']}"
    last = e.events["end"][0]["tick"] if e.events["end"] else max(e.first_seen)
    for node in e.starts:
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


def is_an_operators_vote(e, action):
    """`hollowmere amend` signs these, so the record has the command and not the bytes."""
    for vote in e.events["vote"]:
        key = bytes.fromhex(e.founding["witnesses"][vote["node"]]["ed25519"])
        if (action.citizen, action.key, action.verb) == (FIRST_VOTER + vote["node"], key, pack("<BIQ4x", 0xff, vote["version"], vote["first_tick"])):
            return action.is_signed(world_id(e.founding))
    return False


def at_most_once(e):
    """Only actions that were truly signed apply, within their life, and each number once."""
    numbers = set()
    for tick, (inputs, receipts) in sorted(e.ticks.items()):
        applied = {receipt.action for its in receipts.values() for receipt in its}
        for action in inputs:
            name = f"action {action.id().hex()} in tick {tick}"
            yield action in e.signed and not e.signed[action]["forged"] or is_an_operators_vote(e, action), f"nobody signed {name}"
            if action.id() in applied:
                number = (action.citizen, action.key, action.sequence)
                yield tick in action.life() and number not in numbers, f"{name} applied outside its life, or under a used number"
                numbers.add(number)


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
    """The coins in every proved record are the sum of its citizen's receipts until then."""
    gains, coins = Counter(), {}
    for tick in range(max(e.ticks, default=0) + 1):
        for citizen, receipts in e.ticks.get(tick, ([], {}))[1].items():
            gains[citizen] += sum(game.coins_gained(receipt.outcome) for receipt in receipts)
        coins[tick] = gains.copy()
    for citizen, tick, record in e.records:
        if tick in coins:
            has, owed = game.coins_in_bag(record), coins[tick][citizen]
            yield has == owed, f"citizen {citizen} has {has} coins in tick {tick}, but receipts for {owed}"


def true_refusals(e):
    """A final refusal is true, and its action does not apply afterwards."""
    actions = {action.id(): action for action in e.signed}
    for action_id, reason, event in e.refusals:
        if reason not in FINAL_REFUSALS:
            continue
        is_true = False
        if action := actions.get(action_id):
            fate, tick = e.fate(action)
            is_true = {
                "forged": e.signed[action]["forged"],
                "expired": e.due(action.expiry) <= event["at"],
                "number_used": fate and e.due(tick) <= event["at"],
            }.get(reason)
        yield is_true, f"node {event['node']} at {event['at']:.3f} refused {action_id and action_id.hex()} as {reason}"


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
    actions, halted = {action.id(): action for action in e.signed}, e.spans("halted")
    for action_id, reason, event in e.refusals:
        if reason in ("expired", "number_used") and (action := actions.get(action_id)):
            tick = action.expiry if reason == "expired" else e.fate(action)[1] or action.expiry
            yield not any(began < boundary(e.founding, tick) and began < event["at"] < ended for began, ended in halted), (
                f"node {event['node']} at {event['at']:.3f}, in a halt, refused {action_id.hex()} as {reason} by tick {tick}")


def in_sight(e):
    """Surroundings are centred on the citizen or area that is followed, and come with every tick that is under six ticks old."""
    for citizen, tick, scene, event in e.views:
        where = f"node {event['node']} at {event['at']:.3f} gave citizen {citizen} tick {tick}"
        if scene is None:
            age = event["at"] - boundary(e.founding, tick)
            yield event["at"] >= boundary(e.founding, tick + 6), f"{where} without surroundings, {age:.2f} s after its boundary"
        else:
            yield citizen * 256 in scene_entries(scene), f"{where} with a centre that does not list it"
    for area, tick, centre, event in e.area_views:
        is_kept = centre == area if centre else event["at"] >= boundary(e.founding, tick + 6)
        yield is_kept, f"node {event['node']} at {event['at']:.3f} gave tick {tick} of area {area} with the centre {centre}"


def greets(e):
    """A hello gets a Status and then the tick that it asked for, and a good client is sent away only as not ready or for want of history."""
    for (client, _), frames in e.connections.items():
        hello, replies = frames[0][0], [reply for _, reply, _ in frames if not isinstance(reply, Refusal)]
        where = f"node {hello['node']}, to the hello of {client} at {hello['at']:.3f},"
        ticks = [reply.certificate.header.tick for reply in replies if isinstance(reply, Update)]
        if ticks and not isinstance(replies[0], Status):
            yield False, f"{where} gave no Status"
        elif ticks:
            yield ticks[0] >= replies[0].newest if hello["after"] is None else ticks[0] == hello["after"] + 1, f"{where} began at tick {ticks[0]}"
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


def notice_is_kept(e):
    """Every proved record of the amendment is what the counted votes make it: adopted by a quorum with notice, or called off by one."""
    votes, records, pending, old, effects = {}, {0: b""}, None, e.founding["rules_version"], set()
    cap = e.founding["tick_work"]
    for tick in range(1, max(e.ticks, default=0) + 1):
        inputs, receipts = e.ticks.get(tick, ([], {}))
        counted = {receipt.action for citizen, its in receipts.items() if citizen >= FIRST_VOTER for receipt in its}
        records[tick] = records[tick - 1]
        if not counted:
            continue
        votes |= {action.citizen: unpack("<xIQ4x", action.verb) for action in inputs if action.id() in counted}
        if pending and pending[1] <= tick:
            old, pending = pending[0], None
        (version, first_tick), count = Counter(votes.values()).most_common(1)[0]
        if count < e.founding["quorum"]:
            continue
        if version > old and first_tick > tick + e.founding["notice_ticks"]:
            pending, records[tick] = (version, first_tick), pack("<BIIQII", 0xff, old, version, first_tick, cap, cap)
            effects.add("adopted")
        elif (version, first_tick) == (0, 0) and pending:
            pending, records[tick] = None, pack("<BIIQII", 0xff, old, old, tick, cap, cap)
            effects.add("called off")
        elif version > old:
            effects.add("too late")
    for tick, record in e.amendments:
        if tick in records:
            yield record == records[tick], f"in tick {tick} the amendment is '{record.hex()}', but by the votes '{records[tick].hex()}'"
    if e.events["vote"]:
        yield len(effects) == 3, f"the story's quorums were only {sorted(effects)}"


def queries_are_refused(e):
    """A request with a query gets 400 and `unknown_parameter`, and never an answer that ignores it."""
    for event in e.queries:
        yield (event["status"], event["answer"].get("error")) == (400, "unknown_parameter"), (
            f"node {event['node']} answered {event['path']} with {event['status']}")


UNTIMED = [certified, proved, no_fork, halts, in_order, never_lost, catches_up_first, at_most_once, one_fate, effects_once,
           true_refusals, replays, recovers, greets, never_early]
ALL = UNTIMED + [on_time, in_allowance, gets_through, never_back, final_is_certified, in_sight, keeps_talking,
                 replaced_in_time, twins_are_noticed, notice_is_kept, queries_are_refused]


def judge(promise, evidence):
    """Returns the number of cases, and the complaints."""
    cases = list(promise(evidence))
    return len(cases), [complaint for kept, complaint in cases if not kept] if cases else ["the record has no case of this"]
