"""The description of a run, which every host reads."""

import dataclasses
import json
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from cluster_control import CONFIGURATION_FILE

LAUNCHER = Path(__file__).resolve().parents[2] / "bin/rakestone"
INITIAL_CONFIGURATION_FILE = "cluster-initial.toml"
"""The configuration of the release that an upgrade starts from, which rejects later keys."""

PLAN_FILE = "plan.json"
RECORD_FILE = "host.json"
OUTAGES_FILE = "outages.json"
GATEWAY_PORT_NAMES = ("replication", "strategy", "admin", "http")


class RunError(Exception):
    """A failure whose message is complete without a traceback."""


@dataclass(frozen=True)
class Gateway:
    group_id: int
    replica_id: int
    host: str
    first_port: int
    site: str | None
    is_learner: bool

    @property
    def name(self) -> str:
        return f"gateway-{self.group_id}-{self.replica_id}"

    @property
    def options(self) -> list[str]:
        return [f"--group={self.group_id}", f"--replica={self.replica_id}"]

    def get_port(self, port_name: str) -> int:
        return self.first_port + GATEWAY_PORT_NAMES.index(port_name)


@dataclass(frozen=True)
class Venue:
    name: str
    host: str
    port: int
    group_ids: list[int]


@dataclass(frozen=True)
class Load:
    host: str
    port: int
    """Open while the host's load runs. It carries no data, and only shows the others when to stop."""
    first_strategy_id: int
    last_strategy_id: int


@dataclass(frozen=True)
class Fault:
    time_s: float
    duration_s: float
    action: str
    group_id: int
    site: str | None = None


@dataclass(frozen=True)
class ReleaseChange:
    time_s: int
    replica_id: int
    is_rollback: bool


@dataclass(frozen=True)
class Plan:
    description: str
    duration_s: int
    load_duration_s: int
    load_options: list[str]
    disk_iops: int
    uses_quickfixj: bool
    gateways: list[Gateway]
    venues: list[Venue]
    loads: list[Load]
    faults: list[Fault]
    initial_launcher: str | None
    """The release that the gateways run until their upgrade."""
    release_changes: list[ReleaseChange]
    promise_check_seed: int | None

    @property
    def has_history(self) -> bool:
        return "--history" in self.load_options

    @property
    def hosts(self) -> list[str]:
        return list(dict.fromkeys(node.host for nodes in (self.gateways, self.venues, self.loads) for node in nodes))

    def get_replicas(self, group_id: int) -> list[Gateway]:
        """Return the group's voters."""
        return [gateway for gateway in self.gateways if gateway.group_id == group_id and not gateway.is_learner]

    def get_launcher(self, replica_id: int, time_s: float) -> str | None:
        """Return `initial_launcher` if the replica runs that release at `time_s`, and None if it runs this one."""
        changes = [each for each in self.release_changes if each.replica_id == replica_id and each.time_s <= time_s]
        return self.initial_launcher if not changes or changes[-1].is_rollback else None

    def write_file(self, directory: Path) -> None:
        (directory / PLAN_FILE).write_text(json.dumps(dataclasses.asdict(self), indent=1))


def read_plan(directory: Path) -> Plan:
    fields = json.loads((directory / PLAN_FILE).read_text())
    types = {"gateways": Gateway, "venues": Venue, "loads": Load, "faults": Fault, "release_changes": ReleaseChange}
    for key, item_type in types.items():
        fields[key] = [item_type(**item) for item in fields[key]]
    return Plan(**fields)


def build_command(cluster_directory: Path, arguments: Sequence[str], initial_launcher: str | None) -> list[str]:
    file_name = INITIAL_CONFIGURATION_FILE if initial_launcher else CONFIGURATION_FILE
    return [initial_launcher or str(LAUNCHER), *arguments, f"--config={cluster_directory / file_name}"]


def run_rakestone(cluster_directory: Path, *arguments: str, launcher: str | None = None) -> None:
    result = subprocess.run(build_command(cluster_directory, arguments, launcher), capture_output=True, text=True)
    if result.returncode != 0:
        raise RunError(
            f"rakestone {arguments[0]} exited with {result.returncode}: {(result.stderr or result.stdout).strip()}"
        )


def create_empty_directory(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise RunError(f"{directory} is not empty")
