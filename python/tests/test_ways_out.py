"""Proxies, web firewalls and redirects, for HTTP and the stream alike."""

import asyncio
from contextlib import suppress
from pathlib import Path

import aiohttp
import pytest
from aiohttp import web
from conftest import Dev
from test_cheats import relay, witness_with
from test_witnesses import story

from hollowmere import World
from hollowmere.transport import open_session, open_stream, request


@story
async def test_the_stream_follows_no_redirect(dev: Dev) -> None:
    real, asked = dev.url.rstrip("/"), list[str]()

    async def note(request: web.Request) -> web.Response:
        asked.append(request.path)
        return web.Response()

    async def redirect(_: web.Request) -> web.Response:
        return web.Response(status=307, headers={"Location": f"{inside}/v1/stream"})

    async with witness_with(note, real) as inside, witness_with(redirect, real) as cheat:
        async with World.open([cheat, real]) as world:
            await world.watch()
    assert not asked


@story
async def test_the_stream_takes_the_environment_s_proxy_and_no_password_from_netrc(
    dev: Dev, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    real, requests = dev.url.rstrip("/"), list[web.Request]()

    async def note(request: web.Request) -> web.StreamResponse:
        requests.append(request)
        return await relay(real, lambda _: asyncio.sleep(0, True), lambda _: False)(request)

    (tmp_path / "netrc").write_text("default login ada password secret")
    monkeypatch.setenv("NETRC", str(tmp_path / "netrc"))
    # This address hangs up on whoever comes directly.
    wall = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0)
    async with wall, witness_with(note, real, False) as proxy:
        monkeypatch.setenv("http_proxy", proxy.replace("//", "//ada:pass@"))
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        async with World.open(real) as world:
            await world.watch()
        assert not requests
        monkeypatch.setenv("no_proxy", "")
        async with World.open(f"http://127.0.0.1:{wall.sockets[0].getsockname()[1]}") as world:
            await world.watch()
    headers = requests[0].headers
    assert headers["User-Agent"] == "hollowmere-python"
    assert "Proxy-Authorization" in headers and "Authorization" not in headers


@story
async def test_a_post_is_repeated_if_its_connection_was_closed_unannounced() -> None:
    async def answer_one(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
        with suppress(asyncio.IncompleteReadError):
            await reader.readuntil(b"\r\n\r\n")
        writer.close()

    async with await asyncio.start_server(answer_one, "127.0.0.1", 0) as front, open_session() as http:
        url = f"http://127.0.0.1:{front.sockets[0].getsockname()[1]}"
        assert [await request(http, url, data) for data in (None, b"challenge", b"challenge")] == [b"ok"] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/clients-two-ways-out.md")
@story
async def test_the_stream_to_a_plain_witness_asks_the_proxy_for_a_tunnel(monkeypatch: pytest.MonkeyPatch) -> None:
    lines = list[bytes]()

    async def note(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        lines.append(await reader.readline())
        writer.close()

    async with await asyncio.start_server(note, "127.0.0.1", 0) as proxy, open_session() as http:
        url = f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        monkeypatch.setenv("http_proxy", url)
        monkeypatch.setenv("no_proxy", "")
        with suppress(aiohttp.ClientError):
            await open_stream(http, url)
    assert lines[0].startswith(b"CONNECT")
