"""Trades on a release, stops or kills its cluster mid-day, and checks that this build continues from its data."""

import importlib
import random
import subprocess
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from check_upgrade.build import TIMEOUT_S, VENUES_BY_LAYOUT, Build, require, require_fields, wait_until
from cluster_control import CONFIGURATION_FILE

Request = tuple[str, dict[str, object]]
ORDER_COLUMNS = ("venue", "account", "symbol", "side")


def require_audit_trail(actual_rows: list[dict], released_rows: list[dict]) -> None:
    """Require the released rows. A column of ORDER_COLUMNS that a release left empty may have its order's value."""
    orders_by_id: dict[tuple[str, ...], dict] = {}
    for actual, expected in zip(actual_rows, released_rows, strict=False):
        scope = (expected["group"], expected["trading_day"], expected["strategy"])
        request_id = (*scope, expected["client_order_id"])
        if expected["category"] == "REQUEST":
            target = orders_by_id.get((*scope, expected["orig_client_order_id"]), {})
            orders_by_id.setdefault(request_id, expected if expected["type"] == "NEW" else target)
        for column in ORDER_COLUMNS:
            if actual[column] and not expected[column]:
                expected[column] = orders_by_id.get(request_id, {}).get(column, "")
    require_fields(actual_rows, released_rows, "audit export ")


class Strategy:
    """Strategy 1, on the released Python client. No background order reaches its resting orders."""

    def __init__(self, directory: Path, venues: list[str]) -> None:
        self._library = importlib.import_module("rakestone")
        self._configuration = directory / CONFIGURATION_FILE
        self._venues = venues
        self._random = random.Random(1)
        self.requests: list[Request] = []

    def send_new_requests(self, order_count: int) -> list[dict]:
        requests = [request for _ in range(order_count) for request in self._draw_order()]
        self.requests += requests
        return self.send_requests(requests)

    def send_requests(self, requests: list[Request]) -> list[dict]:
        """Return the answers. Each request gets a journal write of its own, so that few requests fill a segment."""
        answers = []
        deadline_s = time.monotonic() + TIMEOUT_S
        with self._library.GatewayClient.connect(self._configuration, 1, timeout_s=TIMEOUT_S) as client:
            for method, arguments in requests:
                getattr(client, method)(**arguments)
                while client.pending_count:
                    require(time.monotonic() < deadline_s, f"no answer to {method} {arguments}")
                    answers += [event._asdict() for event in client.poll(timeout_s=0.05) if event.is_answer]
        return answers

    def _draw_order(self) -> Iterator[Request]:
        order_id, amendment_id = self._random.sample(range(100, 2**40), 2)
        is_crossing = self._random.random() < 0.2
        venue = self._random.choice(self._venues)
        order = {
            "venue": venue,
            "account": "ACCOUNT1",
            "symbol": f"SYM{self._random.randint(0, 9)}",
            "side": self._library.Side.BUY,
            "quantity": self._random.randint(1, 500),
            "price": 1_000_500 if is_crossing else 950_000,
            "time_in_force": self._library.TimeInForce["IOC" if is_crossing else "DAY"],
            "client_order_id": order_id,
        }
        yield "submit_order", order
        target = {"venue": venue, "orig_client_order_id": order_id, "client_order_id": amendment_id}
        replace = target | {"quantity": 600, "price": 940_000}
        yield from self._random.choice([[], [("cancel_order", target)], [("replace_order", replace)]])


class RestartCheck:
    def __init__(self, released: Build, current: Build, layout: str) -> None:
        self.directory = current.directory
        self.layout = layout
        self.released = released
        self.current = current
        self.strategy = Strategy(self.directory, VENUES_BY_LAYOUT[layout])
        self.days = [f"{datetime.now(UTC) + timedelta(days=offset):%Y%m%d}" for offset in range(2)]
        submit = "order submit --strategy 2 --venue ALPHA --side BUY --quantity 500 --price 95"
        self.order_commands = [
            f"{submit} --symbol SYM1 --id 9",
            f"{submit} --symbol SYM2 --id 3",
            f"{submit} --symbol ABSENT --id 4",
            "order replace --strategy 2 --venue ALPHA --orig-id 9 --quantity 20 --price 94 --id 5",
        ]

    def trade_on_release(self) -> None:
        """Leave a closed day, archives, snapshots, event pages, ID runs, and entries after the last snapshot."""
        self.released.create_cluster(self.layout)
        self.strategy.send_new_requests(100)
        self.strategy.requests.clear()
        for command in ("day close", f"day open --date {self.days[1]}", *self.order_commands[:3]):
            self.released.read_json(command)
        for _ in range(2):
            self.strategy.send_new_requests(100)
            self.released.take_snapshots()
        wait_until(lambda: any(self.directory.glob("data/*/archive-*")), "an archive")
        for command in ("kill --symbol SYM8", "halt --symbol SYM9", self.order_commands[3]):
            self.released.run_command(command)
        self.released.run_command("limits set --account ACCOUNT1 --max-order-quantity 400")
        self.strategy.send_new_requests(30)

    def read_online_answers(self) -> dict[str, list[dict]]:
        # The exposure includes the orders of the last second.
        time.sleep(1.1)
        queries = [
            "events --strategy 1 --after 0 --group 1",
            "order show --strategy 2 --id 9",
            "exposure --account ACCOUNT1 --positions",
            "limits show --account ACCOUNT1",
            "limits history",
        ]
        return {command: self.released.read_json(command) for command in queries + self.order_commands}

    def read_offline_answers(self) -> dict[str, list[dict]]:
        checkpoints = "--checkpoint-dir {directory}/checkpoints"
        commands = [
            "journal verify --group 1 --replica 0",
            "snapshot verify --group 1 --replica 0",
            f"reconcile --day {self.days[0]} {checkpoints}",
            f"order explain --strategy 2 --id 5 --day {self.days[1]} {checkpoints}",
        ]
        return {command: self.released.read_json(command) for command in commands}

    def kill_under_load(self) -> None:
        def count_entries() -> int:
            return sum(replica["journal"]["last_index"] for replica in self.released.read_replicas())

        entry_count = count_entries()
        with self.released.start_command("load --rate 1000 --duration 60 --random-ids --first-strategy 3") as load:
            try:
                wait_until(lambda: count_entries() > entry_count + 600, "the load")
                self.released.kill_cluster()
            finally:
                load.terminate()

    def record_release(self, is_killed: bool) -> tuple[list[dict], dict[str, Any]]:
        """Trade on the release, and end its cluster. Return the requests' outcomes and the commands' answers."""
        self.trade_on_release()
        outcomes = self.strategy.send_requests(self.strategy.requests)
        online_answers = self.read_online_answers()
        halts = self.released.read_halts()
        if is_killed:
            self.kill_under_load()
        self.released.run_command("cluster stop --dir {directory}")
        return outcomes, {"offline": self.read_offline_answers(), "online": online_answers, "halts": halts}

    def check_upgrade(self, is_killed: bool) -> None:
        outcomes, answers = self.record_release(is_killed)
        online_answers, halts = answers["online"], answers["halts"]

        self.current.require_answers(answers["offline"])
        require_audit_trail(self.current.read_audit_trail(), self.released.read_audit_trail())
        self.current.run_command("cluster start --dir {directory}")
        self.current.require_answers(online_answers)
        require_fields(self.strategy.send_requests(self.strategy.requests), outcomes, "retries before the activation")
        self.current.run_command(f"activate-version {self.current.read_versions()[-1]}")
        for build in (self.current, self.released):
            build.require_answers(online_answers)
            require_fields(build.read_halts(), halts, "halts")
        self.released.run_command("kill --strategy 2")
        require_fields(self.strategy.send_requests(self.strategy.requests), outcomes, "retries")
        self.trade_with_released_clients()
        self.current.take_snapshots()
        self.close_and_reconcile()
        for command in ("gateway --group 1 --replica 0", "reconcile"):
            self.released.require_refusal(command)

    def close_and_reconcile(self) -> None:
        for command in ("day close", "cluster stop --dir {directory}", "reconcile"):
            self.current.run_command(command)

    def trade_new_orders(self) -> None:
        answers = self.strategy.send_new_requests(30)
        require(any(answer["type"].name == "ACKED" for answer in answers), f"no order was acked: {answers}")

    def trade_with_released_clients(self) -> None:
        self.trade_new_orders()
        class_path = self.released.get_example_class_path()
        java = ["java", f"@{self.released.checkout}/conf/tool.jvm.options", "-cp", class_path]
        example = [*java, "com.rakestone.examples.ExampleStrategy", self.directory / CONFIGURATION_FILE]
        subprocess.run(example, check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT_S)
