"""Name resolution that never blocks the polling thread."""

import socket
from contextlib import suppress
from threading import Thread


class Resolver:
    """Resolves a host name again for each connection attempt, because a replica can move to another host."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._addresses: list[tuple[int, str]] = []
        self._tried_addresses: set[tuple[int, str]] = set()
        self._thread: Thread | None = None
        self._resolve_host(socket.AI_NUMERICHOST)
        self._is_numeric = bool(self._addresses)

    def select_address(self) -> tuple[int, str]:
        """Return the address family and IP address for the next attempt, or raise OSError if none is known yet."""
        if not self._is_numeric and not (self._thread and self._thread.is_alive()):
            self._thread = Thread(target=self._resolve_host, name="rakestone-resolver", daemon=True)
            self._thread.start()
        addresses = self._addresses
        if not addresses:
            raise OSError(f"host {self._host} is not resolved")
        # A name server may rotate its answers, so an index into them could select the same address every time.
        if self._tried_addresses.issuperset(addresses):
            self._tried_addresses.clear()
        address = next(address for address in addresses if address not in self._tried_addresses)
        self._tried_addresses.add(address)
        return address

    def _resolve_host(self, flags: int = 0) -> None:
        with suppress(OSError):  # The previous addresses remain in use while resolution fails.
            results = socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM, flags=flags)
            self._addresses = [(family, str(address[0])) for family, *_, address in results]
