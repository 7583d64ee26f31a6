"""One group's orders, by the ID of each of their requests."""

from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from .messages import Event, EventType, Order, OrderStatus, Reason, StateImage

RETAINED_ID_COUNT = 65_536
"""How many IDs of finished orders and completed requests stay in the index, for late events."""


class ImageReplace(NamedTuple):
    order_id: int
    client_order_id: int
    is_pending: bool
    quantity: int


@dataclass(slots=True)
class _Entry:
    order: Order
    acked_amendments: dict[int, int] = field(default_factory=dict)
    """The quantities of the acked cancels and replaces that await the venue's answer, by ID."""

    def set_status(self, status: OrderStatus, pending_request_increment: int = 0) -> None:
        # This is faster than `_replace`, and runs for each outcome.
        order = self.order
        pending_count = order.pending_request_count + pending_request_increment
        self.order = tuple.__new__(Order, (*order[:-3], status, pending_count, order.instructions))

    def set_terms(self, client_order_id: int, quantity: int, price: int, filled_quantity: int) -> None:
        self.order = self.order._replace(
            client_order_id=client_order_id,
            quantity=quantity,
            price=price,
            filled_quantity=filled_quantity,
            status=self._compute_status(quantity, filled_quantity),
        )

    def complete_amendment(self, request_id: int) -> None:
        if self.acked_amendments.pop(request_id, None) is not None:
            self.update_status(-1)

    def update_status(self, pending_request_increment: int) -> None:
        """Must follow a change of `acked_amendments`."""
        self.set_status(
            self._compute_status(self.order.quantity, self.order.filled_quantity), pending_request_increment
        )

    def _compute_status(self, quantity: int, filled_quantity: int) -> OrderStatus:
        """As in the gateway, an order works while any of its versions has quantity left."""
        if self.order.status not in (OrderStatus.WORKING, OrderStatus.FILLED):
            return self.order.status
        can_fill = filled_quantity < quantity or filled_quantity < max(self.acked_amendments.values(), default=0)
        return OrderStatus.WORKING if can_fill else OrderStatus.FILLED


class CachedOrders:
    def __init__(self) -> None:
        self._entries: dict[int, _Entry] = {}
        self._open_entries: dict[int, _Entry] = {}
        self._unanswered_quantities: dict[int, int] = {}
        """The requests without an outcome, by ID. The value is a replace's total quantity, or 0."""
        self._retained_ids: deque[int] = deque()

    def find_order(self, request_id: int) -> Order | None:
        entry = self._entries.get(request_id)
        return entry.order if entry else None

    def list_open_orders(self) -> list[Order]:
        return [entry.order for entry in self._open_entries.values()]

    def load_image(self, image: StateImage, replaces: Sequence[ImageReplace], venue_names: Mapping[int, str]) -> None:
        """The newest `replaces` of an order are first."""
        for order in image.orders:
            fields = order._asdict()
            venue = venue_names.get(fields.pop("venue_id"), f"venue {order.venue_id}")
            status = OrderStatus.WORKING if order.filled_quantity < order.quantity else OrderStatus.FILLED
            self._load_order(Order(**fields, venue=venue, status=status))
        for replace in reversed(replaces):
            self._load_replace(replace)

    def _load_replace(self, replace: ImageReplace) -> None:
        entry, request_id = self._entries.get(replace.order_id), replace.client_order_id
        if entry is None or request_id == entry.order.client_order_id:
            return
        self.discard_request(request_id)
        self._entries[request_id] = entry
        if replace.is_pending:
            entry.acked_amendments[request_id] = replace.quantity
            entry.update_status(1)
            self._update_open_entries(entry)
        else:
            self._retain_id(request_id)

    def _load_order(self, order: Order) -> None:
        self.discard_request(order.order_id)
        self.discard_request(order.client_order_id)
        self._entries[order.order_id] = self._entries[order.client_order_id] = entry = _Entry(order)
        self._update_open_entries(entry)

    def add_order(self, order: Order) -> None:
        """Ignores a retry."""
        if order.order_id not in self._entries:
            self._entries[order.order_id] = self._open_entries[order.order_id] = _Entry(order)
            self._unanswered_quantities[order.order_id] = 0

    def add_amendment(self, request_id: int, orig_client_order_id: int, quantity: int = 0) -> None:
        """Ignores a retry, and a cancel or replace of an unknown order. `quantity` is a replace's total."""
        entry = self._entries.get(orig_client_order_id)
        if entry and request_id not in self._entries:
            self._entries[request_id] = entry
            self._unanswered_quantities[request_id] = quantity
            entry.set_status(entry.order.status, 1)

    def discard_request(self, request_id: int) -> None:
        """Revert the addition of a request that has no outcome."""
        if self._unanswered_quantities.pop(request_id, None) is not None:
            entry = self._entries.pop(request_id)
            if entry.order.order_id == request_id:
                entry.set_status(OrderStatus.DENIED)
                self._open_entries.pop(request_id, None)
            else:
                entry.set_status(entry.order.status, -1)

    def apply_event(self, event: Event) -> Order | None:
        """Return the event's order in its new state, or None if it has none in the index."""
        request_id = event.client_order_id
        if not event.sequence and event.type is not EventType.DENIED:
            # Without an outcome of its own, the request has repeated an ID of an earlier instance.
            self.discard_request(request_id)
            return self.find_order(request_id)
        entry = self._entries.get(event.order_id or request_id)
        if entry is None:
            # A correction's ID is negated, because it changes no order.
            return self.find_order(-request_id) if event.reason is Reason.CORRECTION else None
        was_open = entry.order.is_open
        if event.is_answer:
            self._apply_outcome(entry, event)
        else:
            self._apply_report(entry, event)
        if entry.order.is_open != was_open:
            self._update_open_entries(entry)
        return entry.order

    def _apply_outcome(self, entry: _Entry, outcome: Event) -> None:
        request_id, is_acked = outcome.client_order_id, outcome.type is EventType.ACKED
        quantity = self._unanswered_quantities.pop(request_id, None)
        if quantity is None:
            return
        if request_id == entry.order.order_id:
            entry.set_status(OrderStatus.WORKING if is_acked else OrderStatus.DENIED)
            if is_acked and outcome.price:
                # The ack of a market or stop order has its protection price.
                entry.order = entry.order._replace(price=outcome.price)
        elif is_acked:
            entry.acked_amendments[request_id] = quantity
        else:
            entry.set_status(entry.order.status, -1)
            self._retain_id(request_id)

    def _apply_report(self, entry: _Entry, event: Event) -> None:
        order, request_id = entry.order, event.client_order_id
        match event.type:
            case EventType.FILLED:
                entry.set_terms(
                    order.client_order_id, order.quantity, order.price, order.filled_quantity + event.quantity
                )
            case EventType.CANCELED | EventType.REJECTED:
                status = OrderStatus.CANCELED if event.type is EventType.CANCELED else OrderStatus.REJECTED
                entry.set_status(status, -len(entry.acked_amendments))
                while entry.acked_amendments:
                    self._retain_id(entry.acked_amendments.popitem()[0])
            case EventType.REPLACED:
                self.discard_request(request_id)
                self._entries[request_id] = entry
                entry.set_terms(request_id, event.quantity, event.price, order.filled_quantity)
                entry.complete_amendment(request_id)
                if order.client_order_id != order.order_id:
                    self._retain_id(order.client_order_id)
            case EventType.REPLACE_REJECTED | EventType.CANCEL_REJECTED:
                entry.complete_amendment(request_id)
                self._retain_id(request_id)

    def _update_open_entries(self, entry: _Entry) -> None:
        order = entry.order
        if order.is_open:
            self._open_entries[order.order_id] = entry
            return
        self._open_entries.pop(order.order_id, None)
        for request_id in {order.order_id, order.client_order_id}:
            self._retain_id(request_id)

    def _retain_id(self, request_id: int) -> None:
        """Evict the oldest retained ID, unless it is the first or the current ID of an open order."""
        self._retained_ids.append(request_id)
        if len(self._retained_ids) > RETAINED_ID_COUNT:
            oldest_id = self._retained_ids.popleft()
            order = self.find_order(oldest_id)
            is_in_use = order and order.is_open and oldest_id in (order.order_id, order.client_order_id)
            if not is_in_use and oldest_id not in self._unanswered_quantities:
                self._entries.pop(oldest_id, None)
