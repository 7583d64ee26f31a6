#!/usr/bin/env python3
"""Runs benchmark variants alternately and prints one line per run.

Each variant is NAME=ARGUMENTS. Arguments that start with "aeron" or "floor" go to
peer-benchmark/run, and all others to "bin/rakestone bench". For example:

    tools/compare.py --common="--rate 200000 --duration 30" gateway= peer=aeron floor=floor
"""

import argparse
import json
import shlex
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
PEER_SYSTEMS = ("aeron", "floor")

Report = dict[str, Any]


def format_latency(latency_us: Report) -> str:
    return "/".join(f"{latency_us[key]:.0f}" for key in ("p50", "p99", "p999", "max"))


def format_faults(faults: list[Report]) -> list[str]:
    """Returns the median and the longest wait, and the longest rejoin, of each fault action."""
    faults_by_action = defaultdict(list)
    for fault in faults:
        faults_by_action[fault["action"]].append(fault)
    fields = []
    for action, action_faults in faults_by_action.items():
        waits_ms = [fault["max_wait_ms"] for fault in action_faults]
        rejoin_ms = max(fault["rejoin_ms"] or 0 for fault in action_faults)
        fields.append(
            f"{action}[n={len(waits_ms)} wait_ms={statistics.median(waits_ms):.0f}/{max(waits_ms):.0f}"
            f" rejoin_ms={rejoin_ms:.0f}]"
        )
    return fields


def format_gateway_report(report: Report) -> str:
    latency_us = report["latency_us_without_flood"] or report["latency_us"]
    p99_by_second = [second["wait_us"]["p99"] for second in report["series"] if second["offered"]]
    fields = [
        f"rate={report['achieved_rate']}",
        f"venue_us={format_latency(latency_us['to_venue'])}",
        f"ack_p99={latency_us['to_ack']['p99']:.0f}",
        f"first_s_p99={p99_by_second[0]:.0f}",
        f"median_s_p99={statistics.median(p99_by_second):.0f}",
        f"lag_p99={report['send_lag_us']['p99']:.0f}",
        f"cores={report['gateway_cpu_cores']:.1f}",
        f"bytes={report['bytes_written_per_request']['gateways']:.0f}",
        f"steal_ms_per_s={statistics.mean(report['host_steal_ms']):.0f}",
        f"epochs={report['epoch_changes']}",
        f"violations={sum(report['violation_counts'].values())}",
    ]
    return " ".join(fields + format_faults(report["faults"]))


def run_gateway(
    arguments: list[str], format_report: Callable[[Report], str] = format_gateway_report
) -> tuple[str, bool]:
    with tempfile.TemporaryDirectory() as output_directory:
        command = [str(ROOT_DIRECTORY / "bin/rakestone"), "bench", "--output", output_directory]
        process = subprocess.run(command + arguments, capture_output=True, text=True, check=False)
        report_file = Path(output_directory, "report.json")
        if not report_file.exists():
            return f"failed: {process.stderr.strip()}", False
        return format_report(json.loads(report_file.read_text())), process.returncode == 0


def run_peer(arguments: list[str]) -> tuple[str, bool]:
    command = [str(ROOT_DIRECTORY / "peer-benchmark/run"), *arguments]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        return f"failed: {process.stderr.strip()}", False
    report = json.loads(process.stdout[process.stdout.index("{") :])
    measurement = report["measurement"]
    return (
        f"rate={measurement['achieved_rate']:.0f} latency_us={format_latency(measurement['latency_us'])}"
        f" outage_ms={measurement['outage_ms']:.0f} leader_changes={report.get('leader_changes') or 0}"
    ), True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3, help="runs of each variant (default: 3)")
    parser.add_argument("--common", default="", help="arguments appended to every variant")
    parser.add_argument("variants", nargs="+", metavar="NAME=ARGUMENTS")
    options = parser.parse_args()

    print("# Latencies are p50/p99/p99.9/max in microseconds. Waits are median/max.")
    has_failure = False
    for _ in range(options.repeats):
        for variant in options.variants:
            name, _, argument_text = variant.partition("=")
            arguments = shlex.split(f"{argument_text} {options.common}")
            run_variant = run_peer if arguments and arguments[0] in PEER_SYSTEMS else run_gateway
            summary, has_passed = run_variant(arguments)
            has_failure |= not has_passed
            print(f"{name}: {summary}", flush=True)
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
