"""Each host injects its own part of a fault: it signals its own processes, and drops packets that arrive at it."""

import re
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from cluster_control import HttpProbe, wipe_data_directory

from . import disk
from .plan import GATEWAY_PORT_NAMES, Gateway, Plan, RunError
from .processes import NodeProcess

PROCESS_ACTIONS = ("KILL", "TERMINATE", "PAUSE", "WIPE_DISK", "COLD_SLOW_DISK")
LOSS_ACTIONS = ("PACKET_LOSS", "PACKET_LOSS_ALL")
SECOND_ACTIONS = {"RELAY_THEN_PAUSE": "PAUSE", "RELAY_THEN_PARTITION": "PARTITION"}
"""Every second load host reaches only the last standby. After half of the duration, the primary gets a second fault."""

SITE_ACTIONS = ("ISOLATE_SITE", "DESTROY_SITE")
"""The site is cut from every other host. After half of the duration, DESTROY_SITE also wipes its gateways' disks."""

NETWORK_ACTIONS = (
    "PARTITION",
    "ISOLATE_FROM_STRATEGIES",
    "ISOLATE_FROM_VENUE",
    "ISOLATE_EACH_FROM_VENUE",
    *LOSS_ACTIONS,
    *SECOND_ACTIONS,
    *SITE_ACTIONS,
)
ACTIONS = (*PROCESS_ACTIONS, "TRANSFER_PRIMARY", *NETWORK_ACTIONS)
LOSS_PERCENT = 5


class Link(NamedTuple):
    client_host: str
    server_host: str
    port: int


def fetch_metrics(probe: HttpProbe, gateway: Gateway) -> str | None:
    return probe.fetch_page(f"{gateway.host}:{gateway.get_port('http')}", "/metrics")


def query_role(probe: HttpProbe, gateway: Gateway) -> str | None:
    """Return the role in the gateway's metrics, or None if it does not answer."""
    metrics = fetch_metrics(probe, gateway) or ""
    match = re.search(r'^rakestone_role\{.*role="(\w+)".*\} 1', metrics, re.MULTILINE)
    return match[1].upper() if match else None


def find_primary(probe: HttpProbe, replicas: list[Gateway]) -> Gateway | None:
    return next((gateway for gateway in replicas if query_role(probe, gateway) == "PRIMARY"), None)


def select_links(plan: Plan, action: str, primary: Gateway) -> list[Link]:
    venues = [venue for venue in plan.venues if primary.group_id in venue.group_ids]
    if action == "ISOLATE_FROM_STRATEGIES" or action in SECOND_ACTIONS:
        first_standby = next(replica for replica in plan.get_replicas(primary.group_id) if replica != primary)
        replicas = [primary, first_standby] if action in SECOND_ACTIONS else [primary]
        return [
            Link(load.host, replica.host, replica.get_port("strategy"))
            for load in plan.loads[::2]
            for replica in replicas
        ]
    if action in ("ISOLATE_FROM_VENUE", "ISOLATE_EACH_FROM_VENUE"):
        affects_standbys = action == "ISOLATE_EACH_FROM_VENUE" and len(venues) > 1
        replicas = plan.get_replicas(primary.group_id) if affects_standbys else [primary]
        return [
            Link(replica.host, venue.host, venue.port) for replica, venue in zip(replicas, venues * 2, strict=False)
        ]
    servers = [
        (gateway.host, gateway.get_port(name)) for gateway in plan.gateways for name in ("replication", "strategy")
    ]
    client_hosts = {gateway.host for gateway in plan.gateways}
    if action in LOSS_ACTIONS:
        servers += [(venue.host, venue.port) for venue in plan.venues]
        client_hosts = set(plan.hosts)
    return [
        Link(client_host, server_host, port)
        for client_host in client_hosts
        for server_host, port in servers
        if client_host != server_host and (action == "PACKET_LOSS_ALL" or primary.host in (client_host, server_host))
    ]


def select_site_links(plan: Plan, site: str) -> list[Link]:
    site_hosts = {gateway.host for gateway in plan.gateways if gateway.site == site}
    servers = [(gateway.host, gateway.get_port(name)) for gateway in plan.gateways for name in GATEWAY_PORT_NAMES]
    servers += [(venue.host, venue.port) for venue in plan.venues]
    return [
        Link(client_host, server_host, port)
        for client_host in plan.hosts
        for server_host, port in servers
        if (client_host in site_hosts) != (server_host in site_hosts)
    ]


def format_rules(links: list[Link], host: str, is_loss: bool) -> str:
    """The rules match arriving packets, because TCP is notified of a drop in its own host's output path."""
    verdict = f"numgen random mod 100 < {LOSS_PERCENT} drop" if is_loss else "drop"
    rules = ""
    for field, sources in (
        ("dport", [(link.client_host, link.port) for link in links if link.server_host == host]),
        ("sport", [(link.server_host, link.port) for link in links if link.client_host == host]),
    ):
        if sources:
            elements = ", ".join(f"{socket.gethostbyname(source)} . {port}" for source, port in sources)
            rules += f"ip saddr . tcp {field} {{ {elements} }} {verdict}\n"
    return rules


def run_nft(script: str) -> None:
    result = subprocess.run(["nft", "--file", "-"], input=script, capture_output=True, text=True)
    if result.returncode != 0:
        raise RunError(f"nft exited with {result.returncode}: {result.stderr.strip()}")


@contextmanager
def drop_packets(plan: Plan, host: str, action: str, links: list[Link]) -> Iterator[None]:
    table = f"table ip rakestone_faults_{plan.gateways[0].first_port}_{action.lower()}"
    rules = format_rules(links, host, action in LOSS_ACTIONS)
    run_nft(f"{table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
    try:
        yield
    finally:
        run_nft(f"delete {table}\n")


@contextmanager
def interrupt_process(process: NodeProcess, action: str, data_directory: Path, disk_iops: int) -> Iterator[None]:
    if action == "COLD_SLOW_DISK":
        with disk.limit_disk_operations(process.get_pid(), data_directory, disk_iops):
            disk.evict_page_cache(process.get_pid(), data_directory)
            yield
        return
    if action == "PAUSE":
        process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            process.send_signal(signal.SIGCONT)
        if process.get_exit_code() == -signal.SIGKILL:  # By the watchdog.
            process.start_process()
        return
    process.stop_process(signal.SIGTERM if action == "TERMINATE" else signal.SIGKILL)
    if action == "WIPE_DISK":
        wipe_data_directory(data_directory)
    yield
    process.start_process()
