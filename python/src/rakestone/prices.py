"""Prices and quantities are integers in their symbol's `Scale`. Notional amounts are integers in units of 0.0001."""

import re
from dataclasses import dataclass
from decimal import Decimal
from functools import cache
from typing import NamedTuple

from .options import require_integer

_DECIMAL_PLACES = 4
_MAX_EXPONENT = 40
_SCALE_FIELD_BIT_COUNT = 4
_SCALE_FIELD_MASK = 15
_DECIMAL_PATTERN = re.compile(r"(-?[0-9]+)(?:\.([0-9]+))?")


@dataclass(frozen=True)
class Scale:
    """The decimal places of a symbol: with `price_decimals` 5, the price 108496 is 1.08496."""

    price_decimals: int = _DECIMAL_PLACES
    quantity_decimals: int = 0

    def __post_init__(self) -> None:
        require_integer("price_decimals", self.price_decimals, 0, _SCALE_FIELD_MASK)
        require_integer("quantity_decimals", self.quantity_decimals, 0, _SCALE_FIELD_MASK)

    @property
    def code(self) -> int:
        """The byte that stands for the scale in messages; 0 for the default."""
        return (self.price_decimals ^ _DECIMAL_PLACES) | self.quantity_decimals << _SCALE_FIELD_BIT_COUNT

    def to_price_decimal(self, price: int) -> Decimal:
        return Decimal(format_decimal(price, self.price_decimals))

    def to_quantity_decimal(self, quantity: int) -> Decimal:
        return Decimal(format_decimal(quantity, self.quantity_decimals))


DEFAULT_SCALE = Scale()


class TickRange(NamedTuple):
    min_price: int
    tick_size: int


class TradingRules(NamedTuple):
    """What a strategy needs to form a valid order in a symbol. The tick sizes and `lot_size` are in `scale`."""

    scale: Scale
    tick_size: int
    lot_size: int
    tick_table: tuple[TickRange, ...] = ()

    def get_tick_size(self, price: int) -> int:
        """Return the tick size that applies at `price`."""
        sizes = (tick_size for min_price, tick_size in reversed(self.tick_table) if min_price <= abs(price))
        return next(sizes, self.tick_size)


@cache
def decode_scale(code: int) -> Scale:
    if not code:
        return DEFAULT_SCALE
    return Scale((code & _SCALE_FIELD_MASK) ^ _DECIMAL_PLACES, code >> _SCALE_FIELD_BIT_COUNT)


def parse_price(text: str) -> int:
    """Convert a decimal such as "101.25" to 1012500, without rounding."""
    return _parse_decimal("price", text, _DECIMAL_PLACES)


def to_decimal(price: int) -> Decimal:
    """Convert 1012500 to Decimal("101.25"), whatever the precision of the decimal context."""
    return Decimal(format_price(price))


def convert_price(price: int | Decimal, scale: Scale = DEFAULT_SCALE) -> int:
    """Return a request's price in `scale`, without rounding."""
    if isinstance(price, float):
        unit = format_decimal(1, scale.price_decimals)
        raise ValueError(f"price must be an integer in units of {unit} or a Decimal, but is {price!r}")
    return _convert_amount("price", price, scale.price_decimals)


def convert_quantity(name: str, quantity: int | Decimal, scale: Scale) -> int:
    """As `convert_price`."""
    return _convert_amount(name, quantity, scale.quantity_decimals)


def format_price(price: int) -> str:
    """Convert 1012500 to "101.25"."""
    return format_decimal(price, _DECIMAL_PLACES)


def format_decimal(value: int, decimal_places: int) -> str:
    units, fraction = divmod(abs(value), 10**decimal_places)
    sign = "-" if value < 0 else ""
    return f"{sign}{units}.{fraction:0{decimal_places or 1}}".rstrip("0").rstrip(".")


def _convert_amount(name: str, amount: int | Decimal, decimal_places: int) -> int:
    if isinstance(amount, Decimal):
        # The plain notation of an extreme exponent would have that many digits.
        text = format(amount, "f" if abs(amount.adjusted()) <= _MAX_EXPONENT else "")
        amount = _parse_decimal(name, text, decimal_places)
    require_integer(name, amount)
    return amount


def _parse_decimal(name: str, text: str, decimal_places: int) -> int:
    match = _DECIMAL_PATTERN.fullmatch(text)
    if match is None or len(fraction := (match[2] or "").rstrip("0")) > decimal_places:
        raise ValueError(f"{name} {text!r} is not a decimal with at most {decimal_places} decimal places")
    return int(match[1] + fraction.ljust(decimal_places, "0"))
