"""Finding a world from the addresses that a caller gave."""

import asyncio
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import aiohttp

from .borsh import Lie
from .founding import Founding
from .gateways import FAILURES, Gateways, Unreachable
from .kept import keep_chain, keep_chain_at_home
from .transport import get_json
from .troubles import trouble_at

# While an address has given no answer, the next is asked too after this time.
HEAD_START_S = 0.25
# So many spare addresses are asked for their hand-overs, so that a second chain shows. A start waits so long for them.
CHAINS_COMPARED, SPARES_PATIENCE_S = 3, 0.5

T = TypeVar("T")


@asynccontextmanager
async def discover(
    http: aiohttp.ClientSession, urls: list[str], world_id: bytes | None, chain: Path | None
) -> AsyncIterator[Gateways]:
    """Slow spares are heard until this is left. If one shows a second chain late, the next tick or lookup says so."""
    place, founding, named = await _first_answer(http, urls, world_id)
    if chain:
        keep_chain(founding, chain)
    else:
        keep_chain_at_home(founding)
    gateways = Gateways(http, founding, urls[place:] + urls[:place], named)
    async with _Errands() as errands:
        if spares := [errands.start(_learn_from(gateways, url)) for url in urls[place + 1 :][:CHAINS_COMPARED]]:
            for spare in (await asyncio.wait(spares, timeout=SPARES_PATIENCE_S))[0]:
                spare.result()
        yield gateways


async def _first_answer(
    http: aiohttp.ClientSession, urls: list[str], world_id: bytes | None
) -> tuple[int, Founding, list[Any]]:
    """The first in their order, since a caller without the world's id trusts that one.

    They are asked side by side, so that silent ones cost one timeout together.
    """
    troubles, answers = list[str](), list[asyncio.Task[tuple[Any, list[Any]]]]()
    async with _Errands() as errands:
        for place, url in enumerate(urls):
            while len(answers) < len(urls) and not (place < len(answers) and answers[place].done()):
                answers.append(errands.start(_ask(http, urls[len(answers)])))
                await asyncio.wait([answers[place]], timeout=HEAD_START_S)
            try:
                record, named = await answers[place]
                return place, Founding(record, world_id), named
            except (Lie, *FAILURES) as trouble:
                troubles.append(trouble_at(url, trouble))
    raise Unreachable(f"no witness gave the founding record ({'; '.join(troubles[:3])})")


async def _ask(http: aiohttp.ClientSession, url: str) -> tuple[Any, list[Any]]:
    return await get_json(http, f"{url}/v1/founding"), list((await get_json(http, f"{url}/v1/status"))["gateways"])


async def _learn_from(gateways: Gateways, url: str) -> None:
    with suppress(Lie, *FAILURES):
        await gateways.learn_from(url)


class _Errands:
    """Tasks that are cancelled on leaving. Unlike in a `TaskGroup`, the error of one ends nothing else."""

    async def __aenter__(self) -> "_Errands":
        self._tasks: list[asyncio.Task[Any]] = []
        return self

    async def __aexit__(self, *_: object) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._tasks.append(task := asyncio.create_task(work))
        return task
