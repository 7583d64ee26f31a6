"""A strategy's key file."""

import re
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Self

from .errors import ConfigurationError

_KEY_PATTERN = re.compile(
    r"rakestone-key-v1:([0-9a-fA-F]{16}):(STRATEGY|OBSERVER):([0-9]{1,5}):([0-9]{1,9}):([0-9a-fA-F]{64})"
)


@dataclass(frozen=True)
class Key:
    cluster_id: int
    strategy_id: int
    generation: int
    secret: bytes = field(repr=False)
    is_read_only: bool = False

    @classmethod
    def parse(cls, text: str) -> Self:
        match = _KEY_PATTERN.fullmatch(text.strip())
        if match is None:
            # The message omits the text, which may contain a secret.
            raise ConfigurationError("expected rakestone-key-v1:CLUSTER_ID:STRATEGY:STRATEGY_ID:GENERATION:SECRET")
        return cls(int(match[1], 16), int(match[3]), int(match[4]), bytes.fromhex(match[5]), match[2] == "OBSERVER")

    @classmethod
    def read(cls, path: str | PathLike[str]) -> Self:
        try:
            return cls.parse(Path(path).read_text(encoding="utf-8-sig"))
        except (OSError, ValueError) as error:
            raise ConfigurationError(f"{path}: {error}") from error
