"""A local cluster that is controlled through the `rakestone` command and signals."""

import json
import os
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from cluster_control import (
    CONFIGURATION_FILE,
    create_environment,
    delete_sync_markers,
    read_configuration,
    read_pids,
    wipe_data_directory,
)

UNKNOWN_OUTCOME_EXIT_CODE = 3
COMMAND_TIMEOUT_S = 150


def wait_for_listener(address: tuple[str, int]) -> int:
    """Return the time of the first successful connection to `address`."""
    deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with suppress(ConnectionRefusedError), socket.create_connection(address):
            return time.monotonic_ns()
        time.sleep(0.01)
    raise TimeoutError(f"nothing listened on {address} for {COMMAND_TIMEOUT_S} s")


class Cluster:
    def __init__(self, launcher: Path, directory: Path) -> None:
        self.launcher = launcher
        self.directory = directory
        self.configuration_path = directory / CONFIGURATION_FILE
        self.environment = create_environment(directory)
        self.configuration_lock = threading.Lock()

    def has_fix_venues(self) -> bool:
        return "fix" in read_configuration(self.directory)["venues"][0]

    def has_watchdog(self) -> bool:
        settings = read_configuration(self.directory).get("gateway", {})
        return self.has_fix_venues() and bool(settings.get("kill_frozen_primary", True))

    def run_command(self, command: str, *paths: Path, exit_codes: tuple[int, ...] = (0,)) -> dict[str, Any]:
        """Repeat `command` while its outcome is unknown, and return its JSON output."""
        deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
        while True:
            arguments = [self.launcher, *command.split(), *paths, "--json"]
            result = subprocess.run(arguments, env=self.environment, capture_output=True, text=True, check=False)
            if result.returncode in exit_codes:
                return json.loads(result.stdout or "{}")
            if result.returncode != UNKNOWN_OUTCOME_EXIT_CODE or time.monotonic() > deadline_s:
                raise RuntimeError(f"'{command}' exited with {result.returncode}: {result.stdout} {result.stderr}")

    def start_nodes(self, options: str = "") -> None:
        """Start each node that is not running, and wait until every replica and session is up."""
        self.run_command(f"cluster start {options} --dir", self.directory)

    def stop_nodes(self) -> None:
        self.run_command("cluster stop --dir", self.directory)
        delete_sync_markers(self.directory)

    def find_primary(self, group_id: int) -> int:
        deadline_s = time.monotonic() + COMMAND_TIMEOUT_S
        while time.monotonic() < deadline_s:
            for replica in self.run_command("status", exit_codes=(0, 1))["groups"][group_id - 1]["replicas"]:
                if replica["role"] == "PRIMARY":
                    return replica["replica_id"]
        raise TimeoutError(f"group {group_id} had no primary for {COMMAND_TIMEOUT_S} s")

    def send_signal(self, group_id: int, replica_id: int, signal_number: signal.Signals) -> None:
        (pid,) = read_pids(self.directory, f"gateway-{group_id}-{replica_id}")
        os.kill(pid, signal_number)

    def resume_gateway(self, group_id: int, replica_id: int) -> None:
        """Send SIGCONT, unless the watchdog of a group with FIX sessions has killed the frozen gateway."""
        if not self.has_watchdog():
            self.send_signal(group_id, replica_id, signal.SIGCONT)
            return
        with suppress(ProcessLookupError):
            for pid in read_pids(self.directory, f"gateway-{group_id}-{replica_id}"):
                os.kill(pid, signal.SIGCONT)

    def wipe_replica(self, group_id: int, replica_id: int) -> None:
        wipe_data_directory(self.directory / f"data/gateway-{group_id}-{replica_id}")

    def restart_gateways(self) -> None:
        for replica_id in range(3):
            for pid in read_pids(self.directory, f"gateway-*-{replica_id}"):
                os.kill(pid, signal.SIGTERM)
            time.sleep(2)
            self.start_nodes()

    def add_venue(self, name: str) -> int:
        """Add and start a venue with the first venue's groups and accounts. Return the time from which it listens."""
        configuration = read_configuration(self.directory)
        is_fix = self.has_fix_venues()
        venue_id = len(configuration["venues"]) + 1
        text = f'\n[[venues]]\nid = {venue_id}\nname = "{name}"\ndata_directory = "data/venue-{venue_id}"\n'
        with socket.create_server(("127.0.0.1", 0)) as trade, socket.create_server(("127.0.0.1", 0)) as cancel:
            address = trade.getsockname()
            text += f'address = "{address[1]}"\n'
            if is_fix:
                text += f'protocol = "fix"\n[venues.fix]\ntarget_comp_id = "{name}"\n'
                text += "" if self.has_watchdog() else 'sequence_reset = "logon"\n'
            else:
                text += f'cancel_address = "{cancel.getsockname()[1]}"\n'
        for session in configuration["sessions"]:
            if session["venue"] == configuration["venues"][0]["name"] and "spare_for" not in session.get("fix", {}):
                text += f'\n[[sessions]]\nid = {session["id"] + 100}\nvenue = "{name}"\ngroup = {session["group"]}\n'
                text += f"accounts = {json.dumps(session.get('accounts', []))}\n"
                if is_fix:
                    text += f'[sessions.fix]\nsender_comp_id = "FIRM{session["id"] + 100}"\n'
        with self.configuration_lock:
            with self.configuration_path.open("a") as file:
                file.write(text)
            self.run_command("keys issue")
            with ThreadPoolExecutor() as threads:
                listen_time_ns = threads.submit(wait_for_listener, address)
                if is_fix:
                    self.restart_gateways()
                self.run_command("config apply")
                self.start_nodes()
                return listen_time_ns.result()
