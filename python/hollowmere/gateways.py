"""The addresses at which a world can be reached. They are only advice: nothing is believed for where it came from."""

import asyncio
import random
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import aiohttp

from .actions import Fate, is_valid, verify_fate
from .arguments import IDS_END, TICKS_END, whole
from .borsh import Lie, check, from_json
from .founding import Founding, UnknownEpoch
from .layouts import Action, Certificate, FateProof, Handover, Header, Receipt, ReceiptsProof
from .present import Present
from .proofs import verify_receipts
from .seats import arrivals
from .transport import get_json
from .troubles import trouble_at

# How many addresses one witness may name for each seat, so that it cannot bury the honest ones under decoys.
NAMED_PER_SEAT = 2
LOOKUP_TRIES = 8
# Witnesses that were only behind, or not ready, are asked again, so often and after such a pause.
ROUNDS_MAX, ROUND_PAUSE_S = 4, 0.3
# A fate can take 101 old ticks to read, and all requests from one address share one rate. Many at once would all
# meet their time limit.
FATES_AT_ONCE = 4
# A `?` or `#` would cut our path off, and an honest witness's answer to another question would pass for its lie.
SOUND_URL = re.compile(r"https?://[^\s?#]{1,504}")
# What a witness can cause by not answering properly, without being caught in a lie.
FAILURES = (aiohttp.ClientError, OSError, ValueError, LookupError, TypeError, RecursionError)

T = TypeVar("T")


class Unreachable(Exception):
    """No witness gave an answer that could be verified."""


@dataclass
class Answer(Generic[T]):
    value: T
    # Its tick, if the question was about the present.
    present: int | None = None
    # It says that something is not there, which would also be the answer of a witness that is a little behind.
    is_denial: bool = False


def proof_in(answer: Any) -> bytes:
    proof: bytes = from_json(bytes, answer["proof"])
    return proof


class Gateways:
    def __init__(self, http: aiohttp.ClientSession, founding: Founding, given: list[str], learned: list[Any]) -> None:
        self.http, self.founding, self.present = http, founding, Present(http, founding)
        # Shuffled, so that the players of a witness that dies do not all move to the same one.
        others = [url for url in learned if isinstance(url, str)]
        self._urls = given + random.sample(others, min(len(others), NAMED_PER_SEAT * len(founding.record.witnesses)))
        self.liars: dict[str, str] = {}
        self._lookup_url = ""
        self._fate_turns = asyncio.Semaphore(FATES_AT_ONCE)

    def all(self) -> list[str]:
        """Those given, those that they named and each seat's newest holder, but none that was caught lying."""
        committees = self.founding.committees
        newcomers = [new.url for it in committees for new in arrivals(it.change) if new.card in committees[-1].cards]
        urls = dict.fromkeys(url.rstrip("/") for url in [*self._urls, *newcomers])
        return [url for url in urls if SOUND_URL.fullmatch(url) and url not in self.liars]

    async def ask(self, path: str, verify: Callable[[Any], Answer[T]], since: int = 0) -> T:
        """Asks one witness after another until an answer passes. The next lookup begins where this one ended.

        An answer about the present is passed over if it is from before `since`, or before a tick that is verified by
        now. It also needs a proof of the present. The first denial waits for a second answer.
        """
        floor, trouble = max(whole("`since`", since, TICKS_END), self.founding.newest_tick), "every witness has lied"
        held: list[T] = []
        for turn in range(ROUNDS_MAX):
            await asyncio.sleep(ROUND_PAUSE_S if turn else 0)
            urls, is_behind = self.all(), False
            first = urls.index(self._lookup_url) if self._lookup_url in urls else 0
            for url in (urls[first:] + urls[:first])[:LOOKUP_TRIES]:
                self._lookup_url = self._lookup_url if held else url
                try:
                    answer = await self._ask_at(url, path, verify)
                except Lie as lie:
                    self.liars[url] = trouble = str(lie)
                    continue
                except FAILURES as failure:
                    trouble = trouble_at(url, failure)
                    is_behind |= isinstance(failure, aiohttp.ClientResponseError) and failure.status == 503
                    continue
                if answer.present is None:
                    return answer.value
                if answer.present < floor:
                    trouble, is_behind = trouble_at(url, f"the answer is from tick {answer.present}"), True
                    continue
                if not await self.present.confirm(answer.present, url):
                    trouble = trouble_at(url, f"tick {answer.present} is old, and not proved the newest")
                    is_behind = True
                    continue
                self._lookup_url, floor = url, answer.present
                if held or not answer.is_denial:
                    return answer.value
                held.append(answer.value)
            if held:
                return held[-1]
            if not is_behind:
                break
        raise Unreachable(trouble)

    async def _ask_at(self, url: str, path: str, verify: Callable[[Any], T]) -> T:
        answer = await get_json(self.http, f"{url}/v1/{path}")
        try:
            return verify(answer)
        except UnknownEpoch:
            await self.learn_from(url)
            return verify(answer)

    async def header(self, tick: int | None = None) -> Header:
        tick = None if tick is None else whole("a tick", tick, TICKS_END)

        def verify(answer: Any) -> Answer[Header]:
            header = self.founding.verify(from_json(Certificate, answer))
            check(tick in (None, header.tick), "the certificate is another tick's")
            return Answer(header, header.tick if tick is None else None)

        return await self.ask(f"ticks/{'newest' if tick is None else tick}", verify)

    async def receipts(self, tick: int, citizen: int) -> list[Receipt]:
        tick, citizen = whole("a tick", tick, TICKS_END), whole("an id", citizen, IDS_END)

        def verify(answer: Any) -> Answer[list[Receipt]]:
            header = self.founding.verify(from_json(Certificate, answer["certificate"]))
            check(header.tick == tick, "the receipts are another tick's")
            return Answer(verify_receipts(header, citizen, ReceiptsProof.decode(proof_in(answer))))

        return await self.ask(f"ticks/{tick}/receipts/{citizen}", verify)

    async def fate(self, action: Action) -> Fate:
        if not is_valid(self.founding.id, action):
            raise ValueError("that action is not signed for this world")

        def verify(answer: Any) -> Answer[Fate]:
            if answer["fate"] == "pending":
                raise LookupError("it knows of no fate yet")
            return Answer(verify_fate(self.founding, action, FateProof.decode(proof_in(answer))))

        async with self._fate_turns:
            return await self.ask(f"fate/{action.encode().hex()}", verify)

    async def learn_from(self, url: str) -> None:
        for handover in await get_json(self.http, f"{url}/v1/handovers"):
            self.founding.learn(Handover.decode(proof_in(handover)))
