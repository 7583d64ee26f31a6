"""Starts this build beside a release that has no version in common with it, which must refuse it and lose nothing."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from check_upgrade.build import TIMEOUT_S, Build, require, require_fields, wait_until
from check_upgrade.restart import RestartCheck


class MixedCheck(RestartCheck):
    """Each step applies to the replicas with one ID, in all groups."""

    def __init__(self, released: Build, current: Build, layout: str) -> None:
        super().__init__(released, current, layout)
        self.outcomes: list[dict] = []

    def check_refusals(self) -> None:
        self.released.create_cluster(self.layout)
        self.trade_and_retry()
        self.released.take_snapshots()
        self.trade_and_retry()
        group_ids = [group["group_id"] for group in self.released.read_json("status")[0]["groups"]]

        # One replica of this build activates nothing, so the release can still use its directory.
        self.released.stop_replica(2, signal.SIGTERM)
        with self.run_replicas(self.current, group_ids, 2):
            self.wait_for_refusal(group_ids, 2)
            self.trade_and_retry()
        self.released.run_command("cluster start --dir {directory}")
        self.trade_and_retry()

        # Two of them are a majority, which activates its version without the third.
        self.released.stop_replica(1, signal.SIGKILL)
        self.released.stop_replica(2, signal.SIGKILL)
        with self.run_replicas(self.current, group_ids, 1), self.run_replicas(self.current, group_ids, 2):
            self.wait_for_refusal(group_ids, 1)
            self.trade_and_retry()
            self.released.stop_replica(0, signal.SIGKILL)
        self.current.run_command("cluster start --dir {directory}")
        self.trade_and_retry()
        self.close_and_reconcile()

    def trade_and_retry(self) -> None:
        """Every earlier request must keep its outcome, and new orders must be acked."""
        require_fields(self.strategy.send_requests(self.strategy.requests), self.outcomes, "retries")
        self.trade_new_orders()
        self.outcomes = self.strategy.send_requests(self.strategy.requests)

    @contextmanager
    def run_replicas(self, build: Build, group_ids: list[int], replica_id: int) -> Iterator[None]:
        """`cluster start` would wait for them to join."""
        processes = []
        try:
            for group_id in group_ids:
                with (self.directory / f"logs/mixed-{group_id}-{replica_id}.log").open("w") as log:
                    command = f"gateway --group {group_id} --replica {replica_id}"
                    processes.append(build.start_command(command, output=log, errors=subprocess.STDOUT))
            yield
        finally:
            for process in processes:
                process.terminate()
            for process in processes:
                process.wait(TIMEOUT_S)

    def wait_for_refusal(self, group_ids: list[int], replica_id: int) -> None:
        for group_id in group_ids:
            log = self.directory / f"logs/mixed-{group_id}-{replica_id}.log"
            wait_until(lambda log=log: "UNSUPPORTED_VERSION" in log.read_text(), f"UNSUPPORTED_VERSION in {log}")
        output, _ = self.current.run_command("status --timeout 10", exit_codes=(0, 1))
        require("no common version" in output, f"'status' did not name the mixed releases: {output}")
