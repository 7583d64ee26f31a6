"""Merge the hosts' results, verify the history and print every run. Exits with 1 if any run failed."""

import argparse
import itertools
import json
import subprocess
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

from .faults import NETWORK_ACTIONS
from .plan import LAUNCHER, OUTAGES_FILE, PLAN_FILE, RECORD_FILE, read_plan

OUTAGE_REASONS = ("SESSION_DOWN", "CAPACITY", "ORDER_TOO_OLD")
OUTAGE_DETECTION_S = 0.5


def parse_external_fault(text: str) -> tuple[float, str]:
    unix_time, label = text.split("=", 1)
    return float(unix_time), label


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directories", type=Path, nargs="+", help="searched recursively for outputs of 'run'")
    parser.add_argument("--max-wait-ms", type=float, default=1000, help="a longer wait fails the run")
    parser.add_argument(
        "--external-fault",
        type=parse_external_fault,
        action="append",
        default=[],
        metavar="UNIX_TIME=LABEL",
        help="a fault that was injected from outside",
    )


def execute_command(arguments: argparse.Namespace) -> int:
    runs: dict[int, dict[Path, Any]] = {}
    has_failure = False
    for path in sorted({path.resolve() for parent in arguments.directories for path in parent.rglob(RECORD_FILE)}):
        record = json.loads(path.read_text())
        runs.setdefault(record["start_time_s"], {})[path.parent] = record
    for start_time_s, records in sorted(runs.items()):
        failures = RunReport(start_time_s, records).print_report(arguments)
        print("\n".join(f"  FAILED: {failure}" for failure in failures) or "  PASSED")
        has_failure |= bool(failures)
    if not runs:
        print(f"FAILED: no {RECORD_FILE} in {', '.join(map(str, arguments.directories))}")
    return 1 if has_failure or not runs else 0


def compute_cpu_percentages(cpu_ticks: list[list[int]]) -> list[tuple[float, float]]:
    """Return the busy and steal percentages of each second."""
    percentages = []
    for before, after in itertools.pairwise(cpu_ticks):
        total, idle, steal = (end - start for start, end in zip(before, after, strict=True))
        percentages.append((100 * (total - idle - steal) / max(total, 1), 100 * steal / max(total, 1)))
    return percentages


class RunReport:
    def __init__(self, start_time_s: int, records: dict[Path, Any]) -> None:
        self._start_time_s = start_time_s
        self._records = records
        self._plan = read_plan(next(iter(records)))
        self._cpu = {record["host"]: compute_cpu_percentages(record["cpu_ticks"]) for record in records.values()}
        self._loads = [json.loads(path.read_text()) for path in self._find_files("load/report.json")]
        self._outages = [
            (name, start_time - start_time_s, end_time - start_time_s)
            for path in self._find_files(OUTAGES_FILE)
            for name, intervals in json.loads(path.read_text()).items()
            for start_time, end_time in intervals
        ]
        self._failures = [f"{record['host']}: {error}" for record in records.values() for error in record["errors"]]

    def print_report(self, arguments: argparse.Namespace) -> list[str]:
        """Return the reasons why the run failed."""
        print(f"Run at {self._start_time_s}: {self._plan.description}")
        if len({path.read_text() for path in self._find_files(PLAN_FILE)}) > 1:
            return ["the hosts have different plans"]
        self._print_hosts()
        self._print_traffic(arguments.max_wait_ms)
        self._print_faults(arguments.external_fault)
        self._verify_history()
        for path in self._find_files("promise-check.log"):
            print("  " + path.read_text().strip().replace("\n", "\n  "))
        return self._failures

    def _find_files(self, pattern: str) -> list[Path]:
        return [path for directory in self._records for path in directory.glob(pattern)]

    def _print_hosts(self) -> None:
        print(f"  {'host':<20}{'busy_%':>8}{'steal_%':>9}{'max_steal_%':>13}")
        for host in self._plan.hosts:
            if self._cpu.get(host):
                busy, steal = zip(*self._cpu[host], strict=True)
                print(f"  {host:<20}{sum(busy) / len(busy):8.1f}{sum(steal) / len(steal):9.1f}{max(steal):13.1f}")
            else:
                self._failures.append(f"{host} has no record of the load period")

    def _print_traffic(self, limit_ms: float) -> None:
        if len(self._loads) != len(self._plan.loads):
            self._failures.append(f"{len(self._loads)} of {len(self._plan.loads)} load hosts have a report")
        totals = {key: sum(load[key] for load in self._loads) for key in ("requests", "achieved_rate", "unanswered")}
        denials: Counter[str] = sum((Counter(load["denied"]) for load in self._loads), Counter())
        max_wait_ms = max((load["max_wait_ms"] for load in self._loads), default=0)
        print(" ", *(f"{key}={value}" for key, value in {**totals, "max_wait_ms": max_wait_ms, **denials}.items()))
        outage_reasons = set(OUTAGE_REASONS)
        if self._outages:
            max_wait_ms = self._compute_max_wait_outside_outages_ms()
            outage_reasons -= {"ORDER_TOO_OLD", "SESSION_DOWN"}  # These denials also count as waits.
            intervals = ", ".join(f"{name} {start_s:.1f} to {end_s:.1f} s" for name, start_s, end_s in self._outages)
            print(f"  max_wait_ms={max_wait_ms}, except in these outages: {intervals}")
        if max_wait_ms > limit_ms:
            self._failures.append(f"max_wait_ms {max_wait_ms} exceeds {limit_ms}")
        if unserved_count := totals["unanswered"] + sum(denials[reason] for reason in outage_reasons):
            self._failures.append(f"{unserved_count} requests are unanswered or denied with {'/'.join(OUTAGE_REASONS)}")
        counts = [record["takeover_counts"] or [0] for record in self._records.values()]
        print(f"  takeovers={sum(each[-1] - each[0] for each in counts)}")

    def _compute_max_wait_outside_outages_ms(self) -> float:
        waits_us = [
            point["wait_us"]["max"]
            for load in self._loads
            for second, point in enumerate(load["series"])
            if not any(
                start_s - OUTAGE_DETECTION_S < second + 1 and second < end_s for _, start_s, end_s in self._outages
            )
        ]
        return float(max(waits_us, default=0)) / 1000

    def _list_injected_faults(self) -> list[tuple[float, str]]:
        injected_faults = []
        for index, fault in enumerate(self._plan.faults):
            parts = [
                part for record in self._records.values() for part in record["injections"] if part["index"] == index
            ]
            targets = {part["target"] for part in parts}
            expected_count = len(self._plan.hosts) if fault.action in NETWORK_ACTIONS else 1
            if len(parts) != expected_count or len(targets) != 1:
                self._failures.append(f"{len(parts)} of {expected_count} hosts injected {fault} into {sorted(targets)}")
            if parts:
                injected_faults.append((min(part["time_s"] for part in parts), f"{fault.action} {min(targets)}"))
        for record in self._records.values():
            resumptions = [part for part in record["injections"] if part["index"] is None]
            injected_faults += [(part["time_s"], f"POWER_LOSS {part['target']}") for part in resumptions]
        return injected_faults

    def _print_faults(self, external_faults: list[tuple[float, str]]) -> None:
        """A row covers the requests that were due from the second before its fault until the next row."""
        periods = [(unix_time - self._start_time_s, label) for unix_time, label in external_faults]
        periods += [(0, "start"), *self._list_injected_faults()]
        periods += [
            (change.time_s, f"{'ROLLBACK' if change.is_rollback else 'UPGRADE'} replica {change.replica_id}")
            for change in self._plan.release_changes
        ]
        periods = sorted(period for period in periods if 0 <= period[0] < self._plan.duration_s)
        bounds = [max(0, int(time_s) - 1) for time_s, _ in periods] + [self._plan.duration_s + 1]
        print(f"  {'time_s':>6}  {'fault':<40}{'max_wait_ms':>12}{'max_steal_%':>13}")
        for (time_s, label), (start, end) in zip(periods, itertools.pairwise(bounds), strict=True):
            seconds = slice(start, max(end, int(time_s) + 1))
            wait_us = max(
                (point["wait_us"]["max"] for load in self._loads for point in load["series"][seconds]), default=0
            )
            max_steal = max((steal for samples in self._cpu.values() for _, steal in samples[seconds]), default=0)
            print(f"  {time_s:6.1f}  {label:<40}{wait_us / 1000:12.0f}{max_steal:13.1f}")

    def _verify_history(self) -> None:
        traces = self._find_files("load/trace.csv")
        ledgers = self._find_files("ledger/venue.csv")
        if not self._plan.has_history:
            print("  No --history: each load host checked its own events, and no ledger was checked.")
        elif (len(traces), len(ledgers)) != (len(self._plan.loads), len({venue.host for venue in self._plan.venues})):
            self._failures.append(f"the history is incomplete: {len(traces)} traces and {len(ledgers)} ledgers")
        else:
            with tempfile.TemporaryDirectory() as directory:
                for index, path in enumerate(traces + ledgers):
                    Path(directory, f"part-{index}").symlink_to(path.parent)
                for name in ("history.json", "symbols.csv", "limits.csv"):
                    Path(directory, name).symlink_to(traces[0].with_name(name))
                result = subprocess.run([LAUNCHER, "verify", directory], capture_output=True, text=True)
            print("  " + (result.stdout + result.stderr).strip().replace("\n", "\n  "))
            if result.returncode != 0:
                self._failures.append(f"verify exited with {result.returncode}")
