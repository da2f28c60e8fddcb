"""Proves that the checker can fail: it must refuse the bad cases of vectors/, and catch each way of doctoring a true record."""

import json
import multiprocessing
from copy import copy as shallow_copy
from functools import partial
from pathlib import Path
from struct import pack

from nacl.signing import SigningKey

import game
import promises
import protocol
import signatures
from evidence import Evidence
from protocol import Action, Certificate, EntityProof, FateProof, decode

VECTORS = Path(__file__).parent.parent / "vectors/protocol.json"


def vectors():
    cases = json.loads(VECTORS.read_text())
    founding = cases["founding"]["record"]
    yield "the world id", protocol.world_id(founding).hex() == cases["founding"]["world_id"]
    for case in cases["founding_records_to_refuse"]:
        yield case["name"], not promises.attempt("", signatures.verify_founding, case["record"])[0]
    for case in cases["certificates"]:
        certificate = decode(Certificate.read, bytes.fromhex(case["bytes"]))
        for library in (signatures.by_arkworks, signatures.by_py_ecc):
            is_valid, _ = promises.attempt("", signatures.Chain(founding).verify, certificate, library)
            yield f"{case['name']}, {library.__name__}", is_valid == case["valid"]
    yield from succession(founding, cases["succession"])
    yield from succession(founding, cases["resizing"])
    for case in cases["fates"]:
        try:
            fate, _ = decode(FateProof.read, bytes.fromhex(case["proof"])).verify(decode(Action.read, bytes.fromhex(case["action"])))
        except protocol.Invalid:
            fate = None
        yield case["name"], fate == case["fate"]
    header = Certificate.from_json(cases["lookups"]["certificate"]).header
    for number, case in enumerate(cases["lookups"]["entities"]):
        proof = decode(EntityProof.read, bytes.fromhex(case["proof"]))
        yield f"entity proof {number}", promises.attempt("", proof.verify, case["id"], header)[0] == case["valid"]
    for number, case in enumerate(cases["lookups"]["pages"]):
        proof = decode(protocol.PageProof.read, bytes.fromhex(case["proof"]))
        yield f"page proof {number}", promises.attempt("", proof.verify, case["id"], case["number"], header)[0] == case["valid"]
    paged = cases["pages_of_actions"]
    header = Certificate.from_json({"header": paged["header"], "signers": "", "signature": ""}).header
    for case in paged["pages"]:
        proof = decode(protocol.ActionsProof.read, bytes.fromhex(case["proof"]))
        yield f"a page of actions: {case['name']}", promises.attempt("", proof.verify, case["from"], case["through"], header)[0] == case["valid"]
    for case in cases["actions"]:
        yield f"the work of {case['name']}", decode(Action.read, bytes.fromhex(case["bytes"])).work() == case["work"]
    yield "a recall", protocol.recall(2, 9).hex() == cases["messages"]["recall: ticks 2 to 9"]
    stream = cases["stream"]
    first, citizen = stream["updates"][0], stream["citizen"]
    yield "a true stream", is_true_stream(founding, citizen, stream["updates"])
    for case in stream["lies_after_the_first_update"]:
        yield case["name"], not is_true_stream(founding, citizen, [first, case])
    for case in stream["lies_after_the_fifth_update"]:
        yield case["name"], not is_true_stream(founding, citizen, stream["updates"][:5] + [case])
    for case in stream["from_history_after_the_first_update"]:
        yield f"a tick from history at {case['at_ms']}", is_true_stream(founding, citizen, [first, case]) == case["valid"]


def succession(founding, cases):
    chain = signatures.Chain(founding)
    for case in cases["handovers"]:
        try:
            verdict = "new" if chain.learn(decode(protocol.Handover.read, bytes.fromhex(case["bytes"]))) else "known"
        except protocol.Invalid as error:
            verdict = "two_chains" if isinstance(error, signatures.TwoChains) else "invalid"
        expected = case["verdict"].replace("gap", "invalid"), case["committee_id"]
        yield f"the hand-over: {case['name']}", (verdict, chain.committees[-1].id.hex()) == expected
    for case in cases["certificates"]:
        yield case["name"], promises.attempt("", chain.verify, decode(Certificate.read, bytes.fromhex(case["bytes"])))[0] == case["valid"]
    yield "a hand-over in a stream", decode(protocol.read_reply, bytes.fromhex(cases["reply"])).verify().epoch == len(chain.committees) - 1


def is_true_stream(founding, citizen, updates):
    """Whether the checks that judge a real run find nothing wrong with these updates."""
    connection = {"client": "vectors", "node": 0, "asked": 0}
    record = [{"kind": "founding", "record": founding}, connection | {"kind": "hello", "citizen": citizen, "area": None, "skip_from": protocol.NEVER_SKIP}]
    record += [connection | {"kind": "frame", "frame": update["frame"], "at": update["at_ms"] / 1000} for update in updates]
    evidence = Evidence(record)
    checks = promises.proved, promises.in_order, promises.in_sight, promises.no_fork
    return (all(kept for check in checks for kept, _ in check(evidence))
            and all(promises.attempt("", signatures.Chain(founding).verify, it)[0] for it in evidence.certificates))


def find(record, kind, is_wanted=lambda event: True):
    return [event for event in record if event["kind"] == kind and is_wanted(event)]


def newest_ticks(record):
    return find(record, "http", lambda e: e["path"] == "/v1/ticks/newest" and e["status"] == 200 and e["answer"]["header"]["tick"])


def updates(record):
    return find(record, "frame", lambda e: e["client"] == "player 0" and e["frame"].startswith("01"))


# Each of these doctors a record in place.

def a_signature_of_another_tick(record):
    first, *_, last = newest_ticks(record)
    last["answer"]["signature"] = first["answer"]["signature"]


def too_few_signers(record):
    newest_ticks(record)[-1]["answer"]["signers"] = "03"


def a_second_state_hash(record):
    newest_ticks(record)[-1]["answer"]["header"]["entities"] = "ab" * 32


def a_changed_proof(record):
    update = updates(record)[-1]
    update["frame"] = update["frame"][:-64] + "ab" * 32


def a_skipped_tick(record):
    record.remove(updates(record)[5])


def a_repeated_tick(record):
    record.append(updates(record)[-1])


def a_tick_in_a_halt(record):
    halt = find(record, "expect", lambda e: e["state"] == "halted")[0]
    last = max(e["answer"]["header"]["tick"] for e in newest_ticks(record) if e["at"] < halt["at"])
    halt["at"] = protocol.boundary(find(record, "founding")[0]["record"], last) - 0.001


def an_old_tick_after_a_restart(record):
    first, *_, last = newest_ticks(record)
    last["answer"] = first["answer"]


def an_old_fate_called_pending(record):
    join = find(record, "signed")[0]
    record.append(newest_ticks(record)[-1] | {"path": "/v1/fate/" + join["action"], "answer": {"fate": "pending"}})


def lost_history(record):
    record.remove(find(record, "http", lambda e: e["path"] == "/v1/peer/history" and len(e["answer"]) > 1000)[0])


def a_shown_tick_not_on_disk(record):
    find(record, "disk")[0]["code"] = 1


def a_shown_tick_that_the_log_lacks(record):
    find(record, "control")[0]["kind"] = "disk"


def an_action_that_nobody_signed(record):
    record.remove(find(record, "signed")[0])


def an_action_without_a_fate(record):
    event = find(record, "signed")[0]
    action = decode(Action.read, bytes.fromhex(event["action"]))._replace(sequence=10**9, expiry=10**9)
    record.append(event | {"action": action.encode().hex()})


def a_true_action_refused_as_forged(record):
    action = decode(Action.read, bytes.fromhex(find(record, "signed")[0]["action"]))
    record.append(updates(record)[0] | {"frame": f"0201{action.id().hex()}0301"})


def a_replay_with_another_result(record):
    find(record, "replay")[0]["output"] = "ab" * 32


def a_crash(record):
    record.append({"kind": "crash", "at": 0, "node": 0, "code": 101})


def late_ticks(record):
    for event in record:
        event["at"] += 2.1


def no_status(record):
    record[:] = [event for event in record if not event.get("frame", "").startswith("00")]


def a_resumption_elsewhere(record):
    for hello in find(record, "hello", lambda e: e["after"]):
        hello["after"] -= 1


def a_goodbye_without_cause(record):
    record.append(updates(record)[-1] | {"frame": "0302"})


def silence_in_a_halt(record):
    record[:] = [event for event in record if not (event.get("frame", "").startswith("00") and event["at"] > event["asked"] + 0.3)]


def all_silent_together(record):
    """In the halts nothing is left but what the audit does itself."""
    marks, kept = find(record, "expect"), ("pulse", "fault", "closed")
    halts = [(mark["at"], after["at"]) for mark, after in zip(marks, marks[1:]) if mark["state"] == "halted"]
    record[:] = [e for e in record if e["kind"] in kept or not any(began < e["at"] < ended for began, ended in halts)]


def add_an_unanswered_hello(record, by, seconds):
    """Before the run began, so that no fault and no stall excuses it."""
    connection = {"client": "a stranger", "node": 0, "asked": 0}
    record.append(connection | {"kind": "hello", "at": 0, "citizen": None, "after": None, "area": None, "skip_from": protocol.NEVER_SKIP})
    record.extend({"kind": "pulse", "at": n / 50} for n in range(int(seconds * 50)))
    record.append(connection | {"kind": "closed", "at": seconds, "by": by, "submitted": False})
    return connection


def a_hello_hung_up_on(record):
    add_an_unanswered_hello(record, "node", 0.01)


def a_hello_never_answered(record):
    add_an_unanswered_hello(record, "client", 2.5)


def a_hello_that_gets_only_refusals(record):
    connection = add_an_unanswered_hello(record, "client", 2.5)
    record.extend(connection | {"kind": "frame", "at": n / 2, "frame": "02000a00"} for n in range(1, 5))


def an_area_without_surroundings(record):
    for hello in find(record, "hello", lambda e: e["client"] == "watcher 0"):
        hello["area"] = "0000"
    for event in find(record, "frame"):
        event["at"] = 0


def a_false_scene(record):
    event = newest_ticks(record)[-1]
    proof = b"\0" + protocol.sized(protocol.joined({0: b"a sight"})) + b"\0" + protocol.sized(bytes(3)) + protocol.listed([])
    record.append(event | {"path": "/v1/scenes/0/0", "answer": {"certificate": event["answer"], "proof": proof.hex()}})


def a_step_back(record):
    first, *_, last = newest_ticks(record)
    record.append(last | {"asked": last["at"] + 1, "at": last["at"] + 2, "answer": first["answer"]})


def a_slow_recovery(record):
    find(record, "story")[0]["at"] += 21


def busy_called_final(record):
    record.append(updates(record)[0] | {"frame": "02000a01"})


def early_ticks_by_a_minoritys_clocks(record):
    for event in record:
        event["at"] -= 2


def a_slow_change_of_leader(record):
    """The first halt, passed off as one."""
    record.append(find(record, "expect", lambda e: e["state"] == "halted")[0] | {"kind": "leader_lost", "how": "kill", "nodes": [0, 1]})


def twins_noticed_late(record):
    record.append({"kind": "twins_shown", "began": 0, "at": 11})


def a_query_ignored(record):
    record.append(newest_ticks(record)[-1] | {"path": "/v1/ticks/newest?tick=1"})


def recall_answers(record):
    """Those with receipts."""
    answers = find(record, "frame", lambda e: e["frame"].startswith("04"))
    return [event for event in answers if decode(protocol.read_reply, bytes.fromhex(event["frame"])).receipts.receipts]


def a_receipt_never_recalled(record):
    record.remove(recall_answers(record)[0])


def a_recall_answered_twice(record):
    answer = find(record, "frame", lambda e: e["frame"].startswith("04"))[0]
    record.insert(record.index(answer), answer)


def a_recall_that_passes_receipts_over(record):
    for recall in find(record, "recall"):
        recall["first"] = max(1, recall["last"] - 127)


def a_skip_without_leave(record):
    for hello in find(record, "hello"):
        hello["skip_from"] = protocol.NEVER_SKIP


def a_skip_withheld(record):
    for hello in find(record, "hello", lambda e: e["after"] and e["client"] == "player 0"):
        hello["skip_from"] = 0
        for status in find(record, "frame", lambda e: e["frame"].startswith("00") and (e["client"], e["asked"]) == ("player 0", hello["asked"])):
            status["frame"] = pack("<BQ", 0, hello["after"] + 17).hex()


def a_recall_left_open(record):
    record.append({"kind": "recall_given_up", "at": 10, "began": 0, "node": 0, "client": "player 0"})


def add_a_refusal(record, action, reason):
    """After everything else, so that every tick is due and the node has been started again."""
    frame = f"0201{action.id().hex()}{protocol.REFUSALS.index(reason):02x}{reason in protocol.FINAL_REFUSALS:02x}"
    record.append(updates(record)[-1] | {"frame": frame, "asked": record[-1]["at"], "at": record[-1]["at"]})


def first_action(record):
    return decode(Action.read, bytes.fromhex(find(record, "signed")[0]["action"]))


def add_an_action(record, **changes):
    action = first_action(record)._replace(**changes)
    record.append(find(record, "signed")[0] | {"action": action.encode().hex(), "at": record[-1]["at"]})
    return action


def an_unused_number_refused_as_used(record):
    """Of an action that has expired, and so has a fate."""
    add_a_refusal(record, add_an_action(record, sequence=10**9, expiry=1), "number_used")


def a_living_action_refused_as_expired(record):
    add_a_refusal(record, add_an_action(record, expiry=10**9), "expired")


def too_early_by_an_old_state(record):
    add_a_refusal(record, add_an_action(record, expiry=102), "too_early")


def unauthorised_by_an_old_state(record):
    add_a_refusal(record, first_action(record), "unauthorised")


def a_stream_ended_without_a_goodbye(record):
    connection = add_an_unanswered_hello(record, "node", 0.01)
    record.append(connection | {"kind": "frame", "at": 0.005, "frame": "00" * 9})


def another_goodbye(record):
    find(record, "offence", lambda e: e["what"] == "another version")[0]["frames"] = ["0302"]


def an_offence_without_an_answer(record):
    find(record, "offence", lambda e: e["what"] == "an action")[0]["frames"] = []


def an_error_with_another_status(record):
    find(record, "offence_by_post")[0]["status"] = 500


def an_error_without_a_reason(record):
    record.append(newest_ticks(record)[-1] | {"status": 503, "answer": {"not JSON": ""}})


def a_modest_player_refused(record):
    action, now = add_an_action(record, sequence=10**9), record[-1]["at"]
    record.append({"kind": "sent", "at": now, "node": 0, "action": action.id().hex()})
    record.append(updates(record)[-1] | {"at": now, "node": 0, "frame": f"0201{action.id().hex()}0a00"})
    record.append({"kind": "only_a_flood", "began": now - 1, "at": now + 1})


def held_and_never_answered(record):
    add_an_action(record, sequence=10**9)
    record[-1]["client"] = find(record, "hello", lambda e: e["client"].startswith("flooder") and e["node"] == 0)[0]["client"]
    record.append({"kind": "only_a_flood", "began": record[-1]["at"] - 0.001, "at": record[-1]["at"] + 3})


def displaced_without_a_goodbye(record):
    record.append({"kind": "oddity", "at": 0, "node": 0, "what": "a hog", "may_say": ["busy"], "frames": ["00" * 9], "is_closed": True, "error": None})


def a_site_without_a_limit(record):
    """A flooder, whose joins all got in, passed off as the school."""
    flooder = find(record, "signed", lambda e: e["client"].startswith("flooder"))[0]["client"]
    record.append({"kind": "school", "at": 0, "school": flooder, "newcomer": "player 0"})


# These doctor the facts, as a quorum that signs wrong results would.

def an_action_applied_twice(evidence):
    evidence.ticks[max(evidence.ticks)] = next(body for _, body in sorted(evidence.ticks.items()) if body[1])


def a_receipt_that_history_lacks(evidence):
    evidence.ticks[next(tick for _, tick, receipts in evidence.receipts if receipts)] = ([], {})


def an_effect_without_a_receipt(evidence):
    citizen, _, record = next(r for r in evidence.records if r[2] and game.bag(r[2]))
    evidence.records.append((citizen, 0, record))


def a_ready_door_that_loses_an_action(evidence):
    action = evidence.actions[bytes.fromhex(evidence.events["knock"][-1]["action"])]
    del evidence.ticks[evidence.fate(action)[1]][1][action.citizen]


def an_honest_action_dropped(evidence):
    evidence.ticks = {tick: ([], {}) for tick in range(max(evidence.ticks) + 200)}


def an_amendment_without_notice(evidence):
    first_tick = 1 + evidence.founding["notice_ticks"]
    votes = [Action(bytes(4), protocol.FIRST_VOTER + w, bytes(32), 1, 1, pack("<BIQI", 0xff, 2, first_tick, 0), b"") for w in range(4)]
    evidence.ticks[1] = (votes, {vote.citizen: [protocol.Receipt(vote.id(), vote.key, 1, b"\xff")] for vote in votes})
    evidence.amendments.append((1, pack("<BIIQII", 0xff, 1, 2, first_tick, *2 * [evidence.founding["tick_work"]])))


def a_tick_one_unit_over_the_cap(evidence):
    tick = max(evidence.ticks)
    evidence.ticks[tick] = ([Action(bytes(4), 0, bytes(32), 0, 0, b"\1", bytes(64))] * (evidence.founding["tick_work"] + 1), {})


def a_lowered_cap_ignored(evidence):
    evidence.founding["notice_ticks"], verb = 1, pack("<BIQI", 0xff, 0, 3, evidence.founding["tick_work"] // 4)
    votes = [Action(bytes(4), protocol.FIRST_VOTER + w, bytes(32), 1, 1, verb, b"") for w in range(4)]
    evidence.ticks[1] = (votes, {vote.citizen: [protocol.Receipt(vote.id(), vote.key, 1, b"\xff")] for vote in votes})


def empty_ticks_in_a_flood(evidence):
    evidence.ticks = {tick: ([], {}) for tick in evidence.ticks}


def a_number_marked_without_a_receipt(evidence):
    citizen, _, record = next(r for r in reversed(evidence.records) if r[2])
    evidence.records.append((citizen, 1, record))


def an_active_citizen_left_out(evidence):
    citizen, tick, (centre, _), record, event = next(view for view in evidence.views if view[2])
    evidence.views.append((citizen, tick, (centre, b""), record, event))


def a_resting_citizen_shown(evidence):
    citizen, tick, *rest = next(view for view in evidence.views if view[2])
    evidence.views.append((citizen, tick + 332, *rest))


def an_area_where_the_walk_does_not_end(evidence):
    citizen, tick, record = next(r for r in evidence.records if r[2])
    evidence.records.append((citizen, tick, bytes([record[0], record[1] ^ 1]) + record[2:]))


def an_action_under_anothers_key(evidence):
    action = next(action for action in evidence.signed if evidence.fate(action)[0] == "applied")._replace(key=bytes(32), expiry=max(evidence.ticks))
    evidence.signed[action] = {"forged": False}
    evidence.ticks[action.expiry] = ([action], {action.citizen: [protocol.Receipt(action.id(), action.key, action.sequence, b"\3")]})


def two_votes_from_one_command(evidence):
    key, tick = SigningKey(bytes(32)), max(evidence.ticks)
    evidence.founding["witnesses"][0]["ed25519"] = bytes(key.verify_key).hex()
    evidence.events["vote"].append({"at": 0, "node": 0, "version": 0, "first_tick": 0, "cap": 0})
    votes = [Action.sign(protocol.world_id(evidence.founding), protocol.FIRST_VOTER, key, n, tick, b"\xff" + bytes(16)) for n in (1, 2)]
    evidence.ticks[tick] = (votes, {protocol.FIRST_VOTER: [protocol.Receipt(vote.id(), vote.key, vote.sequence, b"\xff") for vote in votes]})


DOCTORED_RECORDS = {
    a_signature_of_another_tick: promises.certified, too_few_signers: promises.certified, a_second_state_hash: promises.no_fork,
    a_changed_proof: promises.proved, a_skipped_tick: promises.in_order, a_repeated_tick: promises.in_order,
    a_tick_in_a_halt: promises.halts, an_old_tick_after_a_restart: promises.catches_up_first,
    an_old_fate_called_pending: promises.catches_up_first, lost_history: promises.never_lost,
    a_shown_tick_not_on_disk: promises.never_lost, an_action_that_nobody_signed: promises.at_most_once,
    an_action_without_a_fate: promises.one_fate, a_true_action_refused_as_forged: promises.true_refusals,
    a_replay_with_another_result: promises.replays, a_crash: promises.recovers, late_ticks: promises.on_time,
    no_status: promises.greets, a_resumption_elsewhere: promises.greets, a_goodbye_without_cause: promises.greets,
    silence_in_a_halt: promises.keeps_talking, an_area_without_surroundings: promises.in_sight, a_false_scene: promises.proved,
    a_slow_recovery: promises.in_allowance, busy_called_final: promises.final_is_certified, a_step_back: promises.never_back,
    a_shown_tick_that_the_log_lacks: promises.never_lost, all_silent_together: promises.keeps_talking, a_hello_hung_up_on: promises.greets,
    a_hello_never_answered: promises.keeps_talking, a_hello_that_gets_only_refusals: promises.keeps_talking,
    early_ticks_by_a_minoritys_clocks: promises.never_early, a_slow_change_of_leader: promises.replaced_in_time,
    twins_noticed_late: promises.twins_are_noticed, a_query_ignored: promises.queries_are_refused,
    a_receipt_never_recalled: promises.recalls, a_recall_answered_twice: promises.recalls, a_recall_that_passes_receipts_over: promises.recalls,
    a_skip_without_leave: promises.in_order, a_skip_withheld: promises.greets, a_recall_left_open: promises.recalls_in_time,
    too_early_by_an_old_state: promises.catches_up_first, unauthorised_by_an_old_state: promises.catches_up_first,
}
DOCTORED_FACTS = {
    an_action_applied_twice: promises.at_most_once, a_receipt_that_history_lacks: promises.one_fate,
    an_effect_without_a_receipt: promises.effects_once, an_honest_action_dropped: promises.gets_through,
    an_amendment_without_notice: promises.notice_is_kept, a_ready_door_that_loses_an_action: promises.first_try,
}
FLOODED_RECORDS = {
    an_unused_number_refused_as_used: promises.true_refusals, a_living_action_refused_as_expired: promises.true_refusals,
    a_stream_ended_without_a_goodbye: promises.typed, another_goodbye: promises.typed, an_offence_without_an_answer: promises.typed,
    an_error_with_another_status: promises.typed, an_error_without_a_reason: promises.typed, a_modest_player_refused: promises.fair_door,
    a_site_without_a_limit: promises.joins_by_site, held_and_never_answered: promises.door_answers, displaced_without_a_goodbye: promises.typed,
}
FLOODED_FACTS = {
    a_tick_one_unit_over_the_cap: promises.under_the_cap, a_lowered_cap_ignored: promises.under_the_cap,
    empty_ticks_in_a_flood: promises.works_when_overloaded, a_number_marked_without_a_receipt: promises.windows_are_true,
    an_active_citizen_left_out: promises.sees_itself, a_resting_citizen_shown: promises.sees_itself,
    an_area_where_the_walk_does_not_end: promises.sees_itself,
    an_action_under_anothers_key: promises.at_most_once, two_votes_from_one_command: promises.at_most_once,
}


# Hand-overs take too long for the short run, so a full run doctors the facts of its own.

def a_seat_given_by_too_few(evidence):
    evidence.founding = evidence.founding | {"quorum": len(evidence.founding["witnesses"]) + 1}


def a_switch_a_tick_early(evidence):
    tick = next(tick for tick, (_, receipts) in sorted(evidence.ticks.items()) if protocol.HANDOVER in receipts)
    evidence.ticks = evidence.ticks | {tick: ([], {}), tick + 1: evidence.ticks[tick]}


def a_tick_of_the_old_committee_after_the_switch(evidence):
    certificate, event = next((it, event) for it, event in evidence.certificates.items() if it.header.epoch)
    evidence.certificates = evidence.certificates | {certificate._replace(header=certificate.header._replace(epoch=0)): event}


def a_seat_signed_for_by_another_key(evidence):
    seat = next(iter(evidence.handovers)).verify().seat
    (first, event), *_, (last, _) = ((it, event) for it, event in evidence.certificates.items() if it.header.epoch == 1 and it.signers[0] >> seat & 1)
    evidence.certificates = evidence.certificates | {first._replace(signature=last.signature): event}


def a_nomination_that_nobody_ordered(evidence):
    evidence.events = evidence.events | {"nomination": evidence.events["nomination"][1:]}


def a_nomination_by_a_retired_key(evidence):
    change = next(iter(evidence.handovers)).verify()
    key = bytes.fromhex(evidence.founding["witnesses"][change.seat]["ed25519"])
    action = Action(bytes(4), protocol.FIRST_NOMINATOR + change.seat, key, 2**63, change.first_tick, b"\xff" + bytes(50), bytes(64))
    evidence.signed = evidence.signed | {action: {"forged": False}}
    receipts = {action.citizen: [protocol.Receipt(action.id(), key, action.sequence, b"\xff")]}
    evidence.ticks = evidence.ticks | {change.first_tick: ([action], receipts)}


def seeds_by_the_founders_after_the_switch(evidence):
    evidence.handovers = {}


def a_handover_kept_back(evidence):
    evidence.chains = [([], event) for _, event in evidence.chains]


SEAT_FACTS = {
    a_seat_given_by_too_few: promises.seats_by_the_rule, a_switch_a_tick_early: promises.seats_by_the_rule,
    a_tick_of_the_old_committee_after_the_switch: promises.one_committee, a_seat_signed_for_by_another_key: promises.one_committee,
    a_nomination_that_nobody_ordered: promises.at_most_once, a_handover_kept_back: promises.chain_is_served,
    a_nomination_by_a_retired_key: promises.at_most_once, seeds_by_the_founders_after_the_switch: promises.seeded,
}


# Every run with traders doctors these facts of its own.

def a_seed_of_another_tick(evidence):
    first, *_, last = (tick for tick, seed in evidence.seeds.items() if seed)
    evidence.seeds = evidence.seeds | {last: evidence.seeds[first]}


def a_seed_of_another_seat(evidence):
    tick, seed = next((tick, seed) for tick, seed in evidence.seeds.items() if seed)
    evidence.seeds = evidence.seeds | {tick: seed._replace(leader=seed.leader ^ 1)}


def actions_without_a_seed(evidence):
    evidence.seeds = evidence.seeds | {next(tick for tick, seed in evidence.seeds.items() if seed): None}


def change_a_deal(evidence, tag, **more):
    """The first one that filled anything."""
    tick, citizen, deal = next((tick, *it) for tick, _, its in promises.deals(evidence) for it in its if it[1].tag == tag and it[1].filled)
    outcome = pack("<BBBIIQII", *deal._replace(**{field: getattr(deal, field) + by for field, by in more.items()}))
    inputs, receipts = evidence.ticks[tick]
    its = [receipt._replace(outcome=outcome) if game.Deal.read(receipt.outcome) == deal else receipt for receipt in receipts[citizen]]
    evidence.ticks = evidence.ticks | {tick: (inputs, receipts | {citizen: its})}


def a_second_price(evidence):
    change_a_deal(evidence, game.TRADED, coins=1)


def a_fill_that_nobody_gave(evidence):
    change_a_deal(evidence, game.TRADED, filled=1000)


def coins_collected_that_nobody_paid(evidence):
    change_a_deal(evidence, game.CANCELLED, coins=1000)


def a_book_that_lost_its_orders(evidence):
    evidence.books = [(good, tick, (last_price, [], [])) for good, tick, (last_price, _, _) in evidence.books]


def wood_without_a_receipt(evidence):
    tick, citizen = next((tick, citizen) for tick, (_, receipts) in sorted(evidence.ticks.items())
                         for citizen, its in receipts.items() if any(receipt.outcome[0] == 4 for receipt in its))
    inputs, receipts = evidence.ticks[tick]
    evidence.ticks = evidence.ticks | {tick: (inputs, receipts | {citizen: [it for it in receipts[citizen] if it.outcome[0] != 4]})}


def a_citizen_left_off_each_page(evidence):
    evidence.pages_of_actions = [(*page, dict(list(receipts.items())[1:]), event) for *page, receipts, event in evidence.pages_of_actions]


GAME_FACTS = {
    a_seed_of_another_tick: promises.seeded, a_seed_of_another_seat: promises.seeded, actions_without_a_seed: promises.seeded,
    a_second_price: promises.one_price, a_fill_that_nobody_gave: promises.goods_are_conserved,
    coins_collected_that_nobody_paid: promises.goods_are_conserved, a_book_that_lost_its_orders: promises.goods_are_conserved,
    wood_without_a_receipt: promises.effects_once, a_citizen_left_off_each_page: promises.pages_are_complete,
}


def doctored_facts(true, doctors):
    """Each replaces a part of a shallow copy, as the record is too long to read again."""
    for doctor, promise in doctors.items():
        doctor(evidence := shallow_copy(true))
        yield doctor.__name__, bool(set(promises.judge(promise, evidence)[1]) - set(promises.judge(promise, true)[1]))


def complaints_after(doctor, promise, text):
    record, is_of_facts = json.loads(text), doctor in DOCTORED_FACTS | FLOODED_FACTS
    if not is_of_facts:
        doctor(record)
    evidence = Evidence(record)
    if is_of_facts:
        doctor(evidence)
    return promises.judge(promise, evidence)[1]


def doctored(record, true, world):
    """A doctoring is caught if its promise has a complaint that the true record does not cause."""
    doctors = DOCTORED_RECORDS | DOCTORED_FACTS if world == "plain" else FLOODED_RECORDS | FLOODED_FACTS
    with multiprocessing.get_context("fork").Pool(2) as pool:  # forked, so that the proofs already verified stay cached
        found = pool.starmap(partial(complaints_after, text=json.dumps(record)), doctors.items())
        pool.close()
        pool.join()
    for (doctor, promise), complaints in zip(doctors.items(), found):
        yield doctor.__name__, bool(set(complaints) - set(promises.judge(promise, true)[1]))
