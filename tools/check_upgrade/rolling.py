"""Upgrades one replica at a time under load, rolls back, upgrades again, activates, and checks the history."""

import signal
import time
from collections.abc import Callable

from check_upgrade.build import TIMEOUT_S, Build, require, wait_until
from cluster_control import wipe_data_directory

REQUESTS_PER_SECOND = 2000


class RollingCheck:
    """Each step applies to the replicas with one ID, in all groups. The load and the venues stay on the release."""

    def __init__(self, released: Build, current: Build, layout: str) -> None:
        self.directory = current.directory
        self.layout = layout
        self.released = released
        self.current = current
        self.status_builds: tuple[Build, ...] = (released, current)

    def check_upgrade(self, load_duration_s: int) -> str:
        """Return a summary of the load."""
        self.released.create_cluster(self.layout)
        history_options = "--old-retry-rate 50 --random-ids --history --output {directory}/history"
        summary = self.run_under_load(self.released, load_duration_s, self.replace_builds, history_options)
        self.current.run_command("day close")
        self.current.run_command("cluster stop --dir {directory}")
        self.current.run_command("export-ledger --output {directory}/history")
        self.current.run_command("verify {directory}/history")
        self.current.run_command("reconcile")
        return summary

    def run_under_load(
        self, build: Build, load_duration_s: int, steps: Callable[[], None], options: str = "--output {directory}/load"
    ) -> str:
        """Run `steps` during the load of `build`, which must break no promise. Return a summary."""
        initial_count = self.count_acked_requests()
        with build.start_command(f"load --rate {REQUESTS_PER_SECOND} --duration {load_duration_s} {options}") as load:
            try:
                wait_until(lambda: self.count_acked_requests() > initial_count + REQUESTS_PER_SECOND, "the load")
                start_time_s = time.monotonic()
                steps()
                duration_s = time.monotonic() - start_time_s
                require(duration_s < load_duration_s - 5, f"the steps took {duration_s:.0f} s; raise --load-duration")
                output, errors = load.communicate(timeout=load_duration_s + TIMEOUT_S)
            finally:
                load.terminate()
        require(load.returncode == 0, f"'load' exited with {load.returncode}: {output[-2000:]}{errors[-2000:]}")
        self.require_trading()
        totals = next(line for line in output.splitlines() if line.startswith("Requests"))
        return f"the steps took {duration_s:.0f} s. {totals}"

    def replace_builds(self) -> None:
        self.released.take_snapshots()
        self.restart_replica(1, self.current)
        self.restart_replica(2, self.current, is_wiped=True)
        version = max(
            replica["replication"]["versions"]["supported"]["max"] for replica in self.current.read_replicas()
        )
        output, _ = self.current.run_command(f"activate-version {version}", exit_codes=(1,))
        require("must support" in output, f"'activate-version' was refused for another cause: {output}")
        self.restart_replica(0, self.current)

        # The release must read the snapshots and the journal of this build, on its disk and from a peer.
        self.current.take_snapshots()
        self.restart_replica(2, self.released, is_wiped=True)
        self.restart_replica(1, self.released, signal.SIGKILL)
        self.restart_replica(0, self.released)
        self.released.run_command("journal verify --group 1 --replica 0")

        for replica_id in (1, 2, 0):
            self.restart_replica(replica_id, self.current)
        self.current.run_command(f"activate-version {version}")
        self.current.take_snapshots()
        versions = {replica["replication"]["versions"]["active"] for replica in self.current.read_replicas()}
        require(versions == {version}, f"the active versions are {versions}, expected {version}")
        self.current.stop_replica(0, signal.SIGKILL)
        self.released.require_refusal("gateway --group 1 --replica 0")
        self.start_replicas(self.current)

    def restart_replica(
        self, replica_id: int, build: Build, signal_number: int = signal.SIGTERM, *, is_wiped: bool = False
    ) -> None:
        self.current.stop_replica(replica_id, signal_number)
        for data_directory in self.directory.glob(f"data/gateway-*-{replica_id}") if is_wiped else ():
            wipe_data_directory(data_directory)
        self.start_replicas(build)

    def start_replicas(self, build: Build) -> None:
        """Start the stopped replicas, and wait until they have caught up and more requests are acked."""
        build.run_command("cluster start --dir {directory}")
        self.require_trading()
        acked_count = self.count_acked_requests()
        wait_until(lambda: self.count_acked_requests() > acked_count, "an acked request; see --load-duration")

    def require_trading(self) -> None:
        """A digest mismatch or an alarm keeps the state from TRADING."""
        for build in self.status_builds:
            wait_until(lambda build=build: build.read_json("status --timeout 10")[0]["state"] == "TRADING", "TRADING")

    def count_acked_requests(self) -> int:
        replicas = self.status_builds[-1].read_replicas()
        return sum(replica["engine"]["counters"]["acked_count"] for replica in replicas if replica["role"] == "PRIMARY")
