"""Exceptions. A failover raises none of them, and a denial is an event."""

from .messages import TerminationReason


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

    _MAX_LISTED_ID_COUNT = 10

    def __init__(self, client_order_ids: list[int]) -> None:
        super().__init__(
            f"the client closed with {len(client_order_ids)} unanswered requests, whose outcome is unknown; "
            f"the first client order IDs are {client_order_ids[: self._MAX_LISTED_ID_COUNT]}"
        )


class ProtocolError(ClientTerminatedError):
    """An authenticated replica violated the protocol."""

    def __init__(self, detail: str) -> None:
        super().__init__(TerminationReason.PROTOCOL_ERROR, detail)
