"""Merge the hosts' results, verify the history and print every run. Exits with 1 if any run failed."""

import argparse
import itertools
import json
import subprocess
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

from . import metrics
from .faults import NETWORK_ACTIONS
from .plan import LAUNCHER, OUTAGES_FILE, PLAN_FILE, RECORD_FILE, read_plan

OUTAGE_REASONS = ("SESSION_DOWN", "CAPACITY", "ORDER_TOO_OLD")
OUTAGE_DETECTION_S = 0.5
LATENCIES_FILE = "latencies.json"


def parse_external_fault(text: str) -> tuple[float, str]:
    unix_time, label = text.split("=", 1)
    return float(unix_time), label


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directories", type=Path, nargs="+", help="searched recursively for outputs of 'run'")
    parser.add_argument("--max-wait-ms", type=float, default=1000, help="a longer wait fails the run")
    parser.add_argument(
        "--common-clock",
        action="store_true",
        help="the venue and load hosts' clocks agree within their one-way delay, so waits end at the venue",
    )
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
        self._latencies: dict[str, Any] = {}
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
        self._verify_history(arguments.common_clock)
        self._print_traffic(arguments.max_wait_ms)
        first_fault_time_s = self._print_faults(arguments.external_fault)
        self._print_gateways(first_fault_time_s)
        for path in self._find_files("promise-check.log"):
            print("  " + path.read_text().strip().replace("\n", "\n  "))
        return self._failures

    def _find_files(self, pattern: str) -> list[Path]:
        return [path for directory in self._records for path in directory.glob(pattern)]

    def _get_max_wait_ms(self, seconds: slice, key: str = "series") -> float:
        """Without a history, a wait ends at the venue's answer, and new orders have no series of their own."""
        reports = [self._latencies] if self._latencies else self._loads
        points = [point for report in reports for point in report.get(key, report["series"])[seconds]]
        return round(float(max((point["wait_us"]["max"] for point in points), default=0)) / 1000, 1)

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
        max_wait_ms = self._get_max_wait_ms(slice(None))
        print(" ", *(f"{key}={value}" for key, value in {**totals, "max_wait_ms": max_wait_ms, **denials}.items()))
        for report in [self._latencies] if self._latencies else self._loads:
            for name, latency in report["latency_us"].items():
                if latency["count"]:
                    print(f"  {name}_us:", *(f"{key}={value:.0f}" for key, value in latency.items()))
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
        waits_ms = [
            self._get_max_wait_ms(slice(second, second + 1))
            for second in range(max((len(load["series"]) for load in self._loads), default=0))
            if not any(
                start_s - OUTAGE_DETECTION_S < second + 1 and second < end_s for _, start_s, end_s in self._outages
            )
        ]
        return max(waits_ms, default=0)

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
                label = f"{fault.action} {fault.site or min(targets)}"
                injected_faults.append((min(part["time_s"] for part in parts), label))
        for record in self._records.values():
            resumptions = [part for part in record["injections"] if part["index"] is None]
            injected_faults += [(part["time_s"], f"POWER_LOSS {part['target']}") for part in resumptions]
        return injected_faults

    def _print_faults(self, external_faults: list[tuple[float, str]]) -> float:
        """Return the first fault's time. A row covers the requests due from the second before it until the next row."""
        periods = [(unix_time - self._start_time_s, label) for unix_time, label in external_faults]
        periods += [(0, "start"), *self._list_injected_faults()]
        periods += [
            (change.time_s, f"{'ROLLBACK' if change.is_rollback else 'UPGRADE'} replica {change.replica_id}")
            for change in self._plan.release_changes
        ]
        periods = sorted(period for period in periods if 0 <= period[0] < self._plan.duration_s)
        bounds = [max(0, int(time_s) - 1) for time_s, _ in periods] + [self._plan.duration_s + 1]
        print(f"  {'time_s':>6}  {'fault':<40}{'max_wait_ms':>12}{'new_orders':>12}{'max_steal_%':>13}")
        for (time_s, label), (start, end) in zip(periods, itertools.pairwise(bounds), strict=True):
            seconds = slice(start, max(end, int(time_s) + 1))
            waits = "".join(f"{self._get_max_wait_ms(seconds, key):12.0f}" for key in ("series", "new_order_series"))
            max_steal = max((steal for samples in self._cpu.values() for _, steal in samples[seconds]), default=0)
            print(f"  {time_s:6.1f}  {label:<40}{waits}{max_steal:13.1f}")
        return periods[1][0] if len(periods) > 1 else self._plan.duration_s

    def _print_gateways(self, end_time_s: float) -> None:
        for path in self._find_files("*" + metrics.FILE_SUFFIX):
            name = path.name.removesuffix(metrics.FILE_SUFFIX)
            samples = metrics.read_samples(path)
            absences = (f"{start_s:.0f} to {end_s:.0f} s" for start_s, end_s in metrics.list_absences(samples))
            print(f"  {name}: down or behind: {', '.join(absences) or 'never'}")
            steady_samples = [each for each in samples if each["time_s"] < end_time_s - 1 and metrics.find_role(each)]
            if len(steady_samples) > 1:
                print(f"    until {end_time_s:.0f} s: " + "\n    ".join(metrics.describe_period(steady_samples)))

    def _verify_history(self, has_common_clock: bool) -> None:
        traces = self._find_files("load/trace.csv")
        ledgers = self._find_files("ledger-*/venue.csv")
        if not self._plan.has_history:
            print("  No --history: each load host checked its own events, and no ledger was checked.")
        elif (len(traces), len(ledgers)) != (len(self._plan.loads), len(self._plan.venues)):
            self._failures.append(f"the history is incomplete: {len(traces)} traces and {len(ledgers)} ledgers")
        else:
            with tempfile.TemporaryDirectory() as directory:
                for index, path in enumerate(traces + ledgers):
                    Path(directory, f"part-{index}").symlink_to(path.parent)
                for name in ("symbols.csv", "limits.csv"):
                    Path(directory, name).symlink_to(traces[0].with_name(name))
                parts = [json.loads(path.with_name("history.json").read_text()) for path in traces]
                metadata = max(parts, key=lambda part: part["end_time_ns"]) | {"common_clock": has_common_clock}
                Path(directory, "history.json").write_text(json.dumps(metadata))
                latencies_path = traces[0].with_name(LATENCIES_FILE)
                command = [str(LAUNCHER), "verify", directory, f"--latencies={latencies_path}"]
                result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode in (0, 1):
                self._latencies = json.loads(latencies_path.read_text())
            print("  " + (result.stdout + result.stderr).strip().replace("\n", "\n  "))
            if result.returncode != 0:
                self._failures.append(f"verify exited with {result.returncode}")
