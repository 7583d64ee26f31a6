"""Exceptions. A failover raises none of them, and a denial is an event."""

from .messages import Event, TerminationReason

_MAX_LISTED_ID_COUNT = 10


class ConfigurationError(ValueError):
    """A configuration file or key file is unreadable or invalid."""


class BackPressureError(Exception):
    """The pending list is full, and the request was not queued. Poll, then submit it again."""


class ClientTerminatedError(Exception):
    """The client has closed permanently. The outcome of each pending request is unknown."""

    def __init__(self, reason: TerminationReason, detail: str) -> None:
        super().__init__(f"{reason.name}: {detail}")
        self.reason = reason


class UnansweredRequestsWarning(RuntimeWarning):
    """The client closed with pending requests. Their outcome is unknown until a new instance retries them."""

    def __init__(self, client_order_ids: list[int]) -> None:
        super().__init__(
            f"the client closed with {len(client_order_ids)} unanswered requests, whose outcome is unknown; "
            f"the first client order IDs are {client_order_ids[:_MAX_LISTED_ID_COUNT]}"
        )


class DeniedRequestsWarning(RuntimeWarning):
    """The client closed with DENIED or ID_CONFLICT events that `poll` had not returned."""

    def __init__(self, denials: list[Event]) -> None:
        first = denials[0]
        super().__init__(
            f"the client closed with {len(denials)} undelivered denials; the first is {first.type.name} "
            f"for client order ID {first.client_order_id}, with reason {first.reason!r}"
        )


class DiscardedOrdersWarning(RuntimeWarning):
    """An exception ended a `with` block, so its unsent new orders and replaces were discarded."""

    def __init__(self, client_order_ids: list[int]) -> None:
        super().__init__(
            f"an exception discarded {len(client_order_ids)} unsent new orders and replaces; "
            f"the first client order IDs are {client_order_ids[:_MAX_LISTED_ID_COUNT]}"
        )


class ProtocolError(ClientTerminatedError):
    """An authenticated replica violated the protocol."""

    def __init__(self, detail: str) -> None:
        super().__init__(TerminationReason.PROTOCOL_ERROR, detail)
