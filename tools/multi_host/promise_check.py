"""Runs tools/promise-check on the venues' host, whose monotonic clock is that of the ledgers."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .plan import LAUNCHER, RunError

STRATEGY_COUNT = 4
SYMBOL_COUNT = 3
VENUE_SWITCHES = {"partial_fill_probability": 0.3, "reject_probability": 0.02, "bust_probability": 0.01}


@contextmanager
def run_check(cluster_directory: Path, output_directory: Path, seed: int) -> Iterator[None]:
    """The record is large, so it is written beside the nodes' temporary directory."""
    root = LAUNCHER.parents[1]
    log_path = output_directory / "promise-check.log"
    record_directory = f"{cluster_directory.parent}-record"
    command = [
        sys.executable,
        str(root / "tools/promise-check"),
        f"--attach={cluster_directory}",
        f"--seed={seed}",
        f"--output-directory={record_directory}",
    ]
    environment = os.environ | {"PYTHONPATH": str(root / "python/src")}
    with log_path.open("w") as log, subprocess.Popen(command, env=environment, stdout=log, stderr=log) as process:
        try:
            yield
        finally:
            (cluster_directory / "stop-strategies").touch()
    if process.returncode != 0:
        raise RunError(f"promise-check exited with {process.returncode}; see {log_path.name} and {record_directory}")
