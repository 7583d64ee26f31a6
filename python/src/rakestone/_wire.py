"""Frame layouts of protocol version 5."""

from enum import IntEnum, IntFlag
from functools import cache, lru_cache
from struct import Struct
from typing import Any

from .instructions import decode_instructions
from .messages import (
    AccountLimits,
    Event,
    EventType,
    FillAttributes,
    OpenOrder,
    Position,
    Reason,
    Side,
    TimeInForce,
    VenueDetails,
)
from .prices import Scale, decode_scale

PROTOCOL_VERSION = 5
ROLE_STRATEGY = 2
ROLE_OBSERVER = 9
LOGOUT_NOT_PRIMARY = 1
REFUSAL_MALFORMED_FRAME = 5
BODY_LENGTH_MASK = 0xFFFFFF
TYPE_SHIFT = 24
INSTRUCTIONS_FLAG = 0x80
NAME_LENGTH = 24
NONCE_LENGTH = 16
CHALLENGE_LENGTH = NONCE_LENGTH + 2


class MessageType(IntEnum):
    LOGON = 1
    NEW_ORDER = 2
    CANCEL_ORDER = 3
    REPLACE_ORDER = 4
    CANCEL_ALL = 5
    STRATEGY_HEARTBEAT = 6
    CLOCK_REPLY = 8
    ROLE_ANNOUNCEMENT = 20
    LOGON_ACCEPTED = 21
    LOGOUT = 22
    ORDER_EVENT = 23
    EXECUTION_EVENT = 24
    DENIAL_EVENT = 25
    IMAGE_ORDER = 26
    IMAGE_POSITION = 27
    IMAGE_END = 28
    REPLACE_EVENT = 29
    NAMED_EXECUTION_EVENT = 30
    HALT_NOTICE = 31
    LIMITS_NOTICE = 32
    RISK_STATUS_END = 33
    SCOPE_LIMIT_NOTICE = 34
    NAMED_ACK_EVENT = 35
    WALL_CLOCK_OFFSET = 36
    CURRENT_TRADING_DAY = 37
    PERMISSION_NOTICE = 38
    IMAGE_REPLACE = 39
    JOURNAL_GENERATION = 40
    SEND_WINDOW = 41
    CLOCK_PROBE = 42
    HEARTBEAT_EXTENSION = 44
    SYMBOL_QUERY = 210
    SYMBOL_RULES = 211
    PREVIOUS_DAY_CHECK = 214
    HELLO = 240
    CHALLENGE = 241
    CHALLENGE_RESPONSE = 242
    WELCOME = 243
    REFUSAL = 244
    RELAY_REQUEST = 245
    RELAY_NOTICE = 246


class LogonFlags(IntFlag):
    OBSERVER = 1
    STATE_IMAGE = 2
    CANCEL_ON_DISCONNECT = 4
    CACHE = 16
    EXECUTION_HISTORY = 32


HEADER = Struct("<I")
HELLO = Struct("<HQBii16s")
REFUSAL = Struct("<BH")
LOGON = Struct("<qqqqiiB")
NEW_ORDER = Struct("<qqqq24s24sHBBq")
CANCEL_ORDER = Struct("<qq")
REPLACE_ORDER = Struct("<qqqqq")
REPLACE_ORDER_WITH_SCALE = Struct(REPLACE_ORDER.format + "B")
SYMBOL_QUERY = Struct("<24s")
SYMBOL_RULES = Struct("<24sqqB4x")
TICK_RANGE = Struct("<qq")
CANCEL_ALL = Struct("<q")
STRATEGY_HEARTBEAT = Struct("<q")
CLOCK_PROBE = Struct("<q")
HEARTBEAT_EXTENSION = Struct("<H")
CLOCK_REPLY = Struct("<qq")
ROLE_ANNOUNCEMENT = Struct("<q")
JOURNAL_GENERATION = Struct("<q")
CURRENT_TRADING_DAY = Struct("<i")
LOGON_ACCEPTED = Struct("<qqqqi")
SEND_WINDOW = Struct("<i")
LOGOUT = Struct("<qBH")
IMAGE_ORDER = Struct("<qqqqq24s24sHBB")
IMAGE_REPLACE = Struct("<qq?q")
IMAGE_POSITION = Struct("<q24s24s")
HALT_NOTICE = Struct("<24sHB?")
LIMITS_NOTICE = Struct("<i24sHH")
RISK_STATUS_END = Struct("<q")
SCOPE_LIMIT_NOTICE = Struct("<qBB")
WALL_CLOCK_OFFSET = Struct("<qq")
NAMED_ACK_TERMS = Struct("<60x24s24sBB")
VENUE_DETAILS = Struct("<qBBB")
EVENT_LAYOUTS: dict[int, Struct] = {
    MessageType.ORDER_EVENT: Struct("<qqqqqqHBB"),
    MessageType.EXECUTION_EVENT: Struct("<qqqqqqHBBq"),
    MessageType.NAMED_EXECUTION_EVENT: Struct("<qqqqqqHBBq24s24sB"),
    MessageType.DENIAL_EVENT: Struct("<qqqqqqHBBqqq?"),
    MessageType.REPLACE_EVENT: Struct("<qqqqqqHBBq"),
    MessageType.NAMED_ACK_EVENT: Struct("<qqqqqqHBBq50x"),
}

_LIMIT_NAMES = (
    "max_gross_notional",
    "max_long_position",
    "max_short_position",
    "max_orders_per_second",
    "max_order_quantity",
    "max_order_notional",
    "max_open_notional",
    "reduce_only",
    "prevent_self_trades",
)
_REASONS = dict.fromkeys(range(256), Reason.UNKNOWN) | {reason.value: reason for reason in Reason}
_EVENT_TYPES = {event_type.value: event_type for event_type in EventType}
_COMMON_FIELD_COUNT = 9
_FILL_ATTRIBUTES_SEPARATOR = "\x1f"
_EXTENSION_DEFAULTS = tuple(Event._field_defaults.values())
_DETAILS_INDEX = list(Event._field_defaults).index("venue_details")
_SCALE_INDEX = list(Event._field_defaults).index("scale")
_SESSION_EVENT_TYPES = frozenset({EventType.SESSION_DOWN, EventType.SESSION_UP})
_NO_DENIAL = (0, 0, 0, False)
_ORDER_ID_TYPES = frozenset({MessageType.REPLACE_EVENT, MessageType.NAMED_ACK_EVENT})


@cache
def get_order_layout(instructions_length: int) -> Struct:
    """Return the layout of a new order with instructions, whose length depends on their extra fields."""
    return Struct(f"{NEW_ORDER.format}{instructions_length}s")


def encode_frame(message_type: int, body: bytes = b"") -> bytes:
    return HEADER.pack(message_type << TYPE_SHIFT | len(body)) + body


@lru_cache(maxsize=65_536)
def encode_name(field_name: str, name: str) -> bytes:
    """Validate the name, because `Struct.pack` would truncate a long one to a different name."""
    if not (0 < len(name) <= NAME_LENGTH and name.isascii() and name.isprintable()):
        raise ValueError(f"{field_name} must be 1 to {NAME_LENGTH} printable ASCII characters, but is {name!r}")
    return name.encode("ascii")


def decode_event(group_id: int, message_type: int, body: bytes) -> Event:
    """Avoids enum calls and the constructor of `Event`, which took most of its time (journal/order-cache.md)."""
    layout = EVENT_LAYOUTS[message_type]
    fields = layout.unpack_from(body)
    extension = _EXTENSION_DEFAULTS if len(fields) == _COMMON_FIELD_COUNT else _decode_extension(message_type, fields)
    if message_type == MessageType.NAMED_ACK_EVENT and fields[6]:
        extension = _set_scale(extension, decode_scale_suffix(layout, body))
    elif len(body) > layout.size and message_type != MessageType.NAMED_ACK_EVENT:
        details = _decode_venue_details(body, layout.size)
        extension = (*extension[:_DETAILS_INDEX], details, *extension[_DETAILS_INDEX + 1 :])
    if fields[6] and message_type != MessageType.NAMED_ACK_EVENT and fields[7] not in _SESSION_EVENT_TYPES:
        # Any other event has its scale's code in the field of the venue's ID.
        extension = _set_scale(extension, decode_scale(fields[6]))
        fields = (*fields[:6], 0, *fields[7:])
    event_type = _EVENT_TYPES.get(fields[7]) or EventType(fields[7])
    return tuple.__new__(Event, (group_id, *fields[:7], event_type, _REASONS[fields[8]], *extension))


def decode_scale_suffix(layout: Struct, body: bytes) -> Scale:
    return decode_scale(body[layout.size] if len(body) > layout.size else 0)


def _set_scale(extension: tuple[object, ...], scale: Scale) -> tuple[object, ...]:
    return (*extension[:_SCALE_INDEX], scale, *extension[_SCALE_INDEX + 1 :])


def _decode_extension(message_type: int, fields: tuple[Any, ...]) -> tuple[object, ...]:
    """Return the fields of `Event` that follow `reason`."""
    extension = fields[_COMMON_FIELD_COUNT:]
    if message_type == MessageType.DENIAL_EVENT:
        extension = (0, *extension)  # A denial has no execution_id.
    elif message_type in _ORDER_ID_TYPES:
        extension = (0, *_NO_DENIAL, *extension)
    elif message_type == MessageType.NAMED_EXECUTION_EVENT:
        execution_id, account, symbol, side = extension
        extension = (execution_id, *_NO_DENIAL, 0, decode_name(account), decode_name(symbol), Side(side))
    return extension + _EXTENSION_DEFAULTS[len(extension) :]


def _decode_venue_details(body: bytes, offset: int) -> VenueDetails:
    transact_time_ns, order_id_length, execution_id_length, text_length = VENUE_DETAILS.unpack_from(body, offset)
    texts = body[offset + VENUE_DETAILS.size :].decode("ascii")
    text_offset = order_id_length + execution_id_length
    if len(texts) != text_offset + text_length:
        raise ValueError(f"the venue details have {len(texts)} characters, expected {text_offset + text_length}")
    order_id, execution_id = texts[:order_id_length], texts[order_id_length:text_offset]
    text, separator, attributes = texts[text_offset:].partition(_FILL_ATTRIBUTES_SEPARATOR)
    if not separator:
        return VenueDetails(order_id, execution_id, transact_time_ns, text)
    values = attributes.split("|")[: len(FillAttributes._fields)]
    return VenueDetails(order_id, execution_id, transact_time_ns, text, FillAttributes(*values))


def decode_open_order(body: bytes) -> OpenOrder:
    order_id, current_id, quantity, filled_quantity, price, account, symbol, venue_id, side, time_in_force = (
        IMAGE_ORDER.unpack_from(body)
    )
    return OpenOrder(
        order_id,
        current_id,
        quantity,
        filled_quantity,
        price,
        decode_name(account),
        decode_name(symbol),
        venue_id,
        Side(side),
        TimeInForce(time_in_force),
        decode_instructions(body[IMAGE_ORDER.size :]),
    )


def decode_position(body: bytes) -> Position:
    position, account, symbol = IMAGE_POSITION.unpack_from(body)
    return Position(decode_name(account), decode_name(symbol), position)


def decode_limits(body: bytes) -> AccountLimits:
    revision, account, _, count = LIMITS_NOTICE.unpack_from(body)
    amounts = Struct(f"<{count}q").unpack(body[LIMITS_NOTICE.size :])
    limits = {name: amount for name, amount in zip(_LIMIT_NAMES, amounts, strict=False) if amount >= 0}
    return AccountLimits(decode_name(account), limits, revision)


def decode_detail(layout: Struct, body: bytes) -> str:
    """Return the text that follows the fixed fields of `layout`."""
    return body[layout.size :].decode(errors="replace")


def decode_name(padded_name: bytes) -> str:
    return padded_name.rstrip(b"\0").decode("ascii")
