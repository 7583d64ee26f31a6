"""The part of cluster.toml that one strategy needs."""

import ipaddress
import re
import tomllib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import Enum
from os import PathLike
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

from .errors import ConfigurationError
from .key import Key

_Value = TypeVar("_Value")
_ADDRESS_PATTERN = re.compile(r"(?:\[?(.*?)\]?:)?([0-9]{1,5})")


class Route(NamedTuple):
    venue_id: int
    group_id: int


class TlsMode(Enum):
    """The `tls` key of cluster.toml. Gateways apply the same rule to the same addresses."""

    AUTO = "auto"
    ON = "on"
    OFF = "off"

    def is_enabled_for(self, host: str) -> bool:
        return self is TlsMode.ON or (self is TlsMode.AUTO and not _is_loopback(host))


@dataclass(frozen=True)
class ClientConfiguration:
    key: Key
    accounts: Sequence[str]
    routes: Mapping[str, Route]
    """By venue name."""
    addresses: Mapping[int, Sequence[tuple[str, int]]]
    """The host and port of each replica, by group ID."""
    tls: TlsMode = TlsMode.AUTO
    ca_path: Path | None = None
    """The PEM file of the trusted CAs. It is read only if an address uses TLS."""

    def get_venue_names(self, group_id: int) -> dict[int, str]:
        """Return the names of the group's venues, by venue ID."""
        return {route.venue_id: name for name, route in self.routes.items() if route.group_id == group_id}

    @classmethod
    def read(cls, path: str | PathLike[str], strategy_id: int, key_path: str | PathLike[str] | None = None) -> Self:
        """Read cluster.toml and `key_path`, by default the strategy's key in the key directory."""
        try:
            root = _Table("", tomllib.loads(Path(path).read_text(encoding="utf-8-sig")))
            accounts = root.find_table("strategies", "id", strategy_id).get_value("accounts", list)
            routes = _build_routes(root, accounts)
            addresses = {
                route.group_id: [
                    _parse_address(replica)
                    for replica in root.find_table("groups", "id", route.group_id).get_tables("replicas")
                ]
                for route in routes.values()
            }
            key_directory = Path(path).absolute().parent / root.get_value("key_directory", str)
            tls = _parse_tls_mode(root.get_value("tls", str, "auto"))
        except (OSError, ValueError) as error:
            raise ConfigurationError(f"{path}: {error}") from error
        key_path = key_path or key_directory / f"strategy-{strategy_id}.key"
        key = Key.read(key_path)
        if key.strategy_id != strategy_id:
            raise ConfigurationError(f"{key_path}: the key is for strategy {key.strategy_id}, expected {strategy_id}")
        return cls(key, accounts, routes, addresses, tls, key_directory / "ca.crt")


@dataclass(frozen=True)
class _Table:
    """A TOML table whose errors name the full key."""

    prefix: str
    values: Mapping[str, object]

    def get_value(self, key: str, expected_type: type[_Value], default: _Value | None = None) -> _Value:
        value = self.values.get(key, default)
        if value is None:
            raise ValueError(f"{self.prefix}{key} is missing")
        if not isinstance(value, expected_type):
            raise ValueError(f"{self.prefix}{key} must be of type {expected_type.__name__}, but is {value!r}")
        return value

    def get_tables(self, key: str) -> "list[_Table]":
        entries = self.get_value(key, list)
        if not all(isinstance(entry, dict) for entry in entries):
            raise ValueError(f"{self.prefix}{key} must be an array of tables, but is {entries!r}")
        return [_Table(f"{self.prefix}{key}[{index}].", entry) for index, entry in enumerate(entries)]

    def find_table(self, array_key: str, key: str, value: object) -> "_Table":
        for table in self.get_tables(array_key):
            if table.values.get(key) == value:
                return table
        raise ValueError(f"no [[{array_key}]] entry has {key} = {value!r}")


def _build_routes(root: _Table, accounts: Sequence[str]) -> dict[str, Route]:
    routes = {}
    for venue in root.get_tables("venues"):
        name = venue.get_value("name", str)
        sessions = [session for session in root.get_tables("sessions") if session.get_value("venue", str) == name]
        group_ids = {group_id for account in accounts if (group_id := _find_group_id(sessions, account))}
        if len(group_ids) > 1:
            raise ValueError(f"accounts {accounts} reach venue {name} through several groups: {sorted(group_ids)}")
        if group_ids:
            routes[name] = Route(venue.get_value("id", int), group_ids.pop())
    if not routes:
        raise ValueError(f"no [[sessions]] entry serves accounts {accounts}")
    return routes


def _find_group_id(sessions: Sequence[_Table], account: str) -> int | None:
    default_group_id = None
    for session in sessions:
        if "spare_for" in session.get_value("fix", dict, {}):
            continue
        session_accounts = session.get_value("accounts", list, [])
        if account in session_accounts:
            return session.get_value("group", int)
        if not session_accounts:
            default_group_id = session.get_value("group", int)
    return default_group_id


def _parse_tls_mode(text: str) -> TlsMode:
    try:
        return TlsMode(text.lower())
    except ValueError:
        raise ValueError(f'tls must be "auto", "on" or "off", but is {text!r}') from None


def _is_loopback(host: str) -> bool:
    """Uses no name resolution, which could give the two ends of a connection different answers."""
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        return host.lower() == "localhost"
    return (getattr(address, "ipv4_mapped", None) or address).is_loopback


def _parse_address(replica: _Table) -> tuple[str, int]:
    address = replica.get_value("strategy_address", object)
    match = _ADDRESS_PATTERN.fullmatch(str(address))
    if match is None or not 0 < int(match[2]) < 2**16:
        raise ValueError(f"{replica.prefix}strategy_address must be host:port or a port, but is {address!r}")
    return match[1] or "127.0.0.1", int(match[2])
