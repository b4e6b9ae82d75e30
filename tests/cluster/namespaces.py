"""Private network namespaces, in which a test may filter and limit the traffic of its own processes."""

import contextlib
import ctypes
import subprocess
from typing import Iterator

import pytest

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Moves the calling thread, and the threads and processes that it starts, to a new namespace with only loopback."""
    with open("/proc/thread-self/ns/net") as previous_namespace:
        if LIBC.unshare(CLONE_NEWNET) != 0:
            pytest.skip("needs the privilege to create a network namespace")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert LIBC.setns(previous_namespace.fileno(), CLONE_NEWNET) == 0, ctypes.get_errno()


class Network:
    """The faults of a namespace that enter_network_namespace has created. Only its thread may call the methods."""

    def load_firewall_rules(self, rules: str) -> None:
        """`rules` are commands of nft."""
        subprocess.run(["nft", "-f", "-"], input=rules.encode(), check=True)

    def clear_firewall_rules(self) -> None:
        self.load_firewall_rules("flush ruleset\n")

    def configure_traffic_control(self, *commands: str) -> None:
        """`commands` are those of tc, without its name."""
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands).encode() + b"\n", check=True)
