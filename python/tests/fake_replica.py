"""A scripted replica on a loopback port, which runs on the test's thread."""

import hmac
import selectors
import socket
import struct
from contextlib import suppress

from rakestone import EventType, Key, _wire
from rakestone._frame_socket import FrameSocket
from rakestone._wire import MessageType
from support import KEY_TEXT

TRADING_DAY = 20270108
CHALLENGE = b"\xbb" * 16 + b"\x03\x00"


class FakeReplica:
    def __init__(self) -> None:
        self.secret = Key.parse(KEY_TEXT).secret
        self.refusal: bytes | None = None
        self.epoch = 0
        self.highest_client_order_id = 0
        self.is_silent = False
        self.connection_count = 0
        self.relay_request_count = 0
        self.heartbeat_count = 0
        self.stated_generations: list[int] = []
        self.logons: list[tuple[int, ...]] = []
        self.request_ids: list[int] = []
        self.cancels: list[tuple[int, ...]] = []
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.setblocking(False)
        self.address: tuple[str, int] = self._listener.getsockname()
        self._selector = selectors.DefaultSelector()
        self._socket: FrameSocket | None = None
        self._hello = b""
        self._accepted_sockets: list[socket.socket] = []

    def poll(self) -> None:
        with suppress(BlockingIOError):
            self._accepted_sockets.append(self._listener.accept()[0])
        for accepted_socket in list(self._accepted_sockets):
            with suppress(BlockingIOError):
                self._adopt_socket(accepted_socket)
        try:
            if self._socket and not self.is_silent:
                for message_type, body in self._socket.read_frames():
                    self._handle_frame(message_type, body)
        except ConnectionError:
            self.disconnect()

    def send_bytes(self, data: bytes) -> None:
        if self._socket is None:
            raise ConnectionError("the client is not connected")
        self._socket.output += data
        self._socket.flush()

    def send_frame(self, message_type: int, body: bytes = b"") -> None:
        self.send_bytes(_wire.encode_frame(message_type, body))

    def announce_epoch(self, epoch: int) -> None:
        self.epoch = epoch
        self.send_frame(MessageType.ROLE_ANNOUNCEMENT, _wire.ROLE_ANNOUNCEMENT.pack(epoch))

    def accept_logon(self, last_sequence: int = 0) -> None:
        self.send_frame(
            MessageType.LOGON_ACCEPTED,
            _wire.LOGON_ACCEPTED.pack(self.epoch, 1, last_sequence, self.highest_client_order_id, TRADING_DAY),
        )

    def send_conflict(self, client_order_id: int) -> None:
        layout = _wire.EVENT_LAYOUTS[MessageType.ORDER_EVENT]
        self.send_frame(
            MessageType.ORDER_EVENT, layout.pack(0, 1, 1, client_order_id, 0, 0, 1, EventType.ID_CONFLICT, 0)
        )

    def send_ack(self, sequence: int, client_order_id: int) -> None:
        self.send_bytes(encode_ack(sequence, client_order_id))

    def send_logout(self, epoch: int, reason: int) -> None:
        self.send_frame(MessageType.LOGOUT, _wire.LOGOUT.pack(epoch, reason, 0))

    def disconnect(self) -> None:
        if self._socket:
            self._socket.close()
            self._socket = None

    def close(self) -> None:
        self.disconnect()
        for accepted_socket in self._accepted_sockets:
            accepted_socket.close()
        self._listener.close()
        self._selector.close()

    def _adopt_socket(self, accepted_socket: socket.socket) -> None:
        """This replica has no relay, so it closes a connection whose first frame is not a Hello."""
        header = accepted_socket.recv(_wire.HEADER.size, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        self._accepted_sockets.remove(accepted_socket)
        if header.endswith(bytes([MessageType.HELLO])):
            self.disconnect()
            self._socket = FrameSocket(accepted_socket, self._selector, None)
            self.connection_count += 1
        else:
            self.relay_request_count += header.endswith(bytes([MessageType.RELAY_REQUEST]))
            accepted_socket.close()

    def _handle_frame(self, message_type: int, body: bytes) -> None:
        match message_type:
            case MessageType.HELLO if self.refusal:
                self.send_frame(MessageType.REFUSAL, _wire.REFUSAL.pack(2, len(self.refusal)) + self.refusal)
            case MessageType.HELLO:
                self._hello = body
                self.send_frame(MessageType.CHALLENGE, CHALLENGE)
            case MessageType.CHALLENGE_RESPONSE:
                self.send_frame(
                    MessageType.WELCOME, hmac.digest(self.secret, b"\x02" + self._hello + CHALLENGE, "sha256")
                )
                self.announce_epoch(self.epoch)
            case MessageType.STRATEGY_HEARTBEAT:
                self.heartbeat_count += 1
                self.announce_epoch(self.epoch)
            case MessageType.JOURNAL_GENERATION:
                self.stated_generations += _wire.JOURNAL_GENERATION.unpack(body)
            case MessageType.LOGON:
                self.logons.append(_wire.LOGON.unpack(body))
            case _:
                self.request_ids += struct.unpack_from("<q", body)
                if message_type == MessageType.CANCEL_ORDER:
                    self.cancels.append(_wire.CANCEL_ORDER.unpack(body))


def encode_ack(sequence: int, client_order_id: int) -> bytes:
    body = _wire.EVENT_LAYOUTS[MessageType.ORDER_EVENT].pack(
        sequence, 1, 1, client_order_id, 0, 0, 1, EventType.ACKED, 0
    )
    return _wire.encode_frame(MessageType.ORDER_EVENT, body)
