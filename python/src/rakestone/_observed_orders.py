"""With an observer key: one group's orders, as their acks state them. An ack has no instructions."""

from collections.abc import Mapping, Sequence

from . import _wire
from ._cached_orders import CachedOrders, ImageReplace
from ._wall_clock import WallClockOffsets
from .instructions import NO_INSTRUCTIONS, apply_scale
from .messages import Event, EventType, Order, Side, StateImage, TimeInForce


class ObservedOrders:
    def __init__(self, venue_names: Mapping[int, str]) -> None:
        self._venue_names = venue_names
        self._orders = CachedOrders()
        self.offsets = WallClockOffsets()

    def load_image(self, image: StateImage, replaces: Sequence[ImageReplace]) -> None:
        self._orders.load_image(image, replaces, self._venue_names)

    def add_request(self, ack: Event, body: bytes) -> None:
        """Must precede `apply_event` for `ack`, whose `NamedAckEvent` is `body`."""
        request_id = ack.client_order_id
        if ack.order_id:
            self._orders.add_amendment(request_id, ack.order_id, ack.quantity)
        elif ack.quantity:
            account, symbol, side, time_in_force = _wire.NAMED_ACK_TERMS.unpack_from(body)
            venue = self._venue_names.get(ack.venue_id, f"venue {ack.venue_id}")
            names = (venue, _wire.decode_name(account), _wire.decode_name(symbol))
            amounts = (ack.quantity, ack.price)
            instructions = apply_scale(NO_INSTRUCTIONS, ack.scale)
            order = Order(request_id, request_id, *names, Side(side), TimeInForce(time_in_force), *amounts)
            self._orders.add_order(order._replace(instructions=instructions))

    def apply_event(self, event: Event) -> Event:
        """Return the event with its order and wall-clock time."""
        if event.type is EventType.ACKED and event.order_id:
            # Only `add_request` takes a replace's quantity, so that a sum over the acks counts each order once.
            event = event._replace(quantity=0)
        wall_clock_ns = self.offsets.convert_time(event.journal_time_ns)
        return event._replace(order=self._orders.apply_event(event), wall_clock_ns=wall_clock_ns)
