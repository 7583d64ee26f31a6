"""Options of one client instance."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from .cache import OrderCache

PREVIOUS_DAY = -1
"""The `trading_day` that selects the last day with a request or an execution before the current one."""


class _EventPosition(NamedTuple):
    trading_day: int
    sequence: int


class ResumePoint(_EventPosition):
    """The last processed event of one group. The default is the start of the current trading day.

    It unpacks and compares as `(trading_day, sequence)`. Store `journal_generation` too: it changes when the group is
    restored from a backup, and on that trading day the group refuses a later sequence than 0 without it.
    """

    journal_generation: int = 0

    def __new__(cls, trading_day: int = 0, sequence: int = 0, journal_generation: int = 0) -> "ResumePoint":
        resume_point = super().__new__(cls, trading_day, sequence)
        resume_point.journal_generation = journal_generation
        return resume_point


@dataclass(frozen=True, kw_only=True)
class ClientOptions:
    resume_points: Mapping[int, ResumePoint] | None = None
    """By group ID; a missing group replays the whole day. None starts every group from a state image."""

    cancel_on_disconnect_ms: int | None = None
    """The grace period of cancel-on-disconnect. None leaves orders working."""

    is_observer: bool = False
    """An observer receives events, supersedes no other instance and cannot send requests."""

    max_pending_requests: int = 65_536
    """The limit on unanswered requests in each group."""

    cache: "OrderCache | None" = None
    """The client maintains it, sets each event's `order` and `wall_clock_ns`, and delivers halts and limits as events.

    Off by default because it slows each event; turn it on unless the strategy tracks its orders itself.
    journal/order-cache.md has its cost.
    """

    check_previous_day: bool = True
    """Without a dated resume point, an order with a `client_order_id` gets ID_CONFLICT if the previous trading day has
    acked the same order under that ID. Turn it off only in a program that never retries an earlier instance's orders.
    """

    def __post_init__(self) -> None:
        if self.cache and (self.is_observer or self.resume_points is not None):
            raise ValueError(
                "cache cannot be set with is_observer or resume_points, "
                "because the events of other instances lack the terms of their orders"
            )
        require_integer("cancel_on_disconnect_ms", self.cancel_on_disconnect_ms or 0, 0, 2**31 - 1)
        require_integer("max_pending_requests", self.max_pending_requests, 1)
        for resume_point in (self.resume_points or {}).values():
            require_integer("trading_day", resume_point.trading_day, PREVIOUS_DAY, 9999_12_31)
            require_integer("sequence", resume_point.sequence, 0)
            require_integer("journal_generation", resume_point.journal_generation, 0)


def require_integer(name: str, value: object, minimum: int = -(2**63), maximum: int = 2**63 - 1) -> None:
    if type(value) is int and minimum <= value <= maximum:
        return
    # __index__ admits NumPy's integers and excludes floats.
    if not hasattr(value, "__index__") or not minimum <= value.__index__() <= maximum:
        raise ValueError(f"{name} must be an integer from {minimum} to {maximum}, but is {value!r}")
