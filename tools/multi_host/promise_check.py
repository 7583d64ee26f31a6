"""Runs tools/promise-check on the venues' host, whose monotonic clock is that of the ledgers."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .plan import LAUNCHER, OUTAGES_FILE, Plan, RunError

STRATEGY_COUNT = 4
SYMBOL_COUNT = 3
NEXT_DAY_DURATION_S = 25
"""`load` runs within one trading day, so it ends this long before the run does."""

LOAD_DRAIN_S = 3
SILENT_ACTIONS = ("PAUSE", "ISOLATE_FROM_VENUE", "ISOLATE_EACH_FROM_VENUE")
"""After these, a FIX venue keeps the old logon until its timeout."""

VENUE_SWITCHES = {"partial_fill_probability": 0.3, "reject_probability": 0.02, "bust_probability": 0.01}


@contextmanager
def run_check(plan: Plan, start_time_s: int, cluster_directory: Path, output_directory: Path) -> Iterator[None]:
    """The record is large, so it is written beside the nodes' temporary directory."""
    root = LAUNCHER.parents[1]
    log_path = output_directory / "promise-check.log"
    record_directory = f"{cluster_directory.parent}-record"
    activation_time_s = max((change.time_s for change in plan.release_changes), default=0)
    command = [
        sys.executable,
        str(root / "tools/promise-check"),
        f"--attach={cluster_directory}",
        f"--seed={plan.promise_check_seed}",
        f"--activate-at={start_time_s + activation_time_s}",
        f"--roll-day-at={start_time_s + plan.load_duration_s + LOAD_DRAIN_S}",
        f"--outages-file={output_directory / OUTAGES_FILE}",
        f"--output-directory={record_directory}",
        *(
            f"--silent-fault-at={start_time_s + fault.time_s}"
            for fault in plan.faults
            if fault.action in SILENT_ACTIONS
        ),
        f"--host-faults-from={start_time_s + max((f.time_s + f.duration_s for f in plan.faults), default=0)}",
    ]
    environment = os.environ | {"PYTHONPATH": str(root / "python/src")}
    with log_path.open("w") as log, subprocess.Popen(command, env=environment, stdout=log, stderr=log) as process:
        try:
            yield
        except BaseException:
            (cluster_directory / "stop-strategies").touch()
            raise
    if process.returncode != 0:
        raise RunError(f"promise-check exited with {process.returncode}; see {log_path.name} and {record_directory}")
