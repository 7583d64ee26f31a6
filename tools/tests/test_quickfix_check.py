"""Runs the fault schedule of `tools/quickfix-check` against a model of the watchdog, without QuickFIX or a gateway."""

import contextlib
import io
import re
import runpy
import signal
import tempfile
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

from promise_check.cluster import Cluster

TOOL = runpy.run_path(str(Path(__file__).resolve().parents[1] / "quickfix-check"))


class FakeCluster(Cluster):
    """Has a FIX venue, so a watchdog kills a paused primary unless the configuration disables it."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory / "unused-launcher", directory)
        self.sent_signals: list[signal.Signals] = []

    def run_command(self, command: str, *paths: Path, exit_codes: tuple[int, ...] = (0,)) -> dict[str, Any]:
        if command.startswith("cluster start") and not self.configuration_path.exists():
            (self.directory / "data").mkdir()
            watchdog_settings = re.findall(r"--set (gateway\.kill_frozen_primary=\w+)", command)
            self.configuration_path.write_text("\n".join([*watchdog_settings, "[[venues]]", "[venues.fix]"]))
        return {}

    def stop_nodes(self) -> None:
        pass

    def find_primary(self, group_id: int) -> int:
        return 0

    def send_signal(self, group_id: int, replica_id: int, signal_number: signal.Signals) -> None:
        if signal_number == signal.SIGCONT and self.has_watchdog():
            raise ProcessLookupError(f"the watchdog has killed replica {replica_id}")
        self.sent_signals.append(signal_number)


class QuickFixCheckTest(unittest.TestCase):
    def test_paused_primary_resumes(self) -> None:
        cluster = FakeCluster(Path(self.enterContext(tempfile.TemporaryDirectory())))
        self.enterContext(contextlib.redirect_stdout(io.StringIO()))
        self.enterContext(mock.patch("time.sleep"))
        self.enterContext(mock.patch("time.monotonic", side_effect=[0, 0, 0, 0, 60]))
        TOOL["create_cluster"](cluster, "resend")

        TOOL["inject_faults"](cluster, end_time_s=60)

        self.assertEqual(cluster.sent_signals, [signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT])
