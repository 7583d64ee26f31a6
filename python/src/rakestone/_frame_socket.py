"""Framing on one non-blocking TCP socket, with or without TLS."""

import selectors
import socket
import sys
from collections.abc import Iterator
from contextlib import suppress

from ._tls import TlsStream
from ._wire import BODY_LENGTH_MASK, HEADER, TYPE_SHIFT

BUFFER_SIZE = 64 * 1024
TCP_RTO_MIN_US = 45
MIN_RETRANSMISSION_TIMEOUT_US = 20_000
"""With TCP's default of 200 ms, a lost packet looks like a failed replica."""


class FrameSocket:
    """Never blocks. Raises OSError when the connection fails or closes."""

    def __init__(
        self,
        tcp_socket: socket.socket,
        selector: selectors.BaseSelector,
        selector_data: object,
        tls: TlsStream | None = None,
    ) -> None:
        self.output = bytearray()
        self._tls = tls
        self._ciphertext = bytearray()
        self._input = b""
        self._socket = tcp_socket
        self._selector = selector
        tcp_socket.setblocking(False)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if sys.platform == "linux":
            with suppress(OSError):  # Before Linux 6.15, the host's setting applies.
                tcp_socket.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US)
        self._key = selector.register(tcp_socket, selectors.EVENT_READ, selector_data)

    @property
    def unsent_length(self) -> int:
        return len(self.output) + len(self._ciphertext)

    def connect(self, address: tuple[str, int]) -> None:
        with suppress(BlockingIOError):
            self._socket.connect(address)

    def flush(self) -> None:
        """Write as much of `output` as the socket accepts, and select for writing while some remains."""
        unsent = self.output
        if self._tls:
            unsent = self._ciphertext
            unsent += self._tls.encrypt(self.output)
        if not unsent:
            return
        with suppress(BlockingIOError):
            del unsent[: self._socket.send(unsent)]
        self.set_write_interest(bool(unsent))

    def set_write_interest(self, is_interested: bool) -> None:
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if is_interested else 0)
        if events != self._key.events:
            self._key = self._selector.modify(self._socket, events, self._key.data)

    def read_frames(self) -> Iterator[tuple[int, bytes]]:
        """Read once, and yield the type and body of each complete frame."""
        try:
            received = self._socket.recv(BUFFER_SIZE)
        except BlockingIOError:
            return
        if not received:
            raise ConnectionError("the peer closed the connection")
        data = self._input + (self._tls.decrypt(received) if self._tls else received)
        offset = 0
        while (body_offset := offset + HEADER.size) <= len(data):
            (header,) = HEADER.unpack_from(data, offset)
            end_offset = body_offset + (header & BODY_LENGTH_MASK)
            if end_offset > len(data):
                break
            yield header >> TYPE_SHIFT, data[body_offset:end_offset]
            offset = end_offset
        self._input = data[offset:]

    def close(self) -> None:
        if self._selector.get_map() is not None:  # A closed selector has no map.
            self._selector.unregister(self._socket)
        self._socket.close()
