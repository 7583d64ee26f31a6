#!/usr/bin/env python3
"""Runs benchmark variants alternately. Prints one line per run, then each variant's medians and worst runs.

Each variant is NAME=ARGUMENTS. Arguments that start with "aeron", "aeron-orders" or "floor" go to
benchmarks/peer/run, and all others to "bin/rakestone bench". For example:

    tools/compare.py --common="--rate 200000 --duration 30" --checkout old=../previous \\
        gateway= old= echo=aeron orders=aeron-orders floor=floor
"""

import argparse
import json
import multiprocessing
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
PEER_SYSTEMS = ("aeron", "aeron-orders", "floor")
STEAL_SAMPLE_INTERVAL_SECONDS = 0.25
MIN_SUSTAINED_RATE_SHARE = 0.99

Report = dict[str, Any]


@dataclass
class Run:
    """The result of one run. `report` is empty if the run did not finish."""

    summary: str
    has_passed: bool
    report: Report = field(default_factory=dict)
    metrics: dict[str, float] = field(default_factory=dict)


@dataclass
class Variant:
    """One command and its runs. `rate` is set only with --rates."""

    name: str
    arguments: list[str]
    checkout: Path
    rate: int | None
    runs: list[Run] = field(default_factory=list)

    def format_label(self) -> str:
        return f"{self.name}@{self.rate}" if self.rate else self.name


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


def extract_latency_metrics(latency_us: Report) -> dict[str, float]:
    """The echo and the floor have one distribution. The others have one for each destination."""
    primary_latency_us = latency_us.get("to_venue", latency_us)
    metrics = {key: primary_latency_us[key] for key in ("p50", "p99", "p999", "max")}
    if "to_ack" in latency_us:
        metrics |= {"ack_p99": latency_us["to_ack"]["p99"], "fill_p99": latency_us["fill_to_strategy"]["p99"]}
    return metrics


def run_gateway(
    arguments: list[str],
    format_report: Callable[[Report], str] = format_gateway_report,
    checkout: Path = ROOT_DIRECTORY,
) -> Run:
    with tempfile.TemporaryDirectory() as output_directory:
        command = [str(checkout / "bin/rakestone"), "bench", "--output", output_directory]
        process = subprocess.run(command + arguments, capture_output=True, text=True, check=False)
        report_file = Path(output_directory, "report.json")
        if not report_file.exists():
            return Run(f"failed: {process.stderr.strip()}", has_passed=False)
        report = json.loads(report_file.read_text())
    metrics = {
        "rate": report["achieved_rate"],
        **extract_latency_metrics(report["latency_us_without_flood"] or report["latency_us"]),
        "max_wait_ms": report["max_wait_ms"],
        "steal_ms_per_s": statistics.mean(report["host_steal_ms"]),
    }
    return Run(format_report(report), process.returncode == 0, report, metrics)


def sample_steal_time() -> tuple[int, float]:
    """Returns the monotonic time in nanoseconds, and the steal time of all CPUs since boot in milliseconds."""
    steal_ticks = int(Path("/proc/stat").read_text().split()[8])
    return time.monotonic_ns(), steal_ticks * 1000 / os.sysconf("SC_CLK_TCK")


def compute_steal_rate(samples: list[tuple[int, float]], start_time_ns: int, duration_seconds: int) -> float:
    """Returns the steal time in milliseconds per second, between the samples nearest to the ends of the period."""
    first, last = (
        min(samples, key=lambda sample: abs(sample[0] - time_ns))
        for time_ns in (start_time_ns, start_time_ns + duration_seconds * 10**9)
    )
    return (last[1] - first[1]) * 1e9 / max(1, last[0] - first[0])


def format_stage(stage: Report) -> str:
    duration_us = stage["duration_us"]
    return (
        f"{stage['stage']}[{duration_us['p50']:.0f}/{duration_us['p99']:.0f}"
        f" tail={stage['tail_mean_us']:.0f},{stage['tail_share']:.0%}]"
    )


def run_peer(arguments: list[str], checkout: Path) -> Run:
    # Release 0.2.0 and earlier have the module at the root.
    module = "benchmarks/peer" if (checkout / "benchmarks/peer/run").exists() else "peer-benchmark"
    command = [str(checkout / module / "run"), *arguments]
    steal_samples = []
    with ThreadPoolExecutor() as executor:
        future = executor.submit(subprocess.run, command, capture_output=True, text=True, check=False)
        while wait([future], STEAL_SAMPLE_INTERVAL_SECONDS).not_done:
            steal_samples.append(sample_steal_time())
    process = future.result()
    if "{" not in process.stdout:
        return Run(f"failed: {process.stderr.strip()}", has_passed=False)
    report = json.loads(process.stdout[process.stdout.index("{") :])
    measurement = report["measurement"]
    metrics = {
        "rate": measurement["achieved_rate"],
        **extract_latency_metrics(measurement["latency_us"]),
        **{key: measurement[key] for key in ("max_wait_ms", "outage_ms") if key in measurement},
        "steal_ms_per_s": compute_steal_rate(
            steal_samples, measurement["start_time_ns"], report["load"]["duration_seconds"]
        ),
    }
    leader_change_count = report.get("leader_changes", 0)
    fields = [f"{key}={value:.0f}" for key, value in metrics.items()]
    fields.append(f"leader_changes={leader_change_count}")
    fields += [f"{key}={measurement[key]}" for key in ("unanswered", "violation_count") if key in measurement]
    fields += map(format_stage, report.get("stages", []))
    if report.get("fault"):
        is_valid = leader_change_count == 1
    else:
        is_valid = leader_change_count == 0 and not measurement.get("unanswered")
    return Run(" ".join(fields), process.returncode == 0 and is_valid, report, metrics)


def format_medians(runs: list[Run]) -> str:
    """Returns the median and the worst value of each metric, over all runs that finished, failed ones included."""
    values_by_metric = defaultdict(list)
    for run in runs:
        for key, value in run.metrics.items():
            values_by_metric[key].append(value)
    fields = [f"passed={sum(run.has_passed for run in runs)}/{len(runs)}"]
    for key, values in values_by_metric.items():
        worst_value = min(values) if key == "rate" else max(values)
        fields.append(f"{key}={statistics.median(values):.0f}({worst_value:.0f})")
    return " ".join(fields)


def is_sustained(runs: list[Run], rate: int, max_p99_us: int) -> bool:
    return (
        all(run.has_passed for run in runs)
        and statistics.median(run.metrics["rate"] for run in runs) >= MIN_SUSTAINED_RATE_SHARE * rate
        and statistics.median(run.metrics["p99"] for run in runs) <= max_p99_us
    )


def print_summary(variants: list[Variant], max_p99_us: int) -> None:
    print("# Median(worst) of each variant's runs.")
    max_rates: dict[str, int] = defaultdict(int)
    for variant in variants:
        print(f"{variant.format_label()}: {format_medians(variant.runs)}")
        if variant.rate:
            sustained_rate = variant.rate if is_sustained(variant.runs, variant.rate, max_p99_us) else 0
            max_rates[variant.name] = max(max_rates[variant.name], sustained_rate)
    for name, rate in max_rates.items():
        print(f"{name}: highest_sustained_rate={rate or 'none'}")


def spin_until_orphaned(parent_pid: int) -> None:
    while os.getppid() == parent_pid:
        sum(range(1_000_000))


def start_busy_processes(core_share: float) -> None:
    process_count = round(core_share * len(os.sched_getaffinity(0)))
    for _ in range(process_count):
        multiprocessing.get_context("fork").Process(
            target=spin_until_orphaned, args=(os.getpid(),), daemon=True
        ).start()
    print(f"# {process_count} unpinned processes spin during all runs.")


def parse_rates(text: str) -> list[int]:
    return [int(rate) for rate in text.split(",")]


def parse_assignment(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not name or not separator:
        raise argparse.ArgumentTypeError(f"{text!r} must have the form NAME=VALUE")
    return name, value


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3, help="runs of each variant (default: 3)")
    parser.add_argument("--common", default="", help="arguments appended to every variant")
    parser.add_argument(
        "--checkout",
        type=parse_assignment,
        action="append",
        default=[],
        metavar="NAME=DIRECTORY",
        help="run the variant NAME from another checkout or an unpacked distribution",
    )
    parser.add_argument("--busy-share", type=float, default=0, help="share of the cores to keep busy, such as 0.25")
    parser.add_argument(
        "--rates", type=parse_rates, metavar="N,N,...", help="run at each rate, and print the highest sustained one"
    )
    parser.add_argument("--max-p99-us", type=int, default=10_000, help="p99 limit of a sustained rate (default: 10000)")
    parser.add_argument("--output", type=Path, metavar="DIRECTORY", help="save each run's JSON report")
    parser.add_argument("variants", type=parse_assignment, nargs="+", metavar="NAME=ARGUMENTS")
    options = parser.parse_args()
    if options.repeats < 1:
        parser.error(f"--repeats {options.repeats} must be positive")
    if not 0 <= options.busy_share <= 1:
        parser.error(f"--busy-share {options.busy_share} must be from 0 to 1")
    for name, directory in options.checkout:
        if name not in dict(options.variants):
            parser.error(f"--checkout {name}={directory} names no variant")
        if not Path(directory, "bin/rakestone").exists():
            parser.error(f"--checkout {name}={directory} has no bin/rakestone")
    return options


def create_variants(options: argparse.Namespace) -> list[Variant]:
    checkouts = {name: Path(directory).resolve() for name, directory in options.checkout}
    return [
        Variant(
            name,
            shlex.split(f"{argument_text} {options.common}") + (["--rate", str(rate)] if rate else []),
            checkouts.get(name, ROOT_DIRECTORY),
            rate,
        )
        for rate in options.rates or [None]
        for name, argument_text in options.variants
    ]


def main() -> int:
    options = parse_options()
    variants = create_variants(options)
    if options.output:
        options.output.mkdir(parents=True, exist_ok=True)
    if options.busy_share:
        start_busy_processes(options.busy_share)
    print("# Latencies are in microseconds; venue_us is p50/p99/p99.9/max. Waits are median/max.")
    print(
        "# Stages are [p50/p99 tail=mean,share]: the mean in the slowest 1%, and the share of those that it dominated."
    )
    for run_number in range(1, options.repeats + 1):
        for variant in variants:
            run_variant = run_peer if variant.arguments and variant.arguments[0] in PEER_SYSTEMS else run_gateway
            run = run_variant(variant.arguments, checkout=variant.checkout)
            variant.runs.append(run)
            print(f"{variant.format_label()}: {run.summary}{'' if run.has_passed else ' FAILED'}", flush=True)
            if options.output and run.report:
                (options.output / f"{variant.format_label()}-{run_number}.json").write_text(json.dumps(run.report))
    print_summary(variants, options.max_p99_us)
    return int(not all(run.has_passed for variant in variants for run in variant.runs))


if __name__ == "__main__":
    sys.exit(main())
