"""Unanswered requests, in submission order."""

from collections import deque

from ._wire import CANCEL_ORDER, HEADER, TYPE_SHIFT, MessageType, encode_frame

_MAX_DISCARDED_TARGET_COUNT = 65_536


class PendingRequests:
    """Each request has a serial number, because a retry repeats a client order ID."""

    def __init__(self) -> None:
        self._frames: dict[int, bytes] = {}
        self._serials_by_id: dict[int, list[int]] = {}
        self._unsent_serials: deque[int] = deque()
        self._discarded_targets_by_id: dict[int, int] = {}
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
        self._discarded_targets_by_id.pop(client_order_id, None)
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
        """Remove the new orders and replaces that have never been sent, and return their IDs.

        A retry of a request that awaits its answer stays. A cancel of a removed replace gets that replace's target.
        """
        if len(self._discarded_targets_by_id) >= _MAX_DISCARDED_TARGET_COUNT:
            self._discarded_targets_by_id.clear()
        discarded_ids: dict[int, None] = {}
        for serial, frame in [item for item in self._frames.items() if item[0] > self._highest_sent_serial]:
            message_type = HEADER.unpack_from(frame)[0] >> TYPE_SHIFT
            if message_type == MessageType.CANCEL_ALL:
                continue
            # A replace starts with the fields of a cancel.
            request_id, target_id = CANCEL_ORDER.unpack_from(frame, HEADER.size)
            target_id = self.resolve_target(target_id)
            serials = self._serials_by_id[request_id]
            if message_type == MessageType.CANCEL_ORDER:
                self._frames[serial] = encode_frame(message_type, CANCEL_ORDER.pack(request_id, target_id))
            elif serials[0] == serial:
                del self._frames[serials.pop(0)]
                if not serials:
                    del self._serials_by_id[request_id]
                if message_type == MessageType.REPLACE_ORDER and request_id not in discarded_ids:
                    self._discarded_targets_by_id[request_id] = target_id
                discarded_ids[request_id] = None
        return list(discarded_ids)

    def resolve_target(self, target_id: int) -> int:
        """Return `target_id`, unless it is the ID of a discarded replace, which the gateway does not know."""
        return self._discarded_targets_by_id.get(target_id, target_id)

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
