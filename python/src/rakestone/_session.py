"""Failover: the session rules of docs/protocol.md, for one group."""

import secrets
import selectors
import struct

from . import _wire
from ._connection import ReplicaConnection
from ._pending import PendingRequests
from ._stream import EventStream
from ._wire import MessageType
from .configuration import ClientConfiguration
from .errors import ClientTerminatedError, ProtocolError
from .messages import Event, TerminationReason
from .options import PREVIOUS_DAY, ClientOptions, ResumePoint


class GroupSession:
    def __init__(
        self,
        group_id: int,
        configuration: ClientConfiguration,
        options: ClientOptions,
        selector: selectors.BaseSelector,
        undelivered_events: list[Event],
    ) -> None:
        self.group_id = group_id
        self.stream = EventStream(group_id, secrets.randbits(62) + 1, options)
        self.pending = PendingRequests()
        self.day_end: ClientTerminatedError | None = None
        self._undelivered_events = undelivered_events
        self._epochs = {
            ReplicaConnection(address, configuration.key, selector, self): 0
            for address in configuration.addresses[group_id]
        }
        self._highest_epoch = 0
        self._logon_connection: ReplicaConnection | None = None
        self._is_logon_accepted = False

    @property
    def is_ready(self) -> bool:
        return self._is_logon_accepted and self.stream.is_caught_up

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
        return ResumePoint(self.stream.trading_day, self.stream.last_sequence - undelivered_count)

    def describe_status(self) -> str:
        replicas = (f"{connection}, primary epoch {epoch}" for connection, epoch in self._epochs.items())
        return f"group {self.group_id}: {'; '.join(replicas)}"

    def run_timers(self, now_s: float) -> None:
        refusals = [connection.refusal for connection in self._epochs if connection.refusal is not None]
        if len(refusals) > len(self._epochs) // 2:
            raise ClientTerminatedError(TerminationReason.REFUSED, refusals[0])
        for connection in self._epochs:
            connection.run_timers(now_s)

    def flush(self) -> None:
        for connection in self._epochs:
            connection.flush()
        while self.is_ready and (primary := self._logon_connection):
            frames = self.pending.take_unsent_frames(primary.free_capacity)
            if not frames:
                break
            primary.write(frames)
            primary.flush()

    def close(self) -> None:
        for connection in self._epochs:
            connection.disconnect("the client is closed")

    def handle_disconnect(self, connection: ReplicaConnection) -> None:
        self._update_epoch(connection, 0)

    def handle_frame(self, connection: ReplicaConnection, message_type: int, body: bytes) -> None:
        try:
            if message_type == MessageType.ROLE_ANNOUNCEMENT:
                self._update_epoch(connection, *_wire.ROLE_ANNOUNCEMENT.unpack(body))
            elif message_type == MessageType.LOGOUT:
                self._handle_logout(connection, body)
            elif message_type == MessageType.REFUSAL:
                raise ProtocolError(_wire.decode_detail(_wire.REFUSAL, body))
            elif connection is self._logon_connection:
                self._handle_logon_frame(connection, message_type, body)
        except (struct.error, ValueError) as error:
            raise ProtocolError(f"group {self.group_id} sent malformed message type {message_type}: {error}") from error

    def _handle_logon_frame(self, connection: ReplicaConnection, message_type: int, body: bytes) -> None:
        if not self._is_logon_accepted:
            if message_type == MessageType.LOGON_ACCEPTED and self.stream.accept_logon(self._epochs[connection], body):
                self._is_logon_accepted = True
                self.pending.mark_all_unsent()
        elif message_type in _wire.EVENT_LAYOUTS:
            event = self.stream.decode_event(message_type, body)
            if event.is_answer:
                self.pending.remove_answered(event.client_order_id)
            self._undelivered_events.append(event)
        else:
            self.stream.apply_image_frame(message_type, body)

    def _handle_logout(self, connection: ReplicaConnection, body: bytes) -> None:
        epoch, reason, _ = _wire.LOGOUT.unpack_from(body)
        if reason != _wire.LOGOUT_NOT_PRIMARY:
            error = ClientTerminatedError(TerminationReason(reason), _wire.decode_detail(_wire.LOGOUT, body))
            if error.reason is not TerminationReason.WRONG_TRADING_DAY:
                raise error
            # The events of an abandoned logon were dropped, so only the current one can end the trading day.
            if connection is self._logon_connection and epoch == self._epochs[connection]:
                self.day_end = error
        if epoch == self._epochs[connection]:
            self._update_epoch(connection, 0)

    def _update_epoch(self, connection: ReplicaConnection, epoch: int) -> None:
        if epoch == self._epochs[connection]:
            return
        self._epochs[connection] = epoch
        if epoch and epoch >= self._highest_epoch and self.day_end is None:
            self._highest_epoch = epoch
            self._logon_connection = connection
            self._is_logon_accepted = False
            connection.write(self.stream.encode_logon(epoch))
        elif connection is self._logon_connection:
            self._logon_connection = None
            self._is_logon_accepted = False
