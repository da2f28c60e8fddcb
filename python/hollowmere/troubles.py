"""What an error says of a gateway."""

import re

# A gateway chooses a part of the text.
TROUBLE_LENGTH_MAX = 1_000


def _without_password(word: re.Match[str]) -> str:
    before, _, host = word[0].rpartition("@")
    scheme, slashes, _ = before.partition("://")
    return f"{scheme + slashes if slashes else ''}***@{host}" if ":" in before else word[0]


def without_passwords(text: str) -> str:
    """It parses no URL, since the misspelt ones get quoted most."""
    return re.sub(r'[^\s"]+', _without_password, re.sub(r"://[^/\n]*@", "://***@", text))


def trouble_at(url: str, reason: object) -> str:
    return without_passwords(f"{url}: {str(reason) or repr(reason)}")[:TROUBLE_LENGTH_MAX]
