"""What an error says of a gateway."""

import re


def without_passwords(text: str) -> str:
    """It parses no URL, since the misspelt ones get quoted most."""
    text = re.sub(r"://[^/\n]*@", "://***@", text)
    return re.sub(r'[^\s"]+', lambda word: re.sub(r"^(?=[^:]*:.*@)(.*?://)?.*@", r"\1***@", word[0]), text)


def trouble_at(url: str, reason: object) -> str:
    return without_passwords(f"{url}: {str(reason) or repr(reason)}")
