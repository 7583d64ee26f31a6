"""Run one host's nodes, load and faults. Start it on every host with the same plan and start time."""

import argparse
import json
import math
import os
import shutil
import signal
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from cluster_control import HttpProbe, delete_sync_markers

from . import faults, idle_strategy, metrics, promise_check
from .plan import (
    CONFIGURATION_FILE,
    LAUNCHER,
    RECORD_FILE,
    Fault,
    Gateway,
    Plan,
    ReleaseChange,
    RunError,
    create_empty_directory,
    read_plan,
    run_rakestone,
)
from .processes import NodeProcess

TARGET_QUERY_LEAD_S = 1.5
"""Every host identifies the primary this long before a fault, so that none takes the successor for the target."""

FIRST_SAMPLE_TIME_S = -3
"""A gateway's first answer loads classes, which must not delay the load."""

METRICS_TIMEOUT_S = 0.9

IDLE_STRATEGY_LEAD_S = 1
"""The idle strategy disconnects this long before the load starts, so that it is sent none of the load's events."""

GATEWAY_STOP_DELAY_S = 3
LOAD_QUERY_TIMEOUT_S = 5
LOAD_QUERY_INTERVAL_S = 0.5
LOAD_TIMEOUT_S = 300
"""The time after the last request is due in which every load must get its answers and check them."""


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, help="the output of 'plan'; it is only read")
    parser.add_argument("--host", required=True, help="this host's name in the plan")
    parser.add_argument("--start-at", type=int, required=True, metavar="UNIX_TIME", help="when the load starts")
    parser.add_argument("--output", type=Path, required=True, help="an empty directory for the results")
    parser.add_argument("--data-dir", type=Path, help="the parent of the nodes' temporary data directory")
    parser.add_argument("--resume", action="store_true", help="continue a gateway host's run after a power loss")


def execute_command(arguments: argparse.Namespace) -> int:
    plan = read_plan(arguments.directory)
    if arguments.host not in plan.hosts:
        raise RunError(f"--host {arguments.host} is not one of {', '.join(plan.hosts)}")
    if not arguments.resume and not 0 < arguments.start_at - time.time() < 3600:
        raise RunError(
            f"--start-at {arguments.start_at} is not within an hour after the current time {time.time():.0f}"
        )
    if any(fault.action in faults.NETWORK_ACTIONS for fault in plan.faults) and not shutil.which("nft"):
        raise RunError("the plan has network faults, which need root and nft on the PATH")
    directory = Path(arguments.data_dir or tempfile.gettempdir(), f"rakestone-{arguments.host}-{arguments.start_at}")
    if not arguments.resume:
        create_empty_directory(arguments.output)
        plan.write_file(arguments.output)
        directory.mkdir(mode=0o700, parents=True)
        shutil.copytree(arguments.directory, directory / "cluster")
        os.sync()
    elif any(node.host == arguments.host for node in (*plan.venues, *plan.loads)):
        raise RunError(f"--resume needs a host that runs only gateways, but {arguments.host} has a venue or a load")
    run = HostRun(plan, arguments, directory / "cluster")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        errors = run.execute_plan()
    finally:
        shutil.rmtree(directory)
    print(f"{arguments.host}: {'; '.join(errors) or 'done'}", file=sys.stderr)
    return 1 if errors else 0


def read_cpu_ticks() -> tuple[int, int, int]:
    """Return the total, idle and steal times of all CPUs."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return sum(ticks), ticks[3] + ticks[4], ticks[7]


def is_load_running(host: str, port: int) -> bool:
    """A host that does not answer is lost, and the report states that."""
    try:
        socket.create_connection((host, port), LOAD_QUERY_TIMEOUT_S).close()
    except OSError:
        return False
    return True


def close_connections(listener: socket.socket) -> None:
    """Return when `listener` is shut down."""
    with suppress(OSError):
        while True:
            listener.accept()[0].close()


@contextmanager
def announce_load(host: str, port: int) -> Iterator[None]:
    """Keep every host's nodes running until the context ends."""
    with socket.create_server((host, port)) as listener:
        threading.Thread(target=close_connections, args=(listener,), daemon=True).start()
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)


class HostRun:
    def __init__(self, plan: Plan, arguments: argparse.Namespace, cluster_directory: Path) -> None:
        self._plan = plan
        self._host: str = arguments.host
        self._start_time_s: int = arguments.start_at
        self._output_directory: Path = arguments.output
        self._cluster_directory = cluster_directory
        self._probe = HttpProbe(cluster_directory, METRICS_TIMEOUT_S)
        self._gateways = [gateway for gateway in plan.gateways if gateway.host == self._host]
        self._start_option = f"--start-at={datetime.fromtimestamp(self._start_time_s, UTC):%Y-%m-%dT%H:%M:%SZ}"
        self._venue_names = [venue.name for venue in plan.venues if venue.host == self._host]
        self._cleanup = ExitStack()
        self._load_cleanup = self._cleanup.enter_context(ExitStack())
        self._nodes: dict[str, NodeProcess] = {}
        self._errors: list[str] = []
        self._is_resumed: bool = arguments.resume
        self._record_path = self._output_directory / RECORD_FILE
        self._record_lock = threading.Lock()
        record = json.loads(self._record_path.read_text()) if self._is_resumed else {}
        self._takeover_counts: list[int] = record.get("takeover_counts", [])
        self._injections: list[dict[str, object]] = record.get("injections", [])
        self._cpu_ticks: list[tuple[int, int, int]] = record.get("cpu_ticks", [])
        if self._is_resumed:
            self._injections.append({"index": None, "target": self._host, "time_s": len(self._cpu_ticks) - 1})

    def execute_plan(self) -> list[str]:
        """Write the host's record, whatever the outcome, and return its errors."""
        sampler = threading.Thread(target=self._sample_each_second, daemon=True)
        sampler.start()
        for gateway in self._gateways:
            threading.Thread(target=self._record_metrics, args=(gateway,), daemon=True).start()
        try:
            with self._cleanup:
                self._cleanup.callback(self._delete_sync_markers)
                self._start_nodes()
                load = self._start_load()
                self._run_schedule()
                sampler.join()
                self._wait_for_loads(load)
                self._stop_nodes()
                self._collect_results(load)
        except (RunError, OSError, KeyboardInterrupt) as error:
            self._errors.append(str(error) or "interrupted")
        self._write_record(self._errors)
        return self._errors

    def _write_record(self, errors: list[str]) -> None:
        record = {
            "host": self._host,
            "start_time_s": self._start_time_s,
            "errors": errors,
            "takeover_counts": self._takeover_counts,
            "injections": self._injections,
            "cpu_ticks": self._cpu_ticks,
        }
        with self._record_lock:
            new_path = self._record_path.with_suffix(".new")
            new_path.write_text(json.dumps(record))
            new_path.replace(self._record_path)

    def _get_time_s(self) -> float:
        return time.time() - self._start_time_s

    def _sleep_until(self, time_s: float) -> None:
        time.sleep(max(0, time_s - self._get_time_s()))

    def _sample_each_second(self) -> None:
        """The record is written with each sample, so that --resume can continue it."""
        for second in range(len(self._cpu_ticks), self._plan.duration_s + 1):
            self._sleep_until(second)
            self._cpu_ticks.append(read_cpu_ticks())
            if second in (0, self._plan.duration_s):
                self._takeover_counts.append(self._count_takeovers())
            self._write_record(self._errors or ["the run did not end"])

    def _record_metrics(self, gateway: Gateway) -> None:
        path = self._output_directory / (gateway.name + metrics.FILE_SUFFIX)
        while (second := max(FIRST_SAMPLE_TIME_S, math.floor(self._get_time_s()) + 1)) <= self._plan.duration_s:
            self._sleep_until(second)
            page = faults.fetch_metrics(self._probe, gateway)
            if second >= 0:
                metrics.append_sample(path, second, page)

    def _start_process(
        self, name: str, arguments: list[str], launcher: str | None = None, jvm_options: str = ""
    ) -> NodeProcess:
        log_path = self._output_directory / f"{name}.log"
        process = NodeProcess(self._cluster_directory, log_path, arguments, launcher, jvm_options)
        self._cleanup.callback(process.stop_process)
        return process

    def _start_nodes(self) -> None:
        """The nodes get the same options as in deploy/systemd."""
        if self._is_resumed:
            delete_sync_markers(self._cluster_directory)  # A reboot empties their directory.
        jvm_options = f"@{LAUNCHER.parents[1]}/conf/fix-venue.jvm.options" if self._plan.uses_quickfixj else ""
        for name in self._venue_names:
            self._nodes[name] = self._start_process(name, ["venue", f"--venue={name}"], jvm_options=jvm_options)
        for gateway in self._gateways:
            launcher = self._plan.get_launcher(gateway.replica_id, self._get_time_s())
            if not (self._is_resumed or gateway.is_learner):
                run_rakestone(self._cluster_directory, "format", *gateway.options, launcher=launcher)
            self._nodes[gateway.name] = self._start_process(gateway.name, ["gateway", *gateway.options], launcher)

    def _start_load(self) -> NodeProcess | None:
        load = next((load for load in self._plan.loads if load.host == self._host), None)
        if load is None:
            return None
        self._load_cleanup.enter_context(announce_load(load.host, load.port))
        options = [
            f"--first-strategy={load.first_strategy_id}",
            f"--last-strategy={load.last_strategy_id}",
            self._start_option,
            f"--output={self._output_directory / 'load'}",
        ]
        process = self._start_process("load", ["load", "--id-offset=0", *options, *self._plan.load_options])
        idle_strategy.observe_until(
            self._cluster_directory / CONFIGURATION_FILE,
            load.first_strategy_id,
            self._start_time_s - IDLE_STRATEGY_LEAD_S,
        )
        return process

    def _run_schedule(self) -> None:
        self._sleep_until(0)
        steps = [
            (fault.time_s, partial(self._inject_fault, index, fault)) for index, fault in enumerate(self._plan.faults)
        ]
        steps += [(change.time_s, partial(self._change_release, change)) for change in self._plan.release_changes]
        first_time_s = self._get_time_s() if self._is_resumed else 0
        with ExitStack() as check:
            if self._plan.promise_check_seed is not None and self._venue_names:
                check.enter_context(announce_load(self._host, self._plan.loads[0].port + 1))
                directories = self._cluster_directory, self._output_directory
                check.enter_context(promise_check.run_check(self._plan, self._start_time_s, *directories))
            for time_s, run_step in sorted(steps, key=lambda step: step[0]):
                if time_s >= first_time_s:
                    run_step()
            self._sleep_until(self._plan.duration_s)

    def _change_release(self, change: ReleaseChange) -> None:
        self._sleep_until(change.time_s)
        self._require_running_nodes()
        for gateway in self._gateways:
            if gateway.replica_id == change.replica_id:
                self._nodes[gateway.name].change_release(self._plan.get_launcher(change.replica_id, change.time_s))

    def _count_takeovers(self) -> int:
        return sum(node.log_path.read_bytes().count(b"Takeover: epoch=") for node in self._nodes.values())

    def _inject_fault(self, index: int, fault: Fault) -> None:
        self._sleep_until(fault.time_s - TARGET_QUERY_LEAD_S)
        self._require_running_nodes()
        if fault.action in faults.SITE_ACTIONS:
            self._inject_site_fault(index, fault)
            return
        is_network_fault = fault.action in faults.NETWORK_ACTIONS
        replicas = [
            replica
            for replica in self._plan.get_replicas(fault.group_id)
            if is_network_fault or replica.host == self._host
        ]
        primary = faults.find_primary(self._probe, replicas)
        if primary is None:
            return
        self._begin_injection(index, primary.name)
        if fault.action == "TRANSFER_PRIMARY":
            self._transfer_primary(primary, fault.site)
            return
        with self._apply_action(fault.action, primary), ExitStack() as second_fault:
            if second_action := faults.SECOND_ACTIONS.get(fault.action):
                self._sleep_until(fault.time_s + fault.duration_s / 2)
                second_fault.enter_context(self._apply_action(second_action, primary))
            self._sleep_until(fault.time_s + fault.duration_s)

    def _inject_site_fault(self, index: int, fault: Fault) -> None:
        self._begin_injection(index, str(fault.site))
        links = faults.select_site_links(self._plan, str(fault.site))
        # `wipes` exits last, so the gateways restart after the heal.
        with ExitStack() as wipes, faults.drop_packets(self._plan, self._host, fault.action, links):
            self._sleep_until(fault.time_s + fault.duration_s / 2)
            for gateway in self._gateways:
                if fault.action == "DESTROY_SITE" and gateway.site == fault.site:
                    wipes.enter_context(self._apply_action("WIPE_DISK", gateway))
            self._sleep_until(fault.time_s + fault.duration_s)

    def _begin_injection(self, index: int, target: str) -> None:
        self._sleep_until(self._plan.faults[index].time_s)
        self._injections.append({"index": index, "target": target, "time_s": self._get_time_s()})

    def _transfer_primary(self, primary: Gateway, site: str | None) -> None:
        options = [f"--group={primary.group_id}"]
        if site is not None:
            if site == primary.site:
                return
            successor = next(replica for replica in self._plan.get_replicas(primary.group_id) if replica.site == site)
            options.append(f"--to={successor.replica_id}")
        try:
            run_rakestone(self._cluster_directory, "transfer-primary", *options)
        except RunError as error:  # Ending this host's run would add a fault.
            self._errors.append(str(error))

    def _apply_action(self, action: str, primary: Gateway) -> AbstractContextManager[None]:
        if action in faults.NETWORK_ACTIONS:
            return faults.drop_packets(self._plan, self._host, action, faults.select_links(self._plan, action, primary))
        if primary.host != self._host:
            return nullcontext()
        data_directory = self._cluster_directory / "data" / primary.name
        return faults.interrupt_process(self._nodes[primary.name], action, data_directory, self._plan.disk_iops)

    def _require_running_nodes(self) -> None:
        for node in self._nodes.values():
            if node.get_exit_code() is not None:
                raise RunError(node.describe_exit())

    def _wait_for_loads(self, own_load: NodeProcess | None) -> None:
        addresses = [(load.host, load.port) for load in self._plan.loads]
        if self._plan.promise_check_seed is not None:
            addresses.append((self._plan.venues[0].host, self._plan.loads[0].port + 1))
        while running_hosts := [host for host, port in addresses if is_load_running(host, port)]:
            if self._get_time_s() > self._plan.duration_s + LOAD_TIMEOUT_S:
                raise RunError(f"the load of {', '.join(running_hosts)} still runs {LOAD_TIMEOUT_S} s after its end")
            if own_load and own_load.get_exit_code() is not None:
                self._load_cleanup.close()
            time.sleep(LOAD_QUERY_INTERVAL_S)

    def _stop_nodes(self) -> None:
        self._require_running_nodes()
        for name in self._venue_names:
            self._nodes[name].send_signal(signal.SIGTERM)
        time.sleep(GATEWAY_STOP_DELAY_S)
        for node in self._nodes.values():
            node.stop_process()

    def _collect_results(self, load: NodeProcess | None) -> None:
        if self._plan.has_history:
            with ThreadPoolExecutor() as executor:
                list(executor.map(self._export_ledger, self._venue_names))
        if load and load.get_exit_code() != 0:
            raise RunError(load.describe_exit())

    def _export_ledger(self, venue_name: str) -> None:
        options = [f"--venue={venue_name}", f"--output={self._output_directory / f'ledger-{venue_name}'}"]
        run_rakestone(self._cluster_directory, "export-ledger", self._start_option, *options)

    def _delete_sync_markers(self) -> None:
        for name in self._nodes:
            delete_sync_markers(self._cluster_directory, name)
