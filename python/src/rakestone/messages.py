"""The values that a strategy sends and receives. docs/using/protocol.md defines each one."""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple


class Side(IntEnum):
    BUY = 1
    SELL = 2


class TimeInForce(IntEnum):
    DAY = 1
    IOC = 2


class EventType(IntEnum):
    ACKED = 1
    DENIED = 2
    ACCEPTED = 3
    REJECTED = 4
    FILLED = 5
    CANCELED = 6
    BUSTED = 7
    REPLACED = 8
    REPLACE_REJECTED = 9
    CANCEL_REJECTED = 10
    ID_CONFLICT = 11
    SESSION_DOWN = 12
    SESSION_UP = 13
    DAY_CLOSED = 14


class Reason(IntEnum):
    UNKNOWN = -1
    """A code that was added to the gateway after this client was released."""
    NONE = 0
    NOTIONAL_LIMIT = 1
    POSITION_LIMIT = 2
    RATE_LIMIT = 3
    ORDER_LIMIT = 4
    INVALID_ORDER = 5
    UNKNOWN_ORDER = 6
    SESSION_DOWN = 7
    CAPACITY = 8
    HALTED = 9
    NOT_PERMITTED = 10
    DAY_CLOSED = 11
    CANCEL_PENDING = 12
    TOO_MANY_REPLACES = 13
    ALLOCATION_UNAVAILABLE = 14
    VENUE_THROTTLE = 15
    LIMIT_MISSING = 16
    VENUE_BREAK = 17
    REPLACE_CAPACITY = 18
    ORDER_TOO_OLD = 36
    CANCEL_REQUESTED = 40
    CANCEL_ALL = 41
    KILL_SWITCH = 42
    STRATEGY_DISCONNECTED = 43
    SEND_DEADLINE = 44
    UNSENT = 45
    IOC_EXPIRED = 60
    DAY_EXPIRED = 61
    VENUE_UNSOLICITED = 62
    VENUE_DISCONNECT = 63
    VENUE_DIRECT_CANCEL = 64
    VENUE_REJECTED = 65
    VENUE_PRICE_BAND = 66
    TOO_LATE = 67
    PREVIOUS_DAY = 80


class TerminationReason(IntEnum):
    """The final `LogoutReason` codes and, as negative values, the reasons that are local to the client."""

    CLOSED = -2
    REFUSED = -1
    SESSION_SUPERSEDED = 2
    WRONG_TRADING_DAY = 3
    INVALID_SEQUENCE = 4
    UNKNOWN_STRATEGY = 5
    KEY_REVOKED = 6
    PROTOCOL_ERROR = 7


class Event(NamedTuple):
    """A field that does not apply is 0. So is `sequence` in the answer to a retry and in `ID_CONFLICT`."""

    group_id: int
    sequence: int
    journal_index: int
    journal_time_ns: int
    client_order_id: int
    quantity: int
    price: int
    venue_id: int
    type: EventType
    reason: Reason
    execution_id: int = 0
    limit_amount: int = 0
    used_amount: int = 0
    requested_amount: int = 0
    is_notional: bool = False
    order_id: int = 0
    # Only with the reason PREVIOUS_DAY, whose client_order_id is the negated ID of the earlier day's order.
    account: str = ""
    symbol: str = ""
    side: Side | None = None

    @property
    def is_answer(self) -> bool:
        """Whether this event is the single answer that each request gets."""
        return self.type in _ANSWER_TYPES


_ANSWER_TYPES = frozenset({EventType.ACKED, EventType.DENIED, EventType.ID_CONFLICT})


class OpenOrder(NamedTuple):
    """`order_id` is the ID of the new order, and `client_order_id` is the current ID."""

    order_id: int
    client_order_id: int
    quantity: int
    filled_quantity: int
    price: int
    account: str
    symbol: str
    venue_id: int
    side: Side
    time_in_force: TimeInForce


class Position(NamedTuple):
    account: str
    symbol: str
    position: int


@dataclass
class StateImage:
    """The strategy's state in one group, just before the first event that the client delivers."""

    orders: list[OpenOrder] = field(default_factory=list)
    positions: list[Position] = field(default_factory=list)
