"""Strategy client for the Rakestone replicated order gateway. Start with `GatewayClient.connect`."""

from .client import GatewayClient
from .configuration import ClientConfiguration, Route
from .errors import (
    BackPressureError,
    ClientTerminatedError,
    ConfigurationError,
    DeniedRequestsWarning,
    DiscardedOrdersWarning,
    UnansweredRequestsWarning,
)
from .key import Key
from .messages import Event, EventType, OpenOrder, Position, Reason, Side, StateImage, TerminationReason, TimeInForce
from .options import PREVIOUS_DAY, ClientOptions, ResumePoint
from .prices import format_price, parse_price

__all__ = [
    "PREVIOUS_DAY",
    "BackPressureError",
    "ClientConfiguration",
    "ClientOptions",
    "ClientTerminatedError",
    "ConfigurationError",
    "DeniedRequestsWarning",
    "DiscardedOrdersWarning",
    "Event",
    "EventType",
    "GatewayClient",
    "Key",
    "OpenOrder",
    "Position",
    "Reason",
    "ResumePoint",
    "Route",
    "Side",
    "StateImage",
    "TerminationReason",
    "TimeInForce",
    "UnansweredRequestsWarning",
    "format_price",
    "parse_price",
]
