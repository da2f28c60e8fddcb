"""The vectors are all that this client shares with the Rust and the TypeScript."""

import json
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from hollowmere import layouts
from hollowmere.actions import Key, is_valid, verify_fate
from hollowmere.borsh import Lie, decode, from_json
from hollowmere.founding import Founding, TwoChains, UnknownEpoch
from hollowmere.layouts import Action, Area, Certificate, FollowCitizen, Handover, Size, Update
from hollowmere.lean import expand
from hollowmere.packed import Unpacker
from hollowmere.present import PresentProof, verify_present
from hollowmere.proofs import verify_entity, verify_page
from hollowmere.scenes import Meter, Scene, apply, verify_scene
from hollowmere.verifier import Tick, Verifier

VECTORS = json.loads((Path(__file__).parents[2] / "vectors/protocol.json").read_text())
STREAM = VECTORS["stream"]
raw = bytes.fromhex


def each(cases: list[Any]) -> pytest.MarkDecorator:
    assert cases
    return pytest.mark.parametrize("case", cases, ids=lambda case: case.get("name"))


def passes(verify: Callable[[], object]) -> bool:
    """Only a `Lie` counts as a refusal. Any other error fails the test."""
    try:
        verify()
    except Lie:
        return False
    return True


@pytest.fixture
def founding() -> Founding:
    return Founding(VECTORS["founding"]["record"])


def feed(verifier: Verifier, case: Any) -> Tick:
    return verifier.verify(Update.decode(raw(case["frame"])), case["at_ms"], case["at_ms"])


def after(founding: Founding, count: int) -> Verifier:
    verifier = Verifier(founding, FollowCitizen(STREAM["citizen"]))
    for update in STREAM["updates"][:count]:
        feed(verifier, update)
    return verifier


def test_the_founding_record_has_the_same_bytes_and_is_refused_under_another_id(founding: Founding) -> None:
    assert founding.record.encode().hex() == VECTORS["founding"]["bytes"]
    assert founding.id.hex() == VECTORS["founding"]["world_id"]
    assert not passes(lambda: Founding(VECTORS["founding"]["record"], bytes(32)))


@each([*VECTORS["founding_records_to_refuse"], {"record": None}, {"record": {"name": "nothing else"}}])
def test_a_founding_record_is_refused(case: Any) -> None:
    assert not passes(lambda: Founding(case["record"]))


@each(VECTORS["proofs_of_the_present"])
def test_proof_of_the_present(founding: Founding, case: Any) -> None:
    verify = partial(verify_present, founding, raw(case["challenge"]), PresentProof.decode(raw(case["bytes"])))
    assert (verify() if passes(verify) else None) == case["newest"]


@each(VECTORS["actions"])
def test_action(founding: Founding, case: Any) -> None:
    action = Action.decode(raw(case["bytes"]))
    assert (action.body.id.hex(), is_valid(founding.id, action)) == (case["id"], case["valid"])
    if case["valid"]:
        fields = case["citizen"], case["sequence"], case["expiry"], raw(case["verb"])
        assert Key(raw(case["seed"])).sign(founding.id, *fields) == action


@each(VECTORS["certificates"])
def test_certificate(founding: Founding, case: Any) -> None:
    certificate = Certificate.decode(raw(case["bytes"]))
    assert certificate == from_json(Certificate, case["json"])
    assert certificate.header.state_hash.hex() == case["state_hash"]
    assert passes(lambda: founding.verify(certificate)) == case["valid"]


@pytest.mark.parametrize("kind", ["succession", "resizing"])
def test_handovers_lead_to_later_committees_until_a_second_chain_is_shown(founding: Founding, kind: str) -> None:
    succession = VECTORS[kind]
    *handovers, rival = succession["handovers"]
    for case in handovers:
        try:
            verdict = "new" if founding.learn(Handover.decode(raw(case["bytes"]))) else "known"
        except Lie as lie:
            verdict = "gap" if isinstance(lie, UnknownEpoch) else "invalid"
        assert (verdict, founding.committees[-1].id.hex()) == (case["verdict"], case["committee_id"]), case["name"]
    for case in succession["certificates"]:
        assert passes(partial(founding.verify, Certificate.decode(raw(case["bytes"])))) == case["valid"], case["name"]
    assert layouts.Knows(founding.committees[-1].id).encode().hex() == succession["knows"]
    assert not founding.learn(decode(layouts.Reply, raw(succession["reply"])).handover)
    with pytest.raises(TwoChains):
        founding.learn(Handover.decode(raw(rival["bytes"])))
    with pytest.raises(TwoChains):
        founding.verify(Certificate.decode(raw(succession["certificates"][0]["bytes"])))


def test_a_handover_that_takes_back_an_accepted_tick_is_a_second_chain(founding: Founding) -> None:
    named = {
        case["name"]: raw(case["bytes"])
        for kind in ("handovers", "certificates")
        for case in VECTORS["succession"][kind]
    }
    founding.verify(Certificate.decode(named["the founders, one tick too many"]))
    with pytest.raises(TwoChains):
        founding.learn(Handover.decode(named["the first"]))


@each(VECTORS["fates"])
def test_fate(founding: Founding, case: Any) -> None:
    verify = partial(
        verify_fate, founding, Action.decode(raw(case["action"])), layouts.FateProof.decode(raw(case["proof"]))
    )
    assert (verify().kind if passes(verify) else None) == case["fate"]


def test_entities_pages_and_scenes_are_proved_or_refused(founding: Founding) -> None:
    lookups = VECTORS["lookups"]
    header = founding.verify(from_json(Certificate, lookups["certificate"]))
    for case in lookups["entities"]:
        entity = layouts.EntityProof.decode(raw(case["proof"]))
        assert passes(partial(verify_entity, header, case["id"], entity)) == case["valid"]
    for case in lookups["pages"]:
        page = layouts.PageProof.decode(raw(case["proof"]))
        assert passes(partial(verify_page, header, case["id"], case["number"], page)) == case["valid"]
    for case in lookups["scenes"]:
        scene = layouts.SceneProof.decode(raw(case["proof"]))
        assert passes(partial(verify_scene, header, Area(**case["area"]), scene)) == case["valid"]


def test_the_messages_that_this_client_uses_have_the_same_bytes() -> None:
    for name, message in VECTORS["messages"].items():
        if not name.startswith(("ping", "pong")):
            names = ("hello", "submit", "recall:", "inquire", "search", "full:", "lean", "filler: to")
            request = layouts.Hello | layouts.Submit | layouts.Recall | layouts.LeanRequest | layouts.FillerRequest
            question = layouts.Inquire | layouts.Search | layouts.FullRequest
            value = decode(request | question if name.startswith(names) else layouts.Reply, raw(message))
            assert name.startswith(type(value).__name__.lower().removesuffix("request").removesuffix("reply"))
            assert value.encode().hex() == message


def test_a_proof_that_the_world_is_full_takes_over_a_third_and_holds_for_its_own_tick(founding: Founding) -> None:
    names = ("fullness: tick 4, by two of four", "fullness: tick 4, by too few")
    proof, weak = (layouts.Fullness.decode(raw(VECTORS["messages"][name])) for name in names)
    cases = [proof, weak, replace(proof, tick=5), replace(weak, signers=proof.signers)]
    assert [founding.proves_full(it) for it in cases] == [True, False, False, False]


def test_a_stream_gives_the_same_ticks_receipts_and_scenes(founding: Founding) -> None:
    verifier = after(founding, 0)
    for case in STREAM["updates"]:
        tick = feed(verifier, case)
        assert (tick.header.state_hash.hex(), len(tick.receipts)) == (case["state_hash"], case["receipt_count"])
        assert tick.view and tick.view.thinning == case["thinning"]
        scenes = {area: b"".join(scene[key].raw for key in sorted(scene)) for area, scene in tick.view.scenes.items()}
        assert scenes == {Area(**scene["area"]): raw(scene["scene"]) for scene in case["scenes"]}


def test_no_edit_of_a_tick_reaches_a_later_one(founding: Founding) -> None:
    tidy, untouched = after(founding, 0), after(founding, 0)
    for case in STREAM["updates"]:
        tick = feed(tidy, case)
        assert tick == feed(untouched, case) and tick.view
        for scene in tick.view.scenes.values():
            scene.clear()
        for it in (tick.view.scenes, tick.receipts, tick.named):
            it.clear()


def test_no_edit_of_the_founding_record_or_its_chain_changes_what_is_believed(founding: Founding) -> None:
    news = [it for it in VECTORS["succession"]["handovers"] if it["verdict"] == "new"]
    first, second = (Handover.decode(raw(it["bytes"])) for it in news)
    founding.learn(first)
    for it in (founding.record.witnesses, founding.record.leaders, founding.handovers, founding.committees):
        it.clear()
    assert founding.record.encode().hex() == VECTORS["founding"]["bytes"]
    assert (founding.learn(first), founding.learn(second), founding.handovers) == (False, True, [first, second])


@each(
    [{**lie, "after": 1} for lie in STREAM["lies_after_the_first_update"]]
    + [{**lie, "after": 2} for lie in STREAM["lies_after_the_second_update"]]
    + [{**lie, "after": 5} for lie in STREAM["lies_after_the_fifth_update"]]
)
def test_a_lie_is_refused_and_leaves_no_trace(founding: Founding, case: Any) -> None:
    verifier = after(founding, case["after"])
    assert not passes(lambda: feed(verifier, case))
    feed(verifier, STREAM["updates"][case["after"]])


@each(STREAM["from_history_after_the_first_update"])
def test_an_update_without_surroundings_is_taken_only_once_its_tick_is_old(founding: Founding, case: Any) -> None:
    assert passes(lambda: feed(after(founding, 1), case)) == case["valid"]


def test_changes_that_come_too_fast_allow_a_crowd_to_be_thinned_for_a_while() -> None:
    meter = Meter()
    for case in STREAM["meter"]:
        meter = meter.after(case["tick"], case["thinning"], Size(**case["wider"]), case["delta_bytes"])
        allows = [meter.allows(case["tick"] + 1, case["allowed"] + more, Size(1, 150_001)) for more in (0, 1)]
        assert allows == [True, False]


def test_no_damaged_update_changes_what_is_shown_or_raises_anything_but_a_lie(founding: Founding) -> None:
    verifier, case = after(founding, 1), STREAM["updates"][1]
    first, frame = verifier.last, raw(case["frame"])
    feed(verifier, case)
    truth = verifier.last
    for at in range(1, len(frame), 3):
        assert not passes(partial(Update.decode, frame[:at]))
        verifier.last = first
        damaged = frame[:at] + bytes([frame[at] ^ 1 << at % 8]) + frame[at + 1 :]
        if passes(partial(feed, verifier, {**case, "frame": damaged.hex()})):
            assert verifier.last == truth


PACKED_FRAMES = [raw(case["frame"]) for case in VECTORS["packed"]["updates"]]


def receive(founding: Founding, frames: list[bytes]) -> tuple[Update, Tick]:
    """The last of these frames, unpacked and verified."""
    unpacker, verifier = Unpacker(), after(founding, 0)
    for frame in frames:
        update = unpacker.unpack(decode(layouts.Reply, frame))
        assert isinstance(update, Update)
        received = update, verifier.verify(update, 0, 0)
    return received


def test_packed_updates_unpack_to_the_same_bytes_which_verify(founding: Founding) -> None:
    for at, case in enumerate(VECTORS["packed"]["updates"]):
        assert receive(founding, PACKED_FRAMES[: at + 1])[0].encode().hex() == (case["unpacked"] or case["frame"])


def test_updates_with_lean_scenes_prove_what_the_packed_ones_do(founding: Founding) -> None:
    frames = list(map(raw, VECTORS["lean"]))
    for count in range(1, len(frames) + 1):
        assert receive(founding, frames[:count])[1] == receive(founding, PACKED_FRAMES[:count])[1]


LEAN = json.loads((Path(__file__).parents[2] / "vectors/lean.json").read_text())


def held_in(case: Any) -> list[bytes]:
    return [entry.raw for entry in apply(Scene(), raw(case["held"])).values()]


def digest_of(held: list[bytes], lean: bytes) -> str:
    try:
        return layouts.digest("page", expand(held, lean))[:4].hex()
    except Lie:
        return "-"


@each(LEAN["scenes"])
def test_a_lean_scene_expands_as_in_the_rust_also_when_damaged(case: Any) -> None:
    held, lean = held_in(case), raw(case["lean"])
    assert expand(held, lean).hex() == case["entries"]
    for at, digest in enumerate(case["damaged"].split()):
        assert digest_of(held, lean[:at] + bytes([lean[at] ^ 1 << at % 8]) + lean[at + 1 :]) == digest


@each(LEAN["edges"])
def test_a_lean_scene_is_refused_just_beyond_each_limit(case: Any) -> None:
    held = held_in(LEAN["scenes"][0])
    assert [digest_of(held, raw(case[side])) for side in ("right", "wrong")] == [case["digest"], "-"]


@each(VECTORS["packed"]["lies"])
def test_a_false_packed_update_is_refused(founding: Founding, case: Any) -> None:
    assert not passes(lambda: receive(founding, [*PACKED_FRAMES[: case["after"]], raw(case["frame"])]))


def test_a_short_packed_update_cannot_stand_for_scenes_without_bound() -> None:
    unpacker = Unpacker()
    unpacker.unpack(decode(layouts.Reply, PACKED_FRAMES[0]))
    packed = layouts.Packed(PACKED_FRAMES[1][5:] + raw("3b00000000" + "1b" * 140_000 + "41"))
    assert not passes(lambda: unpacker.unpack(packed))


def test_no_damaged_packed_update_changes_what_is_shown_or_raises_anything_but_a_lie(founding: Founding) -> None:
    first, frame = PACKED_FRAMES[:2]
    for at in range(1, len(frame), 3):
        frames = [first, frame[:at] + bytes([frame[at] ^ 1 << at % 8]) + frame[at + 1 :]]
        if passes(partial(receive, founding, frames)):
            assert receive(founding, frames)[1] == receive(founding, [first, frame])[1]
