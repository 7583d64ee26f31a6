"""Prices and notional amounts are integers in units of 0.0001."""

import re
from decimal import Decimal

from .options import require_integer

_DECIMAL_PLACES = 4
_MAX_EXPONENT = 40
_PRICE_PATTERN = re.compile(r"(-?[0-9]+)(?:\.([0-9]{1,4})0*)?")


def parse_price(text: str) -> int:
    """Convert a decimal such as "101.25" to 1012500, without rounding."""
    match = _PRICE_PATTERN.fullmatch(text)
    if match is None:
        raise ValueError(f"price {text!r} is not a decimal with at most {_DECIMAL_PLACES} decimal places")
    return int(match[1] + (match[2] or "").ljust(_DECIMAL_PLACES, "0"))


def to_decimal(price: int) -> Decimal:
    """Convert 1012500 to Decimal("101.25"), whatever the precision of the decimal context."""
    return Decimal(format_price(price))


def convert_price(price: int | Decimal) -> int:
    """Return a request's price in units of 0.0001, without rounding."""
    if isinstance(price, Decimal):
        # The plain notation of an extreme exponent would have that many digits.
        price = parse_price(format(price, "f" if abs(price.adjusted()) <= _MAX_EXPONENT else ""))
    elif isinstance(price, float):
        raise ValueError(f"price must be an integer in units of 0.0001 or a Decimal, but is {price!r}")
    require_integer("price", price)
    return price


def format_price(price: int) -> str:
    """Convert 1012500 to "101.25"."""
    units, fraction = divmod(abs(price), 10**_DECIMAL_PLACES)
    sign = "-" if price < 0 else ""
    return f"{sign}{units}.{fraction:0{_DECIMAL_PLACES}}".rstrip("0").rstrip(".")
