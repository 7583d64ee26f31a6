"""One group's part of an `OrderCache`, for the life of one client."""

from collections import Counter
from collections.abc import Sequence

from ._cached_orders import CachedOrders, ImageReplace
from ._own_positions import OwnPositions
from ._risk_status import RiskStatus
from ._wall_clock import WallClockOffsets
from .configuration import ClientConfiguration
from .messages import Event, EventType, Side, StateImage

_EXECUTION_TYPES = (EventType.FILLED, EventType.BUSTED)
_ORDER_INDEX = Event._fields.index("order")


class GroupCache:
    def __init__(self, group_id: int, configuration: ClientConfiguration, own_positions: OwnPositions) -> None:
        """All groups share `own_positions`."""
        self._venue_names = configuration.get_venue_names(group_id)
        self._own_positions = own_positions
        self.orders = CachedOrders()
        self.risk_status = RiskStatus(group_id, self._venue_names)
        self.offsets = WallClockOffsets()
        """Of the current logon. A gateway of release 0.3.0 sends only the current offset, in its risk status."""
        self.account_positions: Counter[tuple[str, str]] = Counter()
        self.unattributed_execution_count = 0

    def load_image(self, image: StateImage, replaces: Sequence[ImageReplace]) -> None:
        self.account_positions = Counter({(row.account, row.symbol): row.position for row in image.positions})
        self.orders.load_image(image, replaces, self._venue_names)

    def apply_event(self, event: Event) -> Event:
        """Return the event with its order and wall-clock time."""
        self.update_positions(event)
        if self.offsets:
            wall_clock_ns = self.offsets.convert_time(event.journal_time_ns)
        else:
            wall_clock_ns = event.journal_time_ns + self.risk_status.wall_clock_offset_ns
        return tuple.__new__(Event, (*event[:_ORDER_INDEX], self.orders.apply_event(event), wall_clock_ns, None))

    def update_positions(self, event: Event) -> None:
        if event.side is not None:
            is_increase = (event.side is Side.BUY) == (event.type is EventType.FILLED)
            change = event.quantity if is_increase else -event.quantity
            self._own_positions.add_quantity(event.account, event.symbol, change, event.scale)
            self.account_positions[event.account, event.symbol] += change
        elif event.type in _EXECUTION_TYPES:
            self.unattributed_execution_count += 1
