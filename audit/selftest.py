"""Proves that the checker can fail: it must refuse the bad cases of vectors/, and catch each way of doctoring a true record."""

import json
from pathlib import Path
from struct import pack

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
            is_valid, _ = promises.attempt("", signatures.verify_certificate, founding, certificate, library)
            yield f"{case['name']}, {library.__name__}", is_valid == case["valid"]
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
    stream = cases["stream"]
    first, citizen = stream["updates"][0], stream["citizen"]
    yield "a true stream", is_true_stream(founding, citizen, stream["updates"])
    for case in stream["lies_after_the_first_update"]:
        yield case["name"], not is_true_stream(founding, citizen, [first, case])
    for case in stream["lies_after_the_fifth_update"]:
        yield case["name"], not is_true_stream(founding, citizen, stream["updates"][:5] + [case])
    for case in stream["from_history_after_the_first_update"]:
        yield f"a tick from history at {case['at_ms']}", is_true_stream(founding, citizen, [first, case]) == case["valid"]


def is_true_stream(founding, citizen, updates):
    """Whether the checks that judge a real run find nothing wrong with these updates."""
    connection = {"client": "vectors", "node": 0, "asked": 0}
    record = [{"kind": "founding", "record": founding}, connection | {"kind": "hello", "citizen": citizen, "area": None}]
    record += [connection | {"kind": "frame", "frame": update["frame"], "at": update["at_ms"] / 1000} for update in updates]
    evidence = Evidence(record)
    checks = promises.proved, promises.in_order, promises.in_sight, promises.no_fork
    return (all(kept for check in checks for kept, _ in check(evidence))
            and all(promises.attempt("", signatures.verify_certificate, founding, it)[0] for it in evidence.certificates))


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
    record.append(connection | {"kind": "hello", "at": 0, "citizen": None, "after": None, "area": None})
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


# These doctor the facts, as a quorum that signs wrong results would.

def an_action_applied_twice(evidence):
    evidence.ticks[max(evidence.ticks)] = next(body for _, body in sorted(evidence.ticks.items()) if body[1])


def a_receipt_that_history_lacks(evidence):
    evidence.ticks[next(tick for _, tick, receipts in evidence.receipts if receipts)] = ([], {})


def an_effect_without_a_receipt(evidence):
    citizen, _, record = next(r for r in evidence.records if r[2] and promises.game.coins_in_bag(r[2]))
    evidence.records.append((citizen, 0, record))


def an_honest_action_dropped(evidence):
    evidence.ticks = {tick: ([], {}) for tick in range(max(evidence.ticks) + 200)}


def an_amendment_without_notice(evidence):
    first_tick = 1 + evidence.founding["notice_ticks"]
    votes = [Action(bytes(4), protocol.FIRST_VOTER + w, bytes(32), 1, 1, pack("<BIQ4x", 0xff, 2, first_tick), b"") for w in range(4)]
    evidence.ticks[1] = (votes, {vote.citizen: [protocol.Receipt(vote.id(), vote.key, 1, b"\xff")] for vote in votes})
    evidence.amendments.append((1, pack("<BIIQII", 0xff, 1, 2, first_tick, *2 * [evidence.founding["tick_work"]])))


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
}
DOCTORED_FACTS = {
    an_action_applied_twice: promises.at_most_once, a_receipt_that_history_lacks: promises.one_fate,
    an_effect_without_a_receipt: promises.effects_once, an_honest_action_dropped: promises.gets_through,
    an_amendment_without_notice: promises.notice_is_kept,
}


def doctored(record):
    """A doctoring is caught if its promise has a complaint that the true record does not cause."""
    text, true = json.dumps(record), Evidence(record)
    for doctor, promise in (DOCTORED_RECORDS | DOCTORED_FACTS).items():
        copy = json.loads(text)
        if doctor in DOCTORED_RECORDS:
            doctor(copy)
        evidence = Evidence(copy)
        if doctor in DOCTORED_FACTS:
            doctor(evidence)
        yield doctor.__name__, bool(set(promises.judge(promise, evidence)[1]) - set(promises.judge(promise, true)[1]))
