"""Failover: the session rules of docs/using/protocol.md, for one group."""

import secrets
import selectors
import struct
from collections.abc import MutableSequence

from . import _wire
from ._connection import ReplicaConnection
from ._observed_orders import ObservedOrders
from ._paths import PathSelector
from ._pending import PendingRequests
from ._risk_status import NOTICE_TYPES
from ._rule_queries import RuleQueries
from ._stream import EventStream
from ._tls import TrustedCertificates
from ._wire import MessageType
from .configuration import ClientConfiguration
from .errors import ClientTerminatedError, ProtocolError
from .messages import Event, TerminationReason
from .options import PREVIOUS_DAY, ClientOptions, ResumePoint

# At least 200 ms of answers, which a client exceeds only if the gateway's denials do not keep up with it.
_MAX_PENDING_WINDOW_COUNT = 16
_PREVIOUS_DAY_CHECK_VERSION = 5


class GroupSession:
    def __init__(
        self,
        group_id: int,
        configuration: ClientConfiguration,
        options: ClientOptions,
        selector: selectors.BaseSelector,
        undelivered_events: MutableSequence[Event],
        trusted_certificates: TrustedCertificates | None,
    ) -> None:
        self.group_id = group_id
        self.stream = EventStream(group_id, secrets.randbits(62) + 1, options, configuration.addresses)
        if configuration.key.is_read_only:
            self.stream.observed = ObservedOrders(configuration.get_venue_names(group_id))
        self.pending = PendingRequests()
        self.rule_queries = RuleQueries()
        self.day_end: ClientTerminatedError | None = None
        self._undelivered_events = undelivered_events
        self._epochs = {
            ReplicaConnection(
                address,
                configuration.key,
                selector,
                self,
                is_relayed=is_relayed,
                trusted_certificates=trusted_certificates if configuration.tls.is_enabled_for(address[0]) else None,
            ): 0
            for is_relayed in (False, True)
            for address in configuration.addresses[group_id]
        }
        self._direct_connections = [connection for connection in self._epochs if not connection.is_relayed]
        self._paths = PathSelector(options.is_observer)
        self._highest_epoch = 0
        self._logon_connection: ReplicaConnection | None = None
        self._is_logon_accepted = False
        self._send_window = 0
        self.has_chosen_order_id = False
        # A resume point with a day binds the client to that day, so its IDs cannot be of another.
        self._checks_previous_day = options.check_previous_day and not any(
            point.trading_day for point in (options.resume_points or {}).values()
        )
        self._is_previous_day_check_due = False

    @property
    def needs_back_pressure(self) -> bool:
        """Whether a further order would only delay the cancels behind it. This client does not shed."""
        return self._is_logon_accepted and 0 < _MAX_PENDING_WINDOW_COUNT * self._send_window <= len(self.pending)

    @property
    def is_ready(self) -> bool:
        return self._is_logon_accepted and self.stream.is_caught_up

    @property
    def is_waiting_for_path(self) -> bool:
        return self._paths.is_waiting_for_path

    @property
    def is_catching_up(self) -> bool:
        return self._is_logon_accepted and not self.stream.is_caught_up

    def is_delivering_day(self, trading_day: int) -> bool:
        """Whether more events of `trading_day` may arrive. PREVIOUS_DAY may be any day."""
        days = {self.stream.trading_day, trading_day} - {PREVIOUS_DAY}
        return self.day_end is None and (len(days) <= 1 or self.is_catching_up)

    def get_resume_point(self) -> ResumePoint:
        undelivered_count = sum(
            1 for event in self._undelivered_events if event.sequence and event.group_id == self.group_id
        )
        sequence = self.stream.last_sequence - undelivered_count
        return ResumePoint(self.stream.trading_day, sequence, self.stream.journal_generation)

    def describe_status(self) -> str:
        replicas = (f"{direct}, primary epoch {self._epochs[direct]}" for direct in self._direct_connections)
        return f"group {self.group_id}: {'; '.join(replicas)}"

    def run_timers(self, now_s: float) -> None:
        refusals = [connection.refusal for connection in self._direct_connections if connection.refusal is not None]
        if len(refusals) > len(self._direct_connections) // 2:
            raise ClientTerminatedError(TerminationReason.REFUSED, refusals[0])
        current = self._logon_connection
        is_answer_due = not self._is_logon_accepted or (self.is_ready and len(self.pending) > 0)
        self._paths.advance_timers(now_s, current, is_answer_due, self._epochs)
        # Closing an abandoned connection before the next logon would start the grace period of cancel-on-disconnect.
        is_logging_on = current is not None and not current.is_silent and not self._is_logon_accepted
        for connection, direct in zip(self._epochs, self._direct_connections * 2, strict=True):
            is_disabled = connection.is_relayed and not self._paths.are_relays_enabled
            if is_disabled or (connection.is_abandoned and not is_logging_on):
                connection.disconnect("the logon uses another connection")
            else:
                # The primary relays to nobody.
                is_useful = connection is direct or not 0 < direct.last_announced_epoch == self._highest_epoch
                connection.run_timers(now_s, is_dial_allowed=is_useful, is_urgent=self._paths.is_dial_urgent)
        if self._paths.are_relays_enabled:
            self._follow_primary()

    def flush(self) -> None:
        if self.rule_queries.unanswered and self._is_logon_accepted and self._logon_connection:
            self.rule_queries.send_queries(self._logon_connection)
        for connection in self._epochs:
            connection.flush()
        while self.is_ready and (primary := self._logon_connection):
            frames = self.pending.take_unsent_frames(primary.free_capacity)
            if not frames:
                break
            if self._is_previous_day_check_due and self.has_chosen_order_id:
                self._is_previous_day_check_due = False
                if primary.protocol_version >= _PREVIOUS_DAY_CHECK_VERSION:
                    primary.write(_wire.encode_frame(MessageType.PREVIOUS_DAY_CHECK, b""))
            primary.write(frames)
            primary.flush()

    def discard_unsent_orders(self) -> list[int]:
        discarded_ids = self.pending.discard_unsent_orders()
        if self.stream.cache:
            for request_id in discarded_ids:
                self.stream.cache.orders.discard_request(request_id)
        return discarded_ids

    def renew_logon(self) -> None:
        """Reconnect, because only a new logon tells how many events remain."""
        if self._logon_connection:
            self._logon_connection.disconnect("the logon is renewed")

    def close(self) -> None:
        self.stream.is_closed = True
        for connection in self._epochs:
            connection.disconnect("the client is closed")

    def handle_disconnect(self, connection: ReplicaConnection) -> None:
        connection.is_abandoned = False
        self._update_epoch(connection, 0)

    def handle_frame(self, connection: ReplicaConnection, message_type: int, body: bytes) -> None:
        try:
            if message_type in _wire.EVENT_LAYOUTS:
                if connection is self._logon_connection and self._is_logon_accepted:
                    self._handle_event(message_type, body)
            elif message_type == MessageType.ROLE_ANNOUNCEMENT:
                (connection.last_announced_epoch,) = _wire.ROLE_ANNOUNCEMENT.unpack(body)
                self._update_epoch(connection, connection.last_announced_epoch)
            elif message_type == MessageType.HEARTBEAT_EXTENSION:
                connection.heartbeat_extension_s = _wire.HEARTBEAT_EXTENSION.unpack(body)[0] / 1000
            elif message_type == MessageType.CLOCK_PROBE:
                connection.answer_clock_probe(body)
            elif message_type == MessageType.SYMBOL_RULES:
                self.rule_queries.apply_answer(body)
            elif message_type == MessageType.LOGOUT:
                self._handle_logout(connection, body)
            elif message_type == MessageType.REFUSAL:
                # A gateway of release 0.3.0 also refuses a connection above its limit, which is temporary.
                is_final = _wire.REFUSAL.unpack_from(body)[0] == _wire.REFUSAL_MALFORMED_FRAME
                error_type = ProtocolError if is_final and not connection.is_relayed else ConnectionError
                raise error_type(_wire.decode_detail(_wire.REFUSAL, body))
            elif connection is self._logon_connection:
                self._handle_logon_frame(connection, message_type, body)
        except (struct.error, ValueError) as error:
            raise ProtocolError(f"group {self.group_id} sent malformed message type {message_type}: {error}") from error

    def _handle_event(self, message_type: int, body: bytes) -> None:
        cache = self.stream.cache
        if cache and self.stream.is_reading_history:
            self.stream.apply_history_event(cache, message_type, body)
            return
        event = self.stream.decode_event(message_type, body)
        if event.is_answer:
            self.pending.remove_answered(event.client_order_id)
            self._paths.handle_answer()
        if observed := self.stream.observed:
            if message_type == MessageType.NAMED_ACK_EVENT:
                observed.add_request(event, body)
            event = observed.apply_event(event)
        self._undelivered_events.append(cache.apply_event(event) if cache else event)

    def _handle_logon_frame(self, connection: ReplicaConnection, message_type: int, body: bytes) -> None:
        cache = self.stream.cache
        if not self._is_logon_accepted:
            if message_type == MessageType.LOGON_ACCEPTED and self.stream.accept_logon(self._epochs[connection], body):
                self._is_logon_accepted = True
                self._send_window = 0
                self._is_previous_day_check_due = self._checks_previous_day
                self.pending.mark_all_unsent()
                self.rule_queries.mark_all_unsent()
                self._paths.handle_answer()
            elif message_type == MessageType.JOURNAL_GENERATION:
                self.stream.record_generation(body)
            elif message_type == MessageType.CURRENT_TRADING_DAY:
                self.stream.record_current_day(body)
            elif message_type == MessageType.WALL_CLOCK_OFFSET and (orders := self.stream.observed or cache):
                orders.offsets.add_offset(body)
        elif cache and message_type in NOTICE_TYPES:
            self._undelivered_events += cache.risk_status.apply_notice(message_type, body)
        elif message_type == MessageType.SEND_WINDOW:
            (self._send_window,) = _wire.SEND_WINDOW.unpack(body)
        elif message_type != MessageType.PERMISSION_NOTICE:
            self.stream.apply_image_frame(message_type, body)

    def _handle_logout(self, connection: ReplicaConnection, body: bytes) -> None:
        epoch, reason, _ = _wire.LOGOUT.unpack_from(body)
        if reason != _wire.LOGOUT_NOT_PRIMARY:
            detail = _wire.decode_detail(_wire.LOGOUT, body)
            error = ClientTerminatedError(TerminationReason(reason), detail)
            if error.reason is not TerminationReason.WRONG_TRADING_DAY:
                raise error
            # The events of an abandoned logon were dropped, so only the current one can end the trading day.
            is_current = connection is self._logon_connection and epoch == self._epochs[connection]
            if is_current and not self.stream.handle_day_end(self._is_logon_accepted):
                self.day_end = ClientTerminatedError(error.reason, detail + self.stream.day_source_note)
        if epoch == self._epochs[connection]:
            self._update_epoch(connection, 0)

    def _update_epoch(self, connection: ReplicaConnection, epoch: int) -> None:
        if epoch == self._epochs[connection]:
            return
        self._epochs[connection] = epoch
        is_new_epoch = epoch > self._highest_epoch and self.day_end is None
        if is_new_epoch:
            self._highest_epoch = epoch
            self._paths.handle_new_epoch(connection)
            for other in self._epochs:
                other.reset_backoff()
        if is_new_epoch or connection is self._logon_connection:
            self._logon_connection = None
            self._is_logon_accepted = False
        if epoch:
            self._follow_primary()

    def _follow_primary(self) -> None:
        if self.day_end is not None:
            return
        alternatives = (
            connection
            for connection, epoch in self._epochs.items()
            if 0 < epoch == self._highest_epoch
            and not (connection is self._logon_connection or connection.is_silent or connection.is_abandoned)
        )
        selected = self._paths.select_connection(self._logon_connection, next(alternatives, None))
        if selected and selected is not self._logon_connection:
            self._logon_connection = selected
            self._is_logon_accepted = False
            selected.write(self.stream.encode_logon(self._highest_epoch))
