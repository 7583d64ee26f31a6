"""A strategy's orders, positions and halts."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from ._group_cache import GroupCache
from ._own_positions import OwnPositions
from ._stream import EventStream
from .configuration import ClientConfiguration
from .messages import Order, Position
from .options import ResumePoint
from .prices import Scale


@dataclass(frozen=True)
class PositionCheckpoint:
    """A strategy's own positions at one point in its event sequences. It can be pickled.

    A cache that starts from it adds the later executions, provided that it is from the current trading day or the
    retained previous one. A group without a resume point adds every execution from the others' trading day on, or of
    the current day if there is none.
    """

    positions: Sequence[Position] = ()
    resume_points: Mapping[int, ResumePoint] = field(default_factory=dict)
    scales: Mapping[str, Scale] = field(default_factory=dict)
    """The scale of each symbol in `positions` that does not have the default."""


class OrderCache:
    """The client that has it in `ClientOptions.cache` updates it with each request, and as it receives each event.

    After that client has ended, for example with the trading day, the next one can take the same cache over.
    """

    def __init__(self, checkpoint: PositionCheckpoint | None = None) -> None:
        """Without `checkpoint`, the own positions count the executions from the start of the current trading day."""
        checkpoint = checkpoint or PositionCheckpoint()
        # A checkpoint that release 0.4.0 pickled has no scales.
        self._own_positions = OwnPositions(checkpoint.positions, getattr(checkpoint, "scales", {}))
        self._start_points = dict(checkpoint.resume_points)
        self._groups: list[GroupCache] = []
        self._streams: dict[int, EventStream] = {}

    @property
    def unattributed_execution_count(self) -> int:
        """The executions that are in no position: those from before version 3, or with an unknown account or symbol."""
        return sum(group.unattributed_execution_count for group in self._groups)

    def find_order(self, client_order_id: int) -> Order | None:
        """Return the open or recently finished order to which the request `client_order_id` belongs."""
        return next(filter(None, (group.orders.find_order(client_order_id) for group in self._groups)), None)

    def list_open_orders(self) -> list[Order]:
        """Return the pending and the working orders."""
        return [order for group in self._groups for order in group.orders.list_open_orders()]

    def get_position(self, account: str, symbol: str) -> int:
        """Return the strategy's own position: its fills minus its busted fills. It is negative if short."""
        return self._own_positions.quantities[account, symbol]

    def get_account_position(self, account: str, symbol: str) -> int:
        """Return the account's position at the client's start, plus only this strategy's executions since."""
        return sum(group.account_positions[account, symbol] for group in self._groups)

    def is_halted(self, venue: str, account: str, symbol: str) -> bool:
        """Return whether a halt or a kill covers an order of the strategy with these names."""
        return any(group.risk_status.is_halted(venue, account, symbol) for group in self._groups)

    def create_checkpoint(self) -> PositionCheckpoint:
        """Return what a later process needs to continue the own positions."""
        points = self._start_points | {group_id: stream.get_cache_point() for group_id, stream in self._streams.items()}
        return PositionCheckpoint(
            [Position(*key, position) for key, position in self._own_positions.quantities.items() if position],
            {group_id: point for group_id, point in points.items() if point != ResumePoint()},
            dict(self._own_positions.scales),
        )

    def attach_streams(self, configuration: ClientConfiguration, streams: dict[int, EventStream]) -> None:
        """Called by a new client. Discards the state of the previous one, except for the own positions."""
        if not all(stream.is_closed for stream in self._streams.values()):
            raise RuntimeError("cache belongs to another client; close that client first")
        points = dict(self.create_checkpoint().resume_points)
        if not points.keys() <= streams.keys():
            raise ValueError(f"cache has resume points of groups {sorted(points)}, but routes has {sorted(streams)}")
        self._start_points, self._streams, self._groups = points, streams, []
        # A group that the checkpoint lacks may have executions of the checkpoint's day.
        default_point = ResumePoint(min((point.trading_day for point in points.values()), default=0))
        for group_id, stream in streams.items():
            self._groups.append(GroupCache(group_id, configuration, self._own_positions))
            stream.attach_cache(self._groups[-1], points.get(group_id, default_point))
