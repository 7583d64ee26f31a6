"""With an observer key: one group's orders, as their acks state them. An ack has no instructions."""

from bisect import bisect_right, insort
from collections.abc import Mapping

from . import _wire
from ._cached_orders import CachedOrders
from .messages import Event, Order, Side, StateImage, TimeInForce


class ObservedOrders:
    def __init__(self, venue_names: Mapping[int, str]) -> None:
        self._venue_names = venue_names
        self._orders = CachedOrders()
        self._offset_start_times_ns: list[int] = []
        self._offsets_by_start_time_ns: dict[int, int] = {}

    def load_image(self, image: StateImage) -> None:
        self._orders.load_image(image, self._venue_names)

    def add_offset(self, body: bytes) -> None:
        """Apply a `WallClockOffset`. Each logon repeats the earlier ones."""
        journal_time_ns, offset_ns = _wire.WALL_CLOCK_OFFSET.unpack(body)
        if journal_time_ns not in self._offsets_by_start_time_ns:
            insort(self._offset_start_times_ns, journal_time_ns)
        self._offsets_by_start_time_ns[journal_time_ns] = offset_ns

    def add_request(self, ack: Event, body: bytes) -> None:
        """Must precede `apply_event` for `ack`, whose `NamedAckEvent` is `body`."""
        request_id = ack.client_order_id
        if ack.order_id:
            self._orders.add_amendment(request_id, ack.order_id)
        elif ack.quantity:
            account, symbol, side, time_in_force = _wire.NAMED_ACK_TERMS.unpack(body)
            venue = self._venue_names.get(ack.venue_id, f"venue {ack.venue_id}")
            names = (venue, _wire.decode_name(account), _wire.decode_name(symbol))
            self._orders.add_order(
                Order(request_id, request_id, *names, Side(side), TimeInForce(time_in_force), ack.quantity, ack.price)
            )

    def apply_event(self, event: Event) -> Event:
        """Return the event with its order and wall-clock time."""
        wall_clock_ns = 0
        if count := bisect_right(self._offset_start_times_ns, event.journal_time_ns):
            start_time_ns = self._offset_start_times_ns[count - 1]
            wall_clock_ns = event.journal_time_ns + self._offsets_by_start_time_ns[start_time_ns]
        return event._replace(order=self._orders.apply_event(event), wall_clock_ns=wall_clock_ns)
