"""The way out to a gateway, which is the same for HTTP and the stream."""

import json
from contextlib import suppress
from typing import Any
from urllib.parse import urlsplit
from urllib.request import getproxies, proxy_bypass

import aiohttp

REPLY_BYTES_MAX = 4 << 20
TIMEOUT_S = 5.0


def open_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        # One witness could set cookies for all the others, of a size that their proxies refuse.
        cookie_jar=aiohttp.DummyCookieJar(),
        headers={"User-Agent": "hollowmere-python"},
        middlewares=[_refuse_redirects],
    )


async def request(http: aiohttp.ClientSession, url: str, data: bytes | None = None) -> bytes:
    """A POST if there is data, and otherwise a GET. Either is safe to repeat."""
    # A gateway may close an idle connection just as it is used again, and aiohttp then repeats only a GET.
    if data:
        with suppress(aiohttp.ServerDisconnectedError, aiohttp.ClientOSError, aiohttp.ClientConnectionResetError):
            return await _request_once(http, url, data)
    return await _request_once(http, url, data)


async def _request_once(http: aiohttp.ClientSession, url: str, data: bytes | None) -> bytes:
    method, timeout, body = "POST" if data else "GET", aiohttp.ClientTimeout(TIMEOUT_S), bytearray()
    try:
        async with http.request(
            method, url, data=data, proxy=_proxy_for(url), raise_for_status=True, timeout=timeout
        ) as answer:
            async for chunk in answer.content.iter_any():
                body += chunk
                if len(body) > 4 * REPLY_BYTES_MAX:
                    raise ValueError("the answer is too long")
    except TimeoutError:
        raise TimeoutError(f"it gave no answer in {TIMEOUT_S:g} s") from None
    return bytes(body)


async def get_json(http: aiohttp.ClientSession, url: str) -> Any:
    return json.loads(await request(http, url))


async def open_stream(http: aiohttp.ClientSession, url: str) -> aiohttp.ClientWebSocketResponse:
    timeout = aiohttp.ClientWSTimeout(ws_close=1)
    return await http.ws_connect(
        f"{url}/v1/stream", proxy=_proxy_for(url), max_msg_size=REPLY_BYTES_MAX, timeout=timeout
    )


def _proxy_for(url: str) -> str | None:
    """aiohttp's `trust_env` would also send the passwords in `~/.netrc` to hosts that a witness names."""
    parts, proxies = urlsplit(url), getproxies()
    proxy = proxies.get(parts.scheme) or proxies.get("all")
    if not proxy or proxy_bypass(parts.netloc.rpartition("@")[2]):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


async def _refuse_redirects(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
    """A witness could aim one at the player's own network, and `ws_connect` has no option against them."""
    answer = await send(request)
    if answer.status in range(300, 400):
        answer.close()
        raise aiohttp.ClientError(f"it redirects to {answer.headers.get('Location')!r}")
    return answer
