"""Unanswered requests, in submission order."""

from collections import deque

from ._wire import HEADER, TYPE_SHIFT, MessageType


class PendingRequests:
    """Each request has a serial number, because a retry repeats a client order ID."""

    def __init__(self) -> None:
        self._frames: dict[int, bytes] = {}
        self._serials_by_id: dict[int, list[int]] = {}
        self._unsent_serials: deque[int] = deque()
        self._last_serial = 0
        self._highest_sent_serial = 0

    def __len__(self) -> int:
        return len(self._frames)

    @property
    def has_unsent_request(self) -> bool:
        return bool(self._unsent_serials)

    @property
    def request_ids(self) -> list[int]:
        return list(self._serials_by_id)

    def add_request(self, client_order_id: int, frame: bytes) -> None:
        self._last_serial = serial = self._last_serial + 1
        self._frames[serial] = frame
        self._serials_by_id.setdefault(client_order_id, []).append(serial)
        self._unsent_serials.append(serial)

    def remove_answered(self, client_order_id: int) -> None:
        """Remove the oldest request with this ID. One that was never sent cannot be the answered one."""
        serials = self._serials_by_id.get(client_order_id)
        if serials and serials[0] <= self._highest_sent_serial:
            del self._frames[serials.pop(0)]
            if not serials:
                del self._serials_by_id[client_order_id]

    def discard_unsent_orders(self) -> list[int]:
        """Remove the new orders and replaces that have never been sent, and return their IDs."""
        discarded_ids = []
        for client_order_id, serials in list(self._serials_by_id.items()):
            for serial in [serial for serial in serials if serial > self._highest_sent_serial]:
                message_type = HEADER.unpack_from(self._frames[serial])[0] >> TYPE_SHIFT
                if message_type in (MessageType.NEW_ORDER, MessageType.REPLACE_ORDER):
                    del self._frames[serial]
                    serials.remove(serial)
                    discarded_ids.append(client_order_id)
            if not serials:
                del self._serials_by_id[client_order_id]
        return discarded_ids

    def mark_all_unsent(self) -> None:
        self._unsent_serials = deque(self._frames)

    def take_unsent_frames(self, byte_count: int) -> bytearray:
        """Mark requests as sent until their frames total `byte_count` or more, and return those frames."""
        frames = bytearray()
        serial = 0
        while self._unsent_serials and len(frames) < byte_count:
            serial = self._unsent_serials.popleft()
            frames += self._frames.get(serial, b"")
        self._highest_sent_serial = max(self._highest_sent_serial, serial)
        return frames
