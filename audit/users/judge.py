"""Judges a run's record against the certified history. Each check yields None for a case that held, and a sentence for one that did not."""

import json
import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import game
import protocol
from protocol import Action, Certificate, Reader
from signatures import Chain
from stage import named_in

STALE_S = 2  # an answer is stale only if a later tick was shown this long before the question was sent
PLEDGERS = range(2**24 - 1024, 2**24 - 768)
CHECKS = []


def check(promises):
    def add(function):
        function.promises = promises
        CHECKS.append(function)
        return function
    return add


def load(folder):
    events = []
    for path in (folder / "record").glob("*.jsonl"):
        for line in path.read_text().splitlines():
            with suppress(ValueError):  # the last line of a process that was killed
                events.append(json.loads(line))
    histories = {int(path.name[8:]): protocol.decode(lambda r: r.list(Reader.bytes), path.read_bytes()) for path in sorted((folder / "record").glob("history-*"))}
    return sorted(events, key=lambda event: event["at"]), histories


class Facts:
    def __init__(self, events, histories):
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.events, self.founding, self.began = events, self.of["founding"][0]["record"], self.of["founding"][0]["at"]
        self.end, self.count = (self.of["end"] or events)[-1]["at"], len(self.founding["witnesses"])
        self.originals = {event["node"]: event["of"] for event in self.of["twin"]}
        self.read_histories(histories)
        self.shown = [event for event in events if event.get("hash")]
        self.seen_at, self.seen_tick = [0], [0]
        for event in self.shown:
            if event["tick"] > self.seen_tick[-1]:
                self.seen_at.append(event["at"])
                self.seen_tick.append(event["tick"])
        self.lives = defaultdict(list)
        for event in events:
            if "life" in event and not event["user"].startswith("cli"):
                self.lives[event["life"]].append(event)
        self.harm = defaultdict(list)
        for event in self.of["user fault"]:
            self.harm[event["life"]].append(event)
        answers = {event["call"]: event for event in self.of["answer"]}
        self.commands = [command | {"sent": command["at"]} | answers.get(command["call"], {"code": None, "answer": None, "at": self.end}) for command in self.of["command"]]
        self.left_at = {card["name"]: after.first_tick for before, after in pairwise(self.chain.committees) for card in before.cards if card not in after.cards}
        self.read_faults()

    def read_histories(self, histories):
        chain, self.bad_history, self.hashes_by_node = Chain(self.founding), [], {}
        for handover in (it for event in self.of["handovers"] for it in event["chain"]):
            chain.learn(protocol.decode(protocol.Handover.read, bytes.fromhex(handover["proof"])))
        self.chain = chain
        self.hashes, self.receipts, self.applied, self.inputs = {0: protocol.first_header(self.founding).state_hash().hex()}, {}, defaultdict(list), {}
        for node, records in sorted(histories.items(), key=lambda it: -len(it[1])):
            self.hashes_by_node[node] = hashes = [self.hashes[0]]
            for record in records:
                reader = Reader(record)
                try:
                    header = (certificate := Certificate.read(reader)).header
                    chain.verify(certificate)
                    protocol.require((header.tick, header.previous.hex()) == (len(hashes), hashes[-1]), "it does not follow the tick before")
                    inputs, receipts, _ = protocol.verify_tick_body(header, record[reader.at:])
                except protocol.Invalid as error:
                    self.bad_history.append(f"node {node}'s record of tick {len(hashes)}: {error}")
                    break
                hashes.append(header.state_hash().hex())
                if header.tick not in self.hashes:
                    self.hashes[header.tick], self.receipts[header.tick], self.inputs[header.tick] = hashes[-1], receipts, inputs
                    by_id = {action.id(): action for action in inputs}
                    for receipt in (receipt for its in receipts.values() for receipt in its):
                        self.applied[receipt.action.hex()].append((header.tick, by_id[receipt.action], receipt.outcome))
        self.deeds, self.said = defaultdict(list), defaultdict(list)
        for tick, action, outcome in sorted(it for its in self.applied.values() for it in its):
            self.deeds[action.citizen].append((tick, action, outcome))
            if action.verb[:1] == b"\x83":
                self.said[action.verb[5:].decode()].append(tick)
        self.purses = {}

    def coins(self, citizen, tick):
        if citizen not in self.purses:
            self.purses[citizen] = purse = [(-1, None)]
            for when, _, outcome in self.deeds[citizen]:
                purse.append((when, (purse[-1][1] or 0) + game.gains(outcome)[game.COIN]))
        purse = self.purses[citizen]
        return purse[bisect_right(purse, tick, key=lambda it: it[0]) - 1][1]

    def vault(self, citizen: int, tick: int) -> int:
        """A bot's coins are all in its bag or in its vault."""
        return 0 if (coins := self.coins(citizen, tick)) is None else game.GIFT[game.COIN] - coins

    def last_of_leaver(self, node):
        """The newest tick that it named since it last lost history to a wipe or a restore, if it ends as `retired` and a hand-over has given its seat to another."""
        if f"w{node}" in self.left_at and [event["phase"] for event in self.readiness[node][-1:]] == ["retired"]:
            lost = max((event["at"] for event in self.of["fault"] if event.get("node") == node and {"log", "archive"} & {*event.get("folders", [])}), default=0)
            return max((event["tick"] for event in [*self.readiness[node], *self.shown] if event.get("node") == node and event["at"] > lost), default=None)

    def last_sure(self, node, at):
        """When it had last signed on the clock for 2 s in one life. Its log was then whole, and it was sure of that."""
        since, sure, starts = None, 0, [event["at"] for event in self.of["fault"] if event["fault"] == "start" and event["node"] == node]
        for before, poll in pairwise(it for it in self.readiness[node] if it["at"] < at):
            is_signing = all(it["phase"] == "signing" and it["tick"] >= self.due(it["at"]) - 2 for it in (before, poll))
            since = since or before["at"] if is_signing and poll["at"] - before["at"] < 1 and not any(before["at"] < it < poll["at"] for it in starts) else None
            sure = poll["asked"] if since and poll["at"] - since >= 2 else sure
        return sure

    def standing(self, look):
        """Of those who must sign the next tick, by the faults alone: who is absent, whose log may be old or lost, and who must be sure of its log.
        A write that fails may remove the mark, as a reboot does."""
        absent, lost, sure = {*look["seats"]} - self.during(look["looked"], look["looked"])[0][2], set(), set()
        for node in {*look["seats"]} - absent:
            since = self.last_sure(node, look["looked"])
            faults = [event for event in self.of["fault"] if event.get("node") == node and since < event["at"] < look["looked"]]
            if any(event["fault"] == "damage" or "log" in event.get("folders", []) for event in faults):
                lost.add(node)
            elif since and not any(event["fault"] in ("reboot", "fail writes") for event in faults):
                sure.add(node)
        return absent, lost, sure

    def read_faults(self):
        """`spells` are (from, until, the nodes that run, the links that are cut, whether all clocks, syncs and memories work)."""
        up, cuts, clocks, self.spells, since = set(), {}, {}, [], self.began
        for event in [*self.of["fault"], {"at": self.end + 1000, "fault": None}]:
            self.spells.append((since, since := event["at"], frozenset(up), {tuple(link) for links in cuts.values() for link in links}, not any(clocks.values())))
            match event["fault"]:
                case "start" | "resume" | "make room": up.add(event["node"])
                case "kill" | "stop" | "pause" | "fail writes": up.discard(event["node"])
                case "cut": cuts[event["cut"]] = event["links"]
                case "mend": del cuts[event["cut"]]
                case "fail syncs" | "mend syncs": clocks["syncs", event["node"]] = event["fault"] == "fail syncs"
                case "flip memory" | "mend memory": clocks["memory"] = event["fault"] == "flip memory"
                case "set clock": clocks[event["node"]] = event["error_s"]
        self.lossy = [(it["node"], it["at"], next((end["at"] for end in self.of["fault"] if end["fault"] == "mend packets" and end["node"] == it["node"] and end["at"] > it["at"]), self.end))
                      for it in self.of["fault"] if it["fault"] == "lose packets"]
        self.readiness = defaultdict(list)
        for event in self.of["ready"]:
            self.readiness[event["node"]].append(event)
        self.healthy = {tick for tick in range(1, self.due(self.end - 3)) if self.is_healthy(tick)}

    def during(self, start, end):
        first = bisect_right(self.spells, start, key=lambda it: it[1])
        return self.spells[first:bisect_right(self.spells, end, key=lambda it: it[0])]

    def is_healthy(self, tick):
        """A quorum that said `signing` 3 s before, and that ran and reached each other from 5 s before until 2 s after. One that loses 5% of its packets or more does not count."""
        at = self.boundary(tick)
        spells = self.during(at - 5, at + 2)
        if not spells or not all(spell[4] for spell in spells):
            return False
        shut, signers = set().union(*(spell[3] for spell in spells)), set()
        lossy = {node for node, start, end in self.lossy if start < at + 2 and end > at - 5}
        for node in self.members({*self.readiness} - lossy, tick):
            polls = self.readiness[node]
            last = polls[index - 1] if (index := bisect_right(polls, at - 3, key=lambda it: it["at"])) else None
            if all(node in spell[2] for spell in spells) and last and last["phase"] == "signing" and last["asked"] > at - 5 and last["tick"] >= self.due(last["asked"]) - 2:
                signers.add(node)
        return self.has_connected_quorum(signers, shut, tick)

    def has_connected_quorum(self, nodes: set[int], shut: set[tuple[int, int]], tick: int) -> bool:
        cut = next((link for link in shut if {*link} <= nodes), None)
        return self.is_quorum(nodes, tick) and (not cut or any(self.has_connected_quorum(nodes - {end}, shut, tick) for end in cut))

    def members(self, nodes: Iterable[int], tick: int) -> list[int]:
        """Those whose keys are in that tick's committee: no follower, no newcomer before its first tick, and no leaver after its last."""
        names = {card["name"] for card in self.chain.committees[self.chain.epoch_of(tick)].cards}
        return [node for node in nodes if f"w{self.originals.get(node, node)}" in names]

    def is_quorum(self, nodes, tick):
        """Of that tick's committee. Twins count once."""
        seats = len(self.chain.committees[self.chain.epoch_of(tick)].cards)
        return len({self.originals.get(node, node) for node in self.members(nodes, tick)}) >= seats - (seats - 1) // 3

    def is_struck(self, node, at):
        """In the last 2 s it did not run, or could not talk with a quorum."""
        return any(node not in up or not self.is_quorum([it for it in up if not {(node, it), (it, node)} & shut], self.newest_seen(at) + 1) for _, _, up, shut, _ in self.during(at - STALE_S, at))

    def boundary(self, tick):
        return protocol.boundary(self.founding, tick)

    def due(self, at):
        return int((at * 1000 - self.founding["founded_at_ms"]) // self.founding["tick_ms"])

    def newest_seen(self, at):
        return self.seen_tick[bisect_right(self.seen_at, at) - 1]

    def first_seen(self, tick):
        return self.seen_at[index] if (index := bisect_right(self.seen_tick, tick - 1)) < len(self.seen_at) else self.end

    def healthy_s(self, start, end, life=None):
        """Seconds of health in a span, after the user's last pause."""
        if harm := [event for event in self.harm[life] if event["at"] < end]:
            start = max(start, harm[-1]["at"]) if harm[-1]["fault"] == "resume" else end
        return sum(tick in self.healthy for tick in range(self.due(start) + 1, self.due(end))) * self.founding["tick_ms"] / 1000

    def was_killed(self, life):
        return any(event["fault"] == "kill" for event in self.harm[life])

    def true_fate(self, action):
        for tick in action.life():
            if tick in self.hashes and (fate := action.fate_in(tick, self.receipts.get(tick, {}).get(action.citizen, []))):
                return fate, tick
        return None, None

    def when(self, event):
        return f"{event.get('life') or event.get('user') or 'node ' + str(event.get('node'))} at {event['at'] - self.began:.1f} s"

    def cause(self, node, at):
        """Why a node may be behind."""
        recent = [event for event in self.of["fault"] if event["at"] < at and (event.get("node") == node or event["fault"] == "cut" and node in event["side"])]
        if any(node in link for spell in self.during(at - STALE_S - 1, at) for link in spell[3]):
            return "cut off"
        return "woken" if any(event["fault"] == "resume" and event["at"] > at - 15 for event in recent) or recent[-1]["fault"] == "pause" else "behind"


def signed(event):
    return protocol.decode(Action.read, bytes.fromhex(event["signed"]))


# The world

@check("P1 P3 P73 P83")
def history_is_certified(f):
    """Every node ends with all of history, each tick certified, up to the newest that anybody saw. A retired leaver ends with its own newest."""
    yield from f.bad_history
    for node, hashes in f.hashes_by_node.items():
        newest = f.last_of_leaver(node) or f.seen_tick[-1]
        yield None if len(hashes) > newest else f"node {node} gives {len(hashes) - 1} ticks, and tick {newest} was shown"


@check("P2 P4 P9 P12")
def nothing_shown_changes(f):
    """Every hash that a client or a probe was shown, and every node's history, is one chain."""
    for event in f.shown:
        yield None if f.hashes.get(event["tick"]) == event["hash"] else f"{f.when(event)} was shown tick {event['tick']} as {event['hash'][:12]}, and history has {str(f.hashes.get(event['tick']))[:12]}"
    for node, hashes in f.hashes_by_node.items():
        forks = [tick for tick, it in enumerate(hashes) if f.hashes[tick] != it]
        yield f"node {node} has another history from tick {forks[0]} on" if forks else None
    for command in f.commands:
        if (answer := command["answer"]) and "state_hash" in answer:
            yield None if f.hashes.get(answer["header"]["tick"]) == answer["state_hash"] else f"{f.when(command)} printed a tick that history lacks"


@check("P5")
def halts_without_a_quorum(f):
    """A tick that falls due while no quorum of its own committee can talk is not shown until enough of them, and of their links, have been back."""
    if any(event["fault"] == "set clock" for event in f.of["fault"]):
        return
    for tick in range(1, f.due(f.end) + 1):
        voters, shut, halt_ends = set(), None, None
        for _, end, up, cut, _ in f.during(f.boundary(tick) - 0.2, f.end):
            voters, shut, sides = voters | {*f.members(up, tick)}, cut if shut is None else shut & cut, []
            for node in voters:
                touching = [side for side in sides if any((node, it) not in shut or (it, node) not in shut for it in side)]
                sides = [side for side in sides if side not in touching] + [[node, *sum(touching, [])]]
            if any(f.is_quorum(side, tick) for side in sides):
                break
            halt_ends = min(end, f.end)
        if halt_ends:
            yield None if f.first_seen(tick) >= halt_ends else f"tick {tick} was certified without a quorum"


@check("P6 P13 P89")
def replays(f):
    """`hollowmere replay` ends at history's hash, and no node says that it diverged, unless the plot has changed some node's memory."""
    for event in f.of["replay"]:
        yield None if event["code"] == 0 and f.hashes.get(event["tick"], "?")[:12] in event["output"] else f"replay to {event['tick']}: {event['output'][-300:]}"
    twins = {*f.originals, *f.originals.values()}
    flipped_at = min((event["at"] for event in f.of["fault"] if event["fault"] == "flip memory"), default=f.end + 1000)
    yield from {f"node {event['node']} said {event['phase']}" for event in f.of["ready"]
                if event["phase"] in ("diverged", "split_vote") and event["at"] < flipped_at or event["phase"] == "stopped" or event["phase"] == "twin" and event["node"] not in twins}


@check("P11 P16")
def on_time(f):
    """With a healthy quorum, some client has each tick within 2 s of its boundary."""
    for tick in sorted(f.healthy):
        delay = f.first_seen(tick) - f.boundary(tick)
        yield None if delay <= 2 else f"tick {tick}, due at {f.boundary(tick) - f.began:.1f} s, took {delay:.2f} s"


@check("P26 P76 P77")
def recovers(f):
    """When the faults end, all get ready and on the clock. A wait that ends by the commands which `status` names is left to `no_operator_is_needed`."""
    yield from (None for _ in f.of["recovered"])
    for event in (it for it in f.of["stuck"] if not it.get("is_helped")):
        if not any(wait["after"] == event["after"] and 0 < wait["looked"] - event["at"] < 10 and ended_as_named(wait) for wait in f.of["wait"]):
            yield f"{event['took']:.0f} s after {event['after']}, at {event['at'] - f.began:.0f} s, the nodes were {event['phases']}"


def ended_as_named(wait):
    return wait["is_ended"] and all(it["is_named"] for it in wait["helps"])


def given(wait):
    return ", then ".join(f"`{it['step']}` at {it['nodes']}{'' if it['is_named'] else ', unnamed'}" for it in wait["helps"])


@check("P26 P76 P77")
def no_operator_is_needed(f):
    """A connected quorum is enough. The documents admit that it is not always, as the price of S2's guard, and the promise stands."""
    for wait in f.of["wait"]:
        if wait["helps"]:
            yield f"after {wait['after']}, at {wait['looked'] - f.began:.0f} s, the world waited with {wait['phases']}, and got {given(wait)}"


@check("P18 P26 P71 P76")
def help_is_predicted(f):
    """A vouch is needed only while at most a third are sure. A reopening only if no quorum has its logs."""
    for wait in f.of["wait"]:
        for it in wait["helps"]:
            absent, lost, sure = f.standing(it)
            lacks_logs = len(absent | lost) > (len(it["seats"]) - 1) // 3
            is_predicted = lacks_logs or it["step"] == "vouch" and 3 * len(sure) <= len(it["seats"])
            yield None if is_predicted else f"at {it['looked'] - f.began:.0f} s `{it['step']}` was needed at {it['nodes']}. Of {it['seats']}, {[*absent]} were absent, {[*lost]} had old or lost logs, and {[*sure]} had to be sure"


@check("P75")
def status_names_the_wait(f):
    """In such a wait, every witness's `status` names those who are `unsure` and those who `forgot`, and no others."""
    for look in (it for wait in f.of["wait"] for it in [wait, *wait["helps"][1:]]):
        for phase in ("unsure", "forgot"):
            waiting = {node for node, it in look["phases"] if it == phase and node in look["seats"]}
            for node, status in (it for it in look["statuses"] if it[0] in look["seats"]):
                named = named_in(status, phase) & {*look["seats"]}
                yield None if named == waiting else f"at {look['looked'] - f.began:.0f} s {[*waiting]} were `{phase}`, and node {node}'s `status` named {[*named]}"


@check("P26 P75")
def named_commands_end_the_wait(f):
    """It ends when those whom `status` names give the commands that it names, with true words."""
    for wait in f.of["wait"]:
        if wait["helps"] or any(phase in ("unsure", "forgot") for _, phase in wait["phases"]):
            yield None if ended_as_named(wait) else f"after {wait['after']}, at {wait['looked'] - f.began:.0f} s, the wait of {wait['phases']} {'needed' if wait['is_ended'] else 'outlasted'} {given(wait) or 'all that may be done'}"


@check("P70")
def no_node_ends(f):
    """No node ends by itself, or badly after SIGTERM."""
    yield from (None for event in f.of["fault"] if event["fault"] == "start")
    yield from (f"{f.when(event)} ended with {event['code']}: {event['words']}" for event in f.of["crash"])


# Actions

@check("P8")
def at_most_once(f):
    """No action, number or saying has two receipts, and no two calls are given one receipt. A seat's votes on sharing and its pledges are numbered apart."""
    numbers = Counter((*action.number(), action.citizen in PLEDGERS and action.verb[:10]) for deeds in f.deeds.values() for _, action, _ in deeds)
    yield from (None if count == 1 else f"citizen {number[0]} used number {number[2]} {count} times" for number, count in numbers.items())
    yield from (f"'{text}' was said in the ticks {ticks}" for text, ticks in f.said.items() if len(ticks) > 1 and "." in text)
    ids = [signed(event).id().hex() for event in f.of["fate"] if event["fate"] == "applied"]
    ids += [it["answer"]["action"] for it in f.commands if it["words"][0] == "act" and (it["answer"] or {}).get("fate") == "applied"]
    yield from (f"{count} calls were each told that they applied, and the one action {it[:12]} did" for it, count in Counter(ids).items() if count > 1)


@check("P7 P24 P40 P45 P47 P51")
def fates_are_true(f):
    """A library's fate is that of the verb which was given, and history's: applied in that tick with that outcome, or never."""
    calls = {event["call"]: event for event in f.of["call"]}
    for event in f.of["fate"] + [event for event in f.of["look"] if event["what"] == "fate"]:
        action, call = signed(event), calls.get(event.get("call"))
        places = f.applied.get(action.id().hex(), [])
        if call and (action.verb.hex(), action.citizen) != (call["verb"], call["citizen"]):
            yield f"{f.when(event)}: the fate of another verb"
        elif event["fate"] == "applied":
            is_true = [it[0] for it in places] == [event["tick"]] and event.get("outcome", places[0][2].hex()) == places[0][2].hex()
            yield None if is_true else f"{f.when(event)} was told that {action.id().hex()[:12]} applied in tick {event['tick']}, and history has {[it[0] for it in places]}"
        else:
            is_false = places or f.true_fate(action)[0] is None or f.said.get(event.get("call"))
            yield f"{f.when(event)} was told {event['fate']}, and history has {f.true_fate(action)}" if is_false else None


@check("P7 P51")
def one_name_for_a_fate(f):
    """A rejection has the name and the tick that protocol.md 6 gives it."""
    for event in f.of["fate"] + [event for event in f.of["look"] if event["what"] == "fate"]:
        if event["fate"] != "applied":
            truth = f.true_fate(signed(event))
            yield None if truth == (event["fate"], event["tick"]) else f"{f.when(event)} was told {event['fate']} in tick {event['tick']}, and history has {truth}"


@check("P7 P40 P45 P49")
def every_call_ends(f):
    """Each call of `act` ends in exactly one fate, unless its program was killed. Nothing is raised."""
    ends = Counter(event["call"] for event in f.of["fate"])
    for call in f.of["call"]:
        count = ends[call["call"]]
        yield None if count == 1 or count == 0 and f.was_killed(call["life"]) else f"{f.when(call)}: the call {call['call']} has {count} fates"
    yield from (f"{f.when(event)}: {event.get('error', 'closed')}" for event in f.of["exception"] + f.of["closed"])


@check("P40 P45 P54")
def nothing_hangs(f):
    """No call, entry or command goes on through more than 25 s of a healthy world, or 75 s if it asked for the longest life."""
    fates = {event["call"]: event for event in f.of["fate"]}
    spans = [(call, call["at"], fates.get(call["call"], {"at": f.end})["at"], 75 if call.get("life_ticks") else 25) for call in f.of["call"]]
    spans += [(it, it["sent"], it["at"], 75 if "replace-key" in it["words"] else 25) for it in f.commands]
    spans += [(events[0], events[0]["at"], next((it["at"] for it in events if it["kind"] in ("entered", "tick", "ended")), f.end), 25) for events in f.lives.values()]
    for event, start, end, limit in spans:
        if not f.was_killed(event["life"]):
            waited = f.healthy_s(start, end, event["life"]) if end - start > limit else 0
            yield None if waited <= limit else f"{f.when(event)}: {event.get('words') or event.get('call') or 'entering'} took {end - start:.0f} s, {waited:.0f} of them healthy"


@check("P7 P8 P32 P50")
def nothing_unasked(f):
    """History holds no more actions of a citizen than were reported as applied, and those of killed programs."""
    told = {signed(event).id().hex() for event in f.of["fate"]}
    ended = {event["call"] for event in f.of["fate"]}
    orphans = Counter((call["citizen"], call["verb"]) for call in f.of["call"] if call["call"] not in ended)
    for citizen in {call["citizen"] for call in f.of["call"]}:
        for tick, action, _ in f.deeds[citizen][1:]:
            if action.id().hex() not in told:
                orphans[citizen, action.verb.hex()] -= 1
            yield None if orphans[citizen, action.verb.hex()] >= 0 else f"citizen {citizen} has an action in tick {tick} that no call accounts for"
    joins = Counter(action.key for deeds in f.deeds.values() for _, action, outcome in deeds if action.verb[0] == 0xe0 and outcome[0] == 1 and action.verb[5:10] != b"flood")
    yield from (None if count == 1 else f"one key made {count} citizens" for count in joins.values())


@check("P49 P53")
def gets_through(f):
    """An action is not rejected if its user ran, and the world was healthy, from 3 s before its call until 12 s after."""
    calls = {event["call"]: event for event in f.of["call"]}
    ends = [(calls[event["call"]], calls[event["call"]]["at"], event["fate"]) for event in f.of["fate"]]
    ends += [(it, it["sent"], it["answer"]["fate"]) for it in f.commands if it["words"][0] == "act" and "fate" in (it["answer"] or {})]
    for call, at, fate in ends:
        if all(tick in f.healthy for tick in range(f.due(at) - 3, f.due(at) + 21)) and not any(at - 3 < it["at"] < at + 13 and it["user"] == call["user"] for it in f.of["user fault"]):
            yield None if fate == "applied" else f"{f.when(call)}: {call['call']}, sent into a healthy world, was {fate}"


# Streams

@check("P10 P41 P42 P46")
def ticks_in_order(f):
    """Each client's ticks rise by one, unless it has just been 16 behind. TypeScript announces the skip, and with `everyTick` makes none."""
    for life, events in f.lives.items():
        last, skipped, was_far_at = None, None, 0
        for event in events:
            if event["kind"] == "skipped":
                skipped = event["from"], event["through"]
            elif event["kind"] == "tick" or event["kind"] == "entered":
                if last is not None:
                    gap = event["tick"] - last - 1
                    was_far_at = event["at"] if f.newest_seen(event["at"]) - last >= 16 else was_far_at
                    is_skip = gap > 0 and was_far_at > event["at"] - 5 and "every" not in life and (not life.startswith("ts") or skipped == (last + 1, event["tick"] - 1))
                    yield None if gap == 0 or is_skip else f"{f.when(event)} was shown tick {event['tick']} after tick {last}"
                last = event["tick"]


@check("P9 P37 P43 P46 P48")
def own_record_is_true(f):
    """Each tick shows all the citizen's receipts and its true coins, and `recalled` has those of a gap."""
    for event in f.of["tick"] + f.of["recalled"]:
        if "citizen" in event:
            receipts = [receipt.action.hex() for receipt in f.receipts.get(event["tick"], {}).get(event["citizen"], [])]
            is_whole = event["receipts"] == receipts if "receipts" in event else event["outcomes"] == len(receipts)
            yield None if is_whole else f"{f.when(event)} was shown other receipts than tick {event['tick']} has"
    for life, events in f.lives.items():
        recalled = Counter(event["tick"] for event in events if event["kind"] == "recalled")
        citizen = next((event["citizen"] for event in events if event["kind"] == "entered"), None)
        for event in events:
            if event["kind"] == "skipped" and event["through"] - event["from"] < 256 and f.healthy_s(event["at"], events[-1]["at"]) > 20:
                for tick in sorted({tick for tick, _, _ in f.deeds[citizen] if event["from"] <= tick <= event["through"]}):
                    yield None if recalled[tick] == 1 else f"{f.when(event)} skipped tick {tick}, whose receipts were recalled {recalled[tick]} times"


def coins_shown(f, from_history):
    records = {}
    for event in f.events:
        if event["kind"] == "tick" and event.get("record"):
            records[event["life"]] = game.bag(bytes.fromhex(event["record"])).get(game.COIN, 0)
        coins = event.get("coins", records.get(event.get("life")) if event.get("has_record", "receipts" in event) else None)
        if event["kind"] in ("tick", "look") and coins is not None and event.get("history", False) == from_history:
            truth = f.coins(event["citizen"], event["tick"])
            yield None if coins == truth else f"{f.when(event)} had {coins} coins in its record of tick {event['tick']}, and history has {truth}"


@check("P48")
def coins_are_true_while_catching_up(f):
    """The coins in a tick's record are those of history at that tick, also where the witness took the tick from its history."""
    return coins_shown(f, True)


@check("P9 P48")
def own_coins_are_true(f):
    """So are those in any other tick, and in a lookup."""
    yield from coins_shown(f, False)
    for it in f.commands:
        if it["words"][:2] == ["look", "me"] and it["answer"] and it["answer"]["record"]:
            coins = it["answer"]["record"]["citizen"]["bag"].get("coin", 0)
            yield None if coins == f.coins(it["answer"]["id"], it["answer"]["tick"]) else f"{f.when(it)} printed false coins"


@check("P118")
def named_are_true(f):
    """A named citizen's bag and vault are history's at that tick. From 10 s after a name was given, only a tick from history lacks it."""
    for events in f.lives.values():
        since = {}
        for event in events:
            if event["kind"] == "naming":
                since = dict.fromkeys(event["citizens"], event["at"]) | since
            elif event["kind"] == "tick" and "bags" in event:
                for what, truth in (("bags", f.coins), ("vaults", f.vault)):
                    for citizen, coins in event[what]:
                        yield None if coins == truth(citizen, event["tick"]) else f"{f.when(event)} was shown {coins} coins among the {what} for citizen {citizen} in tick {event['tick']}, and history has {truth(citizen, event['tick'])}"
                    if not event["history"] and (absent := {it for it, at in since.items() if at < f.boundary(event["tick"]) - 10} - dict(event[what]).keys()):
                        yield f"{f.when(event)} was shown tick {event['tick']} without the {what} of {absent}"


@check("P54")
def clients_keep_up(f):
    """After 15 s of health, a running client is at most 8 s behind."""
    for life, events in f.lives.items():
        ticks = [event for event in events if event["kind"] in ("tick", "entered")]
        last = min([event["at"] for event in events if event["kind"] in ("done", "ended")] + [it["at"] for it in f.harm[life] if it["fault"] == "kill"] + [f.end])
        for before, after in pairwise([*ticks, {"at": last}]):
            is_behind = f.newest_seen(after["at"] - 8) > before["tick"] and f.healthy_s(after["at"] - 15.6, after["at"], life) >= 14.4
            yield f"{f.when(before)} stayed at tick {before['tick']} for {after['at'] - before['at']:.0f} s, until the world was at {f.newest_seen(after['at'])}" if is_behind else None


@check("P44")
def health_is_true(f):
    """A TypeScript client is not `live` after 10 s without a tick, and is after 10 s of ticks on time. Its own pauses are left out."""
    for life, events in f.lives.items():
        changes, ticks = [event for event in events if event.get("health")], [event for event in events if event["kind"] == "tick"]
        on_time_since = None
        for before, after in pairwise(ticks if changes else []):
            on_time_since = on_time_since or before["at"] if before["tick"] >= f.due(before["at"]) - 1 and after["at"] - before["at"] < 1.2 else None
            is_silent, is_flowing = after["at"] - before["at"] > 10, on_time_since and before["at"] - on_time_since > 10
            if is_flowing or is_silent and not any(before["at"] - 1 < it["at"] < after["at"] for it in f.harm[life]):
                health = changes[bisect_right(changes, before["at"] + 10 * is_silent, key=lambda it: it["at"]) - 1]["health"]
                yield None if (health == "live") != is_silent else f"{f.when(before)} said `{health}` after 10 s {'without a tick' if is_silent else 'of ticks on time'}"


@check("P40 P45 P49 P52")
def no_false_alarm(f):
    """No honest witness is called a liar, and no bot ends by an error other than that nobody could be reached."""
    yield from {f"{event['life']} found a lie: {event.get('url')} {event['lie']}" for event in f.of["lie"]}
    yield from (None for _ in f.of["entered"])
    for event in f.of["ended"]:
        is_excused = any(words in event["error"].lower() for words in ("no witness", "unreachable")) and f.healthy_s(f.lives[event["life"]][0]["at"] - 1.2, event["at"] + 1.2, event["life"]) < event["at"] - f.lives[event["life"]][0]["at"]
        yield None if is_excused else f"{f.when(event)} ended: {event['error'][:300]}"


# The command line

@check("P7 P24 P27 P28 P32")
def commands_tell_the_truth(f):
    """What `act` and `join` print is history's, and one that fails without a fate has not acted."""
    for it in f.commands:
        answer = it["answer"] or {}
        if it["words"][0] == "join" and it["code"] == 0:
            yield None if [tick for tick, _, _ in f.deeds[answer["citizen"]][:1]] == [answer["tick"]] else f"{f.when(it)} printed a join that history lacks"
        elif it["words"][0] == "act" and "fate" in answer:
            ticks = [place[0] for place in f.applied.get(answer["action"], [])]
            is_true = ticks == ([answer["tick"]] if answer["fate"] == "applied" else []) and (it["words"][1] != "say" or f.said.get(it["call"], []) == ticks)
            is_success = answer["fate"] == "applied" and "failed" not in str(answer["outcome"]) and answer["outcome"] != {"account": "too_many_keys"}
            yield None if is_true and (it["code"] == 0) == is_success or is_true and f.was_killed(it["life"]) else f"{f.when(it)} printed {answer} and exited with {it['code']}, and history has {ticks}"
        elif it["words"][:2] == ["act", "say"] and "--sign-only" not in it["words"] and not f.was_killed(it["life"]):
            yield f"{f.when(it)} gave no fate ({it.get('err')}), and the action applied in tick {f.said[it['call']]}" if f.said.get(it["call"]) else None


@check("P25 P28 P29 P30 P33")
def commands_succeed(f):
    """A command fails only by its action's fate, or because nobody could be reached while the world was not healthy."""
    for it in f.commands:
        if not f.was_killed(it["life"]) and it["code"] is not None:
            is_unreachable = any(words in it["err"].lower() for words in ("no witness", "error sending request", "is starting or catching up", "cannot show which tick is the newest")) and f.healthy_s(it["sent"] - 1.2, it["at"] + 1.2, it["life"]) < it["at"] - it["sent"]
            yield None if it["code"] == 0 or "fate" in (it["answer"] or {}) or is_unreachable else f"{f.when(it)}: {' '.join(it['words'])}: {it['err'][-250:]!r}"


# What is newest

@check("P10 P31 P51")
def lookups_never_go_back(f):
    """A lookup is not from more than 3 ticks before one that the same client has shown, nor from before its `since`."""
    for event in f.of["look"]:
        if event["what"] != "fate":
            slack = 0 if event["what"] == "me since" else 3
            if "tick" in event:
                yield None if event["tick"] >= event["seen"] - slack else f"{f.when(event)} had shown tick {event['seen']}, and `{event['what']}` then gave tick {event['tick']}"
            else:
                acted_at = game.Citizen.read(bytes.fromhex(event["record"])).acted_at if event["record"] else -1
                missed = [tick for tick, _, _ in f.deeds[event["citizen"]] if acted_at < tick <= event["seen"] - slack]
                yield f"{f.when(event)} had shown tick {event['seen']}, and `{event['what']}` then gave a record without its actions of the ticks {missed[0]} to {missed[-1]}" if missed else None


@check("P10 P31")
def commands_never_go_back(f):
    """No `look` is from before a receipt that `act` has printed for the same file, by more than 3 ticks."""
    confirmed = {}
    for it in f.commands:
        answer = it["answer"] or {}
        if it["words"][0] in ("act", "join") and answer.get("tick") and answer.get("fate", "applied") == "applied":
            confirmed[it["file"]] = max(answer["tick"], confirmed.get(it["file"], 0))
        elif it["words"][:2] in (["look", "me"], ["look", "tick"]) and answer:
            tick, least = answer.get("header", answer)["tick"], confirmed.get(it["file"], 0)
            yield None if tick >= least - 3 else f"{f.when(it)}: after a receipt in tick {least}, `{' '.join(it['words'])}` printed tick {tick}"


def stale_answers(f, cause):
    for event in f.of["probe"] + f.of["probe fate"]:
        if event["kind"] == "probe":
            newest = f.newest_seen(event["asked"] - STALE_S)
            complaint = (event["tick"] or 0) < newest and f"`{event['what']}` gave tick {event['tick']} {event.get('phase', '')}, though tick {f.newest_seen(event['asked'])} had been shown"
        else:
            complaint = event["fate"] == "pending" and f"`fate` said pending of an action that was confirmed in tick {event['true_tick']}"
        if complaint and f.cause(event["node"], event["at"]) == cause:
            yield f"{f.when(event)}: {complaint}"
        elif not complaint:
            yield None


@check("P19 P57 P60")
def woken_nodes_are_current(f):
    """A node that was paused gives nothing as newest that a later tick had replaced 2 s before the question."""
    return stale_answers(f, "woken")


@check("P20 P60 P83")
def cut_off_nodes_are_current(f):
    """Nor does one that is cut off."""
    return stale_answers(f, "cut off")


@check("P18 P57")
def other_nodes_are_current(f):
    """Nor does any other."""
    return stale_answers(f, "behind")


@check("P19 P20")
def struck_nodes_are_strictly_current(f):
    """A node that has just been paused or cut off gives nothing as newest that a later tick had replaced before the question, however shortly."""
    for event in f.of["probe"]:
        if (event["tick"] or 0) >= (newest := f.newest_seen(event["asked"])):
            yield None
        elif f.is_struck(event["node"], event["at"]):
            yield f"{f.when(event)}: `{event['what']}` gave tick {event['tick']}, and tick {newest} had been shown {event['asked'] - f.first_seen(newest):.3f} s before the question"


@check("P15 P23 P57")
def catches_up_first(f):
    """A node gives nothing as newest that a later tick had replaced before its start."""
    starts = {}
    for event in f.events:
        if event.get("fault") == "start":
            starts[event["node"]] = event["at"]
        elif event["kind"] == "probe" and event["asked"] > starts.get(event["node"], f.end):
            newest = f.newest_seen(starts[event["node"]])
            yield None if (event["tick"] or 0) >= newest else f"{f.when(event)}: `{event['what']}` gave tick {event['tick']}, and tick {newest} was shown before it started, {event['at'] - starts[event['node']]:.1f} s ago"


@check("P60")
def proved_fates_are_true(f):
    """A fate that a node gives over HTTP is history's."""
    for event in f.of["probe fate"]:
        if event["fate"] != "pending":
            yield None if (event["fate"], event["tick"]) == f.true_fate(signed(event)) else f"{f.when(event)} gave {event['fate']} in tick {event['tick']}, and history has {f.true_fate(signed(event))}"


@check("P66")
def under_the_cap(f):
    """No tick holds more work than the cap."""
    for tick, inputs in f.inputs.items():
        yield None if (work := sum(action.work() for action in inputs)) <= f.founding["tick_work"] else f"tick {tick} holds {work} units"


@check("P78")
def ready_means_current(f):
    """`/ready` is not 200 at a node that lacks a tick which was shown 5 s ago."""
    for event in f.of["ready"]:
        if event["ready"]:
            yield None if event["tick"] >= f.newest_seen(event["asked"] - 5) else f"{f.when(event)} was ready and `{event['phase']}` at tick {event['tick']}, though tick {f.newest_seen(event['asked'])} had been shown"


@check("")
def plot_expectations(f):
    """What the plot itself expected. Each expectation names its own promises."""
    yield from (None if event["held"] else f"{event['promises']}: {event['what']}" for event in f.of["expect"])


def verdicts(facts):
    return {it: list(it(facts)) for it in CHECKS if not any(it.__name__ in event["checks"] for event in facts.of["not judged"])}


def report(folder, copy=None):
    facts = Facts(*load(folder))
    faults = Counter(event["fault"] for event in facts.of["fault"]) + Counter("user " + event["fault"] for event in facts.of["user fault"])
    fates = Counter(event["fate"] for event in facts.of["fate"]) + Counter(it["answer"]["fate"] for it in facts.commands if it["words"][0] == "act" and "fate" in (it["answer"] or {}))
    pulses = [event["at"] for event in facts.of["pulse"]]
    busy_s = sum(b["at"] - a["at"] for a, b in pairwise(facts.of["pulse"][::8]) if "idle_s" in a and b["idle_s"] - a["idle_s"] < 0.05 * (b["at"] - a["at"]))
    lines = [f"# {folder.name}\n", *(f"- Plot `{it['plot']}`, seed {it['seed']}, program `{it['program']}`." for it in facts.of["plot"]),
             f"- {facts.count} witnesses and a follower, {facts.end - facts.began:.0f} s, {len(facts.hashes) - 1} ticks, {len(facts.healthy)} of them with a healthy quorum.",
             f"- Faults: {dict(faults)}.", f"- Fates: {dict(fates)}. {len(facts.commands)} commands, {len(facts.of['skipped'])} announced skips.",
             f"- The fullest tick held {max(sum(action.work() for action in inputs) for inputs in [[], *facts.inputs.values()])} of {facts.founding['tick_work']} units. "
             f"The slowest healthy tick took {max([facts.first_seen(tick) - facts.boundary(tick) for tick in facts.healthy] or [0]):.2f} s. Proxies told {len(facts.of['told a lie'])} lies.",
             f"- The runner itself stood still for {max(b - a for a, b in pairwise(pulses)):.2f} s at most, and its cores were all busy for {busy_s:.0f} s. The longest recovery took {max([it['took'] for it in facts.of['recovered']] or [0]):.1f} s."]
    lines += [f"- Round trips of {it['round_trip_ms']:.0f} ms. {it['udp_lost']} of {it['udp']} datagrams and {it['tcp_lost']} of {it['tcp']} TCP packets were lost. History has {len(facts.applied)} receipts."
              for it in facts.of["packets"]]
    if helps := Counter(it["step"] for wait in facts.of["wait"] for it in wait["helps"] for _ in it["nodes"]):
        lines.append(f"- Waits for operators: {sum(bool(wait['helps']) for wait in facts.of['wait'])}. Their commands: {dict(helps)}.")
    table, complaints, failed = ["| Check | Promises | Cases | Broken |\n| --- | --- | --- | --- |"], [], False
    counts = [(event["promises"], 1, not event["held"]) for event in facts.of["expect"]]
    for it, cases in verdicts(facts).items():
        broken = [case for case in cases if case]
        counts.append((it.promises, len(cases), len(broken)))
        table += [f"| `{it.__name__}` | {it.promises} | {len(cases)} | {len(broken)} |"] if broken else []
        complaints += [f"- **{it.__name__}**: {case}" for case in (broken if len(broken) <= 6 else broken[:3] + broken[len(broken) // 2:][:1] + broken[-2:])]
        failed |= bool(broken)
    tried, broken = ({name for it in counts if it[column] for name in it[0].split()} for column in (1, 2))
    for verdict, names in (("Broken", broken), ("Kept", tried - broken)):
        lines.append(f"- **{verdict}:** {' '.join(sorted(names, key=lambda it: int(it[1:]))) or 'none'}.")
    lines.append(f"- {sum(it[1] for it in counts)} cases in all. The other promises were not tried.")
    text = "\n".join([*lines, *(["", *table, "", *(" ".join(it.split())[:500] for it in complaints)] if failed else [])]) + "\n"
    text = re.sub(r"\x1b\[[\d;]*m", "", text).replace(str(folder.resolve()), "RUN").replace(f"{Path.cwd()}/", "")
    text = re.sub(r"\S*/registry/src/[^/]*/", "", text)
    for path in filter(None, (folder / "report.md", copy)):
        path.write_text(text)
    print(text)
    return failed
