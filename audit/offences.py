"""What a broken client sends, and the refusal or goodbye that docs/reference/protocol.md gives for each. The bytes go over a bare socket."""

import asyncio
import json
import re
from contextlib import suppress
from struct import pack

from nacl.signing import SigningKey

import game
import protocol
from protocol import Action, hello, recall, submit
from world import PUBLIC_PORT

PATIENCE_S = 30  # only so that a run ends
TEXT, BINARY, RESERVED, CLOSE = 1, 2, 3, 8
UPGRADE = (b"GET /v1/stream HTTP/1.1\r\nHost: witness\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
           b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")


def frame(data, opcode=BINARY):
    """With a mask of zeros."""
    length = pack("B", 0x80 | len(data)) if len(data) < 126 else pack(">BH", 0x80 | 126, len(data))
    return pack("B", 0x80 | opcode) + length + bytes(4) + data


def bad_actions(world, node, player):
    """By the reason that each must get. None is noted as signed, so `at_most_once` complains if one gets into history."""
    def sign(verb=game.say("no"), key=player.key, citizen=player.citizen, life=50, of=world.id, sequence=10**6):
        return Action.sign(of, citizen, key, sequence, world.newest + life, verb)

    stranger, vacant = SigningKey(bytes(range(32))), player.citizen + 500_000
    yield "oversized", sign(bytes(257))
    yield "other_world", sign(of=bytes(32))
    yield "forged", sign()._replace(signature=sign(b"another").signature)
    yield "expired", sign(life=1 - world.newest)
    yield "number_used", sign(sequence=0)
    yield "too_early", sign(life=1000)
    yield "unauthorised", sign(key=stranger)
    yield "unauthorised", sign(key=stranger, citizen=vacant)
    if node == world.follower:
        yield "join_elsewhere", sign(game.join("a stranger"), stranger, vacant)
    else:
        yield "slot_taken", sign(game.join("a stranger"), stranger)


def offences(world, node, player, is_patient):
    """(what is done, the reply that is owed, the bytes)."""
    greeting, side = frame(hello(world.id)), world.founding["world"]["areas_per_side"]
    actions = list(bad_actions(world, node, player))
    for reason, action in actions:
        yield "an action", protocol.Refusal(action.id(), reason, reason in protocol.FINAL_REFUSALS), frame(submit(action))
    for what, data in {
        "an unknown request": frame(b"\xff"),
        "a byte too many": frame(submit(actions[-1][1]) + b"\0"),
        "a text frame": frame(b"hello", TEXT),
        "a recall without a hello": frame(recall(1, 2)),
        "a recall that follows no citizen": greeting + frame(recall(1, 2)),
        "a recall that ends before it begins": frame(hello(world.id, player.citizen)) + frame(recall(2, 1)),
    }.items():
        yield what, protocol.Refusal(None, "malformed", True), data
    yield "a request of 2,000 bytes", protocol.Refusal(None, "oversized", True), frame(b"\1" + bytes(1999))
    forgery = dict(actions)["forged"]
    for what, (reason, data) in {
        "another version": ("version", frame(b"\0\3" + hello(world.id)[2:])),
        "another world": ("other_world", frame(hello(bytes(32)))),
        "two hellos": ("bad_hello", greeting * 2),
        "an area off the map": ("bad_hello", frame(hello(world.id, area=bytes([side, 0])))),
        "no citizen's slot": ("bad_hello", frame(hello(world.id, world.founding["world"]["citizen_slots"]))),
        "a message of 10,000 bytes": ("oversized", frame(bytes(10_000))),
        "a reserved opcode": ("malformed", frame(b"", RESERVED)),
        **({"silence": ("bad_hello", b""),
            "4,000 frames at once": ("too_fast", frame(b"\xff") * 4000),
            "200 forgeries": ("forged", b"".join(frame(submit(forgery._replace(citizen=player.citizen + 500_001 + n, verb=game.join("forger"))))
                                                 for n in range(200)))}
           if is_patient else {}),
    }.items():
        if reason != "forged" or node != world.follower:  # a follower refuses a join before it looks at the signature
            yield what, protocol.Goodbye(reason), data


async def talk(world, node, data, seconds=PATIENCE_S, until_refused=False, address=None):
    """Returns the last frames that came, whether the node ended the connection, and its answer if it opened no stream."""
    frames, writer, is_closed, error = [], None, False, None
    try:
        async with asyncio.timeout(seconds):
            reader, writer = await asyncio.open_connection(world.host(node), PUBLIC_PORT, local_addr=address and (address, 0))
            writer.write(UPGRADE)
            head = await reader.readuntil(b"\r\n\r\n")
            if (status := int(head.split()[1])) != 101:
                length = re.search(rb"content-length: (\d+)", head.lower())
                error = {"status": status, "answer": json.loads(await (reader.readexactly(int(length[1])) if length else reader.read()))}
            else:
                writer.write(data)
            while not error and not is_closed and not (until_refused and frames and frames[-1].startswith("02")):
                first, length = await reader.readexactly(2)
                if length >= 126:
                    length = int.from_bytes(await reader.readexactly(2 if length == 126 else 8), "big")
                payload, is_closed = await reader.readexactly(length), first % 16 == CLOSE
                if first % 16 == BINARY:
                    frames.append(payload.hex())
    except (OSError, EOFError, ValueError) as end:
        is_closed = not isinstance(end, TimeoutError)
    finally:
        if writer:
            writer.transport.abort()
    return {"frames": frames[-3:], "is_closed": is_closed, "error": error}


async def offend(world, node, what, owed, data):
    heard = await talk(world, node, data, until_refused=isinstance(owed, protocol.Refusal))
    owed = owed._asdict() | ({"action": owed.action.hex()} if getattr(owed, "action", None) else {})
    world.note("offence", node=node, what=what, owed=owed, **heard)


async def send_extremes(world, node, player):
    """The protocol names no answer to these. The node may go on, or say any goodbye."""
    async def send(what, data):
        world.note("oddity", node=node, what=what, may_say=protocol.GOODBYES, **await talk(world, node, data, seconds=3))

    most, follow = 2**64 - 1, frame(hello(world.id, player.citizen))
    await asyncio.gather(
        *(send(f"a hello after {after}, skipping from {skip_from}", frame(hello(world.id, player.citizen, after, b"\xff\xff", skip_from=skip_from)))
          for after in (0, most - 1, most) for skip_from in (0, most - 1)),
        *(send(f"a recall of {first} to {last}", follow + frame(recall(first, last))) for first, last in ((0, 0), (0, most), (most - 1, most), (most, most))),
        *(send(f"an action that expires in {expiry}", follow + frame(submit(Action.sign(world.id, 2**32 - 1, player.key, most, expiry, b""))))
          for expiry in (0, most)))


async def hog(world, node, count):
    """Opens streams from one address, and keeps them for a while."""
    async def hold(number):
        await asyncio.sleep(number / 50)
        heard = await talk(world, node, frame(hello(world.id)), seconds=5, address="127.251.210.1")
        world.note("oddity", node=node, what="one stream of too many", may_say=["busy"], **heard)
    await asyncio.gather(*map(hold, range(count)))
    world.note("hogged", node=node)


async def post(http, node, reason, action):
    """Not through `Http.ask`, whose actions the checker takes for a good client's."""
    with suppress(TimeoutError):
        async with asyncio.timeout(PATIENCE_S), http.session.post(http.world.url(node) + "/v1/actions", json=action) as response:
            return http.world.note("offence_by_post", node=node, owed=reason, status=response.status, answer=await response.json())
    http.world.note("offence_by_post", node=node, owed=reason, status=None, answer={})


async def commit_all(http, node, player, is_patient):
    world = http.world
    await asyncio.gather(*(offend(world, node, *offence) for offence in offences(world, node, player, is_patient)))
    await asyncio.gather(post(http, node, "malformed", {"no": "action"}),
                         *(post(http, node, reason, action.json()) for reason, action in bad_actions(world, node, player)))
    if is_patient:
        await send_extremes(world, node, player)
