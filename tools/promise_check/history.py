"""Indexes over one strategy's record, and its exposure by the rules of docs/using/risk.md."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import NamedTuple

from rakestone import EventType, Side

from .record import BAND_TOP_PRICE, Receipt, Record, Request, StrategyRecord

# An exposure is keyed by the name of its limit and by a symbol.
Exposure = Counter[tuple[str, str]]
NOTIONAL_KEY = ("gross-notional", "")


@dataclass
class Order:
    """`versions` has the quantity and price of the current version and of each pending replace, by ID."""

    symbol: str
    side: Side
    versions: dict[int, tuple[int, int]]
    filled_quantity: int = 0

    def compute_reservation(self) -> dict[tuple[str, str], int]:
        quantity = max([0, *(total - self.filled_quantity for total, _ in self.versions.values())])
        if self.side is Side.SELL:
            return {("short-position", self.symbol): quantity, NOTIONAL_KEY: quantity * BAND_TOP_PRICE}
        price = max((price for _, price in self.versions.values()), default=0)
        return {("long-position", self.symbol): quantity, NOTIONAL_KEY: quantity * price}


class Step(NamedTuple):
    """One group's exposure after an event, which it applied between `earliest_time_ns` and `receipt.time_ns`."""

    receipt: Receipt
    request: Request | None
    earliest_time_ns: int
    exposure: Exposure


class History:
    """A request's key is (day, group ID, client order ID), and an event's is (day, group ID, sequence)."""

    def __init__(self, record: Record, strategy: StrategyRecord) -> None:
        self.record = record
        self.strategy = strategy
        self.ledger = [row for row in record.ledger if row.strategy_id == strategy.strategy_id]
        self.settings = [setting for setting in record.settings if setting.strategy_id == strategy.strategy_id]
        self.group_ids = {request.arguments.get("venue"): request.group_id for request in strategy.requests}
        self.originals = {
            (request.day, request.group_id, request.client_order_id): request for request in reversed(strategy.requests)
        }
        self.events = {get_event_key(receipt): receipt for receipt in reversed(strategy.receipts + strategy.replay)}
        self.events = {key: self.events[key] for key in sorted(self.events) if key[2]}
        self.outcomes = {
            get_request_key(receipt): receipt.event for receipt in self.events.values() if receipt.event.is_answer
        }
        self.orders: dict[tuple[int, int, int], Order] = {}
        self.steps: defaultdict[int, list[Step]] = defaultdict(list)
        report_times = {(row.day, row.type, row.client_order_id, row.execution_id): row.time_ns for row in self.ledger}
        for receipt in self.events.values():
            event, request = receipt.event, self.originals.get(get_request_key(receipt))
            steps = self.steps[event.group_id]
            exposure: Exposure = steps[-1].exposure.copy() if steps else Counter()
            earliest_time_ns = max(
                steps[-1].earliest_time_ns if steps else 0,
                request.send_time_ns if request else 0,
                report_times.get((receipt.day, event.type.name, event.client_order_id, event.execution_id), 0),
            )
            if event.sequence == 1:
                exposure[NOTIONAL_KEY] = 0
            if request:
                self.apply_event(receipt, request, exposure)
            steps.append(Step(receipt, request, earliest_time_ns, exposure))

    def apply_event(self, receipt: Receipt, request: Request, exposure: Exposure) -> None:
        event, key, arguments = receipt.event, get_request_key(receipt), request.arguments
        if event.type is EventType.ACKED and request.method == "submit_order":
            self.orders[key] = Order(arguments["symbol"], arguments["side"], {})
        target = self.orders.get((request.day, request.group_id, arguments.get("orig_client_order_id", 0)))
        if event.is_answer and request.method == "replace_order" and target:
            self.orders[key] = target
        if (order := self.orders.get(key)) is None:
            return
        exposure.subtract(order.compute_reservation())
        match event.type:
            case EventType.ACKED:
                order.versions[event.client_order_id] = (arguments["quantity"], arguments["price"])
            case EventType.REPLACED:
                order.versions.pop(next(iter(order.versions), 0), None)
            case EventType.REPLACE_REJECTED:
                order.versions.pop(event.client_order_id, None)
            case EventType.CANCELED | EventType.REJECTED:
                order.versions.clear()
            case EventType.FILLED | EventType.BUSTED:
                quantity = event.quantity if event.type is EventType.FILLED else -event.quantity
                order.filled_quantity += max(0, quantity)
                position_change = quantity if order.side is Side.BUY else -quantity
                exposure["long-position", order.symbol] += position_change
                exposure["short-position", order.symbol] -= position_change
                exposure[NOTIONAL_KEY] += quantity * event.price
        exposure.update(order.compute_reservation())

    def list_values(self, name: str, start_time_ns: int, end_time_ns: int) -> list[int]:
        """Return each value that the setting `name` may have had between the two times."""
        values: list[int] = []
        for setting in self.settings:
            if setting.name == name and setting.start_time_ns <= end_time_ns:
                values = [setting.value] if setting.end_time_ns < start_time_ns else [*values, setting.value]
        return values


def get_event_key(receipt: Receipt) -> tuple[int, int, int]:
    return receipt.day, receipt.event.group_id, receipt.event.sequence


def get_request_key(receipt: Receipt) -> tuple[int, int, int]:
    return receipt.day, receipt.event.group_id, receipt.event.client_order_id
