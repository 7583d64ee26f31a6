"""Records a local cluster under faults and operator commands, and checks the record against the promises.

Usage: PYTHONPATH=python/src python3 tools/promise-check --layout per-venue --output-directory /tmp/promises
The exit code is 1 if a promise is violated or an inserted defect is not detected.
"""

import argparse
import gc
import pickle
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from checks import ARRIVAL_METHODS, find_violations, list_limit_usages, list_waits
from cluster import Cluster
from defects import check_defects
from history import History
from record import Record
from recording_strategy import RecordingStrategy, replay_events
from schedules import LIMITS_BY_STRATEGY, Operator, inject_faults

VENUE_PROBABILITIES = {
    "partial_fill": 0.3,
    "fill_before_accept": 0.1,
    "price_improvement": 0.1,
    "reject": 0.02,
    "unsolicited_cancel": 0.02,
    "bust": 0.01,
}


def record_traffic(cluster: Cluster, record: Record, operator: Operator, seed: int, injects_faults: bool) -> None:
    stop_path = cluster.directory / "stop-strategies"
    with ProcessPoolExecutor(len(LIMITS_BY_STRATEGY)) as processes, ThreadPoolExecutor() as threads:
        strategies = [
            processes.submit(RecordingStrategy(cluster.configuration_path, stop_path, strategy_id, seed).run_instances)
            for strategy_id in LIMITS_BY_STRATEGY
        ]
        try:
            time.sleep(5)
            commands = threads.submit(operator.run_commands)
            if injects_faults:
                inject_faults(cluster, record, seed, commands.done)
            commands.result()
        finally:
            stop_path.touch()
        record.strategies = [strategy.result() for strategy in strategies]


def record_run(cluster: Cluster, seed: int, load_rate: int) -> Record:
    record = Record()
    operator = Operator(cluster, record)
    operator.set_initial_limits()
    # The recording strategies are 1 to 4, and `load` omits their share of --rate.
    load_command = f"load --first-strategy 5 --duration 50 --random-ids --rate {load_rate} --seed {seed}"
    with (
        (cluster.directory / "logs/load.log").open("w") as log,
        subprocess.Popen([cluster.launcher, *load_command.split()], env=cluster.environment, stdout=log, stderr=log),
    ):
        record_traffic(cluster, record, operator, seed, injects_faults=True)
    return record_final_state(cluster, record, operator)


def record_attached_run(cluster: Cluster, seed: int) -> Record:
    """The caller runs the nodes, the background load and the faults."""
    record = Record()
    operator = Operator(cluster, record)
    operator.set_initial_limits()
    record_traffic(cluster, record, operator, seed, injects_faults=False)
    return record_final_state(cluster, record, operator)


def record_final_state(cluster: Cluster, record: Record, operator: Operator) -> Record:
    operator.apply_command("day close --yes")
    for strategy in record.strategies:
        replay_events(cluster.configuration_path, strategy)
        for row in cluster.run_command(f"exposure --positions --account ACCOUNT{strategy.strategy_id}")["positions"]:
            record.final_positions[row["account"], row["symbol"]] = row["position"]
    for day in sorted({request.day for request in record.strategies[0].requests}):
        record.ledger += cluster.read_ledger(day)
    return record


def print_coverage(record: Record, histories: list[History]) -> None:
    answers = [request.answer for strategy in record.strategies for request in strategy.requests if request.answer]
    peak_usages: dict[str, float] = {}
    for history in histories:
        for name, amount, limit, _ in list_limit_usages(history):
            peak_usages[name] = max(peak_usages.get(name, 0), round(amount / limit, 4))
    print("faults:", ", ".join(description for _, description in record.faults))
    print("answered requests:", len(answers))
    print("answers to used IDs:", dict(Counter(answer.type.name for answer in answers if not answer.sequence)))
    print("reasons:", dict(Counter(answer.reason.name for answer in answers if answer.sequence)))
    print("arrivals at the venues:", sum(row.type in ARRIVAL_METHODS for row in record.ledger))
    print("peak exposure / limit:", peak_usages)
    print("longest wait (ms):", max(wait_ns for history in histories for wait_ns, _ in list_waits(history)) // 10**6)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output-directory", type=Path, required=True, help="a new directory for cluster and record")
    parser.add_argument("--check-only", action="store_true", help="check the record of an earlier run of yours")
    parser.add_argument("--attach", type=Path, help="the cluster directory of 'multi-host run', which passes this")
    parser.add_argument("--layout", choices=("shared", "per-account", "per-venue"), default="shared")
    parser.add_argument("--threads", default="auto", help="the value of gateway.threads")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--load-rate", type=int, default=10_000, help="--rate of the background load")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[2] / "bin/rakestone")
    options = parser.parse_args()
    gc.disable()  # A collection over a long record pauses a strategy, which would count as a wait.
    record_path = options.output_directory / "record.pickle"
    if options.check_only:
        record = pickle.loads(record_path.read_bytes())
    elif options.output_directory.exists():
        parser.error(f"--output-directory {options.output_directory} already exists")
    elif options.attach:
        options.output_directory.mkdir()
        record = record_attached_run(Cluster(options.launcher, options.attach), options.seed)
        record_path.write_bytes(pickle.dumps(record))
    else:
        cluster = Cluster(options.launcher, options.output_directory.resolve())
        switches = " ".join(f"--set-venue {name}_probability={value}" for name, value in VENUE_PROBABILITIES.items())
        cluster.start_nodes(
            f"--layout {options.layout} --venues ALPHA,BRAVO --strategies 24 {switches} --set gateway.spin=off "
            "--set gateway.warm_up=off --set gateway.preallocation=off --set gateway.snapshot_interval_entries=100000 "
            f"--set gateway.threads={options.threads}"
        )
        try:
            record = record_run(cluster, options.seed, options.load_rate)
        finally:
            cluster.stop_nodes()
        record_path.write_bytes(pickle.dumps(record))
    histories = [History(record, strategy) for strategy in record.strategies]
    print_coverage(record, histories)
    violations = find_violations(record, histories)
    for name, descriptions in violations.items():
        print(f"{name}: {len(descriptions)} violations", *descriptions[:3], sep="\n    ", flush=True)
    detections = check_defects(histories[0])
    undetected_defects = [description for description, is_detected in detections.items() if not is_detected]
    print(f"inserted defects: {len(detections)}; undetected: {undetected_defects}")
    return int(any(violations.values()) or bool(undetected_defects))


if __name__ == "__main__":
    sys.exit(main())
