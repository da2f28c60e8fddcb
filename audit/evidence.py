"""Reads a record into facts, verifying every proof on the way. It knows nothing that the clients believed."""

from bisect import bisect_left, bisect_right
from collections import defaultdict, namedtuple
from functools import cached_property

import game
import protocol
from protocol import Action, Certificate, EntityProof, FateProof, Invalid, Reader, ReceiptsProof, decode, require

# A node's word, in answer to something asked at `asked`, that the world has got no further than `tick`.
Claim = namedtuple("Claim", "node asked at tick how")


class Evidence:
    def __init__(self, record):
        self.events = defaultdict(list)  # by kind
        for event in record:
            self.events[event["kind"]].append(event)
        self.founding = self.events["founding"][0]["record"]
        self.invalid = []  # answers that did not decode or verify
        self.answers = 0
        self.certificates = {}  # each with the event that first had it
        self.handovers = {}  # the same
        self.chains = []  # (the changes that /v1/handovers listed, event)
        self.epochs_told = defaultdict(int)  # by client and when it connected
        self.first_seen = {}  # by tick
        self.last_tick = {}  # by client
        self.receipts = []  # (citizen, tick, receipts)
        self.records = []  # (citizen, tick, record)
        self.fates = []  # (action, fate, tick)
        self.pending = []  # (action, event)
        self.refusals = []  # (action's id, reason, event)
        self.finalities = []  # (reason, whether it was called final, event)
        self.views = []  # (citizen, tick, the centre and its scene if there were surroundings, the last record, event), unless the id was proved vacant
        self.steps = []  # (the tick before, the hello, the update, event), for each update but a client's first
        self.recalled = []  # (citizen, the recall that was open, tick, receipts, event)
        self.errors = []  # every answer over HTTP that is one
        self.area_views = []  # (area, tick, the surroundings' centre if there were any, event)
        self.connections = defaultdict(list)  # by client and when it connected: (its hello, reply, event)
        self.amendments = []  # (tick, the record of the amendment's entity)
        self.books = []  # (good, tick, what its record shows)
        self.pages_of_actions = []  # (tick, the first and the last citizen, receipts by citizen, event)
        self.seeds = {}  # by tick
        self.queries = []  # the answers to requests with a query
        self.claims = []
        self.history = defaultdict(dict)  # by node and tick: (inputs, receipts by citizen)
        self.hello_of, self.recall_of, self.scenes_held, self.record_held = {}, {}, defaultdict(dict), {}
        self.signed = {decode(Action.read, bytes.fromhex(e["action"])): e for e in self.events["signed"]}

        for event in record:
            if event["kind"] == "hello":
                self.hello_of[event["client"]] = event
                self.recall_of.pop(event["client"], None)
            elif event["kind"] == "recall":
                self.recall_of[event["client"]] = event
            elif event["kind"] in ("frame", "http"):
                self.answers += 1
                try:
                    self.read_frame(event) if event["kind"] == "frame" else self.read_http(event)
                except (Invalid, KeyError) as error:
                    self.invalid.append(f"node {event['node']} at {event['at']:.3f}: {error}")

        self.ticks = {tick: body for ticks in self.history.values() for tick, body in ticks.items()}
        self.starts = defaultdict(list)
        for event in self.events["fault"]:
            if event["fault"] == "start" and event["node"] != len(self.founding["witnesses"]) + 1:  # no client talks to a twin
                seen = max((tick for tick, at in self.first_seen.items() if at < event["at"]), default=0)
                self.starts[event["node"]].append((event["at"], seen))

    def seen_before_start(self, node, asked):
        """The newest tick that any client had seen when the process that was asked began."""
        starts = self.starts[node]
        return starts[bisect_right(starts, asked, key=lambda start: start[0]) - 1][1]

    def saw(self, certificate, event):
        self.certificates.setdefault(certificate, event)
        self.first_seen.setdefault(certificate.header.tick, event["at"])
        return certificate.header

    def saw_handover(self, handover, event):
        self.saw(handover.certificate, event)
        self.handovers.setdefault(handover, event)
        return handover.verify()

    def claim(self, event, tick, how):
        self.claims.append(Claim(event["node"], event["asked"], event["at"], tick, how))

    def read_frame(self, event):
        reply = decode(protocol.read_reply, bytes.fromhex(event["frame"]))
        self.connections[event["client"], event["asked"]].append((self.hello_of[event["client"]], reply, event))
        connection = event["client"], event["asked"]
        if isinstance(reply, protocol.Update | protocol.Recalled):
            require(reply.certificate.header.epoch <= self.epochs_told[connection], "a tick came before its hand-over")
        match reply:
            case protocol.Handover() as handover:
                told, self.epochs_told[connection] = self.epochs_told[connection], self.saw_handover(handover, event).epoch
                require(self.epochs_told[connection] == told + 1, "a hand-over out of order")
            case protocol.Status(newest):
                self.claim(event, newest, "the stream's Status")
            case protocol.Refusal(action, reason, is_final):
                self.refusals.append((action, reason, event))
                self.finalities.append((reason, is_final, event))
            case protocol.Update() as update:
                self.read_update(update, event)
            case protocol.Recalled(certificate, proof):
                citizen, header = self.hello_of[event["client"]]["citizen"], self.saw(certificate, event)
                self.receipts.append((citizen, header.tick, proof.verify(citizen, header)))
                self.recalled.append((citizen, self.recall_of.pop(event["client"], None), header.tick, proof.receipts, event))

    def read_update(self, update, event):
        client, header = event["client"], self.saw(update.certificate, event)
        held, self.scenes_held[client] = self.scenes_held[client], {}
        before, self.last_tick[client] = self.last_tick.get(client), header.tick
        if before is not None:
            self.steps.append((before, self.hello_of[client], update, event))
            if header.tick > before + 1:  # a skip, which is verified as a first update is
                held = {}
                self.claim(event, header.tick, "a skip")
        if area := self.hello_of[client]["area"]:
            if update.surroundings:
                self.scenes_held[client] = update.surroundings.verify(held, self.founding["world"]["areas_per_side"], header)
            self.area_views.append((area, header.tick, update.surroundings and update.surroundings.centre.hex(), event))
        if (citizen := self.hello_of[client]["citizen"]) is None:
            return
        require(update.receipts, "an update without receipts")
        receipts = update.receipts.verify(citizen, header)
        self.receipts.append((citizen, header.tick, receipts))
        if update.record:
            self.records.append((citizen, header.tick, update.record.verify(citizen, header)))
            self.record_held[client] = update.record.record
        if update.surroundings:
            self.scenes_held[client] = update.surroundings.verify(held, self.founding["world"]["areas_per_side"], header, citizen)
            require(update.record or (held and not receipts), "an update without the record that is due")
            centre = update.surroundings.centre
            self.views.append((citizen, header.tick, (centre, self.scenes_held[client][protocol.area_index(*centre)]), self.record_held[client], event))
        elif not update.record or update.record.record:
            self.views.append((citizen, header.tick, None, None, event))

    def read_http(self, event):
        answer, path = event["answer"], event["path"].split("/")[2:]
        if event["status"] >= 400:
            self.errors.append(event)
        if "?" in event["path"]:
            return self.queries.append(event)
        if event["status"] >= 400:
            if path == ["actions"]:
                self.refusals.append((bytes.fromhex(event["action"]), answer["error"], event))
                self.finalities.append((answer["error"], answer["final"], event))
            return
        match path:
            case ["status"] if answer["ready"]:
                self.claim(event, answer["newest"], "/v1/status, with ready")
            case ["handovers"]:
                changes = [self.saw_handover(decode(protocol.Handover.read, bytes.fromhex(item["proof"])), event) for item in answer]
                for epoch, (item, change) in enumerate(zip(answer, changes), 1):
                    told = epoch, item["epoch"], item["first_tick"], item["seat"], item["name"], item["url"]
                    proved = change.epoch, change.epoch, change.first_tick, change.seat, change.card["name"], change.url.decode()
                    require(told == proved, "a hand-over that is out of order, or not its proof's")
                self.chains.append((changes, event))
            case ["ticks", which]:
                header = self.saw(Certificate.from_json(answer), event)
                require(answer["state_hash"] == header.state_hash().hex(), "a wrong state_hash")
                require(which in ("newest", str(header.tick)), "another tick than was asked for")
                if which == "newest":
                    self.claim(event, header.tick, "/v1/ticks/newest")
            case ["ticks", tick, "receipts", citizen]:
                header = self.saw(Certificate.from_json(answer["certificate"]), event)
                require(header.tick == int(tick), "another tick than was asked for")
                proof = decode(ReceiptsProof.read, bytes.fromhex(answer["proof"]))
                self.receipts.append((int(citizen), header.tick, proof.verify(int(citizen), header)))
            case ["ticks", tick, "actions", first, last]:
                header = self.saw(Certificate.from_json(answer["certificate"]), event)
                page = decode(protocol.ActionsProof.read, bytes.fromhex(answer["proof"]))
                require((header.tick, page.through, len(page.actions)) == (int(tick), answer["through"], len(answer["actions"])),
                        "a page of another tick, or not its proof's")
                self.pages_of_actions.append((header.tick, int(first), page.through, page.verify(int(first), int(last), header), event))
            case ["entities", citizen]:
                header = self.saw(Certificate.from_json(answer["certificate"]), event)
                proof = decode(EntityProof.read, bytes.fromhex(answer["proof"]))
                record = proof.verify(int(citizen), header)
                if int(citizen) == protocol.AMENDMENT:
                    self.amendments.append((header.tick, record))
                elif (good := int(citizen) - game.first_book(self.founding)) > 0:
                    self.books.append((good, header.tick, game.read_book(record)))
                else:
                    self.records.append((int(citizen), header.tick, record))
                self.claim(event, header.tick, "/v1/entities")
            case ["entities", entity, "pages", number]:
                header = self.saw(Certificate.from_json(answer["certificate"]), event)
                decode(protocol.PageProof.read, bytes.fromhex(answer["proof"])).verify(int(entity), int(number), header)
                self.claim(event, header.tick, "a page")
            case ["scenes", x, y]:
                header = self.saw(Certificate.from_json(answer["certificate"]), event)
                decode(protocol.SceneProof.read, bytes.fromhex(answer["proof"])).verify(int(x), int(y), header)
                self.claim(event, header.tick, "a scene")
            case ["fate", action]:
                self.read_fate(decode(Action.read, bytes.fromhex(action)), answer, event)
            case ["peer", "history"]:
                for encoded in decode(protocol.read_history_answer, bytes.fromhex(answer)):
                    r = Reader(encoded)
                    header = self.saw(Certificate.read(r), event)
                    inputs, receipts, self.seeds[header.tick] = protocol.verify_tick_body(header, encoded[r.at:])
                    self.history[event["node"]][header.tick] = inputs, receipts

    def read_fate(self, action, answer, event):
        if answer["fate"] == "pending":
            return self.pending.append((action, event))
        proof = decode(FateProof.read, bytes.fromhex(answer["proof"]))
        self.saw(proof.certificate, event)
        fate, tick = proof.verify(action)
        require(answer["fate"] == fate and answer["tick"] in (tick, None), "a fate that is not its proof's")
        self.fates.append((action, fate, tick))

    def fate(self, action):
        """By the certified history: the fate and its tick."""
        for tick in action.life():
            if tick in self.ticks and (fate := action.fate_in(tick, self.ticks[tick][1].get(action.citizen, []))):
                return fate, tick
        return None, None

    @cached_property
    def actions(self):
        return {action.id(): action for action in self.signed}

    def receipts_in(self, citizen, first, last):
        """By the certified history: (tick, receipt)."""
        return [(tick, receipt) for tick in range(first, last + 1) for receipt in self.ticks.get(tick, ([], {}))[1].get(citizen, [])]

    @cached_property
    def uses(self):
        """By citizen and key, and then by sequence number: the tick that first used it."""
        uses = defaultdict(dict)
        for tick, (_, receipts) in sorted(self.ticks.items()):
            for citizen, its in receipts.items():
                for receipt in its:
                    uses[citizen, receipt.key].setdefault(receipt.sequence, tick)
        return uses

    def used_in(self, action):
        """The first tick after which the key's window has the action's number as used: by a receipt for it, or for one far above it."""
        uses = self.uses[action.citizen, action.key]
        if action.sequence in uses:
            return uses[action.sequence]
        return min((tick for number, tick in uses.items() if number >= action.sequence + game.WINDOW), default=None)

    @cached_property
    def work(self):
        return {tick: sum(action.work() for action in inputs) for tick, (inputs, _) in self.ticks.items()}

    def due(self, tick):
        """The tick's boundary, or the earlier time at which a quorum's clocks, set ahead, had passed it."""
        due = protocol.boundary(self.founding, tick)
        return min([due, *(max(began, due - lead) for began, ended, lead in self.quorum_leads if due - lead <= ended)])

    @cached_property
    def quorum_leads(self):
        """(from, until, by how many seconds) a quorum's clocks were ahead."""
        errors, leads = [0] * len(self.founding["witnesses"]), []
        steps = [event for event in self.events["fault"] if event["fault"] == "set clock" and event["node"] < len(errors)]
        for step, ended in zip(steps, [*(step["at"] for step in steps[1:]), float("inf")]):
            errors[step["node"]] = step["error_s"]
            if (lead := sorted(errors)[-self.founding["quorum"]]) > 0:
                leads.append((step["at"], ended, lead))
        return leads

    def own_stall(self, began, ended):
        """The longest that the audit itself stood still in this time: a gap in its pulse too."""
        awake = self.moments[bisect_left(self.moments, began):bisect_left(self.moments, ended) + 1]
        return max((b - a for a, b in zip(awake, awake[1:])), default=0)

    @cached_property
    def moments(self):
        return sorted(event["at"] for events in self.events.values() for event in events)

    def after_a_lost_leader(self):
        """Each loss, and the longest from boundary to first client among the ticks that were open then or fell due within 2 s, with that boundary."""
        for loss in self.events["leader_lost"]:
            ticks = [(at, protocol.boundary(self.founding, tick)) for tick, at in self.first_seen.items() if at > loss["at"]]
            yield loss, *max(((at - due, due) for at, due in ticks if due < loss["at"] + 2), default=(float("inf"), loss["at"]))

    def spans(self, state):
        """When the stories told us to expect this state."""
        marks = self.events["expect"]
        end = (self.events["end"] or self.events["stuck"])[-1]
        return [(mark["at"], after["at"]) for mark, after in zip(marks, marks[1:] + [end]) if mark["state"] == state]

    def hellos(self):
        """Each hello that went out, its first reply that is no refusal, if any, and its connection's end."""
        ends = {(event["client"], event["asked"]): event for event in self.events["closed"]}
        for hello in self.events["hello"]:
            if end := ends.get(connection := (hello["client"], hello["asked"])):
                frames = self.connections.get(connection, [])
                yield hello, next((event for _, reply, event in frames if not isinstance(reply, protocol.Refusal)), None), end

    def outages(self):
        """By node: from a kill or a stop to its start, and from failing writes, after which it runs itself anew, until it is well."""
        outages = defaultdict(list)
        for event in self.events["fault"]:
            if event["fault"] in ("kill", "stop", "fail writes"):
                ends = [at for at, _ in self.starts[event["node"]]]
                if event["fault"] == "fail writes":
                    ends += [story["at"] for story in self.events["story"]]
                outages[event["node"]].append((event["at"], min((at for at in ends if at > event["at"]), default=float("inf"))))
        return outages

    def delays(self):
        """For ticks that fell due 2 s or more before a healthy quorum ended: seconds from the boundary to the first client."""
        delays = {}
        for tick in range(1, max(self.first_seen, default=0) + 1):
            due = protocol.boundary(self.founding, tick)
            if any(began <= due <= ended - 2 for began, ended in self.healthy_spans()):
                delays[tick] = self.first_seen.get(tick, float("inf")) - due
        return delays

    def healthy_spans(self):
        merged = []
        for began, ended in self.spans("healthy"):
            if merged and merged[-1][1] == began:
                began = merged.pop()[0]
            merged.append((began, ended))
        return merged
