"""The optional terms of a new order, and their encoding."""

from dataclasses import Field, dataclass, field, fields
from struct import Struct

_LAYOUT = Struct("<16s16s16s?15x")
_TAG_LENGTH = 16


@dataclass(frozen=True)
class OrderInstructions:
    """A tag has up to 16 printable ASCII characters, and reaches the venue and the audit trail. Empty means none."""

    trader_tag: str = ""
    algorithm_tag: str = ""
    user_tag: str = ""
    post_only: bool = False
    """The venue rejects the order, or its replace, if that would execute on arrival."""
    encoded: bytes = field(init=False, repr=False, compare=False)
    """The bytes that follow the order in a message; empty if every field has its default."""

    def __post_init__(self) -> None:
        values = [_encode_value(item, getattr(self, item.name)) for item in fields(self) if item.init]
        object.__setattr__(self, "encoded", _LAYOUT.pack(*values) if any(values) else b"")


def _encode_value(item: Field[object], value: object) -> bytes | bool:
    if item.type is bool:
        if not isinstance(value, bool):
            raise TypeError(f"{item.name} must be a bool, but is {value!r}")
        return value
    if not (isinstance(value, str) and len(value) <= _TAG_LENGTH and value.isascii() and value.isprintable()):
        raise ValueError(f"{item.name} must be at most {_TAG_LENGTH} printable ASCII characters, but is {value!r}")
    return value.encode("ascii")


def _decode_tag(padded_tag: bytes) -> str:
    """Another client may have sent any bytes. Those that are not printable ASCII become question marks."""
    return "".join(chr(code) if ord(" ") <= code <= ord("~") else "?" for code in padded_tag.rstrip(b"\0"))


def decode_instructions(encoded: bytes) -> OrderInstructions:
    if not encoded:
        return NO_INSTRUCTIONS
    trader_tag, algorithm_tag, user_tag, post_only = _LAYOUT.unpack(encoded)
    return OrderInstructions(_decode_tag(trader_tag), _decode_tag(algorithm_tag), _decode_tag(user_tag), post_only)


NO_INSTRUCTIONS = OrderInstructions()
