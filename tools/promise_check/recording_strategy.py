"""A strategy that sends random requests, restarts at random and records all of its traffic."""

import random
import time
import warnings
from collections import defaultdict, deque
from contextlib import suppress
from pathlib import Path
from typing import Any

from rakestone import (
    ClientConfiguration,
    ClientOptions,
    ClientTerminatedError,
    ConfigurationError,
    GatewayClient,
    ResumePoint,
    Side,
    TerminationReason,
    TimeInForce,
    UnansweredRequestsWarning,
)

from .record import PRICE_SCALE, SYMBOLS, Receipt, Request, StrategyRecord

ACTIONS_PER_SECOND = 400
TICK_SIZE = 100


class RecordingStrategy:
    def __init__(self, configuration_path: Path, stop_path: Path, strategy_id: int, seed: int) -> None:
        self.configuration_path = configuration_path
        self.stop_path = stop_path
        self.record = StrategyRecord(strategy_id)
        self.random = random.Random(f"{seed}/{strategy_id}")
        self.pending: defaultdict[tuple[int, int], deque[Request]] = defaultdict(deque)
        self.day = 0
        self.id_count = 0
        self.originals: list[Request] = []
        self.orders: list[Request] = []

    def run_instances(self) -> StrategyRecord:
        """Run one client instance after another until `stop_path` exists and every request has an answer."""
        warnings.simplefilter("ignore", UnansweredRequestsWarning)
        resume_points: dict[int, ResumePoint] = {}
        while not self.stop_path.exists() or any(self.pending.values()):
            try:
                options = ClientOptions(resume_points=resume_points)
                self.client = GatewayClient.connect(self.configuration_path, self.record.strategy_id, options, 120)
                try:
                    self.run_instance()
                finally:
                    for queue in self.pending.values():
                        for request in queue:
                            request.answer_time_ns = request.answer_time_ns or time.monotonic_ns()
                resume_points = {
                    group_id: ResumePoint(day, max(0, sequence - self.random.choice((0, 1, 300, 5000))))
                    for group_id, (day, sequence) in self.client.resume_points.items()
                }
                self.client.close(timeout_s=0)
            except ClientTerminatedError as error:
                self.record.termination_reasons.append(str(error))
                if error.reason is TerminationReason.WRONG_TRADING_DAY:
                    resume_points = {}
                if self.stop_path.exists():
                    break
            except ConfigurationError:
                time.sleep(0.1)  # `keys revoke` replaces two files, one after the other.
        return self.record

    def run_instance(self) -> None:
        unanswered_requests = [request for queue in self.pending.values() for request in queue]
        self.pending.clear()
        while not self.client.is_ready:
            self.poll_events()
        self.poll_events()  # `connect` may have buffered replayed outcomes, which must not count as answers.
        days = {point.trading_day for point in self.client.resume_points.values()}
        if len(days) > 1:
            return
        if days != {self.day}:
            # Each day uses the same client order IDs.
            self.day, self.id_count, self.originals, self.orders, unanswered_requests = days.pop(), 0, [], [], []
        for request in unanswered_requests:
            self.send_request(request.method, request.arguments, request.client_order_id)
        action_time_s = time.monotonic()
        end_time_s = action_time_s + self.random.uniform(2, 20)
        while action_time_s < end_time_s and not self.stop_path.exists():
            self.poll_events()
            while action_time_s < time.monotonic():
                self.send_random_requests()
                action_time_s += self.random.expovariate(ACTIONS_PER_SECOND)
        while self.stop_path.exists() and self.client.pending_count:
            self.poll_events()
            if time.monotonic() > end_time_s + 30:
                raise TimeoutError(f"strategy {self.record.strategy_id} has {self.client.pending_count} pending")

    def poll_events(self) -> None:
        for receipt in receive_events(self.client):
            self.record.receipts.append(receipt)
            event = receipt.event
            if event.is_answer and (queue := self.pending.get((event.group_id, event.client_order_id))):
                request = queue.popleft()
                request.answer, request.answer_time_ns = event, receipt.time_ns

    def send_random_requests(self) -> None:
        sample = self.random.random()
        if sample < 0.45 or not self.orders:
            self.send_new_order()
        elif sample < 0.75:
            order = self.orders.pop(-self.random.randint(1, min(40, len(self.orders))))
            target = {"venue": order.arguments["venue"], "orig_client_order_id": order.client_order_id}
            self.send_request("cancel_order", target)
        elif sample < 0.85:
            self.send_replace_burst(self.random.choice(self.orders[-10:]))
        elif sample < 0.999:
            self.send_used_id(self.random.choice(self.originals[-self.random.choice((1, 50, 0)) :]))
        else:
            self.send_request("cancel_all", {})

    def send_new_order(self) -> None:
        side = self.random.choice((Side.BUY, Side.SELL))
        arguments = {
            "venue": self.random.choice(list(self.client.configuration.routes)),
            "account": f"ACCOUNT{self.record.strategy_id}",
            "symbol": self.random.choices((*SYMBOLS, "UNLISTED"), (70, 20, 9, 1))[0],
            "side": side,
            "time_in_force": self.random.choices((TimeInForce.DAY, TimeInForce.IOC), (9, 1))[0],
        }
        self.orders.append(self.send_request("submit_order", arguments | self.generate_terms(side)))

    def send_replace_burst(self, order: Request) -> None:
        chain_ids = [order.client_order_id]
        for _ in range(self.random.choices((1, 3, 40), (80, 17, 3))[0]):
            target = {"venue": order.arguments["venue"], "orig_client_order_id": self.random.choice(chain_ids)}
            replace = self.send_request("replace_order", target | self.generate_terms(order.arguments["side"]))
            chain_ids.append(replace.client_order_id)

    def send_used_id(self, original: Request) -> None:
        """Send a retry, or a conflict if no other answer for the ID can be in flight."""
        arguments = original.arguments
        is_answered = original.answer and not self.pending.get((original.group_id, original.client_order_id))
        if is_answered and arguments and self.random.random() < 0.3:
            name = self.random.choice(sorted(arguments.keys() & {"quantity", "price", "orig_client_order_id"}))
            arguments = arguments | {name: arguments[name] + TICK_SIZE}
        self.send_request(original.method, arguments, original.client_order_id)

    def generate_terms(self, side: Side) -> dict[str, int]:
        tick_count = self.random.randint(-12, 1) * (1 if side is Side.BUY else -1)
        return {"quantity": self.random.randint(1, 100), "price": 100 * PRICE_SCALE + tick_count * TICK_SIZE}

    def allocate_id(self) -> int:
        """Return a pseudorandom, increasing, decreasing or locally permuted ID, depending on the strategy ID."""
        self.id_count += 1
        count = self.id_count
        candidates = (pow(37, count, 2**61 - 1), count, 10**9 - count, (count + 256) ^ 0xB5)
        return candidates[self.record.strategy_id % len(candidates)]

    def send_request(self, method: str, arguments: dict[str, Any], used_id: int = 0) -> Request:
        client_order_id = used_id or self.allocate_id()
        configuration = self.client.configuration
        group_ids = [configuration.routes[arguments["venue"]].group_id] if arguments else configuration.addresses
        for group_id in group_ids:
            request = Request(self.day, group_id, client_order_id, method, arguments, time.monotonic_ns())
            self.record.requests.append(request)
            self.pending[group_id, client_order_id].append(request)
        getattr(self.client, method)(client_order_id=client_order_id, **arguments)
        if not used_id:
            self.originals.append(request)
        return request


def receive_events(client: GatewayClient) -> list[Receipt]:
    events = client.poll(timeout_s=0.002)
    time_ns, resume_points = time.monotonic_ns(), client.resume_points
    return [Receipt(time_ns, resume_points[event.group_id].trading_day, event) for event in events]


def replay_events(configuration_path: Path, record: StrategyRecord) -> None:
    """Fill `record.replay` with the previous and the current trading day, from sequence 1."""
    group_ids = {request.group_id for request in record.requests}
    days = sorted({request.day for request in record.requests})
    for day in days:
        options = ClientOptions(resume_points=dict.fromkeys(group_ids, ResumePoint(day, 0)), is_observer=True)
        configuration = ClientConfiguration.read(configuration_path, record.strategy_id)
        deadline_s = time.monotonic() + 30
        with suppress(ClientTerminatedError), GatewayClient(configuration, options) as client:
            while (day != days[-1] or not client.is_ready) and time.monotonic() < deadline_s:
                record.replay += receive_events(client)
