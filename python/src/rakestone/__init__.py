"""Strategy client for the Rakestone replicated order gateway. Start with `GatewayClient.connect`."""

from .async_client import AsyncGatewayClient
from .cache import OrderCache, PositionCheckpoint
from .client import GatewayClient
from .configuration import ClientConfiguration, Route, TlsMode
from .errors import (
    BackPressureError,
    ClientTerminatedError,
    ConfigurationError,
    DeniedRequestsWarning,
    DiscardedOrdersWarning,
    UnansweredRequestsWarning,
)
from .instructions import OrderInstructions, OrderType, PegType
from .key import Key
from .messages import (
    AccountLimits,
    Event,
    EventType,
    FillAttributes,
    Halt,
    HaltScope,
    OpenOrder,
    Order,
    OrderStatus,
    Position,
    Reason,
    ScopeLimit,
    Side,
    StateImage,
    TerminationReason,
    TimeInForce,
    VenueDetails,
)
from .options import PREVIOUS_DAY, ClientOptions, ResumePoint
from .prices import Scale, TickRange, TradingRules, format_price, parse_price, to_decimal

__all__ = [
    "PREVIOUS_DAY",
    "AccountLimits",
    "AsyncGatewayClient",
    "BackPressureError",
    "ClientConfiguration",
    "ClientOptions",
    "ClientTerminatedError",
    "ConfigurationError",
    "DeniedRequestsWarning",
    "DiscardedOrdersWarning",
    "Event",
    "EventType",
    "FillAttributes",
    "GatewayClient",
    "Halt",
    "HaltScope",
    "Key",
    "OpenOrder",
    "Order",
    "OrderCache",
    "OrderInstructions",
    "OrderStatus",
    "OrderType",
    "PegType",
    "Position",
    "PositionCheckpoint",
    "Reason",
    "ResumePoint",
    "Route",
    "Scale",
    "ScopeLimit",
    "Side",
    "StateImage",
    "TerminationReason",
    "TickRange",
    "TimeInForce",
    "TlsMode",
    "TradingRules",
    "UnansweredRequestsWarning",
    "VenueDetails",
    "format_price",
    "parse_price",
    "to_decimal",
]
