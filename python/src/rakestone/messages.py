"""The values that a strategy sends and receives. docs/using/protocol.md defines each one."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from decimal import Decimal
from enum import IntEnum
from typing import NamedTuple

from .instructions import NO_INSTRUCTIONS, OrderInstructions
from .prices import DEFAULT_SCALE, Scale, decode_scale, format_decimal, format_price


class Side(IntEnum):
    BUY = 1
    SELL = 2
    SELL_SHORT = 3


class TimeInForce(IntEnum):
    DAY = 1
    IOC = 2
    FOK = 3
    AT_THE_OPEN = 4
    AT_THE_CLOSE = 5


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
    NOTE = 15
    # Only with a cache. The client creates these events, with sequence 0 and a `notice`.
    HALTED = -1
    RESUMED = -2
    LIMITS_CHANGED = -3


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
    OPEN_NOTIONAL_LIMIT = 24
    REDUCE_ONLY = 25
    STRATEGY_RATE_LIMIT = 26
    FIRM_LIMIT = 27
    SELF_TRADE = 28
    ORDER_TOO_OLD = 36
    CANCEL_REQUESTED = 40
    CANCEL_ALL = 41
    KILL_SWITCH = 42
    STRATEGY_DISCONNECTED = 43
    SEND_DEADLINE = 44
    UNSENT = 45
    UNANSWERED_REQUEST = 46
    IOC_EXPIRED = 60
    DAY_EXPIRED = 61
    VENUE_UNSOLICITED = 62
    VENUE_DISCONNECT = 63
    VENUE_DIRECT_CANCEL = 64
    VENUE_REJECTED = 65
    VENUE_PRICE_BAND = 66
    TOO_LATE = 67
    VENUE_POST_ONLY = 68
    PREVIOUS_DAY = 80
    CORRECTION = 81
    TARGET_ID_EVICTED = 87
    VENUE_QUANTITY_UNKNOWN = 104
    REPLACE_SUPERSEDED = 111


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


class OrderStatus(IntEnum):
    """An order is PENDING until its outcome, and WORKING from its ack until it ends."""

    PENDING = 1
    WORKING = 2
    FILLED = 3
    CANCELED = 4
    REJECTED = 5
    DENIED = 6


_OPEN_STATUSES = (OrderStatus.PENDING, OrderStatus.WORKING)


class Order(NamedTuple):
    """An order in a cache, at one point in the event sequence."""

    order_id: int
    client_order_id: int
    """The current ID: that of the last confirmed replace, or `order_id`."""
    venue: str
    account: str
    symbol: str
    side: Side
    time_in_force: TimeInForce
    quantity: int
    price: int
    filled_quantity: int = 0
    """Includes busted fills, whose quantity does not reopen."""
    status: OrderStatus = OrderStatus.PENDING
    pending_request_count: int = 0
    """The cancels and replaces of this client instance that the venue has not answered."""
    instructions: OrderInstructions = NO_INSTRUCTIONS

    @property
    def is_open(self) -> bool:
        return self.status in _OPEN_STATUSES

    @property
    def remaining_quantity(self) -> int:
        return max(0, self.quantity - self.filled_quantity) if self.is_open else 0

    @property
    def decimal_price(self) -> Decimal:
        return self.scale.to_price_decimal(self.price)

    @property
    def decimal_quantity(self) -> Decimal:
        return self.scale.to_quantity_decimal(self.quantity)

    @property
    def scale(self) -> Scale:
        return self.instructions.scale


class HaltScope(IntEnum):
    FIRM = 1
    ACCOUNT = 2
    STRATEGY = 3
    VENUE = 4
    SYMBOL = 5


class Halt(NamedTuple):
    scope: HaltScope
    target: str
    """The name of the account, venue or symbol; empty for the firm and for the strategy itself."""


class AccountLimits(NamedTuple):
    account: str
    limits: Mapping[str, int]
    """The account-wide limits that are set, by their column names in limits.csv."""
    revision: int
    """Changes with any limit of the group."""


class ScopeLimit(NamedTuple):
    """The group's share of a limit of the strategy or of the firm."""

    scope: HaltScope
    name: str
    limit: int | None
    """None if it was removed."""


class FillAttributes(NamedTuple):
    """What a FIX venue states about an execution, in its own text. An absent value is empty."""

    liquidity: str = ""
    """LastLiquidityInd (851), or the venue's own tag: in FIX, 1 added, 2 removed, 3 routed out, 4 auction."""
    last_market: str = ""
    commission: str = ""
    """Is negative for a rebate."""
    commission_type: str = ""
    """CommType (13): 1 for each unit, 2 a fraction, 3 an absolute amount."""
    commission_currency: str = ""


class VenueDetails(NamedTuple):
    """OrderID, ExecID, TransactTime as Unix time, and Text of a FIX message. One that it lacks is empty or 0."""

    order_id: str
    execution_id: str
    transact_time_ns: int
    text: str
    fill_attributes: FillAttributes = FillAttributes()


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
    # Of an execution, with a cache or the reason PREVIOUS_DAY, whose client_order_id is the order's negated ID.
    account: str = ""
    symbol: str = ""
    side: Side | None = None
    venue_details: VenueDetails | None = None
    """None unless a FIX message caused the event."""
    scale: Scale = DEFAULT_SCALE
    """Of `quantity`, `price`, and a denial's amounts that are quantities or prices."""
    # Only with a cache or an observer key.
    order: Order | None = None
    """The order after this event; None if there is none, or it has left the cache."""
    wall_clock_ns: int = 0
    """`journal_time_ns` as Unix time, by the primary's clock at the logon."""
    notice: Halt | AccountLimits | ScopeLimit | None = None

    @property
    def decimal_price(self) -> Decimal:
        return self.scale.to_price_decimal(self.price)

    @property
    def decimal_quantity(self) -> Decimal:
        return self.scale.to_quantity_decimal(self.quantity)

    @property
    def is_answer(self) -> bool:
        """Whether this event is the single answer that each request gets."""
        return self.type in _ANSWER_TYPES

    def describe_cause(self) -> str:
        """Return the cause of a denial in the user's units, or an empty string if its reason has no description."""
        limit, used, requested = self.limit_amount, self.used_amount, self.requested_amount
        format_amount = self._format_amount
        if self.reason is not Reason.INVALID_ORDER:
            return _LIMIT_CAUSES.get((self.reason, self.is_notional), "").format(
                limit=format_amount(limit),
                used=format_amount(used),
                requested=format_amount(requested),
                reducible=format_amount(max(0, -used)),
            )
        if not limit and not self.is_notional:
            if used == _WRONG_SCALE_CAUSE:
                return f"the symbol has {decode_scale(requested)}, which the request must state"
            return _UNRESOLVED_CAUSES.get(used, "")
        if self.is_notional:
            edge = "below the band's bottom" if requested < limit else "above the band's top"
            relation = "not a multiple of the tick size" if used else edge
            return f"price {format_amount(requested)} is {relation} {format_amount(limit)}"
        if requested <= 0:
            return "the quantity or price is not positive"
        subject = f"quantity {format_amount(requested)}"
        if used < 0:
            return f"{subject} is not a multiple of the lot size {format_amount(limit)}"
        return f"{subject} is not above the filled quantity {format_amount(used)}" if requested <= used else ""

    def _format_amount(self, amount: int) -> str:
        if not self.is_notional:
            return format_decimal(amount, self.scale.quantity_decimals if self.reason in _QUANTITY_REASONS else 0)
        is_price = self.reason in (Reason.INVALID_ORDER, Reason.SELF_TRADE)
        return format_decimal(amount, self.scale.price_decimals) if is_price else format_price(amount)


_WRONG_SCALE_CAUSE = 20
_QUANTITY_REASONS = (Reason.ORDER_LIMIT, Reason.POSITION_LIMIT, Reason.REDUCE_ONLY, Reason.INVALID_ORDER)
_OPEN_NOTIONAL_CAUSE = "open notional {used} plus {requested} exceeds max_open_notional {limit}"
_POSITION_CAUSE = "position with working orders {used} plus {requested} exceeds this side's limit {limit}"
_REDUCE_ONLY_CAUSE = "the account is reduce-only, and quantity {requested} exceeds the {reducible} left to reduce"
# By the reason, and whether the amounts are notional.
_LIMIT_CAUSES = {
    (Reason.ORDER_LIMIT, False): "quantity {requested} exceeds max_order_quantity {limit}",
    (Reason.ORDER_LIMIT, True): "notional {requested} exceeds max_order_notional {limit}",
    (Reason.POSITION_LIMIT, False): _POSITION_CAUSE,
    (Reason.NOTIONAL_LIMIT, True): "gross notional {used} plus {requested} exceeds max_gross_notional {limit}",
    (Reason.RATE_LIMIT, False): "the account has reached its max_orders_per_second {limit}",
    (Reason.SELF_TRADE, True): "price {requested} crosses the account's own order at {limit}",
    (Reason.OPEN_NOTIONAL_LIMIT, True): _OPEN_NOTIONAL_CAUSE,
    (Reason.REDUCE_ONLY, False): _REDUCE_ONLY_CAUSE,
    (Reason.STRATEGY_RATE_LIMIT, False): "the strategy has reached its max_orders_per_second {limit}",
    (Reason.FIRM_LIMIT, False): "the firm has reached its max_orders_per_second {limit}",
    (Reason.FIRM_LIMIT, True): "the firm's " + _OPEN_NOTIONAL_CAUSE,
}
_UNRESOLVED_CAUSES = {
    1: "the account is unknown",
    2: "the symbol is unknown",
    3: "the account has no route to the venue",
    4: "the active version lacks the side, time in force or instruction",
    10: "the order's type, prices, peg, time in force and quantities conflict",
    11: "the venue's protocol or configuration lacks a feature of the order",
    12: "the stop price is outside the band or off the tick",
    13: "the display quantity is not a multiple of the lot size",
    14: "an account that prevents self-trades cannot send an unprotected order",
    15: "a replace of a market or stop order can change only its quantity",
    16: "an extra field is malformed or repeated, or its repeating group is invalid",
    17: "the tag of an extra field is not in the venue's extra_tags",
    30: "OUCH needs a symbol of at most 8 characters, with at least 4 price decimals",
    31: "OUCH needs a quantity of 1 to 999999 whole shares",
    32: "OUCH needs a price from 0.0001 to 199999.99, with at most 4 decimals",
}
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
    instructions: OrderInstructions = NO_INSTRUCTIONS


class Position(NamedTuple):
    account: str
    symbol: str
    position: int


@dataclass
class StateImage:
    """The strategy's state in one group, just before the first event that the client delivers."""

    orders: list[OpenOrder] = field(default_factory=list)
    positions: list[Position] = field(default_factory=list)
    scales: dict[str, Scale] = field(default_factory=dict)
    """The scale of each symbol in `positions` that does not have the default."""
