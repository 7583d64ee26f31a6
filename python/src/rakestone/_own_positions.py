"""A strategy's positions in all groups."""

from collections import Counter
from collections.abc import Mapping, Sequence
from fractions import Fraction

from .messages import Position
from .prices import DEFAULT_SCALE, Scale


class OwnPositions:
    """Each symbol's positions are in the scale of its last execution."""

    def __init__(self, positions: Sequence[Position], scales: Mapping[str, Scale]) -> None:
        self.quantities: Counter[tuple[str, str]] = Counter()
        """By account and symbol."""
        self.scales = dict(scales)
        for account, symbol, position in positions:
            self.quantities[account, symbol] += position

    def add_quantity(self, account: str, symbol: str, quantity: int, scale: Scale) -> None:
        old_scale = self.scales.get(symbol, DEFAULT_SCALE)
        if scale is not old_scale:
            # A scale can change while the symbol's accounts are flat, although their strategies are not.
            for key in [key for key in self.quantities if key[1] == symbol] if scale != old_scale else ():
                scaled_quantity = self.quantities[key] * 10**scale.quantity_decimals
                self.quantities[key] = round(Fraction(scaled_quantity, 10**old_scale.quantity_decimals))
            self.scales[symbol] = scale
        self.quantities[account, symbol] += quantity
