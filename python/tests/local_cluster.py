"""A real cluster in a temporary directory, driven through bin/rakestone."""

import csv
import json
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

LAUNCHER = Path(__file__).parents[2] / "bin/rakestone"


def run_command(*arguments: str | Path) -> str:
    return subprocess.run([LAUNCHER, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.configuration_path = directory / "cluster.toml"

    def start_nodes(self, *options: str) -> None:
        """Start every node that is not running, and return when the cluster is trading."""
        run_command("cluster", "start", "--dir", self.directory, "--jvm-option=-XX:TieredStopAtLevel=1", *options)

    def find_primary_id(self) -> int:
        status = json.loads(run_command("status", "--config", self.configuration_path, "--json"))
        (primary,) = (replica for replica in status["groups"][0]["replicas"] if replica["role"] == "PRIMARY")
        return int(primary["replica_id"])

    def find_primary_pid(self) -> int:
        return int((self.directory / f"run/gateway-1-{self.find_primary_id()}.pid").read_text())

    def read_ledger(self, strategy_id: int, *row_types: str) -> list[dict[str, str]]:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "venue.csv"
            run_command("export-ledger", "--config", self.configuration_path, "--output", directory)
            with path.open(newline="") as file:
                rows = csv.DictReader(file)
                return [row for row in rows if row["strategy"] == str(strategy_id) and row["type"] in row_types]

    def stop_nodes(self) -> None:
        run_command("cluster", "stop", "--dir", self.directory)
        cluster_id = tomllib.loads(self.configuration_path.read_text())["cluster_id"]
        for marker_path in Path("/dev/shm").glob(f"rakestone-{cluster_id:016x}-*.witness"):
            marker_path.unlink()


@contextmanager
def start_cluster(*options: str) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory))
        cluster.start_nodes("--venues=ALPHA", "--strategies=10", "--set=gateway.spin=off", *options)
        try:
            yield cluster
        finally:
            cluster.stop_nodes()
