"""A UDP port that passes datagrams on to one witness, and its answers back, while their link is open."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress

Address = tuple[str, int]
# Is given the sending and the receiving node, and calls the last argument to let a datagram pass.
Gate = Callable[[int, int, Callable[[], None]], None]


class Relay:
    def __init__(self, address: Address, callee: int, target: Address, caller: Callable[[Address], int], gate: Gate) -> None:
        self.callee, self.target, self.caller, self.gate = callee, target, caller, gate
        self.loop = asyncio.get_running_loop()
        self.front = self.open(address, self.pass_on)
        self.backs: dict[Address, socket.socket] = {}  # one for each caller, so that the callee tells them apart

    def open(self, address: Address, handle: Callable[[bytes, Address], None]) -> socket.socket:
        def read() -> None:
            with suppress(OSError):
                for _ in range(64):
                    handle(*opened.recvfrom(2048))

        opened = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        opened.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        opened.bind(address)
        self.loop.add_reader(opened, read)
        return opened

    def pass_on(self, data: bytes, source: Address) -> None:
        caller = self.caller(source)

        def pass_back(answer: bytes, _: Address) -> None:
            self.gate(self.callee, caller, lambda: send(self.front, answer, source))

        if source not in self.backs:
            self.backs[source] = self.open((self.target[0], 0), pass_back)
        self.gate(caller, self.callee, lambda: send(self.backs[source], data, self.target))

    def close(self) -> None:
        for opened in (self.front, *self.backs.values()):
            if opened.fileno() >= 0:
                self.loop.remove_reader(opened)
                opened.close()


def send(opened: socket.socket, data: bytes, to: Address) -> None:
    with suppress(OSError):
        opened.sendto(data, to)
