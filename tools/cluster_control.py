"""The files of a cluster's nodes on this host, for check-upgrade, multi-host and promise-check.

A `node_pattern` is a glob pattern of node names, such as `gateway-1-0` or `gateway-*-2`.
"""

import http.client
import os
import shutil
import ssl
import tomllib
from contextlib import closing
from pathlib import Path
from typing import Any

CONFIGURATION_FILE = "cluster.toml"
SYNC_MARKER_DIRECTORY = Path("/dev/shm")


def read_configuration(cluster_directory: Path) -> dict[str, Any]:
    return tomllib.loads((cluster_directory / CONFIGURATION_FILE).read_text())


def create_environment(cluster_directory: Path) -> dict[str, str]:
    """Return the environment in which `rakestone` commands apply to the cluster."""
    return os.environ | {"RAKESTONE_CONFIG": str(cluster_directory / CONFIGURATION_FILE)}


class HttpProbe:
    """Queries the gateways' HTTP ports. Every gateway of the cluster must use TLS, or none."""

    def __init__(self, cluster_directory: Path, timeout_s: float) -> None:
        configuration = read_configuration(cluster_directory)
        ca_path = cluster_directory / configuration["key_directory"] / "ca.crt"
        uses_tls = configuration.get("tls") != "off" and ca_path.exists()
        self._context = ssl.create_default_context(cafile=ca_path) if uses_tls else None
        self._timeout_s = timeout_s

    def fetch_page(self, address: str, path: str) -> str | None:
        """Return None if the gateway does not answer with status 200."""
        if self._context is None:
            connection = http.client.HTTPConnection(address, timeout=self._timeout_s)
        else:
            connection = http.client.HTTPSConnection(address, timeout=self._timeout_s, context=self._context)
        try:
            with closing(connection):
                connection.request("GET", path)
                response = connection.getresponse()
                return response.read().decode() if response.status == http.HTTPStatus.OK else None
        except (OSError, http.client.HTTPException):
            return None


def read_pids(cluster_directory: Path, node_pattern: str) -> list[int]:
    """Return the process IDs that `cluster start` has recorded."""
    return [int(path.read_text()) for path in cluster_directory.glob(f"run/{node_pattern}.pid")]


def wipe_data_directory(data_directory: Path) -> None:
    shutil.rmtree(data_directory)
    data_directory.mkdir()


def delete_sync_markers(cluster_directory: Path, node_pattern: str = "gateway-*") -> None:
    prefix = f"rakestone-{read_configuration(cluster_directory)['cluster_id']:016x}"
    for path in SYNC_MARKER_DIRECTORY.glob(f"{prefix}{node_pattern.removeprefix('gateway')}.witness"):
        path.unlink()
