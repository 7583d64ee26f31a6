"""Keeps one authenticated connection to one replica."""

import math
import secrets
import selectors
import socket
from typing import Protocol

from . import _wire
from ._clock import CLOCK
from ._frame_socket import BUFFER_SIZE, FrameSocket
from ._handshake import Handshake
from ._resolver import Resolver
from ._tls import TlsStream, TrustedCertificates
from ._wire import MessageType, encode_frame
from .key import Key

RECONNECT_INTERVAL_S = 0.1
MAX_URGENT_BACKOFF_S = 0.4
MAX_BACKOFF_S = 3.2
"""The longest time between two attempts of a relayed connection while the client waits for a path, and otherwise."""

HEARTBEAT_INTERVAL_S = 0.05
SILENCE_TIMEOUT_S = 1.0
SEND_SUSPENSION_TIMEOUT_S = 0.1
"""Nothing is sent to a replica that is silent this long, so a primary behind a one-way partition hands over."""

STALL_TIMEOUT_S = 0.15
"""After this silence, a logon moves to another connection instead of waiting for TCP's retransmissions."""

STABLE_DURATION_S = 1.0
"""A logon returns to a direct connection after it has not stalled for this long."""


class ConnectionListener(Protocol):
    def handle_frame(self, connection: "ReplicaConnection", message_type: int, body: bytes) -> None: ...

    def handle_disconnect(self, connection: "ReplicaConnection") -> None: ...


class ReplicaConnection:
    """Socket errors never leave this class: they disconnect it, and `run_timers` reconnects."""

    def __init__(
        self,
        address: tuple[str, int],
        key: Key,
        selector: selectors.BaseSelector,
        listener: ConnectionListener,
        *,
        is_relayed: bool,
        trusted_certificates: TrustedCertificates | None,
    ) -> None:
        """Without `trusted_certificates`, the connection is plaintext."""
        self.is_relayed = is_relayed
        """Whether the replica forwards this connection's bytes to its primary."""
        self.is_abandoned = False
        """Whether the logon has moved to another connection. This one cannot carry a second logon in the epoch."""
        self.is_silent = self.is_stable = False
        self.last_announced_epoch = 0
        """It outlasts the connection."""
        self.heartbeat_extension_s = 0.0
        """What a replica with many connections has added to the heartbeat interval of this one."""
        self.refusal: str | None = None
        """The detail of the last handshake refusal, until a handshake succeeds."""
        self._host, self._port = address
        self._resolver = Resolver(self._host)
        self._key = key
        self._trusted_certificates = trusted_certificates
        self._selector = selector
        self._listener = listener
        self._socket: FrameSocket | None = None
        self._tls: TlsStream | None = None
        self._handshake: Handshake | None = None
        self._is_authenticated = False
        self._is_send_suspended = False
        self._is_opening_tunnel = False
        self._stable_time_s = math.inf
        self._status = "connecting"
        self._backoff_s = 0.0
        """Doubles with each relayed attempt, until a connection is stable or the primary changes."""
        self._dial_time_s = self._receive_time_s = self._heartbeat_time_s = -math.inf

    def __str__(self) -> str:
        return f"{self._host}:{self._port} {self._status}"

    @property
    def free_capacity(self) -> int:
        return BUFFER_SIZE - self._socket.unsent_length if self._socket else 0

    @property
    def protocol_version(self) -> int:
        return self._handshake.protocol_version if self._handshake else 0

    def write(self, frames: bytes | bytearray) -> None:
        if self._socket:
            self._socket.output += frames

    def flush(self) -> None:
        if self._socket and self._socket.unsent_length and not (self._is_authenticated and self._is_send_suspended):
            try:
                self._socket.flush()
            except OSError as error:
                self.disconnect(str(error))

    def reset_backoff(self) -> None:
        self._backoff_s = 0.0

    def run_timers(self, now_s: float, *, is_dial_allowed: bool, is_urgent: bool) -> None:
        """`now_s` must precede the last read, so that a pause of this process does not count as silence."""
        extension_s = self.heartbeat_extension_s
        self._is_send_suspended = now_s - self._receive_time_s > SEND_SUSPENSION_TIMEOUT_S + extension_s
        self.is_silent = now_s - self._receive_time_s > STALL_TIMEOUT_S + extension_s
        if self.is_silent or not self._is_authenticated:
            self._stable_time_s = now_s + STABLE_DURATION_S
        self.is_stable = now_s >= self._stable_time_s
        if self.is_stable:
            self.reset_backoff()
        if self._socket is None:
            delay_s = min(self._backoff_s, MAX_URGENT_BACKOFF_S) if is_urgent else self._backoff_s
            if is_dial_allowed and now_s - self._dial_time_s >= delay_s:
                self._connect(now_s)
        elif self._tls and self._trusted_certificates and self._trusted_certificates.is_retired(self._tls, now_s):
            self.disconnect("the CA of this connection's certificate is retired")
        elif now_s - self._receive_time_s > SILENCE_TIMEOUT_S:
            self.disconnect(f"no data for {SILENCE_TIMEOUT_S} s")
        elif self._is_authenticated and now_s - self._heartbeat_time_s >= HEARTBEAT_INTERVAL_S + extension_s:
            self._write_heartbeat(now_s)

    def handle_readiness(self, now_s: float) -> None:
        if self._socket is None:
            return
        if self._handshake is None:
            # The connection attempt has ended. If it failed, the next flush reports the error.
            self._is_opening_tunnel = self.is_relayed
            self._start_handshake(encode_frame(MessageType.RELAY_REQUEST) if self.is_relayed else b"")
            self._receive_time_s = now_s
            return
        try:
            for message_type, body in self._socket.read_frames():
                self._receive_time_s = now_s
                self.is_silent = False
                if self._is_authenticated:
                    self._listener.handle_frame(self, message_type, body)
                else:
                    self._continue_handshake(self._handshake, message_type, body, now_s)
        except OSError as error:
            self.disconnect(str(error))

    def answer_clock_probe(self, body: bytes) -> None:
        """Let the replica tell a lasting delay from the offset between the two clocks."""
        if self.free_capacity > 0:
            reply = _wire.CLOCK_REPLY.pack(*_wire.CLOCK_PROBE.unpack(body), CLOCK.read_time_ns())
            self.write(encode_frame(MessageType.CLOCK_REPLY, reply))

    def disconnect(self, cause: str) -> None:
        self._status = f"disconnected ({cause})"
        if self._socket:
            self._socket.close()
            self._socket = self._handshake = None
            self._is_authenticated = False
            self.heartbeat_extension_s = 0.0
            self._listener.handle_disconnect(self)

    def _connect(self, now_s: float) -> None:
        max_backoff_s = MAX_BACKOFF_S if self.is_relayed else RECONNECT_INTERVAL_S
        self._backoff_s = min(max(2 * self._backoff_s, RECONNECT_INTERVAL_S), max_backoff_s)
        self._dial_time_s = self._receive_time_s = now_s
        try:
            family, ip_address = self._resolver.select_address()
            trusted = self._trusted_certificates
            self._tls = TlsStream(trusted.load_context(), self._host.partition("%")[0]) if trusted else None
            self._socket = FrameSocket(socket.socket(family), self._selector, self, self._tls)
            self._socket.set_write_interest(True)
            self._socket.connect((ip_address, self._port))
        except OSError as error:
            self.disconnect(str(error))

    def _write_heartbeat(self, now_s: float) -> None:
        """Requests do not replace a heartbeat, because the replica takes the offset between the two clocks from it."""
        if self.free_capacity > 0:
            self._heartbeat_time_s = now_s
            body = _wire.STRATEGY_HEARTBEAT.pack(CLOCK.read_time_ns())
            self.write(encode_frame(MessageType.STRATEGY_HEARTBEAT, body))

    def _start_handshake(self, route_frame: bytes) -> None:
        self._handshake = Handshake(self._key, secrets.token_bytes(_wire.NONCE_LENGTH))
        self.write(route_frame + encode_frame(MessageType.HELLO, self._handshake.hello))

    def _continue_handshake(self, handshake: Handshake, message_type: int, body: bytes, now_s: float) -> None:
        is_challenge = message_type == MessageType.CHALLENGE and len(body) == _wire.CHALLENGE_LENGTH
        if is_challenge and not handshake.has_challenge:
            self.write(encode_frame(MessageType.CHALLENGE_RESPONSE, handshake.answer_challenge(body)))
        elif message_type == MessageType.WELCOME and handshake.verify_welcome(body):
            if self._is_opening_tunnel:
                self._is_opening_tunnel = False
                self._start_handshake(encode_frame(MessageType.RELAY_NOTICE))
                return
            self._is_authenticated = True
            self._status = "connected"
            self.refusal = None
            self._write_heartbeat(now_s)
        elif message_type == MessageType.REFUSAL:
            self.refusal = _wire.decode_detail(_wire.REFUSAL, body)
            raise ConnectionError(f"refused: {self.refusal}")
        else:
            raise ConnectionError(f"the peer failed authentication at message type {message_type}")
