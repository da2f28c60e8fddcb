"""A network namespace that has no way out, and that loses the TCP packets of the nodes' public ports. It needs root and `ip`.

Those packets are routed into a TUN device, and a child process writes most of them back. The relays lose the datagrams.
"""

import fcntl
import os
import random
import select
import subprocess
import sys
from multiprocessing import Process, RawValue, parent_process
from pathlib import Path
from struct import pack

TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001
OBSERVERS = ("127.250.0.0/24", "127.251.0.0/16", "127.252.0.0/16")  # the probe, the runner and the load lose nothing
carried, lost = RawValue("q"), RawValue("q")


def enter(port: int, loss: float) -> None:
    """Starts this program again inside the namespace, and returns there."""
    if os.environ.get("AUDIT_NAMESPACE_OF") != str(os.getpid()):
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], os.environ | {"AUDIT_NAMESPACE_OF": str(os.getpid())})
    fcntl.ioctl(device := os.open("/dev/net/tun", os.O_RDWR), TUNSETIFF, pack("16sH22x", b"wire", TUN_WITHOUT_HEADERS))
    for name, value in (("wire/route_localnet", 1), ("wire/accept_local", 1), ("wire/rp_filter", 0), ("all/rp_filter", 0)):
        Path("/proc/sys/net/ipv4/conf", name).write_text(str(value))
    lines = ["link set lo up", "link set wire mtu 1500 txqueuelen 10000 up", "route add 127.0.0.0/8 dev wire src 127.0.0.1 congctl cubic table 7",
             "rule add pref 3 lookup local", "rule del pref 0",
             *(f"rule add pref 1 {end} {network} lookup local" for network in OBSERVERS for end in ("from", "to")),
             *(f"rule add pref 2 iif lo ipproto tcp {end} {port} lookup 7" for end in ("sport", "dport"))]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)
    Process(target=reflect, args=(device, loss), daemon=True).start()


def reflect(device: int, loss: float) -> None:
    while select.select([device, parent_process().sentinel], [], [])[0] == [device]:
        packet = os.read(device, 1500)
        carried.value += 1
        if random.random() < loss:
            lost.value += 1
        else:
            os.write(device, packet)
