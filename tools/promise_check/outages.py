"""Observes when a group has no quorum, in a run whose faults another program injects."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster_control import HttpProbe, read_configuration

from .record import SECOND_NS

POLL_INTERVAL_S = 0.05
TIMEOUT_S = 0.3


def is_listening(address: str) -> bool:
    """The kernel also accepts connections for a frozen or overloaded gateway."""
    host, port = address.rsplit(":", 1)
    try:
        socket.create_connection((host, int(port)), TIMEOUT_S).close()
    except OSError:
        return False
    return True


def watch_group(
    probe: HttpProbe, addresses: list[str], outages: list[tuple[int, int]], stop_event: threading.Event
) -> None:
    """An outage starts when two replicas' processes are gone, and ends one second after all three are ready."""
    while not stop_event.wait(POLL_INTERVAL_S):
        start_time_ns = time.monotonic_ns()
        if sum(map(is_listening, addresses)) < 2:
            while not all(probe.fetch_page(address, "/readyz") for address in addresses):
                if stop_event.wait(POLL_INTERVAL_S):
                    return
            outages.append((start_time_ns, time.monotonic_ns() + SECOND_NS))


@contextmanager
def record_outages(cluster_directory: Path, outages: list[tuple[int, int]]) -> Iterator[None]:
    stop_event = threading.Event()
    probe = HttpProbe(cluster_directory, TIMEOUT_S)
    for group in read_configuration(cluster_directory)["groups"]:
        addresses = [replica["http_address"] for replica in group["replicas"]]
        threading.Thread(target=watch_group, args=(probe, addresses, outages, stop_event), daemon=True).start()
    try:
        yield
    finally:
        stop_event.set()
