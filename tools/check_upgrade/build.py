"""Runs the commands of a checkout on a local cluster."""

import contextlib
import csv
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO

from cluster_control import create_environment, delete_sync_markers, read_pids

VENUES_BY_LAYOUT = {"shared": ["ALPHA"], "per-venue": ["ALPHA", "BRAVO"], "per-account": ["ALPHA", "BRAVO"]}
SETTINGS = (
    "gateway.warm_up=off",
    "gateway.spin=off",
    "gateway.journal_affinity=off",
    "gateway.preallocation=off",
    "gateway.segment_size_mib=1",
    "capacities.max_open_orders=20000",
    "capacities.max_replace_aliases=20000",
    "capacities.max_positions=20000",
    "capacities.max_orders_per_second=20000",
)
SYMBOLS_CSV = "symbol,reference_price,tick_size,lot_size\n" + "".join(
    f"SYM{number},100,0.01,1\n" for number in range(1, 21)
)
TIMEOUT_S = 120
REFUSAL_PATTERN = re.compile("formatVersion|format version|this build")


class CheckError(Exception):
    pass


def require(condition: bool, problem: str) -> None:
    if not condition:
        raise CheckError(problem)


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        require(time.monotonic() < deadline_s, f"timeout while waiting for {description}")
        time.sleep(0.05)


def is_running(pid: int) -> bool:
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True, check=False).stdout
    return state.strip()[:1] not in ("", "Z")


def require_fields(actual: object, expected: object, path: str) -> None:
    """Compare two JSON values. An object of `actual` may have additional keys."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        for key, value in expected.items():
            require_fields(actual.get(key), value, f"{path}/{key}")
    elif isinstance(expected, list) and isinstance(actual, list):
        for index, (element, expected_element) in enumerate(zip(actual, expected, strict=False)):
            require_fields(element, expected_element, f"{path}/{index}")
        require(len(actual) == len(expected), f"{path} has {len(actual)} elements, expected {len(expected)}")
    else:
        require(actual == expected, f"{path} is {actual!r}, expected {expected!r}")


@dataclass(frozen=True)
class Build:
    """The commands of one checkout, applied to the cluster in `directory`."""

    checkout: Path
    directory: Path
    venue_protocol: str = "simulated"
    start_options: str = ""
    symbols_csv: str = SYMBOLS_CSV

    def start_command(
        self, command: str, output: IO[str] | int = subprocess.PIPE, errors: int = subprocess.PIPE
    ) -> subprocess.Popen[str]:
        arguments = [word.replace("{directory}", str(self.directory)) for word in command.split()]
        return subprocess.Popen(
            [self.checkout / "bin/rakestone", *arguments],
            env=create_environment(self.directory),
            stdout=output,
            stderr=errors,
            text=True,
        )

    def run_command(self, command: str, exit_codes: tuple[int, ...] = (0,)) -> tuple[str, str]:
        process = self.start_command(command)
        try:
            output, errors = process.communicate(timeout=2 * TIMEOUT_S)
        finally:
            process.kill()
        require(process.returncode in exit_codes, f"'{command}' exited with {process.returncode}: {output}{errors}")
        return output, errors

    def read_json(self, command: str) -> list[dict]:
        output, errors = self.run_command(f"{command} --json", exit_codes=(0, 1))
        require(bool(output), f"'{command}' printed nothing: {errors}")
        return [json.loads(text) for text in ([output] if output.startswith("{\n") else output.splitlines())]

    def read_replicas(self) -> list[dict]:
        return [
            replica for group in self.read_json("status --timeout 10")[0]["groups"] for replica in group["replicas"]
        ]

    def read_halts(self) -> list[dict]:
        return [replica["engine"]["halts"] for replica in self.read_replicas() if replica["role"] == "PRIMARY"]

    def read_audit_trail(self) -> list[dict]:
        path = self.directory.with_name("audit.csv")
        self.run_command(f"audit export --output {{directory}}/../{path.name}")
        with path.open(newline="") as file:
            return list(csv.DictReader(file))

    def take_snapshots(self) -> None:
        previous = [replica["journal"]["snapshot_index"] for replica in self.read_replicas()]
        self.run_command("snapshot take")
        wait_until(
            lambda: all(
                replica["journal"]["snapshot_index"] > index
                for replica, index in zip(self.read_replicas(), previous, strict=True)
            ),
            "the snapshots",
        )

    def require_answers(self, answers: dict[str, list[dict]]) -> None:
        for command, expected in answers.items():
            require_fields(self.read_json(command), expected, f"'{command}' ")

    def read_versions(self) -> range:
        """Return the versions under which this build can trade. Release 0.1.0 reports none."""
        versions = self.read_replicas()[0]["replication"].get("versions", {"supported": {"min": 1, "max": 1}})
        return range(versions["supported"]["min"], versions["supported"]["max"] + 1)

    def create_cluster(self, layout: str) -> None:
        self.directory.mkdir()
        self.directory.with_name("symbols.csv").write_text(self.symbols_csv)
        protocol_option = "" if self.venue_protocol == "simulated" else f"--venue-protocol {self.venue_protocol}"
        self.run_command(
            f"cluster start --dir {{directory}} --layout {layout} --strategies 6 {protocol_option} "
            f"{self.start_options} "
            f"--venues {','.join(VENUES_BY_LAYOUT[layout])} --symbols-file {{directory}}/../symbols.csv "
            + " ".join(f"--set {setting}" for setting in SETTINGS)
        )

    def require_refusal(self, command: str) -> None:
        """Check that this build refuses data of a later version. Release 0.2.0 exits with 1 for a later format."""
        _, errors = self.run_command(command, exit_codes=(1, 2))
        require(bool(REFUSAL_PATTERN.search(errors)), f"'{command}' did not name the version as the cause: {errors}")

    def get_example_class_path(self) -> str:
        """Release 0.2.0 and earlier have their modules at the root."""
        is_nested = (self.checkout / "server/cli").is_dir()
        examples, cli = ("clients/examples", "server/cli") if is_nested else ("examples", "cli")
        return f"{self.checkout / examples}/target/classes:{self.checkout / cli}/target/lib/*"

    def stop_replica(self, replica_id: int, signal_number: int) -> None:
        """Stop the replicas with this ID in all groups."""
        pids = read_pids(self.directory, f"gateway-*-{replica_id}")
        require(bool(pids) and all(map(is_running, pids)), f"replica {replica_id} has exited in a group")
        for pid in pids:
            os.kill(pid, signal_number)
        wait_until(lambda: not any(map(is_running, pids)), f"the exit of replica {replica_id}")

    def kill_cluster(self) -> None:
        pids = read_pids(self.directory, "*")
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)), "the exit of every node")

    def stop_cluster(self) -> None:
        """Also delete its sync marker files."""
        with contextlib.suppress(CheckError):
            self.run_command("cluster stop --dir {directory}")
            delete_sync_markers(self.directory)
