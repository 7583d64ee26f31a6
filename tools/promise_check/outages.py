"""Observes when replicas stop and when a group has no quorum, in a run whose faults another program injects."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster_control import HttpProbe, read_configuration

from .record import SECOND_NS, Record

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


def watch_group(probe: HttpProbe, addresses: list[str], record: Record, stop_event: threading.Event) -> None:
    """An outage starts when two replicas' processes are gone, and ends one second after all three are ready."""
    previous_count, previous_time_ns = len(addresses), time.monotonic_ns()
    while not stop_event.wait(POLL_INTERVAL_S):
        start_time_ns = time.monotonic_ns()
        count = sum(map(is_listening, addresses))
        if count < previous_count:
            record.faults.append((previous_time_ns, "a replica stopped"))
        previous_count, previous_time_ns = count, start_time_ns
        if count < 2:
            while not all(probe.fetch_page(address, "/readyz") for address in addresses):
                if stop_event.wait(POLL_INTERVAL_S):
                    return
            record.quorum_outages.append((start_time_ns, time.monotonic_ns() + SECOND_NS))


@contextmanager
def record_outages(cluster_directory: Path, record: Record) -> Iterator[None]:
    stop_event = threading.Event()
    probe = HttpProbe(cluster_directory, TIMEOUT_S)
    for group in read_configuration(cluster_directory)["groups"]:
        addresses = [replica["http_address"] for replica in group["replicas"]]
        threading.Thread(target=watch_group, args=(probe, addresses, record, stop_event), daemon=True).start()
    try:
        yield
    finally:
        stop_event.set()
