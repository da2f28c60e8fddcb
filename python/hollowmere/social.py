"""Finds handles, friends, mute lists and letters, each from a proof, in any game that includes `hollowmere-social`.

docs/reference/social.md has the bytes. For Hollowmere itself, use `hollowmere.game.social_of(world)`.
"""

import asyncio
import re
from collections.abc import Callable, Iterable
from typing import Annotated, NamedTuple

from . import letters
from .actions import Key
from .borsh import U32, Codec, Struct, fixed
from .layouts import Account, read_record
from .seats import IDS_MAX
from .world import World

HANDLE_RULE = "A handle has 3 to 20 of the characters a to z, 0 to 9 and _, and begins with a letter."
_DIRECTORY_IDS = 2**16
_BOXES = 4
# A citizen who has not acted for this long is resting, and nobody sees it.
_ABOUT_TICKS = 300
_LOOKS = {"_": "", "d": "cl", "m": "rn", "w": "vv"} | dict(zip("iqu0123456789", "lgvolzeasbtbg", strict=True))


class Entry(Struct):
    mark: Annotated[bytes, fixed(8)]
    citizen: U32


class Handles(Struct, tag=0x70):
    # They fill the rest of the body, without a count.
    entries: Annotated[
        list[Entry],
        Codec(
            lambda reader: [reader.read(Entry) for _ in range(reader.left // 12)],
            lambda entries: b"".join(entry.encode() for entry in entries),
        ),
    ]


class Lists(Struct, tag=0x71):
    muted: list[U32]
    subscriptions: list[U32]


class SealedLetter(Struct):
    from_: U32
    tick: U32
    sealed: bytes


class Box(Struct, tag=0x72):
    friends: list[U32]
    letters: list[SealedLetter]


class OpenLetter(NamedTuple):
    from_: int
    tick: int
    # None if none of the keys opens it. It is a stranger's text: never treat it as markup.
    text: str | None


class Member(NamedTuple):
    """A citizen who has a handle."""

    id: int
    handle: str
    # Its lists are on this page, and its mailboxes on the next four.
    first_page: int
    record: bytes
    account: Account

    def is_about(self, now: int) -> bool:
        """Whether it has acted in the three minutes before that tick."""
        return now - self.account.acted_at < _ABOUT_TICKS

    @property
    def readers(self) -> list[bytes]:
        """The keys to which its letters go: its owners', and not those that it gave to bots."""
        return [key.public for key in self.account.keys if key.owner and key.revoked_at is None]


def to_handle(text: str) -> str | None:
    """The handle that a person means by typing, say, ` @Ada`. None if there can be no such handle."""
    found = re.fullmatch(r"@?([a-zA-Z][a-zA-Z0-9_]{2,19})", text.strip())
    return found[1].lower() if found else None


def look_of(handle: str) -> str:
    """The same for handles that a reader could take for each other. Only one citizen can have each look."""
    return "".join(_LOOKS.get(it, it) for it in handle)


def place_of(directory: int, handle: str) -> tuple[int, bytes]:
    """The entity that lists this handle or its look-alike, and the mark under which it does."""
    mark = 0xCBF29CE484222325
    for byte in look_of(handle).encode():
        mark = (mark ^ byte) * 0x100000001B3 % 2**64
    return directory + (mark ^ mark >> 16 ^ mark >> 32 ^ mark >> 48) % _DIRECTORY_IDS, mark.to_bytes(8, "little")


def directory_below_slots(first_ids_end: int, ids_used: int) -> int | None:
    """The first id of a directory just below the slots that votes can add. None unless that is above `ids_used`."""
    first = IDS_MAX - (IDS_MAX - first_ids_end) // 2 - _DIRECTORY_IDS
    return first if first > ids_used else None


class Social:
    def __init__(self, world: World, directory: int | None, find_in: Callable[[bytes], tuple[str, int] | None]) -> None:
        """`find_in` gives the handle and the first page of the citizen with that record, if it has a handle."""
        self._world, self._directory, self._find_in = world, directory, find_in

    async def find(self, handle: str) -> Member | None:
        """The citizen with exactly this handle, which may be typed as `@Ada`."""
        if (meant := to_handle(handle)) is None:
            raise ValueError(HANDLE_RULE)
        if self._directory is None:
            return None
        place, mark = place_of(self._directory, meant)
        entity, _ = read_record(await self._world.record(place))
        entries = Handles.decode(entity.body).entries if entity and entity.body.startswith(Handles.tag) else []
        holders = await self.members(entry.citizen for entry in entries if entry.mark == mark)
        return next((member for member in holders if member.handle == meant), None)

    async def members(self, citizens: Iterable[int]) -> list[Member]:
        """Those of these citizens who have a handle."""
        members = []
        for citizen in citizens:
            record = await self._world.record(citizen)
            if (account := read_record(record)[1]) and (found := self._find_in(record)):
                members.append(Member(citizen, *found, record, account))
        return members

    async def lists(self, member: Member) -> Lists:
        return Lists.decode(await self._world.page(member.id, member.first_page))

    async def mailbox(self, member: Member) -> Box:
        """All of its mailboxes as one, with the oldest letter first."""
        pages = (self._world.page(member.id, member.first_page + 1 + box) for box in range(_BOXES))
        boxes = [Box.decode(page) for page in await asyncio.gather(*pages)]
        return Box(
            sorted(friend for box in boxes for friend in box.friends),
            sorted((letter for box in boxes for letter in box.letters), key=lambda letter: letter.tick),
        )

    async def friends(self, member: Member) -> list[Member]:
        return await self.members((await self.mailbox(member)).friends)

    async def hidden(self, member: Member) -> set[int]:
        """Whose text it does not want to see. Another's list hides none of its friends."""
        own, listed = await self.lists(member), set[int]()
        for keeper in await self.members(own.subscriptions):
            listed.update((await self.lists(keeper)).muted)
        if listed:
            listed.difference_update((await self.mailbox(member)).friends)
        return listed.union(own.muted) - {member.id}

    async def letters(self, member: Member, *keys: Key) -> list[OpenLetter]:
        """Give every key that the citizen has had: a letter opens with its owners' of the time of writing."""

        def text_of(letter: SealedLetter) -> str | None:
            address = letters.Address(self._world.founding.id, letter.from_, member.id)
            return next(filter(None, (letters.unseal(address, key.secret, letter.sealed) for key in keys)), None)

        return [OpenLetter(it.from_, it.tick, text_of(it)) for it in (await self.mailbox(member)).letters]

    def seal(self, writer: int, to: Member, text: str) -> bytes:
        """For the game's verb that sends a letter. Look `to` up just before, since its keys may change."""
        return letters.seal(letters.Address(self._world.founding.id, writer, to.id), to.readers, text)
