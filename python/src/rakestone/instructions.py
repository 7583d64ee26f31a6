"""The optional terms of a new order, and their encoding."""

from dataclasses import dataclass, field, replace
from decimal import Decimal
from enum import IntEnum
from functools import lru_cache
from struct import Struct

from .options import require_integer
from .prices import DEFAULT_SCALE, Scale, convert_price, convert_quantity, decode_scale

_LAYOUT = Struct("<16s16s16sBB6sq")
_EXTRA_FIELD_HEADER = Struct("<HB")
_MAX_EXTRA_LENGTH = 256
_MAX_EXTRA_TAG = 0xFFFF
_TAG_LENGTH = 16
_TAG_NAMES = ("trader_tag", "algorithm_tag", "user_tag")
_DISPLAY_QUANTITY_LENGTH = 6
_POST_ONLY_FLAG = 1
_TYPE_SHIFT = 1
_PEG_SHIFT = 3
_CODE_MASK = 3
_UNPROTECTED_FLAG = 1 << 5
_STOP_PRICE_FLAG = 1 << 6


class OrderType(IntEnum):
    LIMIT = 0
    MARKET = 1
    STOP = 2
    STOP_LIMIT = 3

    @property
    def has_limit_price(self) -> bool:
        """If not, the gateway gives the order a protection price at the edge of the band."""
        return self in (OrderType.LIMIT, OrderType.STOP_LIMIT)

    @property
    def has_stop_price(self) -> bool:
        return self in (OrderType.STOP, OrderType.STOP_LIMIT)


class PegType(IntEnum):
    """The quote that a limit order follows, up to its price."""

    NONE = 0
    PRIMARY = 1
    MARKET = 2
    MIDPOINT = 3


@dataclass(frozen=True)
class OrderInstructions:
    """A tag has up to 16 printable ASCII characters, and reaches the venue and the audit trail. Empty means none."""

    trader_tag: str = ""
    algorithm_tag: str = ""
    user_tag: str = ""
    post_only: bool = False
    """The venue rejects the order, or its replace, if that would execute on arrival."""
    order_type: OrderType = OrderType.LIMIT
    stop_price: int | Decimal | None = None
    """Triggers a STOP or STOP_LIMIT order."""
    unprotected: bool = False
    """Sends a MARKET or STOP order without its protection price, if the operator allows that at the venue."""
    peg: PegType = PegType.NONE
    peg_offset: int | Decimal = 0
    """The signed amount that the venue adds to the quote of the peg."""
    display_quantity: int | Decimal = 0
    """The venue shows at most this much of the order at a time; 0 shows all of it."""
    scale: Scale = DEFAULT_SCALE
    """Of the order's prices and quantities, including those above. It must be the symbol's."""
    extra_fields: tuple[tuple[int, str], ...] = ()
    """FIX fields as (tag, value), in the order of the message. Each tag must be in the venue's `extra_tags`."""
    encoded: bytes = field(init=False, repr=False, compare=False)
    """The bytes that follow the order in a message; empty if every field has its default."""

    def __post_init__(self) -> None:
        object.__setattr__(self, "order_type", OrderType(self.order_type))
        object.__setattr__(self, "peg", PegType(self.peg))
        object.__setattr__(self, "peg_offset", convert_price(self.peg_offset, self.scale))
        display_quantity = convert_quantity("display_quantity", self.display_quantity, self.scale)
        object.__setattr__(self, "display_quantity", display_quantity)
        if self.stop_price is not None:
            object.__setattr__(self, "stop_price", convert_price(self.stop_price, self.scale))
        if self.order_type.has_stop_price == (self.stop_price is None):
            raise ValueError(f"stop_price {self.stop_price!r} conflicts with order_type {self.order_type.name}")
        if self.peg_offset and (self.peg is PegType.NONE or self.stop_price is not None):
            raise ValueError(f"peg_offset {self.peg_offset} needs a peg and no stop_price")
        encoded = _LAYOUT.pack(
            *(_encode_tag(name, getattr(self, name)) for name in _TAG_NAMES),
            self._encode_flags(),
            self.scale.code,
            _encode_display_quantity(display_quantity),
            self.peg_offset if self.stop_price is None else self.stop_price,
        )
        object.__setattr__(self, "extra_fields", tuple((tag, value) for tag, value in self.extra_fields))
        encoded += _encode_extra_fields(self.extra_fields)
        object.__setattr__(self, "encoded", encoded if any(encoded) else b"")

    def _encode_flags(self) -> int:
        for name in ("post_only", "unprotected"):
            if not isinstance(getattr(self, name), bool):
                raise TypeError(f"{name} must be a bool, but is {getattr(self, name)!r}")
        return (
            self.post_only * _POST_ONLY_FLAG
            | self.order_type << _TYPE_SHIFT
            | self.peg << _PEG_SHIFT
            | self.unprotected * _UNPROTECTED_FLAG
            | (self.stop_price is not None) * _STOP_PRICE_FLAG
        )


@lru_cache(maxsize=4096)
def apply_scale(instructions: OrderInstructions, scale: Scale) -> OrderInstructions:
    if instructions.scale == scale:
        return instructions
    has_amounts = instructions.stop_price is not None or instructions.peg_offset or instructions.display_quantity
    if has_amounts or instructions.scale != DEFAULT_SCALE:
        raise ValueError(f"scale is {scale}, but instructions.scale is {instructions.scale}")
    return replace(instructions, scale=scale)


def _encode_tag(name: str, value: object) -> bytes:
    if not (isinstance(value, str) and len(value) <= _TAG_LENGTH and value.isascii() and value.isprintable()):
        raise ValueError(f"{name} must be at most {_TAG_LENGTH} printable ASCII characters, but is {value!r}")
    return value.encode("ascii")


def _encode_extra_fields(fields: tuple[tuple[int, str], ...]) -> bytes:
    encoded = b""
    for tag, value in fields:
        require_integer("the tag of an extra field", tag, 1, _MAX_EXTRA_TAG)
        if not (isinstance(value, str) and value and value.isascii() and value.isprintable() and "|" not in value):
            raise ValueError(f"extra field {tag} must be printable ASCII characters other than |, but is {value!r}")
        length = len(encoded) + _EXTRA_FIELD_HEADER.size + len(value)
        if length > _MAX_EXTRA_LENGTH:
            raise ValueError(f"with tag {tag}, extra_fields take {length} bytes; the maximum is {_MAX_EXTRA_LENGTH}")
        encoded += _EXTRA_FIELD_HEADER.pack(tag, len(value)) + value.encode("ascii")
    return encoded


def _encode_display_quantity(display_quantity: int) -> bytes:
    require_integer("display_quantity", display_quantity, 0, 256**_DISPLAY_QUANTITY_LENGTH - 1)
    return int(display_quantity).to_bytes(_DISPLAY_QUANTITY_LENGTH, "little")


def _decode_tag(padded_tag: bytes) -> str:
    """Another client may have sent any bytes. Those that are not printable ASCII become question marks."""
    return "".join(chr(code) if ord(" ") <= code <= ord("~") else "?" for code in padded_tag.rstrip(b"\0"))


def decode_instructions(encoded: bytes) -> OrderInstructions:
    if not encoded:
        return NO_INSTRUCTIONS
    *tags, flags, scale_code, display_quantity, stop_price_or_peg_offset = _LAYOUT.unpack(encoded)
    trader_tag, algorithm_tag, user_tag = tags
    has_stop_price = flags & _STOP_PRICE_FLAG
    return OrderInstructions(
        _decode_tag(trader_tag),
        _decode_tag(algorithm_tag),
        _decode_tag(user_tag),
        post_only=bool(flags & _POST_ONLY_FLAG),
        order_type=OrderType(flags >> _TYPE_SHIFT & _CODE_MASK),
        stop_price=stop_price_or_peg_offset if has_stop_price else None,
        unprotected=bool(flags & _UNPROTECTED_FLAG),
        peg=PegType(flags >> _PEG_SHIFT & _CODE_MASK),
        peg_offset=0 if has_stop_price else stop_price_or_peg_offset,
        display_quantity=int.from_bytes(display_quantity, "little"),
        scale=decode_scale(scale_code),
    )


NO_INSTRUCTIONS = OrderInstructions()
