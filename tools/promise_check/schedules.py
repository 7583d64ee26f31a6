"""The faults and the operator's commands of a run. The two schedules run concurrently."""

import itertools
import random
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta

from cluster_control import read_configuration
from rakestone import ClientConfiguration, ClientOptions, ClientTerminatedError, GatewayClient

from .cluster import Cluster
from .record import ADDED_VENUE, PRICE_SCALE, SECOND_NS, SYMBOLS, Halt, Record, Setting

VERSION = 5
UPGRADE_TIMEOUT_S = 300
FAULTS = ("kill primary", "freeze primary", "wipe primary", "wipe standby", "stop primary", "transfer", "kill group")
DEFAULT_LIMITS = {"gross-notional": 10**10, "long-position": 10**6, "short-position": 10**6, "orders-per-second": 10**5}
LIMITS_BY_STRATEGY: dict[int, dict[str, int]] = {
    1: {"long-position": 1500, "short-position": 1500},
    2: {"gross-notional": 3_000_000},
    3: {"orders-per-second": 150},
    4: {},
}


def inject_faults(cluster: Cluster, record: Record, seed: int, is_finished: Callable[[], bool]) -> None:
    """Inject each of FAULTS at least once, one at a time, and continue until `is_finished` returns true."""
    generator = random.Random(seed)
    group_count = len(read_configuration(cluster.directory)["groups"])
    for fault in itertools.cycle(generator.sample(FAULTS, len(FAULTS))):
        time.sleep(generator.uniform(1, 2))
        if len(record.faults) >= len(FAULTS) and is_finished():
            return
        group_id = generator.randint(1, group_count)
        replica_id = (cluster.find_primary(group_id) + fault.endswith("standby")) % 3
        start_time_ns = time.monotonic_ns()
        record.faults.append((start_time_ns, f"{fault} {group_id}-{replica_id}"))
        match fault:
            case "transfer":
                cluster.run_command(f"transfer-primary --group {group_id}", exit_codes=(0, 1))
            case "freeze primary":
                if cluster.has_fix_venues() and not cluster.has_watchdog():
                    record.add_session_outage(start_time_ns)
                cluster.send_signal(group_id, replica_id, signal.SIGSTOP)
                time.sleep(generator.uniform(0.3, 3))
                cluster.resume_gateway(group_id, replica_id)
            case "kill group":
                for replica_id in range(3):
                    cluster.send_signal(group_id, replica_id, signal.SIGKILL)
            case _:
                cluster.send_signal(group_id, replica_id, signal.SIGTERM if fault == "stop primary" else signal.SIGKILL)
        time.sleep(2)
        if fault.startswith("wipe"):
            cluster.wipe_replica(group_id, replica_id)
        cluster.start_nodes()
        if fault == "kill group":
            record.quorum_outages.append((start_time_ns, time.monotonic_ns() + SECOND_NS))
        if len(record.faults) == 3:
            record.added_venue_listen_time_ns = cluster.add_venue(ADDED_VENUE)


class Operator:
    """The two times are Unix times. Until the day roll is due, the first day's commands are repeated."""

    def __init__(self, cluster: Cluster, record: Record, activation_time_s: int = 0, day_roll_time_s: int = 0) -> None:
        self.activation_time_s = activation_time_s
        self.day_roll_time_s = day_roll_time_s
        self.cluster = cluster
        self.record = record
        self.command_ids = itertools.count(1)

    def apply_command(self, command: str, exit_codes: tuple[int, ...] = (0,)) -> dict[int, int]:
        """Return the journal index of `command` by group ID."""
        result = self.cluster.run_command(f"{command} --command-id {next(self.command_ids)}", exit_codes=exit_codes)
        return {group["group"]: group["journal_index"] for group in result["groups"]}

    def set_initial_limits(self) -> None:
        for strategy_id, limits in LIMITS_BY_STRATEGY.items():
            self.set_limits(strategy_id, DEFAULT_LIMITS | limits)
            self.record.settings += [Setting(strategy_id, symbol, 0, 0, 0) for symbol in SYMBOLS]

    def run_commands(self) -> None:
        first_day_steps: list[Callable[[], object]] = [
            lambda: self.suspend_trading([4], "kill --strategy 4", "resume --strategy 4"),
            lambda: self.set_limits(1, {"long-position": 600, "short-position": 900}),
            lambda: self.load_position(1, SYMBOLS[0], 400),
            lambda: self.revoke_key(4),
            lambda: self.set_limits(2, {"gross-notional": 1_000_000}),
            lambda: self.set_limits(3, {"orders-per-second": 80}),
            lambda: self.suspend_trading([1], "kill --account ACCOUNT1", "resume --account ACCOUNT1"),
            lambda: self.set_limits(2, {"gross-notional": 4_000_000}),
            lambda: self.load_position(1, SYMBOLS[0], -300),
            lambda: self.cluster.run_command("snapshot take", exit_codes=(0, 1)),
            lambda: self.suspend_trading(list(LIMITS_BY_STRATEGY), "day close --yes", "day reopen"),
            lambda: self.set_limits(1, LIMITS_BY_STRATEGY[1]),
            lambda: self.set_limits(3, LIMITS_BY_STRATEGY[3]),
        ]
        next_day_steps: list[Callable[[], object]] = [
            self.roll_day,
            lambda: self.set_limits(2, {"gross-notional": 1_500_000}),
            lambda: self.suspend_trading(list(LIMITS_BY_STRATEGY), "kill --firm", "resume --firm"),
        ]
        is_activated = False
        for index, run_step in enumerate(itertools.cycle(first_day_steps)):
            if not is_activated and time.time() >= self.activation_time_s:
                self.activate_version()
                is_activated = True
            if is_activated and index >= len(first_day_steps) and time.time() >= self.day_roll_time_s:
                break
            time.sleep(3)
            run_step()
        for run_step in next_day_steps:
            time.sleep(3)
            run_step()

    def activate_version(self) -> None:
        """Wait for the end of a rolling upgrade, if there is one, and activate VERSION."""
        deadline_s = time.monotonic() + UPGRADE_TIMEOUT_S
        while time.monotonic() < deadline_s:
            groups = self.cluster.run_command("status", exit_codes=(0, 1))["groups"]
            states = [replica.get("replication") for group in groups for replica in group["replicas"]]
            if all(state and state["versions"] and state["versions"]["active"] == VERSION for state in states):
                return
            self.cluster.run_command(f"activate-version {VERSION}", exit_codes=(0, 1))
        raise TimeoutError(f"version {VERSION} was not active after {UPGRADE_TIMEOUT_S} s")

    def roll_day(self) -> None:
        self.apply_command("day close --yes")
        self.apply_command(f"day open --date {datetime.now(UTC).date() + timedelta(days=1)}")

    def suspend_trading(self, strategy_ids: list[int], start_command: str, end_command: str) -> None:
        # `kill` exits with 1 if a fault delays the confirmation of a cancel.
        start_indexes = self.apply_command(start_command, (0, 1) if start_command.startswith("kill") else (0,))
        time.sleep(1)
        end_indexes = self.apply_command(end_command)
        self.record.halts += [Halt(strategy_id, start_indexes, end_indexes) for strategy_id in strategy_ids]

    def set_limits(self, strategy_id: int, limits: dict[str, int]) -> None:
        start_time_ns = time.monotonic_ns()
        options = " ".join(f"--max-{name} {value}" for name, value in limits.items())
        self.apply_command(f"limits set --account ACCOUNT{strategy_id} {options}")
        for name, value in limits.items():
            scale = PRICE_SCALE if name == "gross-notional" else 1
            self.record.settings.append(Setting(strategy_id, name, value * scale, start_time_ns, time.monotonic_ns()))

    def load_position(self, strategy_id: int, symbol: str, position: int) -> None:
        path = self.cluster.directory / "positions.csv"
        path.write_text(f"account,symbol,position\nACCOUNT{strategy_id},{symbol},{position}\n")
        start_time_ns = time.monotonic_ns()
        self.cluster.run_command("positions load --partial --opening --booked-only", path)
        self.record.settings.append(Setting(strategy_id, symbol, position, start_time_ns, time.monotonic_ns()))

    def revoke_key(self, strategy_id: int) -> None:
        old_configuration = ClientConfiguration.read(self.cluster.configuration_path, strategy_id)
        with self.cluster.configuration_lock:
            self.apply_command(f"keys revoke --strategy {strategy_id}")
        deadline_s = time.monotonic() + 3
        client = GatewayClient(old_configuration, ClientOptions(is_observer=True))
        with suppress(ClientTerminatedError), client:
            while time.monotonic() < deadline_s:
                client.poll(timeout_s=0.05)
        self.record.is_revoked_key_accepted |= bool(client.state_images)
