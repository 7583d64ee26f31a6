"""The client's side of the mutual challenge."""

import hmac

from . import _wire
from .key import Key


class Handshake:
    def __init__(self, key: Key, nonce: bytes, protocol_version: int = _wire.PROTOCOL_VERSION) -> None:
        role = _wire.ROLE_OBSERVER if key.is_read_only else _wire.ROLE_STRATEGY
        self.hello = _wire.HELLO.pack(protocol_version, key.cluster_id, role, key.strategy_id, key.generation, nonce)
        self._secret = key.secret
        self._challenge = b""

    @property
    def has_challenge(self) -> bool:
        return bool(self._challenge)

    @property
    def protocol_version(self) -> int:
        """The version that the gateway has selected."""
        return int.from_bytes(self._challenge[_wire.NONCE_LENGTH :], "little")

    def answer_challenge(self, challenge: bytes) -> bytes:
        self._challenge = challenge
        return self._compute_proof(b"\x01")

    def verify_welcome(self, proof: bytes) -> bool:
        return self.has_challenge and hmac.compare_digest(proof, self._compute_proof(b"\x02"))

    def _compute_proof(self, direction: bytes) -> bytes:
        return hmac.digest(self._secret, direction + self.hello + self._challenge, "sha256")
