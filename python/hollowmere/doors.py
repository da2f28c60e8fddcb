"""What the doors have said to a newcomer's expired joins, and when that is enough to say why it cannot enter."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Container

REFUSALS = ("join_elsewhere", "unauthorised")
# By the address of each door that was tried: one of those, or None if it did not refuse.
Answers = dict[str, str | None]


class Doors:
    def __init__(self) -> None:
        self._answers: Answers = {}

    def handle_expiry(self, answers: Answers, takers: Container[str | None]) -> None:
        """Only the `takers` can take the join's slot. Other doors send it elsewhere whoever asks."""
        self._answers |= {url: it for url, it in answers.items() if url in takers or it == "unauthorised"}

    async def forget_followers(self, is_follower: Callable[[str], Awaitable[bool]]) -> None:
        """A follower sends every join elsewhere."""
        shut = [url for url, it in self._answers.items() if it == "join_elsewhere"]
        for url, found in zip(shut, await asyncio.gather(*map(is_follower, shut)), strict=True):
            if found:
                del self._answers[url]

    def verdict(self, known_count: int) -> str | None:
        """A refusal may be a lie, and a door that was not reached may be open. So enough must agree."""
        counts, needed = Counter(self._answers.values()), min(known_count, max(known_count // 3 + 1, 3), 8)
        return None if None in counts else next((it for it in counts if counts[it] >= needed), None)
