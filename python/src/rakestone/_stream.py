"""The event sequence of one group, which continues across logons."""

from collections.abc import Collection

from . import _wire
from ._cached_orders import ImageReplace
from ._group_cache import GroupCache
from ._observed_orders import ObservedOrders
from ._wall_clock import WallClockOffsets
from ._wire import LogonFlags, MessageType
from .errors import ClientTerminatedError, ProtocolError
from .messages import Event, StateImage, TerminationReason
from .options import ClientOptions, ResumePoint


class EventStream:
    def __init__(self, group_id: int, instance_id: int, options: ClientOptions, group_ids: Collection[int]) -> None:
        resume_points = options.resume_points or {}
        resume_point = resume_points.get(group_id, ResumePoint())
        self.trading_day, self.last_sequence = resume_point
        self.day_source_note = ""
        """Names the former group whose resume point has set `trading_day`, for the message of WRONG_TRADING_DAY."""
        days_by_group = {point_id: point.trading_day for point_id, point in resume_points.items() if point.trading_day}
        if days_by_group and not (self.trading_day or options.is_observer):
            # A retry would trade again in a group that is on a later day than the other resume points.
            source_id = min(days_by_group.keys() & group_ids or days_by_group, key=days_by_group.__getitem__)
            self.trading_day = days_by_group[source_id]
            if source_id not in group_ids:
                self.day_source_note = (
                    f"; the day is that of resume_points[{source_id}], whose group the strategy has left, "
                    "so remove that entry to trade on the current day"
                )
        self.journal_generation = resume_point.journal_generation
        self._announced_generation = 0
        self.state_image: StateImage | None = None
        self.highest_client_order_id = 0
        self._group_id = group_id
        self._options = options
        self._instance_id = instance_id
        self._instance_number = 0
        self._logon_sequence: int | None = None
        self._needs_image = options.resume_points is None
        self._partial_image = StateImage()
        self._image_replaces: list[ImageReplace] = []
        self.cache: GroupCache | None = None
        self.observed: ObservedOrders | None = None
        self.is_closed = False
        self.is_reading_history = False
        """Whether the cache receives the executions that precede its state image."""
        self._is_reading_earlier_day = False
        """Whether the cache starts in an earlier trading day, whose remaining executions come first."""
        self._next_trading_day = 0
        """The day that follows the earlier one; 0 from a gateway that does not announce it."""
        self._earlier_day_end: ResumePoint | None = None
        """The end of the earlier day, until the next logon is accepted."""

    def attach_cache(self, cache: GroupCache, start_point: ResumePoint) -> None:
        self.cache = cache
        self.trading_day, self.last_sequence = start_point
        self.journal_generation = start_point.journal_generation

    def get_cache_point(self) -> ResumePoint:
        """Return the point after which the next client of the cache adds executions."""
        return self._earlier_day_end or ResumePoint(self.trading_day, self.last_sequence, self.journal_generation)

    def handle_day_end(self, was_logon_accepted: bool) -> bool:
        """Apply a logout with WRONG_TRADING_DAY, and return whether the cache needs another logon."""
        if not (self.cache and self._needs_image):
            return False
        if self._is_reading_earlier_day:
            # A replay ends early if a day roll has deleted its events.
            if not was_logon_accepted or self.last_sequence < (self._logon_sequence or 0):
                return False
            self._earlier_day_end = self.get_cache_point()
            self.trading_day = self._next_trading_day
            self.last_sequence = self.journal_generation = 0
        self._instance_number = 0
        self._is_reading_earlier_day = not self._is_reading_earlier_day
        return True

    @property
    def has_started(self) -> bool:
        """Whether a logon has been accepted, and the state image, if one was requested, has arrived."""
        return self._logon_sequence is not None and not self._needs_image

    @property
    def is_caught_up(self) -> bool:
        """Whether every outcome that preceded the last accepted logon has arrived."""
        return self.has_started and self.last_sequence >= (self._logon_sequence or 0)

    def encode_logon(self, epoch: int) -> bytes:
        grace_period_ms = self._options.cancel_on_disconnect_ms
        flags = LogonFlags(0)
        if self._options.is_observer or self._is_reading_earlier_day:
            flags |= LogonFlags.OBSERVER
        if self._needs_image and not self._is_reading_earlier_day:
            flags |= LogonFlags.STATE_IMAGE
        if self.cache:
            self.cache.offsets = WallClockOffsets()
            flags |= LogonFlags.CACHE | (LogonFlags.EXECUTION_HISTORY if self._needs_image else 0)
        elif self.observed:
            flags |= LogonFlags.CACHE
        if grace_period_ms is not None:
            flags |= LogonFlags.CANCEL_ON_DISCONNECT
        body = _wire.LOGON.pack(
            epoch,
            self._instance_id,
            self._instance_number,
            self.last_sequence,
            self.trading_day,
            grace_period_ms or 0,
            flags,
        )
        self._announced_generation = self._next_trading_day = 0
        logon_frame = _wire.encode_frame(MessageType.LOGON, body)
        if not self.journal_generation:
            return logon_frame
        generation_body = _wire.JOURNAL_GENERATION.pack(self.journal_generation)
        return _wire.encode_frame(MessageType.JOURNAL_GENERATION, generation_body) + logon_frame

    def record_generation(self, body: bytes) -> None:
        """Apply the `JournalGeneration` that precedes a `LogonAccepted`."""
        (self._announced_generation,) = _wire.JOURNAL_GENERATION.unpack(body)

    def record_current_day(self, body: bytes) -> None:
        """Apply the `CurrentTradingDay` that precedes the `LogonAccepted` of an earlier day."""
        (current_day,) = _wire.CURRENT_TRADING_DAY.unpack(body)
        self._next_trading_day = 0 if current_day == self.trading_day else current_day

    def accept_logon(self, expected_epoch: int, body: bytes) -> bool:
        """Apply a `LogonAccepted`, or return False if it answers an earlier logon."""
        epoch, *fields = _wire.LOGON_ACCEPTED.unpack(body)
        if epoch != expected_epoch:
            return False
        self._instance_number, self._logon_sequence, self.highest_client_order_id, self.trading_day = fields
        self._earlier_day_end = None
        if self.cache:
            self._require_cache_point_in_history(self._logon_sequence or 0)
            self.cache.risk_status.begin_logon()
        self.is_reading_history = self._is_reading_earlier_day
        self.journal_generation = self._announced_generation
        self._partial_image = StateImage()
        self._image_replaces = []
        return True

    def decode_event(self, message_type: int, body: bytes) -> Event:
        event = _wire.decode_event(self._group_id, message_type, body)
        if event.sequence:
            if self._needs_image:
                raise ProtocolError(f"group {self._group_id} sent sequence {event.sequence} before ImageEnd")
            if event.sequence != self.last_sequence + 1:
                raise ProtocolError(f"group {self._group_id} sent sequence {event.sequence} after {self.last_sequence}")
            self.last_sequence = event.sequence
        return event

    def apply_history_event(self, cache: GroupCache, message_type: int, body: bytes) -> None:
        event = _wire.decode_event(self._group_id, message_type, body)
        if not self.last_sequence < event.sequence <= (self._logon_sequence or 0):
            raise ProtocolError(f"group {self._group_id} sent sequence {event.sequence} after {self.last_sequence}")
        cache.update_positions(event)
        self.last_sequence = event.sequence
        if not self._is_reading_earlier_day:
            self._complete_image()

    def apply_image_frame(self, message_type: int, body: bytes) -> None:
        match message_type:
            case MessageType.IMAGE_ORDER if self._needs_image:
                self._partial_image.orders.append(_wire.decode_open_order(body))
            case MessageType.IMAGE_REPLACE if self._needs_image:
                self._image_replaces.append(ImageReplace(*_wire.IMAGE_REPLACE.unpack(body)))
            case MessageType.IMAGE_POSITION if self._needs_image:
                position = _wire.decode_position(body)
                self._partial_image.positions.append(position)
                if (scale := _wire.decode_scale_suffix(_wire.IMAGE_POSITION, body)).code:
                    self._partial_image.scales[position.symbol] = scale
            case MessageType.IMAGE_END if self._needs_image:
                self._complete_image()
            case _:
                raise ProtocolError(f"group {self._group_id} sent unexpected message type {message_type}")

    def _complete_image(self) -> None:
        """Adopt the received image, unless the cache still lacks executions that precede it."""
        if self.cache and self.cache.risk_status.wall_clock_offset_ns == 0:
            raise ClientTerminatedError(TerminationReason.REFUSED, "a cache needs a gateway of release 0.3.0")
        self.is_reading_history = self.cache is not None and self.last_sequence < (self._logon_sequence or 0)
        if not self.is_reading_history:
            self.state_image = self._partial_image
            self.last_sequence = self._logon_sequence or 0
            self._needs_image = False
            if self.cache:
                self.cache.load_image(self.state_image, self._image_replaces)
            elif self.observed:
                self.observed.load_image(self.state_image, self._image_replaces)

    def _require_cache_point_in_history(self, logon_sequence: int) -> None:
        is_same_generation = self._is_reading_earlier_day or self.journal_generation == self._announced_generation
        if self._needs_image and self.last_sequence and (self.last_sequence > logon_sequence or not is_same_generation):
            raise ClientTerminatedError(
                TerminationReason.INVALID_SEQUENCE,
                f"the cache's {self.get_cache_point()} is not in the history of group {self._group_id}; "
                "start a cache from the day's opening positions",
            )
